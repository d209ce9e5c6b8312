package medium

import (
	"errors"
	"math"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// UnlimitedInodes is the AvailableInodes of a file system that allocates inodes from its blocks.
const UnlimitedInodes = math.MaxInt64

// Usage is the space of a file system that is available to an unprivileged process. It omits the quota of a user or
// a group.
type Usage struct {
	AvailableBytes, TotalBytes, AvailableInodes uint64
}

// MeasureUsage returns the usage of the file system that holds path.
func MeasureUsage(path string) (Usage, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return Usage{}, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	blockBytes := getBlockSize(&status)
	usage := Usage{
		AvailableBytes: status.Bavail * blockBytes, TotalBytes: status.Blocks * blockBytes,
		AvailableInodes: min(status.Ffree, UnlimitedInodes),
	}
	if status.Files == 0 {
		usage.AvailableInodes = UnlimitedInodes
	}
	return usage, nil
}

// IsFull reports whether err means that the file system or a quota has no free block or no free inode.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
