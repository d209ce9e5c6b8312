package replica

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// makeLaggingFollower returns the follower on node 2, which lacks entryCount entries that have left the cache.
func (c *testCluster) makeLaggingFollower(entryCount, valueBytes int) *follower {
	c.nodes[2].isCutOff = true
	for index := range entryCount {
		c.putValue(0, strconv.Itoa(index), strings.Repeat("v", valueBytes))
	}
	c.advanceTime(2 * stallTimeout)
	c.nodes[2].isCutOff = false
	return c.nodes[0].getPrimary().members.followers[1]
}

func TestCatchUpWindowGrowsOnlyWithPromptAcknowledgements(t *testing.T) {
	for syncInterval, expectsGrowth := range map[time.Duration]bool{maxCatchUpDelay / 5: true, 2 * maxCatchUpDelay: false} {
		c := newTestCluster(t)
		lagging := c.makeLaggingFollower(256, 32<<10)
		maxBytes := 0
		for lagging.match < lagging.primary.replica.log.GetLastIndex() {
			c.nodes[2].isSyncBlocked = true
			c.advanceTime(syncInterval)
			maxBytes = max(maxBytes, lagging.inflightBytes)
			c.nodes[2].syncCount = len(c.nodes[2].records)
			c.nodes[2].host.HandleDurable(id.Position(c.nodes[2].syncCount))
			c.runUntilIdle()
		}
		if hasGrown := maxBytes > maxCatchUpWindowBytes/2; hasGrown != expectsGrowth {
			t.Errorf("up to %d bytes were in flight with a sync every %v", maxBytes, syncInterval)
		}
	}
}

// Duplicates would lengthen the queue that has caused the stall, and so cause the next one.
func TestSlowFollowerGetsEachEntryOnce(t *testing.T) {
	const entryCount = 10
	c := newTestCluster(t)
	sentCount := 0
	c.nodes[0].onSend = func(message *wire.PeerMessage) { sentCount += len(message.Entries) }
	c.nodes[2].isSyncBlocked = true
	for index := range entryCount {
		c.putValue(0, strconv.Itoa(index), "v")
		c.advanceTime(stallTimeout)
	}
	c.nodes[2].isSyncBlocked = false
	c.advanceTime(3 * time.Second)
	c.requireSameData(0, 2)
	testutil.RequireValue(t, "the entries sent to both followers", sentCount, 2*entryCount)
}

func TestCatchUpSendsAdjacentEntriesTogether(t *testing.T) {
	c := newTestCluster(t)
	c.makeLaggingFollower(maxAdjacentEntries+1, 1)
	maxCount := 0
	c.nodes[0].onSend = func(message *wire.PeerMessage) { maxCount = max(maxCount, len(message.Entries)) }
	c.advanceTime(3 * time.Second)
	c.requireSameData(0, 2)
	testutil.RequireValue(t, "the entries of the largest APPEND", maxCount, maxAdjacentEntries)
}

// Each write of the load adds a run on node 2, whose merges have stopped. From congestedRunCount on its node would refuse writes.
func TestBulkLoadSlowsDownForCongestedSecondary(t *testing.T) {
	const attemptCount, valueBytes, overdueRunCount, congestedRunCount = 40, 1 << 20, 64, 96
	c := newTestCluster(t)
	congested, primary := c.nodes[2], c.nodes[0].getPrimary()
	for index := range attemptCount {
		if code, _ := primary.CheckCapacity(); code == wire.Code_CODE_OK {
			congested.store.MergeBacklog++
			c.putValue(0, strconv.Itoa(index), strings.Repeat("v", valueBytes))
		}
		c.advanceTime(10 * time.Millisecond)
	}
	if overdueRunCount+congested.store.MergeBacklog >= congestedRunCount {
		t.Fatalf("the secondary has taken %d of %d writes", congested.store.MergeBacklog, attemptCount)
	}
	c.reconfigurePartition(2, 2, initialVoters, initialVoters)
	for range 100 {
		code, _ := congested.getPrimary().CheckCapacity()
		testutil.RequireValue(t, "the code for a small write to the new primary", code, wire.Code_CODE_OK)
		c.putValue(2, "first", "1")
	}
}

func TestMergeBacklogLimitsRateUntilItEnds(t *testing.T) {
	const valueBytes, step, stepCount = 32 << 10, 10 * time.Millisecond, 200
	for _, nodeIndex := range []int{0, 2} {
		c := newTestCluster(t)
		countAdmitted := func() (count int) {
			for range stepCount {
				if code, _ := c.nodes[0].getPrimary().CheckCapacity(); code == wire.Code_CODE_OK {
					c.putValue(0, "key", strings.Repeat("v", valueBytes))
					count++
				}
				c.advanceTime(step)
			}
			return count
		}
		c.nodes[nodeIndex].store.MergeBacklog = 100
		if count, expected := countAdmitted(), int(minThrottledRate*(step*stepCount).Seconds()/valueBytes); count < expected || count > expected+8 {
			t.Errorf("%d writes were admitted with a backlog on node %d, expected about %d", count, nodeIndex, expected)
		}
		if c.nodes[nodeIndex].isCutOff = nodeIndex != 0; nodeIndex == 0 {
			c.nodes[nodeIndex].store.MergeBacklog = 0
		}
		countAdmitted()
		testutil.RequireValue(t, "the writes after the backlog or its node has gone", countAdmitted(), stepCount)
	}
}
