package backup_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/cli"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// The slow disk and the changes of another table delay the store list and the configurations that have the end of the restore.
func TestSucceededRestoreServesAfterLossOfManager(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t, Cluster: harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1}, DiskFaults: true,
	})}
	c.client = c.newTableClient("default")
	server, items, manager := startS3Mock(t), make(itemSet, 5), c.ListManagers()[0]
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 1024)
	c.createBackup(url)
	c.requireSuccess("table", "create", "other", "--partitions", "1")
	server.refuseRequests(http.MethodGet, server.findLargestKey("repository/tables/"))
	c.requireSuccess("backup", "restore", url, "--table", "restored", "--wait=false")
	c.waitForJob("restored", "retries a download", func(job *keelsonv1.BackupJob) bool { return strings.Contains(job.Error, "AccessDenied") })
	manager.Disk.SetSyncDelay(200 * time.Millisecond)
	changing, stopChanging := context.WithCancel(t.Context())
	defer stopChanging()
	var changers sync.WaitGroup
	changers.Go(func() {
		for rate := int64(1_000_000); wait.Sleep(changing, 20*time.Millisecond); rate++ {
			request := &keelsonv1.UpdateTableRequest{
				Table: "other", Fields: []string{"node_bytes_per_second"}, Settings: &keelsonv1.TableSettings{NodeBytesPerSecond: rate}, SkipWait: true,
			}
			changers.Go(func() { _, _ = c.client.GetAdmin().UpdateTable(changing, request) }) // A failure only lowers the load.
		}
	})
	server.clearHook()
	c.waitForJob("restored", "succeeds", hasSucceeded)
	c.Kill(manager)
	stopChanging()
	changers.Wait()
	manager.Disk.SetSyncDelay(0)
	c.WipeData(manager)
	c.StartProcesses(manager)
	c.WaitUntil(timeout, "the manager is rebuilt", func() error {
		_, err := c.runCommand("manager", "rebuild", "--yes")
		return err
	})
	items.requireItems(t, c.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout), client.WithTable("restored")))
}

// outputGate blocks a command when it reports a blocker, until resume is closed.
type outputGate struct {
	once           sync.Once
	paused, resume chan struct{}
}

func (g *outputGate) Write(data []byte) (int, error) {
	if strings.Contains(string(data), "Waiting: ") {
		g.once.Do(func() { close(g.paused) })
		<-g.resume
	}
	return len(data), nil
}

func TestCommandReportsNoJobOfLaterTableWithItsName(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	server.refuseRequests(http.MethodPut, "repository/tables/")
	gate, exitCodes := &outputGate{paused: make(chan struct{}), resume: make(chan struct{})}, make(chan int, 1)
	var output strings.Builder
	go func() {
		arguments := []string{"backup", "create", url, "--endpoints", strings.Join(c.ListEndpoints(), ","), "--timeout", timeout.String()}
		exitCodes <- cli.Run(t.Context(), arguments, strings.NewReader(""), &output, gate)
	}()
	select {
	case <-gate.paused:
	case exitCode := <-exitCodes:
		t.Fatalf("the command has ended with exit code %d, expected it to wait", exitCode)
	}
	c.recreateDefaultTable()
	server.clearHook()
	c.createBackup(url, "--full")
	close(gate.resume)
	if exitCode := <-exitCodes; exitCode == 0 {
		t.Fatalf("the backup of the dropped table has succeeded: %s", &output)
	}
}

// A second command stands for a manager rebuild that has lost the change.
func TestCommandReportsNoTableChangeThatWasUndone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3)
	c.WaitUntilHealthy()
	stopped := c.ListNodes()[1:]
	c.Kill(stopped...)
	errs := make(chan error, 1)
	go func() {
		_, err := c.runCommand("table", "pause-workflows", "default")
		errs <- err
	}()
	testutil.WaitUntil(t, timeout, "the manager has the change", func() bool {
		listed, err := c.client.GetAdmin().ListTables(t.Context(), &keelsonv1.ListTablesRequest{})
		return err == nil && listed.Tables[0].Settings.GetWorkflowsPaused()
	})
	c.requireSuccess("table", "resume-workflows", "default", "--wait=false")
	c.StartProcesses(stopped...)
	if err := <-errs; err == nil || !strings.Contains(err.Error(), "has undone the change") {
		t.Fatalf("pause-workflows has returned %v, expected an error for the undone change", err)
	}
}
