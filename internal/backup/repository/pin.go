package repository

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// A pin tells the retention of the original table, which may be in another cluster, that a restore needs a backup.

const pinDirectory = "pins/"

// Pin is the name of a pin's object.
type Pin string

// MakePin identifies a restore by its version epoch, which is known before its table exists.
func MakePin(origin *keelsonv1.TableOrigin) Pin {
	return Pin(fmt.Sprintf("%s%s.%d", pinDirectory, origin.GetBackupId(), origin.GetVersionEpoch()))
}

// PinBackup records that a restore is reading a backup. It may be repeated.
func (r *Repository) PinBackup(ctx context.Context, pin Pin) error {
	return r.writeBytes(ctx, string(pin), []byte(pin), false)
}

// UnpinBackup reverses PinBackup.
func (r *Repository) UnpinBackup(ctx context.Context, pin Pin) error {
	return r.deleteObject(ctx, string(pin))
}

// ListPinnedBackups returns the IDs of the backups with an incomplete restore.
func (r *Repository) ListPinnedBackups(ctx context.Context) ([]string, error) {
	names, err := r.listNames(ctx, pinDirectory, endOfNames)
	for index, name := range names {
		names[index], _, _ = strings.Cut(name, ".")
	}
	return names, err
}

// DeleteUnpinnedSummary is DeleteSummary unless the backup has a pin. A restore writes its pin and then reads the summary, so
// the pins are listed again afterwards, and the summary is written back if it has one.
func (r *Repository) DeleteUnpinnedSummary(ctx context.Context, backupID BackupID) (isDeleted bool, _ error) {
	const retryDelay = time.Second
	if pinnedIDs, err := r.ListPinnedBackups(ctx); err != nil || slices.Contains(pinnedIDs, backupID.String()) {
		return false, err
	}
	summary, err := r.ReadSummary(ctx, backupID)
	if err != nil && !IsObjectError(err) {
		return false, err
	}
	deletionErr := r.DeleteSummary(ctx, backupID)
	ctx = context.WithoutCancel(ctx)
	for deadline := time.Now().Add(transferTimeout); ; time.Sleep(retryDelay) {
		pinnedIDs, err := r.ListPinnedBackups(ctx)
		isPinned := slices.Contains(pinnedIDs, backupID.String())
		if isPinned && summary != nil {
			err = r.WriteSummary(ctx, summary)
		}
		if err == nil || time.Now().After(deadline) {
			return !isPinned, cmp.Or(deletionErr, err)
		}
	}
}
