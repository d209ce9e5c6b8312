package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/dustin/go-humanize"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// The entries of a store that belong to its migration.
const (
	// convertedName is Pebble's directory once runs has all its partitions. It is the last file of Pebble to go, also in
	// the online conversion of releases 0.3.0 and 0.4.0.
	convertedName = datadir.PebbleName + ".converted"
	// quarantineName holds the files that a node has set aside as damaged.
	quarantineName = datadir.PebbleName + ".quarantine"
)

// spareBytes is the space for the manifest and the partly filled files of runs.
const spareBytes = 8 << 20

// migration is a locked directory that has passed the checks.
type migration struct {
	path      string
	directory *datadir.Directory
	stores    []id.Store
	// storePaths holds the stores that have files of Pebble.
	storePaths []string
}

// prepareMigration changes nothing. After a success, the caller closes the directory.
func prepareMigration(path string) (*migration, error) {
	if err := checkOwner(path); err != nil {
		return nil, err
	}
	directory, err := datadir.OpenForMigration(path)
	if err != nil {
		return nil, err
	}
	m := &migration{path: path, directory: directory}
	if err := m.checkStores(); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return m, nil
}

// checkStores sets stores and storePaths.
func (m *migration) checkStores() error {
	quarantined, err := m.directory.ListQuarantinedStores()
	if err != nil {
		return err
	}
	m.stores = slices.Insert(quarantined, 0, m.directory.GetIdentity().StoreID)
	for _, store := range m.stores {
		storePath := m.directory.GetPathOfStore(store)
		if m.directory.CheckStoreFormat(store) != nil {
			m.storePaths = append(m.storePaths, storePath)
			err = checkSpace(storePath)
		} else {
			// An earlier process may have stopped before its last sync.
			err = ignoreAbsence(medium.SyncDirectory(storePath))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// migrateDirectory raises the format version before it changes a store. An earlier release would take a store without
// Pebble for empty, whereas a current server refuses one that still has Pebble at any version.
func (m *migration) migrateDirectory(output io.Writer) (err error) {
	path, directory := m.path, m.directory
	if err := createBounds(directory, m.stores, output); err != nil {
		return err
	}
	if directory.GetIdentity().StoreID == 0 {
		fmt.Fprintf(output, "%s: both identity files are damaged, so the server will quarantine every store\n", path)
	} else if err := directory.RaiseFormatVersion(id.ClusterVersion4); err != nil {
		return err
	}
	if err := medium.SyncDirectory(path); err != nil {
		return err
	}
	for _, storePath := range m.storePaths {
		// A quarantined store that fails does not delay the others.
		if storeErr := migrateStore(storePath, output); storeErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", filepath.Base(storePath), storeErr))
		}
	}
	if err == nil {
		fmt.Fprintf(output, "%s: ready for the server\n", path)
	}
	return err
}

// createBounds precedes the rise of the format version, after which a WAL without bounds is damaged.
func createBounds(directory *datadir.Directory, stores []id.Store, output io.Writer) error {
	if directory.GetIdentity().FormatVersion >= id.ClusterVersion4 {
		return nil
	}
	for _, store := range stores {
		if err := ignoreAbsence(wal.CreateBounds(directory.GetWALPathOf(store))); medium.IsFull(err) {
			return err
		} else if err != nil {
			fmt.Fprintf(output, "%s: the server will treat the WAL as damaged: %v\n", directory.GetPathOfStore(store), err)
		}
	}
	return nil
}

// checkOwner keeps another user, usually root, from creating files that the server cannot open.
func checkOwner(path string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		owner := int(info.Sys().(*syscall.Stat_t).Uid)
		if isIdentity, _ := filepath.Match("identity*.json", entry.Name()); isIdentity && owner != os.Geteuid() {
			return fmt.Errorf("%s belongs to user %d; run the command as that user, not as user %d", entry.Name(), owner, os.Geteuid())
		}
	}
	return nil
}

// checkSpace estimates that runs needs as much space as Pebble. A commit or a sync reports a wrong estimate.
func checkSpace(storePath string) error {
	pebbleBytes, err := measureFiles(filepath.Join(storePath, datadir.PebbleName))
	if err != nil || pebbleBytes == 0 {
		return err
	}
	runBytes, err := measureFiles(filepath.Join(storePath, datadir.RunsName))
	if err != nil {
		return err
	}
	usage, err := medium.MeasureUsage(storePath)
	if requiredBytes := pebbleBytes - min(pebbleBytes, runBytes) + spareBytes; err == nil && usage.AvailableBytes < requiredBytes {
		return fmt.Errorf("%w: %s needs about %s, and %s are available", engine.ErrDiskFull,
			filepath.Base(storePath), humanize.IBytes(requiredBytes), humanize.IBytes(usage.AvailableBytes))
	}
	return err
}

// measureFiles returns the size of the files in a directory, which may be missing.
func measureFiles(directory string) (sizeBytes uint64, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		// The migration reports a file that cannot be examined.
		if info, err := entry.Info(); err == nil {
			sizeBytes += uint64(info.Size())
		}
	}
	return sizeBytes, ignoreAbsence(err)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func hasEntry(storePath, name string) (bool, error) {
	_, err := os.Lstat(filepath.Join(storePath, name))
	return err == nil, ignoreAbsence(err)
}

func migrateStore(storePath string, output io.Writer) error {
	isConverted, err := hasEntry(storePath, convertedName)
	if err != nil {
		return err
	}
	if !isConverted {
		isComplete, err := copyStore(storePath, output)
		if err != nil {
			return err
		}
		if err := markConverted(storePath, isComplete); err != nil {
			return err
		}
	}
	return removePebble(storePath, output)
}

// markConverted first records whether Pebble's files are kept, because no later process reads them again.
func markConverted(storePath string, isComplete bool) error {
	hasQuarantine, err := hasEntry(storePath, quarantineName)
	if err != nil {
		return err
	}
	if !isComplete || hasQuarantine {
		if err := errors.Join(os.MkdirAll(filepath.Join(storePath, datadir.UnmigratedName), 0o700), medium.SyncDirectory(storePath)); err != nil {
			return err
		}
	}
	convertedPath := filepath.Join(storePath, convertedName)
	if err = os.Rename(filepath.Join(storePath, datadir.PebbleName), convertedPath); errors.Is(err, fs.ErrNotExist) {
		return os.Mkdir(convertedPath, 0o700)
	}
	return err
}

// removePebble deletes Pebble's files, or moves them to datadir.UnmigratedName if that exists.
func removePebble(storePath string, output io.Writer) error {
	isKept, err := hasEntry(storePath, datadir.UnmigratedName)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(storePath)
	if err != nil {
		return err
	}
	var names []string
	for _, entry := range entries {
		if datadir.IsPebbleFile(entry.Name()) && entry.Name() != convertedName {
			names = append(names, entry.Name())
		}
	}
	keptPath := filepath.Join(storePath, datadir.UnmigratedName)
	for _, name := range append(names, convertedName) {
		// The sync orders the removal after the creation of convertedName, and after the previous removal.
		if err := medium.SyncDirectory(storePath); err != nil {
			return err
		}
		if path := filepath.Join(storePath, name); isKept {
			err = errors.Join(os.Rename(path, filepath.Join(keptPath, name)), medium.SyncDirectory(keptPath))
		} else {
			err = os.RemoveAll(path)
		}
		if err != nil {
			return err
		}
	}
	if isKept {
		fmt.Fprintf(output, "%s: holds the earlier files; delete it once `keelson status` reports no damage\n", keptPath)
	}
	return medium.SyncDirectory(storePath)
}
