package backupserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxDirectoryDeletions bounds the directories that deleteBackups empties at a time.
const maxDirectoryDeletions = 32

// deleteBackups deletes the summaries of a table, its manifests, and then its directories in order. The page token is the next directory.
func (s *Service) deleteBackups(
	ctx context.Context, request *keelsonv1.DeleteBackupsRequest,
) (*keelsonv1.DeleteBackupsResponse, error) {
	last, err := repository.ParseBackupID(request.BackupId)
	if err != nil {
		return nil, err
	}
	target, _, err := s.connectRepository(ctx, request.Location, false)
	if err != nil {
		return nil, markFinal(err)
	}
	backups, lastSequence, err := s.prepareDeletion(ctx, target, last, request.IgnorePins)
	sequences := repository.SequenceRange{Last: lastSequence}
	deadline := time.Now().Add(sliceDuration)
	for ; err == nil && len(backups) > 0; backups = backups[1:] {
		if err = target.DeleteSummary(ctx, backups[0]); err == nil && time.Now().After(deadline) {
			return &keelsonv1.DeleteBackupsResponse{NextPageToken: "0"}, nil
		}
	}
	if err == nil {
		err = deleteManifests(ctx, target, last, sequences)
	}
	if err != nil {
		return nil, err
	}
	names, err := target.ListTableDirectories(ctx, last.Table)
	if err != nil {
		return nil, err
	}
	response := &keelsonv1.DeleteBackupsResponse{}
	var group errgroup.Group
	group.SetLimit(maxDirectoryDeletions)
	names = slices.DeleteFunc(names, func(name string) bool {
		return name < request.PageToken || name == repository.ManifestDirectoryName
	})
	for index, name := range names {
		if index > 0 && time.Now().After(deadline) {
			response.NextPageToken = name
			break
		}
		group.Go(func() error { return target.DeleteDirectory(ctx, last.Table, sequences, name) })
	}
	if err := group.Wait(); err != nil || response.NextPageToken != "" {
		return response, err
	}
	return response, target.DeleteDirectory(ctx, last.Table, sequences, repository.ManifestDirectoryName)
}

// deleteManifests also deletes a summary that the store has written since the last listing. After a later write, the job
// finds that its manifest is missing.
func deleteManifests(ctx context.Context, target *repository.Repository, last repository.BackupID, sequences repository.SequenceRange) error {
	// The marker keeps the table among a claim's predecessors. A full store takes none, and must still be emptied.
	marker, _ := target.WriteDeletionMarker(ctx, last.Table, last.Sequence)
	if err := target.GetManifestDirectory(last.Table).DeleteUnreferenced(ctx, sequences, []*wire.ObjectReference{marker}); err != nil {
		return err
	}
	backups, err := target.ListTableBackups(ctx, last.Table)
	for _, backupID := range backups {
		if err == nil && backupID.Sequence <= sequences.Last {
			err = target.DeleteSummary(ctx, backupID)
		}
	}
	return err
}

// prepareDeletion returns the backups to delete, and the highest sequence of their objects. If last precedes a takeover by its
// own table, those are the backups from before the takeover, with which later ones share no object.
func (s *Service) prepareDeletion(
	ctx context.Context, target *repository.Repository, last repository.BackupID, ignoresPins bool,
) (backups []repository.BackupID, lastSequence uint64, _ error) {
	claims, err := target.ReadNewestClaims(ctx)
	if err == nil {
		backups, err = target.ListTableBackups(ctx, last.Table)
	}
	if err != nil {
		return nil, 0, err
	}
	lastSequence = last.Sequence
	for _, claim := range claims {
		takenSequence := coordinator.FindPredecessor(claim.Predecessors, uint64(last.Table)).GetSequence()
		count := slices.IndexFunc(backups, func(backupID repository.BackupID) bool { return backupID.Sequence > takenSequence })
		if claim.TableId == uint64(last.Table) && last.Sequence <= takenSequence && count >= 0 {
			return backups[:count], takenSequence, checkDeletion(ctx, target, backups[:count], last, ignoresPins)
		}
		lastSequence = max(lastSequence, takenSequence)
	}
	tableID := fmt.Sprintf("%010x", uint64(last.Table))
	if table, err := s.findTable(ctx, func(table *keelsonv1.TableInfo) bool { return table.Id == tableID }); err != nil {
		return nil, 0, err
	} else if table != nil {
		return nil, 0, repository.NewError(client.ErrConditionFailed, "backup %s is of table %q, which this cluster has; "+
			"--keep deletes its backups, and this command only those from before a takeover", last, table.Name)
	}
	if err := checkDeletion(ctx, target, backups, last, ignoresPins); err != nil {
		return nil, 0, err
	}
	fencedSequence, err := fenceTable(ctx, target, last)
	if err == nil {
		// A job may have stored a backup between the first listing and the claim.
		backups, err = target.ListTableBackups(ctx, last.Table)
	}
	if err == nil {
		err = checkDeletion(ctx, target, backups, last, ignoresPins)
	}
	return backups, max(lastSequence, fencedSequence), err
}

// checkDeletion fails unless backups ends with last. It is empty after an earlier page has deleted them.
func checkDeletion(
	ctx context.Context, target *repository.Repository, backups []repository.BackupID, last repository.BackupID, ignoresPins bool,
) error {
	if count := len(backups); count > 0 && backups[count-1] != last {
		return repository.NewError(client.ErrConditionFailed, "the newest backup of table %010x and its owner is %s, expected %s; "+
			"that table may still be backed up", uint64(last.Table), backups[count-1], last)
	} else if count == 0 {
		if names, err := target.ListTableDirectories(ctx, last.Table); err != nil || len(names) > 0 {
			return err
		}
		return target.RequireBackup(ctx, last)
	}
	pinnedIDs, err := target.ListPinnedBackups(ctx)
	for _, backupID := range backups {
		if !ignoresPins && slices.Contains(pinnedIDs, backupID.String()) {
			return repository.NewError(client.ErrConditionFailed,
				"an incomplete restore has pinned backup %s; add --ignore-pins if that restore is abandoned", backupID)
		}
	}
	return err
}

// fenceTable follows the claim of last's table with one that has no token, so that a job of that table stores no backup
// whose objects are deleted. It returns the highest sequence of the table.
func fenceTable(ctx context.Context, target *repository.Repository, last repository.BackupID) (uint64, error) {
	claims, err := target.ReadNewestClaims(ctx)
	for chainID, claim := range claims {
		if claim.TableId == uint64(last.Table) {
			if claim.Token != 0 {
				claim.Number, claim.Token = claim.Number+1, 0
				err = target.WriteClaim(ctx, chainID, claim)
			}
			return max(claim.Sequence, last.Sequence), err
		}
	}
	return last.Sequence, err
}
