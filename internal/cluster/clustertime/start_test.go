package clustertime

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestDelayedFirstSampleIsNoStep(t *testing.T) {
	const wallOrigin id.Time = 1e15
	nodes := []id.Node{1}
	e := NewEstimator(time.Second, 1, nil, OriginWallClocks, StepDelay)
	addSample := func(now, delay time.Duration) {
		e.AddSample(now, nodes[0], &wire.ClockSample{WallTime: int64(wallOrigin + ConvertDuration(now-delay))})
		e.UpdateClock(now, nodes, true)
	}
	addSample(3*time.Second, 2*time.Second)
	addSample(4*time.Second, 0)
	expected := wallOrigin + ConvertDuration(4*time.Second)
	if actual := id.Time(e.EncodeReading(4 * time.Second).Time); actual != expected || e.GetPendingStep() != 0 {
		t.Errorf("the time is %d with a pending step of %d, expected %d and 0", actual, e.GetPendingStep(), expected)
	}
}

func TestCorrectionOfFirstMedianAcceptsNoPendingStep(t *testing.T) {
	c := newUnstartedCluster(t)
	c.runFor(time.Second)
	c.clockErrors = [3]time.Duration{2 * time.Second, time.Hour, time.Hour}
	c.runFor(time.Second)
	// The median of these two nodes spans both the correction and the pending step.
	c.nodes = []id.Node{0, 1}
	c.runFor(2 * sampleLifetime)
	c.requireOffset(0)
}

// The first table is created right after the leader has received delayed heartbeats.
func TestDelayedSamplesBeforeFirstTableAreNoStep(t *testing.T) {
	for _, delay := range []time.Duration{1200 * time.Millisecond, 2 * sampleLifetime} {
		c := newTestCluster(t)
		var reports []*wire.ClockSample
		for _, node := range registeredNodes {
			reports = append(reports, c.makeSample(node))
		}
		c.now += delay
		for _, node := range registeredNodes {
			c.leader.AddSample(c.now, node, reports[node])
		}
		c.leader.UpdateClock(c.now, registeredNodes, false)
		testutil.RequireValue(t, "the lag of the leader's time", c.getTrueTime()-id.Time(c.leader.EncodeReading(c.now).Time), 0)
		c.runFor(3 * time.Second)
		c.requireUndecidedRange(0, 0)
	}
}

// measureStepAfterDelayedFirstSamples creates the first table between the first and the second sample of each node.
func measureStepAfterDelayedFirstSamples(t *testing.T, delay time.Duration) id.Time {
	c := newUnstartedCluster(t)
	for _, node := range registeredNodes {
		c.leader.AddSample(c.now+delay, node, c.makeSample(node))
	}
	c.now += delay
	c.leader.UpdateClock(c.now, registeredNodes, false)
	c.runFor(2 * handoverDuration)
	return c.leader.GetPendingStep()
}

// See journal/bugs/delayed-first-samples.md.
func TestLongDelayOfFirstSamplesIsNoStep(t *testing.T) {
	testutil.RequireValue(t, "the pending step after a delay of 6s", measureStepAfterDelayedFirstSamples(t, 6*time.Second), 0)
	var violation error
	if step := measureStepAfterDelayedFirstSamples(t, 7*time.Second); step != 0 {
		violation = fmt.Errorf("a step of %d µs is pending although every clock is correct", step)
	}
	knownbug.ExpectFailure(t, violation)
}
