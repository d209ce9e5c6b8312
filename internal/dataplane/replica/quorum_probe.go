package replica

import (
	"iter"
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A primary reports a stall only while a request waits. If it is cut off from its voters, the requests of their side never
// arrive, and the manager, which still hears its node, would leave it in place.

// ProbeQuorums confirms the quorum of one primary for each set of voter nodes. If that stalls, the other primaries with
// those nodes confirm theirs too. The driver calls it periodically.
func (h *Host) ProbeQuorums() {
	probed := map[uint64]*Primary{}
	for p := range h.IteratePrimaries() {
		if other := probed[p.voterSetHash]; other == nil || p.GetID() < other.GetID() {
			probed[p.voterSetHash] = p
		}
	}
	for _, hash := range slices.Sorted(maps.Keys(probed)) {
		probed[hash].representsVoterSet = true
		probed[hash].confirmation.probeQuorum()
	}
}

// CollectPeers adds the other nodes that have a voter of a partition on h, or a learner of a primary on h. It returns
// the partitions of its secondaries, whose configuration can be outdated.
func CollectPeers(h *Host, peers map[id.Node]bool) (followed []id.Partition) {
	addMembers := func(members []*wire.Member) {
		for _, member := range members {
			peers[id.Node(member.NodeId)] = true
		}
	}
	for _, r := range h.replicas {
		if r.role != roleTombstone && r.role != roleQuarantined {
			addMembers(r.getConfiguration().GetNewVoters())
		}
		if r.role == rolePrimary {
			addMembers(r.primary.learners)
		}
		if r.role == roleSecondary {
			followed = append(followed, r.partition)
		}
	}
	delete(peers, h.config.Node)
	return followed
}

// IteratePrimaries yields the serving primaries in random order.
func (h *Host) IteratePrimaries() iter.Seq[*Primary] {
	return func(yield func(*Primary) bool) {
		for _, r := range h.replicas {
			if p := r.primary; p != nil && p.isServing() && !yield(p) {
				return
			}
		}
	}
}

// hashVoterSet does not depend on the order of the voters. Node IDs are hashes.
func hashVoterSet(voters []*wire.Member) (hash uint64) {
	for _, voter := range voters {
		hash += voter.NodeId
	}
	return hash
}

// widenQuorumProbe follows a stall of p.
func (p *Primary) widenQuorumProbe() {
	if !p.representsVoterSet {
		return
	}
	p.representsVoterSet = false
	for _, r := range p.host.listReplicas() {
		if other := r.primary; other != nil && other.isServing() && other.voterSetHash == p.voterSetHash {
			other.confirmation.probeQuorum()
		}
	}
}
