package fault_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

// gapCluster has one partition, whose quorum is primary and lagging. lagging votes with a gap, and absent is down.
type gapCluster struct {
	*harness.Cluster
	primary, lagging, absent *harness.Process
	// lagging has the items of earlier, and those of missed are in its gap.
	earlier, missed dataset
}

// openGap slows the primary's reads of its WAL, so that the gap stays open for many seconds.
func openGap(t *testing.T, cluster *harness.Cluster) *gapCluster {
	t.Helper()
	store, voters := cluster.NewClient(), cluster.ListVoters(0)
	c := &gapCluster{cluster, voters[0], voters[1], voters[2], dataset{"earlier", 4 << 20}, dataset{"missed", 32 << 20}}
	c.earlier.writeItems(t, store)
	c.WaitUntilHealthy()
	c.Kill(c.lagging)
	c.missed.writeItems(t, store)
	c.Kill(c.absent)
	c.primary.Disk.SetReadDelay(100 * time.Millisecond)
	c.StartProcesses(c.lagging)
	c.waitForPut(t, "after-gap")
	if count := readMetric(cluster, c.lagging, "keelson_replicas_copying"); count != 1 {
		t.Fatalf("%s has %v inconsistent replicas, expected 1", c.lagging, count)
	}
	return c
}

func (c *gapCluster) waitForPut(t *testing.T, key string) {
	t.Helper()
	store := c.NewClient()
	c.WaitUntil(primaryTimeout, "a put succeeds", func() error {
		_, err := store.Put(newContext(t, refusalTimeout), key, "", []byte(key))
		return err
	})
}

func (c *gapCluster) waitUntilGapIsFilled(t *testing.T) {
	t.Helper()
	c.WaitUntil(harness.RecoveryTimeout, "the gap is filled", func() error {
		if readMetric(c.Cluster, c.lagging, "keelson_replicas_copying") != 0 {
			return errors.New("the replica is inconsistent")
		}
		return nil
	})
	if count := readMetric(c.Cluster, c.lagging, "keelson_copies_started_total"); count != 0 {
		t.Errorf("%s has started %v copies, expected 0", c.lagging, count)
	}
}

func TestFaultsDuringGapLoseNothing(t *testing.T) {
	for name, injectFault := range map[string]func(*testing.T, *gapCluster){
		"power losses of the voter": func(t *testing.T, c *gapCluster) {
			for _, loss := range everyLoss {
				c.CutPower(loss, c.lagging)
				c.StartProcesses(c.lagging)
				c.waitForPut(t, "probe")
			}
		},
		"power loss of both voters": func(_ *testing.T, c *gapCluster) {
			c.CutPower(faultfs.LossRandom, c.primary, c.lagging)
			c.primary.Disk.SetReadDelay(0)
			c.StartProcesses(c.primary, c.lagging)
		},
		"crash of the primary": func(t *testing.T, c *gapCluster) {
			c.Kill(c.primary)
			c.StartProcesses(c.absent)
			c.waitForPut(t, "probe")
		},
		"lost manifests of the primary": func(t *testing.T, c *gapCluster) {
			c.Kill(c.primary)
			for _, path := range c.primary.ListDataFiles("MANIFEST-[AB]") {
				if err := os.Remove(path); err != nil {
					t.Fatal(err)
				}
			}
			c.primary.Disk.SetReadDelay(0)
			c.StartProcesses(c.primary)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true})
			load := cluster.StartLoad(verify.Options{Rate: 200})
			c := openGap(t, cluster)
			injectFault(t, c)
			c.primary.Disk.SetReadDelay(0)
			load.WaitForProgress()
			c.waitUntilGapIsFilled(t)
			c.Kill(c.ListNodes()...)
			c.StartProcesses(c.ListNodes()...)
			c.WaitUntilHealthy()
			// The final reads come from the rows that the backfill has built.
			if _, err := c.RunCommand(t.Context(), "partition", "move-primary", "0", c.lagging.Name); err != nil {
				t.Fatal(err)
			}
			load.WaitForProgress()
			c.missed.requireItems(t, c.NewClient())
			load.Check()
		})
	}
}

func TestForcedRecoveryDuringGapKeepsRowsAndSavesLog(t *testing.T) {
	c := openGap(t, startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true}))
	c.Kill(c.primary)
	c.WaitUntil(harness.RecoveryTimeout, "the recovery starts", func() error {
		_, err := c.RunCommand(t.Context(), "partition", "force-recover", "0", "--yes")
		return err
	})
	c.waitForPut(t, "probe")
	c.earlier.requireItems(t, c.NewClient())
	c.WaitUntil(harness.RecoveryTimeout, "a suffix has the write after the gap", func() error {
		output, err := c.RunCommand(t.Context(), "suffix", "list")
		for _, word := range strings.Fields(output) {
			if strings.HasPrefix(word, c.lagging.Name+":") {
				if output, err = c.RunCommand(t.Context(), "suffix", "read", word); strings.Contains(output, "after-gap") {
					return nil
				}
			}
		}
		return errors.Join(err, fmt.Errorf("the last output is %q", output))
	})
}
