package manager

import (
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// fakeNode executes orders as order.proto specifies. Replication between fake nodes is immediate.
type fakeNode struct {
	cluster *fakeCluster
	// heartbeat is the node's identity and state.
	heartbeat *wire.Heartbeat
	response  *wire.HeartbeatResponse
	isDown    bool
	// A muted node neither gets orders nor sends heartbeats, and the detector does not notice.
	isMuted bool
	// A cut-off node exchanges nothing with other nodes.
	isCutOff bool
	replicas map[id.Partition]*fakeReplica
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
	term               *wire.Configuration
	isReady, isSettled bool
	learners           []*wire.Member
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

func (n *fakeNode) makeReport(reportType wire.ReportType, partition id.Partition, number uint64) *wire.Report {
	report := &wire.Report{Type: reportType, Partition: uint64(partition), Number: number}
	r := n.replicas[partition]
	if r == nil {
		return report
	}
	report.ReplicaId, report.Promised, report.Configuration = r.id, r.promised, r.getConfiguration()
	report.LastNumber, report.LastIndex = r.log[len(r.log)-1].number, uint64(len(r.log))
	report.Consistent, report.Promotable = !r.isCopying, r.promotable == number
	report.Tombstone, report.TableDropped, report.Primary, report.Settled = r.isTombstone, r.dropped, r.term != nil, r.isSettled
	if r.term == nil {
		return report
	}
	for _, m := range slices.Concat(r.term.NewVoters, r.learners) {
		if m.ReplicaId != r.id {
			follower := n.findPeer(partition, m)
			report.Followers = append(report.Followers, &wire.FollowerStatus{
				Member: m, Learner: slices.Contains(r.learners, m), Level: follower != nil && !follower.isCopying,
				Unresponsive: n.findPeerNode(m) == nil, MatchIndex: report.LastIndex, Consistent: follower == nil || !follower.isCopying,
			})
		}
	}
	return report
}

func (n *fakeNode) listInventory() (reports []*wire.Report) {
	for _, partition := range slices.Sorted(maps.Keys(n.replicas)) {
		reportType := wire.ReportType_REPORT_TYPE_STATUS
		if n.replicas[partition].isTombstone {
			reportType = wire.ReportType_REPORT_TYPE_ABSENT
		}
		reports = append(reports, n.makeReport(reportType, partition, n.replicas[partition].promised))
	}
	return reports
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
	hasOld := r.isSettled || copyLog(r.term.OldVoters)
	return copyLog(r.term.NewVoters) && hasOld
}

// executeOrder returns the type of the answer, or 0 if there is none.
func (n *fakeNode) executeOrder(order *wire.Order) wire.ReportType {
	partition := id.Partition(order.Partition)
	r := n.replicas[partition]
	if r == nil && order.Type == wire.OrderType_ORDER_TYPE_SEAL && order.Configuration != nil {
		r = &fakeReplica{id: order.ReplicaId, promised: 1, log: []fakeEntry{{number: 1, configuration: order.Configuration}}}
		n.replicas[partition] = r
	}
	switch {
	case r != nil && order.Type == wire.OrderType_ORDER_TYPE_DROP:
		r.isTombstone, r.dropped, r.term = true, true, nil
		return wire.ReportType_REPORT_TYPE_ABSENT
	case r == nil || r.isTombstone || r.id != order.ReplicaId:
		return wire.ReportType_REPORT_TYPE_ABSENT
	case order.Type == wire.OrderType_ORDER_TYPE_INSPECT:
		return wire.ReportType_REPORT_TYPE_STATUS
	case order.Number < r.promised:
		return wire.ReportType_REPORT_TYPE_REFUSED
	case order.Type == wire.OrderType_ORDER_TYPE_DELETE:
		*r = fakeReplica{id: r.id, promised: order.Number, isTombstone: true, log: []fakeEntry{{configuration: order.Configuration}}}
		return wire.ReportType_REPORT_TYPE_ABSENT
	case order.Type == wire.OrderType_ORDER_TYPE_SEAL:
		if order.Number > r.promised {
			r.promised, r.promotable, r.term, r.isSettled = order.Number, order.Number, nil, false
		}
		return wire.ReportType_REPORT_TYPE_SEALED
	case order.Type == wire.OrderType_ORDER_TYPE_PROMOTE:
		return n.promoteReplica(partition, r, order)
	case r.term == nil || r.promised != order.Number:
		return wire.ReportType_REPORT_TYPE_REFUSED
	case order.Type == wire.OrderType_ORDER_TYPE_SET_LEARNERS:
		r.learners = order.Learners
	case !r.isSettled:
		final := &wire.Configuration{
			Number: r.term.Number, NewVoters: r.term.NewVoters, PrimaryNodeId: r.term.PrimaryNodeId, Table: r.term.Table, RecoveryCount: r.term.RecoveryCount,
		}
		r.log, r.isSettled = append(r.log, fakeEntry{number: r.promised, configuration: final}), true
	}
	if !n.replicateLog(partition) {
		return wire.ReportType_REPORT_TYPE_STALLED
	}
	return wire.ReportType_REPORT_TYPE_STATUS
}

func (n *fakeNode) promoteReplica(partition id.Partition, r *fakeReplica, order *wire.Order) wire.ReportType {
	if r.term == nil {
		if r.promotable != order.Number || r.isCopying {
			return wire.ReportType_REPORT_TYPE_REFUSED
		}
		source := n.findPeer(partition, order.Source)
		if source == nil || source.promised != order.Number {
			return 0
		}
		n.cluster.recordPromotion(partition, order.Number, n)
		r.log = append(slices.Clip(source.log), fakeEntry{number: order.Number, configuration: order.Configuration})
		r.term, r.promotable, r.isReady, r.isSettled, r.learners = order.Configuration, 0, false, false, nil
	}
	if r.isReady = r.isReady || n.replicateLog(partition); !r.isReady {
		return 0
	}
	n.cluster.requireAcknowledgedWrites(partition, r)
	return wire.ReportType_REPORT_TYPE_READY
}

func (n *fakeNode) createLearners(partition id.Partition, r *fakeReplica) {
	for _, m := range r.learners {
		if peer := n.findPeerNode(m); peer != nil && (peer.replicas[partition] == nil || peer.replicas[partition].id < m.ReplicaId) {
			peer.replicas[partition] = &fakeReplica{id: m.ReplicaId, log: slices.Clip(r.log), isCopying: n.cluster.holdsCopies}
		}
	}
}
