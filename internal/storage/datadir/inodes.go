package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

const (
	inodeReserveName = ballastName + "-inodes"
	// reservedInodeCount covers the new files of many failovers and restarts.
	reservedInodeCount = 64
	// releasedInodeCount covers a WAL segment, the small files of one start, and a flush.
	releasedInodeCount = 8
)

// InodeReserve is a directory of empty files. A server deletes some of them when another program has taken all free
// inodes. It is not safe for concurrent use.
type InodeReserve struct {
	path string
	// count is the number of files. Their names are the indexes from 0.
	count uint64
	// isNeeded is false on a file system without a limit on inodes.
	isNeeded bool
}

// OpenInodeReserve returns the reserve with the files that an earlier process has left.
func (d *Directory) OpenInodeReserve() *InodeReserve {
	return openInodeReserve(d.path, medium.MeasureUsage)
}

func openInodeReserve(directory string, measureUsage func(path string) (medium.Usage, error)) *InodeReserve {
	path := filepath.Join(directory, inodeReserveName)
	entries, _ := os.ReadDir(path)      // A reserve that cannot be listed is empty.
	usage, _ := measureUsage(directory) // After an error, the reserve counts as needed.
	return &InodeReserve{path: path, count: uint64(len(entries)), isNeeded: usage.AvailableInodes != medium.UnlimitedInodes}
}

// Refill creates the missing files, as far as the file system allows.
func (r *InodeReserve) Refill() {
	if r.count >= reservedInodeCount || !r.isNeeded {
		return
	}
	r.count, _ = createEmptyFiles(r.path, reservedInodeCount) // The next call tries again.
}

// Release frees some inodes, if any are left.
func (r *InodeReserve) Release() {
	entries, _ := os.ReadDir(r.path) // A reserve that cannot be listed is empty.
	r.count = uint64(len(entries))
	for _, entry := range entries[:min(len(entries), releasedInodeCount)] {
		if os.Remove(filepath.Join(r.path, entry.Name())) == nil {
			r.count--
		}
	}
}

// createEmptyFiles returns how many of the fileCount files in directory exist when the first error occurs.
func createEmptyFiles(directory string, fileCount uint64) (uint64, error) {
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return 0, err
	}
	for index := range fileCount {
		if err := os.WriteFile(filepath.Join(directory, strconv.FormatUint(index, 10)), nil, 0o600); err != nil {
			return index, err
		}
	}
	return fileCount, nil
}
