package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// ErrUnmounted means that a symbolic link of the current store leads to no data.
var ErrUnmounted = errors.New("the volume of the store is not mounted")

// checkStoreLinks refuses a store that is, or directly contains, a symbolic link to a missing or empty directory.
// Only an operator creates such a link, so its data is on another volume, and a new store would abandon it.
func checkStoreLinks(storePath string) error {
	// The caller handles a store that is missing or unreadable.
	entries, _ := os.ReadDir(storePath)
	paths := []string{storePath}
	for _, entry := range entries {
		paths = append(paths, filepath.Join(storePath, entry.Name()))
	}
	for _, path := range paths {
		target, err := os.Readlink(path)
		if err != nil {
			continue
		}
		if content, err := os.ReadDir(path); errors.Is(err, os.ErrNotExist) || err == nil && len(content) == 0 {
			return fmt.Errorf("%w: %s is a symbolic link to %s, which is missing or empty; "+
				"mount the volume, or delete the link if its data is lost", ErrUnmounted, path, target)
		}
	}
	return nil
}
