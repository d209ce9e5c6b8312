package partition

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Peer is the authenticated sender of a message.
type Peer struct {
	Node  id.Node
	Store id.Store
}

// Address names one replica of the partition.
type Address struct {
	Peer
	Replica id.Replica
}

// GetAddress accepts a nil member.
func GetAddress(member *wire.Member) Address {
	return Address{Peer{id.Node(member.GetNodeId()), id.Store(member.GetStoreId())}, id.Replica(member.GetReplicaId())}
}

// ListsReplica reports whether one of members has replicaID.
func ListsReplica(members []*wire.Member, replicaID id.Replica) bool {
	return slices.ContainsFunc(members, func(member *wire.Member) bool { return id.Replica(member.ReplicaId) == replicaID })
}
