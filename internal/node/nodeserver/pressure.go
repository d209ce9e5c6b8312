package nodeserver

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Short cycles and spaced large operations cost throughput, so they apply in proportion to the delay that others have.
// Tables that do not delay each other are not limited. journal/table-pressure.md has the figures.

const (
	// A small request is delayed by the part of its latency in the node that exceeds normalLatency.
	normalLatency = 4 * time.Millisecond
	// minDelay is added for each operation, so that a busy table has some protection before the first burst of another.
	minDelay = 25 * time.Microsecond
	// presumedDelay replaces minDelay for a flow without a measured latency: it has only calls or secondaries on the node.
	presumedDelay = 250 * time.Microsecond
	// The pressure is full if the mean number of delayed requests for each core is fullDelayedCount.
	fullDelayedCount = 2
	// pressureDecayTime is the time constant of the recent delays and costs.
	pressureDecayTime      = 2 * time.Second
	pressureUpdateInterval = 25 * time.Millisecond
)

// pressure is the degree to which a limit applies, from 0 to fullPressure.
type pressure = int64

// Below minPressure a limit would have no effect, so it is not computed.
const minPressure, fullPressure pressure = 64, 1024

// activePressure is what remains of one operation after about two seconds.
const activePressure = 0.002

// idlePressure is what remains of activePressure after about nine seconds.
const idlePressure = activePressure / 100

// activityCounters are those of one flow in one shard, since the last update of the pressures.
type activityCounters struct{ measuredCount, unmeasuredCount, delay, cost atomic.Int64 }

// flowActivity is what a flow has used and how it was delayed. The event loop's mutex guards it.
type flowActivity struct {
	recentCost time.Duration
	// exertedPressure is the flow's recent delay. It reaches twice fullPressure, so that a limit is steady between delays.
	exertedPressure float64
}

func (f *flow) updateActivity(decay float64, coreCount int) {
	var measuredCount, unmeasuredCount, cost int64
	delay := f.sumQueues(func(q *flowQueue) int64 {
		measuredCount += q.activity.measuredCount.Swap(0)
		unmeasuredCount += q.activity.unmeasuredCount.Swap(0)
		cost += q.activity.cost.Swap(0)
		return q.activity.delay.Swap(0)
	})
	a, delayPerOperation := &f.activity, minDelay
	if measuredCount == 0 {
		delayPerOperation = presumedDelay
	}
	delay += (measuredCount + unmeasuredCount) * int64(delayPerOperation)
	added := float64(delay*fullPressure) / (fullDelayedCount * float64(pressureDecayTime) * float64(coreCount))
	a.exertedPressure = min(a.exertedPressure*decay+added, float64(2*fullPressure))
	a.recentCost = time.Duration(float64(a.recentCost)*decay) + time.Duration(cost)
}

func clampPressure(sum float64) pressure {
	if pressure(sum) < minPressure {
		return 0
	}
	return min(pressure(sum), fullPressure)
}

// updatePressures runs under the event loop's mutex. A table's large operations yield to all other tables. Cycles are
// shortened only for flows that cost less than half of the heaviest, because the others wait for their own backlog.
func (l *eventLoop) updatePressures(now time.Duration) {
	elapsed := now - l.pressureTime
	if elapsed < pressureUpdateInterval {
		return
	}
	l.pressureTime = now
	decay := math.Exp(-float64(elapsed) / float64(pressureDecayTime))
	var maxCost time.Duration
	var heaviest *tableShare
	var totalPressure, lightPressure float64
	var activeCount int
	for share := range l.shares.iterateShares {
		for kind := range share.flows {
			activity := &share.flows[kind].activity
			share.flows[kind].updateActivity(decay, l.node.coreCount)
			if activity.recentCost > maxCost {
				maxCost, heaviest = activity.recentCost, share
			}
			totalPressure += activity.exertedPressure
			if activity.exertedPressure > activePressure {
				activeCount++
			}
		}
	}
	for share := range l.shares.iterateShares {
		share.gatewayCallCount.Store(min(share.gatewayCallCount.Load(), share.flows[flowOrdinary].countQueued()))
		otherPressure := totalPressure
		for kind := range share.flows {
			activity := &share.flows[kind].activity
			otherPressure -= activity.exertedPressure
			if activity.recentCost < maxCost/2 && (share != heaviest || flowKind(kind) == flowOrdinary) {
				lightPressure += activity.exertedPressure
			}
		}
		share.isNodeShared.Store(otherPressure > activePressure)
		share.spacing.Store(int64(largeSpacing*spacingUnit) * clampPressure(otherPressure) / fullPressure / int64(l.node.coreCount))
	}
	l.cyclePressure.Store(clampPressure(lightPressure))
	l.needsAllRequests.Store(l.hasTasks.Swap(false) || activeCount > 1)
	l.removeIdleShares(now)
}

// isLatencyMeasured is false for a request whose latency depends on a handler.
func (r *clientRequest) isLatencyMeasured() bool {
	return r.request.Get != nil || r.request.Scan != nil || r.request.Write != nil || r.request.Send != nil
}

// countOperation follows the admission. chargeResponse reverses it.
func (r *clientRequest) countOperation() {
	r.runner.queue.unansweredCount.Add(1)
	if r.isLatencyMeasured() {
		r.queue.inFlight.addCount(r.arrivalTime, 1)
		r.queue.activity.measuredCount.Add(1)
	} else if r.request.Call != nil {
		r.queue.activity.unmeasuredCount.Add(1)
	}
}

// recordDelay runs under the shard's lock.
func (r *clientRequest) recordDelay() {
	if delay := r.runner.getLockTime() - r.startTime - normalLatency; delay > 0 && r.cost <= maxSmallCost && r.isLatencyMeasured() {
		r.queue.activity.delay.Add(int64(delay))
	}
}

// recordReplication counts the writes of a table that has only secondaries on the node. It runs under the shard's lock.
func (r *shardRunner) recordReplication(message *wire.PeerMessage) {
	if len(message.Entries) > 0 && message.Entries[0].GetKind() == wire.EntryKind_ENTRY_KIND_WRITE {
		share := r.replicatedShare.findShare(id.Partition(message.Partition).GetTable(), r.node.loop.shares.loadShare)
		share.getQueue(flowOrdinary, r.index).activity.unmeasuredCount.Add(1)
	}
}
