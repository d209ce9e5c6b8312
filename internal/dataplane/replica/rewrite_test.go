package replica

import (
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// The primary has no quorum, so no checkpoint truncates its 2 MiB of entries.
func TestForcedRewriteStaysWithinItsLimit(t *testing.T) {
	for limitBytes, isRewritten := range map[int]bool{1 << 20: false, 4 << 20: true} {
		c := newTestCluster(t)
		c.nodes[1].isCutOff, c.nodes[2].isCutOff = true, true
		for range 8 {
			c.putValue(0, "a", strings.Repeat("v", maxAppendBytes))
		}
		node := c.nodes[0]
		end := id.Position(len(node.records))
		node.host.BeginCheckpoint()
		rewriter := node.host.FinishCheckpoint(end, end)
		for rewriter.LimitForcedBytes(limitBytes); rewriter.Continue(); {
			rewriter.ReadEntries()
		}
		testutil.RequireValue(t, "whether the log is rewritten", node.host.GetLogs().FindNeededPosition() >= end, isRewritten)
	}
}
