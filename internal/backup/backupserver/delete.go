package backupserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// maxDirectoryDeletions bounds the directories that deleteBackups empties at a time.
const maxDirectoryDeletions = 32

// deleteBackups deletes the summaries of a table, and then its directories in order. The page token is the next directory.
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
	if _, err := s.listDeletableBackups(ctx, target, last, request.IgnorePins); err != nil {
		return nil, err
	}
	lastSequence, err := fenceTable(ctx, target, last)
	if err != nil {
		return nil, err
	}
	// A job may have stored a backup between the first listing and the claim.
	backups, err := s.listDeletableBackups(ctx, target, last, request.IgnorePins)
	last.Sequence = lastSequence
	deadline := time.Now().Add(sliceDuration)
	for ; err == nil && len(backups) > 0; backups = backups[1:] {
		if err = target.DeleteSummary(ctx, backups[0]); err == nil && time.Now().After(deadline) {
			return &keelsonv1.DeleteBackupsResponse{NextPageToken: "0"}, nil
		}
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
		group.Go(func() error { return target.DeleteDirectory(ctx, last, name) })
	}
	if err := group.Wait(); err != nil || response.NextPageToken != "" {
		return response, err
	}
	// The manifests tell a repeated command that the deletion is incomplete.
	return response, target.DeleteDirectory(ctx, last, repository.ManifestDirectoryName)
}

// listDeletableBackups returns no backup after an earlier page has deleted them.
func (s *Service) listDeletableBackups(
	ctx context.Context, target *repository.Repository, last repository.BackupID, ignoresPins bool,
) ([]repository.BackupID, error) {
	tableID := fmt.Sprintf("%010x", uint64(last.Table))
	if table, err := s.findTable(ctx, func(table *keelsonv1.TableInfo) bool { return table.Id == tableID }); err != nil {
		return nil, err
	} else if table != nil {
		return nil, repository.NewError(client.ErrConditionFailed,
			"backup %s is of table %q, which this cluster has; --keep deletes its backups", last, table.Name)
	}
	backups, err := target.ListTableBackups(ctx, last.Table)
	if err != nil {
		return nil, err
	}
	if count := len(backups); count > 0 && backups[count-1] != last {
		return nil, repository.NewError(client.ErrConditionFailed,
			"the newest backup of table %s is %s, expected %s; that table may still be backed up", tableID, backups[count-1], last)
	} else if count == 0 {
		if exists, err := target.GetManifestDirectory(last.Table).HasObjects(ctx, last.Sequence); err != nil || exists {
			return nil, err
		}
		return nil, target.RequireBackup(ctx, last)
	}
	pinnedIDs, err := target.ListPinnedBackups(ctx)
	for _, backupID := range backups {
		if !ignoresPins && slices.Contains(pinnedIDs, backupID.String()) {
			return nil, repository.NewError(client.ErrConditionFailed,
				"an incomplete restore has pinned backup %s; add --ignore-pins if that restore is abandoned", backupID)
		}
	}
	return backups, err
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
