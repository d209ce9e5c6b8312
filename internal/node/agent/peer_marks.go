package agent

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// listPeerMarks returns the high-water marks that the leader has requested, for the stores that this process has heard.
func (a *Agent) listPeerMarks() (marks []*wire.PeerMark) {
	for _, requested := range a.heartbeat.requestedMarks {
		isRunning := a.watcher.IsReceivingFrom(id.Node(requested.NodeId))
		if position := a.host.GetPeerHighWaterMark(id.Store(requested.StoreId)); position != 0 || isRunning {
			marks = append(marks, &wire.PeerMark{NodeId: requested.NodeId, StoreId: requested.StoreId, Position: uint64(position), IsRunning: isRunning})
		}
	}
	return marks
}
