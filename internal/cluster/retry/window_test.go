package retry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// linkModel is one link with an unbounded FIFO queue, as TCP makes it look, and clients with an open loop. A call that
// finds no room in its client's Window waits there. Time advances in steps of 1 ms.
type linkModel struct {
	capacity, offeredRate float64
	// pathDelay, and up to jitter, is the round trip without a queue.
	pathDelay, jitter time.Duration
	// isUnlimited makes the clients ignore their windows.
	isUnlimited bool
	// isClientLink hides the queue from the node's kernel.
	isClientLink bool
	// dropDelay, unless it is 0, is the queue above which a call and those behind it wait for retransmissionTimeout.
	dropDelay time.Duration

	random       *rand.Rand
	now, idleAt  time.Duration
	arrivalCount float64
	// lastFailedArrival is the latest arrival time of a call that has failed.
	lastFailedArrival time.Duration
	clients           []modelClient
	responses         map[time.Duration][]modelCall
}

const modelTimeout, retransmissionTimeout = 5 * time.Second, 200 * time.Millisecond

// modelBufferDelay is the part of the queue that is in the network. The rest waits in the sockets, as a backlog.
const modelBufferDelay = 200 * time.Millisecond

type modelClient struct {
	window        Window
	inFlightCount int
	waiting       []time.Duration
	lastResponse  time.Duration
}

// expireCalls removes the calls that have waited for GetMaxWait, and returns their arrival times.
func (c *modelClient) expireCalls(now time.Duration) (arrivalTimes []time.Duration) {
	count, _ := slices.BinarySearch(c.waiting, now-GetMaxWait(modelTimeout))
	arrivalTimes, c.waiting = c.waiting[:count], c.waiting[count:]
	return arrivalTimes
}

// startCall returns the arrival time of the next waiting call.
func (c *modelClient) startCall(now time.Duration) (arrivalTime time.Duration) {
	c.inFlightCount++
	if arrivalTime = c.waiting[0]; ShouldServeNewest(now-arrivalTime, modelTimeout) {
		arrivalTime, c.waiting = c.waiting[len(c.waiting)-1], c.waiting[:len(c.waiting)-1]
	} else {
		c.waiting = c.waiting[1:]
	}
	return arrivalTime
}

type modelCall struct {
	client                *modelClient
	arrivalTime, endTime  time.Duration
	startTime, queueDelay time.Duration
}

type modelResult struct {
	goodput, failureRate float64
	maxQueueDelay        time.Duration
}

func newLinkModel(clientCount int, capacity float64) *linkModel {
	m := &linkModel{
		capacity: capacity, pathDelay: time.Millisecond, random: rand.New(rand.NewPCG(1, uint64(clientCount))),
		clients: make([]modelClient, clientCount), responses: map[time.Duration][]modelCall{},
	}
	for index := range m.clients {
		m.clients[index].window = MakeWindow()
	}
	return m
}

// runPhase offers load times the capacity.
func (m *linkModel) runPhase(load float64, duration time.Duration) (result modelResult) {
	m.offeredRate = load * m.capacity
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		for _, call := range m.responses[m.now] {
			c := call.client
			if c.window.NeedsSample(m.now, call.startTime) {
				c.window.AddSample(m.now, RoundSample{
					StartTime: call.startTime, NetworkDelay: call.endTime - call.startTime, InFlightCount: c.inFlightCount,
					Timeout: modelTimeout, Backlog: max(call.queueDelay-modelBufferDelay, 0),
				})
			}
			if c.inFlightCount--; m.now-call.arrivalTime <= modelTimeout {
				result.goodput += 1 / duration.Seconds()
			} else {
				result.failureRate += 1 / duration.Seconds()
				m.lastFailedArrival = max(m.lastFailedArrival, call.arrivalTime)
			}
		}
		delete(m.responses, m.now)
		for m.arrivalCount += m.offeredRate / 1000; m.arrivalCount >= 1; m.arrivalCount-- {
			c := &m.clients[m.random.IntN(len(m.clients))]
			c.waiting = append(c.waiting, m.now)
		}
		for index := range m.clients {
			result.failureRate += float64(m.sendCalls(&m.clients[index])) / duration.Seconds()
		}
		result.maxQueueDelay = max(result.maxQueueDelay, m.idleAt-m.now)
	}
	return result
}

// measureRecovery offers half of the capacity, and returns for how long the calls that start from now on fail.
func (m *linkModel) measureRecovery() time.Duration {
	startTime := m.now
	m.runPhase(0.5, 3*modelTimeout)
	return max(m.lastFailedArrival-startTime, 0)
}

func (m *linkModel) sendCalls(c *modelClient) (failureCount int) {
	for _, arrivalTime := range c.expireCalls(m.now) {
		failureCount++
		m.lastFailedArrival = max(m.lastFailedArrival, arrivalTime)
	}
	for len(c.waiting) > 0 && (m.isUnlimited || c.window.HasRoom(m.now, c.inFlightCount)) {
		arrivalTime := c.startCall(m.now)
		if m.dropDelay != 0 && m.idleAt-m.now > m.dropDelay {
			c.lastResponse = max(c.lastResponse, m.now+retransmissionTimeout)
		}
		m.idleAt = max(m.idleAt, m.now) + time.Duration(float64(time.Second)/m.capacity)
		c.lastResponse = max(c.lastResponse, m.idleAt+m.pathDelay+time.Duration(m.random.Int64N(int64(m.jitter)+1)))
		step := c.lastResponse.Truncate(time.Millisecond) + time.Millisecond
		call := modelCall{c, arrivalTime, c.lastResponse, m.now, m.idleAt - m.now}
		if m.isClientLink {
			call.queueDelay = 0
		}
		m.responses[step] = append(m.responses[step], call)
	}
	return failureCount
}

func TestOverloadOfLinkEndsWithItsCause(t *testing.T) {
	for _, test := range []struct {
		clientCount    int
		capacity, load float64
		pathDelay      time.Duration
	}{
		{1, 1000, 3, time.Millisecond}, {32, 1000, 1.5, time.Millisecond}, {32, 1000, 3, time.Millisecond},
		{32, 200, 3, time.Millisecond}, {256, 1000, 3, time.Millisecond}, {4, 30000, 3, time.Millisecond},
		{32, 1000, 10, time.Millisecond}, {32, 5000, 3, 60 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			m := newLinkModel(test.clientCount, test.capacity)
			m.pathDelay = test.pathDelay
			if before := m.runPhase(0.5, 5*time.Second); before.failureRate != 0 {
				t.Errorf("before the overload: %+v", before)
			}
			m.runPhase(test.load, 5*time.Second)
			overloaded := m.runPhase(test.load, 150*time.Second)
			recovery := m.measureRecovery()
			t.Logf("during: %+v; recovery: %v", overloaded, recovery)
			if overloaded.goodput < 0.9*test.capacity || overloaded.maxQueueDelay > 350*time.Millisecond || recovery > 500*time.Millisecond {
				t.Error("expected 90% of the capacity with a queue below 350 ms, and no failure of a call that starts 500 ms later")
			}
		})
	}
}

func TestOverloadOfLinkWithShortQueueKeepsGoodput(t *testing.T) {
	for _, dropDelay := range []time.Duration{0, 5 * time.Millisecond} {
		m := newLinkModel(192, 20_000)
		m.dropDelay = dropDelay
		m.runPhase(0.5, 5*time.Second)
		if result := m.runPhase(3, 30*time.Second); result.goodput < 0.8*m.capacity {
			t.Errorf("with a dropDelay of %v: %+v, expected 80%% of the capacity", dropDelay, result)
		}
	}
}

func TestShortOverloadFailsNoCall(t *testing.T) {
	m := newLinkModel(1, 1000)
	m.runPhase(0.5, 5*time.Second)
	if during, after := m.runPhase(2, 2*time.Second), m.runPhase(0.5, 10*time.Second); during.failureRate+after.failureRate != 0 {
		t.Errorf("during: %+v; after: %+v", during, after)
	}
}

func TestOverloadOfClientLinkEndsWithItsCause(t *testing.T) {
	for _, clientCount := range []int{1, 6, 32} {
		m := newLinkModel(clientCount, 1000)
		m.isClientLink = true
		m.runPhase(0.5, 5*time.Second)
		onset := m.runPhase(3, 10*time.Second)
		overloaded := m.runPhase(3, 150*time.Second)
		recovery := m.measureRecovery()
		t.Logf("onset: %+v; during: %+v; recovery: %v", onset, overloaded, recovery)
		if min(onset.goodput, overloaded.goodput) < 0.9*m.capacity || recovery > 500*time.Millisecond {
			t.Errorf("%d clients: expected 90%% of the capacity, and no failure of a call that starts 500 ms later", clientCount)
		}
	}
}

func TestLinkModelCollapsesWithoutWindow(t *testing.T) {
	m := newLinkModel(32, 1000)
	m.isUnlimited = true
	m.runPhase(3, 30*time.Second)
	if after := m.runPhase(0.5, 30*time.Second); after.goodput != 0 {
		t.Errorf("after the overload: %+v", after)
	}
}

func TestLongerPathIsNoQueue(t *testing.T) {
	for _, test := range []struct{ pathDelay, jitter time.Duration }{
		{90 * time.Millisecond, 0}, {10 * time.Millisecond, 80 * time.Millisecond},
		{200 * time.Millisecond, 0}, {200 * time.Millisecond, 100 * time.Millisecond},
	} {
		m := newLinkModel(4, 100_000)
		m.runPhase(0.01, 5*time.Second)
		m.pathDelay, m.jitter = test.pathDelay, test.jitter
		if after := m.runPhase(0.01, 90*time.Second); after.failureRate != 0 {
			t.Errorf("%+v: %+v", test, after)
		}
		for _, c := range m.clients {
			if c.window.limit <= float64(c.inFlightCount) {
				t.Errorf("%+v: the limit is %v with %d calls in flight and %d waiting", test, c.window.limit, c.inFlightCount, len(c.waiting))
			}
		}
	}
}

func TestSingleDelayHardlyLimitsConnection(t *testing.T) {
	w := MakeWindow()
	for _, delay := range []time.Duration{time.Millisecond, time.Second} {
		w.AddSample(time.Second, RoundSample{StartTime: time.Second, Timeout: modelTimeout, NetworkDelay: delay, InFlightCount: 1})
	}
	if !w.HasRoom(time.Second, 1) || w.IsCongested(time.Second) {
		t.Errorf("the limit is %v", w.limit)
	}
}

func TestLackOfProcessorTimeNeverPausesConnection(t *testing.T) {
	for maxDelay, mayBeCongested := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		w, random := MakeWindow(), rand.New(rand.NewPCG(1, 1))
		for now := time.Duration(0); now < time.Hour; now += time.Second {
			delay := time.Duration(random.Int64N(int64(maxDelay)))
			w.AddSample(now, RoundSample{StartTime: now, Timeout: modelTimeout, NetworkDelay: delay, InFlightCount: 1})
			if !w.HasRoom(now, minUnreportedLimit-1) || w.IsCongested(now) && !mayBeCongested {
				t.Fatalf("with delays of up to %v, the limit is %v at %v, and IsCongested is %t", maxDelay, w.limit, now, w.IsCongested(now))
			}
		}
	}
}

// Each round trip waits for a processor, however many calls are in flight.
func TestLackOfProcessorTimeFailsNoCall(t *testing.T) {
	for _, rate := range []float64{20, 200, 2000} {
		for _, jitter := range []time.Duration{260 * time.Millisecond, 900 * time.Millisecond} {
			m := newLinkModel(1, 100_000)
			m.runPhase(rate/m.capacity, 5*time.Second)
			m.pathDelay, m.jitter = 20*time.Millisecond, jitter
			if result := m.runPhase(rate/m.capacity, 90*time.Second); result.failureRate != 0 {
				t.Errorf("at %v calls a second, with a jitter of %v: %+v", rate, jitter, result)
			}
		}
	}
}

// addRounds repeats sample from startTime on, and returns the end of the last round.
func addRounds(w *Window, startTime time.Duration, roundCount int, sample RoundSample) time.Duration {
	sample.Timeout, sample.InFlightCount = modelTimeout, 16
	for range roundCount {
		sample.StartTime = startTime
		startTime += 100 * time.Millisecond
		w.AddSample(startTime, sample)
	}
	return startTime
}

func TestReportOfPrimaryPausesConnection(t *testing.T) {
	for _, report := range []RoundSample{{Backlog: 100 * time.Millisecond}, {LossPercent: 50}} {
		w := MakeWindow()
		if addRounds(&w, 0, 20, report); w.limit != minWindowLimit {
			t.Errorf("after %+v the limit is %v, expected %v", report, w.limit, minWindowLimit)
		}
	}
}

func TestDelayCountsOnlyBesideCongestionAndAboveRecentMinimum(t *testing.T) {
	longer, congested := RoundSample{NetworkDelay: 110 * time.Millisecond}, RoundSample{NetworkDelay: 110 * time.Millisecond, WasCongested: true}
	for longerRoundCount, expectedLimit := range map[int]float64{10: 1, 120: maxWindowLimit} {
		w := MakeWindow()
		now := addRounds(&w, addRounds(&w, 0, 1, RoundSample{}), longerRoundCount, longer)
		testutil.RequireValue(t, "the limit on a longer path", w.limit, maxWindowLimit)
		addRounds(&w, now, 200, congested)
		testutil.RequireValue(t, fmt.Sprintf("the limit beside congestion after %d rounds", longerRoundCount), w.limit, expectedLimit)
	}
}

func TestPathAboveHalfOfTimeoutEndsLimit(t *testing.T) {
	distant := RoundSample{NetworkDelay: 2 * maxQueueDelay}
	rerouted, reconnected := MakeWindow(), MakeWindow()
	addRounds(&rerouted, addRounds(&rerouted, 0, 1, RoundSample{}), 200, distant)
	testutil.RequireValue(t, "the limit 20 s after the path has grown", rerouted.limit, maxWindowLimit)
	reconnected = reconnected.MakeSuccessor()
	addRounds(&reconnected, time.Second, 30, distant)
	testutil.RequireValue(t, "the limit 3 s after a reconnection without any earlier response", reconnected.limit, maxWindowLimit)
}

// Random loss keeps TCP in its recovery for a constant part of the time, whatever the load.
func TestRandomLossLeavesRoomForUsualCalls(t *testing.T) {
	w, lossy := MakeWindow(), RoundSample{LossPercent: 30, WasCongested: true}
	now := addRounds(&w, 0, 100, lossy)
	for range 500 {
		if now = addRounds(&w, now, 1, lossy); !w.HasRoom(now, 15) {
			t.Fatalf("the limit is %v after %v without any queue, expected at least 16", w.limit, now)
		}
	}
	addRounds(&w, addRounds(&w, now, 110, RoundSample{}), 20, RoundSample{LossPercent: 50})
	testutil.RequireValue(t, "the limit after new losses", w.limit, minWindowLimit)
}

func TestOnsetOfRandomLossLeavesRoomForUsualCalls(t *testing.T) {
	w := MakeWindow()
	var violation error
	if now := addRounds(&w, 0, 20, RoundSample{LossPercent: 30, WasCongested: true}); !w.HasRoom(now, 15) {
		violation = fmt.Errorf("the limit is %v after %v without any queue, expected at least 16", w.limit, now)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestOnlyCongestedConnectionLimitsLocates(t *testing.T) {
	w := MakeWindow()
	now := addRounds(&w, 0, 20, RoundSample{LossPercent: 50})
	if !w.AdmitLocate(now) || w.AdmitLocate(now) || !w.AdmitLocate(now+congestedLocateInterval) {
		t.Errorf("expected one locate request in %v", congestedLocateInterval)
	}
	if now += time.Minute; !w.AdmitLocate(now) || !w.AdmitLocate(now+time.Millisecond) {
		t.Error("expected no limit a minute after the last report")
	}
}

func TestSlightlyLongerPathAfterBacklogEndsPauses(t *testing.T) {
	w := MakeWindow()
	now := addRounds(&w, 0, 20, RoundSample{Backlog: 200 * time.Millisecond})
	if addRounds(&w, now, 20, RoundSample{NetworkDelay: 110 * time.Millisecond}); w.limit < 16 {
		t.Errorf("the limit is %v after 2 s without a backlog, expected at least 16", w.limit)
	}
}
