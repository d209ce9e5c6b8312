// Package store holds the applied data of all replicas of a node in one Pebble instance, behind a row cache.
//
// Pebble's own WAL is off, because the node's WAL can redo every call. A Shard coalesces the writes of a partition
// in its cache and later commits them, with the partition's progress, as one Pebble batch. Pebble flushes batches in
// commit order, so a crash loses a suffix of each partition's calls.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

const (
	// DefaultMemoryBytes is the default of Options.MemoryBytes.
	DefaultMemoryBytes = 512 << 20
	// The row caches get between these parts of the memory. Pebble's block cache and memtables get the rest.
	minRowCachePercent, maxRowCachePercent = 20, 50
	// The indexes and filters of the tables are about this fraction of their size.
	metadataDivisor = 100
)

// ErrCorrupt means that stored data is wrong although its checksums match, so that no file or range can be blamed. The
// next Open quarantines all tables and reports all keys as lost.
var ErrCorrupt = errors.New("store is corrupt")

// Options configures a DB.
type Options struct {
	// MemoryBytes limits the live bytes of all caches and write buffers. They grow on demand.
	MemoryBytes int64
	// OnFailure receives an error after which the store must not be used; errors.Is(err, ErrCorrupt) identifies
	// corruption. It can run on any goroutine and must not return or call the store. The default panics.
	OnFailure func(error)
	// OnDamage, which may be nil, runs on a goroutine of the store when Shard.GetDamage has a new result.
	OnDamage func()
	// GetBackgroundCores, which may be nil, returns the number of cores that write-backs, flushes and compactions may
	// use together, or 0 for no limit. The store exceeds it while Pebble is behind.
	GetBackgroundCores func() float64
	// IsReadOnly opens a store that only LoadProgress and ScanOffline will read. Nothing runs in the background, and
	// only the salvage of damage changes a file. Close is then allowed after a failure.
	IsReadOnly bool
	// ReadRetryTime is the time for which a read must fail to count as damage. The default is medium.DefaultRetryTime.
	ReadRetryTime time.Duration
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// FS defaults to the operating system's file system.
	FS vfs.FS
}

// DB is the store of a node. Its methods are safe for concurrent use.
type DB struct {
	directory string
	reads     wait.StallDetector
	// pebble is used only through read and write.
	pebble        *pebble.DB
	access        pebbleAccess
	damage        damageLog
	damageHandler sync.WaitGroup
	// corruptionMutex serializes markCorrupt.
	corruptionMutex sync.Mutex
	retryingFS      *retryingFS
	// waitingFS is options.FS with writes that wait while the disk is full.
	waitingFS  vfs.FS
	blockCache *pebble.Cache
	options    Options
	// shardBudget is the row cache size of each shard, in bytes.
	shardBudget atomic.Int64
	background  backgroundRateController
	isOpen      atomic.Bool
	closing     atomic.Bool
	committers  sync.WaitGroup

	mutex  sync.Mutex
	shards []*Shard
	// rowCacheBytes is the memory of all row caches. releaseReservation returns their part of blockCache.
	rowCacheBytes      int64
	releaseReservation func()
}

// Open opens or creates the store in directory. It also owns the files whose paths start with directory and a dot.
// Damaged files are salvaged or quarantined, and Shard.GetDamage returns the keys that are lost.
func Open(directory string, options Options) (*DB, error) {
	options.MemoryBytes = cmp.Or(options.MemoryBytes, DefaultMemoryBytes)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.OnFailure == nil {
		options.OnFailure = func(err error) { panic(err) }
	}
	if options.OnDamage == nil {
		options.OnDamage = func() {}
	}
	db := &DB{
		directory: filepath.Clean(directory), options: options, releaseReservation: func() {},
		blockCache: pebble.NewCache(options.MemoryBytes * (100 - minRowCachePercent) / 100),
		access:     pebbleAccess{reopened: make(chan struct{}), signal: wait.NewSignal(), suspects: map[string]error{}},
	}
	db.retryingFS = &retryingFS{
		FS: cmp.Or(options.FS, vfs.Default), retryTime: cmp.Or(options.ReadRetryTime, medium.DefaultRetryTime), reads: &db.reads,
	}
	db.options.FS = barrierHidingFS{db.retryingFS}
	db.waitingFS = db.makeWaitingFS()
	if err := db.openFiles(); err != nil {
		db.blockCache.Unref()
		if pebble.IsCorruptionError(err) {
			err = db.markCorrupt(fmt.Errorf("%w: %w", ErrCorrupt, err))
		}
		return nil, fmt.Errorf("open store %s: %w", directory, err)
	}
	db.isOpen.Store(true)
	db.damageHandler.Go(db.runDamageHandler)
	db.RebalanceMemory()
	return db, nil
}

// AreReadsStalled reports whether reads of tables have been running for longer than timeout without any of them ending.
func (db *DB) AreReadsStalled(timeout time.Duration) bool { return db.reads.IsStalled(timeout) }

// NewShard adds a shard. All shards have an equal part of the memory.
func (db *DB) NewShard() *Shard {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	shard := newShard(db)
	db.shards = append(db.shards, shard)
	db.shardBudget.Store(db.rowCacheBytes / int64(len(db.shards)))
	db.committers.Go(shard.runCommitter)
	return shard
}

// Flush makes durable everything that preceded the latest WriteBack of each shard. Call it without a shard's lock:
// it waits for I/O, and for as long as the disk is full.
func (db *DB) Flush() error {
	db.mutex.Lock()
	shards := db.shards
	db.mutex.Unlock()
	for _, shard := range shards {
		barrier := &commitJob{done: make(chan struct{})}
		shard.jobs.pushJob(barrier)
		<-barrier.done
	}
	return db.writePebble((*pebble.DB).Flush)
}

// Close stops the store without flushing it. No other call may be in progress or follow.
func (db *DB) Close() error {
	db.isOpen.Store(false)
	db.closing.Store(true)
	for _, shard := range db.shards {
		shard.jobs.closeQueue()
	}
	db.committers.Wait()
	db.access.signal.Notify()
	db.damageHandler.Wait()
	db.releaseReservation()
	defer db.blockCache.Unref()
	if db.pebble == nil {
		return nil // A reopening has failed.
	}
	return db.pebble.Close()
}

// RebalanceMemory moves memory from the row caches to the block cache as the tables grow, because a read that also
// misses an index costs twice as much. It returns the size of Pebble's files. It takes Pebble's mutex, so it is not for a
// hot path.
func (db *DB) RebalanceMemory() (diskBytes uint64) {
	diskBytes = db.getMetrics().DiskSpaceUsage()
	minBytes := db.options.MemoryBytes * minRowCachePercent / 100
	maxBytes := db.options.MemoryBytes * maxRowCachePercent / 100
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.rowCacheBytes = max(maxBytes-int64(diskBytes/metadataDivisor), minBytes)
	db.shardBudget.Store(db.rowCacheBytes / int64(max(len(db.shards), 1)))
	db.releaseReservation()
	db.releaseReservation = db.blockCache.Reserve(int(db.rowCacheBytes - minBytes))
	return diskBytes
}

// failOnError passes a non-nil err to OnFailure, and does not return in that case.
func (db *DB) failOnError(operation string, err error) {
	if err == nil {
		return
	}
	if pebble.IsCorruptionError(err) && !errors.Is(err, ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if errors.Is(err, ErrCorrupt) {
		err = db.markCorrupt(err)
	}
	err = fmt.Errorf("store: %s: %w", operation, err)
	db.options.OnFailure(err)
	panic(err)
}
