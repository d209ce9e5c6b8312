package replica

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Log matching discards a replica's diverging entries because they cannot have been committed. That is false after a
// promotion whose log may lack committed entries. The replica cannot tell by itself: it may never have learned of the
// commit, and the primary may no longer have the entries to compare. So such a promotion records a wire.Fork in every
// later configuration, and a replica compares its log with the forks before it lets anything change it.

// maxForkCount bounds the forks in a configuration.
const maxForkCount = 8

// makeForks returns the forks of a new term that starts at the end of the log.
func (r *replica) makeForks(promotion *wire.ReplicaCommand) []*wire.Fork {
	previous := r.getConfiguration()
	if !promotion.Unverified && promotion.Configuration.RecoveryCount <= previous.GetRecoveryCount() {
		return previous.GetForks()
	}
	last := r.log.getLastIndex()
	fork := &wire.Fork{Number: uint64(r.promised), LastNumber: uint64(r.log.findRun(last).number), LastIndex: uint64(last)}
	if promotion.Configuration.RecoveryCount <= previous.GetRecoveryCount() {
		fork.PreviousNumber = promotion.PreviousNumber
	}
	forks := append(slices.Clone(previous.GetForks()), fork)
	if len(forks) > maxForkCount {
		// The merged fork covers every log that either of the two covers.
		forks[1] = &wire.Fork{Number: forks[1].Number, LastNumber: forks[0].LastNumber, LastIndex: forks[0].LastIndex}
		forks = forks[1:]
	}
	return forks
}

// getLineage returns the lineage that f must check before it changes its log, or nil if f has done so.
func (p *Primary) getLineage(f *follower) *wire.Lineage {
	if f.match >= p.changeIndex {
		return nil
	}
	return &wire.Lineage{RecoveryCount: p.configuration.RecoveryCount, Forks: p.configuration.Forks}
}

// conflictsWith reports whether the log may hold committed entries that the history of lineage lacks. lineage may be nil.
func (r *replica) conflictsWith(lineage *wire.Lineage) bool {
	return lineage != nil &&
		(r.getConfiguration().GetRecoveryCount() > lineage.RecoveryCount || slices.ContainsFunc(lineage.Forks, r.hasDataBeyond))
}

// hasDataBeyond reports whether the log goes beyond fork on the losing side. Configuration entries that are not known
// to be committed do not count, since they hold no data.
func (r *replica) hasDataBeyond(fork *wire.Fork) bool {
	last := r.log.getLastIndex()
	lastNumber := uint64(r.log.findRun(last).number)
	forkIndex := id.Index(fork.LastIndex)
	if lastNumber >= fork.Number || cmp.Or(cmp.Compare(lastNumber, fork.LastNumber), cmp.Compare(last, forkIndex)) <= 0 {
		return false
	}
	if r.commit > forkIndex || !r.log.containsEntry(id.ConfigurationNumber(fork.LastNumber), forkIndex) {
		return true
	}
	if fork.PreviousNumber == lastNumber && lastNumber == uint64(r.primaryNumber) {
		// This process was the last primary before the fork, so nothing beyond its commit index was acknowledged or read.
		return false
	}
	otherCount := int(last - forkIndex)
	for _, entry := range r.log.configurations {
		if entry.index > forkIndex {
			otherCount--
		}
	}
	return otherCount > 0
}

// contradictsCommit reports whether the log has committed another entry than (number, index) at index. It detects the
// conflicts for which no fork was recorded.
func (r *replica) contradictsCommit(number id.ConfigurationNumber, index id.Index) bool {
	return index <= r.commit && index >= r.log.getBaseIndex() && !r.log.containsEntry(number, index)
}

// conflictsWithMessage reports whether an APPEND, RESET or FETCHED message comes from a conflicting history.
func (r *replica) conflictsWithMessage(message *wire.PeerMessage) bool {
	if r.conflictsWith(message.Lineage) {
		return true
	}
	if base := message.Base; base != nil {
		return r.contradictsCommit(id.ConfigurationNumber(base.Number), id.Index(base.Index))
	}
	for _, entry := range message.Entries {
		if id.Index(entry.Index) > r.commit {
			break
		}
		if r.contradictsCommit(id.ConfigurationNumber(entry.Number), id.Index(entry.Index)) {
			return true
		}
	}
	return r.contradictsCommit(id.ConfigurationNumber(message.IndexNumber), id.Index(message.Index))
}

// findReasonToKeep returns why the replica must be quarantined although the finalized configuration no longer lists
// it, or QUARANTINE_REASON_UNSPECIFIED if it may be deleted. lineage may be nil.
func (r *replica) findReasonToKeep(configuration *wire.Configuration, lineage *wire.Lineage) wire.QuarantineReason {
	switch {
	case r.getConfiguration().GetRecoveryCount() != configuration.GetRecoveryCount():
		return wire.QuarantineReason_QUARANTINE_REASON_ABANDONED
	case r.conflictsWith(lineage):
		return wire.QuarantineReason_QUARANTINE_REASON_CONFLICT
	default:
		return wire.QuarantineReason_QUARANTINE_REASON_UNSPECIFIED
	}
}
