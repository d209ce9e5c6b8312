package backup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// The timer's index is in the past after the step. Only the sum of the steps tells that its delay has not ended.
func TestRestoredTimerKeepsDelayAcrossClockStepOfOriginal(t *testing.T) {
	t.Parallel()
	t.Run("Pending", func(t *testing.T) { checkRestoredTimerKeepsDelay(t, false) })
	t.Run("Accepted", func(t *testing.T) { checkRestoredTimerKeepsDelay(t, true) })
}

// pinCoordinator returns the primary of partition 0, which the balancer then does not move.
func (c *cluster) pinCoordinator() *harness.Process {
	c.WaitUntilHealthy()
	coordinator := harness.Exclude(c.ListNodes(), c.FindPrimary(0))[0]
	c.requireSuccess("partition", "move-primary", "0", coordinator.Name)
	return coordinator
}

// measureStepTotal returns the sum of the clock steps in a new backup. A restored delay ends early if that is too low.
func (c *cluster) measureStepTotal(url string) time.Duration {
	return time.Duration(readSummary(c.t, url, c.createBackup(url).BackupID).StepTotal) * time.Microsecond
}

func TestBackupHasPendingStepThatCoordinatorClockLacks(t *testing.T) {
	t.Parallel()
	const step = 2 * time.Hour
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	for _, node := range harness.Exclude(c.ListNodes(), c.pinCoordinator()) {
		c.SetClockOffset(node, step)
	}
	c.WaitUntil(harness.RecoveryTimeout, "a backup has the step", func() error {
		if total := c.measureStepTotal(url); total < step-time.Minute {
			return fmt.Errorf("the sum of the steps is %v, expected %v", total, step)
		}
		return nil
	})
}

func TestFastClockOfCoordinatorPostponesNoRestoredDelay(t *testing.T) {
	t.Parallel()
	const clockError = 2 * time.Hour
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.SetClockOffset(c.pinCoordinator(), clockError)
	if total := c.measureStepTotal(url); total > clockError/2 {
		t.Fatalf("the backup has clock steps of %v, expected none", total)
	}
}

func TestFastClockOfCoordinatorWithoutManagerPostponesNoRestoredDelay(t *testing.T) {
	t.Parallel()
	const clockError = 2 * time.Hour
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	coordinator := c.pinCoordinator()
	c.getBackupStatus()
	c.WaitUntilHealthy()
	c.Kill(c.ListManagers()...)
	c.SetClockOffset(coordinator, clockError)
	if total := c.measureStepTotal(url); total > clockError/2 {
		t.Fatalf("the backup has clock steps of %v, expected none", total)
	}
}

func checkRestoredTimerKeepsDelay(t *testing.T, isStepAccepted bool) {
	const step = 2 * time.Hour
	url, original := openDirectory(t).url, startCluster(t, 1, 3)
	steppedBinary := original.CopyBinaryWithClockOffset(harness.GetBinary(), step)
	target := &cluster{t: t, Cluster: harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1},
		Configure: func(spec *devcluster.Spec) { spec.Binary = steppedBinary },
	})}
	r := &relay{t: t, keysByHop: map[hop][]string{}}
	r.startWorker(original)
	distant := hop{Token: tokenCount, Delay: time.Hour}
	callHop(original, distant)
	for _, node := range original.ListNodes() {
		original.SetClockOffset(node, step)
	}
	original.WaitUntil(timeout, "a backup follows the step", func() error {
		if !isStepAccepted {
			if total := original.measureStepTotal(url); total < step/2 {
				return fmt.Errorf("the sum of the steps is %v, expected %v", total, step)
			}
			return nil
		}
		if _, err := original.runCommand("cluster", "accept-time", "--yes"); err != nil {
			return err
		}
		if lead := time.Until(readSummary(t, url, original.createBackup(url).BackupID).Backup.Time.AsTime()); lead < step/2 {
			return fmt.Errorf("the backup's time is ahead by %v, expected %v", lead, step)
		}
		return nil
	})
	original.Kill(original.ListProcesses()...)

	// The second restore is from a backup of the first, in the same cluster.
	for index, restoredURL := range []string{url, openDirectory(t).url} {
		if index > 0 {
			target.createBackup(restoredURL)
		}
		target.dropDefaultTable()
		target.requireSuccess("backup", "restore", restoredURL)
		target.client = target.newTableClient("default")
		r.startWorker(target)
		target.requireSuccess("table", "resume-workflows", "default")
		// This timer has the same workflow and a later index.
		near := hop{Token: distant.Token + (1+index)*accountCount, Delay: time.Second}
		testutil.RequireEqual(t, near.getAccount(), distant.getAccount())
		callHop(target, near)
		testutil.WaitUntil(t, timeout, "the near timer has run", func() bool { return target.hasRun(near) })
		testutil.RequireValue(t, "whether the distant timer has run", target.hasRun(distant), false)
	}
}

// The delay ends during the outage. The age omits that, so only the steady time can tell.
func TestRestoreIntoSameClusterAfterStepBackKeepsDelay(t *testing.T) {
	t.Parallel()
	const step = -2 * time.Hour
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	r := &relay{t: t, keysByHop: map[hop][]string{}}
	r.startWorker(c)
	ended, distant := hop{Token: tokenCount, Delay: time.Hour}, hop{Token: tokenCount + accountCount, Delay: 3 * time.Hour}
	callHop(c, ended)
	callHop(c, distant)
	c.createBackup(url)
	c.requireSuccess("table", "pause-workflows", "default")
	c.stepClocks(step)
	c.Reboot(c.ListProcesses()...)
	c.StartProcesses(c.ListProcesses()...)
	c.WaitUntilHealthy()
	c.acceptOffset(0)

	c.dropDefaultTable()
	c.requireSuccess("backup", "restore", url)
	c.client = c.newTableClient("default")
	r.startWorker(c)
	c.requireSuccess("table", "resume-workflows", "default")
	testutil.WaitUntil(t, timeout, "the timer whose delay has ended has run", func() bool { return c.hasRun(ended) })
	testutil.RequireValue(t, "whether the distant timer has run", c.hasRun(distant), false)
}

// The restore precedes the correction of the step, which lowers the target's sum.
func TestRestoreDuringWrongStepKeepsDelay(t *testing.T) {
	t.Parallel()
	url, original, target := openDirectory(t).url, startCluster(t, 1, 3), startCluster(t, 1, 3)
	r := &relay{t: t, keysByHop: map[hop][]string{}}
	r.startWorker(original)
	distant, near := hop{Token: tokenCount, Delay: time.Hour}, hop{Token: tokenCount + accountCount, Delay: time.Second}
	callHop(original, distant)
	original.createBackup(url)
	original.Kill(original.ListProcesses()...)
	target.stepClocks(2 * time.Hour)
	target.dropDefaultTable()
	target.requireSuccess("backup", "restore", url)
	target.stepClocks(0)
	target.client = target.newTableClient("default")
	r.startWorker(target)
	target.requireSuccess("table", "resume-workflows", "default")
	callHop(target, near)
	testutil.WaitUntil(t, timeout, "the near timer has run", func() bool { return target.hasRun(near) })
	testutil.RequireValue(t, "whether the distant timer has run", target.hasRun(distant), false)
}

func (c *cluster) hasRun(timer hop) bool {
	item, err := c.client.Get(c.t.Context(), timer.getAccount(), timer.getSortKey())
	testutil.RequireNoError(c.t, err)
	return item.Version != 0
}

func (c *cluster) stepClocks(offset time.Duration) {
	for _, node := range c.ListNodes() {
		c.SetClockOffset(node, offset)
	}
	c.acceptOffset(offset)
}

func (c *cluster) acceptOffset(offset time.Duration) {
	c.WaitUntil(timeout, "the date follows the clocks", func() error {
		if _, err := c.runCommand("cluster", "accept-time", "--yes"); err != nil {
			return err
		}
		if lead := time.Until(time.UnixMicro(c.GetStatus().ClusterTime)); (lead - offset).Abs() > time.Minute {
			return fmt.Errorf("the date is ahead by %v, expected %v", lead, offset)
		}
		return nil
	})
}
