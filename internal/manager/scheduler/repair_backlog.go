package scheduler

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

// Copies yield to requests, but a repair must also end before the next failure. The backlog gives the rate that meets
// its deadline, below which no node lowers its copies. journal/repair-deadline.md has the reasoning.

const (
	// exposedDeadline applies to a partition that one more failure would stop, and coveredDeadline to any other.
	exposedDeadline, coveredDeadline = 2 * time.Hour, 8 * time.Hour
	// A repair that is late still gets 1/lateDivisor of its deadline for the rest.
	lateDivisor = 8
	// maxRepairRate, in bytes a second, is a fifth of a link of 10 Gbit/s.
	maxRepairRate = 256 << 20
	// A backlog that grows by restartFactor belongs to a new failure, and its deadline starts again.
	restartFactor   = 1.25
	backlogInterval = time.Second
)

// RepairBacklog summarizes the replicas that repairs have yet to copy. A replica counts as the mean of its sources' nodes.
type RepairBacklog struct {
	// BytesPerSecond is 0 without a repair.
	BytesPerSecond uint64
	// SecondsLeft is 0 without progress, and if an under-replicated partition is not being repaired.
	SecondsLeft float64

	startTime, updateTime      time.Duration
	startBytes, remainingBytes float64
}

// backlogTally is one scan of the nodes' partitions.
type backlogTally struct {
	partitionCount, receiverCount int
	remainingBytes                float64
	// totalRate is the sum over the sources, and highestRate that of the one that has the most to send.
	totalRate, highestRate float64
}

// updateBacklog scans the nodes' partitions, at most once in backlogInterval, while any is under-replicated.
func (rp *Repairer) updateBacklog() {
	b, now := &rp.repairQueue.Backlog, rp.term.Now
	underReplicatedCount := 0
	for _, t := range rp.tables.All {
		underReplicatedCount += t.UnderReplicatedCount
	}
	if underReplicatedCount == 0 {
		*b = RepairBacklog{}
	}
	if underReplicatedCount == 0 || now < b.updateTime+backlogInterval {
		return
	}
	tally := rp.tallyBacklog(now - b.startTime)
	if tally.remainingBytes >= restartFactor*b.remainingBytes {
		b.startTime, b.startBytes = now, tally.remainingBytes
		tally = rp.tallyBacklog(0)
	}
	b.updateTime, b.remainingBytes, b.SecondsLeft = now, tally.remainingBytes, 0
	b.BytesPerSecond = uint64(min(max(tally.highestRate, tally.totalRate/float64(max(tally.receiverCount, 1))), maxRepairRate))
	if copiedBytes := b.startBytes - b.remainingBytes; copiedBytes > 0 && tally.partitionCount >= underReplicatedCount {
		b.SecondsLeft = (now - b.startTime).Seconds() * b.remainingBytes / copiedBytes
	}
}

// tallyBacklog takes the time since the start of the repair. The complete voters of a partition share its copy equally.
func (rp *Repairer) tallyBacklog(elapsed time.Duration) (tally backlogTally) {
	for _, n := range rp.nodes.All {
		if n.CountActiveCopies() > 0 {
			tally.receiverCount++
		}
		rate := 0.0
		for _, p := range n.Partitions {
			if !p.Health.IsUnderReplicated || p.Health.IsUnavailable() || p.RepairPriority == 0 && !p.HasLearner() {
				continue
			}
			sourceCount, sourceIndex := rp.countSources(p, n)
			if sourceIndex == 0 {
				tally.partitionCount++
			}
			if sourceIndex >= 0 {
				byteCount := n.EstimateReplicaBytes() * measureMissingReplicas(p, sourceCount) / float64(sourceCount)
				tally.remainingBytes += byteCount
				rate += byteCount / getTimeLeft(p, sourceCount, elapsed).Seconds()
			}
		}
		tally.totalRate += rate
		tally.highestRate = max(tally.highestRate, rate)
	}
	return tally
}

// countSources returns the number of complete voters of p, and the index of n among them or -1.
func (rp *Repairer) countSources(p *view.Partition, n *view.Node) (count, index int) {
	index = -1
	for _, m := range p.Voters {
		if rp.nodes.IsComplete(p, m) {
			if m.Node == n.ID {
				index = count
			}
			count++
		}
	}
	return count, index
}

// measureMissingReplicas subtracts the part that a learner has copied.
func measureMissingReplicas(p *view.Partition, sourceCount int) float64 {
	count := float64(max(int(p.Table.Info.ReplicaCount)-sourceCount, 1))
	if p.HasLearner() && p.Task != nil && p.Task.Copy.TotalBytes > 0 {
		count -= float64(p.Task.Copy.CopiedBytes) / float64(p.Task.Copy.TotalBytes)
	}
	return count
}

func getTimeLeft(p *view.Partition, sourceCount int, elapsed time.Duration) time.Duration {
	deadline := coveredDeadline
	if sourceCount <= quorum.CountMajority(len(p.Voters)) {
		deadline = exposedDeadline
	}
	return max(deadline-elapsed, deadline/lateDivisor)
}
