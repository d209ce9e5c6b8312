package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/forks"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (n *testNode) getReplica() *replica { return n.host.replicas[testPartition] }

// promoteInDoubt makes node 1 the primary on its own log, with a fork.
func (c *testCluster) promoteInDoubt(recoveryCount uint32) {
	c.t.Helper()
	voters := []int{0, 1, 2}
	c.sealReplicas(voters)
	response := c.nodes[1].findResponse(wire.ResponseType_RESPONSE_TYPE_SEALED, c.number)
	c.sendCommand(1, &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_PROMOTE, Unverified: true,
		Source: c.nodes[1].member, LastNumber: response.LastNumber, LastIndex: response.LastIndex,
		Configuration: &wire.Configuration{
			OldVoters: c.listMembers(voters), NewVoters: c.listMembers(voters), Table: testTable,
			RecoveryCount: recoveryCount,
		},
	})
	c.finalizeConfiguration(1)
}

// newClusterWithSuffix cuts node 0 off with a write whose outcome is unknown.
func newClusterWithSuffix(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.nodes[0].isCutOff = true
	c.requireOutcome(c.putValue(0, "name", "discarded"), outcomePending)
	return c
}

// reconnectNode lets the primary reach node 0.
func (c *testCluster) reconnectNode() {
	c.nodes[0].isCutOff = false
	c.advanceTime(2 * time.Second)
}

// reconnectAfterTruncation lets the primary reach node 0 when only a RESET can bring it up to date.
func (c *testCluster) reconnectAfterTruncation() {
	c.t.Helper()
	for range 3 {
		c.putValue(1, "other", "value")
	}
	c.nodes[1].runCheckpoint(true)
	if base, last := c.nodes[1].getReplica().log.GetBaseIndex(), c.nodes[0].getReplica().log.GetLastIndex(); base <= last {
		c.t.Fatalf("the primary's base index is %d, expected more than %d", base, last)
	}
	c.reconnectNode()
}

// deleteReplica sends node 0 the command of a finalized configuration without it.
func (c *testCluster) deleteReplica(forks []*wire.Fork) {
	c.sendCommand(0, &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_DELETE, Lineage: &wire.Lineage{Forks: forks},
		Configuration: &wire.Configuration{Number: uint64(c.number), NewVoters: c.listMembers([]int{1, 2}), Table: testTable},
	})
}

func (c *testCluster) listForks() []*wire.Fork {
	return c.nodes[1].getReplica().getConfiguration().Forks
}

func (c *testCluster) requireSavedSuffix() {
	c.t.Helper()
	suffixes := c.nodes[0].suffixes
	if len(suffixes) != 1 || !slices.ContainsFunc(suffixes[0].Entries, func(entry *wire.Entry) bool {
		return bytes.HasSuffix(entry.Payload, []byte("discarded"))
	}) {
		c.t.Fatalf("the suffixes are %v, expected one with the discarded write", suffixes)
	}
}

// requireRejoin requires that node 0 completes a quorum and has the primary's data.
func (c *testCluster) requireRejoin() {
	c.t.Helper()
	c.nodes[2].isCutOff = true
	c.requireOutcome(c.putValue(1, "later", "value"), outcomeSucceeded)
	c.advanceTime(time.Second)
	c.requireSameData(0, 1)
}

func (c *testCluster) requireQuarantine() {
	c.t.Helper()
	if quarantine := c.nodes[0].getReplica().quarantine; !quarantine.GetHasEvidence() {
		c.t.Fatalf("the quarantine of node 0 is {%v}, expected one with evidence", quarantine)
	}
}

// restartWithFormat2Quarantine restarts node 0 on a state record as release 0.2.0 has written it.
func (c *testCluster) restartWithFormat2Quarantine() {
	n := c.nodes[0]
	n.getReplica().leaveTerm()
	n.getReplica().quarantine = &wire.Quarantine{Reason: wire.QuarantineReason_QUARANTINE_REASON_CONFLICT}
	n.getReplica().writeState(false)
	c.runUntilIdle()
	c.restartAndAdmitNode()
}

func (c *testCluster) restartAndAdmitNode() {
	c.nodes[0].restartHost()
	c.nodes[0].host.AdmitReplicas(nil, wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN, 1, func(id.Partition) bool { return true })
}

func TestSuffixIsNotTruncatedUntilItIsSaved(t *testing.T) {
	c := newClusterWithSuffix(t)
	c.promoteInDoubt(0)
	c.nodes[0].failsSuffixSave = true
	log := &c.nodes[0].getReplica().log
	last := log.GetLastIndex()
	number := log.GetLastNumber()
	c.reconnectNode()
	if !log.ContainsEntry(number, last) {
		t.Fatalf("entry (%v, %d) is gone, although its file was not written", number, last)
	}
	c.nodes[0].failsSuffixSave = false
	c.reconnectNode()
	c.requireSavedSuffix()
	c.requireRejoin()
}

func TestSuffixIsSavedBeforeReset(t *testing.T) {
	c := newClusterWithSuffix(t)
	c.promoteInDoubt(0)
	c.reconnectAfterTruncation()
	c.requireSavedSuffix()
	c.requireRejoin()
}

func TestVerifiedFailoverSavesNoSuffix(t *testing.T) {
	c := newClusterWithSuffix(t)
	c.reconfigurePartition(1, 1, []int{0, 1, 2}, []int{0, 1, 2})
	c.reconnectNode()
	c.requireRejoin()
	testutil.RequireValue(t, "the number of suffixes", len(c.nodes[0].suffixes), 0)
}

// Node 0 has matched a primary of the losing history, which says nothing about the winning one.
func TestPausedSecondarySavesSuffixBeforeDeletion(t *testing.T) {
	c := newTestCluster(t)
	c.reconfigurePartition(2, 2, []int{0, 1, 2}, []int{0, 1, 2})
	c.finalizeConfiguration(2)
	c.nodes[1].isCutOff = true
	c.nodes[2].isSyncBlocked = true
	c.putValue(2, "name", "discarded")
	c.nodes[2].restartHost()
	c.nodes[0].isCutOff, c.nodes[1].isCutOff, c.nodes[2].isSyncBlocked = true, false, false
	c.promoteInDoubt(0)
	c.deleteReplica(c.listForks())
	c.requireSavedSuffix()
	testutil.RequireValue(t, "the tombstone", c.nodes[0].getReplica().role == roleTombstone, true)
}

func TestSuffixIsSavedAfterItsForkIsDropped(t *testing.T) {
	c := newClusterWithSuffix(t)
	for range 2 * forks.MaxCount {
		c.promoteInDoubt(0)
	}
	testutil.RequireValue(t, "the number of forks", len(c.listForks()), forks.MaxCount)
	c.reconnectNode()
	c.requireSavedSuffix()
	c.requireRejoin()
}

// Node 0 has committed entries between two forks, which a merger of the two would turn into evidence.
func TestEntriesBetweenOldForksAreNoEvidence(t *testing.T) {
	for name, isMerged := range map[string]bool{"dropped": false, "merged by release 0.2.0": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.promoteInDoubt(0)
			first := c.listForks()[0]
			c.requireOutcome(c.putValue(1, "name", "committed"), outcomeSucceeded)
			c.advanceTime(time.Second)
			c.nodes[0].isCutOff = true
			for range forks.MaxCount {
				c.promoteInDoubt(0)
			}
			if oldest := c.nodes[1].getPrimary().configuration.Forks[0]; isMerged {
				oldest.LastNumber, oldest.LastIndex = first.LastNumber, first.LastIndex
			} else if oldest.LastNumber != first.Number {
				t.Fatalf("the oldest fork is {%v}, expected the successor of {%v}", oldest, first)
			}
			c.reconnectNode()
			c.requireRejoin()
		})
	}
}

func TestForcedRecoveryQuarantinesVoterWithSuffix(t *testing.T) {
	c := newClusterWithSuffix(t)
	c.promoteInDoubt(1)
	c.reconnectNode()
	c.requireQuarantine()
}

func TestForcedRecoveryQuarantinesPromotedVoterWithSuffix(t *testing.T) {
	c := newClusterWithSuffix(t)
	c.promoteInDoubt(1)
	voters := c.listMembers([]int{0, 1, 2})
	c.nodes[0].isCutOff = false
	c.sealReplicas([]int{1, 2, 0})
	source := c.nodes[1].findResponse(wire.ResponseType_RESPONSE_TYPE_SEALED, c.number)
	c.sendCommand(0, &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_PROMOTE, Lineage: &wire.Lineage{RecoveryCount: 1, Forks: c.listForks()},
		Source: c.nodes[1].member, LastNumber: source.LastNumber, LastIndex: source.LastIndex,
		Configuration: &wire.Configuration{OldVoters: voters, NewVoters: voters, Table: testTable, RecoveryCount: 1},
	})
	c.requireQuarantine()
}

func TestFormat2QuarantineEndsWithoutEvidence(t *testing.T) {
	c := newClusterWithSuffix(t)
	c.promoteInDoubt(0)
	c.restartWithFormat2Quarantine()
	c.reconnectNode()
	c.requireSavedSuffix()
	c.requireRejoin()
	c.nodes[0].restartHost()
	if quarantine := c.nodes[0].getReplica().quarantine; quarantine != nil {
		t.Fatalf("the WAL still has the quarantine {%v}", quarantine)
	}
}

func TestFormat2QuarantineStaysWithEvidence(t *testing.T) {
	for name, contactNode := range map[string]func(*testCluster){
		"append":                  (*testCluster).reconnectNode,
		"reset":                   (*testCluster).reconnectAfterTruncation,
		"deletion":                func(c *testCluster) { c.deleteReplica(c.listForks()) },
		"deletion without a fork": func(c *testCluster) { c.deleteReplica(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			rolledBack := c.nodes[2]
			recordCount := len(rolledBack.records)
			c.nodes[1].isCutOff = true
			c.requireOutcome(c.putValue(0, "name", "committed"), outcomeSucceeded)
			rolledBack.syncCount = recordCount
			rolledBack.restartHost()
			c.nodes[0].isCutOff, c.nodes[1].isCutOff = true, false
			c.promoteInDoubt(0)
			c.restartWithFormat2Quarantine()
			// The suspension is not durable.
			c.runUntilIdle()
			c.restartAndAdmitNode()
			contactNode(c)
			c.restartAndAdmitNode()
			c.requireQuarantine()
			c.requireValue(0, "name", "committed")
		})
	}
}

// newClusterWithLostCommit cuts node 0 off with a committed write, which a fork on node 1 then leaves out.
func newClusterWithLostCommit(t *testing.T) *testCluster {
	c := newClusterWithSuffix(t)
	r := c.nodes[0].getReplica()
	r.leaveTerm()
	r.commit = r.log.GetLastIndex()
	return c
}

func TestCommittedEntryIsKeptAfterItsForkIsDropped(t *testing.T) {
	for name, discardLog := range map[string]func(*testCluster){
		"DELETE": func(c *testCluster) { c.deleteReplica(c.listForks()) },
		"RESET":  (*testCluster).reconnectAfterTruncation,
	} {
		for version, forkCount := range map[id.ClusterVersion]int{id.ClusterVersion5: 8, id.ClusterVersion6: forks.MaxCount} {
			t.Run(fmt.Sprint(name, " at version ", version), func(t *testing.T) {
				c := newClusterWithLostCommit(t)
				c.version = version
				for range forkCount {
					c.promoteInDoubt(0)
				}
				discardLog(c)
				c.requireQuarantine()
			})
		}
	}
}

func TestVoterThatHasMissedManyForksIsDeleted(t *testing.T) {
	c := newTestCluster(t)
	c.requireOutcome(c.putValue(0, "name", "committed"), outcomeSucceeded)
	c.advanceTime(time.Second)
	c.nodes[0].isCutOff = true
	for range forks.MaxCount - 1 {
		c.promoteInDoubt(0)
	}
	c.deleteReplica(c.listForks())
	testutil.RequireValue(t, "the tombstone", c.nodes[0].getReplica().role == roleTombstone, true)
}

// Both histories have a fork with one number, so their logs match by number and index.
func TestReplicaWithOtherForkOfSameNumberIsQuarantined(t *testing.T) {
	c := newTestCluster(t)
	c.promoteInDoubt(0)
	c.advanceTime(time.Second)
	c.nodes[0].getReplica().getConfiguration().Forks[0].Id += 2
	c.reconfigurePartition(1, 1, []int{0, 1, 2}, []int{0, 1, 2})
	c.advanceTime(time.Second)
	c.requireQuarantine()
}

// The sender has a higher number from before a rollback of the manager, and lacks the fork that followed it.
func TestPrimaryOfLostHistoryChangesNoReplica(t *testing.T) {
	c := newTestCluster(t)
	c.promoteInDoubt(0)
	c.advanceTime(time.Second)
	n, sender := c.nodes[0], partition.GetAddress(c.nodes[2].member)
	n.host.HandleMessage(sender.Peer, &wire.PeerMessage{
		Type: wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND, Partition: uint64(testPartition), Number: uint64(c.number) + 1000,
		FromReplica: uint64(sender.Replica), ToReplica: n.member.ReplicaId, ToStore: n.member.StoreId,
		Index: 3, IndexNumber: uint64(c.number) + 1000,
	})
	testutil.RequireValue(t, "the promised number", n.getReplica().promised, c.number)
	c.requireRejoin()
}

func TestIntactVoterThatHasMissedAllForksIsDeleted(t *testing.T) {
	c := newTestCluster(t)
	c.requireOutcome(c.putValue(0, "name", "committed"), outcomeSucceeded)
	c.advanceTime(time.Second)
	c.nodes[0].isCutOff = true
	for range forks.MaxCount + 1 {
		c.promoteInDoubt(0)
	}
	c.deleteReplica(c.listForks())
	var violation error
	if c.nodes[0].getReplica().role == roleQuarantined {
		violation = errors.New("the replica is quarantined, although the partition has all its entries")
	}
	knownbug.ExpectFailure(t, violation)
}
