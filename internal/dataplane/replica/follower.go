package replica

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxAppendBytes is the size after which an APPEND takes no further entry.
	maxAppendBytes = 256 << 10
	// bulkThresholdBytes is the size from which a message takes the bulk traffic class.
	bulkThresholdBytes = 128 << 10
	// maxInflightBytes is the size of unacknowledged entries after which a follower gets no further APPEND.
	maxInflightBytes = 8 << 20
	// maxCatchUpInflightBytes replaces maxInflightBytes for entries that are read from the WAL.
	maxCatchUpInflightBytes = 2 * maxAppendBytes
	// appendTimeout is the time without an acknowledgement after which the primary probes a follower.
	appendTimeout = 300 * time.Millisecond
	// The interval between two probes doubles from maintenanceInterval to maxProbeInterval.
	maxProbeInterval = time.Second
	// commitNoticeDelay is the time after which a follower is told the commit index if no APPEND has carried it.
	commitNoticeDelay = 500 * time.Millisecond
	// followerIdleTimeout is the age of the latest acknowledgement from which a follower is reported as idle. It spans
	// several polls of the manager, each of which probes.
	followerIdleTimeout = 3 * time.Second
	// caughtUpEntryCount is the highest lag of a follower that is caught up.
	caughtUpEntryCount = 2000
)

// followerState is the state of the replication to one follower.
type followerState uint8

const (
	// followerReplicating gets pipelined entries. A rejection, a timeout or a disconnect starts a probe.
	followerReplicating followerState = iota
	// followerProbing gets no entries until it has accepted an empty APPEND at next-1.
	followerProbing
	// followerMissing is followerProbing while the follower's latest answer is MISSING.
	followerMissing
)

// follower is the primary's view of another voter or a learner.
type follower struct {
	partition.Address
	// match is the highest acknowledged index, and consistentMatch the highest one acknowledged with complete data.
	match, consistentMatch id.Index
	next                   id.Index
	state                  followerState
	probeInterval          time.Duration
	// deadline is the time of the next probe.
	deadline time.Duration
	// waitStart is the time of the oldest unanswered message, or 0.
	waitStart time.Duration
	// acceptTime is the arrival time of the latest APPEND_ACCEPTED.
	acceptTime time.Duration

	inflight      []inflightAppend
	inflightBytes int
	// isLoading is true while entries for the follower are read from the WAL.
	isLoading bool
	// credit is the size of the new entries that the follower allows while it lags by more than Config.MaxLagBytes.
	credit           int
	lastProgressTime time.Duration
	// bulkIndex is the last index sent on the bulk traffic class. Later messages follow on that traffic class until it is acknowledged,
	// so that they do not overtake it.
	bulkIndex id.Index
	// resetIndex is the base of the last RESET.
	resetIndex id.Index
	// The indexes that the follower was last told.
	sentCommit, sentStable, sentRetain id.Index
	lastSendTime                       time.Duration

	// doubtIndex is the last index at the first request of the follower's process that doubtToken identifies.
	doubtToken uint64
	doubtIndex id.Index
	isInDoubt  bool
	// admissionNumber is the highest that the primary has seen for the follower's store.
	admissionNumber uint64

	confirmedRound uint64

	// These conditions are the follower's own statements. They are independent of state and of each other.
	isDiskFull, acceptsDeletes, isSuperseded, isDamaged bool
	// spareBytes is its latest SpareBytes. excessBytes is the size of the missed entries that it has been sent beyond that.
	spareBytes, excessBytes uint64
	// hasCaughtUp is true if it has been caught up at some time since the last RESET.
	hasCaughtUp bool
}

type inflightAppend struct {
	lastIndex id.Index
	byteCount int
}

func (p *Primary) makeFollower(target partition.Address) *follower {
	return &follower{Address: target, next: p.replica.log.GetLastIndex() + 1}
}

func (f *follower) isReplicating() bool { return f.state == followerReplicating }

// stopReplicating forgets the entries in flight.
func (f *follower) stopReplicating() {
	if f.isReplicating() {
		f.state = followerProbing
	}
	f.inflight = nil
	f.inflightBytes = 0
}

// recordPresence follows an answer that only an existing replica sends.
func (f *follower) recordPresence() {
	if f.state == followerMissing {
		f.state = followerProbing
	}
}

func (f *follower) isConsistent() bool { return f.match != 0 && f.consistentMatch == f.match }

// startProbing forgets the entries in flight and asks whether f holds the entry at previous.
func (p *Primary) startProbing(f *follower, previous id.Index) {
	f.stopReplicating()
	f.next = previous + 1
	p.sendIndexes(f, true)
}

func (p *Primary) handleAccepted(f *follower, message *wire.PeerMessage) {
	r := p.replica
	h := p.host
	index := id.Index(message.Index)
	if index > r.log.GetLastIndex() {
		// The number has had another primary, which takes an undetected rollback of the manager.
		r.quarantineForConflict(nil)
		return
	}
	f.recordPresence()
	f.acceptTime = h.now
	if index > f.match {
		f.match = index
		f.deadline = h.now + appendTimeout
		f.lastProgressTime = h.now
	}
	if !message.Copying {
		f.consistentMatch = max(f.consistentMatch, index)
	} else {
		// A replica whose store has lost its data is rebuilt without a RESET.
		f.consistentMatch = 0
	}
	if f.isDamaged != message.Damaged {
		f.isDamaged = message.Damaged
		r.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, r.promised)
	}
	// A probe proves that the follower is alive, not that its disk makes progress.
	// While it has not synced through the base, ending the probe would only start the next one at once.
	if index >= f.match && (!f.isReplicating() && f.match >= r.log.GetBaseIndex() || f.next <= f.match) {
		f.state = followerReplicating
		f.probeInterval = 0
		f.next = f.match + 1
	}
	count := 0
	for ; count < len(f.inflight) && f.inflight[count].lastIndex <= f.match; count++ {
		f.inflightBytes -= f.inflight[count].byteCount
		f.credit = min(f.credit+f.inflight[count].byteCount/2, maxInflightBytes)
	}
	f.inflight = fifo.DropPrefix(f.inflight, count)
	f.waitStart = 0
	if len(f.inflight) > 0 {
		f.waitStart = h.now
	}
	f.isDiskFull, f.acceptsDeletes, f.spareBytes = message.DiskFull, message.AcceptsDeletes, message.SpareBytes
	f.isInDoubt = message.DoubtToken != 0
	p.advanceCommit()
	if f.next <= r.log.GetLastIndex() {
		r.markDirty()
	}
	r.scheduleMaintenance()
	if !f.hasCaughtUp && p.isCaughtUp(f) {
		f.hasCaughtUp = true
		if p.isLearner(f) {
			r.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, r.promised)
		}
	}
}

func (p *Primary) handleRejected(f *follower, message *wire.PeerMessage) {
	f.recordPresence()
	rejected := id.Index(message.Index)
	if rejected <= f.match || (!f.isReplicating() && rejected != f.next-1) {
		return // The answer to an older message.
	}
	if rejected <= p.replica.log.GetBaseIndex() {
		p.sendReset(f, p.replica.stable)
		return
	}
	f.probeInterval = 0
	p.startProbing(f, max(f.match, min(id.Index(message.HintIndex), rejected-1)))
}

// handleMissing creates a learner, or an initial member that has missed every Seal.
func (p *Primary) handleMissing(f *follower) {
	r := p.replica
	wasReplicating := f.isReplicating()
	f.state = followerMissing
	switch {
	case wasReplicating:
		p.startProbing(f, f.next-1)
	case f.match != 0:
	case p.isLearner(f) && r.stable >= p.finalIndex:
		p.sendReset(f, r.stable)
	case p.isLearner(f) && slices.ContainsFunc(p.followers, p.isVoterWithPausedCopy):
		// The stable index may not reach ConfigFinal until the learner is a voter. hasConsistentQuorum restores its invariant.
		p.sendReset(f, p.finalIndex)
	case f.Replica.IsInitial() && r.log.GetBaseIndex() == 1:
		p.sendReset(f, 1)
	case f.Replica.IsInitial():
		p.sendReset(f, r.stable)
	}
}

// isMissing reports whether f has no replica and could not be created, so that the manager has to replace it.
func (p *Primary) isMissing(f *follower) bool {
	return f.state == followerMissing && p.hasExceededStallTimeout(f.waitStart)
}

// sendReset makes f follow the log from index and copy the data.
func (p *Primary) sendReset(f *follower, index id.Index) {
	r := p.replica
	if f.resetIndex >= r.log.GetBaseIndex() && f.resetIndex > f.match {
		// An unanswered RESET may have arrived, and a later base would restart its copy.
		index = f.resetIndex
	}
	f.stopReplicating()
	f.hasCaughtUp = false
	f.next = index + 1
	f.resetIndex = index
	f.bulkIndex = 0
	message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_RESET, f.Address, r.promised)
	message.Base = r.log.MakeBase(index)
	message.Learner = p.isLearner(f)
	message.Lineage = p.getLineage(f)
	r.sendMessage(f.Address, message)
	p.startWaiting(f)
}

// tickFollower resends what may be lost, and reports whether f needs further ticks.
func (p *Primary) tickFollower(f *follower) (isActive bool) {
	r := p.replica
	now := p.host.now
	switch {
	case len(f.inflight) > 0:
		if now >= f.deadline {
			// A slow follower has the entries and accepts this probe, so nothing is sent twice.
			p.sendIndexes(f, true)
		}
	case !f.isReplicating() || f.isDiskFull || f.isInDoubt || f.isDamaged || !f.isConsistent():
		if now >= f.deadline {
			p.sendIndexes(f, true)
		}
	case f.next <= r.log.GetLastIndex():
	case f.sentCommit == r.commit && f.sentStable == r.stable && f.sentRetain == r.retain:
		return false
	case now-f.lastSendTime >= commitNoticeDelay:
		p.sendIndexes(f, false)
	}
	if f.isReplicating() && p.hasExceededStallTimeout(f.waitStart) {
		p.startProbing(f, f.next-1)
	}
	p.sendEntries(f)
	return true
}

func (p *Primary) handleDisconnect(node id.Node) {
	for index, f := range p.followers {
		if f.Node != node {
			continue
		}
		if len(f.inflight) > 0 {
			f.stopReplicating()
			f.deadline = p.host.now
			f.bulkIndex = 0
		}
		if p.confirmation.targets.Contains(index + 1) {
			p.confirmation.hedgeDeadline = p.host.now
			p.replica.scheduleTick(p.host.now)
		}
	}
}

func (p *Primary) isLearner(f *follower) bool {
	return !(p.quorum.Old | p.quorum.New).Contains(slices.Index(p.followers, f) + 1)
}

func (p *Primary) isCaughtUp(f *follower) bool {
	if f.isDamaged && p.isLearner(f) {
		return false
	}
	return f.isConsistent() && p.isLogCaughtUp(f)
}

func (p *Primary) isLogCaughtUp(f *follower) bool {
	// A voter that an earlier term has left out is deleted on this status, so f must hold all entries of those terms.
	return f.isReplicating() && !f.isInDoubt && f.match >= p.changeIndex &&
		f.match+caughtUpEntryCount >= p.replica.commit
}

// isLagging reports whether f is a voter that makes progress but is in danger of falling behind the retained log.
func (p *Primary) isLagging(f *follower) bool {
	log := &p.replica.log
	limit := p.host.config.MaxLagBytes
	return limit != 0 && f.match >= log.GetBaseIndex() && f.match < log.GetLastIndex() &&
		log.GetPosition(log.GetLastIndex())-log.GetPosition(f.match+1) > limit &&
		p.host.now-f.lastProgressTime <= stallTimeout && !p.isLearner(f)
}

// hasWritableQuorum reports whether a quorum exists without the members that are full or unresponsive.
func (p *Primary) hasWritableQuorum() bool { return p.hasQuorumWithSpace(false) }

func (p *Primary) hasQuorumWithSpace(isDeleteOnly bool) bool {
	members := p.selectMembers(func(f *follower) bool {
		return (!f.isDiskFull || isDeleteOnly && f.acceptsDeletes) && !p.hasExceededStallTimeout(f.waitStart)
	})
	if !isDeleteOnly && p.host.environment.GetDiskState() >= partition.DiskFull {
		members &^= quorum.Set(0).With(0)
	}
	return p.quorum.IsMetBy(members)
}

// probeFollowers asks each follower that owes no answer for one. A lost probe is not repeated, and starts no timeout.
func (p *Primary) probeFollowers() {
	for _, f := range p.followers {
		if f.waitStart == 0 && f.next > p.replica.log.GetBaseIndex() {
			message := p.makeAppend(f)
			message.Probe = true
			p.host.environment.Send(f.Node, f.selectTrafficClass(0), message)
		}
	}
}

func (p *Primary) describeFollowers() []*wire.FollowerStatus {
	statuses := make([]*wire.FollowerStatus, len(p.followers))
	for index, f := range p.followers {
		statuses[index] = &wire.FollowerStatus{
			Member:  &wire.Member{NodeId: uint64(f.Node), StoreId: uint64(f.Store), ReplicaId: uint64(f.Replica)},
			Learner: p.isLearner(f), MatchIndex: uint64(f.match), Consistent: f.isConsistent(), CaughtUp: p.isCaughtUp(f),
			Damaged: f.isDamaged, Unresponsive: p.hasExceededStallTimeout(f.waitStart), Missing: p.isMissing(f),
			CopyPaused: p.isVoterWithPausedCopy(f) && p.isLogCaughtUp(f), Idle: p.host.now-f.acceptTime > followerIdleTimeout,
		}
	}
	return statuses
}
