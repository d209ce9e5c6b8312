// Package identity_test checks on real processes that a verdict concerns one data directory: copies, duplicate names
// and addresses, unmounted volumes and their return, and stores that are set aside.
package identity_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	waitTimeout    = 90 * time.Second
	callTimeout    = 2 * time.Second
	itemCount      = 32
	partitionCount = 4
)

func TestMain(m *testing.M) { harness.Main(m) }

// testCluster has a replica of each partition on every node.
type testCluster struct {
	*harness.Cluster
	t        *testing.T
	client   *client.Client
	nodes    []*harness.Process
	managers []*harness.Process
	// batches names the items that have been acknowledged.
	batches []string
}

func startCluster(t *testing.T, nodeCount int, nodeFlags ...string) *testCluster {
	t.Helper()
	t.Parallel()
	c := &testCluster{t: t}
	c.Cluster = harness.Start(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: nodeCount, ReplicaCount: nodeCount, PartitionCount: partitionCount}, NodeFlags: nodeFlags,
		Configure: func(spec *devcluster.Spec) {
			if c.Cluster != nil {
				spec.Command = []string{"sh", "-c", "exec sleep 3600", "placeholder"} // See startDuplicate.
			}
		},
	})
	c.client = c.NewClient()
	c.nodes = c.ListNodes()
	c.managers = c.ListManagers()
	c.writeItems("first")
	return c
}

// startDuplicate runs the command line of original on other ports and on directory, with flags appended.
func (c *testCluster) startDuplicate(original *harness.Process, directory string, flags ...string) *harness.Process {
	c.t.Helper()
	// A placeholder reserves the ports and the log. After Kill, the harness accepts the exit of the process.
	duplicate := c.AddProcesses(devcluster.RoleNode, 1)[0]
	c.Kill(duplicate)
	duplicate.Argv = slices.Concat(original.Argv, []string{"--data-dir", directory, "--listen", duplicate.Address, "--http-listen", duplicate.HTTPAddress}, flags)
	testutil.RequireNoError(c.t, duplicate.Start())
	return duplicate
}

// copyDirectory takes a crash-consistent snapshot of a running process.
func (c *testCluster) copyDirectory(process *harness.Process) (path string) {
	c.t.Helper()
	c.WaitUntil(waitTimeout, "the directory is copied", func() (err error) {
		c.Pause(process)
		defer c.Resume(process)
		// The copy fails if the process has renamed a file before the signal stopped it.
		path, err = os.MkdirTemp(c.Directory, "copy-")
		return errors.Join(err, os.CopyFS(path, os.DirFS(process.BackingDirectory)))
	})
	return path
}

// swapDirectory puts the directory at path, or an empty one for "", in place of that of a stopped process, and returns
// the new path of the previous one.
func (c *testCluster) swapDirectory(process *harness.Process, path string) string {
	c.t.Helper()
	parent, err := os.MkdirTemp(c.Directory, "volume-")
	testutil.RequireNoError(c.t, err)
	previous := filepath.Join(parent, process.Name)
	testutil.RequireNoError(c.t, os.Rename(process.BackingDirectory, previous))
	if path != "" {
		testutil.RequireNoError(c.t, os.Rename(path, process.BackingDirectory))
	}
	return previous
}

// restartOnDirectories restarts nodes[i] on paths[i], or on an empty directory if paths is nil, and returns the previous
// directories once the manager has admitted the new ones.
func (c *testCluster) restartOnDirectories(nodes []*harness.Process, paths []string) (previous []string) {
	c.t.Helper()
	storeIDs := c.listStoreIDs()
	c.Kill(nodes...)
	if paths == nil {
		paths = make([]string, len(nodes))
	}
	for index, node := range nodes {
		previous = append(previous, c.swapDirectory(node, paths[index]))
	}
	c.StartProcesses(nodes...)
	for _, node := range nodes {
		c.waitForOtherStore(node, storeIDs[node.Name])
	}
	return previous
}

func (c *testCluster) waitForOtherStore(node *harness.Process, storeID string) {
	c.t.Helper()
	c.WaitUntil(waitTimeout, node.Name+" is up on another store", func() error {
		if info := c.listNodes()[node.Name]; info.GetStoreId() == storeID || info.GetState() != "up" {
			return fmt.Errorf("the node is {%v}", info)
		}
		return nil
	})
}

func (c *testCluster) listNodes() map[string]*keelsonv1.NodeInfo {
	c.t.Helper()
	nodes := map[string]*keelsonv1.NodeInfo{}
	for _, node := range harness.CallAdmin(c.Cluster, keelsonv1connect.AdminServiceClient.ListNodes, &keelsonv1.ListNodesRequest{}).Nodes {
		nodes[node.Name] = node
	}
	return nodes
}

func (c *testCluster) listStoreIDs() map[string]string {
	c.t.Helper()
	storeIDs := map[string]string{}
	for name, node := range c.listNodes() {
		storeIDs[name] = node.StoreId
	}
	return storeIDs
}

func (c *testCluster) requireStores(expected map[string]string) {
	c.t.Helper()
	if actual := c.listStoreIDs(); !maps.Equal(actual, expected) {
		c.t.Fatalf("the nodes have the stores %v, expected %v", actual, expected)
	}
}

func listStoreDirectories(t *testing.T, path string) []string {
	t.Helper()
	stores, err := filepath.Glob(filepath.Join(path, "store-????????????????"))
	testutil.RequireNoError(t, err)
	return stores
}

// waitForLog waits until process has logged text. requireUnchanged runs meanwhile.
func (c *testCluster) waitForLog(process *harness.Process, text string, requireUnchanged func()) {
	c.t.Helper()
	c.WaitUntil(waitTimeout, fmt.Sprintf("%s logs %q", process, text), func() error {
		requireUnchanged()
		if !bytes.Contains(process.ReadLog(), []byte(text)) {
			return fmt.Errorf("its log ends with:\n%s", process.ReadLogTail(3))
		}
		return nil
	})
}

// waitForRefusal waits until process has failed with an error that contains text.
func (c *testCluster) waitForRefusal(process *harness.Process, text string, requireUnchanged func()) {
	c.t.Helper()
	c.waitForLog(process, text, requireUnchanged)
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	if err := process.Wait(ctx); err == nil || ctx.Err() != nil {
		c.t.Fatalf("%s ended with %v, expected a failure", process, err)
	}
	requireUnchanged()
}

func (c *testCluster) waitUntilRedundant() {
	c.t.Helper()
	c.WaitForStatus(waitTimeout, "every partition is fully redundant", func(status *keelsonv1.GetStatusResponse) bool {
		return status.PartitionCount > 0 && status.PartitionsWithoutPrimary+status.PartitionsUnderReplicated+status.ReconfigurationsActive == 0
	})
}

func (c *testCluster) retryCall(description string, call func(ctx context.Context) error) {
	c.t.Helper()
	c.WaitUntil(waitTimeout, description, func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
		defer cancel()
		return call(ctx)
	})
}

// writeItems writes to every partition.
func (c *testCluster) writeItems(batch string) {
	c.t.Helper()
	for index := range itemCount {
		c.retryCall("a write succeeds", func(ctx context.Context) error {
			_, err := c.client.Put(ctx, fmt.Sprint(batch, index), "", []byte(batch))
			return err
		})
	}
	c.batches = append(c.batches, batch)
}

// requireItems requires every acknowledged item, at the first attempt that has an answer.
func (c *testCluster) requireItems() {
	c.t.Helper()
	for _, batch := range c.batches {
		for index := range itemCount {
			c.retryCall("a read succeeds", func(ctx context.Context) error {
				item, err := c.client.Get(ctx, fmt.Sprint(batch, index), "")
				if err == nil && string(item.Value) != batch {
					c.t.Fatalf("item %s%d is %q, expected %q", batch, index, item.Value, batch)
				}
				return err
			})
		}
	}
}
