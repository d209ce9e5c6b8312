package repository

import (
	"context"
	"fmt"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// A pin tells the retention of the original table, which may be in another cluster, that a restore needs a backup.

const pinDirectory = "pins/"

func formatPinName(backupID BackupID, restored id.Table) string {
	return fmt.Sprintf("%s%s.%010x", pinDirectory, backupID, uint64(restored))
}

// PinBackup records that the table restored is reading a backup. It may be repeated.
func (r *Repository) PinBackup(ctx context.Context, backupID BackupID, restored id.Table) error {
	return r.writeBytes(ctx, formatPinName(backupID, restored), []byte(backupID.String()), false)
}

// UnpinBackup reverses PinBackup.
func (r *Repository) UnpinBackup(ctx context.Context, backupID BackupID, restored id.Table) error {
	return r.deleteObject(ctx, formatPinName(backupID, restored))
}

// ListPinnedBackups returns the IDs of the backups with an incomplete restore.
func (r *Repository) ListPinnedBackups(ctx context.Context) ([]string, error) {
	names, err := r.listNames(ctx, pinDirectory, endOfNames)
	for index, name := range names {
		names[index], _, _ = strings.Cut(name, ".")
	}
	return names, err
}
