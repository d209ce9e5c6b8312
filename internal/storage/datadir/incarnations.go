package datadir

import (
	"encoding/binary"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// incarnationsName is a file with three parts: a checksum of the rest and the number of incarnations, the incarnations,
// and the address of the last one. The numbers are little-endian and have 64 bits. The file is outside the WAL because
// release 0.1.0 would misread a new record.
const (
	incarnationsName        = "incarnations"
	incarnationsHeaderBytes = 16
)

// LoadIncarnations returns the arguments of the last SaveIncarnations on a store. It returns nothing for a damaged
// file, which leaves the store's WAL position as its only credential.
func (d *Directory) LoadIncarnations(store id.Store) (incarnations []uint64, address string, err error) {
	data, err := readFile(filepath.Join(d.GetPathOfStore(store), incarnationsName))
	if err != nil {
		return nil, "", err
	}
	if len(data) < incarnationsHeaderBytes || binary.LittleEndian.Uint64(data) != xxh3.Hash(data[8:]) {
		return nil, "", nil
	}
	count := binary.LittleEndian.Uint64(data[8:])
	rest := data[incarnationsHeaderBytes:]
	if count > uint64(len(rest)/8) {
		return nil, "", nil
	}
	for range count {
		incarnations = append(incarnations, binary.LittleEndian.Uint64(rest))
		rest = rest[8:]
	}
	return incarnations, string(rest), nil
}

// SaveIncarnations durably records the latest processes that were activated on the current store, and the address of
// the last one.
func (d *Directory) SaveIncarnations(incarnations []uint64, address string) error {
	data := binary.LittleEndian.AppendUint64(make([]byte, 8), uint64(len(incarnations)))
	for _, incarnation := range incarnations {
		data = binary.LittleEndian.AppendUint64(data, incarnation)
	}
	data = append(data, address...)
	binary.LittleEndian.PutUint64(data, xxh3.Hash(data[8:]))
	return replaceSmallFile(filepath.Join(d.GetStorePath(), incarnationsName), data)
}
