package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastName = "BALLAST"
	// restartBallastName is released only when a process starts, because the previous one may have used up the other.
	restartBallastName = "BALLAST-RESTART"
	// ballastSize is enough for the identity file, Pebble's manifest, and the WAL records of a failover.
	ballastSize = 4 << 20
	// The reserve is a fraction of the file system, within limits. It is for flushes, compactions and replication.
	reserveDivisor  = 50
	minReserveBytes = 16 << 20
	maxReserveBytes = 1 << 30
)

// Space is the state of the file system that holds a data directory.
type Space struct {
	AvailableBytes, TotalBytes uint64
	// ReserveBytes is the available space below which the disk counts as full.
	ReserveBytes uint64
	// Full means that the node must refuse new client writes.
	Full bool
}

// SpaceMonitor decides whether a disk is full. It keeps a ballast file while there is space and removes it when
// there is none, so that a node can restart and fail over after another program has filled the disk. It is not safe
// for concurrent use.
type SpaceMonitor struct {
	fs          vfs.FS
	directory   string
	full        bool
	haveBallast bool
	hasChecked  bool
}

// NewSpaceMonitor returns a monitor for the directory. Call Check before opening the store, and then periodically.
func (d *Directory) NewSpaceMonitor() *SpaceMonitor {
	return &SpaceMonitor{fs: vfs.Default, directory: d.path}
}

// Check measures the available space and creates or removes the ballast.
func (m *SpaceMonitor) Check() (Space, error) {
	usage, err := m.fs.GetDiskUsage(m.directory)
	if err != nil {
		return Space{}, fmt.Errorf("measure free space of %s: %w", m.directory, err)
	}
	reserve := min(max(usage.TotalBytes/reserveDivisor, minReserveBytes), maxReserveBytes)
	// The gap between the two thresholds equals both ballast files, so their removal alone does not end the full state.
	threshold := reserve
	if m.full {
		threshold += 2 * ballastSize
	}
	m.full = usage.AvailBytes < threshold
	switch {
	case usage.AvailBytes < ballastSize:
		m.haveBallast = false
		if err = m.removeBallast(ballastName); err == nil && !m.hasChecked {
			err = m.removeBallast(restartBallastName)
		}
	case !m.haveBallast && usage.AvailBytes >= reserve+3*ballastSize:
		// A failure is harmless: the next call tries again.
		m.haveBallast = errors.Join(m.createBallast(ballastName), m.createBallast(restartBallastName)) == nil
	}
	m.hasChecked = true
	return Space{AvailableBytes: usage.AvailBytes, TotalBytes: usage.TotalBytes, ReserveBytes: reserve, Full: m.full}, err
}

func (m *SpaceMonitor) removeBallast(name string) error {
	if err := m.fs.Remove(filepath.Join(m.directory, name)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func (m *SpaceMonitor) createBallast(name string) error {
	file, err := m.fs.OpenReadWrite(filepath.Join(m.directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Preallocate keeps the file's size. The last byte makes the reservation visible to quotas and to operators.
	_, err = file.WriteAt([]byte{0}, ballastSize-1)
	return errors.Join(err, file.Preallocate(0, ballastSize), file.Close())
}
