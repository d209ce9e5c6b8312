package replica

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

var initialVoters = []int{0, 1, 2}

func TestWriteWaitsForDurableQuorum(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[1].isSyncBlocked, c.nodes[2].isSyncBlocked = true, true
	write := c.putValue(0, "a", "1")
	c.advanceTime(time.Second)
	c.requireOutcome(write, outcomePending)
	c.requireOutcome(c.confirmRead(0), outcomeSucceeded)
	if code, _ := c.nodes[0].getPrimary().CheckCapacity(); code != wire.Code_CODE_UNAVAILABLE {
		t.Fatalf("a stalled primary admits writes with code %v", code)
	}
	c.nodes[2].isSyncBlocked = false
	c.runUntilIdle()
	c.requireOutcome(write, outcomeSucceeded)
}

func TestIdleHostHasNoDeadline(t *testing.T) {
	c := newTestCluster(t)
	c.putValue(0, "a", "1")
	c.confirmRead(0)
	c.advanceTime(time.Second)
	for index, node := range c.nodes {
		if node.host.GetDeadline() != 0 || node.host.entryCache.GetCachedBytes() != 0 {
			t.Errorf("idle node %d has deadline %v and %d cached bytes", index, node.host.GetDeadline(), node.host.entryCache.GetCachedBytes())
		}
	}
	c.requireValue(2, "a", "1")
}

func TestSealIsReportedOnlyWhenDurable(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[1].isSyncBlocked = true
	c.sealReplicas([]int{1})
	if c.nodes[1].findResponse(wire.ResponseType_RESPONSE_TYPE_SEALED, c.number) != nil {
		t.Fatal("the seal was reported before the sync")
	}
	c.nodes[1].isSyncBlocked = false
	c.runUntilIdle()
	c.nodes[1].restartHost()
	if response := c.nodes[1].host.ListReplicas()[0]; id.ConfigurationNumber(response.Promised) != c.number {
		t.Fatalf("promised %v after a restart, expected %v", id.ConfigurationNumber(response.Promised), c.number)
	}
}

func TestNewPrimaryFetchesAcknowledgedWrite(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[2].isCutOff = true
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	c.nodes[0].isCutOff, c.nodes[2].isCutOff = true, false
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	c.requireValue(2, "a", "1")
}

func TestFetchBacksOffAndResumesInNextAttempt(t *testing.T) {
	c := newTestCluster(t)
	source, candidate := c.nodes[1], c.nodes[2]
	candidate.isCutOff = true
	value := strings.Repeat("v", maxAppendBytes)
	for _, name := range []string{"a", "b", "c", "d"} {
		c.putValue(0, name, value)
	}
	c.nodes[0].isCutOff, candidate.isCutOff = true, false
	requestCount, responseCount := 0, 0
	candidate.onSend = func(message *wire.PeerMessage) {
		if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_FETCH {
			requestCount++
		}
	}
	source.onSend = func(message *wire.PeerMessage) {
		if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_FETCHED {
			responseCount++
			source.isCutOff = responseCount == 3
		}
	}
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	c.advanceTime(time.Second)
	testutil.RequireValue(t, "the count of 3 requests and their resends after 100, 300 and 700 ms", requestCount, 3+3)

	source.isCutOff = false
	c.reconfigurePartition(2, 1, initialVoters, initialVoters)
	testutil.RequireValue(t, "the count of responses for 4 entries, of which 1 was lost", responseCount, 4+1)
	c.requireValue(2, "d", value)
}

func TestSupersededPrimaryAnswersNothing(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[0].isCutOff = true
	write, read := c.putValue(0, "a", "stale"), c.confirmRead(0)
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.putValue(1, "b", "2")
	c.nodes[0].isCutOff = false
	c.advanceTime(2 * time.Second)
	c.requireOutcome(write, outcomeFailed)
	c.requireOutcome(read, outcomeFailed)
	c.requireValue(0, "a", "")
	c.requireSameData(0, 1)
}

func TestPrimarySurvivesSealOfOneSecondary(t *testing.T) {
	c := newTestCluster(t)
	c.sealReplicas([]int{1})
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	c.requireOutcome(c.confirmRead(0), outcomeSucceeded)
}

func TestPromoteIsRefusedAfterRestart(t *testing.T) {
	c := newTestCluster(t)
	c.reconfigurePartition(1, 1, initialVoters, initialVoters)
	c.nodes[1].restartHost()
	c.sendCommand(1, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SEAL})
	c.promoteReplica(1, 1, initialVoters, initialVoters)
	if c.nodes[1].getPrimary() != nil || c.nodes[1].findResponse(wire.ResponseType_RESPONSE_TYPE_REFUSED, c.number) == nil {
		t.Fatal("a restarted replica accepted a second promotion for one number")
	}
}

func TestReadHedgesToOtherSecondary(t *testing.T) {
	c := newTestCluster(t)
	for _, silent := range []int{1, 2, 1} {
		c.nodes[1].isCutOff, c.nodes[2].isCutOff = silent == 1, silent == 2
		read := c.confirmRead(0)
		c.advanceTime(4 * minHedgeDelay)
		c.requireOutcome(read, outcomeSucceeded)
	}
}

func TestUnansweredReadRoundBacksOff(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[1].isCutOff, c.nodes[2].isCutOff = true, true
	messageCount := 0
	c.nodes[0].onSend = func(message *wire.PeerMessage) {
		if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CONFIRM {
			messageCount++
		}
	}
	read := c.confirmRead(0)
	c.advanceTime(10 * time.Second)
	if messageCount < 2*10 || messageCount > 2*30 {
		t.Errorf("the primary sent %d CONFIRM messages to 2 secondaries in 10 s, expected 20 to 60", messageCount)
	}
	c.nodes[1].isCutOff = false
	c.advanceTime(maxHedgeInterval + maintenanceInterval)
	c.requireOutcome(read, outcomeSucceeded)
}

func addCaughtUpLearner(c *testCluster) {
	c.sendCommand(0, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SET_LEARNERS, Learners: c.listMembers([]int{3})})
	c.advanceTime(2 * time.Second)
}

func TestMembershipChangeNeedsBothQuorums(t *testing.T) {
	for name, cutOff := range map[string][]int{"old": {1, 2}, "new": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			addCaughtUpLearner(c)
			c.reconfigurePartition(0, 0, initialVoters, []int{0, 1, 3})
			c.nodes[cutOff[0]].isCutOff, c.nodes[cutOff[1]].isCutOff = true, true
			write, read := c.putValue(0, "a", "1"), c.confirmRead(0)
			c.advanceTime(time.Second)
			c.requireOutcome(write, outcomePending)
			c.requireOutcome(read, outcomePending)
			c.nodes[1].isCutOff = false
			c.advanceTime(2 * time.Second)
			c.requireOutcome(write, outcomeSucceeded)
			c.requireOutcome(read, outcomeSucceeded)
		})
	}
}

func TestTombstoneCountsInNoQuorum(t *testing.T) {
	c := newTestCluster(t)
	c.putValue(0, "a", "1")
	addCaughtUpLearner(c)
	c.reconfigurePartition(0, 0, initialVoters, []int{0, 1, 3})
	c.finalizeConfiguration(0)
	final := c.nodes[0].findResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, c.number).Configuration
	c.sendCommand(2, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_DELETE, Configuration: final})
	c.nodes[2].restartHost()
	c.requireValue(2, "a", "")
	c.sealReplicas([]int{2})
	if !c.nodes[2].findResponse(wire.ResponseType_RESPONSE_TYPE_ABSENT, c.number).GetTombstone() {
		t.Fatalf("a deleted replica answered a Seal with %v", c.nodes[2].replicaResponses)
	}
}

func TestCopyResumesUnderWritesAfterRestartAndSourceFailure(t *testing.T) {
	c := newTestCluster(t)
	const keyCount = 200
	for index := range keyCount {
		c.putValue(0, strconv.Itoa(index), "initial")
	}
	c.sendCommand(0, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SET_LEARNERS, Learners: c.listMembers([]int{3})})
	for step := range 2 * keyCount {
		c.putValue(0, strconv.Itoa(step*7%keyCount), []string{"", "updated"}[step%2])
		c.advanceTime(10 * time.Millisecond)
		switch step {
		case 20:
			c.nodes[3].runCheckpoint(false)
			c.nodes[3].restartHost()
			if c.nodes[3].host.ListReplicas()[0].Consistent ||
				c.nodes[3].store.LoadProgress(testPartition).GetCopiedBytes() == 0 {
				t.Fatal("the restart is not in the middle of the copy")
			}
		case 25:
			c.nodes[1].isCutOff = true
		}
	}
	c.advanceTime(2 * time.Second)
	c.requireSameData(0, 3)
	if status := c.nodes[0].host.ListReplicas()[0].Followers[2]; !status.CaughtUp ||
		c.nodes[3].host.GetStatistics().CopiesStarted != 0 {
		t.Fatalf("learner status %v, statistics %+v", status, c.nodes[3].host.GetStatistics())
	}
}

func TestLaggingVoterIsRebuiltOnlyAfterRetentionLimit(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		c := newTestCluster(t)
		c.putValue(0, "deleted", "1")
		c.advanceTime(time.Second)
		c.nodes[2].isCutOff = true
		c.putValue(0, "deleted", "")
		c.putValue(0, "added", "2")
		c.nodes[0].runCheckpoint(isForced)
		c.nodes[2].isCutOff = false
		c.advanceTime(3 * time.Second)
		c.requireSameData(0, 2)
		if wasCopied := c.nodes[2].host.GetStatistics().CopiesStarted > 0; wasCopied != isForced {
			t.Fatalf("copied = %v with a forced truncation = %v", wasCopied, isForced)
		}
	}
}

func TestCrashDuringTailRewriteLosesNoEntry(t *testing.T) {
	for syncedCount := range 7 {
		c := newTestCluster(t)
		c.nodes[2].isCutOff = true
		for index := range 5 {
			c.putValue(0, strconv.Itoa(index), "1")
		}
		node := c.nodes[1]
		expected := node.host.ListReplicas()[0].LastIndex
		node.runCheckpoint(false)
		node.writeCheckpoint(false)
		node.syncCount = min(len(node.records), node.syncCount+syncedCount)
		node.restartHost()
		node.runCheckpoint(false)
		node.restartHost()
		if actual := node.host.ListReplicas()[0].LastIndex; actual != expected {
			t.Fatalf("last index %d after %d rewritten records, expected %d", actual, syncedCount, expected)
		}
	}
}

func TestInterruptedRewriteLosesNoEntryAfterItsOriginalsAreReleased(t *testing.T) {
	for syncedCount := range 9 {
		c := newTestCluster(t)
		c.nodes[2].isCutOff = true
		for index := range 5 {
			c.putValue(0, strconv.Itoa(index), "1")
		}
		node := c.nodes[1]
		releasedEnd := id.Position(len(node.records) - 2)
		node.writeCheckpoint(false)
		node.syncCount = min(len(node.records), node.syncCount+syncedCount)
		node.restartHost()
		c.putValue(0, "last", "1")
		c.advanceTime(time.Second)
		expected := node.host.ListReplicas()[0].LastIndex
		// This checkpoint drops the first entries and leaves the others where they are.
		node.host.BeginCheckpoint()
		node.flushedStore = node.store.Clone()
		node.releasedCount = int(node.finishCheckpoint(releasedEnd, releasedEnd))
		node.syncCount = len(node.records)
		node.restartHost()
		if actual := node.host.ListReplicas()[0].LastIndex; actual != expected {
			t.Fatalf("last index %d after %d rewritten records, expected %d", actual, syncedCount, expected)
		}
	}
}

func TestStalledVoterBehindLogBaseIsProbedOnlyByTimer(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[2].isSyncBlocked = true
	for index := range 5 {
		c.putValue(0, strconv.Itoa(index), "1")
	}
	c.nodes[0].runCheckpoint(true)
	probeCount := 0
	c.nodes[0].onSend = func(message *wire.PeerMessage) {
		if message.Probe {
			if probeCount++; probeCount > 100 {
				t.Fatal("more than 100 probes in 3 s")
			}
		}
	}
	c.advanceTime(3 * time.Second)
	c.nodes[2].isSyncBlocked = false
	c.putValue(0, "last", "1")
	c.advanceTime(3 * time.Second)
	c.requireSameData(0, 2)
	if count := c.nodes[2].host.GetStatistics().CopiesStarted; count != 0 {
		t.Fatalf("%d copies for a voter that holds every entry", count)
	}
}

func TestScrubFindsDivergedReplica(t *testing.T) {
	for damaged := range 3 {
		c := newTestCluster(t)
		c.putValue(0, "a", "1")
		c.advanceTime(time.Second)
		c.nodes[damaged].store.GetRows(testPartition).Set(memstore.Row{Key: makeKey("a"), Value: []byte("2")})
		c.nodes[0].host.StartScrub()
		c.advanceTime(time.Second)
		for index, node := range c.nodes {
			if node.hasDiverged != (index == damaged) {
				t.Errorf("node %d diverged = %v with damage on node %d", index, node.hasDiverged, damaged)
			}
		}
	}
}

func TestPrimaryReadsUncommittedEntries(t *testing.T) {
	c := newTestCluster(t)
	for _, name := range []string{"a", "c", "e"} {
		c.putValue(0, name, "old")
	}
	c.nodes[0].isCutOff = true
	c.putValue(0, "b", "new")
	c.putValue(0, "c", "")
	c.putValue(0, "e", "new")
	c.putValue(0, "f", "new")
	primary := c.nodes[0].getPrimary()
	listRows := func(reader partition.Reader, reverse bool, limit int) (rows []string) {
		reader.TryScan(partition.Query{Range: keys.Range{Start: makeKey(""), End: makeKey("z")}, Reverse: reverse}, func(key, value []byte) bool {
			rows = append(rows, string(key[len(key)-1:])+"="+string(value))
			return len(rows) < limit
		})
		return rows
	}
	for _, test := range []struct{ actual, expected []string }{
		{listRows(primary, false, 9), []string{"a=old", "b=new", "e=new", "f=new"}},
		{listRows(primary, true, 3), []string{"f=new", "e=new", "b=new"}},
		{listRows(primary.GetCommitted(), false, 9), []string{"a=old", "c=old", "e=old"}},
	} {
		if !slices.Equal(test.actual, test.expected) {
			t.Errorf("rows %v, expected %v", test.actual, test.expected)
		}
	}
	if _, found := primary.Get(makeKey("c")); found {
		t.Error("an uncommitted delete is not visible")
	}
}

func TestLaggingVoterSlowsWritesOnlyWhileItMakesProgress(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[0].host.config.MaxLagBytes, c.nodes[2].isSyncBlocked = 5, true
	for range 10 {
		c.putValue(0, "a", "1")
	}
	codeWhileLagging, _ := c.nodes[0].getPrimary().CheckCapacity()
	c.advanceTime(2 * stallTimeout)
	codeWhileStalled, _ := c.nodes[0].getPrimary().CheckCapacity()
	if codeWhileLagging != wire.Code_CODE_OVERLOADED || codeWhileStalled != wire.Code_CODE_OK {
		t.Fatalf("code %v with a lagging voter and %v with a stalled one", codeWhileLagging, codeWhileStalled)
	}
}

func TestFollowerWithoutEntriesOfEarlierTermIsNotCaughtUp(t *testing.T) {
	c := newTestCluster(t)
	voters := []int{0, 1, 2}
	c.nodes[2].isCutOff = true
	c.putValue(0, "key", "value")
	c.sealReplicas(voters)
	// The follower accepts the probe at the end of its log, and syncs nothing after it.
	c.nodes[2].isCutOff = false
	c.nodes[2].onSend = func(message *wire.PeerMessage) {
		c.nodes[2].isSyncBlocked = c.nodes[2].isSyncBlocked ||
			message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED
	}
	c.promoteReplica(0, 0, voters, voters)
	c.finalizeConfiguration(0)
	for _, expected := range []bool{false, true} {
		c.advanceTime(100 * time.Millisecond)
		if status := c.nodes[0].host.ListReplicas()[0].Followers[1]; status.CaughtUp != expected || status.MatchIndex == 0 {
			t.Fatalf("the status is {%v}, expected a match_index and caught_up %v", status, expected)
		}
		c.nodes[2].onSend, c.nodes[2].isSyncBlocked = nil, false
	}
}
