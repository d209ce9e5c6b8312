package replica

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

func TestScanFailsOnlyIfItReachesDamage(t *testing.T) {
	for _, test := range []struct {
		start     string
		isReverse bool
		limit     int
		expected  string
	}{
		{"a", false, 2, "ab"}, {"a", false, 3, "refused"}, {"c", false, 1, "refused"}, {"d", false, 1, "d"}, {"d", false, 2, "refused"},
		{"a", true, 2, "gf"}, {"a", true, 3, "refused"},
	} {
		c := newTestCluster(t)
		for _, name := range "abcdefg" {
			c.requireOutcome(c.putValue(0, string(name), string(name)), outcomeSucceeded)
		}
		node, primary := c.nodes[0], c.nodes[0].getPrimary()
		primary.replica.data.Damage.AddRanges(keys.MakeKeyRange(makeKey("c")))
		primary.replica.data.Damage.AddRanges(keys.MakeKeyRange(makeKey("e")))
		query := partition.Query{Range: keys.Range{Start: makeKey(test.start), End: makeKey("z")}, Reverse: test.isReverse, RowLimit: test.limit}
		var actual string
		var scanRows partition.LoadCompletion
		scanRows = func(err *partition.LoadError) {
			if actual = ""; err != nil {
				actual = "refused"
			} else if !primary.TryScan(query, func(_, value []byte) bool {
				actual += string(value)
				return len(actual) < test.limit
			}) {
				primary.LoadMisses(scanRows)
			}
		}
		node.isCutOff = true
		scanRows(nil)
		if c.advanceTime(maintenanceInterval); actual != test.expected {
			t.Errorf("the scan %+v returned %q", test, actual)
		}
	}
}
