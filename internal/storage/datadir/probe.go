package datadir

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

const (
	probeName         = ballastName + "-probe"
	minProbeStepBytes = 256 << 10
)

// probeUsage finds a quota, which statfs does not report, by allocating up to byteCount bytes and inodeCount inodes.
// It returns usage, with each resource that was refused reduced to the part that was granted. No portable call reads
// a quota: see journal/inodes-and-quotas.md.
func probeUsage(directory string, usage medium.Usage, byteCount, inodeCount uint64) (medium.Usage, error) {
	path := filepath.Join(directory, probeName)
	createdCount, err := createEmptyFiles(path, inodeCount)
	if medium.IsFull(err) {
		usage.AvailableInodes = createdCount
	}
	if createdCount == 0 && medium.IsFull(err) {
		usage.AvailableBytes = 0 // A directory needs a block too.
	}
	for grantedBytes := uint64(0); createdCount > 0 && grantedBytes < byteCount; {
		nextBytes := min(byteCount, grantedBytes+max(minProbeStepBytes, grantedBytes/8))
		if err := allocateFile(filepath.Join(path, "0"), nextBytes); err != nil {
			if medium.IsFull(err) {
				usage.AvailableBytes = grantedBytes
			}
			break
		}
		grantedBytes = nextBytes
	}
	return usage, os.RemoveAll(path)
}

// allocateFile extends the file at path to at least sizeBytes, and reserves its blocks.
func allocateFile(path string, sizeBytes uint64) error {
	file, _, err := wal.DirectFS{}.OpenFile(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Allocate(int64(wal.AlignUp(int(sizeBytes)))), file.Close())
}
