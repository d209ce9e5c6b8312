package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/tools/migrate/internal/pebblestore"
)

const (
	chunkBytes        = 2 << 20
	engineMemoryBytes = 64 << 20
	reportInterval    = 2 * time.Second
)

// storeCopy copies the applied data of one store from Pebble to runs. It leaves the WAL to the node, because only a quorum
// knows which of its entries have committed.
//
// A partition is in runs if runs has its progress record, and otherwise in Pebble. That is also the rule of the online
// conversion of releases 0.3.0 and 0.4.0, so either continues the work of the other.
type storeCopy struct {
	output io.Writer
	path   string
	source *pebblestore.Store
	target *runengine.Engine
	// partitionCounts has the tables of which the WAL holds a configuration.
	partitionCounts map[id.Table]uint32

	rowCount, copiedBytes uint64
	nextReportTime        time.Time
}

// copyStore returns once runs is durable. isComplete is false if Pebble may hold a row that runs lacks.
func copyStore(path string, output io.Writer) (isComplete bool, err error) {
	c := &storeCopy{output: output, path: path}
	if c.partitionCounts, err = loadPartitionCounts(filepath.Join(path, "wal")); err != nil {
		return false, err
	}
	logger := slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelWarn}))
	c.source, err = pebblestore.Open(filepath.Join(path, datadir.PebbleName), pebblestore.Options{
		FileSystem: vfs.Default, ReadRetryTime: medium.DefaultRetryTime, Logger: logger,
		OnTableChecked: func(checkedCount, tableCount int) {
			c.reportProgress("checked %d of %d files", checkedCount, tableCount)
		},
	})
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, c.source.Close()) }()
	if c.target, err = openRuns(path, logger); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, c.target.Close()) }()
	if err := c.copyPartitions(); err != nil {
		return false, err
	}
	unassignedCount, err := c.countUnassignedRows()
	if unassignedCount > 0 {
		fmt.Fprintf(c.output, "%s: %d rows belong to no replica that the WAL and the progress records name\n", path, unassignedCount)
	}
	return !c.source.IsDamaged && unassignedCount == 0, err
}

func openRuns(storePath string, logger *slog.Logger) (*runengine.Engine, error) {
	return runengine.Open(filepath.Join(storePath, datadir.RunsName), engine.Options{
		MemoryBytes: engineMemoryBytes, Damage: &engine.DamageLog{}, Logger: logger,
		OnDamage: func() {}, OnWork: func() {}, OnFailure: func(err error) { panic(err) },
		GetBackgroundCores: func() float64 { return 0 },
	}, runengine.Options{IsConfirmed: func() bool { return false }})
}

// loadPartitionCounts skips the damage of a quarantined store's WAL.
func loadPartitionCounts(walPath string) (map[id.Table]uint32, error) {
	counts := map[id.Table]uint32{}
	_, err := wal.Scan(walPath, nil, func(data []byte) {
		var record wire.LogRecord
		if record.UnmarshalVT(data) != nil {
			return
		}
		configuration := record.State.GetBase().GetConfiguration()
		if kind := record.Entry.GetKind(); kind == wire.EntryKind_ENTRY_KIND_CONFIG_CHANGE || kind == wire.EntryKind_ENTRY_KIND_CONFIG_FINAL {
			if configuration = new(wire.Configuration); configuration.UnmarshalVT(record.Entry.Payload) != nil {
				return
			}
		}
		if count := configuration.GetTable().GetPartitionCount(); count > 0 {
			counts[id.Partition(record.Partition).GetTable()] = count
		}
	}, func() {})
	return counts, err
}

// findRange returns an empty range if the partition's table is unknown.
func (c *storeCopy) findRange(partitionID id.Partition) keys.Range {
	if count := c.partitionCounts[partitionID.GetTable()]; partitionID.GetIndex() < count {
		return keys.MakePartitionRange(partitionID, layout.New(count))
	}
	return keys.Range{}
}

func (c *storeCopy) reportProgress(format string, arguments ...any) {
	if now := time.Now(); now.After(c.nextReportTime) {
		c.nextReportTime = now.Add(reportInterval)
		fmt.Fprintf(c.output, "%s: %s\n", c.path, fmt.Sprintf(format, arguments...))
	}
}

func (c *storeCopy) copyPartitions() error {
	pending := maps.Clone(c.source.Progress)
	lost := c.source.LostRanges
	for _, partitionID := range c.target.ListPartitions() {
		progress, err := c.target.LoadProgress(partitionID)
		if err == nil && progress == nil {
			// The rows of an interrupted copy may be outdated.
			err = c.commitChunk(partitionID, keys.MakeFullRange(), nil, false)
		} else {
			// Damage to Pebble's copy is either irrelevant, or an earlier process has recorded it.
			delete(pending, partitionID)
			lost = lost.Remove(c.findRange(partitionID)).Remove(keys.MakeKeyRange(keys.MakeProgressKey(partitionID)))
		}
		if err != nil {
			return err
		}
	}
	if c.source.IsDamaged {
		// The node marks these ranges as damaged at its start, and repairs them from other replicas.
		c.target.AddLoss(lost)
	}
	maps.DeleteFunc(pending, func(partitionID id.Partition, _ []byte) bool { return c.findRange(partitionID).IsEmpty() })
	for index, partitionID := range slices.Sorted(maps.Keys(pending)) {
		err := c.copyPartition(partitionID, func() {
			c.reportProgress("copying partition %d of %d, %s so far", index+1, len(pending), humanize.IBytes(c.copiedBytes))
		})
		if err != nil {
			return fmt.Errorf("copy partition %v: %w", partitionID, err)
		}
	}
	if err := c.target.Sync(); err != nil {
		return err
	}
	fmt.Fprintf(c.output, "%s: copied and verified %d partitions with %d rows and %s\n",
		c.path, len(pending), c.rowCount, humanize.IBytes(c.copiedBytes))
	return nil
}

// commitChunk replaces keyRange with rows, and leaves the partition without a progress record.
func (c *storeCopy) commitChunk(partitionID id.Partition, keyRange keys.Range, rows partition.Batch, hasMore bool) error {
	return c.target.Commit([]engine.Change{{
		Partition: partitionID, Deleted: keys.RangeSet{keyRange}, Rows: rows.IterateMutations(), ByteCount: len(rows),
		Progress: []byte{}, IsDropped: true, IsChunk: true, IsCopying: hasMore,
	}})
}

// copyPartition commits the progress record only after the synced rows have been read back.
func (c *storeCopy) copyPartition(partitionID id.Partition, onChunk func()) error {
	keyRange := c.findRange(partitionID)
	var expected rowChecksum
	var rows partition.Batch
	chunkStart := keyRange.Start
	err := c.source.ScanRows(keyRange, func(key, value []byte) error {
		if len(rows) >= chunkBytes {
			chunkEnd := bytes.Clone(key)
			if err := c.commitChunk(partitionID, keys.Range{Start: chunkStart, End: chunkEnd}, rows, true); err != nil {
				return err
			}
			chunkStart, rows = chunkEnd, rows[:0]
			onChunk()
		}
		rows.Put(key, value)
		expected.addRow(key, value)
		c.rowCount++
		c.copiedBytes += uint64(len(key) + len(value))
		return nil
	})
	if err != nil {
		return err
	}
	if err := c.commitChunk(partitionID, keys.Range{Start: chunkStart, End: keyRange.End}, rows, false); err != nil {
		return err
	}
	if err := c.target.Sync(); err != nil {
		return err
	}
	onChunk()
	if err := verifyRows(c.target, partitionID, keyRange, expected); err != nil {
		return err
	}
	return c.target.Commit([]engine.Change{{Partition: partitionID, Progress: c.source.Progress[partitionID]}})
}

// rowChecksum depends on the keys and values of a sequence of rows, and on their order.
type rowChecksum struct{ rowCount, hash uint64 }

func (s *rowChecksum) addRow(key, value []byte) {
	s.rowCount++
	s.hash = xxh3.HashSeed(value, xxh3.HashSeed(key, s.hash))
}

func scanRuns(target *runengine.Engine, partitionID id.Partition, keyRange keys.Range, visit func(key, value []byte)) error {
	var merger engine.Merger
	defer merger.Close()
	for _, cursor := range target.AppendCursors(nil, partitionID, &partition.Query{Range: keyRange}) {
		merger.AddSource(cursor, nil)
	}
	for {
		row, err := merger.ExecuteRow()
		if row == nil {
			return err
		}
		if row.Operation == partition.OperationPut {
			visit(row.Key, row.Value)
		}
	}
}

func verifyRows(target *runengine.Engine, partitionID id.Partition, keyRange keys.Range, expected rowChecksum) error {
	var actual rowChecksum
	if err := scanRuns(target, partitionID, keyRange, actual.addRow); err != nil {
		return fmt.Errorf("read the copy back: %w", err)
	}
	if actual != expected {
		return fmt.Errorf("the copy has %d rows with checksum %016x, expected %d rows with %016x",
			actual.rowCount, actual.hash, expected.rowCount, expected.hash)
	}
	return nil
}

// countUnassignedRows counts Pebble's rows outside the partitions of runs. Table 0 holds only progress records.
func (c *storeCopy) countUnassignedRows() (rowCount int, err error) {
	unassigned := keys.RangeSet{{Start: binary.BigEndian.AppendUint64(nil, 1), End: keys.MakeFullRange().End}}
	for _, partitionID := range c.target.ListPartitions() {
		unassigned = unassigned.Remove(c.findRange(partitionID))
	}
	for _, keyRange := range unassigned {
		err = errors.Join(err, c.source.ScanRows(keyRange, func(_, _ []byte) error {
			rowCount++
			return nil
		}))
	}
	return rowCount, err
}
