package coordinator

import "github.com/dilworth-freight/keelson/internal/dataplane/partition"

// FindCutIndex returns the log index of the mark with version. isUsable is false if the partition needs a later cut, because
// its chunks or its uploaded log reflect the entries up to a higher coveredIndex.
func FindCutIndex(version, coveredIndex uint64) (index uint64, isUsable bool) {
	index = version % (1 << partition.VersionIndexBits)
	return index, index >= coveredIndex
}
