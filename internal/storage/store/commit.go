package store

import (
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

const (
	// maxBatchBytes ends a batch of commits, whose layers all stay in memory until its end.
	maxBatchBytes      = 1 << 20
	diskFullRetryDelay = 500 * time.Millisecond
)

// commitJob is the commit of one layer, or the point in a partition's commits at which a snapshot must be open or a pin taken.
type commitJob struct {
	// change lacks its rows and deletions, which are in layer.
	change engine.Change
	// layer is nil once the engine has it.
	layer atomic.Pointer[layer]
	// table is the layer's memtable, and replaced the ranges of its chunk. They outlast the commit, which another goroutine
	// can finish between two calls of Get in one event.
	table    *memtable
	replaced keys.RangeSet
	// extent is that of a fetched chunk, whose memory is released with the job. That of a restore belongs to a log entry.
	extent []byte
	// isRead is true if a read outside the shard has taken the layer, whose extent may then be in use at any later time.
	isRead    bool
	partition *partitionStore
	sizeBytes int64
	snapshot  *snapshotRead
	pin       *rowPin
	// isFetched is true for a chunk that HasChunkBacklog limits. Admission control limits all other jobs.
	isFetched bool
	// needsErasure is true if DB.erasingLayerCount includes the layer.
	needsErasure bool
	// sequence orders the jobs of all shards.
	sequence uint64
}

// commitQueue never blocks a shard: admission control bounds the size of its jobs.
type commitQueue struct {
	// commitMutex is held by whoever takes jobs and commits them.
	commitMutex sync.Mutex
	seen        map[id.Partition]bool

	mutex        sync.Mutex
	jobs         []*commitJob
	lastSequence uint64
}

func (s *Shard) submitLayer(p *partitionStore, submitted *layer, sizeBytes, dataBytes int64) {
	job := &commitJob{table: submitted.table, replaced: submitted.deleted, partition: p, sizeBytes: sizeBytes, change: engine.Change{
		Partition: p.id, ByteCount: int(dataBytes), Progress: append([]byte{}, p.progress...),
		IsDropped: p.isDropped, IsChunk: submitted.table == nil, IsCopying: p.isCopying,
	}}
	job.isFetched = job.change.IsChunk && !p.isRestoring
	if job.isFetched {
		job.extent = submitted.extent
	}
	job.needsErasure, p.needsErasure = p.needsErasure, false
	job.layer.Store(submitted)
	p.jobs = append(p.jobs, job)
	s.jobs = append(s.jobs, job)
	job.getBacklog().Add(sizeBytes)
	s.db.pushJob(job)
}

func (db *DB) pushJob(job *commitJob) {
	queue := &db.queue
	queue.mutex.Lock()
	queue.lastSequence++
	job.sequence = queue.lastSequence
	queue.jobs = append(queue.jobs, job)
	queue.mutex.Unlock()
	db.signalCommit()
}

// commitQueuedJobs commits the jobs that were queued before the call. It returns false if the disk is too full for that.
func (db *DB) commitQueuedJobs() (isDone bool) {
	queue := &db.queue
	queue.mutex.Lock()
	lastSequence := queue.lastSequence
	queue.mutex.Unlock()
	for {
		hasCommitted, err := db.commitBatch(lastSequence)
		if errors.Is(db.reportDiskFull(err), engine.ErrDiskFull) {
			return false
		}
		db.failOnError("commit", err)
		if !hasCommitted {
			return true
		}
	}
}

// commitBatch returns false if no job up to lastSequence is left.
func (db *DB) commitBatch(lastSequence uint64) (hasCommitted bool, err error) {
	queue := &db.queue
	queue.commitMutex.Lock()
	defer queue.commitMutex.Unlock()
	// Only the holder of commitMutex changes the jobs that are in the queue already.
	queue.mutex.Lock()
	queued := queue.jobs
	queue.mutex.Unlock()
	if len(queued) == 0 || queued[0].sequence > lastSequence {
		return false, nil
	}
	var batch []*commitJob
	var batchBytes int64
	for _, job := range queued {
		if queue.seen[job.change.Partition] || batchBytes >= maxBatchBytes {
			break
		}
		queue.seen[job.change.Partition] = true
		batch = append(batch, job)
		batchBytes += job.sizeBytes
	}
	clear(queue.seen)
	if err := db.commitJobs(batch); err != nil {
		if errors.Is(err, engine.ErrDiskFull) {
			db.failOnError("commit", db.commitDrops(queued))
		}
		return false, err
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.jobs = fifo.DropPrefix(queue.jobs, len(batch))
	return true, nil
}

// commitJobs takes at most one job of each partition, and skips those that are done.
func (db *DB) commitJobs(jobs []*commitJob) error {
	changes := make([]engine.Change, 0, len(jobs))
	for _, job := range jobs {
		if job.snapshot != nil {
			job.snapshot.openCursors()
		} else if job.pin != nil {
			job.pin.pinRows(db.engine, job.change.Partition)
		} else if pending := job.layer.Load(); pending != nil {
			change := job.change
			change.Deleted, change.Rows, change.Extent = pending.deleted, db.iterateInSteps(pending), pending.extent
			if pending.source != nil {
				change.Clone = &engine.Clone{Source: pending.source.rows, Ranges: pending.cloned}
			}
			changes = append(changes, change)
		}
	}
	if len(changes) == 0 {
		return nil
	}
	if err := db.engine.Commit(changes); err != nil {
		return err
	}
	for _, job := range jobs {
		job.releaseLayer()
	}
	return nil
}

// iterateInSteps yields the rows of pending, and leaves the core to requests between them while no commit is urgent.
func (db *DB) iterateInSteps(pending *layer) iter.Seq[partition.Mutation] {
	return func(yield func(partition.Mutation) bool) {
		for index := range pending.sortRows() {
			if db.options.AwaitCore != nil && (index+1)%engine.RowsPerStep == 0 && !db.hasUrgentCommit() {
				db.options.AwaitCore()
			}
			if !yield(pending.getRow(index)) {
				return
			}
		}
	}
}

func (db *DB) hasUrgentCommit() bool {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	return db.chunkBytes.Load() > 0 || slices.ContainsFunc(db.shards, func(s *Shard) bool {
		return s.uncommittedBytes.Load() > db.shardBudget.Load()*urgentPercent/100
	})
}

func (j *commitJob) releaseLayer() {
	if released := j.layer.Swap(nil); released != nil {
		if released.source != nil {
			released.source.Release()
		}
		j.getBacklog().Add(-j.sizeBytes)
		if j.needsErasure {
			j.partition.shard.db.erasingLayerCount.Add(-1)
		}
	}
}

// getBacklog returns the counter of the job's size. Chunks have their own, so that a copy causes no refusal of a write.
func (j *commitJob) getBacklog() *atomic.Int64 {
	if j.isFetched {
		return &j.partition.shard.db.chunkBytes
	}
	return &j.partition.shard.uncommittedBytes
}

// commitDrops lets the removal of a partition free space although earlier jobs do not fit on the disk. It supersedes the
// earlier jobs of its own partition.
func (db *DB) commitDrops(queued []*commitJob) error {
	for index, drop := range queued {
		if !drop.change.IsDropped || drop.layer.Load() == nil {
			continue
		}
		earlier := slices.DeleteFunc(slices.Clone(queued[:index]), func(job *commitJob) bool { return job.change.Partition != drop.change.Partition })
		if slices.ContainsFunc(earlier, func(job *commitJob) bool { return job.pin.isPending() }) {
			continue // A clone needs the earlier layers.
		}
		for _, job := range earlier {
			if job.snapshot != nil {
				job.snapshot.openCursors()
			}
		}
		if err := db.commitJobs(queued[index : index+1]); errors.Is(err, engine.ErrDiskFull) {
			return nil
		} else if err != nil {
			return err
		}
		for _, job := range earlier {
			job.releaseLayer()
		}
	}
	return nil
}
