package datadir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The file holds a wire.StoreList followed by its XXH3. It belongs to the directory, so it outlives a quarantined store.
const (
	storeListName          = "cluster-stores"
	storeListChecksumBytes = 8
)

// SaveStoreList durably replaces the directory's store list.
func (d *Directory) SaveStoreList(list *wire.StoreList) error {
	data, err := list.MarshalVT()
	if err != nil {
		return err
	}
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	return WriteFileAtomically(filepath.Join(d.path, storeListName), binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)))
}

// ReadStoreList returns nil if the directory has no list. After an error the node can run without one: the manager sends
// it again, and a rebuild does not count the store in its majority.
func (d *Directory) ReadStoreList() (*wire.StoreList, error) {
	path := filepath.Join(d.path, storeListName)
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	size := len(data) - storeListChecksumBytes
	if size < 0 || binary.LittleEndian.Uint64(data[size:]) != xxh3.Hash(data[:size]) {
		return nil, fmt.Errorf("%s has a wrong checksum", path)
	}
	list := &wire.StoreList{}
	if err := list.UnmarshalVT(data[:size]); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return list, nil
}
