package leader

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// HandleHeartbeat registers, admits and tracks a node.
func (l *Leader) HandleHeartbeat(now time.Duration, heartbeat *wire.Heartbeat, respond view.HeartbeatResponder) {
	l.term.Now = now
	if !l.isLoaded {
		l.deferInput(func() { l.HandleHeartbeat(l.term.Now, heartbeat, respond) })
		return
	}
	response := l.term.MakeHeartbeatResponse(heartbeat.Incarnation)
	decided := l.admitter.DecideAdmission(heartbeat)
	response.Admission = decided.Admission
	response.Error = decided.Reason
	response.Sequence = heartbeat.Sequence
	if response.Admission != wire.Admission_ADMISSION_ADMITTED {
		l.clock.AddPendingReading(heartbeat, response.Admission)
		l.term.Commands.RunAfterCommit(func() { respond(response) })
		return
	}
	n := l.nodes.GetNode(id.Node(heartbeat.NodeId))
	l.restarts.TrackRestart(n, heartbeat)
	l.registry.UpdateNode(n, heartbeat)
	l.nodes.UpdateIncomingBytes(n)
	l.registry.RaisePeerMarks(heartbeat.PeerMarks)
	response.RepairRate = l.repairQueue.Backlog.BytesPerSecond
	response.RequestedMarks = l.registry.DownStores
	l.publisher.RecordStoreListVersion(n, heartbeat.StoreListVersion)
	l.restarts.AnswerRestart(n, heartbeat, response)
	l.clock.AddClockSample(n, heartbeat)
	l.collector.UpdateQuarantinedStores(n, heartbeat)
	l.handovers.DescribeProgress(n, heartbeat, response)
	l.collector.RequestStoreEvidence(n)
	mayDelete := len(l.collector.ListObsoleteStores(n)) > 0
	if mayDelete {
		l.term.Commands.GetOpen() // A superseded Leader commits nothing.
	}
	l.handovers.TrackHandover(n, respond)
	// Only a commit proves that this Leader's marks are the latest, so a new process waits for its registration.
	l.term.Commands.RunAfterCommit(func() {
		if mayDelete && n.Record.Incarnation == heartbeat.Incarnation {
			response.ObsoleteStores = l.collector.ListObsoleteStores(n)
		}
		l.clock.DescribeTime(now, heartbeat, response)
		respond(response)
	})
}
