package replica

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/memstore"
)

func TestCopyFromOldVoterFinishesWithoutPrimary(t *testing.T) {
	c := newTestCluster(t)
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	addCaughtUpLearner(c)
	c.reconfigurePartition(0, 0, initialVoters, []int{0, 1, 3})
	c.requireOutcome(c.putValue(0, "a", "2"), outcomeSucceeded)
	c.advanceTime(time.Second)

	// Node 3 loses its applied data, and its WAL does not record the last commit. Only node 2, a voter of Old, is reachable.
	c.nodes[0].isCutOff = true
	c.nodes[1].isCutOff = true
	c.nodes[3].flushedStore = memstore.New()
	c.nodes[3].restartHost()
	rebuilt := c.nodes[3].host.listReplicas()[0]
	if rebuilt.copy == nil || rebuilt.commit >= rebuilt.log.getLastIndex() {
		t.Fatalf("node 3 has copier %v and commit index %d, expected a copier and an index below %d", rebuilt.copy, rebuilt.commit, rebuilt.log.getLastIndex())
	}

	const timeout = 3 * chunkTimeout
	c.advanceTime(timeout)
	if rebuilt.copy != nil {
		t.Fatalf("node 3 is still copying after %v, with progress %v", timeout, &rebuilt.progress)
	}
	c.requireValue(3, "a", "2")
	c.requireSameData(2, 3)
}
