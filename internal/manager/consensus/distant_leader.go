package consensus

import (
	"slices"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The voter in a distant zone is late for every call, so all calls need the witness. They would take the round trip to that
// zone if the leader were there too. Members with a zone therefore measure their round trips on the messages that they send anyway.
const (
	// A round trip is the minimum of roundTripTickCount ticks, so that the queues of a busy member do not count.
	roundTripTickCount = int(4 * time.Second / tickInterval)
	// A leader is distant if its quorum takes minDistantRoundTrip, and distantRoundTripFactor times as long as that of a follower.
	minDistantRoundTrip    = 10 * time.Millisecond
	distantRoundTripFactor = 4
	// distantLeaderDelay follows an election. It lets the round trips to the previous leader expire, and the failovers finish.
	distantLeaderDelay = 10 * time.Second
)

// roundTripMeter measures the round trip to one peer. Each value is 0 while it is unknown.
type roundTripMeter struct {
	// sendTime is the peer's time in its latest message, which has arrived at receiveTime.
	sendTime, receiveTime time.Duration
	// minimum covers the samples since updateRoundTrips.
	minimum time.Duration
	// quorumRoundTrip is the peer's own.
	quorumRoundTrip time.Duration
}

func (r *roundTripMeter) recordMessage(now time.Duration, message *wire.ConsensusMessage) {
	if message.SendTime == 0 {
		return
	}
	r.sendTime, r.receiveTime, r.quorumRoundTrip = time.Duration(message.SendTime), now, time.Duration(message.QuorumRoundTrip)
	if sample := now - time.Duration(message.EchoTime); message.EchoTime != 0 && sample > 0 && (r.minimum == 0 || sample < r.minimum) {
		r.minimum = sample
	}
}

// newTimedMessage is newMessage with the fields that measure the round trip to receiver.
func (s *sender) newTimedMessage(receiver *peer) *wire.ConsensusMessage {
	message := s.newMessage()
	if s.config.Zone == "" {
		return message
	}
	message.SendTime, message.QuorumRoundTrip = int64(s.now), int64(s.peers.quorumRoundTrip)
	if r := &receiver.roundTrip; r.sendTime != 0 {
		message.EchoTime = int64(r.sendTime + s.now - r.receiveTime)
	}
	return message
}

// updateRoundTrips runs every roundTripTickCount ticks.
func (t *peerTable) updateRoundTrips() {
	var roundTrips []time.Duration
	for _, other := range t.known {
		if other.roundTrip.minimum != 0 && findSlot(t.membership, other.address).GetVoter() {
			roundTrips = append(roundTrips, other.roundTrip.minimum)
		}
		other.roundTrip.minimum = 0
	}
	slices.Sort(roundTrips)
	t.quorumRoundTrip = 0
	if neededCount := len(buildConfState(t.membership).Voters) / 2; neededCount > 0 && neededCount <= len(roundTrips) {
		t.quorumRoundTrip = roundTrips[neededCount-1]
	}
}

// mayBeDistant reports whether the leader looks for a successor that isNearQuorum.
func (e *election) mayBeDistant() bool {
	return e.leaderTerm != 0 && e.peers.quorumRoundTrip >= minDistantRoundTrip &&
		e.now >= max(e.leaderStartTime+distantLeaderDelay, e.successorUntil, e.nextDistanceTransferTime)
}

// isNearQuorum is false for a candidate whose disk would add more latency than its zone saves.
func (e *election) isNearQuorum(candidate *peer, matchIndex uint64) bool {
	roundTrip := candidate.roundTrip.quorumRoundTrip
	return roundTrip != 0 && distantRoundTripFactor*roundTrip <= e.peers.quorumRoundTrip && candidate.zone != e.config.Zone &&
		candidate.writeDuration < e.log.getWriteDuration()+e.peers.quorumRoundTrip &&
		candidate.isHealthySuccessor() && matchIndex >= e.raft.BasicStatus().GetCommit()
}
