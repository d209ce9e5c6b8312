package backupserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxExpiredListCount bounds wire.BackupTask.ExpiredLists.
const maxExpiredListCount = 64

// sweep names the objects that are left of the expired backups. Their manifests are deleted last, so that a later job can
// tell that a sweep is incomplete.
type sweep struct {
	predecessors []*wire.BackupPredecessor
	// oldest is the oldest kept backup, or nil if none has expired.
	oldest         *wire.BackupSummary
	oldestManifest *wire.BackupManifest
	oldestSequence uint64
	// expiredLists has the wire.BackupTask.ExpiredLists of each partition.
	expiredLists [][]*wire.ObjectReference
}

// releasePartitions follows a complete backup. It frees the logs that the backup covers, and deletes expired backups.
func (b *backupJob) releasePartitions(ctx context.Context) error {
	var s sweep
	expiryErr := b.retryOperation(ctx, func(ctx context.Context) (err error) {
		if s = (sweep{}); b.record.KeepSeconds != 0 {
			err = b.deleteExpiredSummaries(ctx, &s)
		}
		return err
	})
	err := b.visitPartitions(ctx, func(ctx context.Context, index uint32) error {
		request := &wire.BackupTask{
			Type: wire.BackupTask_TYPE_RELEASE, Partition: b.manifest.Partitions[index], ExpiredPredecessors: s.predecessors,
		}
		if s.oldest != nil {
			request.Oldest, request.OldestSequence = s.oldestManifest.Partitions[index], s.oldestSequence
			request.ExpiredLists = s.expiredLists[index]
		}
		_, err := b.runTask(ctx, index, request)
		return err
	})
	if err != nil {
		return cmp.Or(expiryErr, err)
	}
	return cmp.Or(expiryErr, b.retryOperation(ctx, func(ctx context.Context) (err error) {
		if s.oldest != nil {
			err = b.manifests.DeleteUnreferenced(ctx, s.oldestSequence, []*wire.ObjectReference{s.oldest.Manifest})
		}
		for _, predecessor := range s.predecessors {
			err = cmp.Or(err, b.repository.DeleteDirectory(ctx, getLastBackupID(predecessor), repository.ManifestDirectoryName))
		}
		return err
	}))
}

func getLastBackupID(predecessor *wire.BackupPredecessor) repository.BackupID {
	return repository.BackupID{Table: id.Table(predecessor.TableId), Sequence: predecessor.Sequence}
}

// deleteExpiredSummaries adds to s what the deleted backups have left.
func (b *backupJob) deleteExpiredSummaries(ctx context.Context, s *sweep) error {
	retention := coordinator.Retention{Summary: b.record.Summary, Manifest: b.manifest, KeepSeconds: b.record.KeepSeconds}
	pinnedIDs, err := b.repository.ListPinnedBackups(ctx)
	if err != nil {
		return err
	}
	for _, predecessor := range b.claim.GetPredecessors() {
		if predecessor.TableId == b.table.Id || !retention.IsPredecessorExpired(predecessor, false) {
			continue
		}
		backups, err := b.repository.ListTableBackups(ctx, id.Table(predecessor.TableId))
		// A later backup shows that a copy of the cluster still has the table, at cluster version 4.
		isDeleted := len(backups) == 0 || backups[len(backups)-1].Sequence <= predecessor.Sequence
		if err == nil && isDeleted {
			if !retention.IsPredecessorExpired(predecessor, true) {
				isDeleted, err = b.deleteSummaries(ctx, backups, nil)
			} else {
				isDeleted, err = b.deleteSummaries(ctx, backups, pinnedIDs)
			}
		}
		if err != nil {
			return err
		} else if isDeleted {
			s.predecessors = append(s.predecessors, predecessor)
		}
	}
	return b.deleteOwnSummaries(ctx, s, retention, pinnedIDs)
}

// deleteOwnSummaries reads only as many of the oldest summaries as the decision needs.
func (b *backupJob) deleteOwnSummaries(ctx context.Context, s *sweep, retention coordinator.Retention, pinnedIDs []string) error {
	backups, err := b.repository.ListTableBackups(ctx, b.backupID.Table)
	var stored []coordinator.StoredBackup
	count, isFinal := -1, false
	for err == nil && !isFinal && len(stored) < len(backups) {
		var summaries []*wire.BackupSummary
		batch := backups[len(stored):min(2*len(stored)+4, len(backups))]
		summaries, _, err = b.repository.ReadSummaries(ctx, batch)
		for index, summary := range summaries {
			isPinned := slices.Contains(pinnedIDs, batch[index].String())
			stored = append(stored, coordinator.StoredBackup{Sequence: batch[index].Sequence, Summary: summary, IsPinned: isPinned})
		}
		if err == nil {
			count, isFinal = retention.CountExpired(stored, coordinator.FindPredecessor(b.claim.GetPredecessors(), b.table.Id))
		}
	}
	if err != nil || count < 0 {
		return err
	}
	hasRemains, err := b.manifests.HasObjects(ctx, backups[0].Sequence-1)
	if err != nil || count == 0 && !hasRemains {
		return err
	}
	s.expiredLists = make([][]*wire.ObjectReference, b.table.GetLayout().GetIndexLimit())
	// A gap in the sequences may be a failed job, whose objects only a listing finds.
	hasGap := backups[count].Sequence-backups[0].Sequence != uint64(count)
	if !hasRemains && !hasGap && stored[0].Summary.GetParentSequence() != 0 && count <= maxExpiredListCount {
		b.readExpiredLists(ctx, backups[:count], s.expiredLists)
	}
	// CountExpired has allowed for pinnedIDs.
	if isDeleted, err := b.deleteSummaries(ctx, backups[:count], pinnedIDs); err != nil || !isDeleted {
		return err
	}
	summary, manifest, err := b.repository.ReadBackup(ctx, backups[count])
	if err == nil {
		s.oldest, s.oldestManifest, s.oldestSequence = summary, manifest, backups[count].Sequence
	}
	return err
}

// readExpiredLists leaves lists empty after an error, so that the partitions list their directories.
func (b *backupJob) readExpiredLists(ctx context.Context, expired []repository.BackupID, lists [][]*wire.ObjectReference) {
	for _, backupID := range expired {
		_, manifest, err := b.repository.ReadBackup(ctx, backupID)
		if err != nil {
			clear(lists)
			return
		}
		for index, backedUp := range manifest.Partitions {
			lists[index] = append(lists[index], backedUp.Objects)
		}
	}
}

// deleteSummaries stops at the first backup that has a pin and is not in expiredPinnedIDs. It commits each backup's ID before
// the deletion, unless the job has ended or a change of the schedule requires a new selection.
func (b *backupJob) deleteSummaries(ctx context.Context, backups []repository.BackupID, expiredPinnedIDs []string) (bool, error) {
	keepSeconds, isDeleted := b.record.KeepSeconds, true
	commitDeletion := func(backupID string) error {
		err := b.updateJob(func(state *wire.BackupControlState, record *wire.BackupJobRecord) {
			if (record.KeepSeconds == keepSeconds || backupID == "") && b.service.hasVersion5() {
				state.Control.DeletedBackupId, state.Control.DeletedBackupUrl = backupID, record.Job.Url
			}
		})
		if err == nil && b.record.KeepSeconds != keepSeconds {
			err = fmt.Errorf("keep_seconds has changed from %d to %d", keepSeconds, b.record.KeepSeconds)
		}
		return err
	}
	for index := 0; isDeleted && index < len(backups); index++ {
		err := commitDeletion(backups[index].String())
		if err == nil && slices.Contains(expiredPinnedIDs, backups[index].String()) {
			err = b.repository.DeleteSummary(ctx, backups[index])
		} else if err == nil {
			isDeleted, err = b.repository.DeleteUnpinnedSummary(ctx, backups[index])
		}
		if err == nil && (!isDeleted || index == len(backups)-1) {
			err = commitDeletion("")
		}
		if err != nil {
			return false, err
		}
	}
	return isDeleted, nil
}

func (t *task) releasePartition(ctx context.Context) error {
	request := t.request
	_, err := t.holdLog(t.getHolderID(), request.Partition.GetLastEntry().GetIndex())
	for _, predecessor := range request.ExpiredPredecessors {
		for index := t.partitionID.GetIndex(); err == nil && index < predecessor.PartitionCount; index += t.table.PartitionCount {
			err = t.repository.DeleteDirectory(ctx, getLastBackupID(predecessor), strconv.Itoa(int(index)))
		}
	}
	if err != nil || request.Oldest == nil {
		return err
	}
	list, err := readObjectList(ctx, t.directory, request.Oldest.Objects)
	if err != nil {
		return err
	}
	kept := append(listKeptObjects(list), request.Oldest.Objects)
	// While the base stays, the backups only add objects. What failed tasks have left is deleted together with the base.
	if len(request.ExpiredLists) > 0 {
		expired, err := readObjectList(ctx, t.directory, request.ExpiredLists[0])
		if err == nil && proto.Equal(expired.Base, list.Base) {
			return t.directory.DeleteObjects(ctx, request.ExpiredLists, kept)
		}
	}
	return t.directory.DeleteUnreferenced(ctx, request.OldestSequence, kept)
}

// listKeptObjects includes the incomplete base, which a later backup may have completed.
func listKeptObjects(list *wire.ObjectList) []*wire.ObjectReference {
	return slices.Concat(listRestoredObjects(list), list.NextBase.GetChunks(), list.NextBase.GetPatches())
}
