package view

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxCommandCount bounds the commands in one message.
	maxCommandCount = 2048
	// maxBatchDelay bounds the time for which commands wait for those of the partitions that are still to be
	// reconciled.
	maxBatchDelay = 50 * time.Millisecond
	// While busyAttemptCount reconfigurations are in flight, a command that no client waits for is delayed by up to
	// maxLazyDelay, unless another message to its node can carry it.
	busyAttemptCount = 64
	maxLazyDelay     = 400 * time.Millisecond
)

// InspectionNumber marks the answers to INSPECT commands. No configuration has it.
const InspectionNumber id.ConfigurationNumber = 0

// Sender batches the commands for replicas. In a large failover the packets of the leader's machine are the
// bottleneck, so each node should get few messages (journal/real-machine-scale.md).
type Sender struct {
	term  *Term
	work  *WorkQueue
	nodes *NodeSet

	urgent, lazy nodeBatch
}

func NewSender(term *Term, work *WorkQueue, nodeSet *NodeSet) *Sender {
	return &Sender{term: term, work: work, nodes: nodeSet}
}

type nodeBatch struct {
	nodes []*Node
	// startTime is when the first of nodes was added.
	startTime time.Duration
}

func (b *nodeBatch) addNode(now time.Duration, n *Node) {
	if len(b.nodes) == 0 {
		b.startTime = now
	}
	b.nodes = append(b.nodes, n)
}

// SendCommand addresses command to the replica m of p. A command for a quarantined store is dropped.
func (sd *Sender) SendCommand(p *Partition, m state.Member, command *wire.ReplicaCommand) {
	if n := sd.addressCommand(p, m, command); n != nil {
		sd.QueueCommand(n, command)
	}
}

// SendLazyCommand is SendCommand for a command that no client waits for.
func (sd *Sender) SendLazyCommand(p *Partition, m state.Member, command *wire.ReplicaCommand) {
	if n := sd.addressCommand(p, m, command); n != nil {
		if len(n.ReplicaCommands) == 0 {
			sd.lazy.addNode(sd.term.Now, n)
		}
		n.ReplicaCommands = append(n.ReplicaCommands, command)
	}
}

// addressCommand returns the node of m, or nil if its store is quarantined.
func (sd *Sender) addressCommand(p *Partition, m state.Member, command *wire.ReplicaCommand) *Node {
	command.Partition = uint64(p.ID)
	command.ReplicaId = uint64(m.Replica)
	if n := sd.nodes.GetNode(m.Node); n.HoldsStore(m.Store) {
		return n
	}
	return nil
}

func (sd *Sender) QueueCommand(n *Node, command *wire.ReplicaCommand) {
	if !n.hasUrgentCommand {
		sd.urgent.addNode(sd.term.Now, n)
	}
	n.ReplicaCommands = append(n.ReplicaCommands, command)
	n.hasUrgentCommand = true
}

// SendCommands needs no deadline of its own: Flush runs at once while partitions are dirty, and at every tick.
func (sd *Sender) SendCommands(attemptCount int, encodeTime func() *wire.ClusterTime) {
	if len(sd.work.Dirty) > 0 && sd.term.Now < sd.urgent.startTime+maxBatchDelay {
		return
	}
	sd.sendBatch(&sd.urgent, encodeTime)
	if attemptCount < busyAttemptCount || sd.term.Now >= sd.lazy.startTime+maxLazyDelay {
		sd.sendBatch(&sd.lazy, encodeTime)
	}
}

func (sd *Sender) sendBatch(batch *nodeBatch, encodeTime func() *wire.ClusterTime) {
	for _, n := range batch.nodes {
		for replicaCommands := range slices.Chunk(n.ReplicaCommands, maxCommandCount) {
			sd.term.Output.SendCommands(n.ID, &wire.ReplicaCommands{
				Generation: uint64(sd.term.GetGeneration()), StoreId: n.Record.StoreId,
				ReplicaCommands: replicaCommands,
				ClusterTime:     encodeTime(),
			})
		}
		n.ReplicaCommands = nil
		n.hasUrgentCommand = false
	}
	batch.nodes = batch.nodes[:0]
}

func (sd *Sender) InspectReplica(p *Partition, m state.Member) {
	sd.SendCommand(p, m, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_INSPECT, Number: uint64(InspectionNumber)})
}
