package upgrade_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestItemExpiresDuringOutageInWhichReleasesChange(t *testing.T) {
	harness.RunForEachRelease(t, testItemExpiresDuringOutageInWhichReleasesChange)
}

func testItemExpiresDuringOutageInWhichReleasesChange(t *testing.T, version uint32) {
	t.Parallel()
	for name, test := range map[string]struct{ wasNew, isManagerNew, areNodesNew bool }{
		"upgrade": {false, true, true}, "upgrade of the manager": {false, true, false}, "upgrade of the nodes": {false, false, true},
		"rollback": {true, false, false}, "rollback of the manager": {true, false, true}, "rollback of the nodes": {true, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startSinglePartition(t, version)
			binaries := map[bool]string{false: f.oldBinary, true: f.newBinary}
			servers := slices.Concat(f.ListManagers(), f.ListNodes())
			f.replaceBinary(binaries[test.wasNew], servers...)
			f.WaitUntilHealthy()
			const ttl = 10 * time.Second
			f.runCommand(f.oldBinary, "put", "key", "long", "long", "--ttl", "1h")
			f.runCommand(f.oldBinary, "put", "key", "short", "short", "--ttl", ttl.String())
			f.Kill(servers...)
			time.Sleep(ttl + 2*time.Second)
			f.replaceBinary(binaries[test.isManagerNew], f.ListManagers()...)
			f.replaceBinary(binaries[test.areNodesNew], f.ListNodes()...)
			f.WaitUntilHealthy()
			f.requireItem("long")
			f.requireExpiry("default", "short")
		})
	}
}

// requireExpiry requires that the first definite answer lacks the item.
func (f *fixture) requireExpiry(table, sortKey string) {
	f.t.Helper()
	item, err := f.NewClient(client.WithDefaultTimeout(timeout)).SelectTable(table).Get(f.t.Context(), "key", sortKey)
	if err != nil || item.Version != 0 {
		f.t.Fatalf("item %q of table %q is %+v with error %v, expected that it has expired", sortKey, table, item, err)
	}
}
