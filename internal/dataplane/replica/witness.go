package replica

import (
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A volume that is restored from a snapshot or cloned has no local evidence of that, and could form a second quorum that
// lacks a committed entry. From cluster version 6 on, an entry or a confirmation round therefore needs every voter, or a
// quorum and the manager as its witness. docs/internals/witness.md describes the protocol.

const (
	// A primary waits for its last voters witnessDelayFactor times as long as a quorum usually takes, and at least as long as the
	// witness does, within these bounds. A fixed delay would add requests exactly when the nodes are busy.
	witnessDelayFactor               = 3
	MinWitnessDelay, maxWitnessDelay = 2 * time.Millisecond, 50 * time.Millisecond
	// witnessRetryDelay follows a request whose committed marks were no quorum.
	witnessRetryDelay = 50 * time.Millisecond
)

// Process names the process that the manager has admitted on a store under one number.
type Process struct {
	partition.Peer
	AdmissionNumber uint64
}

// WitnessKind separates the waits of writes from those of reads, which need no write of the manager.
type WitnessKind int

// The progress of WitnessEntries is a log index, and that of WitnessRounds a confirmation round.
const (
	WitnessEntries WitnessKind = iota
	WitnessRounds
	WitnessKindCount
)

// memberMarks relates one kind of a member's progress in a term to the high-water mark of its store.
type memberMarks struct {
	// reported is what the member's latest process has answered, and position is a durable position that covers it. A round has none.
	reported uint64
	position id.Position
	// requested is reported at the time of the open request, when the member's process had requestedAdmission.
	requested, requestedAdmission uint64
	// witnessed is the highest progress whose mark the manager has accepted.
	witnessed uint64
}

// witnessWait is a primary's wait of one kind for the last voters or the witness.
type witnessWait struct {
	primary *Primary
	queue   *WitnessQueue
	own     memberMarks
	// agreed is the progress of a quorum, and requested its value at the open request.
	agreed, requested uint64
	// awaited is agreed at the time since which the last voter has been behind. A voter that lacks it is late from lagDeadline on.
	awaited     uint64
	lagDeadline time.Duration
	// deadline is the time from which the primary needs the witness, or 0 without a wait. It does not precede retryTime.
	deadline, retryTime time.Duration
	// isQueued is true while WitnessQueue.waits lists the wait.
	isQueued bool
}

// WitnessQueue merges the waits of one kind of a Host into one request at a time.
type WitnessQueue struct {
	host *Host
	kind WitnessKind
	// waits can include ended ones. waitCount is the number of the others.
	waits     []*witnessWait
	waitCount int
	// deadline is not later than that of any wait, and 0 without one.
	deadline time.Duration
	// requestTime is the time of Environment.RequestWitness until its response, and otherwise 0.
	requestTime time.Duration
	// responseTime and previousDuration are the end and the duration of the latest answered request.
	responseTime, previousDuration time.Duration
	// requested holds the waits of the open request.
	requested []*witnessWait
	// Moving averages of the time for the witness's answer, and for that of a quorum.
	meanRequestDuration, meanQuorumDuration time.Duration
}

func (q *WitnessQueue) isNeeded() bool {
	return q.host.environment.GetClusterVersion() >= id.ClusterVersion6
}

func addDurationSample(mean *time.Duration, duration time.Duration) {
	*mean += (min(duration, maxWitnessDelay) - *mean) / 16
}

// updateLag starts a new lag once every voter has ended the previous one. Other progress keeps the deadline, so that a voter
// that is down or always behind causes no further delay.
func (w *witnessWait) updateLag(unanimous uint64) {
	if q := w.queue; unanimous >= w.awaited {
		delay := min(max(witnessDelayFactor*q.meanQuorumDuration, q.meanRequestDuration, MinWitnessDelay), maxWitnessDelay)
		w.awaited, w.lagDeadline = w.agreed, q.host.now+delay
	}
}

// limitIndex takes the index that a quorum holds, and returns the highest one that may commit.
func (w *witnessWait) limitIndex(agreed id.Index) id.Index {
	p := w.primary
	r, q := p.replica, w.queue
	if !q.isNeeded() {
		return agreed
	}
	// The primary answers nothing before its own sync, so the witness cannot shorten that wait.
	answerable := min(agreed, r.durableIndex)
	if answerable < p.changeIndex {
		answerable = 0
	} else if uint64(answerable) > w.agreed && answerable == r.log.GetLastIndex() && p.state != primaryStarting {
		addDurationSample(&q.meanQuorumDuration, p.host.now-r.log.GetAppendTime())
	}
	w.agreed = uint64(answerable)
	unanimous := findUnanimous(&p.members, r.durableIndex, getMatch)
	w.updateLag(uint64(unanimous))
	return max(unanimous, min(agreed, findAgreed(&p.members, p.members.quorum, id.Index(w.own.witnessed), getWitnessedIndex)))
}

// limitRound takes the round that a quorum has confirmed, and returns the highest one whose reads may complete.
func (w *witnessWait) limitRound(agreed uint64) uint64 {
	p := w.primary
	c, q := &p.confirmation, w.queue
	if !q.isNeeded() {
		return agreed
	}
	if agreed > w.agreed && agreed == c.round {
		addDurationSample(&q.meanQuorumDuration, p.host.now-c.roundTime)
	}
	w.agreed = agreed
	unanimous := findUnanimous(&p.members, c.round, getConfirmedRound)
	w.updateLag(unanimous)
	return max(unanimous, findAgreed(&p.members, p.members.quorum, w.own.witnessed, getWitnessedRound))
}

func getWitnessedIndex(f *follower) id.Index { return id.Index(f.marks[WitnessEntries].witnessed) }

func getWitnessedRound(f *follower) uint64 { return f.marks[WitnessRounds].witnessed }

// getCompleted returns the progress for which no request waits.
func (w *witnessWait) getCompleted() uint64 {
	if w.queue.kind == WitnessEntries {
		return uint64(w.primary.replica.commit)
	}
	if reads := w.primary.confirmation.reads; len(reads) > 0 {
		return reads[0].round - 1
	}
	return math.MaxUint64
}

// updateWait follows each use of limitIndex or limitRound.
func (w *witnessWait) updateWait() {
	if w.getCompleted() >= w.agreed || w.primary.state == primaryStopped {
		w.endWait()
		return
	}
	queue := w.queue
	if w.deadline == 0 {
		queue.waitCount++
	}
	w.deadline = max(w.lagDeadline, w.retryTime)
	if !w.isQueued {
		w.isQueued = true
		queue.waits = append(queue.waits, w)
	}
	queue.lowerDeadline(w.deadline)
}

func (w *witnessWait) endWait() {
	if w.deadline != 0 {
		w.deadline = 0
		w.queue.waitCount--
	}
}

// isManagerLate reports whether a request that the manager has not answered explains a stall. Another primary would need the
// same answer. The node's previous request counts too, because the primary has waited behind it, unless its marks were refused.
func (w *witnessWait) isManagerLate() bool {
	now, q := w.primary.host.now, w.queue
	if w.deadline == 0 || q.requestTime == 0 {
		return false
	}
	duration := now - q.requestTime
	if q.requestTime-q.responseTime <= maxWitnessDelay && w.retryTime <= q.responseTime {
		duration += q.previousDuration
	}
	return duration > stallTimeout/2
}

func (q *WitnessQueue) lowerDeadline(deadline time.Duration) {
	if q.deadline == 0 || deadline < q.deadline {
		q.deadline = deadline
	}
}

// getDeadline returns the time at which flushWaits has work, or 0.
func (q *WitnessQueue) getDeadline() time.Duration {
	if q.requestTime != 0 || q.waitCount == 0 {
		return 0
	}
	return q.deadline
}

// removeEndedWaits also makes q.deadline exact.
func (q *WitnessQueue) removeEndedWaits() {
	q.deadline = 0
	q.waits = slices.DeleteFunc(q.waits, func(w *witnessWait) bool {
		if w.isQueued = w.deadline != 0; w.isQueued {
			q.lowerDeadline(w.deadline)
		}
		return !w.isQueued
	})
}

func (q *WitnessQueue) flushWaits() {
	h := q.host
	if q.requestTime != 0 || q.deadline == 0 || q.waitCount > 0 && h.now < q.deadline {
		return
	}
	if q.removeEndedWaits(); q.deadline != 0 && h.now >= q.deadline {
		q.requestTime = h.now
		h.environment.RequestWitness(q.kind)
	}
}

// CollectMarks raises marks to the positions that the waiting primaries need. It follows each Environment.RequestWitness once.
func (q *WitnessQueue) CollectMarks(marks map[Process]id.Position) {
	h := q.host
	q.removeEndedWaits()
	q.requested = append(q.requested, q.waits...)
	for _, w := range q.requested {
		p := w.primary
		w.requested = w.agreed
		if w.own.reported = p.confirmation.round; q.kind == WitnessEntries {
			w.own.reported, w.own.position = uint64(p.replica.durableIndex), h.durable
		}
		w.own.addMark(marks, Process{q.getOwnPeer(), h.admissionNumber})
		for _, f := range p.members.followers {
			f.marks[q.kind].addMark(marks, Process{f.Peer, f.admissionNumber})
		}
	}
}

func (q *WitnessQueue) getOwnPeer() partition.Peer {
	return partition.Peer{Node: q.host.config.Node, Store: q.host.config.StoreID}
}

func (m *memberMarks) addMark(marks map[Process]id.Position, process Process) {
	if m.witnessed < m.reported {
		m.requested, m.requestedAdmission = m.reported, process.AdmissionNumber
		marks[process] = max(marks[process], m.position)
	}
}

// HandleResponse reports that the manager has accepted the marks of CollectMarks, except those of refused.
func (q *WitnessQueue) HandleResponse(refused []Process) {
	q.responseTime, q.previousDuration = q.host.now, q.host.now-q.requestTime
	addDurationSample(&q.meanRequestDuration, q.previousDuration)
	for _, w := range q.requested {
		if w.primary.state != primaryStopped {
			w.handleResponse(refused)
		}
	}
	clear(q.requested)
	q.requested, q.requestTime = q.requested[:0], 0
}

func (m *memberMarks) finishRequest(peer partition.Peer, refused []Process) {
	if !slices.Contains(refused, Process{peer, m.requestedAdmission}) {
		m.witnessed = max(m.witnessed, m.requested)
	}
	m.requested = 0
}

func (w *witnessWait) handleResponse(refused []Process) {
	p, kind := w.primary, w.queue.kind
	w.own.finishRequest(w.queue.getOwnPeer(), refused)
	for _, f := range p.members.followers {
		f.marks[kind].finishRequest(f.Peer, refused)
	}
	if kind == WitnessEntries {
		p.advanceCommit()
	} else {
		p.confirmation.completeReads()
	}
	if w.deadline == 0 || w.getCompleted() >= w.requested {
		return
	}
	// A voter has restarted since it answered, so its present process must answer again.
	w.retryTime = p.host.now + witnessRetryDelay
	w.updateWait()
	for _, f := range p.members.followers {
		if kind == WitnessRounds {
			f.confirmedRound = min(f.confirmedRound, getWitnessedRound(f))
		} else if getWitnessedIndex(f) < min(f.match, id.Index(w.requested)) {
			f.sendIndexes(true)
		}
	}
	if kind == WitnessRounds {
		p.confirmation.sendRound()
	}
}
