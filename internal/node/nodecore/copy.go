package nodecore

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
)

const (
	// The rate of each direction, in bytes a second, stays above minCopyRate so that a busy node is repaired too.
	minCopyRate, initialCopyRate = 8 << 20, 32 << 20
	// After each copyRatePeriod the rate changes by a factor of copyRateStep for each percent by which the slow requests
	// differ from 1% of all, so that they are 1% on average. It rises only if it has delayed a chunk or a third of it was used.
	copyRatePeriod                  = 250 * time.Millisecond
	copyRateStep, minCopyRateFactor = 1.07, 0.8
	// After rampDelay without a decrease, the rate is far below its limit, and rises by rampFactor instead. After twice that
	// time it rises as at the start.
	rampDelay, rampFactor = 3 * time.Second, 1.1
	// Until more than startSlowPercent of a period's requests are slow, the rate rises by startFactor after each startPeriod.
	// It then falls below what was used, by the square root of that factor.
	startSlowPercent, startFactor, startPeriod = 3, 2, 100 * time.Millisecond
	// A failover slows requests for up to a second, just when its repair begins. In the first restartDelay, that only pauses
	// the first two steps of the start. After restartDelay without a decrease, a rate below the initial one starts again, at
	// most once in restartInterval.
	restartDelay, restartInterval = time.Second / 2, time.Minute
	// Beside requests, a rate above twice the initial one falls by saturationFactor while the process uses more than maxUtilization
	// of its cores. The latency shows that only after some periods, in which the rate would double.
	maxUtilization, saturationFactor = 0.8, 0.95
	// The rate stays above that of the manager's repair deadline, unless 1% of the requests take distressLatency.
	// It returns there by floorFactor in each period.
	distressLatency, floorFactor = 250 * time.Millisecond, 1.03
	// A node that has shed a request in the last sheddingMemory falls to minCopyRate, and pauses after each chunk for
	// sheddingPause. If it still sheds after maxSheddingPause, the copies are not the cause, and the pauses end.
	sheddingMemory, sheddingPause, maxSheddingPause = time.Second, 2 * time.Second, time.Minute
	// A request is slow if it is more than slowBucketCount buckets above the usual p99, which is 1.7 to 2 times that, plus
	// slowMargin. A p99 of 2 ms doubles from a failure alone, and clients also wait for the network.
	slowBucketCount, slowMargin = 3, 5 * time.Millisecond
	// The usual p99 is the median of the last baselineCount intervals, each of at least minBaselineRequests requests, or the
	// latest if that is lower. The latency of a bulk load that has ended would excuse any copy.
	baselineCount, minBaselineRequests = 5, 200
	// Copies of up to negligibleRate do not explain slow requests. The p99 of minControlRequests at such rates therefore replaces
	// the usual one for controlLifetime, if it is higher, but by at most maxControlBuckets, which is a factor of 2.
	negligibleRate, controlLifetime       = 2 * minCopyRate, time.Minute
	minControlRequests, maxControlBuckets = 500, 4
	// A request without its last voter waits for the node's open witness request and then for its own, whatever the copies do.
	// The limit of a slow request rises by that many of the shortest ones, until witnessMemory has passed without any.
	witnessRequestFactor, witnessMemory = 2, time.Second
	// defaultUsualLatency applies until there is such an interval.
	defaultUsualLatency = 10 * time.Millisecond
)

// copyPacer sets the rate at which a node receives chunks, and at which it sends them. The rate grows until the network,
// a disk or a processor delays clients, whichever that is. journal/repair-pacing.md has the measurements.
type copyPacer struct {
	// maxReceiveRate is Limits.CopyBytesPerSecond.
	maxReceiveRate float64
	sumLatencies   func() [requestClassCount]latencyHistogram
	// getUtilization is Config.GetUtilization.
	getUtilization func() float64

	// repairRate is wire.HeartbeatResponse.RepairRate.
	repairRate atomic.Uint64
	// shedTime is that of the latest shed request, and sheddingStart that of the first one after a gap of maintenanceInterval.
	shedTime, sheddingStart atomic.Int64

	mutex sync.Mutex
	rate  float64
	// floor is the lowest rate in this period.
	floor      float64
	isStarting bool
	// startTime is that of the first start, decreaseTime that of the last decrease, and nextRestartTime the earliest of another start.
	startTime, decreaseTime, nextRestartTime time.Duration
	// reservedUntil is, for each transfer.CopyDirection, the end of the time that the chunks have paid for.
	reservedUntil [2]time.Duration
	periodStart   time.Duration
	periodBytes   [2]int
	hasDelayed    bool
	// hasExceededFloor is true if a chunk has moved at more than negligibleRate since the last learnBaseline.
	hasExceededFloor bool
	classes          [requestClassCount]latencyState
}

type latencyState struct {
	// The totals at the start of the period, and of the baseline's interval.
	periodTotals, intervalTotals latencyHistogram
	// usualBuckets holds the p99 of the last intervals.
	usualBuckets []int
	// control counts the requests of the periods at negligibleRate. Its last p99 applies until controlDeadline.
	control         latencyHistogram
	controlBucket   int
	controlDeadline time.Duration
	// minWitnessDuration is that of the shortest witness request since the last gap of witnessMemory. witnessDelay is
	// wire.WitnessResponse.Delay of the latest one. Both apply until witnessDeadline.
	minWitnessDuration, witnessDelay, witnessDeadline time.Duration
}

// recordWitnessResponse takes the duration of a witness request on which requests of class have waited.
func (p *copyPacer) recordWitnessResponse(now time.Duration, class RequestClass, duration, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s := &p.classes[class]
	if now >= s.witnessDeadline || duration < s.minWitnessDuration {
		s.minWitnessDuration = duration
	}
	s.witnessDelay, s.witnessDeadline = delay, now+witnessMemory
}

// getWitnessMargin returns the part of the wait for the witness that copies do not explain.
func (s *latencyState) getWitnessMargin(now time.Duration) time.Duration {
	if now >= s.witnessDeadline {
		return 0
	}
	return witnessRequestFactor*s.minWitnessDuration + s.witnessDelay
}

// reserveBandwidth is replica.Environment.ReserveCopyBandwidth.
func (p *copyPacer) reserveBandwidth(now time.Duration, direction transfer.CopyDirection, byteCount int) (delay time.Duration) {
	return p.reserveWithPause(now, direction, byteCount, sheddingPause)
}

// reserveForBackup takes no sheddingPause. That sends a copy's receiver to another source, which a backup does not have.
func (p *copyPacer) reserveForBackup(now time.Duration, byteCount int) (delay time.Duration) {
	return p.reserveWithPause(now, transfer.CopySent, byteCount, 0)
}

// reserveWithPause returns at least pause at the start of an overload.
func (p *copyPacer) reserveWithPause(now time.Duration, direction transfer.CopyDirection, byteCount int, pause time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rate == 0 || now >= p.periodStart+copyRatePeriod || p.isStarting && now >= p.periodStart+startPeriod {
		p.adjustRate(now)
	}
	var pauseEnd time.Duration
	if shedTime := time.Duration(p.shedTime.Load()); shedTime != 0 && now < shedTime+sheddingMemory {
		p.rate, p.floor, p.isStarting, p.decreaseTime = minCopyRate, minCopyRate, false, now
		if now < time.Duration(p.sheddingStart.Load())+maxSheddingPause {
			pauseEnd = now + pause
		}
	}
	rate := p.rate
	isCapped := direction == transfer.CopyReceived && p.maxReceiveRate != 0 && p.maxReceiveRate < rate
	if isCapped {
		rate = p.maxReceiveRate
	}
	reservedUntil := &p.reservedUntil[direction]
	*reservedUntil = max(*reservedUntil, now-copyRatePeriod) + time.Duration(float64(byteCount)/rate*float64(time.Second))
	// The pause reserves nothing, or a backup would wait for that of a copy.
	endTime := max(*reservedUntil, pauseEnd)
	p.periodBytes[direction] += byteCount
	p.hasDelayed = p.hasDelayed || endTime > now && !isCapped
	p.hasExceededFloor = p.hasExceededFloor || p.rate > negligibleRate
	return max(endTime-now, 0)
}

// measureSlowPercents ends a period. It returns the percentages of the requests that are slow, and that take distressLatency,
// each for its worst class.
func (p *copyPacer) measureSlowPercents(now time.Duration) (slowPercent, distressPercent float64, hasRequests bool) {
	// One slow request among a few is no evidence.
	const minRequestCount = 100
	for class, totals := range p.sumLatencies() {
		state := &p.classes[class]
		measurePercent := func(firstBucket int) float64 {
			return float64(100*totals.countSince(&state.periodTotals, firstBucket)) /
				float64(max(totals.countSince(&state.periodTotals, 0), minRequestCount))
		}
		if p.rate != 0 && p.rate <= negligibleRate && state.addControlPeriod(now, &totals) {
			p.isStarting = true
		}
		hasRequests = hasRequests || totals.countSince(&state.periodTotals, 0) > 0
		slowBucket := findLatencyBucket(getBucketStart(state.getReferenceBucket(now)+slowBucketCount+1)+slowMargin+state.getWitnessMargin(now)) + 1
		slowPercent = max(slowPercent, measurePercent(slowBucket))
		distressPercent = max(distressPercent, measurePercent(max(slowBucket, findLatencyBucket(distressLatency))))
		state.periodTotals = totals
	}
	return slowPercent, distressPercent, hasRequests
}

func (p *copyPacer) adjustRate(now time.Duration) {
	previousRate := p.rate
	slowPercent, distressPercent, hasRequests := p.measureSlowPercents(now)
	isSaturated := hasRequests && p.getUtilization != nil && p.getUtilization() > maxUtilization
	factor := max(math.Pow(copyRateStep, 1-slowPercent), minCopyRateFactor)
	usedRate := float64(max(p.periodBytes[0], p.periodBytes[1])) / max(now-p.periodStart, 1).Seconds()
	switch {
	case p.rate == 0 || now >= p.periodStart+maintenanceInterval:
		p.rate, p.isStarting, p.startTime, distressPercent = initialCopyRate, true, now, 0
	case p.isStarting && factor < 1 && now < p.startTime+restartDelay && p.rate <= startFactor*initialCopyRate:
	case isSaturated && p.rate > startFactor*initialCopyRate:
		p.rate = min(p.rate, max(usedRate, p.rate/startFactor)) * min(factor, saturationFactor)
		p.isStarting, p.decreaseTime = false, now
	case p.isStarting && slowPercent > startSlowPercent:
		p.rate, p.isStarting, p.decreaseTime = min(p.rate, max(usedRate, p.rate/startFactor))/math.Sqrt(startFactor), false, now
	case factor < 1:
		p.rate, p.decreaseTime = p.rate*factor, now
	case !p.hasDelayed && usedRate <= p.rate/3:
	case p.rate < initialCopyRate && now >= max(p.decreaseTime+restartDelay, p.nextRestartTime):
		p.rate, p.isStarting, p.nextRestartTime = initialCopyRate, true, now+restartInterval
	case p.isStarting:
		p.rate *= startFactor
	case now >= p.decreaseTime+2*rampDelay:
		p.rate, p.isStarting = p.rate*startFactor, true
	case now >= p.decreaseTime+rampDelay:
		p.rate *= rampFactor
	default:
		p.rate *= factor
	}
	p.updateFloor(distressPercent > 1)
	p.rate = max(p.rate, p.floor)
	// A delay from a lower rate would otherwise count as one of the new rate, which would then keep rising.
	for direction, reservedUntil := range p.reservedUntil {
		if reservedUntil > now && p.rate > previousRate {
			p.reservedUntil[direction] = now + time.Duration(float64(reservedUntil-now)*previousRate/p.rate)
		}
	}
	p.periodStart, p.periodBytes, p.hasDelayed = now, [2]int{}, false
}

// updateFloor returns to the rate of the repair deadline only gradually after a distress, so that the requests can drain.
func (p *copyPacer) updateFloor(isDistressed bool) {
	repairRate := float64(p.repairRate.Load())
	switch {
	case isDistressed:
		p.floor = min(p.floor*minCopyRateFactor, repairRate)
	case p.rate >= repairRate:
		p.floor = repairRate
	default:
		p.floor = min(max(p.floor, p.rate)*floorFactor, repairRate)
	}
	p.floor = max(p.floor, minCopyRate)
}

// addControlPeriod takes a period at negligibleRate, and reports whether it has raised the reference.
func (s *latencyState) addControlPeriod(now time.Duration, totals *latencyHistogram) (hasRisen bool) {
	for bucket := range totals {
		s.control[bucket] += totals[bucket] - s.periodTotals[bucket]
	}
	if s.control.countSince(&latencyHistogram{}, 0) < minControlRequests {
		return false
	}
	previous := s.getReferenceBucket(now)
	if bucket := s.control.findP99Since(&latencyHistogram{}); bucket >= previous {
		s.controlBucket, s.controlDeadline = bucket, now+controlLifetime
	}
	s.control = latencyHistogram{}
	return s.getReferenceBucket(now) > previous
}

// getReferenceBucket returns the p99 that the requests would have without copies.
func (s *latencyState) getReferenceBucket(now time.Duration) int {
	usual := s.getUsualBucket()
	if now >= s.controlDeadline {
		return usual
	}
	return min(max(s.controlBucket, usual), usual+maxControlBuckets)
}

func (s *latencyState) getUsualBucket() int {
	if len(s.usualBuckets) == 0 {
		return findLatencyBucket(defaultUsualLatency)
	}
	count := len(s.usualBuckets)
	return min(slices.Sorted(slices.Values(s.usualBuckets))[(count-1)/2], s.usualBuckets[count-1])
}

// learnBaseline runs every maintenanceInterval. An interval at negligibleRate counts as one without copies, so that a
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

func (p *copyPacer) recordShedding(now time.Duration) {
	if previous := time.Duration(p.shedTime.Swap(int64(now))); previous == 0 || now > previous+maintenanceInterval {
		p.sheddingStart.Store(int64(now))
	}
}

// RecordShedding reports that the node has refused a request for its overload. Copies yield to that.
func (n *Node) RecordShedding() { n.copyPacer.recordShedding(n.driver.GetTime()) }

// GetCopyRate returns the bytes a second that copies may receive and send.
func (n *Node) GetCopyRate() float64 {
	n.copyPacer.mutex.Lock()
	defer n.copyPacer.mutex.Unlock()
	return cmp.Or(n.copyPacer.rate, initialCopyRate)
}

// copyFlusher flushes the store when a replica has received its whole copy.
type copyFlusher struct {
	*resources
	isScheduled atomic.Bool
}

// requestCopyFlush makes the complete copies durable. Those that complete meanwhile share the next flush.
func (f *copyFlusher) requestCopyFlush() {
	if f.IsActive() && !f.isScheduled.Swap(true) {
		f.driver.ScheduleTask(QueueMaintenance, 0, f.flushCopies)
	}
}

func (f *copyFlusher) flushCopies() error {
	f.isScheduled.Store(false)
	var shards ShardSet
	finishers := make([]func(), len(f.shards))
	f.driver.RunOnShards(AllShards, func(s *Shard) {
		if s.NeedsCopyFlush() {
			shards |= 1 << s.index
			finishers[s.index] = s.BeginCopyFlush()
		}
	})
	if shards == 0 {
		return nil
	}
	if err := f.database.Flush(); err != nil {
		return fmt.Errorf("flush copies: %w", err)
	}
	f.driver.ScheduleTask(QueueMaintenance, 0, func() error {
		f.driver.RunOnShards(shards, func(s *Shard) { finishers[s.index]() })
		return nil
	})
	return nil
}
