package backupserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// The sizes of the rows of one entry. They bound the time for which it holds a shard and the WAL.
	maxBatchBytes, maxExtentBytes = 128 << 10, 2 << 20
	// maxUncommittedBatches is the window of one partition. One extent is uncommitted while the next is encoded.
	maxUncommittedBatches = 8
	overloadRetryDelay    = 20 * time.Millisecond
)

// restorePosition is the value of the keys.KindRestoreProgress record. Each batch stores it with its rows. An extent does
// not: it may be applied again, because no batch has followed it.
type restorePosition struct{ objectIndex, offset int }

func (p restorePosition) encodeRecord() []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(p.objectIndex)), uint32(p.offset))
}

// partitionRestore is a task that proposes the objects of its partition.
type partitionRestore struct {
	*task
	position restorePosition
	patches  patchFilter
	// commits has the result of each entry that may be uncommitted, oldest first.
	commits []chan error
}

func (t *task) restorePartition(ctx context.Context) error {
	t.result.Progress = 1
	if !t.table.Settings.GetRestoring() {
		return nil
	}
	// A term has one writer, which starts at the position in the log. No object is therefore applied after a later one.
	if _, isRunning := t.service.restoringPartitions.LoadOrStore(t.partitionID, true); isRunning {
		return errors.New("an earlier task is still running")
	}
	defer t.service.restoringPartitions.Delete(t.partitionID)
	list, err := readObjectList(ctx, t.directory, t.request.Partition.GetObjects())
	if err != nil {
		return err
	}
	r, objects := &partitionRestore{task: t}, listRestoredObjects(list)
	r.patches = r.makePatchFilter(ctx, list.Base.GetPatches())
	err = t.updateRecord(keys.KindRestoreProgress, func(stored []byte) ([]byte, error) {
		if len(stored) > 0 {
			r.position = restorePosition{int(binary.BigEndian.Uint32(stored)), int(binary.BigEndian.Uint32(stored[4:]))}
		}
		return stored, nil
	})
	if err == nil {
		err = t.runTransfers(ctx, func(buffers *transferBuffers, deadline time.Time) (err error) {
			for isDue := true; err == nil && r.position.objectIndex < len(objects) && isDue; isDue = time.Now().Before(deadline) {
				isChunk := r.position.objectIndex < len(list.Base.GetChunks())
				err = r.proposeObject(ctx, objects[r.position.objectIndex], isChunk, buffers)
			}
			return err
		})
	}
	if err == nil {
		err = r.proposeBatch(ctx, nil)
	}
	if r.position.objectIndex < len(objects) {
		appliedBytes := sumObjectBytes(objects[:r.position.objectIndex])
		t.result.Progress = min(float64(appliedBytes)/float64(sumObjectBytes(objects)), maxIncompleteProgress)
	}
	return cmp.Or(err, r.waitForCommits(0))
}

func (r *partitionRestore) makePatchFilter(ctx context.Context, patches []*wire.ObjectReference) patchFilter {
	buffers := &repository.Buffers{}
	return patchFilter{patchCount: len(patches), readPatch: func(index int) (partition.Batch, error) {
		err := r.directory.ReadObject(ctx, patches[index], buffers, func(content []byte) error { return r.convertRows(content, false) })
		if err != nil {
			return nil, err
		}
		return buffers.Content, nil
	}}
}

// proposeObject continues at the position. The rows of a chunk are puts in key order.
func (r *partitionRestore) proposeObject(
	ctx context.Context, object *wire.ObjectReference, isChunk bool, buffers *transferBuffers,
) error {
	convert := func(content []byte) error { return r.convertRows(content, isChunk) }
	if err := r.directory.ReadObject(ctx, object, &buffers.Buffers, convert); err != nil {
		return err
	}
	r.result.TransferredBytes += object.SizeBytes
	// An extent replaces its range, which must not hold the partition's own records. A child's staged ones can precede those.
	ownEnd := r.ownArea.GetRange().End
	for index, rest := r.position.objectIndex, partition.Batch(buffers.Content[r.position.offset:]); len(rest) > 0; {
		first, _ := rest.SplitFirst()
		rows, maxBytes := rest, maxBatchBytes
		isExtent := isChunk && len(buffers.Content) > maxBatchBytes && bytes.Compare(first.Key, ownEnd) >= 0
		if isExtent {
			maxBytes = min(maxExtentBytes, r.service.chunkBytes/2)
		}
		for len(rest) > 0 && len(rows)-len(rest) < maxBytes {
			_, rest = rest.SplitFirst()
		}
		rows = rows[:len(rows)-len(rest)]
		if r.position.offset += len(rows); len(rest) == 0 {
			r.position = restorePosition{objectIndex: index + 1}
		}
		var err error
		if isChunk {
			if rows, err = r.patches.removePatched(rows); err != nil {
				return err
			}
		}
		rows = record.RestoreSenderRecords(rows)
		if isExtent {
			if err = r.proposeExtent(ctx, rows, &buffers.encoder); err == nil && len(rest) == 0 {
				err = r.proposeBatch(ctx, nil) // The term may end before the slice does.
			}
		} else {
			err = r.proposeBatch(ctx, rows)
		}
		if err != nil {
			return err
		}
		r.service.paceTransfer(ctx, len(rows))
	}
	return nil
}

// convertRows moves the rows of an object to the table, and fails unless the partition can store them.
func (r *partitionRestore) convertRows(rows partition.Batch, isChunk bool) error {
	if err := validateBatch(rows); err != nil {
		return err
	}
	moveToTable(rows, r.backupID.Table, r.partitionID.GetTable())
	var previousKey []byte
	for row := range rows.IterateMutations() {
		if !r.keyRange.Contains(row.Key) ||
			row.Operation == partition.OperationDeleteRange && bytes.Compare(row.Value, r.keyRange.End) > 0 {
			return fmt.Errorf("it has a key outside the partition's range %v", r.keyRange)
		}
		if isChunk && (row.Operation != partition.OperationPut || bytes.Compare(previousKey, row.Key) >= 0) {
			return errors.New("its rows are not ascending puts")
		}
		previousKey = row.Key
	}
	return nil
}

// proposeBatch appends an entry with rows and the position that follows them.
func (r *partitionRestore) proposeBatch(ctx context.Context, rows partition.Batch) error {
	const positionBytes = 64
	// The log of the original can have a discard that covers its control record. This table's holds the running job.
	rows = excludeFromRangeDeletions(rows, keys.AppendPartitionPrefix(nil, r.ownArea, keys.KindBackupControl))
	batch := appendUnexpired(make(partition.Batch, 0, len(rows)+positionBytes), rows, r.request.Partition.GetExpiryHorizon())
	batch.Put(keys.AppendPartitionPrefix(nil, r.ownArea, keys.KindRestoreProgress), r.position.encodeRecord())
	return r.proposeEntry(ctx, maxUncommittedBatches, func(done partition.Completion) { r.primary.Propose(batch, done) })
}

func (r *partitionRestore) proposeExtent(ctx context.Context, rows partition.Batch, encoder *run.PortableEncoder) error {
	if len(rows) == 0 {
		return nil
	}
	encoder.Reset(rand.Uint64(), len(rows))
	first, _ := rows.SplitFirst()
	var lastKey []byte
	horizon := partition.Horizon(r.request.Partition.GetExpiryHorizon())
	for row := range rows.IterateMutations() {
		if !horizon.CoversRow(row.Key, row.Value) {
			encoder.AddPut(row.Key, partition.RemoveExpireAge(row.Key, row.Value))
			lastKey = row.Key
		}
	}
	if lastKey == nil {
		return nil
	}
	payload := mustMarshal(&wire.Chunk{StartKey: first.Key, EndKey: keys.MakeSuccessor(lastKey), Extent: encoder.Finish()})
	return r.proposeEntry(ctx, 1, func(done partition.Completion) { r.primary.ProposeExtent(payload, done) })
}

// proposeEntry runs propose in the shard, once fewer than window entries are uncommitted and the node has capacity.
func (r *partitionRestore) proposeEntry(ctx context.Context, window int, propose func(done partition.Completion)) error {
	if err := r.waitForCommits(window - 1); err != nil {
		return err
	}
	commit := make(chan error, 1)
	for {
		var code wire.Code
		var message string
		err := r.runInShard(func(_ *shard.Shard, finish func(error)) {
			if code, message = r.primary.CheckCapacity(); code == wire.Code_CODE_OK {
				r.primary.RaiseAge(id.Time(r.request.Partition.GetLastEntry().GetAge()))
				propose(convertCompletion(func(err error) { commit <- err }))
			}
			finish(nil)
		})
		switch {
		case err != nil:
			return err
		case code == wire.Code_CODE_OK:
			r.commits = append(r.commits, commit)
			return ctx.Err()
		case code != wire.Code_CODE_OVERLOADED || !wait.Sleep(ctx, overloadRetryDelay):
			return errors.New(message)
		}
	}
}

func (r *partitionRestore) waitForCommits(remainingCount int) (err error) {
	for ; len(r.commits) > remainingCount; r.commits = r.commits[1:] {
		err = cmp.Or(err, <-r.commits[0])
	}
	return err
}
