package damage_test

import (
	"testing"

	"github.com/dilworth-freight/keelson/test/harness"
)

// The damaged node is the only upgraded process, so its sources and its manager know nothing of damage.
func TestDamageIsRepairedFromReleasedNodes(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, harness.GetReleasedBinary(t), 3, 1, false)
	const key = 0
	node := f.ListNodes()[0]
	for path, offset := range f.stopWithItem(node, key) {
		f.FlipBit(path, offset)
	}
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
