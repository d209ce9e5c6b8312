package nodecore

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
)

const (
	// The rate of each direction, in bytes a second, stays above minCopyRate so that a busy node is repaired too.
	minCopyRate, initialCopyRate = 8 << 20, 32 << 20
	// After each copyRatePeriod the rate falls if requests were slow, and otherwise rises if it has delayed a chunk or
	// half of it was used.
	copyRatePeriod                     = 250 * time.Millisecond
	copyRateDecrease, copyRateIncrease = 0.8, 1.1
	// A request is slow if it is more than slowBucketCount buckets above the usual p99, which is about 1.5 times that.
	// Requests are slow if over 1% and at least minSlowCount are.
	slowBucketCount, minSlowCount = 2, 3
	// The usual p99 is the median of the last baselineCount intervals, each of at least minBaselineRequests requests.
	baselineCount, minBaselineRequests = 5, 200
	// defaultUsualLatency applies until there is such an interval.
	defaultUsualLatency = 10 * time.Millisecond
)

// copyPacer sets the rate at which a node receives chunks, and at which it sends them. The rate grows until the network,
// a disk or a processor delays clients, whichever that is. journal/repair-pacing.md has the measurements.
type copyPacer struct {
	// maxReceiveRate is Limits.CopyBytesPerSecond.
	maxReceiveRate float64
	sumLatencies   func() [requestClassCount]latencyHistogram

	mutex sync.Mutex
	rate  float64
	// reservedUntil is, for each replica.CopyDirection, the end of the time that the chunks have paid for.
	reservedUntil [2]time.Duration
	periodStart   time.Duration
	periodBytes   [2]int
	hasDelayed    bool
	// hasExceededFloor is true if a chunk has moved at more than minCopyRate since the last learnBaseline.
	hasExceededFloor bool
	classes          [requestClassCount]latencyState
}

type latencyState struct {
	// The totals at the start of the period, and of the baseline's interval.
	periodTotals, intervalTotals latencyHistogram
	// usualBuckets holds the p99 of the last intervals.
	usualBuckets []int
}

// reserveBandwidth is replica.Environment.ReserveCopyBandwidth.
func (p *copyPacer) reserveBandwidth(now time.Duration, direction replica.CopyDirection, byteCount int) (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rate == 0 || now >= p.periodStart+copyRatePeriod {
		p.adjustRate(now)
	}
	rate := p.rate
	isCapped := direction == replica.CopyReceived && p.maxReceiveRate != 0 && p.maxReceiveRate < rate
	if isCapped {
		rate = p.maxReceiveRate
	}
	reservedUntil := &p.reservedUntil[direction]
	*reservedUntil = max(*reservedUntil, now-copyRatePeriod) + time.Duration(float64(byteCount)/rate*float64(time.Second))
	p.periodBytes[direction] += byteCount
	p.hasDelayed = p.hasDelayed || *reservedUntil > now && !isCapped
	p.hasExceededFloor = p.hasExceededFloor || p.rate > minCopyRate
	return max(*reservedUntil-now, 0)
}

func (p *copyPacer) adjustRate(now time.Duration) {
	isSlow := false
	for class, totals := range p.sumLatencies() {
		state := &p.classes[class]
		slowCount := totals.countSince(&state.periodTotals, state.getUsualBucket()+slowBucketCount+1)
		isSlow = isSlow || slowCount >= minSlowCount && 100*slowCount > totals.countSince(&state.periodTotals, 0)
		state.periodTotals = totals
	}
	usedRate := float64(max(p.periodBytes[0], p.periodBytes[1])) / max(now-p.periodStart, 1).Seconds()
	switch {
	case p.rate == 0 || now >= p.periodStart+maintenanceInterval:
		p.rate = initialCopyRate
	case isSlow:
		// A rate that was not reached would take many periods to have an effect.
		p.rate = max(min(p.rate, max(usedRate, p.rate*copyRateDecrease))*copyRateDecrease, minCopyRate)
	case p.hasDelayed || usedRate > p.rate/2:
		p.rate *= copyRateIncrease
	}
	p.periodStart, p.periodBytes, p.hasDelayed = now, [2]int{}, false
}

func (s *latencyState) getUsualBucket() int {
	if len(s.usualBuckets) == 0 {
		return findLatencyBucket(defaultUsualLatency)
	}
	return slices.Sorted(slices.Values(s.usualBuckets))[(len(s.usualBuckets)-1)/2]
}

// learnBaseline runs every maintenanceInterval. An interval at the lowest rate counts as one without copies, so that a
// change of the workload cannot keep a long repair at that rate.
func (p *copyPacer) learnBaseline() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for class, totals := range p.sumLatencies() {
		state := &p.classes[class]
		if !p.hasExceededFloor {
			if totals.countSince(&state.intervalTotals, 0) < minBaselineRequests {
				continue
			}
			state.usualBuckets = append(state.usualBuckets, totals.findP99Since(&state.intervalTotals))
			state.usualBuckets = state.usualBuckets[max(len(state.usualBuckets)-baselineCount, 0):]
		}
		state.intervalTotals = totals
	}
	p.hasExceededFloor = false
}

// GetCopyRate returns the bytes a second that copies may receive and send.
func (n *Node) GetCopyRate() float64 {
	n.copyPacer.mutex.Lock()
	defer n.copyPacer.mutex.Unlock()
	return cmp.Or(n.copyPacer.rate, initialCopyRate)
}

// requestCopyFlush makes the complete copies durable. Those that complete meanwhile share the next flush.
func (n *Node) requestCopyFlush() {
	if n.IsActive() && !n.isCopyFlushScheduled.Swap(true) {
		n.driver.ScheduleTask(QueueMaintenance, 0, n.flushCopies)
	}
}

func (n *Node) flushCopies() error {
	n.isCopyFlushScheduled.Store(false)
	var shards ShardSet
	finishers := make([]func(), len(n.shards))
	n.driver.RunOnShards(AllShards, func(s *Shard) {
		if s.NeedsCopyFlush() {
			shards |= 1 << s.index
			finishers[s.index] = s.BeginCopyFlush()
		}
	})
	if shards == 0 {
		return nil
	}
	if err := n.database.Flush(); err != nil {
		return fmt.Errorf("flush copies: %w", err)
	}
	n.driver.ScheduleTask(QueueMaintenance, 0, func() error {
		n.driver.RunOnShards(shards, func(s *Shard) { finishers[s.index]() })
		return nil
	})
	return nil
}
