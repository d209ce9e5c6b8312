package medium

import "golang.org/x/sys/unix"

// getBlockSize returns the unit of the block counts. Bsize is only the preferred size of a transfer.
func getBlockSize(status *unix.Statfs_t) uint64 { return uint64(status.Frsize) }
