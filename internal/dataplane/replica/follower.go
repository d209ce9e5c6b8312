package replica

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxAppendBytes is the size after which an APPEND takes no further entry.
	maxAppendBytes = 256 << 10
	// bulkThresholdBytes is the size from which a message takes the bulk traffic class.
	bulkThresholdBytes = 128 << 10
	// maxInflightBytes is the size of unacknowledged entries after which a follower gets no further APPEND. It is two
	// batches of the WAL, because an entry waits for the running sync and then for its own.
	maxInflightBytes = 16 << 20
	// For entries that are read from the WAL, a window between these sizes replaces maxInflightBytes. It grows while they are
	// acknowledged within maxCatchUpDelay, because the follower's other replicas wait for the same link and the same disk.
	minCatchUpWindowBytes, maxCatchUpWindowBytes = 2 * maxAppendBytes, 16 * maxAppendBytes
	maxCatchUpDelay                              = 50 * time.Millisecond
	// appendTimeout is the time without an acknowledgement after which the primary probes a follower.
	appendTimeout = 300 * time.Millisecond
	// The interval between two probes doubles from maintenanceInterval to maxProbeInterval.
	maxProbeInterval = time.Second
	// commitNoticeDelay is the time after which a follower is told the commit index if no APPEND has carried it.
	commitNoticeDelay = 500 * time.Millisecond
	// followerIdleTimeout is the age of the latest acknowledgement from which a follower is reported as idle. It spans
	// several polls of the manager, each of which probes.
	followerIdleTimeout = 3 * time.Second
	// A follower whose syncs take between these durations can delay a commit beyond stallTimeout without a stall.
	minSlowSyncDuration, maxSlowSyncDuration = stallTimeout / 4, 2 * time.Second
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
	primary *Primary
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
	// catchUpBytes is the part of that window beyond minCatchUpWindowBytes.
	catchUpBytes int
	// catchUpRate is the bytes in flight divided by the seconds of their delay, when that window was last full, or 0.
	catchUpRate float64
	// isLoading is true while entries for the follower are read from the WAL.
	isLoading bool
	// credit is the size of the new entries that the follower allows while it lags by more than Config.MaxLagBytes.
	credit           int
	lastProgressTime time.Duration
	// bulkIndex is the last index sent on the bulk traffic class. Later messages follow on that traffic class until it is acknowledged,
	// so that they do not overtake it.
	bulkIndex id.Index
	// syncDuration is that of its latest sync, or 0 unless that was slow.
	syncDuration time.Duration
	// mergeBacklog is that of its latest acknowledgement.
	mergeBacklog int
	// gapIndex is its backfill.getRetainedIndex.
	gapIndex id.Index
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
	marks           [WitnessKindCount]memberMarks

	confirmedRound uint64
	// awaitedIndex is the last entry that was in flight at a stall, until the probe ends. Those entries may only be slow,
	// so the acknowledgement of an earlier one is no reason to send them again. A rejection of the probe is.
	awaitedIndex id.Index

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
	sendTime  time.Duration
}

func (f *follower) isReplicating() bool { return f.state == followerReplicating }

// stopReplicating forgets the entries in flight.
func (f *follower) stopReplicating() {
	if f.isReplicating() {
		f.state = followerProbing
	}
	f.inflight, f.awaitedIndex = nil, 0
	f.inflightBytes, f.catchUpBytes = 0, 0
}

// recordPresence follows an answer that only an existing replica sends.
func (f *follower) recordPresence() {
	if f.state == followerMissing {
		f.state = followerProbing
	}
}

func (f *follower) isConsistent() bool { return f.match != 0 && f.consistentMatch == f.match }

// startProbing forgets the entries in flight and asks whether f holds the entry at previous.
func (f *follower) startProbing(previous id.Index) {
	f.stopReplicating()
	f.next = previous + 1
	f.sendIndexes(true)
}

func (f *follower) handleAccepted(message *wire.PeerMessage) {
	p := f.primary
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
	marks := &f.marks[WitnessEntries]
	marks.reported = max(marks.reported, uint64(index))
	marks.position = max(marks.position, id.Position(message.DurablePosition))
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
	f.syncDuration = min(time.Duration(message.SyncMicros)*time.Microsecond, maxSlowSyncDuration)
	f.gapIndex = id.Index(message.HintIndex)
	f.mergeBacklog = int(message.MergeBacklog)
	if f.isDamaged != message.Damaged {
		f.isDamaged = message.Damaged
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, r.promised)
	}
	// A probe proves that the follower is alive, not that its disk makes progress.
	// While it has not synced through the base, ending the probe would only start the next one at once.
	endsProbe := !f.isReplicating() && f.match >= r.log.GetBaseIndex() && (f.match >= f.awaitedIndex || message.DiskFull)
	if index >= f.match && (endsProbe || f.next <= f.match) {
		f.state = followerReplicating
		f.probeInterval, f.awaitedIndex = 0, 0
		f.next = f.match + 1
	}
	if f.inflightBytes >= minCatchUpWindowBytes && f.inflight[0].lastIndex <= f.match {
		f.catchUpRate = float64(f.inflightBytes) / max(h.now-f.inflight[0].sendTime, time.Millisecond).Seconds()
	}
	count := 0
	for ; count < len(f.inflight) && f.inflight[count].lastIndex <= f.match; count++ {
		f.inflightBytes -= f.inflight[count].byteCount
		f.credit = min(f.credit+f.inflight[count].byteCount/2, maxInflightBytes)
		f.resizeCatchUpWindow(f.inflight[count])
		if f.isCaughtUp() {
			h.environment.RecordAppendDelay(f.Node, h.now-f.inflight[count].sendTime)
		}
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
	if !f.hasCaughtUp && f.isCaughtUp() {
		f.hasCaughtUp = true
		if f.isLearner() {
			r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, r.promised)
		}
	}
}

func (f *follower) handleRejected(message *wire.PeerMessage) {
	p := f.primary
	f.recordPresence()
	rejected := id.Index(message.Index)
	if rejected <= f.match || (!f.isReplicating() && rejected != f.next-1) {
		return // The answer to an older message.
	}
	if rejected <= p.replica.log.GetBaseIndex() {
		f.sendReset(p.replica.stable, false)
		return
	}
	f.probeInterval = 0
	f.startProbing(max(f.match, min(id.Index(message.HintIndex), rejected-1)))
}

// handleMissing creates a learner, or an initial member that has missed every Seal.
func (f *follower) handleMissing() {
	p := f.primary
	r := p.replica
	wasReplicating := f.isReplicating()
	f.state = followerMissing
	switch {
	case wasReplicating:
		f.startProbing(f.next - 1)
	case f.match != 0:
	case f.isLearner() && r.stable >= p.finalIndex:
		f.sendReset(r.stable, false)
	case f.isLearner() && slices.ContainsFunc(p.members.followers, (*follower).isVoterWithPausedCopy):
		// The stable index may not reach ConfigFinal until the learner is a voter. hasConsistentQuorum restores its invariant.
		f.sendReset(p.finalIndex, false)
	case f.Replica.IsInitial() && r.log.GetBaseIndex() == r.log.GetFirstIndex():
		f.sendReset(r.log.GetFirstIndex(), false)
	case f.Replica.IsInitial():
		f.sendReset(r.stable, false)
	}
}

// isMissing reports whether f has no replica and could not be created, so that the manager has to replace it.
func (f *follower) isMissing() bool {
	return f.state == followerMissing && f.primary.host.hasExceededStallTimeout(f.waitStart)
}

// sendReset makes f follow the log from index. It then copies the data, or with keepsRows fills its gap.
func (f *follower) sendReset(index id.Index, keepsRows bool) {
	r := f.primary.replica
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
	message.KeepsRows = keepsRows
	message.Learner = f.isLearner()
	message.Lineage = f.getLineage()
	r.sendMessage(f.Address, message)
	f.startWaiting()
}

// handleTick resends what may be lost, and reports whether f needs further ticks.
func (f *follower) handleTick() (isActive bool) {
	p := f.primary
	r := p.replica
	now := p.host.now
	switch {
	case len(f.inflight) > 0:
		if now >= f.deadline {
			// A slow follower has the entries and accepts this probe, so nothing is sent twice.
			f.sendIndexes(true)
		}
	case !f.isReplicating() || f.isDiskFull || f.isInDoubt || f.isDamaged || !f.isConsistent():
		if now >= f.deadline {
			f.sendIndexes(true)
		}
	case f.next <= r.log.GetLastIndex():
	case f.sentCommit == r.commit && f.sentStable == r.stable && f.sentRetain == r.retain:
		return false
	case now-f.lastSendTime >= commitNoticeDelay:
		f.sendIndexes(false)
	}
	if f.isReplicating() && p.host.hasExceededStallTimeout(f.waitStart) {
		f.startProbing(f.next - 1)
		f.awaitedIndex = f.next - 1
	}
	f.sendEntries()
	return true
}

func (f *follower) isLearner() bool {
	members := &f.primary.members
	return !members.getVoters().Contains(slices.Index(members.followers, f) + 1)
}

func (f *follower) isCaughtUp() bool {
	if f.isDamaged && f.isLearner() {
		return false
	}
	return f.isConsistent() && f.isLogCaughtUp()
}

func (f *follower) isLogCaughtUp() bool {
	p := f.primary
	// A voter that an earlier term has left out is deleted on this status, so f must hold all entries of those terms.
	return f.isReplicating() && !f.isInDoubt && f.match >= p.changeIndex &&
		f.match+caughtUpEntryCount >= p.replica.commit && !isWaitingForSpace(p)
}

// isLagging reports whether f is a voter that makes progress but is in danger of falling behind the retained log.
func (f *follower) isLagging() bool {
	p := f.primary
	log := &p.replica.log
	limit := p.host.config.MaxLagBytes
	return limit != 0 && f.match >= log.GetBaseIndex() && f.match < log.GetLastIndex() &&
		log.GetPosition(log.GetLastIndex())-log.GetPosition(f.match+1) > limit &&
		p.host.now-f.lastProgressTime <= stallTimeout && !f.isLearner()
}

// mayBeSyncing reports whether f answers, and its slow disk explains a wait since waitStart: for the running sync, and
// for that of the entry. Another primary would need the same disk, and a reconfiguration would only add syncs.
func (f *follower) mayBeSyncing(waitStart time.Duration) bool {
	h := f.primary.host
	return f.syncDuration != 0 && !h.hasExceededStallTimeout(waitStart+2*f.syncDuration) &&
		!h.hasExceededStallTimeout(f.acceptTime+maxProbeInterval) && !f.isLearner()
}
