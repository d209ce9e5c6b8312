package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// The entries of a store that hold its applied data. An engine also owns those that start with its name and a dot.
const (
	// RunsName is the directory of package runengine.
	RunsName = "runs"
	// PebbleName is the directory of the engine of formats 1 and 2, which only keelson-migrate reads.
	PebbleName = "pebble"
	// UnmigratedName is the directory in which keelson-migrate keeps Pebble's files if they may hold a row that runs lacks. No
	// server reads it.
	UnmigratedName = "unmigrated"
)

// ErrNeedsMigration means that a directory or a store has a format that servers no longer read.
var ErrNeedsMigration = errors.New("the data needs migration")

// MakeMigrationError returns an ErrNeedsMigration that has cause and the command for this directory.
func (d *Directory) MakeMigrationError(cause string) error {
	return fmt.Errorf("%w: %s; stop the server and run `keelson-migrate %s`", ErrNeedsMigration, cause, d.path)
}

// CheckStoreFormat returns ErrNeedsMigration if store has a file of Pebble. The format version does not show that:
// release 0.4.0 converts the current store after it has raised the version, and never converts a quarantined one.
func (d *Directory) CheckStoreFormat(store id.Store) error {
	// The caller handles a store that is missing or unreadable.
	entries, _ := os.ReadDir(d.GetPathOfStore(store))
	if slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return IsPebbleFile(entry.Name()) }) {
		return d.MakeMigrationError(filepath.Base(d.GetPathOfStore(store)) + " has data of format 1 or 2")
	}
	return nil
}

// IsPebbleFile reports whether the entry of a store with this name belongs to Pebble.
func IsPebbleFile(name string) bool { return strings.HasPrefix(name+".", PebbleName+".") }

// checkFormat accepts version 1 without a cluster ID, which earlier releases give to a directory until it joins a
// cluster. The identity of a manager member has no cluster ID, so its server examines the log.
func (d *Directory) checkFormat() error {
	identity := d.GetIdentity()
	isNew := identity.FormatVersion == id.ClusterVersion1 && identity.ClusterID == 0
	if identity.FormatVersion < id.OldestClusterVersion && !isNew {
		return d.MakeMigrationError(fmt.Sprintf("the directory has format version %d", identity.FormatVersion))
	}
	return d.CheckStoreFormat(identity.StoreID)
}

// OpenForMigration locks an existing directory of any role, name and earlier format. If both files of its identity are
// damaged, the identity is the zero value and every store counts as quarantined.
func OpenForMigration(path string) (*Directory, error) {
	if _, err := os.Stat(filepath.Join(path, lockName)); err != nil {
		if stores, _ := (&Directory{path: path}).ListQuarantinedStores(); len(stores) == 0 {
			return nil, fmt.Errorf("%s is not the data directory of a node or a manager member: %w", path, err)
		}
	}
	return openLocked(path, func(d *Directory) error {
		saved, _, err := d.readIdentities()
		if saved == nil {
			return err
		}
		d.identity = *saved
		return d.checkStoreVolumes()
	})
}
