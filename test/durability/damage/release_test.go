package damage_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

// The damaged node is the only upgraded process, so its sources and its manager know nothing of damage.
func TestDamageIsRepairedFromReleasedNodes(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, harness.GetReleasedBinary(t), 3, 1, false)
	const key = 0
	node := f.ListNodes()[0]
	f.stopWithItem(node, key)
	f.flipBitInItem(node, key)
	node.InstallBinary(harness.GetBinary())
	f.StartProcesses(node)
	f.detectDamage(node, key)
	f.waitForRepair(node)
	f.requireKeysOn(node)

	f.Kill(node)
	node.InstallBinary(harness.GetReleasedBinary(t))
	f.StartProcesses(node)
	f.requireKeysOn(node)
	f.requireSameStores()
}

// Until its upgrade is finalized, a node keeps its rows in Pebble.
func TestDamagedMetadataOfPebbleIsRepaired(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, harness.GetReleasedBinary(t), 3, 2, false)
	processes := append(f.ListManagers(), f.ListNodes()...)
	f.Kill(processes...)
	for _, process := range processes {
		process.InstallBinary(harness.GetBinary())
	}
	f.StartProcesses(processes...)
	f.WaitUntilHealthy()
	f.requireRepairs(f.ListNodes()[0],
		func(f *fixture, node *harness.Process) {
			markers := node.ListStoreFiles("marker.manifest.*")
			path, size := findLargestFile(f.t, node, strings.TrimPrefix(filepath.Ext(markers[len(markers)-1]), "."))
			testutil.RequireNoError(f.t, os.Truncate(path, size/2))
		},
		func(f *fixture, node *harness.Process) {
			path, _ := findLargestFile(f.t, node, "OPTIONS-*")
			testutil.RequireNoError(f.t, os.WriteFile(path, []byte("[Options]\n  comparer=damaged\n"), 0o600))
		},
		removeFiles("MANIFEST-*"), removeFiles("marker.*"), truncateFilesOfItem, removeFiles("*.sst"))
}
