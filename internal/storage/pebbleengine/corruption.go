package pebbleengine

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// corruptSuffix names the file next to Pebble's directory that holds the text of an ErrCorrupt until the next Open.
const corruptSuffix = ".corrupt"

// markCorrupt returns cause if the next Open will act on it. Otherwise the result does not wrap ErrCorrupt, because a
// restart would meet the same data.
func (e *Engine) markCorrupt(cause error) error {
	if e.options.IsReadOnly {
		return errors.New(cause.Error())
	}
	e.corruptionMutex.Lock()
	defer e.corruptionMutex.Unlock()
	if err := e.writeFileAtomically(e.directory+corruptSuffix, []byte(cause.Error())); err != nil {
		return fmt.Errorf("record %q: %w", cause.Error(), err)
	}
	return cause
}

// quarantineCorruptTables completes markCorrupt. Pebble must be closed.
func (e *Engine) quarantineCorruptTables() error {
	path := e.directory + corruptSuffix
	cause, err := e.readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil && !errors.Is(err, medium.ErrUnreadable) {
		return err
	}
	if err := e.quarantineDirectory(errors.New(string(cause))); err != nil {
		return err
	}
	return errors.Join(e.fileSystem.Remove(path), e.syncDirectory(e.fileSystem.PathDir(path)))
}
