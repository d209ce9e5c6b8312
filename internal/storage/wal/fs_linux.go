package wal

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// openDirectWriter returns a descriptor with O_DIRECT, or buffered itself if the file system does not support it.
// journal/wal.md compares the write modes.
func openDirectWriter(buffered *os.File) (*os.File, error) {
	writer, err := os.OpenFile(buffered.Name(), os.O_WRONLY|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) {
		return buffered, nil
	}
	return writer, err
}

func (f *systemFile) Allocate(size int64) error {
	err := f.callWithRetry("fallocate", func(descriptor int) error {
		var status unix.Stat_t
		if err := unix.Fstat(descriptor, &status); err != nil {
			return err
		}
		offset := findAllocationOffset(&status, size)
		return unix.Fallocate(descriptor, 0, offset, size-offset)
	})
	if errors.Is(err, unix.EOPNOTSUPP) {
		return f.appendZeroes(size)
	}
	return err
}

// findAllocationOffset skips the blocks that a growing file already has, unless it is sparse, as a copy can be. tmpfs visits
// each page of the range, which takes 35 to 120 ms for 1 GiB.
func findAllocationOffset(status *unix.Stat_t, size int64) int64 {
	const statBlockBytes = 512
	if status.Size >= size || status.Blocks*statBlockBytes < status.Size {
		return 0
	}
	return status.Size
}

func (f *systemFile) Sync() error { return f.callWithRetry("fdatasync", unix.Fdatasync) }

// callWithRetry repeats a system call that a signal interrupted.
func (f *systemFile) callWithRetry(operation string, call func(descriptor int) error) error {
	for {
		err := call(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: operation, Path: f.Name(), Err: err}
		}
	}
}

// enableDirectIO returns false if the file system does not support direct I/O.
func enableDirectIO(file *os.File) bool {
	// Only the owner of a file may save its reads the check of the access time.
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT|unix.O_NOATIME)
	if errors.Is(err, unix.EPERM) {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
	return err == nil
}

// getDirectAlignment returns PageSize if the kernel reports no alignment, as before version 6.1.
func getDirectAlignment(file *os.File) int {
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	if err != nil || status.Mask&unix.STATX_DIOALIGN == 0 || status.Dio_offset_align == 0 {
		return PageSize
	}
	return int(max(status.Dio_offset_align, status.Dio_mem_align))
}

// disableCopyOnWrite makes btrfs overwrite the files that are created in directory from now on, so that their allocated blocks
// stay usable on a full disk. After a failure, a write on such a disk returns ErrDiskFull.
func disableCopyOnWrite(directory string) {
	const noCopyOnWriteFlag = 0x00800000 // FS_NOCOW_FL
	var status unix.Statfs_t
	if unix.Statfs(directory, &status) != nil || uint32(status.Type) != unix.BTRFS_SUPER_MAGIC {
		return
	}
	file, err := os.Open(directory)
	if err != nil {
		return
	}
	defer file.Close()
	if flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS); err == nil && flags&noCopyOnWriteFlag == 0 {
		_ = unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWriteFlag))
	}
}
