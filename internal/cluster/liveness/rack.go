package liveness

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// A rack is probed as a whole when it has minRackSize live nodes and one in rackSuspectDivisor is suspected.
	minRackSize        = 8
	rackSuspectDivisor = 4
	// rackProbeInterval separates two probes of one rack.
	rackProbeInterval = time.Second
)

// rackState lets the leader declare a silent rack dead in one step, so that each surviving node gets the commands for all
// its failovers in one message. The silence of a whole rack also outweighs the overload that its single nodes had
// reported (journal/failure-detection.md).
type rackState struct {
	members []*nodeState
	// isProbing is true from probeTime until the verdict or the first message from any member.
	isProbing bool
	probeTime time.Duration
	// extension is the lowest that the suspects had reported at probeTime.
	extension time.Duration
	pauses    PauseLimiter
}

// SetRacks replaces the leader's assignment of nodes to racks.
func (d *Detector) SetRacks(now time.Duration, racks iter.Seq2[id.Node, string]) {
	for _, state := range d.nodes {
		if state.rack != nil {
			state.rack.members = nil
			state.rack = nil
		}
	}
	for node, name := range racks {
		if d.racksByName[name] == nil {
			d.racksByName[name] = &rackState{probeTime: now - rackProbeInterval}
		}
		state := d.ensureNode(node)
		state.rack = d.racksByName[name]
		state.rack.members = append(state.rack.members, state)
	}
	// A new leader has started the probes of its suspects before it knew their racks.
	for _, state := range slices.Clone(d.probing) {
		d.maybeProbeRack(now, state.rack)
	}
}

func (d *Detector) maybeProbeRack(now time.Duration, rack *rackState) {
	if rack == nil || rack.isProbing || now < rack.probeTime+rackProbeInterval {
		return
	}
	aliveCount := 0
	suspectCount := 0
	lowestExtension := time.Duration(math.MaxInt64)
	for _, state := range rack.members {
		if state.verdict == verdictAlive {
			aliveCount++
		}
		if state.probe != nil && state.isSuspected {
			suspectCount++
			lowestExtension = min(lowestExtension, state.reported.computeExtension())
		}
	}
	if aliveCount < minRackSize || suspectCount*rackSuspectDivisor < aliveCount {
		return
	}
	rack.isProbing = true
	rack.probeTime = now
	rack.extension, rack.pauses = lowestExtension, PauseLimiter{}
	d.probingRacks = append(d.probingRacks, rack)
	for _, state := range rack.members {
		d.startProbe(now, state, unconfirmedProbeTimeout)
	}
}

func (d *Detector) getRackDeadline(now time.Duration, rack *rackState) time.Duration {
	// Congestion delays messages but does not stop their stream, so a live rack is not silent for many heartbeats.
	extension := min(d.congestion.getExtension(now, rack.probeTime), minRackSize*HeartbeatInterval/time.Duration(max(len(rack.members), 1)))
	return rack.probeTime + probeTimeout + rack.extension + d.lag.GetLag(now) + extension
}

// expireRackProbes leaves a flapping node to its own probe. delay is that of the Tick.
func (d *Detector) expireRackProbes(now, delay time.Duration) {
	for _, rack := range d.probingRacks {
		switch {
		case !rack.isProbing:
		case d.IsIsolated(now):
			rack.isProbing = false
		case rack.pauses.TryPostpone(now, delay):
			rack.probeTime = now
		case now >= d.getRackDeadline(now, rack):
			rack.isProbing = false
			d.congestion.burstEnd = now + burstDuration
			for _, state := range rack.members {
				if state.probe != nil && state.getPenalty(now) == 0 {
					d.declareDead(state, CauseRackTimeout)
				}
			}
		}
	}
	d.probingRacks = slices.DeleteFunc(d.probingRacks, func(rack *rackState) bool { return !rack.isProbing })
}

func (s *nodeState) isRackProbing() bool { return s.rack != nil && s.rack.isProbing }
