package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// versionIndex carries real-time order across the keys of a partition.
//
// Versions are positions in the partition's log. Once any client has received version v, every write of that
// partition with a version up to v has taken effect, so that moment is an upper bound of the write's linearization
// point. With those bounds, linearizability of each key implies real-time order of the whole partition.
type versionIndex map[versionScope][]versionBound

type versionScope struct {
	clock     string
	partition id.Partition
}

// versionBound is the earliest time at which a client received version or a higher one.
type versionBound struct {
	version uint64
	end     time.Duration
}

func buildVersionIndex(operations []Operation) versionIndex {
	versions := versionIndex{}
	for index := range operations {
		operation := &operations[index]
		highest := operation.Version
		for _, item := range operation.Items {
			highest = max(highest, item.Version)
		}
		if operation.Outcome == OutcomeOK && operation.Partition != 0 && highest != 0 {
			scope := versionScope{operation.Clock, operation.Partition}
			versions[scope] = append(versions[scope], versionBound{highest, operation.End})
		}
	}
	for _, bounds := range versions {
		slices.SortFunc(bounds, func(a, b versionBound) int { return cmp.Compare(a.version, b.version) })
		for index := len(bounds) - 2; index >= 0; index-- {
			bounds[index].end = min(bounds[index].end, bounds[index+1].end)
		}
	}
	return versions
}

// findBound returns the time at which write, which has the given version, is known to have taken effect.
func (v versionIndex) findBound(write *Operation, version uint64) (time.Duration, bool) {
	bounds := v[versionScope{write.Clock, write.Partition}]
	index, _ := slices.BinarySearchFunc(bounds, version, func(bound versionBound, version uint64) int {
		return cmp.Compare(bound.version, version)
	})
	if index == len(bounds) {
		return 0, false
	}
	return bounds[index].end, true
}
