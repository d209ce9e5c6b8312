package retry

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

// linkModel is one link with an unbounded FIFO queue, as TCP makes it look, and clients with an open loop. A call that
// finds no room in its client's Window waits there as its WaitPolicy allows. Time advances in steps of 1 ms.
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
	clients      []modelClient
	responses    map[time.Duration][]modelCall
}

const modelTimeout, retransmissionTimeout = 5 * time.Second, 200 * time.Millisecond

// modelBufferDelay is the part of the queue that is in the network. The rest waits in the sockets, as a backlog.
const modelBufferDelay = 200 * time.Millisecond

type modelClient struct {
	window        Window
	policy        WaitPolicy
	inFlightCount int
	waiting       []time.Duration
	lastResponse  time.Duration
}

func (c *modelClient) hasRoom(now time.Duration) bool {
	return c.window.HasRoom(now, c.inFlightCount, WaitingCalls{Count: len(c.waiting), OldestAge: now - c.waiting[0], OldestTimeout: modelTimeout})
}

func (c *modelClient) rejectOldest(now time.Duration) bool {
	if now-c.waiting[0] > GetMaxWait(modelTimeout) {
		c.policy.RecordFailure(now, modelTimeout)
	}
	return c.policy.RejectCall(now, now-c.waiting[0], modelTimeout)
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
					QuorumDelay: min(call.queueDelay, modelBufferDelay), Backlog: max(call.queueDelay-modelBufferDelay, 0),
				})
			}
			if c.inFlightCount--; m.now-call.arrivalTime <= modelTimeout {
				result.goodput += 1 / duration.Seconds()
			} else {
				result.failureRate += 1 / duration.Seconds()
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

func (m *linkModel) sendCalls(c *modelClient) (failureCount int) {
	for ; len(c.waiting) > 0; c.waiting = c.waiting[1:] {
		if c.rejectOldest(m.now) {
			failureCount++
			continue
		}
		if !m.isUnlimited && !c.hasRoom(m.now) {
			break
		}
		c.inFlightCount++
		if m.dropDelay != 0 && m.idleAt-m.now > m.dropDelay {
			c.lastResponse = max(c.lastResponse, m.now+retransmissionTimeout)
		}
		m.idleAt = max(m.idleAt, m.now) + time.Duration(float64(time.Second)/m.capacity)
		c.lastResponse = max(c.lastResponse, m.idleAt+m.pathDelay+time.Duration(m.random.Int64N(int64(m.jitter)+1)))
		step := c.lastResponse.Truncate(time.Millisecond) + time.Millisecond
		call := modelCall{c, c.waiting[0], c.lastResponse, m.now, m.idleAt - m.now}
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
			// The overload outlasts several periods of the base delay, which must not follow the queue.
			overloaded := m.runPhase(test.load, 5*basePeriod)
			m.runPhase(0.5, 3*time.Second)
			after := m.runPhase(0.5, 5*time.Second)
			t.Logf("during: %+v; after: %+v", overloaded, after)
			if overloaded.goodput < 0.9*test.capacity || overloaded.maxQueueDelay > 250*time.Millisecond || after.failureRate != 0 {
				t.Error("expected 90% of the capacity with a queue below 250 ms, and no failure 3 s later")
			}
		})
	}
}

func TestOverloadOfLinkWithShortQueueKeepsGoodput(t *testing.T) {
	checkGoodput := func(dropDelay time.Duration) error {
		m := newLinkModel(192, 20_000)
		m.dropDelay = dropDelay
		m.runPhase(0.5, 5*time.Second)
		if result := m.runPhase(3, 30*time.Second); result.goodput < 0.8*m.capacity {
			return fmt.Errorf("with a dropDelay of %v: %+v, expected 80%% of the capacity", dropDelay, result)
		}
		return nil
	}
	if err := checkGoodput(0); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, checkGoodput(5*time.Millisecond))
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
		overloaded := m.runPhase(3, 5*basePeriod)
		m.runPhase(0.5, 3*time.Second)
		after := m.runPhase(0.5, 5*time.Second)
		t.Logf("onset: %+v; during: %+v; after: %+v", onset, overloaded, after)
		if min(onset.goodput, overloaded.goodput) < 0.9*m.capacity || after.failureRate != 0 {
			t.Errorf("%d clients: expected 90%% of the capacity, and no failure 3 s later", clientCount)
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
		if after := m.runPhase(0.01, 3*basePeriod); after.failureRate != 0 {
			t.Errorf("%+v: %+v", test, after)
		}
		// The window yields before a call fails, so a limit that stays low only shows as a delay.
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
		w.AddSample(time.Second, RoundSample{StartTime: time.Second, NetworkDelay: delay, InFlightCount: 1})
	}
	if !w.HasRoom(time.Second, 1, WaitingCalls{}) || w.IsCongested(time.Second) {
		t.Errorf("the limit is %v", w.limit)
	}
}

func TestLackOfProcessorTimeNeverPausesConnection(t *testing.T) {
	w, random := MakeWindow(), rand.New(rand.NewPCG(1, 1))
	for now := time.Duration(0); now < time.Hour; now += time.Second {
		delay := time.Duration(random.Int64N(int64(time.Second)))
		w.AddSample(now, RoundSample{StartTime: now, NetworkDelay: delay, QuorumDelay: 40 * time.Millisecond, InFlightCount: 1})
		if !w.HasRoom(now, minUnconfirmedLimit-1, WaitingCalls{}) || w.IsCongested(now) {
			t.Fatalf("the limit is %v at %v", w.limit, now)
		}
	}
}

// Each round trip waits 20 to 280 ms for a processor, however many calls are in flight.
func TestLackOfProcessorTimeFailsNoCall(t *testing.T) {
	for _, rate := range []float64{20, 200, 2000} {
		m := newLinkModel(1, 100_000)
		m.runPhase(rate/m.capacity, 5*time.Second)
		// The jitter exceeds what the Window adopts as a longer path.
		m.pathDelay, m.jitter = 20*time.Millisecond, 260*time.Millisecond
		if result := m.runPhase(rate/m.capacity, 3*basePeriod); result.failureRate != 0 {
			t.Errorf("at %v calls a second: %+v", rate, result)
		}
	}
}

// The delays are those of real nodes, 30 ms above TCP's minimum, around one second with a round trip of 300 ms.
func TestDelaySpikeBetweenNodesEndsWithItsCause(t *testing.T) {
	w, now := MakeWindow(), time.Duration(0)
	for _, delayMs := range []int{0, 30, 212, 301, 300, 218, 116, 89, 82, 63, 44, 38, 33, 31, 30, 30, 30, 30} {
		delay := time.Duration(delayMs) * time.Millisecond
		now += max(delay, 30*time.Millisecond)
		w.AddSample(now, RoundSample{StartTime: now, QuorumDelay: delay, InFlightCount: 16})
		if w.limit < 1 {
			t.Fatalf("the limit is %v at %v, expected no pause", w.limit, now)
		}
	}
	if w.limit < 16 {
		t.Errorf("the limit is %v after the spike, expected at least 16", w.limit)
	}
}

func TestLongerPathBetweenNodesEndsPauses(t *testing.T) {
	w := MakeWindow()
	for round := range 1000 {
		now := time.Duration(round) * 200 * time.Millisecond
		sample := RoundSample{StartTime: now, QuorumDelay: 200 * time.Millisecond, InFlightCount: 16}
		// As on real nodes, some responses have no measurement, and some a backlog.
		if round%4 == 0 {
			sample.QuorumDelay = 0
		} else if round%50 == 49 {
			sample.Backlog = 40 * time.Millisecond
		}
		if w.AddSample(now, sample); now > 6*time.Second && w.limit < minUnconfirmedLimit {
			t.Fatalf("the limit is %v at %v, expected at least %d", w.limit, now, minUnconfirmedLimit)
		}
	}
}

// checkSlightlyLongerPath returns an error if w still pauses 30 s after the path between nodes has grown by 110 ms.
func checkSlightlyLongerPath(w Window) error {
	for round := range 600 {
		now := time.Duration(round) * 100 * time.Millisecond
		sample := RoundSample{StartTime: now, QuorumDelay: 110 * time.Millisecond, InFlightCount: 16}
		if round%4 == 0 {
			sample.QuorumDelay = 0
		}
		if w.AddSample(now, sample); now > 30*time.Second && w.limit < 1 {
			return fmt.Errorf("the limit is %v at %v, expected no pause", w.limit, now)
		}
	}
	return nil
}

func TestSlightlyLongerPathBetweenNodesEndsPauses(t *testing.T) {
	if err := checkSlightlyLongerPath(MakeWindow()); err != nil {
		t.Error(err)
	}
}

// journal/bugs/delay-spike-throttles-calls.md has the cause.
func TestSlightlyLongerPathAfterBacklogEndsPauses(t *testing.T) {
	w := MakeWindow()
	w.AddSample(0, RoundSample{Backlog: minConfirmingBacklog, InFlightCount: 16})
	knownbug.ExpectFailure(t, checkSlightlyLongerPath(w))
}

func TestBacklogOfPrimaryIsNeverTakenForPath(t *testing.T) {
	w := MakeWindow()
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		w.AddSample(now, RoundSample{StartTime: now, NetworkDelay: time.Millisecond, Backlog: 100 * time.Millisecond, InFlightCount: 1})
	}
	if w.limit != minWindowLimit {
		t.Errorf("the limit is %v, expected %v", w.limit, minWindowLimit)
	}
}
