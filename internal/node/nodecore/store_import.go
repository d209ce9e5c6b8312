package nodecore

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/node/quarantinedstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const importRetryDelay = 10 * time.Millisecond

// storeImport copies a replica from a quarantined store or ancestor into the current store, with one task of QueueCleanup for each chunk.
type storeImport struct {
	node  *Node
	store id.Store
	// source is the partition whose replica is read.
	source id.Partition
	data   quarantinedstore.Data
	reader *quarantinedstore.Extractor
	// chunk has been read, and the shard has not accepted it yet.
	chunk replica.ImportedChunk
}

// startImport runs on QueueControl. It admits one import at a time, because each opens a store with caches of its own.
// The operator's command repeats the request until its import is complete.
func (n *Node) startImport(command *wire.ReplicaCommand) {
	if n.isImporting.Load() {
		return
	}
	n.isImporting.Store(true)
	started := &storeImport{
		node: n, store: id.Store(command.Source.GetStoreId()), source: id.Partition(cmp.Or(command.Ancestor, command.Partition)),
		chunk: replica.ImportedChunk{Partition: id.Partition(command.Partition), ReplicaID: id.Replica(command.ReplicaId)},
	}
	started.scheduleStep(0, started.openReplica)
}

// scheduleStep ends the import, but not the node, if step fails.
func (i *storeImport) scheduleStep(delay time.Duration, step func() error) {
	i.node.driver.ScheduleTask(QueueCleanup, delay, func() error {
		if err := step(); err != nil {
			i.finishImport(err)
		}
		return nil
	})
}

func (i *storeImport) openReplica() error {
	source, err := i.openSource()
	if err != nil {
		return err
	}
	i.reader = quarantinedstore.NewExtractor(source, i.source, i.chunk.Partition)
	i.chunk.Base = i.reader.GetBase()
	return i.readChunk()
}

func (i *storeImport) openSource() (quarantinedstore.Source, error) {
	if i.store == i.node.storeID {
		rows := &quarantinedRows{shard: i.node.FindShard(i.source), maxBytes: i.node.config.Limits.ChunkBytes}
		var unapplied []*wire.Entry
		var base *wire.LogBase
		rows.shard.runAction(func() { base, unapplied = rows.shard.DescribeQuarantinedData(i.source) })
		if base == nil || i.source == i.chunk.Partition {
			return nil, errors.New("the store is not quarantined, and has no complete quarantined replica of an ancestor")
		}
		return quarantinedstore.NewReaderWithEntries(i.source, rows, base, unapplied)
	}
	data, err := i.node.directory.OpenQuarantinedData(i.store)
	if err != nil {
		return nil, err
	}
	i.data = data
	return quarantinedstore.NewReader(i.source, data, i.node.makeLogScanner(i.store))
}

// quarantinedRows has the applied rows of the quarantined replicas in a shard of the current store.
type quarantinedRows struct {
	shard    *Shard
	maxBytes int
}

func (q *quarantinedRows) ScanRows(partitionID id.Partition, keyRange keys.Range, visit func(key, value []byte) bool) error {
	isComplete := func() bool {
		base, _ := q.shard.DescribeQuarantinedData(partitionID)
		return base != nil
	}
	for !keyRange.IsEmpty() {
		var read partition.Read
		q.shard.runAction(func() {
			if isComplete() {
				read = q.shard.store.GetCache(partitionID).BeginSnapshot(&partition.Query{Range: keyRange, ByteLimit: q.maxBytes})
			}
		})
		var rows partition.Rows
		isIntact := read != nil && read.Execute(&rows)
		q.shard.runAction(func() { isIntact = isIntact && isComplete() })
		if !isIntact {
			return errors.New("the quarantined replica is damaged or has been deleted")
		}
		for row := range rows.Puts.IterateMutations() {
			if !visit(row.Key, row.Value) {
				return nil
			}
		}
		keyRange.Start = rows.Covered.End
	}
	return nil
}

func (i *storeImport) readChunk() (err error) {
	i.chunk.Range, i.chunk.Data, err = i.reader.ReadChunk(i.node.config.Limits.ChunkBytes)
	if err != nil {
		return err
	}
	return i.offerChunk()
}

func (i *storeImport) offerChunk() error {
	var result replica.ImportResult
	target := i.node.FindShard(i.chunk.Partition)
	target.runAction(func() { result = target.ImportChunk(&i.chunk) })
	switch {
	case result == replica.ImportPostponed:
		i.scheduleStep(importRetryDelay, i.offerChunk)
	case result == replica.ImportRefused || i.reader.IsDone():
		i.finishImport(nil)
	default:
		i.scheduleStep(0, i.readChunk)
	}
	return nil
}

func (i *storeImport) finishImport(failure error) {
	n := i.node
	store := fmt.Sprintf("%016x", uint64(i.store))
	if failure != nil {
		n.logger.Error("a replica of a quarantined store is unreadable", "store", store, "partition", i.source.String(), "error", failure)
		n.RunOnAgent(func(a *agent.Agent, _ time.Duration) { a.MarkUnreadable(i.store, i.source) })
	}
	if i.data != nil {
		if err := i.data.Close(); err != nil {
			n.logger.Warn("closing a quarantined store failed", "store", store, "error", err)
		}
	}
	n.isImporting.Store(false)
}
