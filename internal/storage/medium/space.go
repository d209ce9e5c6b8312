package medium

import (
	"os"

	"golang.org/x/sys/unix"
)

// Usage is the size of a file system, and the part of it that an unprivileged process can still allocate.
type Usage struct{ AvailableBytes, TotalBytes uint64 }

// MeasureUsage returns the usage of the file system that holds path.
func MeasureUsage(path string) (Usage, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return Usage{}, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	blockBytes := getBlockBytes(&status)
	return Usage{AvailableBytes: status.Bavail * blockBytes, TotalBytes: status.Blocks * blockBytes}, nil
}
