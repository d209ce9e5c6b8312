package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// mountPointsName is a file with a line for each directory of the current store that was a mount point at the last
// start, relative to the data directory.
const mountPointsName = "mount-points"

// ErrUnmounted means that a symbolic link or a mount point of the current store leads to no data.
var ErrUnmounted = errors.New("the volume of the store is not mounted")

// checkStoreVolumes refuses a store that is, or directly contains, the link to or the mount point of an unmounted volume.
// Only an operator creates those, so the data is on that volume, and a new store would abandon it.
func (d *Directory) checkStoreVolumes() error {
	storeName := filepath.Base(d.GetStorePath())
	// The caller handles a store that is missing or unreadable.
	entries, _ := os.ReadDir(d.GetStorePath())
	names := []string{storeName}
	for _, entry := range entries {
		names = append(names, filepath.Join(storeName, entry.Name()))
	}
	listPath := filepath.Join(d.path, mountPointsName)
	list, err := readFile(listPath)
	if err != nil {
		return err
	}
	recordedNames := strings.Fields(string(list))
	var mountedNames []string
	for _, name := range names {
		path := filepath.Join(d.path, name)
		content, err := os.ReadDir(path)
		isEmpty := err == nil && len(content) == 0
		if target, linkErr := os.Readlink(path); linkErr == nil {
			if isEmpty || errors.Is(err, os.ErrNotExist) {
				return fmt.Errorf("%w: %s is a symbolic link to %s, which is missing or empty; "+
					"mount the volume, or delete the link if its data is lost", ErrUnmounted, path, target)
			}
		} else if isMounted, _ := mountinfo.Mounted(path); isMounted {
			mountedNames = append(mountedNames, name)
		} else if isEmpty && slices.Contains(recordedNames, name) {
			return fmt.Errorf("%w: %s was a mount point, and is now an empty directory; "+
				"mount the volume, or delete the directory if its data is lost", ErrUnmounted, path)
		}
	}
	if slices.Equal(mountedNames, recordedNames) {
		return nil
	}
	// A full disk must not prevent the start.
	if err := WriteFileAtomically(listPath, []byte(strings.Join(mountedNames, "\n"))); !medium.IsFull(err) {
		return err
	}
	return nil
}
