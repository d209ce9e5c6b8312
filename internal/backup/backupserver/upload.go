package backupserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// A base is replaced once its changes have half its size or maxLogObjectCount objects, and at the request's max_base_age.
	// That bounds the time of a restore, and the time for which deleted and expired rows stay in new backups.
	maxLogObjectCount = 4096
	// maxIncompleteProgress is below 1, which means that the work is complete.
	maxIncompleteProgress = 0.999
	// A task that has written and verified less than minSavedBytes is cheaper to repeat than to save.
	minSavedBytes = 256 << 10
	// A slice ends early once the WAL has grown by one part in slicesPerRetention of --log-retention.
	slicesPerRetention = 8
)

// upload is a task that adds to the objects of its partition.
type upload struct {
	*task
	buffers  *transferBuffers
	deadline time.Time
	// walStart is the end of the node's WAL at the start of the task.
	walStart uint64
	list     *wire.ObjectList
	// lastEntry is the last entry that list covers. Both stay consistent after an error.
	lastEntry *wire.EntryIdentity
	// verifiedFraction is wire.PartitionBackup.VerifiedFraction.
	verifiedFraction float64
	verifiedBytes    uint64
	// suspectObjects are those of list that the listing before a cut lacks, or shows with another size.
	suspectObjects []*wire.ObjectReference
}

func (t *task) uploadPartition(ctx context.Context) error {
	err := t.uploadSlice(ctx)
	if repository.IsUnreadable(err) && t.request.ReportsUnreadable {
		t.result, err = &wire.BackupTaskResult{Partition: t.request.Partition, UnreadableError: err.Error()}, nil
	}
	return err
}

func (t *task) uploadSlice(ctx context.Context) error {
	input := append(mustMarshal(t.request.Partition), t.request.BackupId...)
	saved := t.repository.ReadProgress(ctx, t.partitionID, input)
	previous := cmp.Or(saved.GetResult(), t.request.Partition)
	t.result.TransferredBytes = saved.GetTransferredBytes()
	list, err := readObjectList(ctx, t.directory, previous.GetObjects())
	previousList := mustMarshal(list)
	// The log hold must be renewed even if no coordinator reaches its second round.
	t.request.UploadsLog = t.request.UploadsLog || saved != nil
	u := &upload{task: t, list: list, lastEntry: previous.GetLastEntry(), verifiedFraction: previous.GetVerifiedFraction()}
	u.walStart, _ = t.service.config.GetWALState()
	next := &wire.PartitionBackup{Objects: previous.GetObjects()}
	t.result.Partition = next
	if err = u.discardIfDamaged(err); err != nil {
		return err
	}
	if t.request.Type == wire.BackupTask_TYPE_CUT {
		if u.suspectObjects, err = t.directory.ListSuspectObjects(ctx, listKeptObjects(u.list)); err != nil {
			return err
		}
	}
	sliceErr := t.runTransfers(ctx, func(buffers *transferBuffers, deadline time.Time) error {
		u.buffers, u.deadline = buffers, deadline
		return u.runSlice(ctx)
	})
	if sliceErr != nil && !errors.Is(sliceErr, partition.ErrPrimaryStopped) {
		return sliceErr
	}
	next.LastEntry, next.TotalBytes = u.lastEntry, sumObjectBytes(listRestoredObjects(u.list))
	next.VerifiedFraction = u.verifiedFraction
	next.ClusterVersion = uint32(t.service.config.GetClusterVersion())
	if !bytes.Equal(mustMarshal(u.list), previousList) {
		next.Objects, err = t.directory.WriteMessage(ctx, t.backupID.Sequence, u.list)
		t.result.TransferredBytes += next.Objects.GetSizeBytes()
	}
	for _, object := range append(listKeptObjects(u.list), next.Objects) {
		if object.GetSequence() > t.request.PrecedingSequence {
			t.result.AddedBytes += object.SizeBytes
		}
	}
	if err == nil && (t.result.TransferredBytes+u.verifiedBytes >= minSavedBytes || sliceErr != nil) {
		err = t.repository.SaveProgress(ctx, t.partitionID, input, t.result)
	}
	return cmp.Or(sliceErr, err)
}

// mustReplace reports whether err names an object that the task replaces.
func (t *task) mustReplace(err error) bool {
	return repository.IsObjectError(err) && (!repository.IsUnreadable(err) || !t.request.ReportsUnreadable)
}

// discardIfDamaged starts the partition's upload again if mustReplace(err) is true, and else returns err.
func (u *upload) discardIfDamaged(err error) error {
	if !u.mustReplace(err) {
		return err
	}
	u.discardObjects(err)
	return nil
}

func (u *upload) discardObjects(cause error) {
	u.service.config.Logger.Warn("earlier backups are damaged; the partition is uploaded again", "table", u.table.Name, "error", cause)
	u.list, u.lastEntry, u.result.Partition.Objects = &wire.ObjectList{}, nil, nil
	u.verifiedFraction = max(u.verifiedFraction, u.request.TargetFraction)
}

func (u *upload) runSlice(ctx context.Context) error {
	if err := u.verifySuspects(ctx); repository.IsObjectError(err) {
		u.discardObjects(err)
	} else if err != nil {
		return err
	}
	if err := u.discardIfDamaged(u.verifyInherited(ctx)); err != nil {
		return err
	}
	isContinuous, err := u.isLogContinuous(ctx)
	switch {
	case err == nil && u.request.Type == wire.BackupTask_TYPE_PREPARE:
		return u.prepareBase(ctx, isContinuous)
	case isContinuous:
		return u.uploadCut(ctx)
	}
	return err
}

// isLogContinuous reports whether the log has lastEntry, and each later entry that a chunk reflects. A forced recovery
// can lose the latter alone.
func (u *upload) isLogContinuous(ctx context.Context) (bool, error) {
	isContinuous, err := u.containsEntry(ctx, u.lastEntry)
	for _, base := range []*wire.BackupBase{u.list.Base, u.list.NextBase} {
		switch {
		case !isContinuous || base.GetEndIndex() == 0:
		case base.EndEntry.GetIndex() != base.EndIndex:
			// Release 0.3.0 stores no EndEntry, and may have continued the base across a fork.
			isContinuous = base.EndIndex <= u.lastEntry.Index && len(u.forks) == 0
		case base.EndIndex > u.lastEntry.Index:
			isContinuous, err = u.containsEntry(ctx, base.EndEntry)
		}
	}
	return isContinuous, err
}

// prepareBase continues the upload of a base. isContinuous is the result of isLogContinuous.
func (u *upload) prepareBase(ctx context.Context, isContinuous bool) (err error) {
	switch {
	case !isContinuous:
		err = u.restartList()
	case u.request.UploadsLog:
		// The coordinator has saved lastEntry, but may lose the result of this task.
		var hold *wire.EntryIdentity
		if hold, err = u.holdLog(u.getHolderID(), u.lastEntry.Index); err == nil {
			err = u.uploadLog(ctx, hold.Index)
		}
	case u.list.Base != nil:
		err = u.continueReplacement(ctx)
	}
	for isDue := true; err == nil && u.list.Base == nil && isDue; isDue = u.mayContinueBase() {
		err = u.uploadChunk(ctx)
	}
	u.result.Progress = 1
	if u.verifiedFraction < u.request.TargetFraction {
		u.result.Progress = min(u.verifiedFraction/u.request.TargetFraction, maxIncompleteProgress)
	}
	if err == nil && u.list.Base == nil {
		hashes := u.table.GetLayout().GetRange(u.partitionID.GetIndex())
		fraction := hashes.MeasureFraction(keys.GetHash(u.list.NextBase.Cursor))
		u.result.Progress = min(u.result.Progress, fraction, maxIncompleteProgress)
	}
	return err
}

// mayContinueBase reports whether the slice may take another chunk. The partitions upload their logs once in each round, and a
// log that the WAL has lost by then starts its base again.
func (u *upload) mayContinueBase() bool {
	walEnd, retentionBytes := u.service.config.GetWALState()
	return time.Now().Before(u.deadline) && walEnd-u.walStart < retentionBytes/slicesPerRetention
}

func (u *upload) isBaseOutdated() bool {
	base := u.list.Base
	changedBytes := sumObjectBytes(base.Patches) + sumObjectBytes(u.list.Log)
	return 2*changedBytes > sumObjectBytes(base.Chunks) || len(u.list.Log) >= maxLogObjectCount ||
		u.request.MaxBaseAge != 0 && u.lastEntry.Age-base.StartAge > u.request.MaxBaseAge
}

// restartList begins a base at the end of the log. It inherits the uploaded chunks, so that only changes are uploaded.
func (u *upload) restartList() (err error) {
	if u.lastEntry != nil {
		u.service.config.Logger.Info("the log does not continue a backup's objects; they are compared with the rows",
			"table", u.table.Name, "partition", u.partitionID.GetIndex())
	}
	if u.lastEntry, err = u.holdLog(u.getHolderID(), 0); err != nil {
		return err
	}
	source := u.list.NextBase
	if u.list.Base != nil && !u.isBaseOutdated() {
		source = u.list.Base
	}
	next := u.makeEmptyBase()
	next.Chunks, next.InheritedCount = source.GetChunks(), uint32(len(source.GetChunks()))
	next.StartAge = cmp.Or(source.GetStartAge(), next.StartAge)
	u.list = &wire.ObjectList{NextBase: next}
	return nil
}

func (u *upload) makeEmptyBase() *wire.BackupBase {
	return &wire.BackupBase{StartIndex: u.lastEntry.Index, StartAge: u.lastEntry.Age, Cursor: u.keyRange.Start}
}

// continueReplacement uploads this backup's share of the next base, if one is needed.
func (u *upload) continueReplacement(ctx context.Context) error {
	if u.list.NextBase == nil {
		if !u.isBaseOutdated() {
			return nil
		}
		u.list.NextBase = u.makeEmptyBase()
	}
	next := u.list.NextBase
	elapsedFraction := float64(u.lastEntry.Age-next.StartAge) / float64(coordinator.ReplacementDuration.Microseconds())
	dueBytes := 2 * sumObjectBytes(u.listLogAfter(next.StartIndex))
	dueBytes += uint64(elapsedFraction * float64(sumObjectBytes(u.list.Base.Chunks)))
	for {
		if err := u.uploadChunk(ctx); err != nil || u.list.NextBase == nil || sumObjectBytes(next.Chunks) >= dueBytes {
			return err
		}
	}
}

func (u *upload) listLogAfter(index uint64) []*wire.ObjectReference {
	return slices.DeleteFunc(slices.Clone(u.list.Log), func(object *wire.ObjectReference) bool { return object.LastIndex <= index })
}

// uploadChunk advances the cursor of the next base by one snapshot, and makes that the base when it is complete.
func (u *upload) uploadChunk(ctx context.Context) error {
	next := u.list.NextBase
	keyRange := keys.Range{Start: next.Cursor, End: u.keyRange.End}
	builder, objects := &patchBuilder{patch: u.buffers.output[:0]}, &next.Chunks
	isPatch := next.ComparedCount < next.InheritedCount
	if isPatch {
		err := u.directory.ReadObject(ctx, next.Chunks[next.ComparedCount], &u.buffers.Buffers, validateBatch)
		if u.mustReplace(err) {
			u.list.NextBase = u.makeEmptyBase()
			return nil
		} else if err != nil {
			return err
		}
		builder.stored, objects = u.buffers.Content, &next.Patches
		for row := range builder.stored.IterateMutations() {
			keyRange.End = row.Key
		}
		keyRange.End = keys.MakeSuccessor(keyRange.End)
		builder.passStoredRows(next.Cursor, false)
	}
	readBytes := 0
	end, appliedIndex, err := u.readSnapshot(keyRange, u.service.chunkBytes, func(key, value []byte) {
		readBytes += len(key) + len(value)
		builder.addRow(key, value)
	})
	if err != nil {
		return err
	}
	endEntry, err := u.findEntry(ctx, appliedIndex)
	if err != nil {
		return err
	}
	end = skipOmittedKind(keys.Range{Start: end, End: keyRange.End})
	builder.passStoredRows(end, true)
	if err := u.appendObject(ctx, objects, builder.patch, 0); err != nil {
		return err
	}
	u.service.paceTransfer(ctx, readBytes)
	next.Cursor, next.EndIndex, next.EndEntry = end, appliedIndex, cmp.Or(endEntry, &wire.EntryIdentity{Index: appliedIndex})
	if isPatch && bytes.Equal(end, keyRange.End) {
		next.ComparedCount++
	}
	if bytes.Equal(end, u.keyRange.End) {
		u.list = &wire.ObjectList{Base: next, Log: u.listLogAfter(next.StartIndex)}
	}
	return nil
}

// appendObject uploads batch unless it is empty, and keeps its memory for the next one.
func (u *upload) appendObject(
	ctx context.Context, objects *[]*wire.ObjectReference, batch partition.Batch, lastIndex uint64,
) error {
	if u.buffers.output = batch; len(batch) == 0 {
		return nil
	}
	object, err := u.directory.WriteObject(ctx, u.backupID.Sequence, batch, &u.buffers.Buffers)
	if err != nil {
		return err
	}
	object.LastIndex = lastIndex
	*objects = append(*objects, object)
	u.result.TransferredBytes += object.SizeBytes
	return nil
}

// uploadLog covers the applied entries up to lastIndex.
func (u *upload) uploadLog(ctx context.Context, lastIndex uint64) error {
	for u.lastEntry.Index < lastIndex {
		batch, lastRead := u.buffers.output[:0], u.lastEntry
		for lastRead.Index < lastIndex && len(batch) < u.service.chunkBytes {
			entries, err := u.readLog(ctx, lastRead.Index+1, lastIndex)
			if err != nil {
				return err
			}
			for _, entry := range entries {
				if entry.Kind == wire.EntryKind_ENTRY_KIND_WRITE {
					batch = appendSelected(batch, entry.Payload, isMutationBackedUp)
				}
			}
			lastRead = identifyEntry(entries[len(entries)-1])
		}
		batch = removeOverwritten(batch)
		if err := u.appendObject(ctx, &u.list.Log, batch, lastRead.Index); err != nil {
			return err
		}
		u.lastEntry = lastRead
		u.service.paceTransfer(ctx, len(batch))
	}
	return nil
}

// uploadCut leaves the progress at 0 if the objects cannot end at the cut.
func (u *upload) uploadCut(ctx context.Context) error {
	mark, err := u.markCut(u.request.CutEpoch)
	u.result.CutEpoch = mark.Epoch
	cutIndex, isUsable := coordinator.FindCutIndex(mark.Version, max(u.list.Base.GetEndIndex(), u.lastEntry.Index))
	if err != nil || mark.Epoch != u.request.CutEpoch || u.list.Base == nil || !isUsable {
		return err
	}
	u.result.Progress, u.result.Partition.CutVersion = 1, mark.Version
	if u.result.Partition.ExpiryHorizon, err = u.readHorizon(); err != nil {
		return err
	}
	return u.uploadLog(ctx, cutIndex)
}
