package backupserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A backup refers only to objects of its parent, and to objects with a sequence above its parent's. So if no later backup
// has a parent below the oldest kept one, an object up to that one's sequence is needed only if that one refers to it.
// That stays true whatever runs later, so the deletion needs no lock, and a superseded coordinator may finish it.

// pinDuration is the time by which an incomplete restore delays the expiry of its backup. It may have been abandoned.
const pinDuration = 7 * 24 * time.Hour

// releasePartitions follows a complete backup. It frees the logs that the backup covers, and deletes expired backups.
func (b *backupJob) releasePartitions(ctx context.Context) error {
	var oldestSequence uint64
	var oldest *wire.BackupManifest
	var predecessors []*wire.BackupPredecessor
	expiryErr := b.retryOperation(ctx, func(ctx context.Context) (err error) {
		if predecessors, err = b.deletePredecessorSummaries(ctx); err == nil {
			oldestSequence, oldest, err = b.deleteExpiredSummaries(ctx)
		}
		return err
	})
	err := b.visitPartitions(ctx, func(ctx context.Context, index uint32) error {
		request := &wire.BackupTask{
			Type: wire.BackupTask_TYPE_RELEASE, Partition: b.manifest.Partitions[index], ExpiredPredecessors: predecessors,
		}
		if oldest != nil {
			request.Oldest, request.OldestSequence = oldest.Partitions[index], oldestSequence
		}
		_, err := b.runTask(ctx, index, request)
		return err
	})
	if err == nil {
		err = b.retryOperation(ctx, func(ctx context.Context) error { return b.deletePredecessorManifests(ctx, predecessors) })
	}
	return cmp.Or(expiryErr, err)
}

// deleteSummaries deletes the leading backups, up to the first that is pinned and for which respectsPin is true. It
// returns their number. A restore writes its pin and then reads the summary, so the pins are listed again afterwards.
func (b *backupJob) deleteSummaries(
	ctx context.Context, backups []repository.BackupID, respectsPin func(repository.BackupID) bool,
) (int, error) {
	countUnpinned := func(ctx context.Context) (count int, _ error) {
		pinnedIDs, err := b.repository.ListPinnedBackups(ctx)
		for count < len(backups) && (!slices.Contains(pinnedIDs, backups[count].String()) || !respectsPin(backups[count])) {
			count++
		}
		return count, err
	}
	count, err := countUnpinned(ctx)
	if err != nil || count == 0 {
		return 0, err
	}
	backups = backups[:count]
	summaries, _, err := b.repository.ReadSummaries(ctx, backups)
	for index := 0; err == nil && index < count; index++ {
		if err = b.confirmKeepSeconds(); err == nil {
			err = b.repository.DeleteSummary(ctx, backups[index])
		}
	}
	undoErr := b.retryOperation(context.WithoutCancel(ctx), func(ctx context.Context) (err error) {
		count, err = countUnpinned(ctx)
		for _, summary := range summaries {
			if err == nil && count < len(backups) && summary.Backup.Id >= backups[count].String() {
				err = b.repository.WriteSummary(ctx, summary)
			}
		}
		return err
	})
	return count, cmp.Or(err, undoErr)
}

// confirmKeepSeconds fails if the job has ended, or if a change of the schedule requires a new selection of the expired backups.
func (b *backupJob) confirmKeepSeconds() error {
	previous := b.record.KeepSeconds
	if err := b.updateJob(nil); err != nil || b.record.KeepSeconds == previous {
		return err
	}
	b.hasExpiredBackups = false
	return fmt.Errorf("keep_seconds has changed from %d to %d", previous, b.record.KeepSeconds)
}

// deleteExpiredSummaries returns the oldest kept backup, or nil if none has expired.
func (b *backupJob) deleteExpiredSummaries(ctx context.Context) (oldestSequence uint64, oldest *wire.BackupManifest, _ error) {
	if b.record.KeepSeconds == 0 {
		return 0, nil, nil
	}
	backups, err := b.listTableBackups(ctx, b.backupID.Table)
	if err != nil {
		return 0, nil, err
	}
	summaries, _, err := b.repository.ReadSummaries(ctx, backups)
	if err != nil {
		return 0, nil, err
	}
	pinnedIDs, err := b.repository.ListPinnedBackups(ctx)
	if err != nil {
		return 0, nil, err
	}
	for _, summary := range summaries {
		summary.Age += measureAgeJump(summary, b.record.Summary)
	}
	// A rollback or a forced recovery can set the age back. No backup is younger than a later one.
	for index := len(summaries) - 2; index >= 0; index-- {
		summaries[index].Age = min(summaries[index].Age, summaries[index+1].Age)
	}
	for _, summary := range summaries {
		if slices.Contains(pinnedIDs, summary.Backup.Id) {
			summary.Age += pinDuration.Microseconds()
		}
	}
	expiredCount := countExpired(backups, summaries, b.getMinKeptAge())
	// A failed attempt may have deleted the summaries, and not their objects.
	if b.hasExpiredBackups = b.hasExpiredBackups || expiredCount > 0; !b.hasExpiredBackups || len(backups) == 0 {
		return 0, nil, nil
	}
	deletedCount, err := b.deleteSummaries(ctx, backups[:expiredCount], func(backupID repository.BackupID) bool {
		return !slices.Contains(pinnedIDs, backupID.String()) // countExpired has allowed for the other pins.
	})
	if err != nil || deletedCount < expiredCount {
		return 0, nil, err
	}
	kept := backups[expiredCount]
	summary, oldest, err := b.repository.ReadBackup(ctx, kept)
	if err != nil {
		return 0, nil, err
	}
	return kept.Sequence, oldest, b.manifests.DeleteUnreferenced(ctx, kept.Sequence, []*wire.ObjectReference{summary.Manifest})
}

// measureAgeJump returns the microseconds by which the age has advanced more than the time, between two cuts. A
// partition that restarts empty loses the lag of its age. With this correction a backup expires only if both clocks agree.
func measureAgeJump(earlier, later *wire.BackupSummary) int64 {
	elapsedTime := later.Backup.Time.AsTime().UnixMicro() - earlier.Backup.Time.AsTime().UnixMicro()
	return max(later.Age-earlier.Age-elapsedTime, 0)
}

// getMinKeptAge counts from the verification, and not from the cut. A backup is therefore deleted only if every object
// of a later one has been found intact since it expired.
func (b *backupJob) getMinKeptAge() int64 {
	return min(getVerifiedAge(b.manifest), b.record.Summary.Age) - convertSeconds(b.record.KeepSeconds).Microseconds()
}

// countExpired returns the number of leading backups that may be deleted: they are from before minAge, and every later
// backup descends from the next one or from none. summaries lacks those that are damaged.
func countExpired(backups []repository.BackupID, summaries []*wire.BackupSummary, minAge int64) (count int) {
	summariesByID := map[string]*wire.BackupSummary{}
	for _, summary := range summaries {
		summariesByID[summary.Backup.Id] = summary
	}
	for index, backupID := range backups[:max(len(backups)-1, 0)] {
		if summary := summariesByID[backupID.String()]; summary != nil && summary.Age >= minAge {
			break
		} else if summary != nil {
			count = index + 1
		}
	}
	for index := len(backups) - 1; index > count; index-- {
		parentSequence := summariesByID[backups[index].String()].GetParentSequence()
		for parentSequence != 0 && count > 0 && parentSequence < backups[count].Sequence {
			count--
		}
	}
	return count
}

func (t *task) releasePartition(ctx context.Context) error {
	_, err := t.holdLog(t.getHolderID(), t.request.Partition.GetLastEntry().GetIndex())
	if err == nil {
		err = t.deletePredecessorObjects(ctx)
	}
	if err != nil || t.request.Oldest == nil {
		return err
	}
	list, err := readObjectList(ctx, t.directory, t.request.Oldest.Objects)
	if err != nil {
		return err
	}
	return t.directory.DeleteUnreferenced(ctx, t.request.OldestSequence, append(listKeptObjects(list), t.request.Oldest.Objects))
}

// listKeptObjects includes the incomplete base, which a later backup may have completed.
func listKeptObjects(list *wire.ObjectList) []*wire.ObjectReference {
	return slices.Concat(listRestoredObjects(list), list.NextBase.GetChunks(), list.NextBase.GetPatches())
}
