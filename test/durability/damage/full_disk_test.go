package damage_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestFinalizationStopsNoNodeWithoutSpace(t *testing.T) {
	t.Parallel()
	oldBinary := harness.GetFormat2Binary(t)
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}, DiskFaults: true,
		Configure: func(spec *devcluster.Spec) { spec.Binary = oldBinary },
	})
	f := &fixture{Cluster: cluster, t: t, store: cluster.NewClient()}
	f.writeKey(0)
	for _, server := range slices.Concat(f.ListManagers(), f.ListNodes()) {
		server.InstallBinary(harness.GetBinary())
		f.Restart(server)
		f.WaitUntilHealthy()
	}
	node := f.ListNodes()[0]
	f.movePrimary(0, f.ListNodes()[1])
	node.Disk.SetFull(true)
	f.WaitUntil(waitTimeout, "the node has freed its ballast", func() error {
		if len(node.ListDataFiles("BALLAST-0")) > 0 {
			return errors.New("the file exists")
		}
		return nil
	})
	node.Disk.SetFull(true)

	f.runCommand("cluster", "finalize-upgrade", "--yes")
	f.WaitForLogText(waitTimeout, node, "converting the store to format 3")
	f.requireItem(0, 0)
	node.Disk.SetFull(false)
	f.WaitForLogText(waitTimeout, node, "the store is converted to format 3")
	f.movePrimary(0, node)
	f.requireItem(0, 0)
}
