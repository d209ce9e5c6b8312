package manager

import (
	"slices"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxOrderCount bounds the orders in one message.
	maxOrderCount = 2048
	// maxBatchDelay bounds the time for which orders wait for those of the partitions that are still to be reconciled.
	maxBatchDelay = 50 * time.Millisecond
	// While busyAttemptCount reconfigurations are in flight, an order that no client waits for is delayed by up to
	// maxLazyDelay, unless another message to its node can carry it.
	busyAttemptCount = 64
	maxLazyDelay     = 400 * time.Millisecond
)

// orderQueue lists the nodes that have orders. In a large failover the packets of the leader's machine are the
// bottleneck, so each node should get few messages (journal/real-machine-scale.md).
type orderQueue struct{ urgent, lazy nodeBatch }

type nodeBatch struct {
	nodes []*node
	// startTime is when the first of nodes was added.
	startTime time.Duration
}

func (b *nodeBatch) addNode(now time.Duration, n *node) {
	if len(b.nodes) == 0 {
		b.startTime = now
	}
	b.nodes = append(b.nodes, n)
}

// sendOrder addresses order to the replica m of p. An order for a retired store is dropped.
func (l *Leader) sendOrder(p *partitionState, m member, order *wire.Order) {
	if n := l.addressOrder(p, m, order); n != nil {
		l.queueOrder(n, order)
	}
}

// sendLazyOrder is sendOrder for an order that no client waits for.
func (l *Leader) sendLazyOrder(p *partitionState, m member, order *wire.Order) {
	if n := l.addressOrder(p, m, order); n != nil {
		if len(n.orders) == 0 {
			l.orders.lazy.addNode(l.now, n)
		}
		n.orders = append(n.orders, order)
	}
}

// addressOrder returns the node of m, or nil if its store is retired.
func (l *Leader) addressOrder(p *partitionState, m member, order *wire.Order) *node {
	order.Partition, order.ReplicaId = uint64(p.id), uint64(m.replica)
	if n := l.getNode(m.node); n.holdsStore(m.store) {
		return n
	}
	return nil
}

func (l *Leader) queueOrder(n *node, order *wire.Order) {
	if !n.hasUrgentOrder {
		l.orders.urgent.addNode(l.now, n)
	}
	n.orders, n.hasUrgentOrder = append(n.orders, order), true
}

// sendOrders needs no deadline of its own: Flush runs at once while partitions are dirty, and at every tick.
func (l *Leader) sendOrders() {
	if len(l.dirty) > 0 && l.now < l.orders.urgent.startTime+maxBatchDelay {
		return
	}
	l.sendBatch(&l.orders.urgent)
	if l.CountAttempts() < busyAttemptCount || l.now >= l.orders.lazy.startTime+maxLazyDelay {
		l.sendBatch(&l.orders.lazy)
	}
}

func (l *Leader) sendBatch(batch *nodeBatch) {
	for _, n := range batch.nodes {
		for orders := range slices.Chunk(n.orders, maxOrderCount) {
			l.output.SendOrders(n.ID, &wire.Orders{Generation: uint64(l.getGeneration()), StoreId: n.record.StoreId, Orders: orders})
		}
		n.orders, n.hasUrgentOrder = nil, false
	}
	batch.nodes = batch.nodes[:0]
}
