package datadir

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

const (
	ballastName = "BALLAST"
	// ballastFileSize is enough for the identity file, a manifest, and the WAL records of a failover.
	ballastFileSize  = 2 << 20
	ballastFileCount = 4
	ballastSize      = ballastFileCount * ballastFileSize
	// The reserve holds a flush of everything since the last checkpoint, a merge, deletes and replication. It is a
	// sixteenth of a small file system, up to usualReserveBytes, and a smaller part of a large one.
	smallReserveDivisor, largeReserveDivisor            = 16, 256
	minReserveBytes, usualReserveBytes, maxReserveBytes = 16 << 20, 1 << 30, 8 << 30
	// minFreeInodeCount includes the inode reserve. The rest covers the files of the flushes between two checks.
	minFreeInodeCount = 2 * reservedInodeCount
)

// Space is the state of the file system that holds a data directory.
type Space struct {
	AvailableBytes, TotalBytes, AvailableInodes uint64
	// FreeBytes is the available space with the reserve file, and without regard to a quota that statfs does not report.
	FreeBytes uint64
	// ReserveBytes is the available space below which the disk counts as full.
	ReserveBytes uint64
	// UsableBytes is the space, with the reserve file, that the node can take before it needs a ballast file.
	UsableBytes uint64
	// Full means that the node must refuse new client writes, except for deletes if AcceptsDeletes is set.
	Full, AcceptsDeletes bool
}

// SpaceMonitor decides whether a disk is full, for lack of blocks, inodes or quota. It keeps ballast files while there
// is space, and removes some when there is none, so that a node can fail over and restart after another program has
// filled the disk. Its methods are safe for concurrent use.
type SpaceMonitor struct {
	// mutex serializes Check and TakeFile, so that no ballast file is changed after the WAL has taken it.
	mutex                        sync.Mutex
	directory                    string
	measureUsage                 func(path string) (medium.Usage, error)
	inodes                       *InodeReserve
	full, hasChecked, hasBallast bool
	lastAvailableBytes           uint64
	// renameRetryCount counts the times that renameFile has freed blocks since its last success, or since the ballast was created.
	renameRetryCount int
	// quotaBytes is the size of the latest quota that a probe has found, or 0.
	quotaBytes uint64
	// hiddenBytes is the part of the file system's available space that a quota withheld at the latest Check.
	hiddenBytes atomic.Uint64
}

// NewSpaceMonitor returns a monitor for the directory. Call Check before opening the store, and then periodically.
func (d *Directory) NewSpaceMonitor() *SpaceMonitor {
	return newSpaceMonitor(d.path, medium.MeasureUsage)
}

func newSpaceMonitor(directory string, measureUsage func(path string) (medium.Usage, error)) *SpaceMonitor {
	// A crash can leave a probe as large as the reserve, which would keep the disk full. The next probe reports a failure.
	_ = os.RemoveAll(filepath.Join(directory, probeName))
	return &SpaceMonitor{directory: directory, measureUsage: measureUsage, inodes: openInodeReserve(directory, measureUsage)}
}

// Check measures the available space and creates or removes ballast. usedBytes bounds the output of a flush and a
// merge. hasFailedAllocation means that the caller's latest write lacked space.
func (m *SpaceMonitor) Check(usedBytes uint64, hasFailedAllocation bool) (Space, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	heldBytes := m.measureFile(reserveName)
	usage, err := m.measureUsageWithQuota(heldBytes, usedBytes, hasFailedAllocation)
	if err != nil {
		return Space{}, fmt.Errorf("measure free space of %s: %w", m.directory, err)
	}
	reserve := m.computeReserve(usage, usedBytes)
	freeBytes := usage.AvailableBytes + heldBytes
	m.full = m.isBelowThreshold(usage, heldBytes, reserve)
	targetBytes := m.computeHeldBytes(heldBytes, usage.AvailableBytes, reserve, usedBytes)
	if heldBytes, err = m.resizeFile(reserveName, heldBytes, targetBytes); err != nil {
		return Space{}, err
	}
	usage.AvailableBytes = freeBytes - heldBytes
	m.lastAvailableBytes = usage.AvailableBytes
	switch {
	case usage.AvailableBytes < ballastFileSize:
		err = m.removeBallastFile()
	case !m.hasBallast && !m.full && freeBytes >= reserve+ballastSize:
		// A failure is harmless: the next call tries again.
		m.hasBallast, m.renameRetryCount = m.createBallast() == nil, 0
	case m.hasBallast && !m.full:
		err = m.resizeLogBallast(usage.AvailableBytes, reserve, usedBytes)
	}
	switch {
	case usage.AvailableInodes < releasedInodeCount:
		m.inodes.Release()
	case !m.full:
		m.inodes.Refill()
	}
	m.hasChecked = true
	return Space{
		AvailableBytes: usage.AvailableBytes, TotalBytes: usage.TotalBytes, AvailableInodes: usage.AvailableInodes,
		FreeBytes:    freeBytes + m.hiddenBytes.Load(),
		ReserveBytes: reserve, Full: m.full, UsableBytes: freeBytes - min(freeBytes, ballastFileSize),
		// Half of a ballast file stays for failovers.
		AcceptsDeletes: usage.AvailableBytes >= ballastFileSize/2,
	}, err
}

// getThresholds returns the free space, with the held part of the reserves, below which the disk counts as full. A full
// disk has higher thresholds, by the size of the ballast, so that its creation does not fill the disk again.
func (m *SpaceMonitor) getThresholds(reserveBytes uint64) (byteCount, inodeCount uint64) {
	if m.full {
		return reserveBytes + ballastSize, minFreeInodeCount + reservedInodeCount
	}
	return reserveBytes, minFreeInodeCount
}

func (m *SpaceMonitor) isBelowThreshold(usage medium.Usage, heldBytes, reserveBytes uint64) bool {
	byteCount, inodeCount := m.getThresholds(reserveBytes)
	return usage.AvailableBytes+heldBytes < byteCount || usage.AvailableInodes+m.inodes.count < inodeCount
}

// measureUsageWithQuota probes for a quota if the file system reports space that the node may not have: at the start,
// after a failed allocation, and before a full disk counts as free again.
func (m *SpaceMonitor) measureUsageWithQuota(heldBytes, usedBytes uint64, hasFailedAllocation bool) (medium.Usage, error) {
	reported, err := m.measureUsage(m.directory)
	if err != nil {
		return reported, err
	}
	usage, reserve := reported, m.computeReserve(reported, usedBytes)
	needsProbe := m.full || hasFailedAllocation
	if (needsProbe || !m.hasChecked) && !m.isBelowThreshold(reported, heldBytes, reserve) {
		if !needsProbe {
			usage, err = probeUsage(m.directory, reported, ballastFileSize, 1)
		}
		if byteCount, inodeCount := m.getThresholds(reserve); err == nil && (needsProbe || usage != reported) {
			byteCount = max(byteCount-min(byteCount, heldBytes), ballastFileSize)
			usage, err = probeUsage(m.directory, reported, byteCount, min(inodeCount, reported.AvailableInodes))
		}
	}
	if usage.AvailableBytes < reported.AvailableBytes {
		m.quotaBytes = usedBytes + heldBytes + usage.AvailableBytes + ballastSize
	}
	m.hiddenBytes.Store(reported.AvailableBytes - min(reported.AvailableBytes, usage.AvailableBytes))
	return usage, err
}

// computeReserve treats a quota as the size of the disk. usedBytes above it means that the quota has been raised.
func (m *SpaceMonitor) computeReserve(usage medium.Usage, usedBytes uint64) uint64 {
	total := usage.TotalBytes
	if m.quotaBytes != 0 {
		total = min(total, max(m.quotaBytes, usedBytes))
	}
	return max(minReserveBytes, min(total/smallReserveDivisor, usualReserveBytes), min(total/largeReserveDivisor, maxReserveBytes))
}

// GetAvailableBytes returns the space that a write can take now. After an error, the write finds out.
func (m *SpaceMonitor) GetAvailableBytes() int64 {
	usage, err := m.measureUsage(m.directory)
	if err != nil {
		return math.MaxInt64
	}
	return int64(usage.AvailableBytes - min(usage.AvailableBytes, m.hiddenBytes.Load()))
}

func formatBallastName(index int) string { return fmt.Sprintf("%s-%d", ballastName, index) }

func (m *SpaceMonitor) getBallastPath(index int) string {
	return filepath.Join(m.directory, formatBallastName(index))
}

// removeBallastFile frees one file. A running node gets only the first one. The others are for one restart each,
// or for TakeFile.
func (m *SpaceMonitor) removeBallastFile() error {
	m.hasBallast = false
	for index := range ballastFileCount {
		if err := os.Remove(m.getBallastPath(index)); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if m.hasChecked {
			break
		}
	}
	return nil
}

func (m *SpaceMonitor) createBallast() error {
	for index := range ballastFileCount {
		if err := allocateFile(m.getBallastPath(index), ballastFileSize); err != nil {
			return err
		}
	}
	return nil
}
