package upgrade_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestFinalizationStopsNoNodeWithoutSpace(t *testing.T) {
	harness.RunForEachRelease(t, testFinalizationStopsNoNodeWithoutSpace)
}

func testFinalizationStopsNoNodeWithoutSpace(t *testing.T, version uint32) {
	t.Parallel()
	f := &fixture{t: t, oldBinary: harness.GetBinaryOfVersion(t, version), newBinary: harness.GetBinary()}
	f.Cluster = harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1}, DiskFaults: true,
		Configure: func(spec *devcluster.Spec) { spec.Binary = f.oldBinary },
	})
	f.putItem("before")
	for _, server := range slices.Concat(f.ListManagers(), f.ListNodes()) {
		f.replaceBinary(f.newBinary, server)
		f.WaitUntilHealthy()
	}
	voters := f.ListVoters(0)
	primary, full := voters[0], voters[1]
	full.Disk.SetFull(true)
	f.WaitUntil(timeout, "the node has freed its ballast", func() error {
		if len(full.ListDataFiles("BALLAST-0")) > 0 {
			return errors.New("the file exists")
		}
		return nil
	})
	full.Disk.SetFull(true)

	testutil.RequireNoError(t, f.finalizeUpgrade())
	f.WaitUntil(timeout, "the full node has stored the cluster version", func() error {
		identity, err := os.ReadFile(filepath.Join(full.BackingDirectory, "identity.json"))
		if expected := fmt.Appendf(nil, `"format_version": %d`, id.NewestClusterVersion); err == nil && !bytes.Contains(identity, expected) {
			return fmt.Errorf("its identity is %s, expected %s", identity, expected)
		}
		return err
	})
	f.requireItem("before")
	full.Disk.SetFull(false)
	// The quorum now needs the node that was full.
	f.Kill(primary)
	f.putItem("after")
	f.requireItem("before")
}
