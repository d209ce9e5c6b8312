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
	// inspectionNumber marks the answers to INSPECT orders. No configuration has it.
	inspectionNumber id.Number = 0
)

// inventory tracks the requests for a node's list of replicas. The zero value requests one at once. Inventories find
// what no record knows: garbage replicas, the replicas of dropped tables, and all tables after a manager rebuild.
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
		l.output.SendOrders(n.ID, &wire.Orders{Generation: uint64(l.getGeneration()), StoreId: n.record.StoreId, InventoryId: n.inventory.requestID})
		if budget--; budget == 0 {
			return
		}
	}
}

func (l *Leader) handleInventory(n *node, reports *wire.Reports) {
	if reports.InventoryId != n.inventory.requestID {
		return
	}
	if l.state.identity.Rebuilt {
		l.discoverTables(reports.Reports)
	}
	var dropOrders []*wire.Order
	for _, report := range reports.Reports {
		partition := id.Partition(report.Partition)
		if p := l.findPartition(partition); p != nil {
			l.checkReplica(p, member{n.ID, n.condition.store, id.Replica(report.ReplicaId)}, report)
		} else if l.droppedTables[partition.GetTable()] && !report.TableDropped {
			dropOrders = append(dropOrders, &wire.Order{Type: wire.OrderType_ORDER_TYPE_DROP, Partition: report.Partition})
		}
	}
	l.commands.runAfterCommit(func() {
		for _, order := range dropOrders {
			l.queueOrder(n, order)
		}
	})
	interval := inventoryInterval/2 + time.Duration(l.random.Int64N(int64(inventoryInterval)))
	if len(dropOrders) > 0 || l.countRebuilding() > 0 {
		interval = recheckInterval
	}
	n.inventory = inventory{nextTime: l.now + interval, isReceived: true}
}

// checkReplica compares an inventory's report with the record. The report may be old, so it only starts a check with
// the primary. A replica that the record does not name never becomes a member again, since its ID is committed before
// it is created.
func (l *Leader) checkReplica(p *partitionState, m member, report *wire.Report) {
	l.checkPromise(p, id.Number(report.Promised))
	switch {
	case len(p.voters) == 0:
		if p.table.isDiscovered {
			l.recordInventoryReport(p, m, report)
		}
	case report.Tombstone:
	case !slices.Contains(p.listMembers(), m):
		if t := l.getTask(p); !slices.Contains(t.garbage, m) {
			t.garbage, t.needsStatus = append(t.garbage, m), true
			l.markDirty(p)
		}
	case !report.Consistent:
		l.recordConsistency(p, m, false)
	case m.node == p.primary && p.pendingNumber == 0 && (!report.Settled || len(report.Followers) >= len(p.listMembers())):
		l.getTask(p).needsStatus = true
		l.markDirty(p)
	}
}

func (l *Leader) inspectReplica(p *partitionState, m member) {
	l.sendOrder(p, m, &wire.Order{Type: wire.OrderType_ORDER_TYPE_INSPECT, Number: uint64(inspectionNumber)})
}

func (l *Leader) handleInspection(p *partitionState, sender member, report *wire.Report) {
	if sender == p.learner && report.Type == wire.ReportType_REPORT_TYPE_STATUS {
		l.getTask(p).copy.applyReport(l.now, report)
	}
	for _, call := range l.calls {
		if call.inspected == p {
			call.recordInspection(sender, report)
		}
	}
}
