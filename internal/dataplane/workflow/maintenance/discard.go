package maintenance

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The operator can delete any key range that all replicas have lost. It can hold a part of a workflow's records. The
// entry of a discard therefore also makes the control records agree with the records that remain, so no request finds a
// message without its control record. A discarded range has at most two workflow IDs with remaining records: those at
// its bounds.

// maxRepairBytes is the size of a discard's entry from which a workflow that only memory holds is lost with its records, as
// after a failover. The workflows with remaining records come first.
const maxRepairBytes = partition.MaxBatchBytes - 1<<20

// Repairer restores the invariants of a partition after a discard.
type Repairer struct {
	dispatcher *dispatch.Dispatcher
	records    *record.Partition
	schedule   *schedule.Schedule
	stuck      *stuck.Tracker
	outboxes   *outbox.Sender
	instances  *activation.LiveTable

	reindexing, pruning *job.Scan
}

// NewRepairer returns the Repairer of a primary.
func NewRepairer(p Partition) *Repairer {
	r := &Repairer{
		dispatcher: p.Dispatcher, records: p.Records, schedule: p.Schedule, stuck: p.Stuck, outboxes: p.Outboxes,
		instances: p.Instances,
	}
	r.reindexing, r.pruning = p.Jobs.NewScan(job.WriteSpace, r.reindexSlice), p.Jobs.NewScan(job.DeleteSpace, r.pruneSlice)
	return r
}

// StartScans continues the scans whose cursors are stored under record.MarkerOfRepair.
func (r *Repairer) StartScans() {
	r.reindexing.Start()
	r.pruning.Start()
}

// PrepareDiscard extends batch, which deletes discarded and must be the next one that the primary proposes. It returns
// the batch's completion. It reads no key of lost, which contains discarded. After a miss it has changed nothing.
func (r *Repairer) PrepareDiscard(
	discarded, lost keys.RangeSet, batch *partition.Batch,
) (_ partition.Completion, isLoaded bool) {
	workflows, isLoaded := r.findDiscardedWorkflows(discarded, lost)
	if !isLoaded {
		return nil, false
	}
	var completions []partition.Completion
	for _, workflow := range workflows {
		var done partition.Completion
		if workflow.hasRecords || len(*batch) < maxRepairBytes {
			done = r.repairWorkflow(batch, workflow, discarded)
		} else if loaded := r.instances.FindInstance(workflow.key); loaded != nil {
			done = loaded.AbandonRecords()
		}
		if done != nil {
			completions = append(completions, done)
		}
	}
	batch.Put(r.makePruneKey(), []byte{byte(record.KindListing)})
	isAffected := func(kind keys.Kind) bool {
		_, hasOverlap := discarded.FindOverlap(record.MakePrefixRange(r.records.MakePrefix(kind)))
		return hasOverlap
	}
	if isAffected(record.KindNumberLimit) {
		r.instances.RestoreNumberLimit(batch)
	}
	if counters := &r.records.Counters; counters.EffectCount > 0 && r.records.GetClusterVersion() >= id.ClusterVersion5 {
		counters.EffectExcess = record.ExcessOfDiscard
		r.records.SaveEffectCount(batch)
	}
	needsReindex := isAffected(record.KindSchedule) || isAffected(record.KindListing)
	if needsReindex {
		batch.Put(r.makeReindexKey(), r.records.GetScanStart())
	}
	return func(succeeded bool) {
		if !succeeded {
			return
		}
		r.outboxes.InvalidateDeliveries(discarded)
		for _, done := range completions {
			done(true)
		}
		if needsReindex {
			r.stuck.RequestScan(stuck.Parked)
		}
		r.schedule.LoadQueues()
		r.outboxes.AuditEffects()
	}, true
}

// discardedWorkflow describes a workflow that may lose records in a discard.
type discardedWorkflow struct {
	key record.Key
	// storedControl is nil unless the control record remains.
	storedControl []byte
	// isListedResident means that a connected worker has the ID in WorkflowType.resident_ids.
	isListedResident bool
	// listing is the zero value unless the listing entry remains.
	listing record.ListingValue
	// The other fields describe the remaining records. copiedLetterCount counts those of record.KindDeadLetter.
	hasRecords        bool
	hasState          bool
	inboxSequences    []uint64
	replySequences    []uint64
	timerNames        []string
	copiedLetterCount uint64
}

// discardScan collects the workflows of one discard.
type discardScan struct {
	records *record.Partition
	// lost contains discarded, and the ranges that later entries of the same command discard.
	discarded, lost keys.RangeSet
	workflows       []*discardedWorkflow
	workflowsByKey  map[record.Key]*discardedWorkflow
}

// countedKinds holds record.KindControl, and the kinds that a record.Control describes.
var countedKinds = [...]keys.Kind{record.KindControl, record.KindInbox, record.KindTimer, record.KindState, record.KindDeadLetter}

func (d *discardScan) addWorkflow(key record.Key) *discardedWorkflow {
	if d.workflowsByKey[key] == nil {
		d.workflowsByKey[key] = &discardedWorkflow{key: key}
		d.workflows = append(d.workflows, d.workflowsByKey[key])
	}
	return d.workflowsByKey[key]
}

// findDiscardedWorkflows returns the affected workflows that have remaining records, are in memory, or are listed
// residents.
func (r *Repairer) findDiscardedWorkflows(discarded, lost keys.RangeSet) (_ []*discardedWorkflow, isLoaded bool) {
	scan := &discardScan{records: r.records, discarded: discarded, lost: lost, workflowsByKey: map[record.Key]*discardedWorkflow{}}
	isLoaded = true
	for _, workflowID := range scan.listBoundaryIDs() {
		isLoaded = scan.readRemainingRecords(workflowID) && isLoaded
	}
	for workflow := range r.instances.IterateInstances() {
		scan.addWorkflow(workflow.Key)
	}
	for _, key := range r.dispatcher.ListResidents(r.records.GetTable().GetName()) {
		scan.addWorkflow(key).isListedResident = true
	}
	workflows := slices.DeleteFunc(scan.workflows, func(candidate *discardedWorkflow) bool {
		return !slices.ContainsFunc(countedKinds[:], func(kind keys.Kind) bool {
			return len(discarded.ListOverlapping(record.MakePrefixRange(r.records.MakeKey(candidate.key, kind)))) > 0
		})
	})
	for _, workflow := range workflows {
		if key := r.records.MakeListingKey(workflow.key); r.instances.FindInstance(workflow.key) == nil && !lost.Contains(key) {
			value, found, hasListing := r.records.TryGet(key, nil)
			if isLoaded = isLoaded && hasListing; found {
				workflow.listing = record.DecodeListingValue(value)
			}
		}
	}
	return workflows, isLoaded
}

// listBoundaryIDs returns the partition keys whose records a bound of a discarded range can divide.
func (d *discardScan) listBoundaryIDs() (workflowIDs []string) {
	for _, keyRange := range d.discarded {
		for _, bound := range [...][]byte{keyRange.Start, keyRange.End} {
			if workflowID, found := keys.FindPartitionKey(bound); found {
				workflowIDs = append(workflowIDs, workflowID)
			}
		}
	}
	return slices.Compact(workflowIDs)
}

func (d *discardScan) readRemainingRecords(workflowID string) (isLoaded bool) {
	isLoaded = true
	for _, kind := range countedKinds {
		prefix := d.records.MakeIDPrefix(workflowID, kind)
		var query partition.Query
		if kind == record.KindState {
			query.Summarize = record.SummarizeState
		} else if kind != record.KindControl {
			query.Summarize = record.SummarizeMessage
		}
		for _, query.Range = range (keys.RangeSet{record.MakePrefixRange(prefix)}).Subtract(d.lost) {
			isLoaded = d.records.TryScan(query, func(key, value []byte) bool {
				workflowType, suffix := record.SplitName(key[len(prefix):])
				d.addWorkflow(record.Key{Type: workflowType, ID: workflowID}).addRecord(kind, suffix, value)
				return true
			}) && isLoaded
		}
	}
	return isLoaded
}

func (w *discardedWorkflow) addRecord(kind keys.Kind, suffix, value []byte) {
	w.hasRecords = true
	switch kind {
	case record.KindControl:
		w.storedControl = bytes.Clone(value)
	case record.KindInbox:
		w.inboxSequences = append(w.inboxSequences, binary.BigEndian.Uint64(suffix))
		message := &wire.StoredMessage{}
		if record.DecodeRecord(value, message); message.Reply != nil {
			w.replySequences = append(w.replySequences, binary.BigEndian.Uint64(suffix))
		}
	case record.KindTimer:
		w.timerNames = append(w.timerNames, string(suffix))
	case record.KindState:
		w.hasState = true
	default:
		w.copiedLetterCount++
	}
}

// deriveControl replaces a lost control record, except for its counts. Only that record tells a pending message from a
// dead letter, which must never run, so all remaining messages become dead letters.
func (w *discardedWorkflow) deriveControl(version uint64) record.Control {
	derived := record.Control{Status: w.listing.Status}
	if !derived.HasEnded() {
		derived = record.Control{Status: record.StatusRunning, Resident: w.isListedResident, MayBeResident: w.hasState}
	}
	if count := len(w.inboxSequences); count > 0 {
		derived.InboxBase = w.inboxSequences[count-1] + 1
	}
	derived.DeadLetterVersion = version
	return derived
}

// recountRecords sets the counts of next to those of the remaining records.
func (w *discardedWorkflow) recountRecords(next *record.Control) {
	letterCount, _ := slices.BinarySearch(w.inboxSequences, next.InboxBase)
	next.HasState, next.DeadLetterCount = w.hasState, w.copiedLetterCount+uint64(letterCount)
	deadReplyCount, _ := slices.BinarySearch(w.replySequences, next.InboxBase)
	next.TimerCount, next.RequestCount, next.ReplyCount = 0, 0, uint32(len(w.replySequences)-deadReplyCount)
	next.MinTimerTime = 0
	// The inbox skips the later gaps when it reaches them.
	if index, _ := slices.BinarySearch(w.inboxSequences, next.InboxBase+next.InboxHead); index < len(w.inboxSequences) {
		next.InboxHead = min(w.inboxSequences[index]-next.InboxBase, next.InboxTail)
	} else {
		next.InboxHead = next.InboxTail
	}
	for _, name := range w.timerNames {
		if name < next.GetFirstTimerName() {
			next.DeadLetterCount++
		} else {
			next.AddTimer(name)
		}
	}
}

// repairWorkflow appends the workflow's new control record to batch. It returns a completion for batch, or nil.
func (r *Repairer) repairWorkflow(
	batch *partition.Batch, repaired *discardedWorkflow, discarded keys.RangeSet,
) (done partition.Completion) {
	isControlDiscarded := discarded.Contains(r.records.MakeKey(repaired.key, record.KindControl))
	stored := &record.Workflow{
		Partition: r.records, Key: repaired.key, Control: record.DecodeControl(repaired.storedControl),
	}
	next, saveControl := stored.Control, stored.SaveControl
	if loaded := r.instances.FindInstance(repaired.key); loaded != nil {
		repaired.hasState, done = loaded.PrepareDiscard(batch, repaired.hasState)
		stored, next, saveControl = &loaded.Workflow, loaded.Control, loaded.SaveControl
	} else if isControlDiscarded {
		next = repaired.deriveControl(r.records.GetNextVersion())
	}
	repaired.recountRecords(&next)
	saveControl(batch, next)
	if isControlDiscarded {
		stored.WriteControl(batch, record.InitialControl)
	}
	return done
}
