package maintenance

import (
	"bytes"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The schedule and the listing are indexes of the workflows' records. After the operator has discarded a part of them, the
// primary scans the partition and writes their entries again. After every discard, it also prunes the entries whose records
// are gone. The value of that scan's cursor starts with the kind of an entry, so it is also valid in a restored table.

func (r *Repairer) makeReindexKey() []byte {
	return r.records.MakeSchedulePrefix(record.MarkerOfRepair)
}

func (r *Repairer) makePruneKey() []byte { return append(r.makeReindexKey(), 'p') }

// reindexSlice reads uncommitted entries too, so it restores no entry that an earlier batch has deleted.
func (r *Repairer) reindexSlice() job.Result {
	cursor, found, isLoaded := r.records.TryGet(r.makeReindexKey(), nil)
	if !isLoaded {
		return job.Load()
	} else if !found {
		return job.Finish()
	}
	rows, next, isLoaded := r.records.ReadRows(bytes.Clone(cursor), record.KindControl, record.KindState, record.KindTimer, record.KindOutbox)
	for _, row := range rows {
		isLoaded = r.records.TryReadWorkflow(row.Workflow) && isLoaded
	}
	if !isLoaded {
		return job.Load()
	}
	var batch partition.Batch
	for _, row := range rows {
		r.reindexRow(&batch, row)
	}
	if next == nil {
		batch.Delete(r.makeReindexKey())
	} else {
		batch.Put(r.makeReindexKey(), next)
	}
	return job.Propose(batch)
}

func (r *Repairer) reindexRow(batch *partition.Batch, row record.Row) {
	addEntry := func(pool record.PoolKey, entry []byte) {
		batch.Put(entry)
		r.schedule.AddEntry(pool, entry)
	}
	switch workflow := r.records.GetWorkflow(row.Workflow); {
	case row.Kind == record.KindOutbox:
		stored := record.DecodeOutbox(row.Workflow, row.Suffix, row.Value)
		addEntry(stored.Key.Destination, r.records.MakeOutboxEntry(stored))
	case row.Kind != record.KindTimer:
		workflow.PutListingValue(batch, workflow.MakeListingValue())
		for _, wakeTime := range workflow.Control.GetWakeTimes() {
			if wakeTime != 0 {
				addEntry(row.Workflow.GetPoolKey(), workflow.MakeEntry(wakeTime, ""))
			}
		}
	case string(row.Suffix) >= workflow.Control.GetFirstTimerName():
		timer := &wire.StoredMessage{}
		record.DecodeRecord(row.Value, timer)
		addEntry(row.Workflow.GetPoolKey(), workflow.MakeEntry(id.Time(timer.Time), string(row.Suffix)))
	}
}

// pruneSlice covers the listing and then the queues of the workflow types.
func (r *Repairer) pruneSlice() job.Result {
	cursor, found, isLoaded := r.records.TryGet(r.makePruneKey(), nil)
	if !isLoaded {
		return job.Load()
	} else if !found {
		r.schedule.RecheckAllQueues()
		r.stuck.RequestScan(stuck.Parked)
		return job.Finish()
	}
	kind := keys.Kind(cursor[0])
	prefix := r.records.MakePrefix(kind)
	query := partition.Query{RowLimit: record.SliceRows}
	query.Range = keys.Range{Start: slices.Concat(prefix, cursor[1:]), End: keys.MakePrefixEnd(prefix)}
	isObsolete := r.isListingEntryObsolete
	if kind == record.KindSchedule {
		query.End, isObsolete = r.records.MakeSchedulePrefix(record.PoolOfType+1), r.isScheduleEntryObsolete
	}
	var entries [][]byte
	isLoaded = r.records.TryScan(query, func(key, _ []byte) bool {
		entries = append(entries, bytes.Clone(key))
		return len(entries) < record.SliceRows
	})
	var batch partition.Batch
	for _, entry := range entries {
		mustDelete, hasRows := isObsolete(entry)
		if isLoaded = isLoaded && hasRows; mustDelete {
			batch.Delete(entry)
		}
	}
	switch {
	case !isLoaded:
		return job.Load()
	case len(entries) == record.SliceRows:
		batch.Put(r.makePruneKey(), keys.MakeSuccessor(entries[len(entries)-1])[len(prefix)-1:])
	case kind == record.KindListing:
		batch.Put(r.makePruneKey(), []byte{byte(record.KindSchedule), byte(record.PoolOfType)})
	default:
		batch.Delete(r.makePruneKey())
	}
	return job.Propose(batch)
}

func (r *Repairer) isListingEntryObsolete(key []byte) (isObsolete, isLoaded bool) {
	stored := r.records.ReadWorkflow(record.DecodeListingKey(key))
	return stored != nil && !stored.Control.IsStored(), stored != nil
}

func (r *Repairer) isScheduleEntryObsolete(key []byte) (isObsolete, isLoaded bool) {
	entry := record.DecodeEntry(key)
	stored, timerName := r.records.ReadWorkflow(entry.GetWorkflowKey()), string(entry.Rest)
	if stored == nil {
		return false, false
	}
	if timerName == "" {
		return stored.Control.WakeTime != entry.DueTime && stored.Control.RunWakeTime != entry.DueTime, true
	}
	_, found, isLoaded := r.records.TryGet(stored.MakeTimerKey(timerName), record.SummarizeMessage)
	return !found || timerName < stored.Control.GetFirstTimerName(), isLoaded
}
