package entrylog

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A hold keeps a log's entries for one reader, which its kind and its holder ID name. Holds are entries, so every replica
// has the same ones. A slice of holds is immutable, oldest first.

// The values of wire.LogHold.ReaderKind. Any kind but ReaderBackup needs id.ClusterVersion5.
const (
	// ReaderBackup is the next backup to one repository.
	ReaderBackup uint32 = iota
)

// maxHoldsPerKind bounds the readers of one kind, such as the repositories in which backups are incremental.
const maxHoldsPerKind = 4

// AddHold replaces the earlier hold of the same reader. Beyond maxHoldsPerKind it evicts the oldest of the same kind.
func AddHold(holds []*wire.LogHold, added *wire.LogHold) []*wire.LogHold {
	result, sameKindCount := []*wire.LogHold{added}, 1
	for _, hold := range slices.Backward(holds) {
		if hold.ReaderKind == added.ReaderKind {
			if hold.HolderId == added.HolderId || sameKindCount == maxHoldsPerKind {
				continue
			}
			sameKindCount++
		}
		result = append(result, hold)
	}
	slices.Reverse(result)
	return result
}

// ListActiveHolds omits the holds that have ended at age, and those whose first entry the log has dropped.
func (l *Log) ListActiveHolds(holds []*wire.LogHold, age id.Time) []*wire.LogHold {
	return slices.DeleteFunc(slices.Clone(holds), func(hold *wire.LogHold) bool {
		return id.Index(hold.FirstIndex) <= l.GetBaseIndex() || id.Time(hold.EndAge) < age
	})
}

// FindUnheldIndex returns the highest index up to limit that no hold needs.
func FindUnheldIndex(holds []*wire.LogHold, limit id.Index) id.Index {
	for _, hold := range holds {
		limit = min(limit, id.Index(hold.FirstIndex)-1)
	}
	return limit
}
