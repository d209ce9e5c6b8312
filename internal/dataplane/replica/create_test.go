package replica

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A replica that was imported from a quarantined store keeps its ID, and so does its tombstone.
func TestLearnerReplacesTombstoneOfVoterOnlyIfThatIsInAnotherStore(t *testing.T) {
	const localStore, otherStore = 1, 2
	tombstone := &replica{id: 2, role: roleTombstone}
	for voterStore, expected := range map[uint64]bool{localStore: false, otherStore: true} {
		reset := &wire.PeerMessage{ToStore: localStore, ToReplica: 1000, Learner: true, Base: &wire.LogBase{
			Configuration: &wire.Configuration{NewVoters: []*wire.Member{{StoreId: voterStore, ReplicaId: 2}}},
		}}
		if actual := canCreate(tombstone, reset); actual != expected {
			t.Errorf("canCreate is %v for a voter in store %d, expected %v", actual, voterStore, expected)
		}
	}
}

// The checkpoint that followed the first deletion does not cover the data of the learner.
func TestEmptyReplicaFindsNoDataOfDeletedLearner(t *testing.T) {
	c := newTestCluster(t)
	node := c.nodes[3]
	c.putValue(0, "a", "1")
	deleteLearner := func() {
		c.sendCommand(0, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SET_LEARNERS})
		c.sendCommand(3, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_DELETE, Configuration: &wire.Configuration{
			Number: uint64(c.number), NewVoters: c.listMembers(initialVoters), Table: testTable,
		}})
		node.member.ReplicaId++
	}
	deleteLearner()
	node.runCheckpoint(false)
	node.isCheckpointBlocked = true
	addCaughtUpLearner(c)
	c.requireValue(3, "a", "1")
	node.flushedStore = node.store.Clone()
	deleteLearner()
	c.number++
	node.member.ReplicaId = 1
	for attempt := 0; node.getReplica().role == roleTombstone; attempt++ {
		switch attempt {
		case 1:
			node.runCheckpoint(false)
		case 2:
			t.Fatal("the tombstone remains after a checkpoint")
		}
		c.sendCommand(3, &wire.ReplicaCommand{
			Type: wire.CommandType_COMMAND_TYPE_SEAL, ReplacesTombstone: true,
			Configuration: &wire.Configuration{Number: uint64(id.InitialNumber), NewVoters: c.listMembers([]int{3}), Table: testTable},
		})
	}
	node.restartHost()
	c.requireValue(3, "a", "")
}
