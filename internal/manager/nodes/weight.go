package nodes

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/manager/weight"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxComparedPartitionCount bounds the work for one node in a tick.
	maxComparedPartitionCount = 32
	// maxSignalAge keeps one report from becoming a verdict when the node's further heartbeats are lost.
	maxSignalAge = 3 * time.Second
)

func decodeSignals(heartbeat *wire.Heartbeat, previous weight.Signals) weight.Signals {
	load := heartbeat.Load
	return weight.Signals{
		SyncDuration: time.Duration(heartbeat.SyncDuration), PreviousSyncDuration: previous.SyncDuration,
		HasEndedStall: previous.HasEndedStall,
		HasLoad:       load != nil, QueueDelay: time.Duration(load.GetQueueDelay()), BusyShare: float64(load.GetBusyShare()),
		RetransmissionShare: float64(load.GetRetransmissionShare()), Cost: float64(load.GetCost()),
	}
}

// RefreshNodes updates the nodes' weights, and the parts of their conditions that depend on the time.
func (rg *Registry) RefreshNodes() {
	// A pause of the leader is no evidence.
	elapsed := min(rg.term.Now-rg.weightTime, 2*view.TickInterval)
	rg.weightTime = rg.term.Now
	for _, n := range rg.nodes.All {
		if rg.hasSignals(n) {
			rg.updateWeight(n, elapsed)
		}
		rg.nodes.RefreshNode(n)
		rg.commitUnreachableDuration(n)
	}
}

func (rg *Registry) hasSignals(n *view.Node) bool {
	return n.Condition.IsReachable && rg.term.Now < n.HeartbeatTime+maxSignalAge
}

func (rg *Registry) updateWeight(n *view.Node, elapsed time.Duration) {
	rg.peers = rg.peers[:0]
	if weight.NeedsPeers(n.Signals) {
		for _, p := range n.Partitions[:min(len(n.Partitions), maxComparedPartitionCount)] {
			for _, m := range p.Voters {
				if peer := rg.nodes.GetNode(m.Node); peer != n && rg.hasSignals(peer) {
					rg.peers = append(rg.peers, peer.Signals)
				}
			}
		}
	}
	previous := n.PrimaryWeight
	n.PrimaryWeight = weight.Update(n.PrimaryWeight, rg.term.Now, elapsed, n.Signals, rg.peers)
	n.Signals.HasEndedStall = n.PrimaryWeight.HasEndedStall(rg.term.Now)
	if w := n.PrimaryWeight; w.GetValue() != previous.GetValue() || w.GetReplicaShare() != previous.GetReplicaShare() {
		rg.term.Options.Logger.Info("primary weight changed", "node", n.GetName(), "weight", w.GetValue(),
			"replica_share", w.GetReplicaShare(), "reason", w.Reason,
			"busy_share", n.Signals.BusyShare, "queue_delay", n.Signals.QueueDelay, "sync_duration", n.Signals.SyncDuration,
			"retransmission_share", n.Signals.RetransmissionShare)
	}
}
