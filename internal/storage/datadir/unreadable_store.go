package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// unreadableMarkerName is an empty file in a store that was quarantined only because pages of its WAL were unreadable.
const unreadableMarkerName = "wal.unreadable"

func (d *Directory) getUnreadableMarkerPath(store id.Store) string {
	return filepath.Join(d.GetPathOfStore(store), unreadableMarkerName)
}

// MarkStoreAsUnreadable precedes QuarantineStore.
func (d *Directory) MarkStoreAsUnreadable() error {
	if err := os.WriteFile(d.getUnreadableMarkerPath(d.GetIdentity().StoreID), nil, 0o600); err != nil {
		return err
	}
	return medium.SyncDirectory(d.GetStorePath())
}

// FindUnreadableStore returns a quarantined store of MarkStoreAsUnreadable, or 0.
func (d *Directory) FindUnreadableStore() id.Store {
	stores, _ := d.ListQuarantinedStores() // After an error they stay quarantined.
	for _, store := range stores {
		if _, err := os.Stat(d.getUnreadableMarkerPath(store)); err == nil {
			return store
		}
	}
	return 0
}

// RestoreStore durably makes a result of FindUnreadableStore the current store, and so quarantines the present one. The marker
// goes first, so that a later quarantine for another cause is final.
func (d *Directory) RestoreStore(store id.Store) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if err := errors.Join(os.Remove(d.getUnreadableMarkerPath(store)), medium.SyncDirectory(d.GetPathOfStore(store))); err != nil {
		return fmt.Errorf("restore store %016x: %w", uint64(store), err)
	}
	identity := d.GetIdentity()
	identity.StoreID = store
	return d.saveIdentity(identity)
}
