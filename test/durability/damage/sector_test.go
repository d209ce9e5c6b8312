package damage_test

import (
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestUnreadableIdentityAndIncarnationsCostNoStore(t *testing.T) {
	for _, pattern := range []string{"identity.json", "incarnations"} {
		t.Run(pattern, func(t *testing.T) {
			f := startFixture(t, 3, 2, true)
			node := f.ListNodes()[0]
			f.Kill(node)
			path, _ := findLargestFile(t, node, pattern)
			testutil.RequireNoError(t, node.Disk.FailSector(path, 0))
			f.StartProcesses(node)
			f.requireKeysOn(node)
			f.WaitUntilHealthy()
			f.requireSameStores()
		})
	}
}

func TestUnreadableSectorOfWALIsRepaired(t *testing.T) {
	f := startFixture(t, 3, 2, true)
	node, member := f.ListNodes()[0], f.ListManagers()[0]
	f.Kill(node, member)
	for _, server := range []*harness.Process{node, member} {
		testutil.RequireNoError(t, server.Disk.FailSector(slices.Min(server.ListStoreFiles("*.wal")), 0))
	}
	f.StartProcesses(node, member)
	f.WaitForLogText(waitTimeout, node, harness.StoreQuarantineLogText)
	f.WaitForLogText(waitTimeout, member, "quarantining the log")
	f.WaitUntilHealthy()
	f.requireKeysOn(node)
}
