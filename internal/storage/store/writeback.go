package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

const (
	// maxPartitionDirtyBytes limits the size of one Pebble batch.
	maxPartitionDirtyBytes = 8 << 20
	// Parts of a shard's budget. Write-backs start, within the share of background work, when the size or the age of the
	// dirty data exceeds its paced part, and are forced when it exceeds its maximum. The age limit keeps eviction from
	// waiting for a write-back.
	pacedDirtyPercent, maxDirtyPercent = 35, 50
	pacedAgePercent, maxAgePercent     = 45, 85
	// The shard is congested while the jobs that Pebble lacks exceed congestedPercent, and overloaded while they exceed
	// the whole budget and minOverloadBytes.
	congestedPercent = 45
	minOverloadBytes = 4 << 20
	// The cache evicts above cachePercent. The rest of the budget is for the data that jobs hold outside the cache.
	cachePercent = 94
	// writeBackPauseFactor leaves flushes and compactions the time to keep up with the write-backs of a checkpoint.
	writeBackPauseFactor = 3
	// maxRetainingEvictions limits the segments whose referenced records one call appends again, and so its latency.
	maxRetainingEvictions = 8
)

// commitJob is one write-back of a partition. A job without a sequence is a barrier, which may start a snapshot.
type commitJob struct {
	sequence  uint64
	snapshot  *snapshotRead
	partition *partitionStore
	log       []partition.Batch
	chunk     partition.Batch
	// rows refers to the cache, where pinnedCount rows, sessionRows among them, stay until the job is complete.
	rows        []partition.Mutation
	pinnedCount int
	sessionRows []address
	progress    []byte
	dropped     bool
	size        int64
	done        chan struct{}
	// resumeTime, which is set when done closes, is the earliest time for background work that can wait.
	resumeTime time.Time
}

// WriteBack hands every earlier write to the shard's committer, so that the next DB.Flush makes it durable.
func (s *Shard) WriteBack() {
	for s.WriteBackOldest() != nil {
	}
}

// CountDirtyPartitions returns the number of WriteBackOldest calls that together have the effect of a WriteBack now.
func (s *Shard) CountDirtyPartitions() int { return len(s.dirtyQueue) }

// WriteBackOldest is WriteBack for the partition that has been dirty for the longest time. It returns nil if nothing is
// dirty. Otherwise it returns a function, to be called without the shard's lock, that waits until Pebble has the data and
// the share of background work allows the next call.
func (s *Shard) WriteBackOldest() (wait func()) {
	s.collectCompletedJobs()
	if len(s.dirtyQueue) == 0 {
		return nil
	}
	s.dirtyQueue[0].cacheSessions = false
	s.writeBackPartition(s.dirtyQueue[0])
	job := s.jobsInFlight[len(s.jobsInFlight)-1]
	return func() {
		<-job.done
		time.Sleep(writeBackPauseFactor * time.Until(job.resumeTime))
	}
}

// IsCongested reports whether Pebble is behind. The caller should then refuse new client writes.
func (s *Shard) IsCongested() bool {
	return s.uncommittedBytes.Load() > s.db.shardBudget.Load()*congestedPercent/100
}

// IsOverloaded reports whether Pebble is so far behind that the caller must accept no further entries. Writes never
// wait, so only this bounds the memory.
func (s *Shard) IsOverloaded() bool {
	uncommittedBytes := s.uncommittedBytes.Load()
	if uncommittedBytes == 0 {
		return false
	}
	// One uncommitted row keeps the cache from evicting anything that was added later.
	budget := s.db.shardBudget.Load()
	return max(uncommittedBytes, s.cache.size-budget) > max(budget, minOverloadBytes)
}

// WaitForCapacity implements partition.Store.
func (s *Shard) WaitForCapacity() {
	for {
		hasCapacity := s.makeRoom() && !s.IsCongested() && !s.IsOverloaded()
		if hasCapacity || len(s.jobsInFlight) == 0 {
			return
		}
		<-s.jobsInFlight[0].done
	}
}

// makeRoom reports whether the cache can take a row that it need not hold.
func (s *Shard) makeRoom() bool {
	s.collectCompletedJobs()
	return s.enforceBudget()
}

// enforceBudget starts write-backs and evicts, which invalidates all values that the cache has returned. It returns false
// if the cache stays above its budget until Pebble has committed a job.
func (s *Shard) enforceBudget() (isWithinBudget bool) {
	budget := s.db.shardBudget.Load()
	for s.dirtyBytes > budget*maxDirtyPercent/100 {
		s.writeBackPartition(s.dirtyQueue[0])
	}
	if s.isWriteBackDue(budget) {
		s.writeBackPartition(s.dirtyQueue[0])
	}
	for evictionCount := 0; s.cache.size > budget*cachePercent/100; evictionCount++ {
		if s.cache.isOldestPinned() {
			if len(s.jobsInFlight) == 0 {
				s.writeBackPartition(s.dirtyQueue[0])
			}
			return false
		}
		s.cache.evictOldest(evictionCount < maxRetainingEvictions)
	}
	return true
}

// isWriteBackDue spreads the write-backs of partitions that became dirty together, as all do after a checkpoint.
func (s *Shard) isWriteBackDue(budget int64) bool {
	if len(s.dirtyQueue) == 0 {
		return false
	}
	age := s.cache.appendedBytes - s.dirtyQueue[0].dirtySince
	isAbovePacedLimit := s.dirtyBytes > budget*pacedDirtyPercent/100 || age > budget*pacedAgePercent/100
	return age > budget*maxAgePercent/100 || isAbovePacedLimit && len(s.jobsInFlight) == 0 && time.Now().After(s.resumeTime)
}

func (s *Shard) writeBackPartition(p *partitionStore) {
	s.lastSequence++
	dirtyRows := p.pinned.addresses[p.pinned.inFlightCount:]
	job := &commitJob{
		sequence: s.lastSequence, partition: p, log: p.log.takeSegments(), chunk: p.chunk,
		rows: make([]partition.Mutation, 0, len(dirtyRows)), pinnedCount: len(dirtyRows),
		progress: bytes.Clone(p.progress), dropped: p.dropped, size: p.dirtyBytes, done: make(chan struct{}),
	}
	for _, at := range dirtyRows {
		job.addRow(at, s.cache.getRecord(at))
	}
	for _, deleted := range p.deletedRanges {
		p.bypassedRanges = append(p.bypassedRanges, bypassedRange{deleted, job.sequence})
	}
	p.addDirtyBytes(-int(job.size))
	p.chunk = nil
	p.deletedRanges = nil
	p.pinned.inFlightCount = len(p.pinned.addresses)
	p.dirty = false
	p.committed = job.done
	if p.hasLoggedSessions {
		p.hasLoggedSessions = false
		p.sessionsCommitted = job.done
	}
	position := slices.Index(s.dirtyQueue, p)
	s.dirtyQueue = slices.Delete(s.dirtyQueue, position, position+1)

	s.jobsInFlight = append(s.jobsInFlight, job)
	s.uncommittedBytes.Add(job.size)
	s.jobs.pushJob(job)
}

func (j *commitJob) addRow(at address, row cacheRecord) {
	row.setFlag(flagDirty, false)
	if isSessionKey(row.getKey()) {
		j.sessionRows = append(j.sessionRows, at)
	}
	switch {
	case row.hasFlag(flagRemoved):
	case row.hasFlag(flagAbsent):
		j.rows = append(j.rows, partition.Mutation{Operation: partition.OperationDelete, Key: row.getKey()})
	default:
		j.rows = append(j.rows, partition.Mutation{Operation: partition.OperationPut, Key: row.getKey(), Value: row.getValue()})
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
		s.jobsInFlight[0] = nil
		s.jobsInFlight = s.jobsInFlight[1:]
		s.resumeTime = job.resumeTime
		p := job.partition
		for len(p.bypassedRanges) > 0 && p.bypassedRanges[0].jobSequence <= job.sequence {
			p.bypassedRanges = p.bypassedRanges[1:]
		}
		p.pinned.unpinRows(job.pinnedCount, job.sessionRows)
	}
}

// runCommitter commits the shard's jobs in order, outside the caller's lock, until the store closes.
func (s *Shard) runCommitter() {
	for jobs := s.jobs.takeJobs(); len(jobs) > 0; jobs = s.jobs.takeJobs() {
		for _, job := range jobs {
			s.runJob(job)
		}
	}
}

func (s *Shard) runJob(job *commitJob) {
	start := time.Now()
	if job.snapshot != nil {
		job.snapshot.startRead()
	}
	if job.sequence != 0 {
		s.db.failOnError("commit", s.db.writePebble(job.commitBatch))
	}
	// An idle shard collects the job late, so it must not keep the data.
	job.log = nil
	job.chunk = nil
	job.rows = nil
	job.resumeTime = s.db.chargeBackground(start)
	s.uncommittedBytes.Add(-job.size)
	close(job.done)
}

func (j *commitJob) commitBatch(db *pebble.DB) error {
	writer := batchWriter{batch: db.NewBatchWithSize(int(j.size) + len(j.chunk)/64 + 256), buckets: map[string]*partition.Batch{}}
	for _, segment := range j.log {
		writer.addMutations(segment)
	}
	writer.addMutations(j.chunk)
	// Insertion into the memtable is faster in key order.
	slices.SortFunc(j.rows, func(a, b partition.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	for _, row := range j.rows {
		writer.addKey(row.Key, row.Value, row.Operation == partition.OperationDelete)
	}
	writer.mergeBuckets()
	writer.addKey(keys.MakeProgressKey(j.partition.id), j.progress, j.dropped)
	if writer.err != nil {
		return writer.err
	}
	return errors.Join(writer.batch.Commit(pebble.NoSync), writer.batch.Close())
}
