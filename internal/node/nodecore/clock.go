package nodecore

import (
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// clockState passes the cluster's time from the WAL to the agent, and from the agent to the shards.
type clockState struct {
	// stored is the last reading in the recovered WAL, or nil.
	stored  *wire.ClusterTime
	current atomic.Pointer[clustertime.Clock]
}

func (c *clockState) replayRecord(record *wire.LogRecord) {
	if record.ClusterTime != nil {
		c.stored = record.ClusterTime
	}
}

// GetClusterClock returns the clock for the monotonic time of GetTime, which may be nil.
func (n *Node) GetClusterClock() *clustertime.Clock { return n.clock.current.Load() }

// ReadClock returns the cluster's time.
func (n *Node) ReadClock() clustertime.Reading {
	return n.GetClusterClock().Read(n.driver.GetTime(), n.driver.GetWallTime())
}

func (h agentHost) GetWallTime() id.Time { return h.driver.GetWallTime() }

func (h agentHost) SetClusterClock(clock *clustertime.Clock) {
	if previous := h.clock.current.Swap(clock); h.IsActive() && clock.HasJumpedSince(previous) {
		h.scheduleControlTask(func() error {
			h.driver.RunOnShards(AllShards, func(s *Shard) { s.Workflows.HandleTimeJump() })
			return nil
		})
	}
}

func (e replicaEnvironment) GetClusterClock() *clustertime.Clock {
	return e.shard.node.GetClusterClock()
}
