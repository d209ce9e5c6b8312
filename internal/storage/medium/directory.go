package medium

import (
	"errors"
	"os"
)

// SyncDirectory makes the creations, renames and removals in a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
