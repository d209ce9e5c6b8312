package nodecore

import (
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/invariants"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
)

// Shard is a shard.Shard with its share of the node. The driver serializes its events: it calls BeginEvents, then any
// number of handlers, then FinishEvents.
type Shard struct {
	*shard.Shard
	node             *Node
	index            int
	store            ShardStore
	output           ShardOutput
	checksInvariants bool
	// writtenEnd is the end of the shard's latest WAL record.
	writtenEnd atomic.Uint64
	// announcedDurable is the latest durable position that the shard was sent. It belongs to the caller of FinishSync.
	announcedDurable id.Position
	latencies        latencyCounters
}

func (n *Node) newShard(index int) *Shard {
	s := &Shard{node: n, index: index, store: n.database.NewShardStore(), checksInvariants: n.config.ChecksInvariants || invariants.Enabled}
	config := shard.Config{
		Host: replica.Config{
			Node: n.id, StoreID: n.storeID, Environment: replicaEnvironment{s}, Store: s.store, DamageLog: s.store,
			ChunkBytes: n.config.Limits.ChunkBytes, MaxChunkBytes: n.config.Limits.MaxChunkBytes,
			EncoderPool: &n.encoderPool, MaxLagBytes: n.config.Limits.RetentionBytes / 2,
			MaxCatchUpBytes: n.config.Limits.MaxCatchUpBytes,
			LoadBytes:       n.config.Limits.LoadBytes / n.config.ShardCount,
			UnappliedBytes:  n.config.Limits.ShardUnappliedBytes,
		},
		Workflows: workflowcore.Config{ShardIndex: uint8(index)},
	}
	s.output = n.driver.AttachShard(s, &config)
	s.Shard = shard.New(config)
	return s
}

// GetIndex returns the shard's index in its node.
func (s *Shard) GetIndex() int { return s.index }

// BeginEvents sets the monotonic time and the wall-clock time of the following events.
func (s *Shard) BeginEvents(now time.Duration, wallTime id.Time) { s.SetTime(now, wallTime) }

// FinishEvents sends the messages that the events have caused. It returns the monotonic time of the next Tick, or 0.
func (s *Shard) FinishEvents() (deadline time.Duration) {
	s.Flush()
	if s.checksInvariants {
		s.AssertInvariants()
	}
	if s.NeedsCopyFlush() {
		s.node.copyFlusher.requestCopyFlush()
	}
	if s.NeedsCheckpoint() {
		s.node.checkpoints.requestCheckpoint()
	}
	deadline = s.GetDeadline()
	if deadline == 0 || !s.node.IsActive() {
		return 0
	}
	return deadline
}

func (s *Shard) runAction(action func()) {
	s.node.driver.RunOnShards(1<<s.index, func(*Shard) { action() })
}
