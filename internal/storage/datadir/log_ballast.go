package datadir

import (
	"os"
	"path/filepath"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// logBallastName is a ballast file that only the WAL takes. It holds the records that a node has accepted before it has found
// its disk full, which precede every later seal, and then those of failovers. It does not count as available.
const logBallastName = ballastName + "-wal"

// renameBytes exceeds the blocks that XFS reserves for a rename. maxRenameRetryCount bounds the ballast that is freed for a
// rename that keeps failing, because the WAL asks again many times a second.
const renameBytes, maxRenameRetryCount = 512 << 10, 3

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
			return m.renameFile(name, minBytes, rename) == nil
		}
	}
	return false
}

// renameFile frees the end of the file if its rename lacks space, as on a full XFS. Another program can take those blocks first.
func (m *SpaceMonitor) renameFile(name string, minBytes int64, rename func(path string) error) error {
	path := filepath.Join(m.directory, name)
	err := rename(path)
	for ; medium.IsFull(err) && m.renameRetryCount < maxRenameRetryCount; m.renameRetryCount++ {
		sizeBytes := int64(m.measureFile(name)) - renameBytes
		if sizeBytes < minBytes || os.Truncate(path, sizeBytes) != nil {
			return err
		}
		err = rename(path)
	}
	if err == nil {
		m.renameRetryCount = 0
	}
	return err
}
