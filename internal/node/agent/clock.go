package agent

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// updateClock takes the cluster's time from a message of the leader. It precedes the message's other effects, so that
// a promoted replica misses no step that its predecessor has followed.
func (a *Agent) updateClock(message *wire.ControlMessage) {
	switch {
	case message.HeartbeatResponse != nil && message.HeartbeatResponse.Incarnation == a.incarnation:
		a.clock.HandleResponse(a.now, a.host.GetWallTime(), message.HeartbeatResponse)
	case message.ReplicaCommands != nil:
		a.clock.HandleRevision(a.now, message.ReplicaCommands.ClusterTime.GetRevision())
	default:
		return
	}
	a.host.SetClusterClock(a.clock.GetClock())
}

// takePeerTime takes the time in a peer heartbeat, which may be nil.
func (a *Agent) takePeerTime(from id.Node, reported *wire.ClusterTime) {
	if reported != nil {
		a.clock.HandlePeerTime(a.now, a.host.GetWallTime(), from, reported)
		a.host.SetClusterClock(a.clock.GetClock())
	}
}
