package pebbleengine

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// downgradeBarrierName is a marker of a Pebble format that does not exist. Release 0.1.0 does not read the file of lost
// ranges and would serve a salvaged table as complete, but it refuses to start with this marker. The marker stays until
// the ranges are in the progress records, where 0.1.0 takes them for an incomplete copy.
const downgradeBarrierName = "marker.format-version.999998.900"

// barrierHidingFS keeps the marker from this release's Pebble.
type barrierHidingFS struct{ vfs.FS }

func (b barrierHidingFS) List(directory string) ([]string, error) {
	names, err := b.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return name == downgradeBarrierName }), err
}

func (e *Engine) createDowngradeBarrier() error {
	if err := e.waitingFS.MkdirAll(e.directory, 0o700); err != nil {
		return err
	}
	file, err := e.waitingFS.Create(e.waitingFS.PathJoin(e.directory, downgradeBarrierName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), e.syncDirectory(e.directory))
}

func (e *Engine) removeDowngradeBarrier() error {
	return errors.Join(e.fileSystem.RemoveAll(e.fileSystem.PathJoin(e.directory, downgradeBarrierName)), e.syncDirectory(e.directory))
}
