package agent

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// SetPeers takes the other nodes with which this one shares a partition. It adds the routed primaries of the followed
// partitions, because a voter that is cut from a new primary does not get its configuration.
func (a *Agent) SetPeers(peers map[id.Node]bool, followed []id.Partition) {
	for _, partitionID := range followed {
		route, _ := a.routing.table.GetRoute(partitionID)
		if route.Primary != 0 && route.Primary != a.node && slices.Contains(route.ListVoters(), a.node) {
			peers[route.Primary] = true
		}
	}
	// A node of an earlier release answers no probe of another node.
	if a.identity.ClusterVersion >= id.ClusterVersion6 {
		a.links.SetPeers(peers)
	}
}

// HandleDialResult follows Host.StartDial.
func (a *Agent) HandleDialResult(now time.Duration, node id.Node, hasFailed bool) {
	a.now = now
	a.links.HandleDialResult(now, node, hasFailed)
}

// linkOutput is an Agent as a liveness.LinkOutput.
type linkOutput struct{ watcherOutput }

func (o linkOutput) GetRoute(node id.Node) *wire.NodeRoute {
	return o.agent.routing.table.GetNode(node)
}

func (o linkOutput) SendProbe(node id.Node) {
	o.agent.sendToNode(node, &wire.ControlMessage{Probe: true})
}

func (o linkOutput) StartDial(node id.Node, address string) { o.agent.host.StartDial(node, address) }
