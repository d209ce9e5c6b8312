package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxKeptBytes bounds the rows that one entry of a discard reads and keeps.
const maxKeptBytes = 1 << 20

// discardRanges deletes damaged ranges for the operator. It proposes ordinary entries, so every release applies them.
func (p *Primary) discardRanges(command *wire.ReplicaCommand) {
	r := p.replica
	// An applied entry ends the damage. A repeated one could delete what clients write afterwards.
	if !p.isServing() || p.isLoadingDiscard || r.getApplied() < p.discardIndex {
		return
	}
	discarded := r.data.Damage.GetRanges().Intersect(wire.DecodeKeyRanges(command.KeyRanges))
	ownRecords := discarded.Intersect(keys.RangeSet{keys.MakeOwnRecordRange(r.data.GetRange())})
	switch {
	case len(discarded) == 0:
	case !command.KeepItems:
		p.proposeDiscard(command, discarded, nil)
	case len(ownRecords) > 0:
		p.proposeDiscard(command, ownRecords, nil)
	default:
		p.loadKeptItems(command, discarded[0])
	}
}

// loadKeptItems discards the beginning of damaged, except for the items that this replica still has there. On a voter
// that was rebuilt in place, those are its complete older version. Other records are never kept: an older inbox, timer
// or outbox would repeat finished work.
func (p *Primary) loadKeptItems(command *wire.ReplicaCommand, damaged keys.Range) {
	r := p.replica
	read := r.host.config.Store.GetCache(r.partition).BeginSnapshot(&partition.Query{Range: damaged, ByteLimit: maxKeptBytes})
	rows := &partition.Rows{}
	var isComplete bool
	p.isLoadingDiscard = true
	r.host.environment.StartLoad(partition.FunctionLoad{
		Class:  partition.LoadSnapshot,
		OnRead: func() { isComplete = read.Execute(rows) },
		OnFinish: func() {
			p.isLoadingDiscard = false
			if !p.isServing() || !isComplete || !r.data.Damage.GetRanges().Covers(rows.Covered) {
				return // The manager repeats its command.
			}
			var items partition.Batch
			for row := range rows.Puts.IterateMutations() {
				if keys.FindItemPrefix(row.Key) != nil {
					items.Put(row.Key, row.Value)
				}
			}
			p.proposeDiscard(command, keys.RangeSet{rows.Covered}, items)
		},
	})
}

// proposeDiscard replaces discarded by the puts in kept, and then continues with command.
func (p *Primary) proposeDiscard(command *wire.ReplicaCommand, discarded keys.RangeSet, kept partition.Batch) {
	var batch partition.Batch
	for _, keyRange := range discarded {
		batch.DeleteRange(keyRange.Start, keyRange.End)
	}
	batch = append(batch, kept...)
	p.markBackupControlLost(discarded, &batch)
	var done partition.Completion
	isLoaded := true
	if prepareDiscard := p.host.config.PrepareDiscard; prepareDiscard != nil {
		lost := p.replica.data.Damage.GetRanges().Intersect(wire.DecodeKeyRanges(command.KeyRanges))
		done, isLoaded = prepareDiscard(p, discarded, lost, &batch)
	}
	if !isLoaded {
		p.isLoadingDiscard = true
		p.LoadMisses(func(err *partition.LoadError) {
			p.isLoadingDiscard = false
			// A repair may have ended during the load. The manager repeats its command.
			if err == nil && p.isServing() && len(discarded.Subtract(p.replica.data.Damage.GetRanges())) == 0 {
				p.proposeDiscard(command, discarded, kept)
			}
		})
		return
	}
	p.Propose(batch, func(succeeded bool) {
		if done != nil {
			done(succeeded)
		}
		if succeeded {
			p.discardRanges(command)
		}
	})
	p.discardIndex = p.replica.log.GetLastIndex()
}
