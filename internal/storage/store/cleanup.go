package store

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
)

const (
	// maxDeleteDelay is the age of a delete at which ContinueCleanup flushes it. Only then can a merge free its row.
	maxDeleteDelay = 20 * time.Second
	// maxCleanupCount bounds the work of one call under the shard's lock.
	maxCleanupCount = 512
)

type deletionEntry struct {
	dirtyEntry
	time time.Duration
}

// ContinueCleanup does for a quiet shard what further writes would do: it flushes old deletes and forgets dropped
// partitions. Call it every few seconds, until it returns false.
func (s *Shard) ContinueCleanup() (hasMore bool) {
	dueTime := s.db.options.GetTime() - maxDeleteDelay
	for count := 0; len(s.deletionQueue) > 0 && s.deletionQueue[0].time <= dueTime; count++ {
		if count == maxCleanupCount {
			return true
		}
		entry := s.deletionQueue[0]
		s.deletionQueue = fifo.DropPrefix(s.deletionQueue, 1)
		if entry.isCurrent() {
			s.freezePartition(entry.partition)
		}
	}
	if s.activeCount == 0 {
		s.dirtyQueue = nil
	}
	return s.removeCommittedJobs()
}

// removeCommittedJobs also removes each partition whose drop the engine has. Rows leave the cache with their jobs, so it
// must not run within an event that reads.
func (s *Shard) removeCommittedJobs() (hasMore bool) {
	s.releaseKeyFilters()
	for count := 0; len(s.jobs) > 0 && s.jobs[0].layer.Load() == nil; count++ {
		if count == maxCleanupCount {
			return true
		}
		if job := s.jobs[0]; job.table != nil {
			job.table.releaseReference()
		} else if job.extent != nil && !job.isRead {
			releaseExtentBuffer(job.extent)
		}
		p := s.jobs[0].partition
		p.jobs = fifo.DropPrefix(p.jobs, 1)
		s.jobs = fifo.DropPrefix(s.jobs, 1)
		if p.isDropped && !p.isShared && p.active == nil && len(p.jobs) == 0 {
			delete(s.partitions, p.id)
		}
	}
	return false
}
