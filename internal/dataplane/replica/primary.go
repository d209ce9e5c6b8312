package replica

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/loading"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// stallTimeout is the time without progress after which a primary reports a stall and refuses new requests.
	stallTimeout          = 750 * time.Millisecond
	stallResponseInterval = 500 * time.Millisecond
	readyResponseInterval = time.Second
	// maintenanceInterval is the period of the timers of a primary that has outstanding work.
	maintenanceInterval = 100 * time.Millisecond
	// maxCachedBytes bounds the applied entries that a Host keeps in memory for slow followers.
	maxCachedBytes = 32 << 20
)

// primaryState is the phase of a term. It only advances, and primaryStopped may follow any other.
type primaryState uint8

const (
	// primaryStarting has not applied its ConfigChange entry.
	primaryStarting primaryState = iota
	// primaryServing answers requests, but the new voters still depend on the old ones for a consistent copy.
	primaryServing
	// primaryReady also lets the manager finalize its configuration.
	primaryReady
	// primaryDraining has stopped serving for good, and waits until it can append SPLIT.
	primaryDraining
	// primarySplitting has appended SPLIT.
	primarySplitting
	// primarySplit has applied SPLIT, or its ConfigChange entry after that. It only replicates.
	primarySplit
	// primaryStopped is detached from its replica.
	primaryStopped
)

// Primary is a replica's term as the primary of one configuration number. It implements partition.Primary.
type Primary struct {
	primaryReader
	host *Host
	// configuration is the term's ConfigChange entry.
	configuration *wire.Configuration
	// The indexes of the term's ConfigChange and ConfigFinal entries. finalIndex is 0 until the manager finalizes.
	changeIndex, finalIndex id.Index

	members  memberSet
	learners []*wire.Member

	state primaryState
	// voterSetHash identifies the nodes of the voters. representsVoterSet is true from a choice by ProbeQuorums until a stall.
	voterSetHash       uint64
	representsVoterSet bool

	completions    []indexedCompletion
	unappliedBytes int
	// writeWaitStart is the time of the last progress while entries are unapplied, and otherwise 0.
	writeWaitStart time.Duration

	isolation    isolation
	throttle     writeThrottle
	confirmation confirmation
	entryWait    witnessWait
	roundWait    witnessWait
	clock        primaryClock
	scrubVote    *scrubVote
	verification transfer.Verification
	// proposedHorizon is nil until the term has an expiry entry.
	proposedHorizon partition.Horizon
	readerHorizon   readerHorizon
	discarder       discarder
	splitter        splitter

	nextReadyResponse, nextStallResponse time.Duration
}

type indexedCompletion struct {
	index id.Index
	done  partition.Completion
}

func (r *replica) startPrimary(promotion *wire.ReplicaCommand) {
	h := r.host
	command := promotion.Configuration
	p := &Primary{
		primaryReader: primaryReader{
			replica: r, loader: loading.New(h.config.Store.GetCache(r.partition), loaderHost{r}, h.loadBudget),
		},
		host: h, state: primaryStarting, changeIndex: r.log.GetLastIndex() + 1, clock: r.makePrimaryClock(),
		configuration: &wire.Configuration{
			Number: uint64(r.promised), OldVoters: command.OldVoters, NewVoters: command.NewVoters, PrimaryNodeId: uint64(h.config.Node),
			Table: command.Table, RecoveryCount: command.RecoveryCount, Forks: r.history.makeForks(promotion),
			SuspectedNumber: command.SuspectedNumber, Split: r.getConfiguration().GetSplit(), Origin: r.getConfiguration().GetOrigin(),
		},
	}
	p.verification = transfer.MakeVerification(&r.data)
	p.loader.SetTable(r.partition.GetTable())
	p.voterSetHash = hashVoterSet(command.NewVoters)
	p.confirmation.primary, p.discarder.primary, p.splitter.primary, p.isolation.primary = p, p, p, p
	// Most terms follow the failure of a voter, so the first entry waits for none.
	p.entryWait = witnessWait{primary: p, queue: &h.Witness[WitnessEntries], awaited: uint64(p.changeIndex), lagDeadline: h.now}
	p.roundWait = witnessWait{primary: p, queue: &h.Witness[WitnessRounds]}
	r.setRole(rolePrimary)
	r.primary = p
	p.updateLoaderHorizon()
	p.updateMembers()
	p.adoptAdmissions(promotion.Admissions)
	p.appendEntry(wire.EntryKind_ENTRY_KIND_CONFIG_CHANGE, mustMarshal(p.configuration))
}

func mustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// updateMembers derives the followers and the quorum from the configuration and the learners.
func (p *Primary) updateMembers() {
	var oldVoters, learners []*wire.Member
	if p.finalIndex == 0 {
		oldVoters = p.configuration.OldVoters
	}
	if p.isFinalized() {
		learners = p.learners
	}
	p.members.replaceMembers(p, p.configuration.NewVoters, oldVoters, learners)
	p.confirmation.targets = p.members.getVoters()
	p.replica.markDirty()
}

func (p *Primary) appendEntry(kind wire.EntryKind, payload []byte) id.Index {
	r := p.replica
	h := p.host
	if p.state >= primaryDraining && kind != wire.EntryKind_ENTRY_KIND_SPLIT {
		panic("proposal on a stopped primary of partition " + r.partition.String())
	}
	index := r.log.GetLastIndex() + 1
	r.appendEntry(&wire.Entry{Number: uint64(r.promised), Index: uint64(index), Time: int64(p.GetAge()), Kind: kind, Payload: payload})
	p.addUnappliedBytes(len(payload) + entrylog.OverheadBytes)
	for _, f := range p.members.followers {
		f.credit = max(f.credit-len(payload)-entrylog.OverheadBytes, 0)
	}
	if p.writeWaitStart == 0 {
		p.writeWaitStart = h.now
	}
	r.markDirty()
	r.scheduleMaintenance()
	return index
}

func (p *Primary) addUnappliedBytes(byteCount int) {
	p.unappliedBytes += byteCount
	p.host.unappliedBytes += byteCount
	if byteCount < 0 {
		p.isolation.setCount(0)
	}
}

// advanceCommit commits nothing before the term's ConfigChange entry is on a quorum: an entry of an earlier term that a
// quorum holds can still lose against a higher number in a later Seal.
func (p *Primary) advanceCommit() {
	r := p.replica
	agreed := p.entryWait.limitIndex(findAgreed(&p.members, p.members.quorum, r.durableIndex, getMatch))
	if agreed < p.changeIndex {
		p.entryWait.updateWait()
		return
	}
	r.commit = max(r.commit, agreed)
	p.entryWait.updateWait()
	r.stable = max(r.stable, min(r.getStableLimit(), findAgreed(&p.members, p.members.quorum, r.durableIndex, getConsistentMatch)))
	r.retain = r.durableIndex
	for _, f := range p.members.followers {
		r.retain = min(r.retain, f.match)
		if f.gapIndex != 0 {
			r.retain = min(r.retain, f.gapIndex)
		}
	}
	r.restart.noteCurrentTerm()
	r.applyCommitted()
	p.evictEntries()
	if p.state == primaryServing && p.hasConsistentQuorum() {
		p.state = primaryReady
		p.respondReady()
	}
	p.splitter.advanceSplit()
}

func getMatch(f *follower) id.Index { return f.match }

func getConsistentMatch(f *follower) id.Index { return f.consistentMatch }

// hasConsistentQuorum reports whether New can take over the invariant of replica.stable from Old.
func (p *Primary) hasConsistentQuorum() bool {
	return p.members.quorum.Old == p.members.quorum.New ||
		findAgreed(&p.members, quorum.Joint{New: p.members.quorum.New}, p.replica.durableIndex, getConsistentMatch) >= p.changeIndex
}

// evictEntries keeps applied entries in memory only while a responsive follower has yet to be sent them.
func (p *Primary) evictEntries() {
	r := p.replica
	h := p.host
	through := r.getApplied()
	if h.entryCache.GetCachedBytes() <= maxCachedBytes {
		for _, f := range p.members.followers {
			if f.isReplicating() && !f.isDiskFull && f.next >= r.log.GetFirstCachedIndex() {
				through = min(through, f.next-1)
			}
		}
	}
	r.log.EvictThrough(&r.host.entryCache, through)
}

func (p *Primary) handleApplied(entry *wire.Entry) {
	r := p.replica
	h := p.host
	index := id.Index(entry.Index)
	p.writeWaitStart = h.now
	if index == r.log.GetLastIndex() {
		p.writeWaitStart = 0
	}
	if index < p.changeIndex {
		return
	}
	p.addUnappliedBytes(-len(entry.Payload) - entrylog.OverheadBytes)
	p.overlay.removeEntry(index)
	switch {
	case entry.Kind == wire.EntryKind_ENTRY_KIND_SPLIT, index == p.changeIndex && p.configuration.Split != nil:
		p.state = primarySplit
		p.respondReady()
	case index == p.changeIndex:
		p.startClock()
		p.state = primaryServing
		h.config.Observer.StartPrimary(p)
	case index == p.finalIndex:
		p.updateMembers()
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, r.promised)
	}
	count := 0
	for ; count < len(p.completions) && p.completions[count].index <= index; count++ {
		p.completions[count].done(true)
	}
	p.completions = fifo.DropPrefix(p.completions, count)
}

// respondReady sends READY or SPLIT_COMMITTED, if the term has reached one of them.
func (p *Primary) respondReady() {
	responseType := wire.ResponseType_RESPONSE_TYPE_READY
	if p.state == primarySplit {
		responseType = wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED
	} else if p.state != primaryReady {
		return
	}
	p.replica.responder.sendResponse(responseType, p.replica.promised)
	p.nextReadyResponse = p.host.now + readyResponseInterval
}

// finalizeConfiguration leaves the joint phase after the manager has made this configuration current.
func (p *Primary) finalizeConfiguration() {
	switch {
	case p.isFinalized():
		p.replica.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, p.replica.promised)
	case p.state == primaryReady && p.finalIndex == 0:
		change := p.configuration
		p.finalIndex = p.appendEntry(wire.EntryKind_ENTRY_KIND_CONFIG_FINAL, mustMarshal(&wire.Configuration{
			Number: change.Number, NewVoters: change.NewVoters, PrimaryNodeId: change.PrimaryNodeId,
			Table: change.Table, RecoveryCount: change.RecoveryCount, Forks: change.Forks, SuspectedNumber: change.SuspectedNumber,
			Origin: change.Origin,
		}))
		p.updateMembers()
	}
}

func (p *Primary) isServing() bool { return p.state == primaryServing || p.state == primaryReady }

func (p *Primary) isFinalized() bool {
	return p.finalIndex != 0 && p.replica.getApplied() >= p.finalIndex
}

func (p *Primary) setLearners(learners []*wire.Member) {
	if p.state < primaryDraining {
		p.learners = learners
	}
	p.updateMembers()
	p.replica.scheduleMaintenance()
	p.replica.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, p.replica.promised)
}

// stopServing ends the term. The replica never serves under this number again.
func (p *Primary) stopServing() {
	p.replica.setRole(roleSecondary)
	p.addUnappliedBytes(-p.unappliedBytes)
	p.replica.log.EvictThrough(&p.host.entryCache, p.replica.getApplied())
	p.verification.Stop()
	p.entryWait.endWait()
	p.roundWait.endWait()
	p.stopServices(primaryStopped)
}

// stopServices fails the waiting requests, and enters next.
func (p *Primary) stopServices(next primaryState) {
	wasServing := p.isServing()
	p.state = next
	for _, completion := range p.completions {
		completion.done(false)
	}
	p.completions = nil
	p.confirmation.failReads()
	p.loader.Stop()
	if wasServing {
		p.host.config.Observer.StopPrimary(p)
	}
}

func (p *Primary) flushMessages() {
	for _, f := range p.members.followers {
		f.sendEntries()
	}
	p.confirmation.startRound()
}

func (p *Primary) handleTick() {
	r := p.replica
	h := p.host
	if p.splitter.handleTick(); p.state == primaryStopped {
		return
	}
	awaitsManager := p.finalIndex == 0 || p.state > primaryDraining
	isActive := p.writeWaitStart != 0 || awaitsManager
	for _, f := range p.members.followers {
		isActive = f.handleTick() || isActive
	}
	p.evictEntries()
	p.isolation.handleTick()
	p.confirmation.hedgeRound()
	p.verification.Continue()
	if awaitsManager && h.now >= p.nextReadyResponse {
		p.respondReady()
	}
	lacksSpace := isWaitingForSpace(p)
	if lacksSpace {
		p.confirmation.probeQuorum()
	}
	if (p.areWritesStalled() && !lacksSpace || p.AreReadsStalled()) && h.now >= p.nextStallResponse &&
		!p.entryWait.isManagerLate() && !p.roundWait.isManagerLate() {
		p.nextStallResponse = h.now + stallResponseInterval
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STALLED, r.promised)
		p.widenQuorumProbe()
	}
	if p.isFinalized() && h.now >= p.nextReadyResponse && slices.ContainsFunc(p.members.followers, (*follower).isIncompleteVoter) {
		p.nextReadyResponse = h.now + readyResponseInterval
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, r.promised)
	}
	if isActive {
		r.scheduleMaintenance()
	}
}

func (f *follower) isIncompleteVoter() bool {
	return (f.match != 0 && !f.isConsistent() || f.isMissing()) && !f.isLearner()
}

func (p *Primary) areWritesStalled() bool {
	h, start := p.host, p.writeWaitStart
	return h.hasExceededStallTimeout(start) && h.hasExceededStallTimeout(start+h.getSyncAllowance()) &&
		!slices.ContainsFunc(p.members.followers, func(f *follower) bool { return f.mayBeSyncing(start) })
}

func (p *Primary) handleResponse(from partition.Address, message *wire.PeerMessage) {
	index := slices.IndexFunc(p.members.followers, func(f *follower) bool { return f.Address == from })
	if index < 0 || !p.members.followers[index].acceptSender(message) {
		return
	}
	f := p.members.followers[index]
	switch message.Type {
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_CONFIRMED:
		f.confirmedRound = max(f.confirmedRound, message.Round)
		f.marks[WitnessRounds].reported = max(f.marks[WitnessRounds].reported, message.Round)
		p.confirmation.completeReads()
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED:
		f.handleAccepted(message)
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_REJECTED:
		f.handleRejected(message)
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_MISSING:
		f.handleMissing()
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_SUPERSEDED:
		p.handleSuperseded(f)
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_COMMIT_REQUEST:
		if message.DoubtToken != 0 {
			f.answerDoubt(message)
		} else {
			f.sendIndexes(false)
		}
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_DIGEST:
		p.scrubVote.addBallot(from, id.Index(message.Index), message.Digest)
	default:
	}
}

// handleSuperseded keeps serving while the other members form a quorum: the manager may have failed after one Seal. It
// does not adopt the higher number, so that this replica stays promotable when its own Seal arrives.
func (p *Primary) handleSuperseded(f *follower) {
	r := p.replica
	f.isSuperseded = true
	if !p.members.hasQuorum(func(f *follower) bool { return !f.isSuperseded }) {
		p.stopServing()
	} else if p.host.now < p.nextStallResponse {
		return
	}
	p.nextStallResponse = p.host.now + stallResponseInterval
	r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_REFUSED, r.promised)
}

func (h *Host) hasExceededStallTimeout(waitStart time.Duration) bool {
	return waitStart != 0 && h.now-waitStart > stallTimeout
}

func (p *Primary) handleDisconnect(node id.Node) {
	for index, f := range p.members.followers {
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
