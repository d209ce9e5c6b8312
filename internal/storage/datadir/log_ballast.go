package datadir

import (
	"os"
	"path/filepath"
)

// logBallastName is a ballast file that only the WAL takes. It holds the records that a node has accepted before it has found
// its disk full, which precede every later seal, and then those of failovers. It does not count as available.
const logBallastName = ballastName + "-wal"

// resizeLogBallast follows the data. usedBytes counts the WAL after the checkpoint twice, and that includes the unsynced records.
func (m *SpaceMonitor) resizeLogBallast(availableBytes, reserveBytes, usedBytes uint64) error {
	heldBytes := m.measureFile(logBallastName)
	targetBytes := computeNextSize(heldBytes, min(usedBytes/2, reserveBytes/4))
	if targetBytes <= heldBytes {
		_, err := m.resizeFile(logBallastName, heldBytes, targetBytes)
		return err
	}
	path := filepath.Join(m.directory, logBallastName)
	if availableBytes >= targetBytes-heldBytes+reserveBytes+ballastSize && allocateFile(path, targetBytes) != nil {
		_ = os.Truncate(path, int64(heldBytes)) // The file keeps what it had, and the next call tries again.
	}
	return nil
}

// TakeFile is that of wal.Ballast. It passes the small files last, and from the highest index down.
func (m *SpaceMonitor) TakeFile(minBytes int64, rename func(path string) error) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	names := []string{logBallastName}
	for index := range ballastFileCount {
		names = append(names, formatBallastName(ballastFileCount-1-index))
	}
	for _, name := range names {
		if m.measureFile(name) >= uint64(minBytes) {
			m.hasBallast = false
			return rename(filepath.Join(m.directory, name)) == nil
		}
	}
	return false
}
