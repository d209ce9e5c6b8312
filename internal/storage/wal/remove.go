package wal

import (
	"os"
	"syscall"
)

// removalStepBytes take a file system that discards freed blocks about a millisecond.
const removalStepBytes = 4 << 20

// GradualRemover is an FS that can spread the release of a file's blocks over time. A disk that discards them at once delays
// the syncs of the WAL by about 0.2 ms for each MiB (journal/second-sync-and-one-core.md).
type GradualRemover interface {
	// RemoveGradually is Remove for a file that the process no longer reads. It calls pause between its steps.
	RemoveGradually(path string, pause func()) error
}

// RemoveGradually implements GradualRemover. It leaves the content of a file with another hard link as it is.
func (fs DirectFS) RemoveGradually(path string, pause func()) error {
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return fs.Remove(path)
	}
	defer file.Close() // It frees the remaining blocks, also after an error below.
	if err := fs.Remove(path); err != nil {
		return err
	}
	if info, err := file.Stat(); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
		for size := info.Size() - removalStepBytes; size > 0 && file.Truncate(size&^(PageSize-1)) == nil; size -= removalStepBytes {
			pause()
		}
	}
	return nil
}
