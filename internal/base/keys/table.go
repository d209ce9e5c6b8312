package keys

import (
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// Kinds of a partition's records of backups. No backup contains them.
const (
	// KindBackupControl holds the wire.BackupControl of the table, in partition 0.
	KindBackupControl Kind = 'K'
	// KindRestoreProgress holds the position of a restore.
	KindRestoreProgress Kind = 'Z'
)

const tableBytes = 8

// ReplaceTable moves a key of source, or the end of its last range, to target. It changes key in place.
func ReplaceTable(key []byte, source, target id.Table) {
	if len(key) >= tableBytes {
		binary.BigEndian.PutUint64(key, binary.BigEndian.Uint64(key)-uint64(source)+uint64(target))
	}
}

// GetHash returns the hash in a key of a table.
func GetHash(key []byte) uint64 { return binary.BigEndian.Uint64(key[tableBytes:]) }
