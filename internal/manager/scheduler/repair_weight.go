package scheduler

import (
	"math/bits"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// A partition's weight is its size plus weightPerEntry for each entry of its primary's log, which holds the recent
	// writes. Class 0 ends at minClassWeight, and each further class at four times the weight.
	weightPerEntry, minClassWeight = 16 << 10, 1 << 20
	// maxWeightRequestCount bounds the inspections of one pass over the RepairQueue.
	maxWeightRequestCount = 256
)

// ComputeWeightClass takes a primary's answer to INSPECT.
func ComputeWeightClass(status *wire.ReplicaResponse) uint8 {
	weight := status.TotalBytes + weightPerEntry*(status.LastIndex-status.BaseIndex)
	return uint8(min((bits.Len64(weight/minClassWeight)+1)/2, view.WeightClassCount-1))
}

// requestWeights inspects the partitions that a pass has left in the queue. One whose answer is lost keeps its
// position.
func (rp *Repairer) requestWeights() {
	for requestCount := 0; len(rp.repairQueue.unweighed) > 0 && requestCount < maxWeightRequestCount; {
		p := rp.repairQueue.unweighed[0]
		rp.repairQueue.unweighed = fifo.DropPrefix(rp.repairQueue.unweighed, 1)
		if p.RepairPriority != 0 && !p.Table.IsDropped && rp.nodes.HasPrimary(p) {
			rp.sender.InspectReplica(p, p.GetPrimaryMember())
			requestCount++
		}
	}
}
