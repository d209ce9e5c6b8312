package datadir

import (
	"errors"
	"os"
	"path/filepath"
)

const (
	// reserveName is a ballast file that holds a part of the reserve, so that no other program can take it.
	reserveName = ballastName + "-reserve"
	// The file grows in steps of reserveStepBytes, and shrinks only when it has twice the needed size.
	reserveStepBytes = 4 << 20
	// maxReleaseBytes bounds one truncation unless the disk is full. tmpfs needs 0.4 ms of CPU time for each MiB, in one call.
	maxReleaseBytes = 4 * reserveStepBytes
)

// measureFile returns 0 for a missing file.
func (m *SpaceMonitor) measureFile(name string) uint64 {
	if info, err := os.Stat(filepath.Join(m.directory, name)); err == nil {
		return uint64(info.Size())
	}
	return 0
}

// computeHeldBytes returns the size that the reserve file, which has heldBytes, should have. A flush needs at most half
// of the reserve and a merge a quarter, and both together no more than usedBytes.
func (m *SpaceMonitor) computeHeldBytes(heldBytes, availableBytes, reserveBytes, usedBytes uint64) uint64 {
	switch {
	case m.full && availableBytes >= ballastFileSize && availableBytes+ballastFileSize < m.lastAvailableBytes:
		return heldBytes // Whatever is filling the disk would take this space too.
	case m.full:
		return 0
	default:
		return computeNextSize(heldBytes, min(usedBytes, reserveBytes/4*3))
	}
}

// computeNextSize returns the size of a file that has heldBytes after its next step towards neededBytes.
func computeNextSize(heldBytes, neededBytes uint64) uint64 {
	neededBytes -= neededBytes % reserveStepBytes
	if neededBytes < heldBytes && heldBytes < 2*neededBytes {
		return heldBytes
	}
	return max(neededBytes, heldBytes-min(heldBytes, maxReleaseBytes))
}

// resizeFile returns the new size, which is 0 if targetBytes could not be allocated.
func (m *SpaceMonitor) resizeFile(name string, heldBytes, targetBytes uint64) (uint64, error) {
	path := filepath.Join(m.directory, name)
	switch {
	case targetBytes == heldBytes:
		return heldBytes, nil
	case targetBytes > heldBytes && allocateFile(path, targetBytes) == nil:
		return targetBytes, nil
	case targetBytes != 0 && targetBytes < heldBytes && os.Truncate(path, int64(targetBytes)) == nil:
		return targetBytes, nil
	}
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	return 0, nil
}
