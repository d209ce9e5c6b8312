package replica

import (
	"math"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// LogSet measures what the logs of a Host take of the WAL.
type LogSet struct{ host *Host }

// GetLogs returns the logs of all replicas.
func (h *Host) GetLogs() LogSet { return LogSet{h} }

// FindNeededPosition returns the lowest WAL position that the Host still needs.
func (l LogSet) FindNeededPosition() id.Position {
	needed := id.Position(math.MaxUint64)
	for _, r := range l.host.replicas {
		needed = min(needed, r.statePosition)
		if r.log.CountEntries() > 0 {
			needed = min(needed, r.log.GetPosition(r.log.GetBaseIndex()+1))
		}
	}
	for _, dropped := range l.host.dropped {
		needed = min(needed, dropped.statePosition)
	}
	return needed
}

// BoundRewriteBytes returns the highest size of the entries that a checkpoint below the retention limit would now copy.
func (l LogSet) BoundRewriteBytes() (byteCount uint64) {
	for _, r := range l.host.replicas {
		if r.log.CountEntries() > 0 && r.log.GetLastIndex() > min(r.getTruncationLimit(), r.getUnneededIndex()) {
			byteCount += maxRewriteBytes
		}
	}
	return byteCount
}

// CountEntriesFrom returns the number of the logs' entries that start at or after position.
func (l LogSet) CountEntriesFrom(position id.Position) (count int) {
	for _, r := range l.host.replicas {
		count += int(r.log.GetLastIndex() - r.log.FindLastIndexBefore(position))
	}
	return count
}
