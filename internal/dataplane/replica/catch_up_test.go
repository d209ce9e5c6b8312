package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// newClusterWithLaggingVoter cuts off the primary after node 2 has missed entryCount entries of maxAppendBytes.
func newClusterWithLaggingVoter(t *testing.T, entryCount int) *testCluster {
	t.Helper()
	c := newTestCluster(t)
	c.nodes[2].isCutOff = true
	value := strings.Repeat("v", maxAppendBytes)
	for range entryCount {
		c.requireOutcome(c.putValue(0, "a", value), outcomeSucceeded)
	}
	c.nodes[0].isCutOff, c.nodes[2].isCutOff = true, false
	return c
}

func (n *testNode) checkServing() error {
	if primary := n.host.replicas[testPartition].primary; primary == nil || !primary.isServing() {
		return errors.New("the promoted replica does not serve")
	}
	return nil
}

func TestPromotedVoterAppliesEntriesDuringFetch(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 20)
	candidate, peakBytes := c.nodes[2], 0
	candidate.onSend = func(*wire.PeerMessage) { peakBytes = max(peakBytes, candidate.host.entryCache.GetCachedBytes()) }
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	c.requireSameData(1, 2)
	if limit := 3 * maxAppendBytes; peakBytes > limit {
		t.Fatalf("cachedBytes reached %d, expected at most %d", peakBytes, limit)
	}
}

func TestFetchWaitsForBackloggedDisk(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 4)
	candidate := c.nodes[2]
	candidate.diskState = partition.DiskBacklogged
	log := &candidate.host.replicas[testPartition].log
	lastIndex := log.GetLastIndex()
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	testutil.RequireValue(t, "the last index", log.GetLastIndex(), lastIndex)
	candidate.diskState = partition.DiskReady
	c.advanceTime(time.Second)
	c.requireOutcome(c.putValue(2, "b", "1"), outcomeSucceeded)
}

// reserveRecordCount is the number of records that a disk takes after fillDisk.
const reserveRecordCount = 10

func (n *testNode) fillDisk() {
	n.diskState = partition.DiskFull
	capacity := len(n.records) + reserveRecordCount
	n.onSend = func(*wire.PeerMessage) {
		n.spareBytes = uint64(max(capacity-reserveRecordCount/2-len(n.records), 0)) * maxAppendBytes
		n.isSyncBlocked = len(n.records) >= capacity
	}
}

func (n *testNode) freeDisk() {
	n.diskState, n.onSend, n.isSyncBlocked = partition.DiskReady, nil, false
}

func TestFailoverWithFullLaggingVoter(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 2*reserveRecordCount)
	full := c.nodes[2]
	full.fillDisk()
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(30 * time.Second)
	testutil.RequireNoError(t, c.nodes[1].checkServing())
	c.requireOutcome(c.confirmRead(1), outcomeSucceeded)
	full.freeDisk()
	c.advanceTime(5 * time.Second)
	c.requireSameData(1, 2)
}

func TestFailoverWithSlowLaggingVoter(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 100)
	slow := c.nodes[2]
	c.sealReplicas(initialVoters)
	slow.isSyncBlocked = true
	c.promoteReplica(1, 1, initialVoters, initialVoters)
	const syncDuration, recordsPerSync = 700 * time.Millisecond, 2
	for end := c.now + 30*time.Second; c.now < end; {
		c.advanceTime(syncDuration)
		slow.syncCount = min(slow.syncCount+recordsPerSync, len(slow.records))
		slow.host.HandleDurable(id.Position(slow.syncCount))
	}
	knownbug.ExpectFailure(t, c.nodes[1].checkServing())
}

func TestRestartedReplicaWithoutPrimaryReleasesWAL(t *testing.T) {
	c := newClusterWithLaggingVoter(t, maxForcedRewriteBytes/maxAppendBytes+4)
	node := c.nodes[1]
	node.restartHost()
	end := len(node.records)
	node.runCheckpoint(true)
	testutil.RequireValue(t, "the count of released records", node.releasedCount, end)
	node.restartHost()
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(5 * time.Second)
	c.requireOutcome(c.putValue(1, "b", "1"), outcomeSucceeded)
	c.advanceTime(time.Second)
	c.requireSameData(1, 2)
}

func TestRebuildingReplicaKeepsLogBelowRecordedStableIndex(t *testing.T) {
	c := newTestCluster(t)
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	c.advanceTime(time.Second)
	c.nodes[1].runCheckpoint(true)
	c.nodes[2].isCutOff = true
	for range 4 {
		c.requireOutcome(c.putValue(0, "a", "2"), outcomeSucceeded)
	}
	c.nodes[0].isCutOff, c.nodes[2].isCutOff = true, false
	c.nodes[1].hasLostProgress = true
	c.nodes[1].restartHost()
	c.nodes[1].runCheckpoint(true)
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	testutil.RequireNoError(t, c.nodes[2].checkServing())
}

func TestFailoverWithRebuildingAndLaggingVoters(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 4)
	c.nodes[1].runCheckpoint(true)
	c.nodes[1].hasLostProgress = true
	c.nodes[1].restartHost()
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	c.advanceTime(30 * time.Second)
	knownbug.ExpectFailure(t, c.nodes[2].checkServing())
}

func TestFailoverWithCopyingAndFullLaggingVoters(t *testing.T) {
	c := newTestCluster(t)
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	c.advanceTime(time.Second)
	c.nodes[1].runCheckpoint(true)
	c.nodes[2].isCutOff, c.nodes[2].diskState = true, partition.DiskFull
	for range 4 {
		c.requireOutcome(c.putValue(0, "a", strings.Repeat("v", maxAppendBytes)), outcomeSucceeded)
	}
	c.nodes[0].isCutOff, c.nodes[2].isCutOff = true, false
	c.nodes[1].hasLostProgress = true
	c.nodes[1].restartHost()
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	c.advanceTime(30 * time.Second)
	knownbug.ExpectFailure(t, c.nodes[2].checkServing())
}

func TestWriteThatOnlyResetVoterHoldsSurvives(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 4)
	full := c.nodes[2]
	full.diskState = partition.DiskFull
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(time.Second)
	c.requireOutcome(c.putValue(1, "b", "1"), outcomeSucceeded)
	testutil.RequireValue(t, "the count of started copies", full.host.GetStatistics().CopiesStarted, 1)

	c.nodes[0].isCutOff, c.nodes[1].isCutOff = false, true
	c.reconfigurePartition(0, 2, initialVoters, initialVoters)
	c.advanceTime(time.Second)
	testutil.RequireNoError(t, c.nodes[0].checkServing())
	c.requireSameData(0, 1)
}

func TestFullLaggingVoterKeepsItsData(t *testing.T) {
	for name, prepareCluster := range map[string]func(*testCluster){
		"its reserve suffices": func(c *testCluster) { c.nodes[2].spareBytes = 5 * maxAppendBytes },
		"a quorum has space":   func(c *testCluster) { c.nodes[0].isCutOff = false },
		"full voters commit without it": func(c *testCluster) {
			c.nodes[0].isCutOff, c.nodes[0].diskState = false, partition.DiskFull
		},
		"the primary is damaged": func(c *testCluster) {
			c.nodes[1].host.replicas[testPartition].data.Damage.AddRanges(keys.MakeKeyRange(makeKey("a")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithLaggingVoter(t, 4)
			full := c.nodes[2]
			full.diskState = partition.DiskFull
			prepareCluster(c)
			c.reconfigurePartition(1, 1, initialVoters, initialVoters)
			c.advanceTime(5 * time.Second)
			testutil.RequireNoError(t, c.nodes[1].checkServing())
			testutil.RequireValue(t, "the count of started copies", full.host.GetStatistics().CopiesStarted, 0)
		})
	}
}

func TestBurstDoesNotExhaustDiskThatFilledWhileIdle(t *testing.T) {
	c := newTestCluster(t)
	full := c.nodes[2]
	full.diskState = partition.DiskFull
	recordCount := len(full.records)
	for range 4 {
		var batch partition.Batch
		batch.Put(makeKey("a"), make([]byte, maxAppendBytes))
		c.nodes[0].getPrimary().Propose(batch, nil)
	}
	c.advanceTime(time.Second)
	testutil.RequireValue(t, "the record count", len(full.records), recordCount)
	c.nodes[1].isCutOff = true
	outcome := c.putValue(0, "a", "")
	c.advanceTime(2 * time.Second)
	c.requireOutcome(outcome, outcomeSucceeded)
}

func TestDeleteReachesOnlyFullVoter(t *testing.T) {
	c := newTestCluster(t)
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	c.nodes[2].diskState = partition.DiskFull
	c.requireOutcome(c.putValue(0, "b", "1"), outcomeSucceeded)
	c.requireOutcome(c.putValue(0, "c", "1"), outcomeSucceeded)
	c.requireOutcome(c.putValue(0, "a", ""), outcomeSucceeded)
	c.advanceTime(time.Minute)
	var violation error
	if _, found := c.nodes[2].store.Rows.Get(makeKey("a")); found {
		violation = errors.New("the full voter still has the item one minute after its deletion")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestFullLaggingVoterRefusesPromotion(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 2*reserveRecordCount)
	full := c.nodes[2]
	full.fillDisk()
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	c.advanceTime(time.Second)
	testutil.RequireValue(t, "whether the disk is exhausted", full.isSyncBlocked, false)
	testutil.RequireValue(t, "whether the promotion is refused", full.findResponse(wire.ResponseType_RESPONSE_TYPE_REFUSED, c.number) != nil, true)
}

func TestFullVoterFetchesEntriesThatFit(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 4)
	full := c.nodes[2]
	full.diskState, full.spareBytes = partition.DiskFull, 5*maxAppendBytes
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	testutil.RequireNoError(t, full.checkServing())
	c.requireSameData(1, 2)
}

func TestResetOfFullVoterPrecedesMissedEntries(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 10)
	full := c.nodes[2]
	full.diskState, full.spareBytes = partition.DiskFull, 5*maxAppendBytes
	recordCount := len(full.records)
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(5 * time.Second)
	testutil.RequireNoError(t, c.nodes[1].checkServing())
	testutil.RequireValue(t, "the count of started copies", full.host.GetStatistics().CopiesStarted, 1)
	full.requireNoDiscardedWrite(recordCount)
}

// Other partitions take the space between the voter's acknowledgement and the primary's next APPEND.
func TestFullVoterRejectsEntriesBeyondReportedSpace(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 4)
	full := c.nodes[2]
	full.diskState, full.spareBytes = partition.DiskFull, 5*maxAppendBytes
	c.nodes[1].onSend = func(message *wire.PeerMessage) {
		if full.host.replicas[testPartition].secondary.reportedSpareBytes != 0 && len(message.Entries) > 0 {
			full.spareBytes = 0
		}
	}
	recordCount := len(full.records)
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(5 * time.Second)
	testutil.RequireNoError(t, c.nodes[1].checkServing())
	full.requireNoDiscardedWrite(recordCount)
}

// requireNoDiscardedWrite fails if the records from firstRecord on hold a write that precedes the log's base.
func (n *testNode) requireNoDiscardedWrite(firstRecord int) {
	n.cluster.t.Helper()
	for _, record := range n.records[firstRecord:] {
		if record.Entry != nil && record.Entry.Kind == wire.EntryKind_ENTRY_KIND_WRITE && record.Entry.Index <= n.host.replicas[testPartition].log.GetBase().Index {
			n.cluster.t.Fatalf("the node stored entry %d, which a reset then discarded", record.Entry.Index)
		}
	}
}

func TestLearnerReplacesVoterBesideResetFullVoter(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 4)
	full, learner := c.nodes[2], c.nodes[3]
	full.diskState = partition.DiskFull
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(time.Second)
	c.finalizeConfiguration(1)
	testutil.RequireValue(t, "the count of started copies", full.host.GetStatistics().CopiesStarted, 1)
	c.sendCommand(1, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SET_LEARNERS, Learners: []*wire.Member{learner.member}})
	c.advanceTime(5 * time.Second)
	c.requireSameData(1, 3)

	c.reconfigurePartition(1, 1, initialVoters, []int{1, 2, 3})
	c.advanceTime(time.Second)
	c.finalizeConfiguration(1)
	code, _ := c.nodes[1].getPrimary().CheckCapacity()
	testutil.RequireValue(t, "the code of a write", code, wire.Code_CODE_OK)
	c.requireOutcome(c.putValue(1, "b", "1"), outcomeSucceeded)
}

func TestSecondFullVoterDoesNotExhaustDiskOfFirst(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 2*reserveRecordCount)
	full := c.nodes[2]
	full.fillDisk()
	c.nodes[0].isCutOff, c.nodes[1].diskState = false, partition.DiskFull
	c.advanceTime(5 * time.Second)
	outcome := c.putValue(0, "a", "")
	c.advanceTime(5 * time.Second)
	c.requireOutcome(outcome, outcomeSucceeded)
	testutil.RequireValue(t, "whether the disk is exhausted", full.isSyncBlocked, false)
	testutil.RequireValue(t, "the count of started copies", full.host.GetStatistics().CopiesStarted, 0)
	full.freeDisk()
	c.advanceTime(5 * time.Second)
	c.requireSameData(0, 2)
}

func TestReplicasOfShardDivideAllowanceOfFullVoter(t *testing.T) {
	for replicaCount, expectedCopyCount := range map[uint32]int{1: 0, 64: 1} {
		c := newClusterWithLaggingVoter(t, 4)
		primaryHost, full := c.nodes[1].host, c.nodes[2]
		primaryHost.config.ChunkBytes = 32 * maxAppendBytes
		for index := range replicaCount - 1 {
			primaryHost.addReplica(id.MakePartition(9, index))
		}
		full.diskState = partition.DiskFull
		c.reconfigurePartition(1, 1, initialVoters, initialVoters)
		c.advanceTime(5 * time.Second)
		testutil.RequireNoError(t, c.nodes[1].checkServing())
		testutil.RequireValue(t, "the count of started copies", int(full.host.GetStatistics().CopiesStarted), expectedCopyCount)
	}
}

func TestRepeatedFailoversWithFullVoter(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[2].fillDisk()
	var violation error
	for count := 1; count <= reserveRecordCount && violation == nil; count++ {
		survivor := count % 2
		c.nodes[survivor].isCutOff, c.nodes[1-survivor].isCutOff = false, true
		c.sealReplicas(initialVoters)
		if c.nodes[2].findResponse(wire.ResponseType_RESPONSE_TYPE_SEALED, c.number) == nil {
			violation = errors.New("the full voter cannot sync its seal")
			break
		}
		c.promoteReplica(survivor, 2, initialVoters, initialVoters)
		c.advanceTime(30 * time.Second)
		if violation = c.nodes[survivor].checkServing(); count == 1 {
			testutil.RequireNoError(t, violation)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
