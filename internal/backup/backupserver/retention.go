package backupserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxExpiredListCount bounds wire.BackupTask.ExpiredLists.
const maxExpiredListCount = 64

// sweep names the objects that are left of the expired backups.
type sweep struct {
	// predecessors are the expired tables that had this one's name.
	predecessors []*wire.BackupPredecessor
	// oldest is the oldest kept backup, or nil if none has expired.
	oldest         *wire.BackupSummary
	oldestManifest *wire.BackupManifest
	// sequences ends with oldest, and starts after the backups of an earlier owner.
	sequences repository.SequenceRange
	// expiredLists has the wire.BackupTask.ExpiredLists of each partition.
	expiredLists map[uint32][]*wire.ObjectReference
	directories  []*wire.ExpiredDirectory
}

// releasePartitions follows a complete backup. It frees the logs that the backup covers, and deletes expired backups.
func (b *backupJob) releasePartitions(ctx context.Context) error {
	var s sweep
	expiryErr := b.retryOperation(ctx, func(ctx context.Context) (err error) {
		if s = (sweep{}); b.record.KeepSeconds != 0 {
			err = cmp.Or(b.deleteExpiredPredecessors(ctx, &s), b.deleteExpiredBackups(ctx, &s))
		}
		return err
	})
	if err := b.retryOperation(ctx, func(ctx context.Context) error { return b.listExpiredDirectories(ctx, &s) }); err != nil {
		s, expiryErr = sweep{}, cmp.Or(expiryErr, err)
	}
	requests := map[uint32]*wire.BackupTask{}
	for index, backedUp := range repository.IteratePartitions(b.manifest) {
		requests[index] = &wire.BackupTask{Type: wire.BackupTask_TYPE_RELEASE, Partition: backedUp}
	}
	for index, backedUp := range repository.IteratePartitions(s.oldestManifest) {
		request := cmp.Or(requests[index], &wire.BackupTask{Type: wire.BackupTask_TYPE_RELEASE})
		requests[index], request.Oldest, request.ExpiredLists = request, backedUp, s.expiredLists[index]
	}
	for position, directory := range s.directories {
		request := requests[repository.GetLeafIndex(b.manifest, position%len(b.manifest.Partitions))]
		request.ExpiredDirectories = append(request.ExpiredDirectories, directory)
	}
	err := visitPartitions(ctx, b.job, requests, func(ctx context.Context, index uint32, request *wire.BackupTask) error {
		request.FirstSequence, request.OldestSequence = s.sequences.First, s.sequences.Last
		_, err := b.runTask(ctx, index, request)
		return err
	})
	if err != nil {
		return cmp.Or(expiryErr, err)
	}
	return cmp.Or(expiryErr, b.retryOperation(ctx, func(ctx context.Context) (err error) {
		if s.oldest != nil {
			err = b.manifests.DeleteUnreferenced(ctx, s.sequences, []*wire.ObjectReference{s.oldest.Manifest})
		}
		for _, predecessor := range s.predecessors {
			sequences := repository.SequenceRange{Last: predecessor.Sequence}
			err = cmp.Or(err, b.repository.DeleteDirectory(ctx, id.Table(predecessor.TableId), sequences, repository.ManifestDirectoryName))
		}
		return err
	}))
}

// deleteExpiredPredecessors deletes the summaries and manifests of earlier tables with this one's name, and adds the rest to s.
func (b *backupJob) deleteExpiredPredecessors(ctx context.Context, s *sweep) error {
	retention := coordinator.Retention{Summary: b.record.Summary, Manifest: b.manifest, KeepSeconds: b.record.KeepSeconds}
	for _, predecessor := range b.claim.GetPredecessors() {
		if predecessor.TableId == b.table.Id || !retention.IsPredecessorExpired(predecessor, false) {
			continue
		}
		last := repository.BackupID{Table: id.Table(predecessor.TableId), Sequence: predecessor.Sequence}
		backups, err := b.repository.ListTableBackups(ctx, last.Table)
		// A later backup shows that a copy of the cluster still has the table, at cluster version 4.
		isDeleted := len(backups) == 0 || backups[len(backups)-1].Sequence <= last.Sequence
		var expiredPinnedIDs, names []string
		if err == nil && retention.IsPredecessorExpired(predecessor, true) {
			expiredPinnedIDs, err = b.repository.ListPinnedBackups(ctx)
		}
		if err == nil && isDeleted {
			isDeleted, err = b.deleteSummaries(ctx, backups, expiredPinnedIDs)
		}
		if err == nil && isDeleted {
			names, err = b.repository.ListTableDirectories(ctx, last.Table)
			err = cmp.Or(err, deleteManifests(ctx, b.repository, last, repository.SequenceRange{Last: last.Sequence}))
		}
		if err != nil {
			return err
		} else if !isDeleted {
			continue
		}
		s.predecessors = append(s.predecessors, predecessor)
		for _, name := range names {
			if name != repository.ManifestDirectoryName {
				s.directories = append(s.directories, &wire.ExpiredDirectory{TableId: predecessor.TableId, LastSequence: last.Sequence, Name: name})
			}
		}
	}
	return nil
}

// listExpiredDirectories adds to s.directories those of the partitions that neither the oldest kept backup nor the new one
// lists. A later backup needs none of their objects in s.sequences.
func (b *backupJob) listExpiredDirectories(ctx context.Context, s *sweep) error {
	if len(s.oldestManifest.GetLeafIndexes()) == 0 {
		return nil
	}
	isListed := map[string]bool{repository.ManifestDirectoryName: true}
	for _, index := range slices.Concat(s.oldestManifest.LeafIndexes, b.manifest.LeafIndexes) {
		isListed[fmt.Sprint(index)] = true
	}
	names, err := b.repository.ListTableDirectories(ctx, b.backupID.Table)
	for _, name := range names {
		if !isListed[name] {
			s.directories = append(s.directories, &wire.ExpiredDirectory{TableId: b.table.Id, LastSequence: s.sequences.Last, Name: name})
		}
	}
	return err
}

// listOwnBackups omits those of an earlier owner, which only `backup delete` deletes. firstSequence is 0 if there is none.
func (b *backupJob) listOwnBackups(ctx context.Context) (backups []repository.BackupID, firstSequence uint64, _ error) {
	backups, err := b.repository.ListTableBackups(ctx, b.backupID.Table)
	takenSequence := coordinator.FindPredecessor(b.claim.GetPredecessors(), b.table.Id).GetSequence()
	for ; len(backups) > 0 && backups[0].Sequence <= takenSequence; backups = backups[1:] {
		firstSequence = takenSequence + 1
	}
	return backups, firstSequence, err
}

// deleteExpiredBackups deletes summaries and manifests, and adds to s what those backups have left. It reads only as many of
// the oldest summaries as the decision needs.
func (b *backupJob) deleteExpiredBackups(ctx context.Context, s *sweep) error {
	retention := coordinator.Retention{Summary: b.record.Summary, Manifest: b.manifest, KeepSeconds: b.record.KeepSeconds}
	pinnedIDs, err := b.repository.ListPinnedBackups(ctx)
	if err != nil {
		return err
	}
	backups, firstSequence, err := b.listOwnBackups(ctx)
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
			count, isFinal = retention.CountExpired(stored)
		}
	}
	if err != nil || count < 0 {
		return err
	}
	hasRemains, err := b.manifests.HasObjects(ctx, repository.SequenceRange{First: firstSequence, Last: backups[0].Sequence - 1})
	if err != nil || count == 0 && !hasRemains {
		return err
	}
	if firstSequence != 0 && b.service.config.GetClusterVersion() < id.ClusterVersion6 {
		// A primary of release 0.5.0 ignores wire.BackupTask.FirstSequence.
		return repository.NewError(client.ErrConditionFailed, "beside the backups from before a takeover, that needs cluster version 6; "+
			"run `keelson cluster finalize-upgrade`, or delete those with `keelson backup delete`")
	}
	s.expiredLists = map[uint32][]*wire.ObjectReference{}
	// A gap in the sequences may be a failed job, whose objects only a listing finds.
	hasGap := backups[count].Sequence-backups[0].Sequence != uint64(count)
	if !hasRemains && !hasGap && stored[0].Summary.GetParentSequence() != 0 && count <= maxExpiredListCount {
		b.readExpiredLists(ctx, backups[:count], s.expiredLists)
	}
	// CountExpired has allowed for pinnedIDs.
	if isDeleted, err := b.deleteSummaries(ctx, backups[:count], pinnedIDs); err != nil || !isDeleted {
		return err
	}
	sequences := repository.SequenceRange{First: firstSequence, Last: backups[count].Sequence}
	summary, manifest, err := b.repository.ReadBackup(ctx, backups[count])
	var marker *wire.ObjectReference
	if err == nil {
		marker, err = b.repository.WriteDeletionMarker(ctx, b.backupID.Table, sequences.Last-1)
	}
	if err == nil {
		err = b.manifests.DeleteUnreferenced(ctx, sequences, []*wire.ObjectReference{summary.Manifest, marker})
	}
	if err == nil {
		s.oldest, s.oldestManifest, s.sequences = summary, manifest, sequences
	}
	return err
}

// readExpiredLists leaves lists empty after an error, so that the partitions list their directories.
func (b *backupJob) readExpiredLists(ctx context.Context, expired []repository.BackupID, lists map[uint32][]*wire.ObjectReference) {
	for _, backupID := range expired {
		_, manifest, err := b.repository.ReadBackup(ctx, backupID)
		if err != nil {
			clear(lists)
			return
		}
		for index, backedUp := range repository.IteratePartitions(manifest) {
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

// releasePartition can delete the objects of any partition, but holds only the log of its own.
func (t *task) releasePartition(ctx context.Context, isOwnPartition bool) (err error) {
	request := t.request
	if isOwnPartition && request.Partition != nil {
		_, err = t.holdLog(t.getHolderID(), request.Partition.GetLastEntry().GetIndex())
	}
	if len(request.ExpiredPredecessors) > 0 {
		return repository.NewError(client.ErrConditionFailed, "the objects of a dropped table stay until the upgrade is finalized")
	}
	for _, directory := range request.ExpiredDirectories {
		sequences := repository.SequenceRange{Last: directory.LastSequence}
		if directory.TableId == t.table.Id {
			sequences.First = request.FirstSequence
		}
		if err == nil {
			err = t.repository.DeleteDirectory(ctx, id.Table(directory.TableId), sequences, directory.Name)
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
	return t.directory.DeleteUnreferenced(ctx, repository.SequenceRange{First: request.FirstSequence, Last: request.OldestSequence}, kept)
}

// listKeptObjects includes the incomplete base, which a later backup may have completed.
func listKeptObjects(list *wire.ObjectList) []*wire.ObjectReference {
	return slices.Concat(listRestoredObjects(list), list.NextBase.GetChunks(), list.NextBase.GetPatches())
}
