package replica

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// AssertInvariants panics if the state of the Host contradicts itself. It is valid after Flush, and visits every replica.
func (h *Host) AssertInvariants() {
	h.loadBudget.AssertInvariants()
	var cachedBytes, unappliedBytes, isolatedBytes int
	for _, r := range h.replicas {
		if violation := r.findViolation(); violation != "" {
			panic(fmt.Sprintf("partition %v: broken invariant: %s (base %d, applied %d, commit %d, durable %d, last %d, promised %v)", r.partition,
				violation, r.log.GetBaseIndex(), r.getApplied(), r.commit, r.durableIndex, r.log.GetLastIndex(), r.promised))
		}
		for _, entry := range r.log.ListCachedEntries(r.log.GetFirstCachedIndex()) {
			cachedBytes += len(entry.Payload)
		}
		if r.role == rolePrimary {
			unappliedBytes += r.primary.unappliedBytes
			isolatedBytes += r.primary.isolation.countedBytes
		}
	}
	if isolatedBytes != h.isolated.unappliedBytes {
		panic(fmt.Sprintf("broken invariant: the isolated primaries have %d bytes, expected %d", h.isolated.unappliedBytes, isolatedBytes))
	}
	if cachedBytes != h.entryCache.GetCachedBytes() || unappliedBytes != h.unappliedBytes || h.waitingReadCount < 0 {
		panic(fmt.Sprintf("broken invariant: the totals are %d cached bytes, %d unapplied bytes and %d waiting reads, expected %d, %d and at least 0",
			h.entryCache.GetCachedBytes(), h.unappliedBytes, h.waitingReadCount, cachedBytes, unappliedBytes))
	}
}

// findViolation returns the first invariant that does not hold, or "".
func (r *replica) findViolation() string {
	h := r.host
	l := &r.log
	last := l.GetLastIndex()
	switch {
	case r.isDirty:
		return "Flush leaves no replica dirty"
	case r.writtenEnd > h.durable && !r.isUnsynced:
		return "a replica with an unsynced record waits for HandleDurable"
	case r.deadline != 0 && (h.deadline == 0 || r.deadline < h.deadline):
		return "the Host's deadline is the earliest of its replicas"
	case (r.fetch != nil) != (r.role == rolePromoted), (r.primary != nil) != (r.role == rolePrimary),
		(r.quarantine != nil) != (r.role == roleQuarantined):
		return "fetch, primary and quarantine are set in their role alone"
	case r.role == roleTombstone && (r.data.IsCopying() || l.CountEntries() > 0):
		return "a tombstone has no copy and no entries"
	case r.role == roleTombstone:
		return ""
	case r.backfill.isNeeded() && !r.data.IsCopying():
		return "a consistent replica caches every entry that is not applied"
	case r.getApplied() < l.GetBaseIndex() && !r.hasGap || r.getApplied() > min(r.commit, r.durableIndex):
		return "base <= applied <= min(commit, durable)"
	case max(r.commit, r.durableIndex) > last:
		return "max(commit, durable) <= last"
	case r.durableIndex > l.GetBaseIndex() && r.resetEnd <= h.durable && l.FindNumber(r.durableIndex) > r.promised:
		return "no durable entry has a number above the promise"
	case l.GetFirstCachedIndex() <= l.GetBaseIndex() ||
		l.GetFirstCachedIndex() <= last && id.Index(l.GetCachedEntry(last).Index) != last:
		return "the cached entries are a suffix of the log"
	case r.hasTerm() && r.data.IsCopying():
		return "a promoted replica has complete data"
	case r.role == rolePrimary:
		return r.primary.findViolation()
	default:
		return ""
	}
}

func (p *Primary) findViolation() string {
	r := p.replica
	last := r.log.GetLastIndex()
	switch {
	case p.state == primaryStopped:
		return "a stopped primary is detached from its replica"
	case id.ConfigurationNumber(p.configuration.Number) != r.promised || r.log.GetLastNumber() != r.promised:
		return "a primary's configuration and last entry have the promised number"
	case p.isServing() && r.getApplied() < p.changeIndex:
		return "a primary serves only after it has applied its ConfigChange entry"
	case p.finalIndex != 0 && (p.finalIndex <= p.changeIndex || p.finalIndex > last):
		return "ConfigFinal follows ConfigChange in the log"
	case len(p.completions) > 0 && p.completions[0].index <= r.getApplied():
		return "the completion of an applied entry has run"
	}
	for _, f := range p.members.followers {
		if f.consistentMatch > f.match || f.match > last || f.next > last+1 {
			return "a follower has consistentMatch <= match <= last and next <= last+1"
		}
	}
	return ""
}
