package repository

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A store can execute the write of a summary at any later time, also after its backup has been deleted. A deletion therefore
// removes the manifest before any object of a partition, and a summary without its manifest is no backup.

// WriteDeletionMarker stores an object with sequence among the manifests of table. It shows that the deleted backups have left
// objects, and is deleted after those.
func (r *Repository) WriteDeletionMarker(ctx context.Context, table id.Table, sequence uint64) (*wire.ObjectReference, error) {
	return r.GetManifestDirectory(table).WriteObject(ctx, sequence, []byte("deletion in progress"), &Buffers{})
}

// PublishSummary is WriteSummary, except that it withdraws the summary if its manifest is missing afterwards. It does so even
// if ctx ends during the write.
func (r *Repository) PublishSummary(ctx context.Context, backupID BackupID, summary *wire.BackupSummary) error {
	result := make(chan error, 1)
	go func() {
		ctx := context.WithoutCancel(ctx)
		writeErr := r.WriteSummary(ctx, summary)
		if errors.Is(writeErr, client.ErrAlreadyExists) {
			result <- writeErr
			return
		}
		err := r.GetManifestDirectory(backupID.Table).CheckObject(ctx, summary.Manifest, &Buffers{})
		if errors.Is(err, errMissing) {
			writeErr, err = nil, cmp.Or(r.DeleteSummary(ctx, backupID),
				NewError(client.ErrConditionFailed, "the objects of backup %s were deleted from %s while its job ran", backupID, r.url))
		}
		result <- cmp.Or(writeErr, err)
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ReadCompleteSummaries is ReadSummaries, except that a summary without its manifest is a problem too.
func (r *Repository) ReadCompleteSummaries(
	ctx context.Context, backups []BackupID,
) (summaries []*wire.BackupSummary, problems []string, _ error) {
	summaries, problems, err := r.ReadSummaries(ctx, backups)
	namesByTable := map[id.Table][]string{}
	for index, summary := range summaries {
		backupID := backups[index]
		directory := r.GetManifestDirectory(backupID.Table)
		names, isListed := namesByTable[backupID.Table]
		if !isListed {
			if names, err = r.listNames(ctx, directory.prefix, endOfNames); err != nil {
				return nil, nil, err
			}
			namesByTable[backupID.Table] = names
		}
		name := formatName(summary.GetManifest())
		if _, exists := slices.BinarySearch(names, name); exists || summary == nil {
			continue
		}
		summaries[index] = nil
		// Retention may have deleted the backup since its summary was read.
		if !errors.Is(r.RequireBackup(ctx, backupID), client.ErrNotFound) {
			problems = append(problems, "backup "+backupID.String()+" is incomplete: "+(&ObjectError{directory.prefix + name, errMissing}).Error())
		}
	}
	return summaries, problems, err
}
