package manager

import (
	"math/bits"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// A partition's weight is its size plus weightPerEntry for each entry of its primary's log, which holds the recent
	// writes. Class 0 ends at minClassWeight, and each further class at four times the weight.
	weightPerEntry, minClassWeight = 16 << 10, 1 << 20
	// maxWeightRequestCount bounds the inspections of one pass over the repairQueue.
	maxWeightRequestCount = 256
)

// weightClassCount is the number of weight classes within one count of live voters.
const weightClassCount = 10

// computeWeightClass takes a primary's answer to INSPECT.
func computeWeightClass(status *wire.ReplicaResponse) uint8 {
	weight := status.TotalBytes + weightPerEntry*(status.LastIndex-status.BaseIndex)
	return uint8(min((bits.Len64(weight/minClassWeight)+1)/2, weightClassCount-1))
}

// requestWeights inspects the partitions that a pass has left in the queue. One whose answer is lost keeps its position.
func (l *Leader) requestWeights() {
	q := &l.repairs
	for requestCount := 0; len(q.unweighed) > 0 && requestCount < maxWeightRequestCount; {
		p := q.unweighed[0]
		q.unweighed = fifo.DropPrefix(q.unweighed, 1)
		if p.repairPriority != 0 && !p.table.isDropped && l.hasPrimary(p) {
			l.inspectReplica(p, p.getPrimaryMember())
			requestCount++
		}
	}
}
