package runengine

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/storage/run"
)

// keyPrefix is the start of a key, padded with zeroes. Two prefixes that differ have the order of their keys.
type keyPrefix struct{ table, hash uint64 }

func makeKeyPrefix(key []byte) keyPrefix {
	if len(key) < run.MinKeyBytes {
		var padded [run.MinKeyBytes]byte
		copy(padded[:], key)
		key = padded[:]
	}
	return keyPrefix{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

// compareKeys is bytes.Compare, and reads the keys only if their prefixes are equal.
func compareKeys(firstPrefix, secondPrefix keyPrefix, first, second []byte) int {
	switch {
	case firstPrefix.table != secondPrefix.table:
		return cmp.Compare(firstPrefix.table, secondPrefix.table)
	case firstPrefix.hash != secondPrefix.hash:
		return cmp.Compare(firstPrefix.hash, secondPrefix.hash)
	default:
		return bytes.Compare(first, second)
	}
}
