package feed

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
)

// AssertInvariants panics unless the sizes of the recent changes are the sums over feeds, which are all of the shard. It adds
// what their attempts hold to audit.
func (e *Engine) AssertInvariants(feeds []*Feed, audit *dispatch.Audit) {
	totalBytes := 0
	for _, f := range feeds {
		byteCount := 0
		for _, change := range f.recent.changes {
			byteCount += change.measureMemory()
		}
		if byteCount != f.recent.byteCount {
			panic(fmt.Sprintf("partition %v: broken invariant: the recent changes count as %d bytes, expected %d bytes",
				f.records.GetID(), f.recent.byteCount, byteCount))
		}
		totalBytes += byteCount
		for _, r := range f.readers {
			if r.attempt != nil {
				audit.AddReservation(&r.attempt.reservation)
				audit.AddTask(&r.attempt.Task)
			}
		}
	}
	if totalBytes != e.recentBytes {
		panic(fmt.Sprintf("broken invariant: the shard's recent changes count as %d bytes, expected %d bytes", e.recentBytes, totalBytes))
	}
}
