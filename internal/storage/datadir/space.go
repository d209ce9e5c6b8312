package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

const (
	ballastName = "BALLAST"
	// ballastFileSize is enough for the identity file, the engine's manifest, and the WAL records of a failover.
	ballastFileSize  = 2 << 20
	ballastFileCount = 4
	ballastSize      = ballastFileCount * ballastFileSize
	// The reserve holds a flush of everything since the last checkpoint, a merge, deletes and replication. It is a
	// sixteenth of a small file system, up to usualReserveBytes, and a smaller part of a large one.
	smallReserveDivisor, largeReserveDivisor            = 16, 256
	minReserveBytes, usualReserveBytes, maxReserveBytes = 16 << 20, 1 << 30, 8 << 30
)

// Space is the state of the file system that holds a data directory.
type Space struct {
	AvailableBytes, TotalBytes uint64
	// ReserveBytes is the available space below which the disk counts as full.
	ReserveBytes uint64
	// UsableBytes is the space, with the reserve file, that the node can take before it needs a ballast file.
	UsableBytes uint64
	// Full means that the node must refuse new client writes, except for deletes if AcceptsDeletes is set.
	Full, AcceptsDeletes bool
}

// SpaceMonitor decides whether a disk is full. It keeps ballast files while there is space, and removes some when
// there is none, so that a node can fail over and restart after another program has filled the disk. It is not safe
// for concurrent use.
type SpaceMonitor struct {
	measureUsage                 func(path string) (medium.Usage, error)
	directory                    string
	full, hasChecked, hasBallast bool
	lastAvailableBytes           uint64
}

// NewSpaceMonitor returns a monitor for the directory. Call Check before opening the store, and then periodically.
func (d *Directory) NewSpaceMonitor() *SpaceMonitor {
	return &SpaceMonitor{measureUsage: medium.MeasureUsage, directory: d.path}
}

// Check measures the available space and creates or removes ballast. usedBytes bounds the output of a flush and a merge.
func (m *SpaceMonitor) Check(usedBytes uint64) (Space, error) {
	usage, err := m.measureUsage(m.directory)
	if err != nil {
		return Space{}, fmt.Errorf("measure free space of %s: %w", m.directory, err)
	}
	reserve := computeReserve(usage)
	// The gap between the two thresholds is the size of the ballast, so its creation does not fill the disk again.
	threshold := reserve
	if m.full {
		threshold += ballastSize
	}
	heldBytes := m.measureReserveFile()
	freeBytes := usage.AvailableBytes + heldBytes
	m.full = freeBytes < threshold
	if heldBytes, err = m.resizeReserveFile(heldBytes, m.computeHeldBytes(heldBytes, usage.AvailableBytes, reserve, usedBytes)); err != nil {
		return Space{}, err
	}
	usage.AvailableBytes = freeBytes - heldBytes
	m.lastAvailableBytes = usage.AvailableBytes
	switch {
	case usage.AvailableBytes < ballastFileSize:
		err = m.removeBallastFile()
	case !m.hasBallast && freeBytes >= reserve+ballastSize:
		// A failure is harmless: the next call tries again.
		m.hasBallast = m.createBallast() == nil
	}
	m.hasChecked = true
	return Space{
		AvailableBytes: usage.AvailableBytes, TotalBytes: usage.TotalBytes, ReserveBytes: reserve, Full: m.full,
		UsableBytes: freeBytes - min(freeBytes, ballastFileSize),
		// Half of a ballast file stays for failovers.
		AcceptsDeletes: usage.AvailableBytes >= ballastFileSize/2,
	}, err
}

func computeReserve(usage medium.Usage) uint64 {
	total := usage.TotalBytes
	return max(minReserveBytes, min(total/smallReserveDivisor, usualReserveBytes), min(total/largeReserveDivisor, maxReserveBytes))
}

func (m *SpaceMonitor) getBallastPath(index int) string {
	return filepath.Join(m.directory, fmt.Sprintf("%s-%d", ballastName, index))
}

// removeBallastFile frees one file. A running node gets only the first one. The others are for one restart each,
// because a start writes to the WAL and the manifest.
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
		if err := m.allocateFile(m.getBallastPath(index), ballastFileSize); err != nil {
			return err
		}
	}
	return nil
}

func (m *SpaceMonitor) allocateFile(path string, sizeBytes int64) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	// Preallocate reserves blocks without changing the size, so tools such as ls would show an empty file.
	if err = medium.Preallocate(file, sizeBytes); err == nil {
		_, err = file.WriteAt([]byte{0}, sizeBytes-1)
	}
	return errors.Join(err, file.Close())
}
