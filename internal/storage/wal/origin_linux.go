package wal

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// getVersionRequest is FS_IOC_GETVERSION, _IOR('v', 1, long). It differs from FS_IOC_GETFLAGS, _IOR('f', 1, long), only in its type.
const getVersionRequest = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8

// readGeneration returns 0 if the file system has none. ext4, XFS and btrfs store an int.
func readGeneration(path string) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	// FUSE may write a long.
	generation, ioctlErr := unix.IoctlGetInt(int(file.Fd()), getVersionRequest)
	if ioctlErr != nil {
		generation = 0
	}
	return uint64(generation), file.Close()
}

// IdentifyFile returns only the generation if the kernel or a seccomp filter lacks statx.
func (systemFS) IdentifyFile(path string) (FileIdentity, error) {
	generation, err := readGeneration(path)
	if err != nil {
		return FileIdentity{}, err
	}
	var status unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	switch {
	case errors.Is(err, unix.ENOSYS), errors.Is(err, unix.EPERM):
		return FileIdentity{Generation: generation}, nil
	case err != nil:
		return FileIdentity{}, &os.PathError{Op: "statx", Path: path, Err: err}
	}
	identity := FileIdentity{Inode: status.Ino, Generation: generation}
	if status.Mask&unix.STATX_BTIME != 0 && status.Btime.Sec != 0 {
		identity.BirthTime = uint64(time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano())
	}
	return identity, nil
}
