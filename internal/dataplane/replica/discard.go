package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxKeptBytes bounds the rows that one entry of a discard reads and keeps.
const maxKeptBytes = 1 << 20

// discarder executes the DISCARD_RANGES commands of a term.
type discarder struct {
	primary *Primary
	// lastIndex is the latest entry that deletes damaged ranges.
	lastIndex id.Index
	isLoading bool
}

// discardRanges deletes damaged ranges for the operator. It proposes ordinary entries, so every release applies them.
func (d *discarder) discardRanges(command *wire.ReplicaCommand) {
	p := d.primary
	r := p.replica
	// An applied entry ends the damage. A repeated one could delete what clients write afterwards.
	if !p.isServing() || d.isLoading || r.getApplied() < d.lastIndex {
		return
	}
	discarded := r.data.Damage.GetRanges().Intersect(wire.DecodeKeyRanges(command.KeyRanges))
	ownRecords := discarded.Intersect(keys.RangeSet{r.data.GetOwnArea().GetRange()})
	switch {
	case len(discarded) == 0:
	case !command.KeepItems:
		d.proposeDiscard(command, discarded, nil)
	case len(ownRecords) > 0:
		d.proposeDiscard(command, ownRecords, nil)
	default:
		d.loadKeptItems(command, discarded[0])
	}
}

// loadKeptItems discards the beginning of damaged, except for the items that this replica still has there. On a voter
// that was rebuilt in place, those are its complete older version. Other records are never kept: an older inbox, timer
// or outbox would repeat finished work.
func (d *discarder) loadKeptItems(command *wire.ReplicaCommand, damaged keys.Range) {
	p := d.primary
	r := p.replica
	read := r.host.config.Store.GetCache(r.partition).BeginSnapshot(&partition.Query{Range: damaged, ByteLimit: maxKeptBytes})
	rows := &partition.Rows{}
	var isComplete bool
	d.isLoading = true
	r.host.environment.StartLoad(partition.FunctionLoad{
		Class:  partition.LoadSnapshot,
		OnRead: func() { isComplete = read.Execute(rows) },
		OnFinish: func() {
			d.isLoading = false
			if !p.isServing() || !isComplete || !r.data.Damage.GetRanges().Covers(rows.Covered) {
				return // The manager repeats its command.
			}
			var items partition.Batch
			for row := range rows.Puts.IterateMutations() {
				if keys.FindItemPrefix(row.Key) != nil {
					items.Put(row.Key, row.Value)
				}
			}
			d.proposeDiscard(command, keys.RangeSet{rows.Covered}, items)
		},
	})
}

// proposeDiscard replaces discarded by the puts in kept, and then continues with command.
func (d *discarder) proposeDiscard(command *wire.ReplicaCommand, discarded keys.RangeSet, kept partition.Batch) {
	p := d.primary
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
		d.isLoading = true
		p.LoadMisses(func(err *partition.LoadError) {
			d.isLoading = false
			// A repair may have ended during the load. The manager repeats its command.
			if err == nil && p.isServing() && len(discarded.Subtract(p.replica.data.Damage.GetRanges())) == 0 {
				d.proposeDiscard(command, discarded, kept)
			}
		})
		return
	}
	p.Propose(batch, func(succeeded bool) {
		if done != nil {
			done(succeeded)
		}
		if succeeded {
			d.discardRanges(command)
		}
	})
	d.lastIndex = p.replica.log.GetLastIndex()
}
