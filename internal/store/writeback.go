package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/id"
	"github.com/dilworth-freight/keelson/internal/partition"
)

const (
	// maxPartitionDirtyBytes limits the size of one Pebble batch.
	maxPartitionDirtyBytes = 8 << 20
	maxJobsInFlight        = 1024
	// Parts of a shard's budget. Dirty data beyond its part is written back. A write waits while the jobs in flight
	// exceed theirs.
	dirtyPercent    = 60
	inFlightPercent = 75
	// overloadPercent is the part of the budget for jobs in flight above which the shard reports overload.
	overloadPercent = 60
)

// commitJob is one write-back of a partition. A job without a sequence is a barrier.
type commitJob struct {
	sequence   uint64
	partition  id.Partition
	log, chunk partition.Batch
	rows       []row
	progress   []byte
	dropped    bool
	size       int64
	// deletedRows leave the cache when the job is complete, so that scans do not have to skip them.
	deletedRows []rowIndex
	done        chan struct{}
}

// WriteBack hands every earlier write to the shard's committer, so that the next DB.Flush makes it durable.
func (s *Shard) WriteBack() {
	for s.WriteBackOldest() != nil {
	}
}

// CountDirtyPartitions returns the number of WriteBackOldest calls that together have the effect of a WriteBack now.
func (s *Shard) CountDirtyPartitions() int { return len(s.dirtyQueue) }

// WriteBackOldest is WriteBack for the partition that has been dirty for the longest time. It returns a channel that is
// closed when Pebble has the data, or nil if nothing is dirty.
func (s *Shard) WriteBackOldest() <-chan struct{} {
	s.collectCompletedJobs()
	if len(s.dirtyQueue) == 0 {
		return nil
	}
	s.dirtyQueue[0].cacheSessions = false
	s.writeBackPartition(s.dirtyQueue[0])
	return s.jobsInFlight[len(s.jobsInFlight)-1].done
}

// IsOverloaded reports whether Pebble is so far behind that further writes could block. The caller should then
// refuse new client writes.
func (s *Shard) IsOverloaded() bool {
	s.collectCompletedJobs()
	return s.bytesInFlight > s.db.shardBudget.Load()*overloadPercent/100
}

// getCacheBudget leaves room for the data that jobs hold outside the cache.
func (s *Shard) getCacheBudget() int64 { return s.db.shardBudget.Load() * 7 / 8 }

func (s *Shard) enforceBudget() {
	budget := s.db.shardBudget.Load()
	for s.dirtyBytes > budget*dirtyPercent/100 {
		s.writeBackPartition(s.dirtyQueue[0])
	}
	for s.bytesInFlight > budget*inFlightPercent/100 || s.bytesInFlight+s.dirtyBytes > budget {
		s.waitForJob(s.jobsInFlight[0].sequence)
	}
	s.cache.evictRows(s.getCacheBudget())
}

func (s *Shard) writeBackPartition(state *partitionState) {
	s.lastSequence++
	job := &commitJob{
		sequence:  s.lastSequence,
		partition: state.id,
		log:       state.log,
		chunk:     state.chunk,
		rows:      make([]row, len(state.dirtyRows)),
		progress:  bytes.Clone(state.progress),
		dropped:   state.dropped,
		size:      state.dirtyBytes,
		done:      make(chan struct{}),
	}
	for position, index := range state.dirtyRows {
		written := s.cache.getRow(index)
		written.dirty, written.jobSequence = false, job.sequence
		job.rows[position] = *written
		if written.absent {
			job.deletedRows = append(job.deletedRows, index)
		}
	}
	for _, deleted := range state.deletedRanges {
		s.bypassedRanges = append(s.bypassedRanges, bypassedRange{deleted, job.sequence})
	}
	s.addDirtyBytes(state, -job.size)
	state.log, state.chunk, state.dirtyRows, state.deletedRanges = nil, nil, state.dirtyRows[:0], nil
	state.dirty, state.jobSequence = false, job.sequence
	position := slices.Index(s.dirtyQueue, state)
	s.dirtyQueue = slices.Delete(s.dirtyQueue, position, position+1)

	s.jobsInFlight = append(s.jobsInFlight, job)
	s.bytesInFlight += job.size
	s.jobs <- job
}

// waitForJob returns when the job with the given sequence and all earlier ones are in Pebble.
func (s *Shard) waitForJob(sequence uint64) {
	for s.cache.completedSequence < sequence {
		<-s.jobsInFlight[0].done
		s.collectCompletedJobs()
	}
}

func (s *Shard) collectCompletedJobs() {
	for len(s.jobsInFlight) > 0 {
		job := s.jobsInFlight[0]
		select {
		case <-job.done:
		default:
			return
		}
		s.jobsInFlight[0], s.jobsInFlight = nil, s.jobsInFlight[1:]
		s.bytesInFlight -= job.size
		s.cache.completedSequence = job.sequence
		for len(s.bypassedRanges) > 0 && s.bypassedRanges[0].jobSequence <= job.sequence {
			s.bypassedRanges = s.bypassedRanges[1:]
		}
		for _, index := range job.deletedRows {
			if deleted := s.cache.getRow(index); deleted.jobSequence == job.sequence && !deleted.dirty {
				s.cache.removeRow(index)
			}
		}
		if state := s.partitions[job.partition]; state.jobSequence == job.sequence && !state.dirty && !state.cacheSessions {
			delete(s.partitions, job.partition)
		}
	}
}

// runCommitter commits the shard's jobs in order, outside the caller's lock, until the store closes.
func (s *Shard) runCommitter() {
	for job := range s.jobs {
		if job.sequence != 0 {
			s.db.failOnError("commit", job.commitBatch(s.db.pebble))
		}
		// An idle shard collects the job late, so it must not keep the data.
		job.log, job.chunk, job.rows = nil, nil, nil
		close(job.done)
	}
}

func (j *commitJob) commitBatch(db *pebble.DB) error {
	writer := batchWriter{batch: db.NewBatchWithSize(int(j.size) + len(j.chunk)/64 + 256), buckets: map[string]*partition.Batch{}}
	writer.addMutations(j.log)
	writer.addMutations(j.chunk)
	// Insertion into the memtable is faster in key order.
	slices.SortFunc(j.rows, func(a, b row) int { return bytes.Compare(a.getKey(), b.getKey()) })
	for index := range j.rows {
		writer.addKey(j.rows[index].getKey(), j.rows[index].getValue(), j.rows[index].absent)
	}
	writer.mergeBuckets()
	if writer.addKey(makeProgressKey(j.partition), j.progress, j.dropped); writer.err != nil {
		return writer.err
	}
	return errors.Join(writer.batch.Commit(pebble.NoSync), writer.batch.Close())
}
