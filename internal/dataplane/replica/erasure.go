package replica

import "github.com/dilworth-freight/keelson/internal/base/id"

// WatchTruncation returns a function that reports whether every log has dropped the entries that are applied now. It runs
// in the shard.
func (h *Host) WatchTruncation() (areLogsTruncated func() bool) {
	appliedIndexes := make(map[id.Partition]id.Index, len(h.replicas))
	for _, r := range h.replicas {
		appliedIndexes[r.partition] = r.getApplied()
	}
	return func() bool {
		for _, r := range h.replicas {
			if r.log.GetBaseIndex() < min(appliedIndexes[r.partition], r.getApplied()) {
				return false
			}
		}
		return true
	}
}
