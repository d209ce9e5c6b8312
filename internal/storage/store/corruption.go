package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// corruptSuffix names the file next to Pebble's directory that holds the text of an ErrCorrupt until the next Open.
const corruptSuffix = ".corrupt"

// markCorrupt returns cause if the next Open will act on it. Otherwise the result does not wrap ErrCorrupt, because a
// restart would meet the same data.
func (db *DB) markCorrupt(cause error) error {
	if db.options.IsReadOnly {
		return errors.New(cause.Error())
	}
	db.corruptionMutex.Lock()
	defer db.corruptionMutex.Unlock()
	if err := db.writeFileAtomically(db.directory+corruptSuffix, []byte(cause.Error())); err != nil {
		return fmt.Errorf("record %q: %w", cause.Error(), err)
	}
	return cause
}

// quarantineCorruptTables completes markCorrupt. Pebble must be closed.
func (db *DB) quarantineCorruptTables() error {
	path := db.directory + corruptSuffix
	cause, err := db.readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil && !errors.Is(err, medium.ErrUnreadable) {
		return err
	}
	if err := db.quarantineDirectory(errors.New(string(cause))); err != nil {
		return err
	}
	return errors.Join(db.options.FS.Remove(path), db.syncDirectory(db.options.FS.PathDir(path)))
}
