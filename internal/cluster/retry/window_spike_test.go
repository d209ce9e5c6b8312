package retry

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// pathModel is one client with an open loop, on paths without a bottleneck: no delay depends on the load. Time advances
// in steps of 1 ms.
type pathModel struct {
	callRate float64
	// isQuorumPath puts the delay between the primary and its quorum, and not between the client and the primary.
	isQuorumPath bool
	// backlogRoundCount is the number of round trips for which TCP has a backlog after the delay has risen.
	backlogRoundCount int

	random          *rand.Rand
	now, backlogEnd time.Duration
	delay           time.Duration
	client          modelClient
	responses       map[time.Duration][]modelCall
}

const usualPathDelay = 30 * time.Millisecond

type pathResult struct {
	failureCount int
	// lastWaitTime is the time into the phase at which a call last waited for the Window.
	lastWaitTime time.Duration
}

// newPathModel returns a model that has run for 5 s at usualPathDelay.
func newPathModel(callRate float64, isQuorumPath bool, backlogRoundCount int) *pathModel {
	m := &pathModel{
		callRate: callRate, isQuorumPath: isQuorumPath, backlogRoundCount: backlogRoundCount, delay: usualPathDelay,
		random: rand.New(rand.NewPCG(1, 1)), client: modelClient{window: MakeWindow()}, responses: map[time.Duration][]modelCall{},
	}
	m.runPhase(usualPathDelay, 0, 5*time.Second)
	return m
}

func (m *pathModel) runPhase(delay, jitter, duration time.Duration) (result pathResult) {
	if delay > m.delay {
		m.backlogEnd = m.now + time.Duration(1+m.backlogRoundCount)*delay
	}
	m.delay = delay
	c, arrivalCount := &m.client, 0.0
	for startTime := m.now; m.now < startTime+duration; m.now += time.Millisecond {
		for _, call := range m.responses[m.now] {
			m.receiveResponse(call)
			if m.now-call.arrivalTime > modelTimeout {
				result.failureCount++
			}
		}
		delete(m.responses, m.now)
		for arrivalCount += 2 * m.random.Float64() * m.callRate / 1000; arrivalCount >= 1; arrivalCount-- {
			c.waiting = append(c.waiting, m.now)
		}
		result.failureCount += len(c.expireCalls(m.now))
		for len(c.waiting) > 0 {
			if !c.window.HasRoom(m.now, c.inFlightCount) {
				result.lastWaitTime = m.now - startTime
				break
			}
			arrivalTime := c.startCall(m.now)
			endTime := (m.now + delay + time.Duration(m.random.Int64N(int64(jitter)+1))).Truncate(time.Millisecond)
			m.responses[endTime] = append(m.responses[endTime], modelCall{arrivalTime: arrivalTime, startTime: m.now})
		}
	}
	return result
}

func (m *pathModel) receiveResponse(call modelCall) {
	c, delay := &m.client, m.now-call.startTime
	sample := RoundSample{StartTime: call.startTime, NetworkDelay: delay, Timeout: modelTimeout, InFlightCount: c.inFlightCount}
	if m.isQuorumPath {
		sample.NetworkDelay = 0
		if m.backlogRoundCount > 0 && m.now < m.backlogEnd {
			sample.Backlog = delay / 2
		}
	}
	if c.window.NeedsSample(m.now, call.startTime) {
		c.window.AddSample(m.now, sample)
	}
	c.inFlightCount--
}

// delayChange replaces usualPathDelay for duration.
type delayChange struct{ delay, jitter, duration time.Duration }

func (c delayChange) String() string {
	return fmt.Sprintf("%v+%v for %v", c.delay, c.jitter, c.duration)
}

func TestDelaySpikeFailsNoCall(t *testing.T) {
	const ms = time.Millisecond
	changes := []delayChange{{500 * ms, 0, time.Second}, {time.Second, 0, 300 * ms}}
	for _, duration := range []time.Duration{300 * ms, time.Second, 3 * time.Second, 70 * time.Second} {
		changes = append(changes, delayChange{150 * ms, 0, duration}, delayChange{230 * ms, 0, duration},
			delayChange{230 * ms, 100 * ms, duration}, delayChange{300 * ms, 0, duration})
	}
	for _, change := range changes {
		for _, callRate := range []float64{10, 100, 2000} {
			for path, m := range map[string]*pathModel{
				"client": newPathModel(callRate, false, 0), "quorum": newPathModel(callRate, true, 0),
				"quorum with a backlog": newPathModel(callRate, true, 1),
			} {
				during := m.runPhase(change.delay, change.jitter, change.duration)
				after := m.runPhase(usualPathDelay, 0, 15*time.Second)
				// The last slow response arrives change.delay after the change has ended.
				if during.failureCount+after.failureCount != 0 || after.lastWaitTime > change.delay+change.jitter+10*usualPathDelay {
					t.Errorf("%v, %v calls a second, %s: during %+v, after %+v", change, callRate, path, during, after)
				}
			}
		}
	}
}

func TestLimitRecoversAfterSpikeWithBacklog(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		for _, duration := range []time.Duration{time.Second, 3 * time.Second} {
			for _, callRate := range []float64{10, 100, 2000} {
				m := newPathModel(callRate, true, 3)
				m.runPhase(delay, 0, duration)
				if after := m.runPhase(usualPathDelay, 0, 15*time.Second); after.lastWaitTime > 1500*time.Millisecond {
					t.Errorf("%v for %v, %v calls a second: %+v", delay, duration, callRate, after)
				}
			}
		}
	}
}

func TestLimitRecoversOnMuchLongerPath(t *testing.T) {
	for _, test := range []struct {
		delay, jitter     time.Duration
		backlogRoundCount int
	}{
		{150 * time.Millisecond, 0, 3}, {230 * time.Millisecond, 100 * time.Millisecond, 3}, {500 * time.Millisecond, 0, 3},
		{500 * time.Millisecond, 0, 0}, {time.Second, 0, 0},
	} {
		for _, callRate := range []float64{10, 5000} {
			m := newPathModel(callRate, true, test.backlogRoundCount)
			m.runPhase(test.delay, test.jitter, 20*time.Second)
			if later := m.runPhase(test.delay, test.jitter, 30*time.Second); later.failureCount != 0 {
				t.Errorf("%+v, %v calls a second: %+v", test, callRate, later)
			}
		}
	}
}

func TestLimitRecoversOnPathThatResemblesQueue(t *testing.T) {
	const delay, jitter = 90 * time.Millisecond, 20 * time.Millisecond
	m := newPathModel(100, true, 10)
	m.runPhase(delay, jitter, 25*time.Second)
	if later := m.runPhase(delay, jitter, 90*time.Second); later.failureCount != 0 {
		t.Errorf("%+v", later)
	}
}

func TestMuchLongerPathFailsNoCall(t *testing.T) {
	if result := newPathModel(100, true, 0).runPhase(500*time.Millisecond, 0, time.Minute); result.failureCount != 0 {
		t.Errorf("%d of 6000 calls failed", result.failureCount)
	}
}

func TestLongerPathWithBacklogFailsNoCall(t *testing.T) {
	for name, test := range map[string]struct {
		delay, jitter     time.Duration
		backlogRoundCount int
	}{
		"backlog":            {230 * time.Millisecond, 0, 3},
		"backlog and jitter": {130 * time.Millisecond, 60 * time.Millisecond, 3},
	} {
		t.Run(name, func(t *testing.T) {
			m := newPathModel(100, true, test.backlogRoundCount)
			if result := m.runPhase(test.delay, test.jitter, time.Minute); result.failureCount != 0 {
				t.Errorf("%d of 6000 calls failed", result.failureCount)
			}
		})
	}
}

// The primary reports no backlog for a pause (backlog.TestPausesOfLinkLeaveNoLiveBacklog), so the client only sees its delay.
func TestPausesOfPrimaryFailNoCall(t *testing.T) {
	for _, callRate := range []float64{6, 600} {
		for _, isQuorumPath := range []bool{false, true} {
			m := newPathModel(callRate, isQuorumPath, 0)
			if result := m.runPhase(usualPathDelay, 900*time.Millisecond, 10*time.Second); result != (pathResult{}) {
				t.Errorf("%v calls a second, isQuorumPath %t: %+v, expected no failure and no wait", callRate, isQuorumPath, result)
			}
		}
	}
}

// After an outage, the resumed calls and the lagging replicas leave a backlog for some seconds.
func TestBacklogAfterOutageFailsNoCall(t *testing.T) {
	const callRate, backlogRoundCount = 28, 10
	m := newPathModel(callRate, true, backlogRoundCount)
	during, after := m.runPhase(400*time.Millisecond, 0, 4*time.Second), m.runPhase(usualPathDelay, 0, 10*time.Second)
	if during.failureCount+after.failureCount != 0 {
		t.Errorf("during: %+v; after: %+v", during, after)
	}
}
