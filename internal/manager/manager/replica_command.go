package manager

import (
	"slices"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxCommandCount bounds the commands in one message.
	maxCommandCount = 2048
	// maxBatchDelay bounds the time for which commands wait for those of the partitions that are still to be reconciled.
	maxBatchDelay = 50 * time.Millisecond
	// While busyAttemptCount reconfigurations are in flight, a command that no client waits for is delayed by up to
	// maxLazyDelay, unless another message to its node can carry it.
	busyAttemptCount = 64
	maxLazyDelay     = 400 * time.Millisecond
)

// commandQueue lists the nodes that have commands. In a large failover the packets of the leader's machine are the
// bottleneck, so each node should get few messages (journal/real-machine-scale.md).
type commandQueue struct{ urgent, lazy nodeBatch }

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

// sendCommand addresses command to the replica m of p. A command for a quarantined store is dropped.
func (l *Leader) sendCommand(p *partitionState, m replicaMember, command *wire.ReplicaCommand) {
	if n := l.addressCommand(p, m, command); n != nil {
		l.queueCommand(n, command)
	}
}

// sendLazyCommand is sendCommand for a command that no client waits for.
func (l *Leader) sendLazyCommand(p *partitionState, m replicaMember, command *wire.ReplicaCommand) {
	if n := l.addressCommand(p, m, command); n != nil {
		if len(n.replicaCommands) == 0 {
			l.replicaCommands.lazy.addNode(l.now, n)
		}
		n.replicaCommands = append(n.replicaCommands, command)
	}
}

// addressCommand returns the node of m, or nil if its store is quarantined.
func (l *Leader) addressCommand(p *partitionState, m replicaMember, command *wire.ReplicaCommand) *node {
	command.Partition = uint64(p.id)
	command.ReplicaId = uint64(m.replica)
	if n := l.getNode(m.node); n.holdsStore(m.store) {
		return n
	}
	return nil
}

func (l *Leader) queueCommand(n *node, command *wire.ReplicaCommand) {
	if !n.hasUrgentCommand {
		l.replicaCommands.urgent.addNode(l.now, n)
	}
	n.replicaCommands = append(n.replicaCommands, command)
	n.hasUrgentCommand = true
}

// sendCommands needs no deadline of its own: Flush runs at once while partitions are dirty, and at every tick.
func (l *Leader) sendCommands(attemptCount int, encodeTime func() *wire.ClusterTime) {
	if len(l.dirty) > 0 && l.now < l.replicaCommands.urgent.startTime+maxBatchDelay {
		return
	}
	l.sendBatch(&l.replicaCommands.urgent, encodeTime)
	if attemptCount < busyAttemptCount || l.now >= l.replicaCommands.lazy.startTime+maxLazyDelay {
		l.sendBatch(&l.replicaCommands.lazy, encodeTime)
	}
}

func (l *Leader) sendBatch(batch *nodeBatch, encodeTime func() *wire.ClusterTime) {
	for _, n := range batch.nodes {
		for replicaCommands := range slices.Chunk(n.replicaCommands, maxCommandCount) {
			l.output.SendCommands(n.ID, &wire.ReplicaCommands{
				Generation: uint64(l.getGeneration()), StoreId: n.record.StoreId, ReplicaCommands: replicaCommands,
				ClusterTime: encodeTime(),
			})
		}
		n.replicaCommands = nil
		n.hasUrgentCommand = false
	}
	batch.nodes = batch.nodes[:0]
}
