package medium

import (
	"os"

	"golang.org/x/sys/unix"
)

// getBlockBytes returns the unit of the block counts. Bsize is only the preferred size of a transfer.
func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Frsize) }

// Preallocate reserves the first sizeBytes of file without changing its size.
func Preallocate(file *os.File, sizeBytes int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, sizeBytes)
}
