package manager

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	markInterval = time.Second
	// claimDelay is the time for which a process must contradict a node's record, while the recorded process is
	// silent, before it is believed. It exceeds the heartbeat interval.
	claimDelay = 1500 * time.Millisecond
	// duplicateEvidenceCount heartbeats of the recorded process during a claim show that two machines have one name.
	// Fewer may be delayed messages.
	duplicateEvidenceCount = 4
	// maxRetiredStoreCount bounds the retired store IDs that a node's record keeps.
	maxRetiredStoreCount = 256
	// maxIncarnationCount bounds the earlier incarnations that it keeps.
	maxIncarnationCount = 4
)

// claim is a process whose heartbeats contradict its node's record.
type claim struct {
	incarnation uint64
	since       time.Duration
	// mark is the store's mark when the claim began. The claimant's own reports may have raised it since.
	mark uint64
	// registeredHeartbeatCount is the number of heartbeats of the recorded process since the claim began.
	registeredHeartbeatCount int
}

// HandleHeartbeat registers, admits and tracks a node.
func (l *Leader) HandleHeartbeat(now time.Duration, heartbeat *wire.Heartbeat, respond HeartbeatResponder) {
	l.now = now
	if !l.isLoaded {
		l.deferInput(func() { l.HandleHeartbeat(l.now, heartbeat, respond) })
		return
	}
	response := l.makeHeartbeatResponse(heartbeat.Incarnation)
	response.Admission, response.Error = l.decideAdmission(heartbeat)
	if response.Admission != wire.Admission_ADMISSION_ADMITTED {
		l.commands.runAfterCommit(func() { respond(response) })
		return
	}
	n := l.getNode(id.Node(heartbeat.NodeId))
	l.updateNode(n, heartbeat)
	response.DeletableStores = l.listDeletableStores(n, heartbeat.RetiredStores)
	if n.respondToHandover = nil; n.isStopping {
		n.respondToHandover = respond
		if !slices.Contains(l.stopping, n) {
			l.stopping = append(l.stopping, n)
		}
	}
	// Only a commit proves that this Leader's marks are the latest, so a new process waits for its registration.
	l.commands.runAfterCommit(func() { respond(response) })
}

func (l *Leader) makeHeartbeatResponse(incarnation uint64) *wire.HeartbeatResponse {
	return &wire.HeartbeatResponse{
		ClusterId: l.state.identity.ClusterID, Generation: uint64(l.getGeneration()), Incarnation: incarnation,
		Admission: wire.Admission_ADMISSION_ADMITTED,
	}
}

// decideAdmission changes no record, so a delayed heartbeat of an earlier process retires nothing: a store is retired
// only when its successor registers.
func (l *Leader) decideAdmission(heartbeat *wire.Heartbeat) (admission wire.Admission, reason string) {
	switch {
	case heartbeat.ClusterId != 0 && heartbeat.ClusterId != l.state.identity.ClusterID:
		return wire.Admission_ADMISSION_REFUSED, fmt.Sprintf("the data directory belongs to cluster %016x, but the manager serves cluster %016x",
			heartbeat.ClusterId, l.state.identity.ClusterID)
	case heartbeat.Name == "" || heartbeat.NodeId == 0 || heartbeat.StoreId == 0 || heartbeat.Incarnation == 0:
		return wire.Admission_ADMISSION_REFUSED, "the heartbeat lacks a name, a node ID, a store ID or an incarnation"
	case id.Generation(heartbeat.Generation) > l.getGeneration():
		l.highestGeneration = max(l.highestGeneration, id.Generation(heartbeat.Generation))
		return wire.Admission_ADMISSION_PENDING, ""
	}
	n := l.getNode(id.Node(heartbeat.NodeId))
	isRetired := slices.Contains(n.record.RetiredStores, heartbeat.StoreId)
	switch {
	case n.record.Removed && (isRetired || n.record.StoreId == heartbeat.StoreId || n.record.StoreId == 0 && heartbeat.ClusterId != 0):
		return wire.Admission_ADMISSION_REFUSED, fmt.Sprintf("node %q was removed from the cluster; it can join again with an empty data directory", heartbeat.Name)
	case isRetired:
		return wire.Admission_ADMISSION_STORE_RETIRED, ""
	case !n.isRegistered(), slices.Contains(heartbeat.RetiredStores, n.record.StoreId):
		return wire.Admission_ADMISSION_ADMITTED, ""
	case heartbeat.StoreId != n.record.StoreId:
		return l.decideNewStore(n, heartbeat)
	case heartbeat.Incarnation == n.record.Incarnation:
		return wire.Admission_ADMISSION_ADMITTED, ""
	case (heartbeat.Active || slices.Contains(n.record.EarlierIncarnations, heartbeat.Incarnation)) && !l.isClaimConfirmed(n, heartbeat):
		// The sender was admitted before the recorded process, so one of the two heartbeats was delayed. If it was the
		// recorded one, the sender still runs, and its old positions must not retire its store.
		return wire.Admission_ADMISSION_PENDING, ""
	case !heartbeat.Active && heartbeat.RecoveredPosition < n.record.Mark, heartbeat.Active && heartbeat.DurablePosition < n.claim.mark:
		return wire.Admission_ADMISSION_STORE_RETIRED, ""
	default:
		return wire.Admission_ADMISSION_ADMITTED, ""
	}
}

// decideNewStore tells a replaced disk from a second machine with the same name.
func (l *Leader) decideNewStore(n *node, heartbeat *wire.Heartbeat) (admission wire.Admission, reason string) {
	switch {
	case l.isClaimConfirmed(n, heartbeat):
		return wire.Admission_ADMISSION_ADMITTED, ""
	case heartbeat.Address == n.record.Address:
		// Two processes cannot listen on one address, so the heartbeats of the recorded one were delayed.
		return wire.Admission_ADMISSION_PENDING, ""
	case n.claim.registeredHeartbeatCount >= duplicateEvidenceCount && n.heartbeatTime > n.claim.since+claimDelay:
		return wire.Admission_ADMISSION_REFUSED, fmt.Sprintf("the name %q belongs to the running node at %s", heartbeat.Name, n.record.Address)
	default:
		return wire.Admission_ADMISSION_PENDING, ""
	}
}

// isClaimConfirmed reports whether the sender has repeated its heartbeat while the recorded process stayed silent. A
// single delayed message never is.
func (l *Leader) isClaimConfirmed(n *node, heartbeat *wire.Heartbeat) bool {
	if n.claim.incarnation != heartbeat.Incarnation {
		n.claim = claim{incarnation: heartbeat.Incarnation, since: l.now, mark: n.record.Mark}
	}
	return l.now-max(n.claim.since, n.heartbeatTime) >= claimDelay
}

func (l *Leader) updateNode(n *node, heartbeat *wire.Heartbeat) {
	r := n.record
	isNewProcess := r.Incarnation != heartbeat.Incarnation || r.StoreId != heartbeat.StoreId
	if !n.isRegistered() {
		r.Drain, r.Down = wire.DrainMode_DRAIN_MODE_NONE, false
		l.balancer.nextTime = l.now + l.options.BalanceDelay
	}
	if r.StoreId != heartbeat.StoreId {
		if r.StoreId != 0 {
			l.options.Logger.Warn("store retired", "node", heartbeat.Name, "store_id", fmt.Sprintf("%016x", r.StoreId))
			r.RetiredStores = append(r.RetiredStores, r.StoreId)
		} else {
			r.RetiredStores = slices.Clone(heartbeat.RetiredStores)
		}
		r.RetiredStores = r.RetiredStores[max(0, len(r.RetiredStores)-maxRetiredStoreCount):]
		r.StoreId, r.Mark, n.replicaCommands = heartbeat.StoreId, 0, nil
	}
	if heartbeat.Active {
		r.Mark = max(r.Mark, heartbeat.DurablePosition)
	}
	// A process never stops being active or stopping, so a reordered heartbeat does not clear either.
	wasStopping := n.isStopping && !isNewProcess
	n.isActive = heartbeat.Active || n.isActive && !isNewProcess && n.hasHeartbeat
	if n.isStopping = heartbeat.Stopping || wasStopping; !wasStopping {
		n.stoppingSince = l.now
	}
	n.isStalled, n.isFull, n.usedBytes = heartbeat.DiskStalled, heartbeat.DiskFull, heartbeat.UsedBytes
	n.warnings = heartbeat.Warnings
	n.maxClusterVersion = id.DecodeClusterVersion(heartbeat.MaxClusterVersion)
	n.softwareVersion, n.heartbeatTime, n.hasHeartbeat = heartbeat.SoftwareVersion, l.now, true
	if !isNewProcess {
		n.claim.registeredHeartbeatCount++
		l.refreshNode(n)
		return
	}
	n.claim = claim{}
	r.Name, r.Rack, r.Address, r.HttpAddress = heartbeat.Name, heartbeat.Rack, heartbeat.Address, heartbeat.HttpAddress
	r.EarlierIncarnations = append(r.EarlierIncarnations[max(0, len(r.EarlierIncarnations)+1-maxIncarnationCount):], r.Incarnation)
	r.Incarnation, r.Removed = heartbeat.Incarnation, false
	l.writeNode(n)
}

// listDeletableStores returns those of stores that no configuration lists.
func (l *Leader) listDeletableStores(n *node, stores []uint64) []uint64 {
	if len(stores) == 0 || l.countRebuilding() > 0 || l.isRebuildStarting() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(stores), func(store uint64) bool {
		return slices.ContainsFunc(n.partitions, func(p *partitionState) bool {
			return slices.ContainsFunc(p.listMembers(), func(m member) bool { return m.store == id.Store(store) })
		})
	})
}

func (l *Leader) commitMarks() {
	if l.now < l.nextMarks {
		return
	}
	l.nextMarks = l.now + markInterval
	for _, n := range l.nodes {
		if n.record.Mark > n.committedMark {
			n.committedMark = n.record.Mark
			message := l.commands.getOpen().message
			message.Marks = append(message.Marks, &wire.StoreMark{NodeId: n.record.Id, StoreId: n.record.StoreId, Position: n.record.Mark})
		}
	}
}

// completeHandovers tells each stopping node that it may exit as soon as that is so.
func (l *Leader) completeHandovers() {
	l.stopping = slices.DeleteFunc(l.stopping, func(n *node) bool {
		if n.respondToHandover == nil || n.record.Down {
			return true
		}
		if slices.ContainsFunc(n.partitions, func(p *partitionState) bool { return l.delaysHandover(p, n) }) {
			return false
		}
		respond, response := n.respondToHandover, l.makeHeartbeatResponse(n.record.Incarnation)
		response.HandoverComplete = true
		l.commands.runAfterCommit(func() { respond(response) })
		return true
	})
}

// delaysHandover reports whether p has its primary on n, or is about to, and could have it elsewhere.
func (l *Leader) delaysHandover(p *partitionState, n *node) bool {
	isPrimary := p.primary == n.ID && p.incarnation == n.record.Incarnation || p.countedPrimary == n
	return isPrimary && l.canMovePrimary(p, n.ID)
}
