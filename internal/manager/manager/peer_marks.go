package manager

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A node that is down for the manager can be only cut off, and still acknowledge entries. Its peers' high-water marks are
// lost when they crash, so the Leader collects them with the heartbeats.

// updateDownStores lists the stores whose marks the Leader requests.
func (l *Leader) updateDownStores() {
	l.downStores = nil // Responses in flight share the previous slice.
	for _, n := range l.nodes {
		if n.isRegistered() && n.record.Down && !n.hasStopped() {
			l.downStores = append(l.downStores, &wire.PeerMark{NodeId: n.record.Id, StoreId: n.record.StoreId})
		}
	}
}

// raisePeerMarks takes the marks of an admitted heartbeat. Each position was once durable, whatever the heartbeat's age.
func (l *Leader) raisePeerMarks(marks []*wire.PeerMark) {
	for _, mark := range marks {
		if n := l.nodesByID[id.Node(mark.NodeId)]; n != nil && n.holdsStore(id.Store(mark.StoreId)) {
			n.record.HighWaterMark = max(n.record.HighWaterMark, mark.Position)
			if mark.IsRunning {
				n.peerContactEnd = l.now + liveness.HeartbeatInterval
			}
		}
	}
}
