package coordinator

import (
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/layout"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Leaf is one partition of a running backup.
type Leaf struct {
	Index  uint32
	Backup *wire.PartitionBackup
	// IsComplete is true once the base and the present share of the scrub are. IsSplit is true once a task has found that.
	IsComplete, IsSplit bool
	// isLate is true if the partition was split from another one during the job.
	isLate bool
}

// LeafSet holds the partitions of a running backup, which cover each hash once. A child starts without any object.
type LeafSet struct {
	// All is in the order of the ranges.
	All    []*Leaf
	layout layout.Layout
	// inherited holds the partitions of the manifest that the job continues. It can be ahead of the job's routing.
	inherited map[uint32]*wire.PartitionBackup
	// position is the one that the scrub has reached. A new object is read back, so it need not be read below that.
	position float64
}

// NewLeafSet takes the leaves of the table, and the partitions of the manifest that the job continues.
func NewLeafSet(leaves layout.Leaves, inherited map[uint32]*wire.PartitionBackup) *LeafSet {
	s := &LeafSet{layout: leaves.GetLayout(), inherited: inherited}
	if len(inherited) > 0 {
		s.position = FindPosition(&wire.BackupManifest{Partitions: slices.Collect(maps.Values(inherited))})
	}
	for index := range leaves.Iterate() {
		s.All = append(s.All, s.makeLeaf(index, false))
	}
	return s
}

func (s *LeafSet) makeLeaf(index uint32, isLate bool) *Leaf {
	backup := s.inherited[index]
	if backup == nil {
		backup = &wire.PartitionBackup{VerifiedFraction: s.position}
	} else if isLate {
		backup.VerifiedFraction = min(backup.VerifiedFraction, s.position) // A new pass may have begun.
	}
	return &Leaf{Index: index, Backup: backup, isLate: isLate}
}

// UpdateManifest replaces each split leaf by its children, and then gives manifest the partitions of s.
func (s *LeafSet) UpdateManifest(manifest *wire.BackupManifest) {
	s.position = 1
	for _, leaf := range s.All {
		s.position = min(s.position, leaf.Backup.VerifiedFraction)
	}
	previous := s.All
	s.All, manifest.Partitions, manifest.LeafIndexes, manifest.RootCount = nil, nil, nil, 0
	for _, leaf := range previous {
		if children := s.layout.GetChildren(leaf.Index); leaf.IsSplit {
			s.All = append(s.All, s.makeLeaf(children[0], true), s.makeLeaf(children[1], true))
		} else {
			s.All = append(s.All, leaf)
		}
	}
	for _, leaf := range s.All {
		if manifest.Partitions = append(manifest.Partitions, leaf.Backup); len(s.All) > int(s.layout.CountRoots()) {
			manifest.LeafIndexes, manifest.RootCount = append(manifest.LeafIndexes, leaf.Index), s.layout.CountRoots()
		}
	}
}

// CheckProgress reports whether every leaf is complete. needsHold is true if the job waits only for the children of splits
// that it has met. Further splits must then wait, or the job might never end.
func (s *LeafSet) CheckProgress() (isComplete, needsHold bool) {
	isComplete = !slices.ContainsFunc(s.All, func(leaf *Leaf) bool { return !leaf.IsComplete })
	return isComplete, !isComplete && !slices.ContainsFunc(s.All, func(leaf *Leaf) bool { return !leaf.IsComplete && !leaf.isLate })
}
