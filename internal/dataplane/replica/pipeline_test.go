package replica

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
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

func TestCatchUpSendsAdjacentEntriesTogether(t *testing.T) {
	c := newTestCluster(t)
	c.makeLaggingFollower(maxAdjacentEntries+1, 1)
	maxCount := 0
	c.nodes[0].onSend = func(message *wire.PeerMessage) { maxCount = max(maxCount, len(message.Entries)) }
	c.advanceTime(3 * time.Second)
	c.requireSameData(0, 2)
	testutil.RequireValue(t, "the entries of the largest APPEND", maxCount, maxAdjacentEntries)
}

// A node whose engine has too many runs reports partition.DiskCongested.
func TestBulkLoadSlowsDownForCongestedSecondary(t *testing.T) {
	const writeCount, valueBytes = 256, 32 << 10
	c := newTestCluster(t)
	c.nodes[2].diskState = partition.DiskCongested
	isSlowed := false
	for index := 0; index < writeCount && !isSlowed; index++ {
		c.putValue(0, strconv.Itoa(index), strings.Repeat("v", valueBytes))
		c.advanceTime(10 * time.Millisecond)
		code, _ := c.nodes[0].getPrimary().CheckCapacity()
		isSlowed = code == wire.Code_CODE_OVERLOADED
	}
	c.reconfigurePartition(2, 2, initialVoters, initialVoters)
	c.putValue(2, "first", "1")
	var violation error
	if code, message := c.nodes[2].getPrimary().CheckCapacity(); !isSlowed && code == wire.Code_CODE_OVERLOADED {
		violation = fmt.Errorf("the secondary has taken all %d writes, and as the primary it answers %q", writeCount, message)
	}
	knownbug.ExpectFailure(t, violation)
}
