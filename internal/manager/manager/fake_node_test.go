package manager

import (
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// fakeNode executes commands as command.proto specifies. Replication between fake nodes is immediate.
type fakeNode struct {
	storeList *wire.StoreList
	cluster   *fakeCluster
	// heartbeat is the node's identity and state.
	heartbeat *wire.Heartbeat
	response  *wire.HeartbeatResponse
	isDown    bool
	// A muted node neither gets commands nor sends heartbeats, and the detector does not notice.
	isMuted bool
	// A cut-off node exchanges nothing with other nodes.
	isCutOff          bool
	replicas          map[id.Partition]*fakeReplica
	quarantinedStores []*wire.QuarantinedStore
}

type fakeEntry struct {
	number        uint64
	value         int
	configuration *wire.Configuration
}

type fakeReplica struct {
	id, promised, promotable        uint64
	log                             []fakeEntry
	isCopying, isTombstone, dropped bool
	// term is the configuration of which the replica is the primary.
	term                 *wire.Configuration
	isReady, isFinalized bool
	learners             []*wire.Member
}

func (n *fakeNode) getID() id.Node { return id.Node(n.heartbeat.NodeId) }

func (n *fakeNode) countReplicas() (count int) {
	for _, r := range n.replicas {
		if !r.isTombstone {
			count++
		}
	}
	return count
}

func (r *fakeReplica) getConfiguration() *wire.Configuration {
	for _, entry := range slices.Backward(r.log) {
		if entry.configuration != nil {
			return entry.configuration
		}
	}
	return nil
}

func (n *fakeNode) makeResponse(responseType wire.ResponseType, partition id.Partition, number uint64) *wire.ReplicaResponse {
	response := &wire.ReplicaResponse{Type: responseType, Partition: uint64(partition), Number: number}
	r := n.replicas[partition]
	if r == nil {
		return response
	}
	response.ReplicaId, response.Promised, response.Configuration = r.id, r.promised, r.getConfiguration()
	response.LastNumber, response.LastIndex = r.log[len(r.log)-1].number, uint64(len(r.log))
	response.Consistent, response.Promotable = !r.isCopying, r.promotable == number
	response.Tombstone, response.TableDropped, response.Primary, response.Finalized = r.isTombstone, r.dropped, r.term != nil, r.isFinalized
	if r.term == nil {
		return response
	}
	for _, m := range slices.Concat(r.term.NewVoters, r.learners) {
		if m.ReplicaId != r.id {
			follower := n.findPeer(partition, m)
			response.Followers = append(response.Followers, &wire.FollowerStatus{
				Member: m, Learner: slices.Contains(r.learners, m), CaughtUp: follower != nil && !follower.isCopying,
				Unresponsive: n.findPeerNode(m) == nil, MatchIndex: response.LastIndex, Consistent: follower == nil || !follower.isCopying,
			})
		}
	}
	return response
}

func (n *fakeNode) listInventory() (replicaResponses []*wire.ReplicaResponse) {
	for _, partition := range slices.Sorted(maps.Keys(n.replicas)) {
		responseType := wire.ResponseType_RESPONSE_TYPE_STATUS
		if n.replicas[partition].isTombstone {
			responseType = wire.ResponseType_RESPONSE_TYPE_ABSENT
		}
		replicaResponses = append(replicaResponses, n.makeResponse(responseType, partition, n.replicas[partition].promised))
	}
	return replicaResponses
}

func (n *fakeNode) findPeerNode(m *wire.Member) *fakeNode {
	peer := n.cluster.nodesByID[id.Node(m.NodeId)]
	if peer.isDown || peer.heartbeat.StoreId != m.StoreId || peer != n && (peer.isCutOff || n.isCutOff) {
		return nil
	}
	return peer
}

func (n *fakeNode) findPeer(partition id.Partition, m *wire.Member) *fakeReplica {
	if peer := n.findPeerNode(m); peer != nil {
		if r := peer.replicas[partition]; r != nil && r.id == m.ReplicaId && !r.isTombstone {
			return r
		}
	}
	return nil
}

// replicateLog copies the primary's log to its reachable members, and reports whether the required quorums have it.
func (n *fakeNode) replicateLog(partition id.Partition) bool {
	r := n.replicas[partition]
	copyLog := func(members []*wire.Member) (hasMajority bool) {
		count := 0
		for _, m := range members {
			if follower := n.findPeer(partition, m); follower != nil && follower.promised <= r.promised {
				if follower != r {
					follower.promised, follower.log, follower.term = r.promised, slices.Clip(r.log), nil
				}
				count++
			}
		}
		return 2*count > len(members)
	}
	n.createLearners(partition, r)
	copyLog(r.learners)
	hasOld := r.isFinalized || copyLog(r.term.OldVoters)
	return copyLog(r.term.NewVoters) && hasOld
}

// executeCommand returns the type of the answer, or 0 if there is none.
func (n *fakeNode) executeCommand(command *wire.ReplicaCommand) wire.ResponseType {
	partition := id.Partition(command.Partition)
	r := n.replicas[partition]
	if r == nil && command.Type == wire.CommandType_COMMAND_TYPE_SEAL && command.Configuration != nil {
		r = &fakeReplica{id: command.ReplicaId, promised: 1, log: []fakeEntry{{number: 1, configuration: command.Configuration}}}
		n.replicas[partition] = r
	}
	switch {
	case r != nil && command.Type == wire.CommandType_COMMAND_TYPE_DROP:
		r.isTombstone, r.dropped, r.term = true, true, nil
		return wire.ResponseType_RESPONSE_TYPE_ABSENT
	case r == nil || r.isTombstone || r.id != command.ReplicaId:
		return wire.ResponseType_RESPONSE_TYPE_ABSENT
	case command.Type == wire.CommandType_COMMAND_TYPE_INSPECT:
		return wire.ResponseType_RESPONSE_TYPE_STATUS
	case command.Number < r.promised:
		return wire.ResponseType_RESPONSE_TYPE_REFUSED
	case command.Type == wire.CommandType_COMMAND_TYPE_DELETE:
		*r = fakeReplica{id: r.id, promised: command.Number, isTombstone: true, log: []fakeEntry{{configuration: command.Configuration}}}
		return wire.ResponseType_RESPONSE_TYPE_ABSENT
	case command.Type == wire.CommandType_COMMAND_TYPE_SEAL:
		if command.Number > r.promised {
			r.promised, r.promotable, r.term, r.isFinalized = command.Number, command.Number, nil, false
		}
		return wire.ResponseType_RESPONSE_TYPE_SEALED
	case command.Type == wire.CommandType_COMMAND_TYPE_PROMOTE:
		return n.promoteReplica(partition, r, command)
	case r.term == nil || r.promised != command.Number:
		return wire.ResponseType_RESPONSE_TYPE_REFUSED
	case command.Type == wire.CommandType_COMMAND_TYPE_SET_LEARNERS:
		r.learners = command.Learners
	case !r.isFinalized:
		final := &wire.Configuration{
			Number: r.term.Number, NewVoters: r.term.NewVoters, PrimaryNodeId: r.term.PrimaryNodeId, Table: r.term.Table, RecoveryCount: r.term.RecoveryCount,
		}
		r.log, r.isFinalized = append(r.log, fakeEntry{number: r.promised, configuration: final}), true
	}
	if !n.replicateLog(partition) {
		return wire.ResponseType_RESPONSE_TYPE_STALLED
	}
	return wire.ResponseType_RESPONSE_TYPE_STATUS
}

func (n *fakeNode) promoteReplica(partition id.Partition, r *fakeReplica, command *wire.ReplicaCommand) wire.ResponseType {
	if r.term == nil {
		if r.promotable != command.Number || r.isCopying {
			return wire.ResponseType_RESPONSE_TYPE_REFUSED
		}
		source := n.findPeer(partition, command.Source)
		if source == nil || source.promised != command.Number {
			return 0
		}
		n.cluster.recordPromotion(partition, command.Number, n)
		r.log = append(slices.Clip(source.log), fakeEntry{number: command.Number, configuration: command.Configuration})
		r.term, r.promotable, r.isReady, r.isFinalized, r.learners = command.Configuration, 0, false, false, nil
	}
	if r.isReady = r.isReady || n.replicateLog(partition); !r.isReady {
		return 0
	}
	n.cluster.requireAcknowledgedWrites(partition, r)
	return wire.ResponseType_RESPONSE_TYPE_READY
}

func (n *fakeNode) createLearners(partition id.Partition, r *fakeReplica) {
	for _, m := range r.learners {
		if peer := n.findPeerNode(m); peer != nil && (peer.replicas[partition] == nil || peer.replicas[partition].id < m.ReplicaId) {
			peer.replicas[partition] = &fakeReplica{id: m.ReplicaId, log: slices.Clip(r.log), isCopying: n.cluster.holdsCopies}
		}
	}
}
