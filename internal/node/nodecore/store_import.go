package nodecore

import (
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/node/quarantinedstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const importRetryDelay = 10 * time.Millisecond

// storeImport copies a replica from a quarantined store into the current one, with one task of QueueCleanup for each chunk.
type storeImport struct {
	node   *Node
	store  id.Store
	data   quarantinedstore.Data
	reader *quarantinedstore.Reader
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
		node: n, store: id.Store(command.Source.GetStoreId()),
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
	if i.store == i.node.storeID {
		return errors.New("the store is not quarantined")
	}
	data, err := i.node.directory.OpenQuarantinedData(i.store)
	if err != nil {
		return err
	}
	i.data = data
	i.reader, err = quarantinedstore.NewReader(i.chunk.Partition, data, i.node.makeLogScanner(i.store))
	if err != nil {
		return err
	}
	i.chunk.Base = i.reader.GetBase()
	return i.readChunk()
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
		n.logger.Error("a replica of a quarantined store is unreadable", "store", store, "partition", i.chunk.Partition.String(), "error", failure)
		n.RunOnAgent(func(a *agent.Agent, _ time.Duration) { a.MarkUnreadable(i.store, i.chunk.Partition) })
	}
	if i.data != nil {
		if err := i.data.Close(); err != nil {
			n.logger.Warn("closing a quarantined store failed", "store", store, "error", err)
		}
	}
	n.isImporting.Store(false)
}
