package backupserver

import (
	"bytes"
	"sort"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// patchFilter removes from the chunks of a base the rows that its patches delete or replace. A patch hides such a row without
// the range deletion by which a purge makes the store erase it, so a restore must not write it at all.
type patchFilter struct {
	// readPatch returns the patch with index, whose keys follow those of the previous one. It is valid until the next call.
	readPatch  func(index int) (partition.Batch, error)
	patchCount int

	isPositioned bool
	// rest holds the mutations before the patch with nextIndex that no row has passed.
	rest      partition.Batch
	nextIndex int
}

// seekKey skips the patches that end below key.
func (f *patchFilter) seekKey(key []byte) (err error) {
	f.isPositioned = true
	f.nextIndex = sort.Search(f.patchCount, func(index int) bool {
		var patch partition.Batch
		if err == nil {
			patch, err = f.readPatch(index)
		}
		for mutation := range patch.IterateMutations() {
			if bytes.Compare(mutation.Key, key) >= 0 {
				return true
			}
		}
		return false
	})
	return err
}

func (f *patchFilter) hasKey(key []byte) (_ bool, err error) {
	if !f.isPositioned {
		err = f.seekKey(key)
	}
	for err == nil && (len(f.rest) > 0 || f.nextIndex < f.patchCount) {
		if len(f.rest) == 0 {
			f.rest, err = f.readPatch(f.nextIndex)
			f.nextIndex++
			continue
		}
		mutation, rest := f.rest.SplitFirst()
		if order := bytes.Compare(mutation.Key, key); order >= 0 {
			return order == 0, nil
		}
		f.rest = rest
	}
	return false, err
}

// removePatched reuses the memory of rows, whose keys must follow those of the previous call.
func (f *patchFilter) removePatched(rows partition.Batch) (_ partition.Batch, err error) {
	if f.patchCount == 0 {
		return rows, nil
	}
	rows = appendSelected(rows[:0], rows, func(row partition.Mutation) bool {
		isPatched := false
		if err == nil {
			isPatched, err = f.hasKey(row.Key)
		}
		return !isPatched
	})
	return rows, err
}
