package wal

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// IdentifyFile returns an empty FileIdentity if the kernel or a seccomp filter lacks statx.
func (systemFS) IdentifyFile(path string) (FileIdentity, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	switch {
	case errors.Is(err, unix.ENOSYS), errors.Is(err, unix.EPERM):
		return FileIdentity{}, nil
	case err != nil:
		return FileIdentity{}, &os.PathError{Op: "statx", Path: path, Err: err}
	}
	identity := FileIdentity{Inode: status.Ino}
	if status.Mask&unix.STATX_BTIME != 0 && status.Btime.Sec != 0 {
		identity.BirthTime = uint64(time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano())
	}
	return identity, nil
}
