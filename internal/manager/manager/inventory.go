package manager

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// inventoryInterval is the mean time between two inventories of a node.
	inventoryInterval = 10 * time.Minute
	// recheckInterval replaces inventoryInterval during a manager rebuild and while a dropped table has replicas.
	recheckInterval = 5 * time.Second
	// inventoryTimeout is the time after which an unanswered request is repeated.
	inventoryTimeout = 2 * time.Second
	// inventoryRate and rebuildInventoryRate bound the requests in one tick.
	inventoryRate        = 4
	rebuildInventoryRate = 32
)

// inspectionNumber marks the answers to INSPECT commands. No configuration has it.
const inspectionNumber id.ConfigurationNumber = 0

// inventory tracks the requests for a node's list of replicas. The zero value requests one at once. Inventories find
// what no record knows: obsolete replicas, the replicas of dropped tables, and all tables after a manager rebuild.
type inventory struct {
	requestID  uint64
	nextTime   time.Duration
	isReceived bool
}

func (l *Leader) requestInventories() {
	budget := inventoryRate
	if l.isRebuildStarting() || l.countRebuilding() > 0 {
		budget = rebuildInventoryRate
	}
	start := l.random.IntN(max(len(l.nodes), 1))
	for offset := range l.nodes {
		n := l.nodes[(start+offset)%len(l.nodes)]
		if !n.condition.isReachable || l.now < n.inventory.nextTime {
			continue
		}
		if n.inventory.requestID == 0 {
			n.inventory.requestID = l.random.Uint64() | 1
		}
		n.inventory.nextTime = l.now + inventoryTimeout
		l.output.SendCommands(n.ID, &wire.ReplicaCommands{
			Generation: uint64(l.getGeneration()), StoreId: n.record.StoreId, InventoryId: n.inventory.requestID,
			MembershipRequested: l.isRebuildWaiting(),
		})
		budget--
		if budget == 0 {
			return
		}
	}
}

func (l *Leader) handleInventory(n *node, replicaResponses *wire.ReplicaResponses) {
	if replicaResponses.InventoryId != n.inventory.requestID {
		return
	}
	if l.state.identity.Rebuilt {
		l.recordRebuildAnswer(n, replicaResponses)
		l.discoverTables(replicaResponses.ReplicaResponses)
	}
	l.recordQuarantinedReplicas(n, replicaResponses.ReplicaResponses)
	var dropCommands []*wire.ReplicaCommand
	for _, response := range replicaResponses.ReplicaResponses {
		partition := id.Partition(response.Partition)
		if p := l.findPartition(partition); p != nil {
			l.checkReplica(p, replicaMember{n.ID, n.condition.store, id.Replica(response.ReplicaId)}, response)
		} else if l.droppedTables[partition.GetTable()] && !response.TableDropped {
			dropCommands = append(dropCommands, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_DROP, Partition: response.Partition})
		}
	}
	l.commands.runAfterCommit(func() {
		for _, command := range dropCommands {
			l.queueCommand(n, command)
		}
	})
	interval := inventoryInterval/2 + time.Duration(l.random.Int64N(int64(inventoryInterval)))
	if len(dropCommands) > 0 || l.countRebuilding() > 0 {
		interval = recheckInterval
	}
	// A manager rebuild frees the name of a dropped table, so it waits until no node holds a replica of one.
	isDropPending := len(dropCommands) > 0 && l.isRebuildStarting()
	if isDropPending {
		interval = dropRetryInterval
	}
	n.inventory = inventory{nextTime: l.now + interval, isReceived: !isDropPending}
}

// checkReplica compares an inventory's response with the record. The response may be old, so it only starts a check with
// the primary. A replica that the record does not name never becomes a member again, since its ID is committed before
// it is created.
func (l *Leader) checkReplica(p *partitionState, m replicaMember, response *wire.ReplicaResponse) {
	l.checkPromise(p, id.ConfigurationNumber(response.Promised))
	switch {
	case response.Quarantine != nil:
		l.trackPresence(p, m, response)
	case len(p.voters) == 0:
		if p.table.isDiscovered {
			l.recordInventoryResponse(p, m, response)
		}
	case response.Tombstone:
		l.trackPresence(p, m, response)
	case !slices.Contains(p.listMembers(), m) && response.Configuration.GetRecoveryCount() != p.recoveryCount:
		l.abandonReplica(p, m)
	case !slices.Contains(p.listMembers(), m):
		if t := l.getTask(p); !slices.Contains(t.obsoleteReplicas, m) {
			t.obsoleteReplicas = append(t.obsoleteReplicas, m)
			t.needsStatus = true
			l.markDirty(p)
		}
	case !response.Consistent || response.Damaged:
		l.recordConsistency(p, m, false)
	case m.node == p.primary && p.pendingNumber == 0 && (!response.Finalized || len(response.Followers) >= len(p.listMembers())):
		l.getTask(p).needsStatus = true
		l.markDirty(p)
	}
}

func (l *Leader) inspectReplica(p *partitionState, m replicaMember) {
	l.sendCommand(p, m, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_INSPECT, Number: uint64(inspectionNumber)})
}

func (l *Leader) handleInspection(p *partitionState, sender replicaMember, response *wire.ReplicaResponse) {
	if sender == p.learner && response.Type == wire.ResponseType_RESPONSE_TYPE_STATUS {
		l.getTask(p).copy.applyResponse(l.now, response)
	}
	if p.repairPriority != 0 && response.Primary {
		p.weightClass = computeWeightClass(response)
	}
	l.recordInspection(p, sender, response)
}
