package conversion

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/pebbleengine"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
)

// The entries of a store's directory. An engine also owns those that start with its name and a dot.
const (
	pebbleName = "pebble"
	runsName   = "runs"
	// convertedName is Pebble's directory from the start of its deletion. It is removed last.
	convertedName = pebbleName + ".converted"
)

// Options configures the conversion. A store that is only read needs no field.
type Options struct {
	// IsRunsEnabled has the effect of EnableRuns.
	IsRunsEnabled bool
	// FindRange returns the key range of a partition's replica, which is empty if the node has none. isKnown is false
	// until the node has recovered and been admitted. It may block.
	FindRange func(id.Partition) (keyRange keys.Range, isKnown bool)
	// HasSpace reports whether the disk can take byteCount more bytes without counting as full.
	HasSpace func(byteCount uint64) bool
	Runs     runengine.Options
	// FileSystem holds the store's directory and Pebble. nil is the operating system's.
	FileSystem vfs.FS
	// ChunkBytes is the size of the rows that one step copies. 0 means defaultChunkBytes.
	ChunkBytes int
}

// Open opens the engines in the store's directory. It does not create Pebble, because a new node learns the cluster
// version later. The first commit does that.
func Open(directory string, engineOptions engine.Options, options Options) (*Engine, error) {
	options.FileSystem = cmp.Or(options.FileSystem, vfs.Default)
	options.ChunkBytes = cmp.Or(options.ChunkBytes, defaultChunkBytes)
	e := &Engine{
		directory: directory, engineOptions: engineOptions, options: options,
		inPebble: map[id.Partition]struct{}{}, switched: map[id.Partition]keys.RangeSet{},
	}
	if err := e.openEngines(); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

func isOwnedBy(name, engineName string) bool { return strings.HasPrefix(name+".", engineName+".") }

func (e *Engine) openEngines() error {
	names, err := e.options.FileSystem.List(e.directory)
	if err != nil {
		return err
	}
	hasFiles := func(engineName string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return isOwnedBy(name, engineName) })
	}
	e.isRunsEnabled.Store(e.options.IsRunsEnabled || hasFiles(runsName))
	if hasFiles(runsName) || e.options.IsRunsEnabled && !e.engineOptions.IsReadOnly {
		if _, err := e.openRuns(); err != nil {
			return err
		}
	}
	e.schedule.needsRemoval = slices.Contains(names, convertedName)
	if e.schedule.needsRemoval || !hasFiles(pebbleName) {
		return nil
	}
	return e.openPebble()
}

func (e *Engine) getPath(name string) string { return e.options.FileSystem.PathJoin(e.directory, name) }

// openRuns returns the engine if it is open already.
func (e *Engine) openRuns() (*runengine.Engine, error) {
	if runs := e.runs.Load(); runs != nil {
		return runs, nil
	}
	runs, err := runengine.Open(e.getPath(runsName), e.engineOptions, e.options.Runs)
	if err != nil {
		return nil, classifyDiskFull(err)
	}
	e.runs.Store(runs)
	return runs, nil
}

// openPebble also finds the stage of each of its partitions.
func (e *Engine) openPebble() error {
	pebble, err := pebbleengine.Open(e.getPath(pebbleName), e.engineOptions, e.options.FileSystem)
	if err != nil {
		return err
	}
	e.pebble.Store(pebble)
	partitionIDs, err := pebble.ListPartitions()
	if err != nil {
		return err
	}
	e.stageMutex.Lock()
	defer e.stageMutex.Unlock()
	for _, partitionID := range partitionIDs {
		e.inPebble[partitionID] = struct{}{}
	}
	runs := e.runs.Load()
	if runs == nil {
		return nil
	}
	for _, partitionID := range runs.ListPartitions() {
		progress, err := runs.LoadProgress(partitionID)
		switch _, isInPebble := e.inPebble[partitionID]; {
		case err != nil:
			return err
		case progress == nil:
			// The rows of a partial copy stay hidden, also if Pebble has dropped the partition or never flushed it.
			e.inPebble[partitionID] = struct{}{}
		case isInPebble:
			delete(e.inPebble, partitionID)
			e.switched[partitionID] = nil
		}
	}
	return nil
}

// closePebble returns false while Pebble has damage that the replicas have not saved, or files in quarantine.
func (e *Engine) closePebble() (isClosed bool, err error) {
	pebble := e.pebble.Load()
	if _, hasQuarantine := pebble.MeasureQuarantine(); hasQuarantine || !e.isDamageReleased() {
		return false, nil
	}
	e.closeMutex.Lock()
	e.pebble.Store(nil)
	e.closeMutex.Unlock()
	e.schedule.needsRemoval = true
	return true, classifyDiskFull(pebble.Close()) // Close writes the end of an unused log.
}

// removePebble deletes Pebble's files. The rename keeps the next process from taking a part of them for a damaged store.
func (e *Engine) removePebble() error {
	fileSystem := e.options.FileSystem
	err := fileSystem.Rename(e.getPath(pebbleName), e.getPath(convertedName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := e.syncDirectory(); err != nil {
		return err
	}
	names, err := fileSystem.List(e.directory)
	for _, name := range names {
		if isOwnedBy(name, pebbleName) && name != convertedName {
			err = errors.Join(err, fileSystem.RemoveAll(e.getPath(name)))
		}
	}
	if err := errors.Join(err, e.syncDirectory()); err != nil {
		return err
	}
	return errors.Join(fileSystem.RemoveAll(e.getPath(convertedName)), e.syncDirectory())
}

func (e *Engine) syncDirectory() error {
	directory, err := e.options.FileSystem.OpenDir(e.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func classifyDiskFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", engine.ErrDiskFull, err)
	}
	return err
}
