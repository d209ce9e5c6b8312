package backupserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxEntryBytes bounds the time for which one entry of a restore holds a shard.
	maxEntryBytes = 128 << 10
	// maxUncommittedEntries is the window of one partition.
	maxUncommittedEntries = 8
	overloadRetryDelay    = 20 * time.Millisecond
)

// restorePosition is the value of the keys.KindRestoreProgress record. Each entry of a restore stores it with its rows.
type restorePosition struct{ objectIndex, offset int }

func (p restorePosition) encodeRecord() []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(p.objectIndex)), uint32(p.offset))
}

// partitionRestore is a task that proposes the objects of its partition.
type partitionRestore struct {
	*task
	position restorePosition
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
	err = t.updateRecord(keys.KindRestoreProgress, func(stored []byte) ([]byte, error) {
		if len(stored) > 0 {
			r.position = restorePosition{int(binary.BigEndian.Uint32(stored)), int(binary.BigEndian.Uint32(stored[4:]))}
		}
		return stored, nil
	})
	if err == nil {
		err = t.service.runTransfers(ctx, func(buffers *transferBuffers, deadline time.Time) (err error) {
			for isDue := true; err == nil && r.position.objectIndex < len(objects) && isDue; isDue = time.Now().Before(deadline) {
				err = r.proposeObject(ctx, objects[r.position.objectIndex], buffers)
			}
			return err
		})
	}
	if err == nil && len(objects) == 0 {
		err = r.proposeRows(ctx, nil) // The entry carries the age.
	}
	if r.position.objectIndex < len(objects) {
		t.result.Progress = min(float64(sumObjectBytes(objects[:r.position.objectIndex]))/float64(sumObjectBytes(objects)), maxIncompleteProgress)
	}
	return cmp.Or(err, r.waitForCommits(0))
}

func (r *partitionRestore) proposeObject(ctx context.Context, object *wire.ObjectReference, buffers *transferBuffers) error {
	if err := r.directory.ReadObject(ctx, object, &buffers.Buffers, validateBatch); err != nil {
		return err
	}
	r.result.TransferredBytes += object.SizeBytes
	for index, rest := r.position.objectIndex, partition.Batch(buffers.Content[r.position.offset:]); r.position.objectIndex == index; {
		rows := rest
		for len(rest) > 0 && len(rows)-len(rest) < maxEntryBytes {
			_, rest = rest.SplitFirst()
		}
		rows = rows[:len(rows)-len(rest)]
		if r.position.offset += len(rows); len(rest) == 0 {
			r.position = restorePosition{objectIndex: index + 1}
		}
		if err := r.proposeRows(ctx, rows); err != nil {
			return err
		}
		r.service.paceTransfer(ctx, len(rows))
	}
	return nil
}

// proposeRows appends an entry with rows of the backup, and the position that follows them.
func (r *partitionRestore) proposeRows(ctx context.Context, rows partition.Batch) error {
	const positionBytes = 64
	batch := append(make(partition.Batch, 0, len(rows)+positionBytes), rows...)
	moveToTable(batch, r.backupID.Table, r.partitionID.GetTable())
	for mutation := range batch.IterateMutations() {
		if !r.keyRange.Contains(mutation.Key) || mutation.Operation == partition.OperationDeleteRange && bytes.Compare(mutation.Value, r.keyRange.End) > 0 {
			return repository.NewError(client.ErrDataLoss, "the backup has a key outside the partition's range %v", r.keyRange)
		}
	}
	batch.Put(keys.AppendPartitionPrefix(nil, r.keyRange, keys.KindRestoreProgress), r.position.encodeRecord())
	commit := make(chan error, 1)
	for {
		var code wire.Code
		var message string
		err := r.runInShard(func(_ *shard.Shard, finish func(error)) {
			if code, message = r.primary.CheckCapacity(); code == wire.Code_CODE_OK {
				r.primary.RaiseAge(id.Time(r.request.Partition.GetLastEntry().GetAge()))
				r.primary.Propose(batch, convertCompletion(func(err error) { commit <- err }))
			}
			finish(nil)
		})
		switch {
		case err != nil:
			return err
		case code == wire.Code_CODE_OK:
			r.commits = append(r.commits, commit)
			return r.waitForCommits(maxUncommittedEntries - 1)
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
