package identity_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

// runOnVolume mounts volume at mountPoint, and calls check while node runs.
func (c *testCluster) runOnVolume(node *harness.Process, volume, mountPoint string, check func()) {
	c.t.Helper()
	disk, err := faultfs.Mount(volume, mountPoint)
	harness.RequireFeature(c.t, "FUSE", err)
	defer func() {
		c.Kill(node)
		testutil.RequireNoError(c.t, disk.Unmount())
	}()
	c.StartProcesses(node)
	check()
}

func (c *testCluster) waitUntilReady(node *harness.Process) {
	c.t.Helper()
	c.WaitUntil(waitTimeout, node.Name+" is ready", func() error {
		_, err := node.FetchPage("/readyz")
		return err
	})
}

func TestStoreAtMountPointSurvivesStartWithoutItsVolume(t *testing.T) {
	for name, mountedName := range map[string]string{"store": ".", "WAL": "wal"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			node, storeIDs, volume := c.nodes[0], c.listStoreIDs(), filepath.Join(c.Directory, "volume")
			mountPoint := filepath.Join(node.BackingDirectory, "store-"+storeIDs[node.Name], mountedName)
			requireSameStore := func() {
				c.waitUntilReady(node)
				c.requireStores(storeIDs)
				c.requireItems()
			}
			c.Kill(node)
			testutil.RequireNoError(t, os.Rename(mountPoint, volume))
			c.runOnVolume(node, volume, mountPoint, requireSameStore)

			testutil.RequireNoError(t, node.Start())
			c.waitForRefusal(node, "mount the volume", func() {})
			c.runOnVolume(node, volume, mountPoint, requireSameStore)

			// An empty replacement of the volume needs no operator.
			c.runOnVolume(node, volume+"-replacement", mountPoint, func() { c.waitForOtherStore(node, storeIDs[node.Name]) })
		})
	}
}

func TestMountPointInDeletedStoreDoesNotPreventStart(t *testing.T) {
	c := startCluster(t, 3)
	node := c.nodes[0]
	c.Kill(node)
	mountPoint := filepath.Join(node.BackingDirectory, "store-0000000000000001.deleted", "wal")
	c.runOnVolume(node, filepath.Join(c.Directory, "volume"), mountPoint, func() { c.waitUntilReady(node) })
}
