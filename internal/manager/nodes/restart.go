package nodes

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// RestartTracker records what the manager has observed of the end of each node's processes.
type RestartTracker struct {
	term   *view.Term
	nodes  *view.NodeSet
	tables *view.TableSet
	clock  *Clock

	// inheritsObservations, verdictTimes and followerTime are set by InheritObservations.
	inheritsObservations bool
	verdictTimes         map[id.Node]time.Duration
	followerTime         time.Duration
}

func NewRestartTracker(term *view.Term, nodeSet *view.NodeSet, tables *view.TableSet, clock *Clock) *RestartTracker {
	return &RestartTracker{term: term, nodes: nodeSet, tables: tables, clock: clock}
}

// TrackRestart precedes UpdateNode for an admitted heartbeat, while the record still names the previous process.
func (rt *RestartTracker) TrackRestart(n *view.Node, heartbeat *wire.Heartbeat) {
	if r := n.Record; r.StoreId != 0 && r.StoreId != heartbeat.StoreId {
		ensureHistory(n).HasRecentMark = rt.isEndObserved(n) && GetRemainingDuration(r.RestartWait) == 0
	}
	rt.advanceRestartWait(n, heartbeat)
	if heartbeat.Incarnation == n.Record.Incarnation {
		return
	}
	if n.HasStopped() && n.Record.StoreId == heartbeat.StoreId {
		n.Record.CleanStop.NextIncarnation = heartbeat.Incarnation
	} else {
		n.Record.CleanStop = nil
	}
}

// AnswerRestart follows UpdateNode, which has raised the store's high-water mark. response is sent after the commit.
func (rt *RestartTracker) AnswerRestart(n *view.Node, heartbeat *wire.Heartbeat, response *wire.HeartbeatResponse) {
	if !heartbeat.Active {
		response.ReplicaAdmission = rt.makeReplicaAdmission(n)
	}
	if heartbeat.CleanStop == nil {
		return
	}
	response.CleanStopCommitted = true
	if !n.HasStopped() {
		n.Record.CleanStop = &wire.CleanStop{Incarnation: heartbeat.Incarnation, DoubtedPartitions: heartbeat.CleanStop.DoubtedPartitions}
		rt.nodes.WriteNode(n)
	}
}

// makeReplicaAdmission lists every number that an earlier process can have promised, since a number is committed
// before it is sent.
func (rt *RestartTracker) makeReplicaAdmission(n *view.Node) *wire.ReplicaAdmission {
	// An unlisted replica is no member in this generation, unless a manager rebuild has yet to find its configuration.
	generation := rt.term.GetGeneration() + 1
	if rt.term.IsRebuildStarting() || rt.tables.CountRebuilding() > 0 {
		generation = rt.term.GetGeneration()
	}
	admission := &wire.ReplicaAdmission{UnlistedNumber: uint64(id.MakeNumber(generation, 0))}
	if n.Record.CleanStop.GetNextIncarnation() == n.Record.Incarnation {
		admission.CleanStop = &wire.CleanStop{DoubtedPartitions: n.Record.CleanStop.DoubtedPartitions}
	}
	for _, p := range n.Partitions {
		for _, m := range p.ListMembers() {
			if m.Node == n.ID && n.HoldsStore(m.Store) {
				admission.Partitions = append(admission.Partitions, uint64(p.ID))
				admission.Numbers = append(admission.Numbers, uint64(max(p.Number, p.PendingNumber)))
				break
			}
		}
	}
	return admission
}
