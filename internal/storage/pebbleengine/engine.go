// Package pebbleengine is the storage engine of formats 1 and 2: one Pebble instance for all partitions.
//
// Pebble's own WAL is off, because the node's WAL can redo every change. Each change is one batch, and Pebble flushes
// batches in commit order, so a crash loses a suffix of them. Pebble runs its own flushes and compactions.
package pebbleengine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// memoryPercent is the part of Options.MemoryBytes for Pebble's block cache and memtables.
const memoryPercent = 50

// Engine implements engine.Engine. It never returns engine.ErrDiskFull, but waits for space.
type Engine struct {
	directory string
	options   engine.Options
	// pebble is used only through readPebble and writePebble.
	pebble        *pebble.DB
	access        pebbleAccess
	snapshots     snapshotSet
	blockCache    *pebble.Cache
	background    backgroundRateController
	damage        damageState
	damageHandler sync.WaitGroup
	// corruptionMutex serializes markCorrupt.
	corruptionMutex sync.Mutex

	reads      wait.StallDetector
	retryingFS *retryingFS
	// waitingFS is fileSystem with writes that wait while the disk is full.
	fileSystem, waitingFS vfs.FS
	isOpen, closing       atomic.Bool
}

var _ engine.Engine = (*Engine)(nil)

// Open opens or creates the engine in directory. It also owns the files whose paths start with directory and a dot.
// Damaged files are salvaged or quarantined. A nil fileSystem is the operating system's.
func Open(directory string, options engine.Options, fileSystem vfs.FS) (*Engine, error) {
	e := &Engine{
		directory: filepath.Clean(directory), options: options,
		blockCache: pebble.NewCache(options.MemoryBytes * memoryPercent / 100),
		access:     pebbleAccess{reopened: make(chan struct{}), signal: wait.NewSignal(), suspects: map[string]error{}},
	}
	e.retryingFS = &retryingFS{
		FS: cmp.Or(fileSystem, vfs.Default), reads: &e.reads,
		retryTime: cmp.Or(options.ReadRetryTime, medium.DefaultRetryTime),
	}
	e.fileSystem = barrierHidingFS{e.retryingFS}
	e.waitingFS = e.makeWaitingFS()
	if err := e.openFiles(); err != nil {
		e.blockCache.Unref()
		return nil, fmt.Errorf("open store %s: %w", directory, e.classifyError(err))
	}
	e.isOpen.Store(true)
	e.damageHandler.Go(e.runDamageHandler)
	return e, nil
}

// Commit implements engine.Engine. It blocks while Pebble is behind. Calls for different partitions may overlap.
func (e *Engine) Commit(changes []engine.Change) error {
	for index := range changes {
		if err := e.writePebble(func(instance *pebble.DB) error { return commitChange(instance, &changes[index]) }); err != nil {
			return err
		}
	}
	return nil
}

func commitChange(instance *pebble.DB, change *engine.Change) error {
	writer := batchWriter{
		batch:   instance.NewBatchWithSize(change.ByteCount + change.ByteCount/64 + 256),
		buckets: map[string]*partition.Batch{},
	}
	for _, deleted := range change.Deleted {
		writer.deleteRange(deleted.Start, deleted.End)
	}
	if change.Rows != nil {
		for row := range change.Rows {
			writer.addKey(row.Key, row.Value, row.Operation == partition.OperationDelete)
		}
	}
	writer.mergeBuckets()
	writer.addKey(keys.MakeProgressKey(change.Partition), change.Progress, change.IsDropped)
	if writer.err != nil {
		return writer.err
	}
	return errors.Join(writer.batch.Commit(pebble.NoSync), writer.batch.Close())
}

// Sync implements engine.Engine.
func (e *Engine) Sync() error { return e.writePebble((*pebble.DB).Flush) }

// LoadProgress implements engine.Engine. A record that cannot be decoded is engine.ErrCorrupt.
func (e *Engine) LoadProgress(partitionID id.Partition) ([]byte, error) {
	source := &cursor{owner: e, query: &partition.Query{Range: keys.Range{Start: keys.MakeProgressKey(partitionID)}}}
	if source.Execute(); source.err != nil || len(source.rows) == 0 {
		return nil, source.err
	}
	encoded := source.rows[0].Value
	if err := new(wire.Progress).UnmarshalVT(encoded); err != nil {
		return nil, e.classifyError(fmt.Errorf("%w: progress of partition %v: %w", engine.ErrCorrupt, partitionID, err))
	}
	return encoded, nil
}

// ListPartitions returns the partitions that have a progress record, in order.
func (e *Engine) ListPartitions() (partitionIDs []id.Partition, err error) {
	prefix := keys.MakeProgressKey(0)
	prefix = prefix[:len(prefix)-8]
	var merger engine.Merger
	defer merger.Close()
	merger.AddSource(e.newCursor(&partition.Query{Range: keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)}}), nil)
	for {
		row, err := merger.ExecuteRow()
		if row == nil {
			return partitionIDs, err
		}
		partitionIDs = append(partitionIDs, id.Partition(binary.BigEndian.Uint64(row.Key[len(prefix):])))
	}
}

// EstimateSize implements engine.Engine. It counts only flushed data.
func (e *Engine) EstimateSize(_ id.Partition, keyRange keys.Range) (size uint64) {
	e.failOnError("estimate a size", e.readPebble(func(instance *pebble.DB) (err error) {
		size, err = instance.EstimateDiskUsage(keyRange.Start, keyRange.End)
		return err
	}))
	return size
}

// MeasureUsage implements engine.Engine.
func (e *Engine) MeasureUsage() engine.Usage {
	return engine.Usage{DiskBytes: e.getMetrics().DiskSpaceUsage(), MemoryBytes: e.blockCache.MaxSize()}
}

// RunMaintenance implements engine.Engine. Pebble's own goroutines do all background work.
func (e *Engine) RunMaintenance() (hasWorked, isPending bool, err error) { return false, false, nil }

// IsCongested implements engine.Engine. A backlog reaches the caller as a Commit that blocks.
func (e *Engine) IsCongested() bool { return false }

// GetKeyFilter implements engine.Engine. Pebble's filters are not resident.
func (e *Engine) GetKeyFilter(id.Partition) engine.KeyFilter { return nil }

// ListExpiringPartitions implements engine.Engine. An item with an expiry time stays here only until its conversion.
func (e *Engine) ListExpiringPartitions(id.Time) []id.Partition { return nil }

// EraseFiles implements engine.Engine. The end of the conversion deletes all files.
func (e *Engine) EraseFiles() {}

// GetErasureStatus implements engine.Engine.
func (e *Engine) GetErasureStatus() partition.ErasureStatus {
	return partition.ErasureStatus{IsPending: true}
}

// AreReadsStalled implements engine.Engine.
func (e *Engine) AreReadsStalled(timeout time.Duration) bool { return e.reads.IsStalled(timeout) }

// Close implements engine.Engine.
func (e *Engine) Close() error {
	e.isOpen.Store(false)
	e.closing.Store(true)
	e.access.signal.Notify()
	e.damageHandler.Wait()
	e.snapshots.closeAll()
	defer e.blockCache.Unref()
	if e.pebble == nil {
		return nil // A reopening has failed.
	}
	return e.pebble.Close()
}

// classifyError returns corruption as engine.ErrCorrupt, after it has recorded it for the next Open.
func (e *Engine) classifyError(err error) error {
	if err == nil {
		return nil
	}
	if pebble.IsCorruptionError(err) && !errors.Is(err, engine.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", engine.ErrCorrupt, err)
	}
	if errors.Is(err, engine.ErrCorrupt) {
		return e.markCorrupt(err)
	}
	return err
}

// failOnError passes a non-nil err to OnFailure, and does not return in that case.
func (e *Engine) failOnError(operation string, err error) {
	if err != nil {
		err = fmt.Errorf("store: %s: %w", operation, e.classifyError(err))
		e.options.OnFailure(err)
		panic(err)
	}
}
