package replica

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestPrimaryOfEarlierGenerationCreatesNoReplica(t *testing.T) {
	c := newTestCluster(t)
	empty := c.nodes[3]
	firstNumber := id.MakeNumber(2, 0)
	empty.host.AdmitReplicas(&wire.ReplicaAdmission{FirstNumber: uint64(firstNumber)}, wire.DoubtLevel_DOUBT_LEVEL_NONE, 1,
		func(id.Partition) bool { return true })
	for _, number := range []id.ConfigurationNumber{c.number, firstNumber + 1} {
		empty.host.HandleMessage(partition.Peer{Node: 1, Store: 1}, &wire.PeerMessage{
			Type: wire.PeerMessageType_PEER_MESSAGE_TYPE_RESET, Partition: uint64(testPartition), Number: uint64(number),
			FromReplica: 1, ToReplica: 3, ToStore: empty.member.StoreId, Base: c.nodes[0].getReplica().log.GetBase(),
		})
		if isCreated := empty.getReplica() != nil; isCreated != (number > firstNumber) {
			t.Errorf("the RESET of number %v has created a replica: %v, expected %v", number, isCreated, !isCreated)
		}
	}
}

// A rebuilt manager cannot list a child of which it has found no replica, and a rollback may have removed this one.
func TestUnlistedChildOfEarlierGenerationStartsInDoubt(t *testing.T) {
	firstNumber := id.MakeNumber(2, 0)
	for _, originNumber := range []id.ConfigurationNumber{id.MakeNumber(1, 7), id.MakeNumber(2, 7)} {
		c := newTestCluster(t)
		empty := c.nodes[3]
		empty.host.AdmitReplicas(&wire.ReplicaAdmission{FirstNumber: uint64(firstNumber)}, wire.DoubtLevel_DOUBT_LEVEL_NONE, 1,
			func(id.Partition) bool { return true })
		absent, isInDoubt := empty.host.absent.takeDoubt(testPartition, 1, &wire.Split{Number: uint64(originNumber)})
		if expected := originNumber < firstNumber; isInDoubt != expected || isInDoubt && absent.number != firstNumber {
			t.Errorf("the child of the origin %v is in doubt: %v with the promise %v, expected %v", originNumber, isInDoubt, absent.number, expected)
		}
	}
}
