package manager

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// trackRestart precedes updateNode for an admitted heartbeat, while the record still names the previous process.
func (l *Leader) trackRestart(n *node, heartbeat *wire.Heartbeat) {
	if r := n.record; r.StoreId != 0 && r.StoreId != heartbeat.StoreId {
		n.ensureHistory().HasRecentMark = l.isEndObserved(n) && getRemainingDuration(r.RestartWait) == 0
	}
	l.advanceRestartWait(n, heartbeat)
	if heartbeat.Incarnation == n.record.Incarnation {
		return
	}
	if n.hasStopped() && n.record.StoreId == heartbeat.StoreId {
		n.record.CleanStop.NextIncarnation = heartbeat.Incarnation
	} else {
		n.record.CleanStop = nil
	}
}

// hasStopped reports whether the recorded process has stopped its replicas for good.
func (n *node) hasStopped() bool {
	return n.record.CleanStop != nil && n.record.CleanStop.Incarnation == n.record.Incarnation
}

// answerRestart follows updateNode, which has raised the store's high-water mark. response is sent after the commit.
func (l *Leader) answerRestart(n *node, heartbeat *wire.Heartbeat, response *wire.HeartbeatResponse) {
	if !heartbeat.Active {
		response.ReplicaAdmission = l.makeReplicaAdmission(n)
	}
	if heartbeat.CleanStop == nil {
		return
	}
	response.CleanStopCommitted = true
	if !n.hasStopped() {
		n.record.CleanStop = &wire.CleanStop{Incarnation: heartbeat.Incarnation, DoubtedPartitions: heartbeat.CleanStop.DoubtedPartitions}
		l.writeNode(n)
	}
}

// makeReplicaAdmission lists every number that an earlier process can have promised, since a number is committed
// before it is sent.
func (l *Leader) makeReplicaAdmission(n *node) *wire.ReplicaAdmission {
	// An unlisted replica is no member in this generation, unless a manager rebuild has yet to find its configuration.
	generation := l.getGeneration() + 1
	if l.isRebuildStarting() || l.countRebuilding() > 0 {
		generation = l.getGeneration()
	}
	admission := &wire.ReplicaAdmission{UnlistedNumber: uint64(id.MakeNumber(generation, 0))}
	if n.record.CleanStop.GetNextIncarnation() == n.record.Incarnation {
		admission.CleanStop = &wire.CleanStop{DoubtedPartitions: n.record.CleanStop.DoubtedPartitions}
	}
	for _, p := range n.partitions {
		for _, m := range p.listMembers() {
			if m.node == n.ID && n.holdsStore(m.store) {
				admission.Partitions = append(admission.Partitions, uint64(p.id))
				admission.Numbers = append(admission.Numbers, uint64(max(p.number, p.pendingNumber)))
				break
			}
		}
	}
	return admission
}
