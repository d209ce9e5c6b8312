package nodes

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A node that is down for the manager can be only cut off, and still acknowledge entries. Its peers' high-water marks
// are lost when they crash, so the Leader collects them with the heartbeats.

// UpdateDownStores lists the stores whose marks the Leader requests.
func (rg *Registry) UpdateDownStores() {
	rg.DownStores = nil // Responses in flight share the previous slice.
	for _, n := range rg.nodes.All {
		if n.IsRegistered() && n.Record.Down && !n.HasStopped() {
			rg.DownStores = append(rg.DownStores, &wire.PeerMark{NodeId: n.Record.Id, StoreId: n.Record.StoreId})
		}
	}
}

// RaisePeerMarks takes the marks of an admitted heartbeat. Each position was once durable, whatever the heartbeat's
// age.
func (rg *Registry) RaisePeerMarks(marks []*wire.PeerMark) {
	for _, mark := range marks {
		if n := rg.nodes.ByID[id.Node(mark.NodeId)]; n != nil && n.HoldsStore(id.Store(mark.StoreId)) {
			n.Record.HighWaterMark = max(n.Record.HighWaterMark, mark.Position)
		}
	}
}
