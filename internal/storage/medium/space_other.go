//go:build !linux

package medium

import (
	"os"

	"golang.org/x/sys/unix"
)

func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Bsize) }

// Preallocate reserves space only on Linux.
func Preallocate(*os.File, int64) error { return nil }
