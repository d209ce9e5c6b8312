package repository

import (
	"context"
	"fmt"
	"strings"
)

// A pin tells the retention of the original table, which may be in another cluster, that a restore needs a backup.

const pinDirectory = "pins/"

// formatPinName identifies a restore by its version epoch, which is known before its table exists.
func formatPinName(backupID BackupID, versionEpoch uint32) string {
	return fmt.Sprintf("%s%s.%d", pinDirectory, backupID, versionEpoch)
}

// PinBackup records that the restore with versionEpoch is reading a backup. It may be repeated.
func (r *Repository) PinBackup(ctx context.Context, backupID BackupID, versionEpoch uint32) error {
	return r.writeBytes(ctx, formatPinName(backupID, versionEpoch), []byte(backupID.String()), false)
}

// UnpinBackup reverses PinBackup.
func (r *Repository) UnpinBackup(ctx context.Context, backupID BackupID, versionEpoch uint32) error {
	return r.deleteObject(ctx, formatPinName(backupID, versionEpoch))
}

// ListPinnedBackups returns the IDs of the backups with an incomplete restore.
func (r *Repository) ListPinnedBackups(ctx context.Context) ([]string, error) {
	names, err := r.listNames(ctx, pinDirectory, endOfNames)
	for index, name := range names {
		names[index], _, _ = strings.Cut(name, ".")
	}
	return names, err
}
