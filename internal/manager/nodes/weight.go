package nodes

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/manager/weight"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxComparedPartitionCount bounds the work for one node in a tick.
	maxComparedPartitionCount = 32
	// maxSignalAge keeps one report from becoming a verdict when the node's further heartbeats are lost.
	maxSignalAge = 3 * time.Second
	// From minBurstAttemptCount reconfigurations in flight on, no weight changes. The signals then show that work, as after a
	// cold start or in the creation of a table, and moves would add to it.
	minBurstAttemptCount = 256
)

// decodeSignals leaves the fields that do not come from the node itself to collectPeerSignals.
func decodeSignals(heartbeat *wire.Heartbeat, previous weight.Signals) weight.Signals {
	load := heartbeat.Load
	return weight.Signals{
		SyncDuration: time.Duration(heartbeat.SyncDuration), PreviousSyncDuration: previous.SyncDuration,
		HasLoad: load != nil, QueueDelay: time.Duration(load.GetQueueDelay()), BusyShare: float64(load.GetBusyShare()),
		RetransmissionShare: float64(load.GetRetransmissionShare()), Cost: float64(load.GetCost()),
	}
}

// RefreshNodes updates the nodes' weights, and the parts of their conditions that depend on the time. attemptCount is the
// number of reconfigurations in flight.
func (rg *Registry) RefreshNodes(attemptCount int) {
	// A pause of the leader is no evidence.
	elapsed := min(rg.term.Now-rg.weightTime, 2*view.TickInterval)
	rg.weightTime = rg.term.Now
	rg.collectPeerSignals()
	rg.updateConnectivity()
	for _, n := range rg.nodes.All {
		if rg.hasSignals(n) && attemptCount < minBurstAttemptCount {
			rg.updateWeight(n, elapsed)
		}
		rg.nodes.RefreshNode(n)
		rg.commitUnreachableDuration(n)
	}
}

// collectPeerSignals completes the Signals of all nodes.
func (rg *Registry) collectPeerSignals() {
	for _, observer := range rg.nodes.All {
		if !rg.hasSignals(observer) {
			continue
		}
		for _, reported := range observer.ReportedFollowerDelays {
			if n := rg.nodes.ByID[id.Node(reported.NodeId)]; n != nil {
				n.ObservedDelays = append(n.ObservedDelays, time.Duration(reported.Delay))
			}
		}
	}
	for _, n := range rg.nodes.All {
		s, w, delays := &n.Signals, &n.PrimaryWeight, n.ObservedDelays
		s.HasEndedStall, s.LostWeight, s.MeanDelay = w.HasEndedStall(rg.term.Now), 1-w.GetValue(), w.GetMeanDelay()
		if s.Delay, s.HasDelay = 0, len(delays) > 0; s.HasDelay {
			// A paused observer finds all of its followers late.
			slices.Sort(delays)
			s.Delay = delays[(len(delays)-1)/2]
		}
		n.ObservedDelays = delays[:0]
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
	if w := n.PrimaryWeight; w.GetValue() != previous.GetValue() || w.GetReplicaShare() != previous.GetReplicaShare() {
		rg.term.Options.Logger.Info("primary weight changed", "node", n.GetName(), "weight", w.GetValue(),
			"replica_share", w.GetReplicaShare(), "reason", w.Reason,
			"busy_share", n.Signals.BusyShare, "queue_delay", n.Signals.QueueDelay, "sync_duration", n.Signals.SyncDuration,
			"retransmission_share", n.Signals.RetransmissionShare, "acknowledgement_delay", w.GetMeanDelay())
	}
}

// takeWeightChange returns the weight of n if it has changed since it was last committed, and otherwise nil.
func (rg *Registry) takeWeightChange(n *view.Node) *wire.PrimaryWeight {
	if rg.term.State.GetClusterVersion() < id.ClusterVersion6 {
		return nil
	}
	change := n.PrimaryWeight.EncodeChange(n.Record.PrimaryWeight)
	n.Record.PrimaryWeight = cmp.Or(change, n.Record.PrimaryWeight)
	return change
}
