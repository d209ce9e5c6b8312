package wal

import (
	"errors"
	"fmt"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// IdentifyFile hashes the inode number and the birth time. Neither changes with a rename, a new owner or a new mount. The
// inode number alone is not enough, because a file that replaces a deleted one often gets its number.
func (systemFS) IdentifyFile(path string) (uint64, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	switch {
	case errors.Is(err, unix.ENOSYS), errors.Is(err, unix.EPERM):
		return 0, nil // The kernel or a seccomp filter lacks statx.
	case err != nil:
		return 0, &os.PathError{Op: "statx", Path: path, Err: err}
	case status.Mask&unix.STATX_BTIME == 0 || status.Btime.Sec == 0:
		return 0, nil
	default:
		return xxh3.Hash(fmt.Appendf(nil, "%d %d %d", status.Ino, status.Btime.Sec, status.Btime.Nsec)), nil
	}
}
