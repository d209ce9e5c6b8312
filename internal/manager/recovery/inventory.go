package recovery

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// InventoryInterval is the mean time between two inventories of a node.
	InventoryInterval = 10 * time.Minute
	// recheckInterval replaces InventoryInterval during a manager rebuild and while a dropped table has replicas.
	recheckInterval = 5 * time.Second
	// InventoryTimeout is the time after which an unanswered request is repeated.
	InventoryTimeout = 2 * time.Second
	// inventoryRate and rebuildInventoryRate bound the requests in one tick.
	inventoryRate        = 4
	rebuildInventoryRate = 32
)

// InventoryScanner requests each node's list of replicas, and compares it with the records.
type InventoryScanner struct {
	term         *view.Term
	work         *view.WorkQueue
	lists        *view.StoreLists
	nodes        *view.NodeSet
	tables       *view.TableSet
	sender       *view.Sender
	reconfigurer *reconfigure.Reconfigurer
	rebuilder    *Rebuilder
}

func NewInventoryScanner(
	term *view.Term, work *view.WorkQueue, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet,
	sender *view.Sender, reconfigurer *reconfigure.Reconfigurer, rebuilder *Rebuilder,
) *InventoryScanner {
	return &InventoryScanner{
		term: term, work: work, lists: lists, nodes: nodeSet, tables: tables, sender: sender,
		reconfigurer: reconfigurer, rebuilder: rebuilder,
	}
}

func (sc *InventoryScanner) RequestInventories() {
	budget := inventoryRate
	if sc.term.IsRebuildStarting() || sc.tables.CountRebuilding() > 0 {
		budget = rebuildInventoryRate
	}
	start := sc.term.Random.IntN(max(len(sc.nodes.All), 1))
	for offset := range sc.nodes.All {
		n := sc.nodes.All[(start+offset)%len(sc.nodes.All)]
		if !n.Condition.IsReachable || sc.term.Now < n.Inventory.NextTime {
			continue
		}
		if n.Inventory.RequestID == 0 {
			n.Inventory.RequestID = sc.term.Random.Uint64() | 1
		}
		n.Inventory.NextTime = sc.term.Now + InventoryTimeout
		sc.term.Output.SendCommands(n.ID, &wire.ReplicaCommands{
			Generation: uint64(sc.term.GetGeneration()), StoreId: n.Record.StoreId, InventoryId: n.Inventory.RequestID,
			MembershipRequested: sc.lists.IsRebuildWaiting(),
		})
		budget--
		if budget == 0 {
			return
		}
	}
}

func (sc *InventoryScanner) HandleInventory(n *view.Node, replicaResponses *wire.ReplicaResponses) {
	if replicaResponses.InventoryId != n.Inventory.RequestID {
		return
	}
	if sc.term.State.Identity.Rebuilt {
		sc.rebuilder.recordRebuildAnswer(n, replicaResponses)
		sc.rebuilder.discoverTables(replicaResponses.ReplicaResponses)
	}
	sc.recordQuarantinedReplicas(n, replicaResponses.ReplicaResponses)
	var dropCommands []*wire.ReplicaCommand
	for _, response := range replicaResponses.ReplicaResponses {
		partition := id.Partition(response.Partition)
		sc.rebuilder.resolver.AddResponse(n, response)
		if p := sc.tables.FindPartition(partition); p != nil {
			sc.CheckReplica(p, state.Member{Node: n.ID, Store: n.Condition.Store, Replica: id.Replica(response.ReplicaId)}, response)
		} else if sc.tables.Dropped[partition.GetTable()] && !response.TableDropped {
			dropCommands = append(dropCommands,
				&wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_DROP, Partition: response.Partition})
		}
	}
	sc.rebuilder.resolver.ResolveNewEvidence()
	sc.term.Commands.RunAfterCommit(func() {
		for _, command := range dropCommands {
			sc.sender.QueueCommand(n, command)
		}
	})
	interval := InventoryInterval/2 + time.Duration(sc.term.Random.Int64N(int64(InventoryInterval)))
	if len(dropCommands) > 0 || sc.tables.CountRebuilding() > 0 {
		interval = recheckInterval
	}
	// A manager rebuild frees the name of a dropped table, so it waits until no node holds a replica of one.
	isDropPending := len(dropCommands) > 0 && sc.term.IsRebuildStarting()
	if isDropPending {
		interval = dropRetryInterval
	}
	n.Inventory = view.Inventory{NextTime: sc.term.Now + interval, IsReceived: !isDropPending}
}

// CheckReplica compares an inventory's response with the record. The response may be old, so it only starts a check
// with the primary. A replica that the record does not name never becomes a member again, since its ID is committed
// before it is created.
func (sc *InventoryScanner) CheckReplica(p *view.Partition, m state.Member, response *wire.ReplicaResponse) {
	sc.reconfigurer.CheckResponse(p, response)
	switch {
	case response.Quarantine != nil:
		sc.tables.TrackPresence(p, m, response)
	case len(p.Voters) == 0:
		if p.Table.IsDiscovered {
			recordInventoryResponse(sc.work, p, m, response)
		}
	case response.Tombstone:
		sc.tables.TrackPresence(p, m, response)
	case !slices.Contains(p.ListMembers(), m) && response.Configuration.GetRecoveryCount() != p.RecoveryCount:
		sc.reconfigurer.AbandonReplica(p, m)
	case !slices.Contains(p.ListMembers(), m):
		if t := sc.work.GetTask(p); !slices.Contains(t.ObsoleteReplicas, m) {
			t.ObsoleteReplicas = append(t.ObsoleteReplicas, m)
			t.NeedsStatus = true
			sc.work.MarkDirty(p)
		}
	case !response.Consistent || response.Damaged:
		sc.tables.RecordConsistency(p, m, false)
	case m.Node == p.Primary && p.PendingNumber == 0 &&
		(!response.Finalized || len(response.Followers) >= len(p.ListMembers())):
		sc.work.GetTask(p).NeedsStatus = true
		sc.work.MarkDirty(p)
	}
}

// RequestNewInventory supersedes any outstanding request, whose answer may already be on its way.
func (sc *InventoryScanner) RequestNewInventory(n *view.Node) {
	if n.Condition.IsReachable {
		n.Inventory.RequestID = sc.term.Random.Uint64() | 1
		n.Inventory.NextTime = sc.term.Now + InventoryTimeout
		sc.term.Output.SendCommands(n.ID, &wire.ReplicaCommands{
			Generation: uint64(sc.term.GetGeneration()), StoreId: n.Record.StoreId, InventoryId: n.Inventory.RequestID,
			// A waiting manager rebuild takes every inventory as the node's answer.
			MembershipRequested: sc.lists.IsRebuildWaiting(),
		})
	}
}
