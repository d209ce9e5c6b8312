package manager

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A high-water mark can be stale, so a replica of a restarted node may lack entries that it once acknowledged. It
// reports that it is in doubt. A read quorum with such a response does not prove that the source holds every committed
// entry, so the promotion waits for the other voters. journal/replicas-in-doubt.md has the reasoning.

const (
	// doubtTimeout is how long a promotion waits for a silent voter that may be the only holder of committed entries.
	doubtTimeout = 20 * time.Second
	// maxContactGap is the longest interval between two handled heartbeats of a node that counts as uninterrupted
	// contact. After a longer one, the silence of other nodes may have been a pause or the isolation of this Leader.
	maxContactGap = 2500 * time.Millisecond
	// holderReturnTimeout is how long a holder that has just returned may take to become reachable and answer SEAL.
	holderReturnTimeout = 3 * time.Second
)

// doubtWait is a partition's wait for voters that are up but do not deliver their logs.
// It spans the attempts to replace one configuration.
type doubtWait struct {
	number    id.ConfigurationNumber
	startTime time.Duration
	// extendedDeadline is the end of the extension for a holder that has returned, or 0. A wait has at most one
	// extension, so a holder in a crash loop cannot block the partition.
	extendedDeadline time.Duration
}

// matchTrusted is matchCovered without the replicas in doubt.
func (a *attempt) matchTrusted(source *slot) func(replicaMember) bool {
	isCovered := a.matchCovered(source)
	return func(m replicaMember) bool { return isCovered(m) && !findSlot(a.slots, m).response.InDoubt }
}

// isSourceVerified reports whether the log of source holds every entry that a quorum of voters has acknowledged, even
// if the replicas in doubt were rolled back.
func (l *Leader) isSourceVerified(a *attempt, source *slot, voters []replicaMember) bool {
	return len(voters) == 0 || hasMajority(voters, a.matchTrusted(source)) || len(l.listPossibleHolders(a, source, voters)) == 0
}

// listPossibleHolders returns those of voters that may hold entries beyond the log of source.
func (l *Leader) listPossibleHolders(a *attempt, source *slot, voters []replicaMember) (holders []replicaMember) {
	isCovered := a.matchCovered(source)
	for _, m := range voters {
		isAbsent := findSlot(a.slots, m).getResponse().GetType() == wire.ResponseType_RESPONSE_TYPE_ABSENT
		if !isCovered(m) && !isAbsent && !l.getNode(m.node).condition.isRemoved {
			holders = append(holders, m)
		}
	}
	return holders
}

// isVerified is isSourceVerified for each voter set of which p needs a read quorum.
func (l *Leader) isVerified(p *partitionState, a *attempt, source *slot) bool {
	return l.isSourceVerified(a, source, p.voters) && (!p.isJoint || l.isSourceVerified(a, source, p.pendingVoters))
}

// mayLackEntries reports whether a promotion from source must record a fork. The removal of a node ends the wait for it,
// but its directory can still return as a quarantined store.
func (l *Leader) mayLackEntries(p *partitionState, a *attempt, source *slot) bool {
	isCovered := a.matchCovered(source)
	isSkipped := func(m replicaMember) bool { return !isCovered(m) && l.getNode(m.node).condition.isRemoved }
	return !l.isVerified(p, a, source) || !p.hasQuorum(a.matchTrusted(source)) && slices.ContainsFunc(p.listMembers(), isSkipped)
}

// isMostAdvanced reports whether no reachable voter has answered with a log beyond that of source.
func (l *Leader) isMostAdvanced(p *partitionState, a *attempt, source *slot) bool {
	return !slices.ContainsFunc(a.slots, func(s slot) bool {
		isVoter := slices.Contains(p.voters, s.replicaMember) || slices.Contains(p.pendingVoters, s.replicaMember)
		return isVoter && s.isSealed() && l.isReachable(s.replicaMember) && compareLogs(s.response, source.response) > 0
	})
}

// chooseSafeSource returns the source of the promotion, or nil. It sets a.awaitedVoters if only doubt prevents one.
func (l *Leader) chooseSafeSource(p *partitionState, a *attempt) *slot {
	a.awaitedVoters = nil
	source := l.chooseSource(p, a, func(*slot) bool { return true })
	// The operator has accepted the loss, and no term of the recovered configuration has begun.
	if source == nil || a.reason == reasonRecover || l.isVerified(p, a, source) {
		return source
	}
	// Any entry beyond an unverified log may be committed, so no preference outranks a longer log that is available.
	source = cmp.Or(l.chooseSource(p, a, func(s *slot) bool { return l.isMostAdvanced(p, a, s) }), source)
	voters := p.voters
	if p.isJoint {
		voters = slices.Concat(voters, p.pendingVoters)
	}
	holders := l.listPossibleHolders(a, source, voters)
	deadline := l.updateHolderDeadline(p, a, holders)
	if l.now >= deadline {
		return source
	}
	l.wakeAt(p, deadline)
	source = l.chooseSource(p, a, func(s *slot) bool { return l.isVerified(p, a, s) })
	if source == nil {
		a.awaitedVoters = holders
	}
	return source
}

// awaitDiscoveryVoters sets a.awaitedVoters to those for which a manager rebuild must wait before it adopts the
// configuration in the log of source, and reports whether it must wait. A silent voter may hold a later one.
func (l *Leader) awaitDiscoveryVoters(p *partitionState, a *attempt, source *slot) bool {
	a.awaitedVoters = nil
	current, joint := getRequiredVoters(source.response.Configuration)
	if l.isSourceVerified(a, source, current) && l.isSourceVerified(a, source, joint) {
		return false
	}
	holders := l.listPossibleHolders(a, source, slices.Concat(current, joint))
	isAnyHolderUp := slices.ContainsFunc(holders, func(m replicaMember) bool { return l.getNode(m.node).condition.isReachable })
	if p.task.doubtWait.startTime == 0 && !isAnyHolderUp {
		// The rebuild's wait for nodes has already been a wait for these.
		p.task.doubtWait = doubtWait{number: p.number, startTime: l.loadTime}
	}
	deadline := l.updateHolderDeadline(p, a, holders)
	if l.now < deadline {
		l.wakeAt(p, deadline)
		a.awaitedVoters = holders
		return true
	}
	// The promotion that follows does not wait a second time.
	p.task.doubtWait.number = id.ConfigurationNumber(source.response.Configuration.Number)
	return false
}

// updateHolderDeadline starts the wait for holders, if necessary, and returns when they will have been silent for
// doubtTimeout. Only the time counts in which the Leader has been in contact with every replica in doubt.
func (l *Leader) updateHolderDeadline(p *partitionState, a *attempt, holders []replicaMember) time.Duration {
	wait := &p.task.doubtWait
	if wait.startTime == 0 || wait.number != p.number {
		*wait = doubtWait{number: p.number, startTime: l.now}
	}
	startTime := never
	for _, s := range a.slots {
		if s.response.GetInDoubt() && l.isReachable(s.replicaMember) {
			startTime = max(startTime, l.getNode(s.node).getContactStart(l.now))
		}
	}
	if startTime == never {
		startTime = wait.startTime
	}
	for _, m := range holders {
		switch n := l.getNode(m.node); {
		case l.isReachable(m):
			startTime = max(startTime, wait.startTime)
		case n.isRegistered() && n.condition.store != m.store:
			// What the node does on another store does not interrupt the silence of this one.
			startTime = max(startTime, l.loadTime, n.storeHeartbeatTimes[m.store])
		case n.isRegistered():
			// The silence began before the failure detector's verdict.
			startTime = max(startTime, min(n.unreachableSince, n.heartbeatTime))
		}
	}
	deadline := startTime + doubtTimeout
	if l.now >= deadline && wait.extendedDeadline == 0 && slices.ContainsFunc(holders, l.hasRecentlyReturned) {
		wait.extendedDeadline = l.now + holderReturnTimeout
	}
	return max(deadline, wait.extendedDeadline)
}

// hasRecentlyReturned reports whether the store of m resumed its heartbeats or became reachable less than
// holderReturnTimeout ago.
func (l *Leader) hasRecentlyReturned(m replicaMember) bool {
	n := l.getNode(m.node)
	return n.hasHeartbeat && n.condition.store == m.store && l.now-max(n.contactStart, n.reachableSince) < holderReturnTimeout
}

// recordStoreSilence precedes the first heartbeat from another store.
func (n *node) recordStoreSilence() {
	if n.storeHeartbeatTimes == nil {
		n.storeHeartbeatTimes = map[id.Store]time.Duration{}
	}
	n.storeHeartbeatTimes[id.Store(n.record.StoreId)] = n.heartbeatTime
}

// getContactStart returns the time since which the Leader has handled the heartbeats of n's process without a gap.
func (n *node) getContactStart(now time.Duration) time.Duration {
	if now-n.heartbeatTime > maxContactGap {
		return now
	}
	return n.contactStart
}

// explainDoubt is explainHealth for a partition whose attempt has awaitedVoters.
func (l *Leader) explainDoubt(p *partitionState) (problem, remedy string) {
	names := l.listNames(p.task.attempt.awaitedVoters)
	slices.Sort(names)
	problem = fmt.Sprintf("A voter has restarted without a clean stop, so its disk may lack writes that only these nodes hold: %s.",
		strings.Join(slices.Compact(names), ", "))
	return problem, fmt.Sprintf("Start those nodes. The partition continues without them after %s of silence, or at once after `keelson node remove`.", doubtTimeout)
}

func (p *partitionState) isAwaitingHolders() bool {
	return p.task != nil && p.task.attempt != nil && !p.task.attempt.hasFailed && len(p.task.attempt.awaitedVoters) > 0
}
