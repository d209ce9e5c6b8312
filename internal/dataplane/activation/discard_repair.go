package activation

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// The entry of a discard also makes the control records agree with the records that remain, so no request finds a message
// without its control record. A discarded range has at most two workflow IDs with remaining records: those at its bounds.

// discardedWorkflow describes a workflow that may lose records in a discard.
type discardedWorkflow struct {
	key instanceKey
	// storedControl is nil unless the control record remains.
	storedControl []byte
	// isListedResident means that a connected worker has the ID in WorkflowType.resident_ids.
	isListedResident bool
	// listing is the zero value unless the listing entry remains.
	listing listingValue
	// The other fields describe the remaining records. copiedLetterCount counts those of kindDeadLetter.
	hasState          bool
	inboxSequences    []uint64
	timerNames        []string
	copiedLetterCount uint64
}

// discardScan collects the workflows of one discard.
type discardScan struct {
	primary *primaryState
	// lost contains discarded, and the ranges that later entries of the same command discard.
	discarded, lost keys.RangeSet
	workflows       []*discardedWorkflow
	workflowsByKey  map[instanceKey]*discardedWorkflow
}

// countedKinds holds kindControl, and the kinds that a control struct describes.
var countedKinds = [...]keys.Kind{kindControl, kindInbox, kindTimer, kindState, kindDeadLetter}

func makePrefixRange(prefix []byte) keys.Range {
	return keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)}
}

func (d *discardScan) addWorkflow(key instanceKey) *discardedWorkflow {
	if d.workflowsByKey[key] == nil {
		d.workflowsByKey[key] = &discardedWorkflow{key: key}
		d.workflows = append(d.workflows, d.workflowsByKey[key])
	}
	return d.workflowsByKey[key]
}

// findDiscardedWorkflows returns the affected workflows that have remaining records, are in memory, or are listed residents.
func (s *Service) findDiscardedWorkflows(primary *primaryState, discarded, lost keys.RangeSet) (_ []*discardedWorkflow, isLoaded bool) {
	scan := &discardScan{primary: primary, discarded: discarded, lost: lost, workflowsByKey: map[instanceKey]*discardedWorkflow{}}
	isLoaded = true
	for _, workflowID := range scan.listBoundaryIDs() {
		isLoaded = scan.readRemainingRecords(workflowID) && isLoaded
	}
	for workflow := range primary.instanceList.iterateValues() {
		scan.addWorkflow(workflow.key)
	}
	for connected := range s.workerList.iterateValues() {
		scan.addListedResidents(connected)
	}
	workflows := slices.DeleteFunc(scan.workflows, func(candidate *discardedWorkflow) bool {
		return !slices.ContainsFunc(countedKinds[:], func(kind keys.Kind) bool {
			return len(discarded.ListOverlapping(makePrefixRange(s.makeKey(primary, candidate.key, kind)))) > 0
		})
	})
	for _, workflow := range workflows {
		if key := makeListingKey(primary, workflow.key); primary.instances[workflow.key] == nil && !lost.Contains(key) {
			value, found, hasListing := primary.TryGet(key, nil)
			if isLoaded = isLoaded && hasListing; found {
				workflow.listing = decodeListingValue(value)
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
		prefix := keys.AppendKeyPrefix(nil, d.primary.GetID().GetTable(), workflowID, kind)
		var query partition.Query
		if kind == kindState {
			query.Summarize = summarizeState
		} else if kind != kindControl {
			query.Summarize = summarizeMessage
		}
		for _, query.Range = range (keys.RangeSet{makePrefixRange(prefix)}).Subtract(d.lost) {
			isLoaded = d.primary.TryScan(query, func(key, value []byte) bool {
				workflowType, suffix := splitName(key[len(prefix):])
				d.addWorkflow(instanceKey{workflowType, workflowID}).addRecord(kind, suffix, value)
				return true
			}) && isLoaded
		}
	}
	return isLoaded
}

func (d *discardScan) addListedResidents(connected *worker) {
	for _, definition := range connected.registration.Types {
		if routing.ResolveTableName(definition.ResidentTable) == d.primary.GetTable().GetName() {
			for _, workflowID := range definition.ResidentIds {
				d.addWorkflow(instanceKey{definition.Name, workflowID}).isListedResident = true
			}
		}
	}
}

func (w *discardedWorkflow) addRecord(kind keys.Kind, suffix, value []byte) {
	switch kind {
	case kindControl:
		w.storedControl = bytes.Clone(value)
	case kindInbox:
		w.inboxSequences = append(w.inboxSequences, binary.BigEndian.Uint64(suffix))
	case kindTimer:
		w.timerNames = append(w.timerNames, string(suffix))
	case kindState:
		w.hasState = true
	default:
		w.copiedLetterCount++
	}
}

// deriveControl replaces a lost control record, except for its counts. Only that record tells a pending message from a
// dead letter, which must never run, so all remaining messages become dead letters.
func (w *discardedWorkflow) deriveControl(version uint64) control {
	derived := control{status: w.listing.status}
	if !derived.hasEnded() {
		derived = control{status: statusRunning, resident: w.isListedResident, mayBeResident: w.hasState}
	}
	if count := len(w.inboxSequences); count > 0 {
		derived.inboxBase = w.inboxSequences[count-1] + 1
	}
	derived.deadLetterVersion = version
	return derived
}

// recountRecords sets the counts of next to those of the remaining records.
func (w *discardedWorkflow) recountRecords(next *control) {
	letterCount, _ := slices.BinarySearch(w.inboxSequences, next.inboxBase)
	next.hasState, next.timerCount, next.deadLetterCount = w.hasState, 0, w.copiedLetterCount+uint64(letterCount)
	// skipDiscardedMessage handles the later gaps.
	if index, _ := slices.BinarySearch(w.inboxSequences, next.inboxBase+next.inboxHead); index < len(w.inboxSequences) {
		next.inboxHead = min(w.inboxSequences[index]-next.inboxBase, next.inboxTail)
	} else {
		next.inboxHead = next.inboxTail
	}
	for _, name := range w.timerNames {
		if name < next.getFirstTimerName() {
			next.deadLetterCount++
		} else {
			next.timerCount++
		}
	}
}

// repairWorkflow appends the workflow's new control record to batch. It returns a completion for batch, or nil.
func (s *Service) repairWorkflow(primary *primaryState, batch *partition.Batch, repaired *discardedWorkflow, discarded keys.RangeSet) (done partition.Completion) {
	isControlDiscarded := discarded.Contains(s.makeKey(primary, repaired.key, kindControl))
	workflow := primary.instances[repaired.key]
	var next control
	if workflow != nil {
		s.fenceActivation(workflow, ReasonEnded)
		workflow.idleLink.unlinkEntry()
		if !workflow.isSuspended {
			done = s.suspendInstance(workflow)
		}
		if workflow.isStateCached && !repaired.hasState {
			s.writeState(workflow, batch, workflow.cachedState)
			repaired.hasState = true
		}
		next = workflow.control
	} else {
		workflow = &instance{primary: primary, key: repaired.key, pool: &pool{poolID: poolID{key: poolKey{poolOfType, repaired.key.workflowType}}}}
		workflow.control = decodeControl(repaired.storedControl)
		if next = workflow.control; isControlDiscarded {
			next = repaired.deriveControl(primary.GetNextVersion())
		}
	}
	repaired.recountRecords(&next)
	s.saveControl(workflow, batch, next)
	if isControlDiscarded {
		s.writeControl(workflow, batch, initialControl)
	}
	return done
}

// resolveResidency replaces control.mayBeResident by what the workers of the workflow's type have registered.
func (s *Service) resolveResidency(workflow *instance) {
	next := workflow.control
	if workflow.pool.lacksWorker() {
		s.scheduleEntry(workflow.primary, workflow.pool.key, makeWorkflowEntry(workflow, next.wakeTime, ""))
		return
	}
	next.resident, next.mayBeResident = !workflow.pool.lacksRunFunction(), false
	batch := s.beginBatch()
	s.saveControl(workflow, batch, next)
	proposeBatch(workflow.primary, batch, nil)
}
