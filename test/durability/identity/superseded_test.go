package identity_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// startCopy runs the command line of original on another host and on directory, and waits until that process is ready.
func (c *testCluster) startCopy(original *harness.Process, directory string) (stopCopy func()) {
	c.t.Helper()
	host := c.NewHost()
	httpAddress := host.Address.String() + ":7411"
	argv := slices.Concat(host.GetCommandPrefix(), original.Argv[slices.Index(original.Argv, harness.GetBinary()):],
		[]string{"--data-dir", directory, "--listen", host.Address.String() + ":7410", "--http-listen", httpAddress})
	duplicate := exec.CommandContext(c.t.Context(), argv[0], argv[1:]...)
	testutil.RequireNoError(c.t, duplicate.Start())
	stopCopy = sync.OnceFunc(func() {
		_ = duplicate.Process.Kill() // The test's context may have ended the process.
		_ = duplicate.Wait()         // The error names the signal.
	})
	c.t.Cleanup(stopCopy)
	c.retryCall("the copy is ready", func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+httpAddress+"/readyz", http.NoBody)
		testutil.RequireNoError(c.t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("the status is %s", response.Status)
		}
		return nil
	})
	return stopCopy
}

// writeBulkItem writes a value that takes the bulk traffic class.
func (c *testCluster) writeBulkItem() {
	c.t.Helper()
	c.retryCall("a large write succeeds", func(ctx context.Context) error {
		_, err := c.client.Put(ctx, "large", "", make([]byte, 512<<10))
		return err
	})
}

// startClusterWithAdmittedCopy pauses a secondary that is cut off from the manager, and starts its exact copy.
func startClusterWithAdmittedCopy(t *testing.T) (c *testCluster, original, third *harness.Process, stopCopy func()) {
	t.Helper()
	c = &testCluster{t: t}
	c.Cluster = harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}, NetworkFaults: true})
	c.client = c.NewClient()
	c.writeItems("first")
	c.writeBulkItem()
	c.waitUntilRedundant()
	voters := c.ListVoters(0)
	original, third = voters[1], voters[2]
	c.Split([]*harness.Process{original}, c.ListManagers())
	c.Pause(original)
	// The verdict shows that the signal has stopped every thread.
	c.WaitUntil(waitTimeout, "the original is down", func() error {
		if info := c.listNodes()[original.Name]; info.GetState() != "down" {
			return fmt.Errorf("the node is {%v}", info)
		}
		return nil
	})
	directory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(original.BackingDirectory)))
	return c, original, third, c.startCopy(original, directory)
}

func TestAdmittedCopyGetsLargeEntriesWhileOriginalRuns(t *testing.T) {
	t.Parallel()
	c, original, third, _ := startClusterWithAdmittedCopy(t)
	c.Kill(third)
	c.Resume(original)
	c.writeBulkItem()
}

// The manager has admitted an exact copy, so a failover can rest on a directory that lacks what the original acknowledges.
func TestOriginalOfAdmittedCopyAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	c, original, third, stopCopy := startClusterWithAdmittedCopy(t)
	stopCopy()
	c.Kill(third)
	c.Resume(original)

	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if _, err := c.client.Put(ctx, "second", "", nil); err == nil {
		t.Fatal("a write was acknowledged with the vote of a process that the manager has replaced")
	}
}

// The peers learn the new addresses in any order.
func TestNodesThatHaveMovedVote(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilRedundant()
	c.Kill(c.nodes...)
	for _, node := range c.nodes {
		c.startDuplicate(node, node.BackingDirectory)
	}
	c.client = c.NewClient()
	c.writeItems("after the move")
	c.waitUntilRedundant()
	c.requireItems()
}
