package repository

import (
	"context"
	"fmt"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// A pin tells the retention of the original table, which may be in another cluster, that a restore needs a backup.

const pinDirectory = "pins/"

// Pin is the name of a pin's object.
type Pin string

// MakeTablePin identifies a restore by its table. Release 0.3.0 deletes only this pin.
func MakeTablePin(backupID BackupID, restored id.Table) Pin {
	return Pin(fmt.Sprintf("%s%s.%010x", pinDirectory, backupID, uint64(restored)))
}

// MakeEpochPin identifies a restore by its version epoch, which is known before its table exists. It needs
// id.ClusterVersion4.
func MakeEpochPin(backupID BackupID, versionEpoch uint32) Pin {
	return Pin(fmt.Sprintf("%s%s.%d", pinDirectory, backupID, versionEpoch))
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
