package reconfigure

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A promotion that records a fork may follow a rollback of the manager itself, and a silent voter may then hold the next
// numbers in another history. So the promotion skips them. Log matching, the receivers of messages and the consumers of the feed
// all rely on a history that continues under a higher number. journal/manager-rollback.md has the reasoning.

const (
	// A skip is random and below twice minSkipCount, so that two rollbacks to one snapshot get different numbers.
	minSkipCount = 1 << 14
	// maxSkippingCounter leaves half of a generation's numbers to other reconfigurations.
	maxSkippingCounter = 1 << (id.CounterBits - 1)
)

// skipNumbers raises the counter in next, the record that is about to be proposed for p.
func (rc *Reconfigurer) skipNumbers(p *view.Partition, next *state.PartitionRecord) {
	rc.work.GetTask(p).HasSkippedNumbers = true
	if next.Counter < maxSkippingCounter {
		next.Counter += minSkipCount + rc.term.Random.Uint32N(minSkipCount)
	}
}

// proposeAfterSkip replaces the attempt a, which may record a fork, and reports whether that was necessary. The first numbers
// of a generation are above all earlier ones.
func (rc *Reconfigurer) proposeAfterSkip(p *view.Partition, a *view.Attempt) (isReplaced bool) {
	if p.Task.HasSkippedNumbers || rc.selector.IsFirstOfGeneration(p) {
		return false
	}
	next := p.PartitionRecord
	rc.skipNumbers(p, &next)
	rc.ProposeRecord(p, next, &view.Attempt{
		Reason: a.Reason, Preferred: a.Preferred, ClearedWaits: a.ClearedWaits,
		AwaitedVoters: a.AwaitedVoters, IsWaitUnbounded: a.IsWaitUnbounded,
	})
	// An attempt that waits for a holder must not take a slot of the window for a second time.
	p.Task.Attempt.StartTime = a.StartTime
	return true
}

// getForkCounter returns wire.PartitionRecord.ForkCounter for the configuration that a has promoted.
func (rc *Reconfigurer) getForkCounter(p *view.Partition, a *view.Attempt) uint32 {
	var number id.ConfigurationNumber
	inherited := a.Source.Response.Configuration
	if a.IsUnverified || p.RecoveryCount > inherited.GetRecoveryCount() {
		number = p.PendingNumber
	} else if forks := inherited.GetForks(); len(forks) > 0 {
		number = id.ConfigurationNumber(forks[len(forks)-1].Number)
	}
	if rc.term.State.GetClusterVersion() < id.ClusterVersion6 || number.GetGeneration() != rc.term.GetGeneration() {
		return 0
	}
	return number.GetCounter()
}

// CheckResponse is view.Term.CheckPromise for a response of a replica of p. A history that a rollback of the manager has lost
// can have skipped further than the present one, whose latest fork it lacks. The partition then continues above that promise,
// so that the replica accepts the primary's lineage and enters quarantine.
func (rc *Reconfigurer) CheckResponse(p *view.Partition, response *wire.ReplicaResponse) {
	promised := id.ConfigurationNumber(response.Promised)
	forkNumber := uint64(id.MakeNumber(rc.term.GetGeneration(), p.ForkCounter))
	switch {
	case p.ForkCounter == 0 || promised.GetGeneration() != rc.term.GetGeneration() || response.Tombstone ||
		slices.ContainsFunc(response.Configuration.GetForks(), func(fork *wire.Fork) bool { return fork.Number == forkNumber }):
		rc.term.CheckPromise(p, promised)
		rc.checkFinalization(p, response)
	case promised.GetCounter() > p.Counter && response.Configuration != nil && !rc.term.IsOutdated:
		rc.term.Options.Logger.Warn("a replica has a number from before a rollback of the manager", "partition", p.GetName(),
			"promised", promised.String())
		next := p.PartitionRecord
		next.Counter = promised.GetCounter()
		rc.work.GetTask(p).IsDeposed = true
		rc.tables.WriteRecord(p, next)
	}
}

// checkFinalization detects a configuration that another manager state has finalized. A skip hides it from CheckPromise, and
// its voters may not be those of the record.
func (rc *Reconfigurer) checkFinalization(p *view.Partition, response *wire.ReplicaResponse) {
	configuration := response.Configuration
	number := id.ConfigurationNumber(configuration.GetNumber())
	if number > p.Number && number.GetGeneration() == rc.term.GetGeneration() && len(configuration.OldVoters) == 0 &&
		configuration.RecoveryCount == p.RecoveryCount && !response.Tombstone && response.Quarantine == nil {
		rc.term.MarkOutdated(p, number)
	}
}
