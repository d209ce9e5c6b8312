package replica

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
)

func TestScrubCursorKeepsNoPurgedSortKey(t *testing.T) {
	for _, isDuringScrub := range []bool{false, true} {
		c := newTestCluster(t)
		c.putValue(0, "first", strings.Repeat("x", transfer.ScrubBytes))
		c.putValue(0, "secret", "value")
		c.advanceTime(time.Second)
		if c.nodes[0].host.StartScrub(); !isDuringScrub {
			c.advanceTime(time.Second)
		}
		var purge partition.Batch
		purge.DeleteRange(makeKey("s"), makeKey("t"))
		primary := c.nodes[0].getPrimary()
		primary.Propose(purge, nil)
		c.advanceTime(time.Second)
		c.putValue(0, "later", "value")
		c.advanceTime(time.Second)
		for index, node := range c.nodes[:3] {
			if cursor := node.store.LoadProgress(primary.GetID()).ScrubCursor; !bytes.Equal(cursor, makeKey("s")) {
				t.Errorf("isDuringScrub %v: node %d has the cursor %q, expected the start of the purged range", isDuringScrub, index, cursor)
			}
		}
	}
}
