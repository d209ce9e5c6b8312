// Package store holds the applied data of all replicas of a node: write buffers and row caches above an engine.Engine.
//
// A write goes to its partition's memtable. When a shard's write buffer is full, or for a checkpoint, a memtable is
// frozen into a layer and queued. One committer at a time hands the layers to the engine, each with the progress that it
// ends at, and a checkpoint then syncs the engine. The node's WAL can redo everything since.
//
// The invariants:
//  1. No method of a Shard waits for the disk, unless it says so.
//  2. A partition's layers are committed in order and atomically, so a crash loses a suffix of its calls.
//  3. A layer is readable until the engine has it. A read takes the layers first and the engine's cursors later, so it
//     can see a row twice but cannot miss one.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/rowcache"
)

const (
	// DefaultMemoryBytes is the default of Options.MemoryBytes.
	DefaultMemoryBytes = 512 << 20
	// minShardPercent of the memory stays with the write buffers and row caches, however large the engine's indexes are.
	minShardPercent = 25
)

// ErrCorrupt is engine.ErrCorrupt.
var ErrCorrupt = engine.ErrCorrupt

// Options configures a DB.
type Options struct {
	// Options is passed to the engine. Its zero fields get defaults, and Open sets Damage. MemoryBytes limits the live bytes of
	// all caches, write buffers and indexes. OnFailure also receives the DB's own errors; it can run on any goroutine, must
	// not call the store, and panics by default.
	//
	// If OnWork is set, the DB starts no goroutine. The caller then answers OnWork by calling RunBackgroundStep.
	engine.Options
	// GetTime, which is monotonic, and Sleep default to the real clock.
	GetTime func() time.Duration
	Sleep   func(time.Duration)
	// OnDiskFull, if not nil, is called when a write has lacked space. It can run on any goroutine.
	OnDiskFull func()
}

// DB is the store of a node. Its methods are safe for concurrent use.
type DB struct {
	options Options
	engine  engine.Engine
	damage  engine.DamageLog
	queue   commitQueue
	// signalCommit follows the queueing of a job.
	signalCommit func()
	workers      workerSet
	// shardBudget is the memory of each shard, in bytes.
	shardBudget     atomic.Int64
	isShortOfMemory atomic.Bool
	// chunkBytes is the size of the chunks that the engine does not have yet.
	chunkBytes atomic.Int64
	// erasingLayerCount is the number of memtables and chunks, not yet in the engine, whose deletions need an erasure.
	erasingLayerCount atomic.Int64

	mutex  sync.Mutex
	shards []*Shard
	// totalBudget is the memory of all shards.
	totalBudget int64
}

// Open opens the store on the engine that openEngine returns. Shard.GetDamage returns the keys that are lost.
func Open(options Options, openEngine func(engine.Options) (engine.Engine, error)) (*DB, error) {
	db := &DB{options: options.withDefaults(), workers: makeWorkerSet()}
	db.queue.seen = map[id.Partition]bool{}
	db.options.Damage = &db.damage
	db.signalCommit = options.OnWork
	if options.OnWork == nil {
		db.signalCommit, db.options.OnWork = db.workers.commitSignal.Notify, db.workers.maintenanceSignal.Notify
	}
	var err error
	if db.engine, err = openEngine(db.options.Options); err != nil {
		return nil, err
	}
	db.RebalanceMemory()
	if options.OnWork == nil && !options.IsReadOnly {
		db.startWorkers()
	}
	return db, nil
}

func (o Options) withDefaults() Options {
	o.MemoryBytes = cmp.Or(o.MemoryBytes, DefaultMemoryBytes)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	if o.OnFailure == nil {
		o.OnFailure = func(err error) { panic(err) }
	}
	if o.OnDamage == nil {
		o.OnDamage = func() {}
	}
	if o.GetBackgroundCores == nil {
		o.GetBackgroundCores = func() float64 { return 0 }
	}
	if o.GetTime == nil {
		origin := time.Now()
		o.GetTime = func() time.Duration { return time.Since(origin) }
	}
	if o.Sleep == nil {
		o.Sleep = wait.Pause
	}
	return o
}

// AreReadsStalled reports whether disk reads have been running for longer than timeout without any of them ending.
func (db *DB) AreReadsStalled(timeout time.Duration) bool { return db.engine.AreReadsStalled(timeout) }

// ListExpiringPartitions is the method of engine.Engine.
func (db *DB) ListExpiringPartitions(expiryTime id.Time) []id.Partition {
	return db.engine.ListExpiringPartitions(expiryTime)
}

// NewShard adds a shard. All shards have an equal part of the memory.
func (db *DB) NewShard() *Shard {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	shard := &Shard{db: db, cache: rowcache.MakeCache(db.options.Arena), partitions: map[id.Partition]*partitionStore{}}
	db.shards = append(db.shards, shard)
	db.shardBudget.Store(db.totalBudget / int64(len(db.shards)))
	return shard
}

// Flush makes durable everything that preceded the latest WriteBack of each shard. Call it without a shard's lock:
// it waits for I/O, and for as long as the disk is full.
func (db *DB) Flush() error {
	for {
		err := db.TryFlush()
		if !errors.Is(err, engine.ErrDiskFull) {
			return err
		}
		db.options.Sleep(diskFullRetryDelay)
	}
}

// TryFlush is Flush, except that it fails with engine.ErrDiskFull instead of waiting for space.
func (db *DB) TryFlush() error {
	if !db.commitQueuedJobs() {
		return engine.ErrDiskFull
	}
	return db.reportDiskFull(db.engine.Sync())
}

// reportDiskFull returns err.
func (db *DB) reportDiskFull(err error) error {
	if errors.Is(err, engine.ErrDiskFull) && db.options.OnDiskFull != nil {
		db.options.OnDiskFull()
	}
	return err
}

// Close stops the store without flushing it. No other call may be in progress or follow.
func (db *DB) Close() error {
	db.workers.stopWorkers()
	return db.engine.Close()
}

// RebalanceMemory gives the shards the memory that the engine does not need, and returns the size of the engine's files.
// It is not for a hot path.
func (db *DB) RebalanceMemory() (diskBytes uint64) {
	usage := db.engine.MeasureUsage()
	db.mutex.Lock()
	defer db.mutex.Unlock()
	minBudget := db.options.MemoryBytes * minShardPercent / 100
	budget := max(db.options.MemoryBytes-usage.MemoryBytes, minBudget)
	if budget == minBudget && db.totalBudget != minBudget {
		db.options.Logger.Warn("the indexes leave too little memory for the caches; raise --memory",
			"engine_bytes", usage.MemoryBytes, "store_bytes", db.options.MemoryBytes)
	}
	db.totalBudget = budget
	db.isShortOfMemory.Store(budget == minBudget)
	db.shardBudget.Store(db.totalBudget / int64(max(len(db.shards), 1)))
	return usage.DiskBytes
}

// GetBufferBudget returns the memory of all write buffers and row caches, in bytes.
func (db *DB) GetBufferBudget() int64 {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	return db.totalBudget
}

// failOnError passes a non-nil err to OnFailure, and does not return in that case.
func (db *DB) failOnError(operation string, err error) {
	if err != nil {
		err = fmt.Errorf("store: %s: %w", operation, err)
		db.options.OnFailure(err)
		panic(err)
	}
}

// IsShortOfMemory reports whether the engine leaves the shards only their minimum. It does not block.
func (db *DB) IsShortOfMemory() bool { return db.isShortOfMemory.Load() }
