package datadir

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// incarnationsName is a file of little-endian 64-bit values: the checksum of the rest, then the incarnations. It is
// outside the WAL because release 0.1.0 would misread a new record.
const incarnationsName = "incarnations"

// LoadIncarnations returns the argument of the last SaveIncarnations on a store. It returns nothing for a damaged
// file, which leaves the store's WAL position as its only credential.
func (d *Directory) LoadIncarnations(store id.Store) (incarnations []uint64, err error) {
	data, err := os.ReadFile(filepath.Join(d.getPathOfStore(store), incarnationsName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if len(data) < 8 || len(data)%8 != 0 || binary.LittleEndian.Uint64(data) != xxh3.Hash(data[8:]) {
		return nil, nil
	}
	for rest := data[8:]; len(rest) > 0; rest = rest[8:] {
		incarnations = append(incarnations, binary.LittleEndian.Uint64(rest))
	}
	return incarnations, nil
}

// SaveIncarnations durably records the latest processes that were activated on the current store.
func (d *Directory) SaveIncarnations(incarnations []uint64) error {
	data := make([]byte, 8)
	for _, incarnation := range incarnations {
		data = binary.LittleEndian.AppendUint64(data, incarnation)
	}
	binary.LittleEndian.PutUint64(data, xxh3.Hash(data[8:]))
	return WriteFileAtomically(filepath.Join(d.GetStorePath(), incarnationsName), data)
}
