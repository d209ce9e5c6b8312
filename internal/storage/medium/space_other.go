//go:build !linux

package medium

import "golang.org/x/sys/unix"

func getBlockSize(status *unix.Statfs_t) uint64 { return uint64(status.Bsize) }
