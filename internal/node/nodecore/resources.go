package nodecore

import (
	"log/slog"
	"sync/atomic"
	"time"
)

// resources are the disk, the shards and the task queues on which the parts of a Node work.
type resources struct {
	config    Config
	driver    Driver
	directory Directory
	logger    *slog.Logger

	// Recover sets these fields.
	log      Log
	database Database
	shards   []*Shard

	// isActive is set once the disk has been checked. Until then the node answers no peer and appends nothing.
	isActive atomic.Bool
}

// GetLogBytes returns the size of the retained WAL.
func (r *resources) GetLogBytes() uint64 {
	first := r.log.GetFirst()
	return uint64(r.log.GetEnd() - first)
}

// GetWALState returns the position of the next record, and Limits.RetentionBytes. It is goroutine-safe.
func (r *resources) GetWALState() (end, retentionBytes uint64) {
	return uint64(r.log.GetEnd()), uint64(r.config.Limits.RetentionBytes)
}

// scheduleLog keeps a write to the log out of a shard.
func (r *resources) scheduleLog(writeLog func()) {
	r.driver.ScheduleTask(QueueMonitor, 0, func() error {
		writeLog()
		return nil
	})
}

// boundRewriteBytes is replica.LogSet.BoundRewriteBytes for all shards.
func (r *resources) boundRewriteBytes() (byteCount uint64) {
	for _, s := range r.shards {
		s.runAction(func() { byteCount += s.GetLogs().BoundRewriteBytes() })
	}
	return byteCount
}

// IsActive reports whether the node is admitted. Until then the driver must not tick a shard or pass it a peer's message.
func (r *resources) IsActive() bool { return r.isActive.Load() }

// GetTime returns the monotonic time of the shards and the agent.
func (r *resources) GetTime() time.Duration { return r.driver.GetTime() }
