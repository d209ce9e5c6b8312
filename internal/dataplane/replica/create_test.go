package replica

import (
	"testing"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A replica that was imported from a quarantined store keeps its ID, and so does its tombstone.
func TestLearnerReplacesTombstoneOfVoterOnlyIfThatIsInAnotherStore(t *testing.T) {
	const localStore, otherStore = 1, 2
	tombstone := &replica{id: 2, isTombstone: true}
	for voterStore, expected := range map[uint64]bool{localStore: false, otherStore: true} {
		reset := &wire.PeerMessage{ToStore: localStore, ToReplica: 1000, Learner: true, Base: &wire.LogBase{
			Configuration: &wire.Configuration{NewVoters: []*wire.Member{{StoreId: voterStore, ReplicaId: 2}}},
		}}
		if actual := canCreate(tombstone, reset); actual != expected {
			t.Errorf("canCreate is %v for a voter in store %d, expected %v", actual, voterStore, expected)
		}
	}
}
