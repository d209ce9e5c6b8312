package clustertime

import (
	"maps"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A hypervisor can pause a machine without any report, and its monotonic clock then omits the pause. The leader's next
// response corrects the node's time. Without a leader, the peer heartbeats do. Until then, only a jump of the wall clock
// can show the pause.

const (
	// minPause is the smallest lag that is not taken for the imprecision of clocks.
	minPause = id.Time(20 * time.Millisecond / time.Microsecond)
	// leaderSilence is the time without a reading after which a node adds its time to its peer heartbeats.
	leaderSilence = 1500 * time.Millisecond
	// leadCheckInterval is the minimum time for which a jump of the wall clock is suspected, and the life of a peer's time.
	leadCheckInterval = 1500 * time.Millisecond
)

// pauseDetector holds the evidence of a pause. A lead is the wall clock minus the steady time.
type pauseDetector struct {
	// confirmedLead is the lower of the leads at two successive checks, or unbounded.
	confirmedLead, checkedLead id.Time
	nextCheckTime              time.Duration
	peerTimes                  map[id.Node]peerTime
}

// peerTime is a lower bound of a peer's steady time minus the node's monotonic time.
type peerTime struct {
	offset      id.Time
	receiveTime time.Duration
}

func makePauseDetector() pauseDetector {
	return pauseDetector{confirmedLead: unbounded, checkedLead: unbounded, peerTimes: map[id.Node]peerTime{}}
}

func computeSuspectedPause(lead, confirmedLead id.Time) id.Time {
	if pause := lead - confirmedLead; pause > minPause {
		return pause
	}
	return 0
}

// checkLead accepts a lead as the error of the wall clock if no correction has removed it since the previous check.
func (d *pauseDetector) checkLead(now time.Duration, lead id.Time) {
	if now >= d.nextCheckTime {
		d.confirmedLead, d.checkedLead, d.nextCheckTime = min(d.checkedLead, lead), lead, now+leadCheckInterval
	}
}

func (f *Follower) measureLead(now time.Duration, wallTime id.Time) id.Time {
	return wallTime - ConvertDuration(now) - f.offset
}

// MakePeerTime returns the time for a peer heartbeat. It is nil while a leader answers.
func (f *Follower) MakePeerTime(now time.Duration) *wire.ClusterTime {
	if now-f.readingTime < leaderSilence || !f.clock.checkKnown() {
		return nil
	}
	return encodeTime(now, f.offset, f.steps, true)
}

// HandlePeerTime takes a result of MakePeerTime. It advances the steady time as far as two clocks agree, of which one
// may be the node's wall clock.
func (f *Follower) HandlePeerTime(now time.Duration, wallTime id.Time, from id.Node, reported *wire.ClusterTime) {
	offset, steps, _ := decodeTime(now, reported)
	// A peer with another settleTime has counted an outage that this node has not.
	if !f.clock.checkKnown() || steps.revision != f.steps.revision || steps.settleTime != f.steps.settleTime {
		return
	}
	maps.DeleteFunc(f.pauses.peerTimes, func(peer id.Node, latest peerTime) bool {
		return peer == from || now-latest.receiveTime > leadCheckInterval
	})
	witness := f.offset + computeSuspectedPause(f.measureLead(now, wallTime), f.pauses.confirmedLead)
	for _, other := range f.pauses.peerTimes {
		witness = max(witness, other.offset)
	}
	f.pauses.peerTimes[from] = peerTime{offset, now}
	if agreed := min(offset, witness); agreed > f.offset+minPause {
		f.offset = agreed
		f.publishClock(now)
	}
}
