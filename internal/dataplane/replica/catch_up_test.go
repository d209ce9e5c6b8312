package replica

import (
	"errors"
	"fmt"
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

// runWithLaggingVoter runs steps on newClusterWithLaggingVoter, at the version that copies and at the one that leaves a gap.
func runWithLaggingVoter(t *testing.T, entryCount int, steps func(*testing.T, *testCluster)) {
	t.Helper()
	for _, version := range []id.ClusterVersion{id.ClusterVersion4, id.ClusterVersion5} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			c := newClusterWithLaggingVoter(t, entryCount)
			c.version = version
			steps(t, c)
		})
	}
}

// requireResets also requires that a reset starts a copy at cluster version 4, and none from version 5 on.
func (n *testNode) requireResets(expectedCount int) {
	t, expectedCopyCount := n.cluster.t, 0
	t.Helper()
	if n.cluster.version == id.ClusterVersion4 {
		expectedCopyCount = expectedCount
	}
	testutil.RequireValue(t, "the count of resets", n.resetCount, expectedCount)
	testutil.RequireValue(t, "the count of started copies", int(n.host.GetStatistics().CopiesStarted), expectedCopyCount)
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
	runWithLaggingVoter(t, 2*reserveRecordCount, func(t *testing.T, c *testCluster) {
		full := c.nodes[2]
		full.fillDisk()
		c.reconfigurePartition(1, 1, initialVoters, initialVoters)
		c.advanceTime(30 * time.Second)
		testutil.RequireNoError(t, c.nodes[1].checkServing())
		c.requireOutcome(c.confirmRead(1), outcomeSucceeded)
		full.freeDisk()
		c.advanceTime(5 * time.Second)
		c.requireSameData(1, 2)
	})
}

func TestFailoverWithSlowLaggingVoter(t *testing.T) {
	runWithLaggingVoter(t, 100, testFailoverWithSlowLaggingVoter)
}

func testFailoverWithSlowLaggingVoter(t *testing.T, c *testCluster) {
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
	testutil.RequireNoError(t, c.nodes[1].checkServing())
	slow.isSyncBlocked = false
	c.advanceTime(5 * time.Second)
	c.requireSameData(1, 2)
	slow.requireResets(1)
}

// The whole lag fits into one window, which each of a node's partitions would send before its dead voter counts as silent.
func TestSlowVoterBesideDeadOneGetsNoMissedEntries(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 2)
	slow := c.nodes[2]
	slow.syncDuration = time.Second
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(5 * time.Second)
	c.requireSameData(1, 2)
	slow.requireResets(1)
}

// The partition has the share of one in 1,000 of the slow disk and of its shard's catch-up limit. It has missed 450 kB.
func TestFailoverWithSlowVoterThatLagsInManyPartitions(t *testing.T) {
	const entryCount, valueBytes, syncDuration = 100, 4500, 700 * time.Millisecond
	failOver := func(version id.ClusterVersion) error {
		c := newTestCluster(t)
		slow := c.nodes[2]
		c.version, slow.isCutOff, slow.syncDuration = version, true, syncDuration
		c.nodes[1].host.config.MaxCatchUpBytes = 2 << 20 / 1000
		for range entryCount {
			c.requireOutcome(c.putValue(0, "a", strings.Repeat("v", valueBytes)), outcomeSucceeded)
		}
		c.nodes[0].isCutOff, slow.isCutOff = true, false
		c.sealReplicas(initialVoters)
		slow.isSyncBlocked = true
		c.promoteReplica(1, 1, initialVoters, initialVoters)
		for end := c.now + 30*time.Second; c.now < end; {
			c.advanceTime(syncDuration)
			slow.syncCount = min(slow.syncCount+1, len(slow.records))
			slow.host.HandleDurable(id.Position(slow.syncCount))
		}
		return c.nodes[1].checkServing()
	}
	testutil.RequireNoError(t, failOver(id.NewestClusterVersion))
	knownbug.ExpectFailure(t, failOver(id.ClusterVersion4))
}

func TestFastLaggingVoterDoesNotCopyAtVersion4(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 100)
	c.version = id.ClusterVersion4
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(5 * time.Second)
	c.requireSameData(1, 2)
	c.nodes[2].requireResets(0)
}

// newClusterWithCopyingVoter returns node 1 behind the retained log. Its copy does not end.
func newClusterWithCopyingVoter(t *testing.T) *testCluster {
	t.Helper()
	c := newTestCluster(t)
	copying, value := c.nodes[1], strings.Repeat("v", maxAppendBytes)
	copying.isCutOff, copying.isCopyFlushBlocked, copying.isCheckpointBlocked = true, true, true
	for range 4 {
		c.requireOutcome(c.putValue(0, "a", value), outcomeSucceeded)
	}
	c.nodes[0].runCheckpoint(true)
	copying.isCutOff = false
	c.advanceTime(2 * time.Second)
	testutil.RequireValue(t, "whether node 1 is copying", copying.getReplica().data.IsCopying(), true)
	return c
}

func TestFullVoterBesideCopyingOneCanSucceedPrimary(t *testing.T) {
	c := newClusterWithCopyingVoter(t)
	full, value := c.nodes[2], strings.Repeat("v", maxAppendBytes)
	full.diskState = partition.DiskFull
	c.putValue(0, "b", "1")
	for range 4 {
		c.advanceTime(time.Second)
		if code, _ := c.nodes[0].getPrimary().CheckCapacity(); code == wire.Code_CODE_OK {
			c.putValue(0, "b", value)
		}
	}
	c.nodes[0].isCutOff = true
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	c.advanceTime(5 * time.Second)
	testutil.RequireNoError(t, full.checkServing())
}

// Node 2 is down during the puts, so it cannot report its full disk.
func TestFailoverWithCopyingVoterAndOneThatReturnsFull(t *testing.T) {
	failOver := func(diskState partition.DiskState) error {
		c := newClusterWithCopyingVoter(t)
		returning := c.nodes[2]
		returning.isCutOff = true
		for range 2 * reserveRecordCount {
			c.advanceTime(time.Second)
			if code, _ := c.nodes[0].getPrimary().CheckCapacity(); code == wire.Code_CODE_OK {
				c.putValue(0, "b", strings.Repeat("v", maxAppendBytes))
			}
		}
		c.nodes[0].isCutOff, returning.isCutOff, returning.diskState = true, false, diskState
		for _, candidate := range []int{2, 1} {
			c.reconfigurePartition(candidate, 1, initialVoters, initialVoters)
			c.advanceTime(30 * time.Second)
			if c.nodes[candidate].checkServing() == nil {
				return nil
			}
		}
		return errors.New("neither voter serves 30 s after its promotion")
	}
	testutil.RequireNoError(t, failOver(partition.DiskReady))
	knownbug.ExpectFailure(t, failOver(partition.DiskFull))
}

func TestSlowSyncOfNeededVoterIsNoStall(t *testing.T) {
	c := newTestCluster(t)
	slow := c.nodes[2]
	c.nodes[1].isCutOff = true
	slow.syncDuration, slow.isSyncBlocked = time.Second, true
	c.putValue(0, "a", "1")
	isStalled := func() bool { return c.nodes[0].findResponse(wire.ResponseType_RESPONSE_TYPE_STALLED, c.number) != nil }
	c.advanceTime(2 * slow.syncDuration)
	testutil.RequireValue(t, "the report of a stall after two syncs", isStalled(), false)
	c.advanceTime(stallTimeout + 2*maintenanceInterval)
	testutil.RequireValue(t, "the report of a stall after a further stallTimeout", isStalled(), true)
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

// The entries between the end of one log and the start of the other are only in the rows of the voter that is down.
// TestRebuildingReplicaKeepsLogBelowRecordedStableIndex has the other side of this boundary.
func TestRebuildingAndLaggingVotersWaitForOnlyCurrentRows(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 4)
	c.nodes[1].runCheckpoint(true)
	c.nodes[1].hasLostProgress = true
	c.nodes[1].restartHost()
	for _, candidate := range []int{2, 1} {
		c.reconfigurePartition(candidate, 1, initialVoters, initialVoters)
		c.advanceTime(30 * time.Second)
		if c.nodes[candidate].checkServing() == nil {
			t.Fatalf("node %d serves without the acknowledged writes", candidate)
		}
	}
	c.nodes[0].isCutOff = false
	c.reconfigurePartition(0, 0, initialVoters, initialVoters)
	c.advanceTime(30 * time.Second)
	testutil.RequireNoError(t, c.nodes[0].checkServing())
	c.requireSameData(0, 1)
	c.requireSameData(0, 2)
}

func TestFailoverWithCopyingAndFullLaggingVoters(t *testing.T) {
	c := newTestCluster(t)
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	c.advanceTime(time.Second)
	c.nodes[1].runCheckpoint(true)
	c.nodes[2].isCutOff, c.nodes[2].diskState = true, partition.DiskFull
	for _, name := range []string{"a", "b", "c", "d"} {
		c.requireOutcome(c.putValue(0, name, strings.Repeat("v", maxAppendBytes)), outcomeSucceeded)
	}
	c.nodes[0].isCutOff, c.nodes[2].isCutOff = true, false
	c.nodes[1].hasLostProgress = true
	c.nodes[1].restartHost()
	// Only node 2 is consistent. It refuses, and the manager tries again.
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	c.advanceTime(20 * time.Second)
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(10 * time.Second)
	testutil.RequireNoError(t, c.nodes[1].checkServing())
	c.requireSameData(0, 1)
}

func TestWriteThatOnlyResetVoterHoldsSurvives(t *testing.T) {
	for version, expectedCopyCount := range map[id.ClusterVersion]uint64{id.ClusterVersion4: 1, id.ClusterVersion5: 0} {
		c := newClusterWithLaggingVoter(t, 4)
		c.version = version
		full := c.nodes[2]
		full.diskState = partition.DiskFull
		c.reconfigurePartition(1, 1, initialVoters, initialVoters)
		c.advanceTime(time.Second)
		c.requireOutcome(c.putValue(1, "b", "1"), outcomeSucceeded)
		testutil.RequireValue(t, "the count of resets", full.resetCount, 1)
		testutil.RequireValue(t, "the count of started copies", full.host.GetStatistics().CopiesStarted, expectedCopyCount)

		c.nodes[0].isCutOff, c.nodes[1].isCutOff = false, true
		c.reconfigurePartition(0, 2, initialVoters, initialVoters)
		c.advanceTime(time.Second)
		testutil.RequireNoError(t, c.nodes[0].checkServing())
		c.requireSameData(0, 1)
	}
}

func TestDamagedPrimaryRepairsFromVoterThatHasSkippedEntries(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 4)
	full, damage := c.nodes[2], &c.nodes[1].getReplica().data.Damage
	full.diskState = partition.DiskFull
	damage.AddRanges(keys.MakeKeyRange(makeKey("a")))
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(5 * time.Second)
	testutil.RequireNoError(t, c.nodes[1].checkServing())
	c.nodes[1].runCheckpoint(true)
	full.freeDisk()
	c.advanceTime(30 * time.Second)
	testutil.RequireValue(t, "the count of started copies", full.host.GetStatistics().CopiesStarted, 0)
	testutil.RequireValue(t, "the count of damaged ranges", len(damage.GetRanges()), 0)
}

// newClusterWithGap has node 1 as its primary. Node 2 has a gap, which its full disk keeps open.
func newClusterWithGap(t *testing.T) *testCluster {
	t.Helper()
	c := newClusterWithLaggingVoter(t, 4)
	c.nodes[2].diskState = partition.DiskFull
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(time.Second)
	testutil.RequireValue(t, "the count of resets", c.nodes[2].resetCount, 1)
	return c
}

func TestRestartDoesNotWidenGap(t *testing.T) {
	c := newClusterWithGap(t)
	lagging := c.nodes[2]
	applied := lagging.getReplica().getApplied()
	// Without the records of the skipped log, only the flush has kept the rows.
	lagging.releasedCount = int(lagging.host.GetLogs().FindNeededPosition())
	lagging.restartHost()
	testutil.RequireValue(t, "the applied index", lagging.getReplica().getApplied(), applied)
}

// The other voters have truncated the entries that the voter had acknowledged before its skip.
func TestCrashBeforeFlushOfSkipCausesNoCopy(t *testing.T) {
	c := newTestCluster(t)
	lagging := c.nodes[2]
	c.requireOutcome(c.putValue(0, "unflushed", "1"), outcomeSucceeded)
	lagging.isCutOff, lagging.isCopyFlushBlocked = true, true
	for range 4 {
		c.requireOutcome(c.putValue(0, "a", strings.Repeat("v", maxAppendBytes)), outcomeSucceeded)
	}
	c.nodes[1].runCheckpoint(false)
	c.nodes[0].isCutOff, lagging.isCutOff, lagging.diskState = true, false, partition.DiskFull
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.advanceTime(time.Second)
	testutil.RequireValue(t, "the count of resets", lagging.resetCount, 1)
	c.requireRestartWithoutCopy(2)
}

func TestCrashDuringBackfillCausesNoCopy(t *testing.T) {
	c := newClusterWithGap(t)
	lagging := c.nodes[2]
	lagging.diskState, lagging.isCopyFlushBlocked = partition.DiskReady, true
	c.advanceTime(time.Second)
	c.requireSameData(1, 2)
	// The returning voter no longer holds the primary's log.
	c.nodes[0].isCutOff = false
	c.advanceTime(5 * time.Second)
	c.requireOutcome(c.putValue(1, "b", "1"), outcomeSucceeded)
	c.nodes[1].runCheckpoint(false)
	c.requireRestartWithoutCopy(2)
}

// requireRestartWithoutCopy takes a secondary of node 1.
func (c *testCluster) requireRestartWithoutCopy(index int) {
	c.t.Helper()
	node := c.nodes[index]
	node.diskState, node.isCopyFlushBlocked = partition.DiskReady, false
	node.restartHost()
	c.putValue(1, "b", "2")
	c.advanceTime(10 * time.Second)
	c.requireSameData(1, index)
	testutil.RequireValue(c.t, "the count of started copies", node.host.GetStatistics().CopiesStarted, 0)
	testutil.RequireValue(c.t, "the count of inconsistent replicas", node.host.GetStatistics().Copying, 0)
}

func TestLogAfterGapIsAbandonedOnlyForNewRecovery(t *testing.T) {
	for recoveryCount, expectedSuffixCount := range []int{0, 1} {
		c := newClusterWithGap(t)
		c.requireOutcome(c.putValue(1, "b", ""), outcomeSucceeded)
		c.number++
		c.sendCommand(2, &wire.ReplicaCommand{
			Type: wire.CommandType_COMMAND_TYPE_SEAL, IsSoleVoter: true, RecoveryCount: uint32(recoveryCount),
		})
		testutil.RequireValue(t, "the count of suffixes", len(c.nodes[2].suffixes), expectedSuffixCount)
		testutil.RequireValue(t, "the count of resets", c.nodes[2].resetCount, 1+expectedSuffixCount)
	}
}

func TestAbandonedLogIsSavedInBoundedFiles(t *testing.T) {
	c := newClusterWithGap(t)
	lagging := c.nodes[2]
	lagging.spareBytes = 1 << 30
	for range 2 * maxSuffixBytes / maxAppendBytes {
		c.requireOutcome(c.putValue(1, "b", strings.Repeat("v", maxAppendBytes)), outcomeSucceeded)
	}
	log := &lagging.getReplica().log
	next, last := log.GetBaseIndex()+1, log.GetLastIndex()
	c.number++
	c.sendCommand(2, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SEAL, IsSoleVoter: true, RecoveryCount: 1})
	for _, suffix := range lagging.suffixes {
		testutil.RequireValue(t, "the first index of the file", id.Index(suffix.Entries[0].Index), next)
		if size := suffix.SizeVT(); size > maxSuffixBytes+2*maxAppendBytes {
			t.Fatalf("a file has %d bytes, expected about %d at most", size, maxSuffixBytes)
		}
		next += id.Index(len(suffix.Entries))
	}
	testutil.RequireValue(t, "the last saved index", next-1, last)
}

func TestGapTakesNoEntriesOfAnotherHistory(t *testing.T) {
	c := newClusterWithGap(t)
	lagging := c.nodes[2]
	applied := lagging.getReplica().getApplied()
	// The request names another entry than the source has at that index.
	lagging.onSend = func(message *wire.PeerMessage) {
		if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_GAP_REQUEST {
			message.IndexNumber++
		}
	}
	sentCount := 0
	c.nodes[1].onSend = func(message *wire.PeerMessage) {
		if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_GAP_ENTRIES {
			sentCount += len(message.Entries)
			message.Entries = []*wire.Entry{{Number: message.IndexNumber, Index: message.Index + 1}}
		}
	}
	lagging.diskState = partition.DiskReady
	c.advanceTime(10 * time.Second)
	testutil.RequireValue(t, "the count of sent entries", sentCount, 0)
	testutil.RequireValue(t, "the applied index", lagging.getReplica().getApplied(), applied)
}

func TestRowsOfUnmatchedLogAreNotKept(t *testing.T) {
	c := newClusterWithLaggingVoter(t, 4)
	c.sealReplicas(initialVoters)
	source, target := c.nodes[1].getReplica(), partition.GetAddress(c.nodes[2].member)
	reset := source.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_RESET, target, c.number)
	reset.Base, reset.KeepsRows = source.log.MakeBase(source.commit), true
	c.nodes[2].host.HandleMessage(partition.GetAddress(c.nodes[1].member).Peer, reset)
	testutil.RequireValue(t, "the count of resets", c.nodes[2].resetCount, 0)
}

func TestBackfillEndsUnderLoadWithBoundedCache(t *testing.T) {
	c := newClusterWithGap(t)
	lagging := c.nodes[2]
	for range 3 * maxBackfillDistance {
		c.requireOutcome(c.putValue(1, "b", ""), outcomeSucceeded)
	}
	log := &lagging.getReplica().log
	if count := log.GetLastIndex() + 1 - log.GetFirstCachedIndex(); count > maxBackfillDistance {
		t.Fatalf("the log caches %d entries, expected at most %d", count, maxBackfillDistance)
	}
	lagging.freeDisk()
	for range 100 {
		c.putValue(1, "b", "1")
		c.advanceTime(5 * time.Millisecond)
	}
	testutil.RequireValue(t, "the count of inconsistent replicas", lagging.host.GetStatistics().Copying, 0)
}

func TestFullLaggingVoterKeepsItsData(t *testing.T) {
	for name, prepareCluster := range map[string]func(*testCluster){
		"its reserve suffices": func(c *testCluster) { c.nodes[2].spareBytes = 5 * maxAppendBytes },
		"a quorum has space":   func(c *testCluster) { c.nodes[0].isCutOff = false },
		"full voters commit without it": func(c *testCluster) {
			c.nodes[0].isCutOff, c.nodes[0].diskState = false, partition.DiskFull
		},
		"the primary is damaged at version 4": func(c *testCluster) {
			c.version = id.ClusterVersion4
			c.nodes[1].host.replicas[testPartition].data.Damage.AddRanges(keys.MakeKeyRange(makeKey("a")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLaggingVoter(t, 4, func(t *testing.T, c *testCluster) {
				full := c.nodes[2]
				full.diskState = partition.DiskFull
				prepareCluster(c)
				c.reconfigurePartition(1, 1, initialVoters, initialVoters)
				c.advanceTime(5 * time.Second)
				testutil.RequireNoError(t, c.nodes[1].checkServing())
				full.requireResets(0)
			})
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
	if _, found := c.nodes[2].store.GetRows(testPartition).Get(makeKey("a")); found {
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
	runWithLaggingVoter(t, 10, func(t *testing.T, c *testCluster) {
		full := c.nodes[2]
		full.diskState, full.spareBytes = partition.DiskFull, 5*maxAppendBytes
		recordCount := len(full.records)
		c.reconfigurePartition(1, 1, initialVoters, initialVoters)
		c.advanceTime(5 * time.Second)
		testutil.RequireNoError(t, c.nodes[1].checkServing())
		full.requireResets(1)
		full.requireNoDiscardedWrite(recordCount)
	})
}

// Other partitions take the space between the voter's acknowledgement and the primary's next APPEND.
func TestFullVoterRejectsEntriesBeyondReportedSpace(t *testing.T) {
	runWithLaggingVoter(t, 4, func(t *testing.T, c *testCluster) {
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
	})
}

// requireNoDiscardedWrite fails if the records from firstRecord on hold a write that precedes the log's base.
func (n *testNode) requireNoDiscardedWrite(firstRecord int) {
	n.cluster.t.Helper()
	for _, record := range n.records[firstRecord:] {
		if record.Entry != nil && record.Entry.Kind == wire.EntryKind_ENTRY_KIND_WRITE &&
			record.Entry.Index <= n.host.replicas[testPartition].log.GetBase().Index {
			n.cluster.t.Fatalf("the node stored entry %d, which a reset then discarded", record.Entry.Index)
		}
	}
}

func TestLearnerReplacesVoterBesideResetFullVoter(t *testing.T) {
	runWithLaggingVoter(t, 4, func(t *testing.T, c *testCluster) {
		full, learner := c.nodes[2], c.nodes[3]
		full.diskState = partition.DiskFull
		c.reconfigurePartition(1, 1, initialVoters, initialVoters)
		c.advanceTime(time.Second)
		c.finalizeConfiguration(1)
		full.requireResets(1)
		c.sendCommand(1, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SET_LEARNERS, Learners: []*wire.Member{learner.member}})
		c.advanceTime(5 * time.Second)
		c.requireSameData(1, 3)

		c.reconfigurePartition(1, 1, initialVoters, []int{1, 2, 3})
		c.advanceTime(time.Second)
		c.finalizeConfiguration(1)
		code, _ := c.nodes[1].getPrimary().CheckCapacity()
		testutil.RequireValue(t, "the code of a write", code, wire.Code_CODE_OK)
		c.requireOutcome(c.putValue(1, "b", "1"), outcomeSucceeded)
	})
}

func TestSecondFullVoterDoesNotExhaustDiskOfFirst(t *testing.T) {
	runWithLaggingVoter(t, 2*reserveRecordCount, func(t *testing.T, c *testCluster) {
		full := c.nodes[2]
		full.fillDisk()
		c.nodes[0].isCutOff, c.nodes[1].diskState = false, partition.DiskFull
		c.advanceTime(5 * time.Second)
		outcome := c.putValue(0, "a", "")
		c.advanceTime(5 * time.Second)
		c.requireOutcome(outcome, outcomeSucceeded)
		testutil.RequireValue(t, "whether the disk is exhausted", full.isSyncBlocked, false)
		full.requireResets(0)
		full.freeDisk()
		c.advanceTime(5 * time.Second)
		c.requireSameData(0, 2)
	})
}

func TestReplicasOfShardDivideAllowanceOfFullVoter(t *testing.T) {
	for replicaCount, expectedResetCount := range map[uint32]int{1: 0, 64: 1} {
		runWithLaggingVoter(t, 4, func(t *testing.T, c *testCluster) {
			primaryHost, full := c.nodes[1].host, c.nodes[2]
			primaryHost.config.ChunkBytes = 32 * maxAppendBytes
			for index := range replicaCount - 1 {
				primaryHost.addReplica(id.MakePartition(9, index))
			}
			full.diskState = partition.DiskFull
			c.reconfigurePartition(1, 1, initialVoters, initialVoters)
			c.advanceTime(5 * time.Second)
			testutil.RequireNoError(t, c.nodes[1].checkServing())
			full.requireResets(expectedResetCount)
		})
	}
}

// The disk holds reserveRecordCount records, and a checkpoint runs when it would copy no entry, as on a full node.
func TestRepeatedFailoversWithFullVoter(t *testing.T) {
	c := newTestCluster(t)
	full := c.nodes[2]
	full.diskState = partition.DiskFull
	capacity := len(full.records) + reserveRecordCount
	for count := 1; count <= 2*reserveRecordCount; count++ {
		survivor := count % 2
		for range 2 {
			c.requireOutcome(c.putValue(1-survivor, "a", strings.Repeat("v", maxAppendBytes)), outcomeSucceeded)
		}
		c.nodes[1-survivor].isCutOff = true
		c.reconfigurePartition(survivor, survivor, initialVoters, initialVoters)
		c.advanceTime(2 * time.Second)
		c.finalizeConfiguration(survivor)
		testutil.RequireNoError(t, c.nodes[survivor].checkServing())
		if recordCount := len(full.records) - full.releasedCount; recordCount > reserveRecordCount {
			t.Fatalf("after failover %d the full voter has %d records, expected at most %d", count, recordCount, reserveRecordCount)
		}
		c.nodes[1-survivor].isCutOff = false
		c.advanceTime(3 * time.Second)
		// A checkpoint writes its own records before it releases any.
		releasedCount := full.releasedCount
		if full.host.GetLogs().BoundRewriteBytes() == 0 {
			full.runCheckpoint(false)
		}
		if recordCount := len(full.records) - releasedCount; recordCount > capacity {
			t.Fatalf("a checkpoint after failover %d needs %d records, expected at most %d", count, recordCount, capacity)
		}
	}
}
