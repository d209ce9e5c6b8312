package replica

import "github.com/dilworth-freight/keelson/internal/base/id"

// getTruncationLimit returns the highest index that a checkpoint may drop.
//
// A voter that falls behind the retained log is rebuilt in place, which overwrites its data. That data can be the last
// intact copy of a range that this replica has lost, so a damaged replica keeps its log whatever the WAL's retention
// limit. The exception is damage that every voter has: no log brings it back, and it lasts until the operator acts.
// journal/deletion-oracle.md has the counterexample.
func (r *replica) getTruncationLimit() id.Index {
	for _, damaged := range r.damage.ranges {
		if r.quarantine == nil && !r.damage.lost.Covers(damaged) {
			return r.log.GetBaseIndex()
		}
	}
	return r.stable
}
