package nodes

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// RestartTracker records the end of each node's processes, and tells the next one what it can rely on.
type RestartTracker struct {
	term   *view.Term
	nodes  *view.NodeSet
	tables *view.TableSet
	// stoppedIncarnations has each node's latest process that has reported its clean stop to this Leader.
	stoppedIncarnations map[id.Node]uint64
}

func NewRestartTracker(term *view.Term, nodeSet *view.NodeSet, tables *view.TableSet) *RestartTracker {
	return &RestartTracker{term: term, nodes: nodeSet, tables: tables, stoppedIncarnations: map[id.Node]uint64{}}
}

// TrackRestart precedes UpdateNode for an admitted heartbeat, while the record still names the previous process.
func (rt *RestartTracker) TrackRestart(n *view.Node, heartbeat *wire.Heartbeat) {
	if r := n.Record; r.StoreId != 0 && r.StoreId != heartbeat.StoreId {
		ensureHistory(n).HasRecentMark = n.HasStopped()
	}
	advanceRestartWait(n, heartbeat, n.HasStopped() && rt.isStopOfThisTerm(n))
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
	response.AdmissionNumber = n.Record.AdmissionNumber
	// A process whose activation is recorded has taken its suspicion over, so its heartbeat was delayed.
	if heartbeat.AwaitsActivation && !ensureHistory(n).Suspected && ensureHistory(n).Incarnation != heartbeat.Incarnation {
		ensureHistory(n).Suspected = true
		rt.nodes.WriteNode(n)
	}
	if !heartbeat.Active {
		response.ReplicaAdmission = rt.makeReplicaAdmission(n)
		response.ReplicaAdmission.MarkIsCurrent = isMarkCurrent(n.Record, heartbeat)
		response.ReplicaAdmission.Suspected = n.FindHistory(heartbeat.StoreId).GetSuspected()
		response.ReplicaAdmission.CleanStop = rt.findCleanStop(n, heartbeat.Suspected || response.ReplicaAdmission.Suspected)
	}
	if heartbeat.AwaitsCompleteAdmission && !rt.isRebuildIncomplete() {
		response.CompleteAdmission = rt.makeReplicaAdmission(n)
	}
	if heartbeat.CleanStop == nil {
		return
	}
	response.CleanStopCommitted = true
	rt.stoppedIncarnations[n.ID] = heartbeat.Incarnation
	if !n.HasStopped() {
		n.Record.CleanStop = &wire.CleanStop{Incarnation: heartbeat.Incarnation, DoubtedPartitions: heartbeat.CleanStop.DoubtedPartitions}
		rt.nodes.WriteNode(n)
	}
}

// isStopOfThisTerm takes a node whose record has a clean stop. An earlier term's record proves nothing, because it may have been
// restored together with the node's disk.
func (rt *RestartTracker) isStopOfThisTerm(n *view.Node) bool {
	return rt.stoppedIncarnations[n.ID] == n.Record.CleanStop.Incarnation
}

// findCleanStop returns nil unless the recorded process follows a clean stop. That of an earlier term counts only for a suspected
// process, whose doubt it does not end.
func (rt *RestartTracker) findCleanStop(n *view.Node, isSuspected bool) *wire.CleanStop {
	stop := n.Record.CleanStop
	if stop.GetNextIncarnation() != n.Record.Incarnation || !isSuspected && !rt.isStopOfThisTerm(n) {
		return nil
	}
	return &wire.CleanStop{DoubtedPartitions: stop.DoubtedPartitions}
}

// isMarkCurrent reports whether each process since the directory's last activation has maintained the sender's memory mark.
// One on another machine, or of release 0.4.0, has not. The sender is the recorded process.
func isMarkCurrent(r *wire.NodeRecord, heartbeat *wire.Heartbeat) bool {
	for _, earlier := range slices.Backward(r.EarlierIncarnations) {
		switch {
		case earlier == 0:
			// The record starts here, as after a manager rebuild. A copy may have run before that.
			return false
		case !slices.Contains(heartbeat.MarkedIncarnations, earlier):
			return false
		case slices.Contains(heartbeat.ActivatedIncarnations, earlier):
			return true
		}
	}
	return true
}

// recordAdmission precedes the write of the record for a new process.
func (rt *RestartTracker) recordAdmission(n *view.Node, heartbeat *wire.Heartbeat) {
	if rt.term.State.GetClusterVersion() < id.ClusterVersion5 {
		return
	}
	firstNumber := uint64(id.MakeNumber(rt.term.GetGeneration(), 0))
	n.Record.AdmissionNumber = max(n.Record.AdmissionNumber, heartbeat.AdmissionNumber, firstNumber) + 1
}

// isRebuildIncomplete reports whether a manager rebuild has yet to find the members of a partition.
func (rt *RestartTracker) isRebuildIncomplete() bool {
	return rt.term.IsRebuildStarting() || rt.tables.CountRebuilding() > 0
}

// makeReplicaAdmission lists every number that an earlier process can have promised, since a number is committed
// before it is sent.
func (rt *RestartTracker) makeReplicaAdmission(n *view.Node) *wire.ReplicaAdmission {
	// An unlisted replica is no member in this generation, unless a manager rebuild has yet to find its configuration.
	generation := rt.term.GetGeneration()
	admission := &wire.ReplicaAdmission{
		IsIncomplete: rt.isRebuildIncomplete(), FirstNumber: uint64(id.MakeNumber(generation, 0)),
		UnlistedNumber: uint64(id.MakeNumber(generation+1, 0)),
	}
	if admission.IsIncomplete {
		admission.UnlistedNumber = admission.FirstNumber
	}
	for _, p := range n.Partitions {
		for _, m := range p.ListMembers() {
			if m.Node == n.ID && n.HoldsStore(m.Store) {
				admission.Partitions = append(admission.Partitions, uint64(p.ID))
				admission.Numbers = append(admission.Numbers, uint64(max(p.Number, p.PendingNumber)))
				admission.ReplicaIds = append(admission.ReplicaIds, uint64(m.Replica))
				break
			}
		}
	}
	return admission
}
