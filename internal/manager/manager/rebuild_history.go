package manager

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// abandonedSealInterval is the time between two searches for abandoned replicas that can still serve.
const abandonedSealInterval = 500 * time.Millisecond

// findLatestHistory returns the recovery count of the highest configuration of p that the store list or any response
// shows. A forced recovery needs no quorum of the configuration that it abandons, so that quorum can answer a rebuild
// without knowing of it. Tombstones count here: they hold the configuration that removed them.
func (l *Leader) findLatestHistory(p *partitionState) *wire.ForcedRecovery {
	listed := l.storeList.recoveries[p.id]
	latest := &wire.ForcedRecovery{Partition: uint64(p.id), RecoveryCount: listed.GetRecoveryCount(), Number: listed.GetNumber()}
	if p.task == nil {
		return latest
	}
	responses := p.task.inventoryResponses
	if a := p.task.attempt; a != nil {
		responses = slices.Concat(responses, a.slots)
	}
	for _, s := range responses {
		if configuration := s.response.GetConfiguration(); configuration.GetNumber() > latest.Number {
			latest.RecoveryCount = configuration.RecoveryCount
			latest.Number = configuration.Number
		}
	}
	return latest
}

// isInHistory reports whether response describes a live replica whose configuration no forced recovery has abandoned.
func isInHistory(response *wire.ReplicaResponse, history *wire.ForcedRecovery) bool {
	return !response.Tombstone && response.Quarantine == nil && response.Configuration.GetRecoveryCount() == history.RecoveryCount
}

// listAbandonedResponses returns the inventories' replicas of p whose configuration a forced recovery has abandoned.
func (l *Leader) listAbandonedResponses(p *partitionState) []slot {
	if len(p.voters) > 0 || p.task == nil {
		return nil
	}
	var abandoned []slot
	history := l.findLatestHistory(p)
	for _, s := range p.task.inventoryResponses {
		if !s.response.Tombstone && s.response.Configuration.GetRecoveryCount() != history.RecoveryCount {
			abandoned = append(abandoned, s)
		}
	}
	return abandoned
}

// sealAbandonedReplicas deposes the primaries of abandoned configurations while their partitions cannot be recovered,
// also during the wait for nodes. It does not quarantine them: a survivor of the recovery can have the same configuration.
func (l *Leader) sealAbandonedReplicas() {
	if l.now < l.nextAbandonedSeal || l.countRebuilding() == 0 {
		return
	}
	l.nextAbandonedSeal = l.now + abandonedSealInterval
	// This number is above those of earlier generations, and no configuration has it.
	number := id.MakeNumber(l.getGeneration(), 0)
	for _, p := range l.active {
		for _, s := range l.listAbandonedResponses(p) {
			if id.ConfigurationNumber(s.response.Promised) < number && s.response.Quarantine == nil && l.isReachable(s.replicaMember) {
				l.sendCommand(p, s.replicaMember, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SEAL, Number: uint64(number)})
			}
		}
	}
}
