package nodecore

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
)

// pacedNode is a node whose reads take slowLatency while a copy moves more than harmlessRate.
type pacedNode struct {
	pacer                     copyPacer
	totals                    [requestClassCount]latencyHistogram
	now, requestTime          time.Duration
	usualLatency, slowLatency time.Duration
	harmlessRate              float64
	// usesWitness makes each read consist of two witness requests.
	usesWitness bool
}

func newPacedNode(harmlessRate float64) *pacedNode {
	n := &pacedNode{now: time.Second, usualLatency: 8 * time.Millisecond, slowLatency: 24 * time.Millisecond, harmlessRate: harmlessRate}
	n.pacer.sumLatencies = func() [requestClassCount]latencyHistogram { return n.totals }
	n.runFor(time.Minute, false)
	return n
}

// runFor returns the bytes a second that the copy has received.
func (n *pacedNode) runFor(duration time.Duration, isCopying bool) (bytesPerSecond float64) {
	const chunkBytes, stepDuration = 1 << 20, time.Millisecond
	for end := n.now + duration; n.now < end; n.now += stepDuration {
		if isCopying && n.now >= n.requestTime {
			n.requestTime = n.now + n.pacer.reserveBandwidth(n.now, transfer.CopyReceived, chunkBytes)
			bytesPerSecond += chunkBytes / duration.Seconds()
		}
		latency := n.usualLatency
		if isCopying && n.pacer.rate > n.harmlessRate {
			latency = n.slowLatency
		}
		if n.usesWitness {
			n.pacer.recordWitnessResponse(n.now, RequestRead, latency/2, 0)
		}
		n.totals[RequestRead][findLatencyBucket(latency)]++
		if n.now%maintenanceInterval == 0 {
			n.pacer.learnBaseline()
		}
	}
	return bytesPerSecond
}

func requireRate(t *testing.T, actual, lowest, highest float64) {
	t.Helper()
	if actual < lowest || actual > highest {
		t.Fatalf("the copy received %.0f bytes/s, expected %.0f to %.0f", actual, lowest, highest)
	}
}

func TestCopyRateFollowsLatency(t *testing.T) {
	for _, harmlessRate := range []float64{16 << 20, 300 << 20} {
		n := newPacedNode(harmlessRate)
		n.runFor(10*time.Second, true)
		requireRate(t, n.runFor(time.Minute, true), 0.8*harmlessRate, harmlessRate)
	}
}

func TestCopyRateHasFloorAndLimit(t *testing.T) {
	n := newPacedNode(0)
	n.slowLatency = 10 * n.usualLatency
	n.runFor(3*time.Second, true)
	requireRate(t, n.runFor(20*time.Second, true), 0.95*minCopyRate, 1.05*minCopyRate)

	const limit = 3 << 20
	n = newPacedNode(1 << 30)
	n.pacer.maxReceiveRate = limit
	requireRate(t, n.runFor(time.Minute, true), 0.95*limit, 1.05*limit)
}

func TestCopyRateRecoversAfterWorkloadHasChanged(t *testing.T) {
	const harmlessRate = 100 << 20
	n := newPacedNode(harmlessRate)
	n.usualLatency, n.slowLatency = 80*time.Millisecond, 200*time.Millisecond
	n.runFor(90*time.Second, true)
	requireRate(t, n.runFor(time.Minute, true), 0.8*harmlessRate, harmlessRate)
}

func TestCopyRateRisesQuicklyAtStart(t *testing.T) {
	n := newPacedNode(1 << 40)
	n.runFor(400*time.Millisecond, true)
	requireRate(t, n.runFor(100*time.Millisecond, true), 400<<20, 1<<30)
}

// The failure that starts a repair has tripled the latency, whatever the copy does.
func TestLatencyAtLowRateIsNotAttributedToCopy(t *testing.T) {
	const harmlessRate = 100 << 20
	n := newPacedNode(harmlessRate)
	n.usualLatency, n.slowLatency = 24*time.Millisecond, 60*time.Millisecond
	n.runFor(4*time.Second, true)
	requireRate(t, n.runFor(10*time.Second, true), 0.7*harmlessRate, harmlessRate)
}

// The witness has multiplied the latency by 6. A copy above harmlessRate delays the witness too, which must not excuse it.
func TestWaitForWitnessIsNotAttributedToCopy(t *testing.T) {
	const harmlessRate = 100 << 20
	n := newPacedNode(harmlessRate)
	n.usesWitness, n.usualLatency, n.slowLatency = true, 48*time.Millisecond, 100*time.Millisecond
	n.runFor(2*time.Second, true)
	requireRate(t, n.runFor(5*time.Second, true), 0.7*harmlessRate, harmlessRate)
	requireRate(t, n.runFor(time.Minute, true), 0.7*harmlessRate, harmlessRate)
}

func TestRepairRateIsFloorUntilRequestsAreInDistress(t *testing.T) {
	const repairRate = 80 << 20
	n := newPacedNode(0)
	n.slowLatency = 10 * n.usualLatency
	n.pacer.repairRate.Store(repairRate)
	n.runFor(20*time.Second, true)
	requireRate(t, n.runFor(time.Minute, true), 0.95*repairRate, 1.05*repairRate)

	const harmlessRate = 30 << 20
	n.harmlessRate, n.slowLatency = harmlessRate, 2*distressLatency
	n.runFor(3*time.Second, true)
	requireRate(t, n.runFor(time.Minute, true), 0.7*harmlessRate, harmlessRate)
}

func TestSheddingNodePausesCopiesForOneMinute(t *testing.T) {
	n := newPacedNode(1 << 30)
	n.pacer.repairRate.Store(80 << 20)
	n.runFor(10*time.Second, true)
	runShedding := func(secondCount int) (bytesPerSecond float64) {
		for range 2 * secondCount {
			n.pacer.recordShedding(n.now)
			bytesPerSecond += n.runFor(time.Second/2, true) / float64(2*secondCount)
		}
		return bytesPerSecond
	}
	requireRate(t, runShedding(50), 0, 1<<20)
	runShedding(20)
	requireRate(t, runShedding(50), 0.95*minCopyRate, 1.05*minCopyRate)
	n.runFor(20*time.Second, true)
	requireRate(t, n.runFor(10*time.Second, true), 80<<20, 1<<30)
}

// Each restart begins another maxSheddingPause.
func TestBackupOnSheddingNodeKeepsMinimumRate(t *testing.T) {
	const chunkBytes, duration = 1 << 20, maxSheddingPause / 2
	n, byteCount := newPacedNode(1<<30), 0
	for end := n.now + duration; n.now < end; byteCount += chunkBytes {
		n.pacer.recordShedding(n.now)
		n.now += n.pacer.reserveForBackup(n.now, chunkBytes)
	}
	requireRate(t, float64(byteCount)/duration.Seconds(), 0.95*minCopyRate, 1.05*minCopyRate)
}

func TestBackupTakesNoPauseOfConcurrentCopy(t *testing.T) {
	const chunkBytes, duration = 1 << 20, maxSheddingPause / 2
	n, byteCount := newPacedNode(1<<30), 0
	for end, copyTime := n.now+duration, n.now; n.now < end; byteCount += chunkBytes {
		if n.pacer.recordShedding(n.now); n.now >= copyTime {
			delay := n.pacer.reserveBandwidth(n.now, transfer.CopySent, chunkBytes)
			if copyTime = n.now + delay; delay < sheddingPause {
				t.Fatalf("the copy has the delay %v, expected at least %v", delay, sheddingPause)
			}
		}
		n.now += n.pacer.reserveForBackup(n.now, chunkBytes)
	}
	requireRate(t, float64(byteCount)/duration.Seconds(), 0.9*minCopyRate, minCopyRate)
}

func TestBucketStartIsLowestLatencyOfBucket(t *testing.T) {
	for bucket := 1; bucket < latencyBucketCount; bucket++ {
		if start := getBucketStart(bucket); findLatencyBucket(start) != bucket || findLatencyBucket(start-1) != bucket-1 {
			t.Errorf("bucket %d starts at %v, which is not the border to its predecessor", bucket, start)
		}
	}
}

func TestCopyRateRecoversQuicklyFromFailover(t *testing.T) {
	n := newPacedNode(0)
	n.slowLatency = 10 * n.usualLatency
	n.runFor(1500*time.Millisecond, true)
	n.harmlessRate = 1 << 40
	n.runFor(1500*time.Millisecond, true)
	requireRate(t, n.runFor(time.Second, true), 200<<20, 1<<30)
}

// The second disturbance ends the one restart of that minute.
func TestCopyRateDoublesAfterLongCalm(t *testing.T) {
	n := newPacedNode(0)
	n.slowLatency = 10 * n.usualLatency
	for range 2 {
		n.harmlessRate = 0
		n.runFor(1500*time.Millisecond, true)
		n.harmlessRate = 1 << 40
		n.runFor(time.Second, true)
	}
	n.runFor(2*rampDelay, true)
	requireRate(t, n.runFor(time.Second/2, true), 200<<20, 1<<32)
}

func TestLatencyOfEndedBulkLoadIsNotUsual(t *testing.T) {
	const harmlessRate = 100 << 20
	n := newPacedNode(harmlessRate)
	usualLatency := n.usualLatency
	n.usualLatency = 100 * time.Millisecond
	n.runFor(time.Minute, false)
	n.usualLatency = usualLatency
	n.runFor(2*maintenanceInterval, false)
	n.runFor(5*time.Second, true)
	requireRate(t, n.runFor(10*time.Second, true), 0.7*harmlessRate, harmlessRate)
}

func TestShortFailoverOnlyPausesStart(t *testing.T) {
	n := newPacedNode(0)
	n.runFor(300*time.Millisecond, true)
	n.harmlessRate = 1 << 40
	n.runFor(400*time.Millisecond, true)
	requireRate(t, n.runFor(100*time.Millisecond, true), 200<<20, 1<<30)
}

func TestCopyLeavesCPUTimeToRequests(t *testing.T) {
	const requestUtilization, bytesPerCoreSecond = 0.4, 400 << 20
	n := newPacedNode(1 << 40)
	n.pacer.getUtilization = func() float64 { return requestUtilization + n.pacer.rate/bytesPerCoreSecond }
	n.runFor(time.Second, true)
	const limit = (maxUtilization - requestUtilization) * bytesPerCoreSecond
	requireRate(t, n.runFor(10*time.Second, true), 0.9*limit, 1.1*limit)
}
