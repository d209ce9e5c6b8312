package datadir

import (
	"errors"
	"os"
	"path/filepath"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// storeListName is the message file of a wire.StoreList. It belongs to the directory, so it outlives a quarantined store.
const storeListName = "cluster-stores"

// SaveStoreList durably replaces the directory's store list.
func (d *Directory) SaveStoreList(list *wire.StoreList) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	return writeMessageFile(filepath.Join(d.path, storeListName), list)
}

// ReadStoreList returns nil if the directory has no list. After an error the node can run without one: the manager sends
// it again, and a rebuild does not count the store in its majority.
func (d *Directory) ReadStoreList() (*wire.StoreList, error) {
	list := &wire.StoreList{}
	if err := readMessageFile(filepath.Join(d.path, storeListName), list); errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return list, nil
}
