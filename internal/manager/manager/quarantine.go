package manager

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The nodes' disks are the only record of quarantined replicas. Each inventory replaces the Leader's list for its node,
// and a response that contradicts the list requests a new inventory. journal/quarantine.md has the reasoning.

// abandonTimeout bounds the time for which a forced recovery waits until the reachable replicas that it abandons have
// stopped serving.
const abandonTimeout = time.Second

// quarantineList holds the quarantined replicas of a node's latest inventory.
type quarantineList struct {
	store    id.Store
	replicas map[id.Partition]*wire.ReplicaResponse
	// inventoryCount counts the inventories.
	inventoryCount int
	// files and hasSuffixes are as in the latest heartbeat.
	files       []*wire.QuarantinedData
	hasSuffixes bool
}

func (l *Leader) recordQuarantinedReplicas(n *node, inventory []*wire.ReplicaResponse) {
	previous := n.listQuarantinedReplicas()
	n.quarantine.store = n.condition.store
	n.quarantine.replicas = nil
	n.quarantine.inventoryCount++
	for _, response := range inventory {
		if response.Quarantine == nil {
			continue
		}
		if n.quarantine.replicas == nil {
			n.quarantine.replicas = map[id.Partition]*wire.ReplicaResponse{}
		}
		partition := id.Partition(response.Partition)
		n.quarantine.replicas[partition] = response
		if p := l.findPartition(partition); p != nil && previous[partition] == nil {
			l.options.Logger.Warn("a replica is quarantined", "node", n.getName(), "partition", p.getName(), "reason", explainQuarantine(response))
			l.markDirty(p)
		}
	}
}

// listQuarantinedReplicas returns nil if the list belongs to a store that the node no longer runs on.
func (n *node) listQuarantinedReplicas() map[id.Partition]*wire.ReplicaResponse {
	if !n.holdsStore(n.quarantine.store) {
		return nil
	}
	return n.quarantine.replicas
}

func (n *node) hasQuarantinedReplica(p *partitionState) bool {
	return n.listQuarantinedReplicas()[p.id] != nil
}

// isMissing reports whether the node of the voter m has no usable replica with its ID.
func (p *partitionState) isMissing(m replicaMember) bool {
	return p.task != nil && slices.Contains(p.task.missingVoters, m)
}

// canVote reports whether the voter m can be part of a quorum now.
func (l *Leader) canVote(p *partitionState, m replicaMember) bool {
	return l.isReachable(m) && !p.isMissing(m)
}

// recordPresence records whether the voter m exists and is not quarantined. A missing voter is also incomplete.
func (l *Leader) recordPresence(p *partitionState, m replicaMember, isPresent bool) {
	if isPresent && p.isMissing(m) {
		p.task.missingVoters = slices.DeleteFunc(p.task.missingVoters, func(other replicaMember) bool { return other == m })
	} else if !isPresent && !p.isMissing(m) && slices.Contains(p.voters, m) {
		t := l.getTask(p)
		t.missingVoters = append(t.missingVoters, m)
		l.recordConsistency(p, m, false)
		l.markDirty(p)
	}
}

// trackPresence takes the presence of m from its own response. A forced recovery may have released it since.
func (l *Leader) trackPresence(p *partitionState, m replicaMember, response *wire.ReplicaResponse) {
	if response.Tombstone || response.Quarantine != nil && response.Quarantine.RecoveryCount >= p.recoveryCount {
		l.recordPresence(p, m, false)
	} else if response.Type == wire.ResponseType_RESPONSE_TYPE_SEALED {
		l.recordPresence(p, m, true)
	}
}

// trackQuarantine handles the parts of a response that concern quarantine.
func (l *Leader) trackQuarantine(n *node, p *partitionState, response *wire.ReplicaResponse) {
	if n.hasQuarantinedReplica(p) != (response.Quarantine != nil) {
		// The answer to an outstanding request may be older than this response.
		n.inventory = inventory{isReceived: n.inventory.isReceived}
	}
	sender := replicaMember{n.ID, n.condition.store, id.Replica(response.ReplicaId)}
	l.trackPresence(p, sender, response)
	if p.task == nil || response.Type != wire.ResponseType_RESPONSE_TYPE_ABSENT && response.Type != wire.ResponseType_RESPONSE_TYPE_SEALED {
		return
	}
	p.task.abandonedReplicas = slices.DeleteFunc(p.task.abandonedReplicas, func(s slot) bool {
		// Release 0.1.0 only seals the replica, which also ends its service.
		isSealed := response.Type == wire.ResponseType_RESPONSE_TYPE_SEALED && s.replicaMember == sender && id.ConfigurationNumber(response.Number) >= p.number
		return isSealed || response.Type == wire.ResponseType_RESPONSE_TYPE_ABSENT && isReportedAbsent(s.replicaMember, sender, response)
	})
}

// abandonReplica makes m stop serving and enter quarantine. Unlike a deletion, that waits for no primary.
func (l *Leader) abandonReplica(p *partitionState, m replicaMember) {
	if t := l.getTask(p); findSlot(t.abandonedReplicas, m) == nil {
		t.abandonedReplicas = append(t.abandonedReplicas, slot{replicaMember: m})
		l.markDirty(p)
	}
}

// sendAbandonCommands forgets the replicas of unreachable nodes after one command. Their next inventory finds them again.
func (l *Leader) sendAbandonCommands(p *partitionState) {
	t := p.task
	t.abandonedReplicas = slices.DeleteFunc(t.abandonedReplicas, func(s slot) bool { return slices.Contains(p.listMembers(), s.replicaMember) })
	for index := range t.abandonedReplicas {
		s := &t.abandonedReplicas[index]
		l.sendWithBackoff(p, s.replicaMember, &s.seal, func() *wire.ReplicaCommand {
			return &wire.ReplicaCommand{
				Type: wire.CommandType_COMMAND_TYPE_SEAL, Number: uint64(max(p.number, p.pendingNumber)), Abandon: true, RecoveryCount: p.recoveryCount,
			}
		})
	}
	t.abandonedReplicas = slices.DeleteFunc(t.abandonedReplicas, func(s slot) bool { return !l.isReachable(s.replicaMember) })
}

// isAwaitingAbandoned reports whether a forced recovery must delay its promotion.
func (l *Leader) isAwaitingAbandoned(p *partitionState, a *attempt) bool {
	return a.reason == reasonRecover && len(p.task.abandonedReplicas) > 0 && l.now < a.startTime+abandonTimeout
}

// planRemovalOfMissing returns the voters without one that is missing, or nil. Such a voter never acknowledges again,
// and its node can take a new replica only after it has left the configuration.
func (l *Leader) planRemovalOfMissing(p *partitionState) []replicaMember {
	index := slices.IndexFunc(p.voters, func(m replicaMember) bool { return p.isMissing(m) && l.isReachable(m) })
	if index < 0 {
		return nil
	}
	return slices.Delete(slices.Clone(p.voters), index, index+1)
}

// listQuarantineNodes appends the nodes that cannot take a replica of p because they hold a quarantined one.
func (l *Leader) listQuarantineNodes(nodes []*placement.Node, p *partitionState) []*placement.Node {
	for _, n := range l.nodes {
		if len(n.quarantine.replicas) > 0 && n.hasQuarantinedReplica(p) {
			nodes = append(nodes, &n.Node)
		}
	}
	return nodes
}

// isRepairBlockedBy reports whether p lacks a replica that only a quarantined one keeps n from taking.
func (l *Leader) isRepairBlockedBy(p *partitionState, n *node) bool {
	if p.health.isUnavailable() || len(p.voters) == 0 || !n.Eligible || !n.hasQuarantinedReplica(p) || p.hasLearner() {
		return false
	}
	replaced, needsCopy := l.findDeficit(p)
	return needsCopy && l.chooseRepairTarget(p, replaced, math.MaxInt) == nil
}

// isBeyondFork reports whether the log of response may hold committed entries that the winning history lacks.
func isBeyondFork(response *wire.ReplicaResponse, forks []*wire.Fork) bool {
	return slices.ContainsFunc(forks, func(fork *wire.Fork) bool {
		return response.LastNumber < fork.Number &&
			cmp.Or(cmp.Compare(response.LastNumber, fork.LastNumber), cmp.Compare(response.LastIndex, fork.LastIndex)) > 0
	})
}

func explainQuarantine(response *wire.ReplicaResponse) string {
	switch response.Quarantine.GetReason() {
	case wire.QuarantineReason_QUARANTINE_REASON_ABANDONED:
		return "a forced recovery or a manager rebuild abandoned it"
	case wire.QuarantineReason_QUARANTINE_REASON_IMPORTED:
		return "it was read from a quarantined store for a forced recovery"
	default:
		return "it may hold acknowledged writes that the partition has lost"
	}
}
