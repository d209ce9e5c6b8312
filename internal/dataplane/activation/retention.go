package activation

import (
	"bytes"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The listing entry of a workflow that has ended holds the time of its end, or of its latest dead letter. In a table with
// a retention, the primary scans the listing whenever the earliest of those times is due. A table without one pays for no
// index, and a retention that is set later applies to the workflows that have ended before.

const (
	// Two scans are at least the retention divided by retentionScanCount apart, or maxRetentionScanInterval.
	retentionScanCount       = 32
	maxRetentionScanInterval = 24 * time.Hour
	// maxRetentionStartDelay spreads the first scans of the primaries that one failover has started.
	maxRetentionStartDelay = 5 * time.Minute
	// Bounds on one slice of a scan: its listing entries, its deleted workflows, and the dead letters of each.
	retentionSliceEntries, retentionSliceWorkflows, retentionSliceLetters = 256, 32, 64
)

// retentionState is the plan of a primary's next scan.
type retentionState struct {
	// isActive is true while a scan runs or waits.
	isActive bool
	// firstEndTime is the earliest end that the latest scan has passed, or that has happened since it began, or 0.
	firstEndTime id.Time
	nextScanAge  id.Time
}

// getRetention returns 0 if workflows stay.
func getRetention(primary *primaryState) id.Time {
	settings := primary.GetTable().GetSettings()
	if settings.GetWorkflowRetention() == nil || settings.WorkflowsPaused {
		return 0
	}
	return max(convertDuration(settings.WorkflowRetention.AsDuration()), 1)
}

func (s *Service) startRetention(primary *primaryState) {
	if retention := getRetention(primary); retention != 0 {
		maxDelay := min(retention/retentionScanCount, convertDuration(maxRetentionStartDelay))
		delay := maxDelay * id.Time(primary.GetID().GetIndex()+1) / id.Time(primary.GetTable().PartitionCount)
		primary.retention.nextScanAge = primary.GetAge() + delay
		s.scheduleRetention(primary, 1)
	}
}

func (s *Service) scheduleRetention(primary *primaryState, endTime id.Time) {
	state := &primary.retention
	if state.firstEndTime == 0 || endTime < state.firstEndTime {
		state.firstEndTime = endTime
	}
	if !state.isActive && getRetention(primary) != 0 {
		state.isActive = true
		s.deferWork(primary, 0, func() { s.awaitRetention(primary) })
	}
}

// awaitRetention starts a scan when it is due.
func (s *Service) awaitRetention(primary *primaryState) {
	state, retention := &primary.retention, getRetention(primary)
	remaining := max(state.firstEndTime+retention-primary.ReadClock().ExpiryTime, state.nextScanAge-primary.GetAge())
	switch {
	case state.firstEndTime == 0:
		state.isActive = false
	case !primary.ReadClock().IsKnown:
		s.deferWork(primary, maxUncertainWait, func() { s.awaitRetention(primary) })
	case remaining > 0:
		s.deferWork(primary, computeWait(remaining), func() { s.awaitRetention(primary) })
	default:
		state.firstEndTime = 0
		state.nextScanAge = primary.GetAge() + min(max(retention/retentionScanCount, convertDuration(sweepInterval)), convertDuration(maxRetentionScanInterval))
		s.runRetentionSlice(primary, keys.AppendPartitionPrefix(nil, primary.GetRange(), kindListing))
	}
}

// endedWorkflow is a workflow whose retention has ended, or whose listing entry has no time.
type endedWorkflow struct {
	key     instanceKey
	hasTime bool
	control control
	// letterKeys holds the keys of up to retentionSliceLetters dead letters.
	letterKeys [][]byte
}

// runRetentionSlice continues the scan at the listing key start, which is nil after the last slice.
func (s *Service) runRetentionSlice(primary *primaryState, start []byte) {
	if start == nil {
		s.awaitRetention(primary)
		return
	}
	retry := func() { s.runRetentionSlice(primary, start) }
	if code, _ := primary.CheckDeleteCapacity(); code != wire.Code_CODE_OK {
		s.deferWork(primary, sweepInterval, retry)
		return
	}
	candidates, next, isLoaded := s.readRetentionSlice(primary, start)
	if !isLoaded {
		s.loadAndRetry(primary, retry)
		return
	}
	var batch partition.Batch
	var changed []*instance
	for _, candidate := range candidates {
		for _, key := range candidate.letterKeys {
			batch.Delete(key)
		}
		if !candidate.hasTime {
			s.putListing(primary, &batch, candidate.key, candidate.control)
			continue
		}
		workflow := s.loadInstance(primary, candidate.key)
		changed = append(changed, workflow)
		if remaining := workflow.control; len(candidate.letterKeys) == retentionSliceLetters && remaining.deadLetterCount > retentionSliceLetters {
			remaining.deadLetterCount -= retentionSliceLetters
			s.saveControl(workflow, &batch, remaining)
			next = makeListingKey(primary, candidate.key)
			break
		}
		s.resetWorkflow(workflow, &batch)
	}
	if start = next; len(batch) == 0 {
		s.deferWork(primary, 0, retry)
	} else {
		s.proposeSlice(primary, batch, retry)
	}
	for _, workflow := range changed {
		s.advanceWorkflow(workflow)
	}
}

// readRetentionSlice also names the rows of resetWorkflow, and schedules the entries that are not due.
func (s *Service) readRetentionSlice(primary *primaryState, start []byte) (candidates []endedWorkflow, next []byte, isLoaded bool) {
	prefix := keys.AppendPartitionPrefix(nil, primary.GetRange(), kindListing)
	query := partition.Query{Range: keys.Range{Start: start, End: keys.MakePrefixEnd(prefix)}, RowLimit: retentionSliceEntries}
	latestEndTime := primary.ReadClock().ExpiryTime - getRetention(primary)
	entryCount := 0
	isLoaded = primary.TryScan(query, func(key, value []byte) bool {
		listed := decodeListingValue(value)
		switch endTime := listed.endTime; {
		case !(&control{status: listed.status}).hasEnded():
		case endTime != 0 && endTime > latestEndTime:
			s.scheduleRetention(primary, endTime)
		default:
			workflowType, workflowID := splitName(key[len(prefix):])
			candidates = append(candidates, endedWorkflow{key: instanceKey{workflowType, string(workflowID)}, hasTime: endTime != 0})
		}
		if entryCount++; entryCount == retentionSliceEntries || len(candidates) == retentionSliceWorkflows {
			next = keys.MakeSuccessor(key)
		}
		return next == nil
	})
	for index := range candidates {
		isLoaded = s.readEndedWorkflow(primary, &candidates[index]) && isLoaded
	}
	return candidates, next, isLoaded
}

func (s *Service) readEndedWorkflow(primary *primaryState, candidate *endedWorkflow) (isLoaded bool) {
	stored := s.readStoredInstance(primary, candidate.key)
	if stored == nil {
		return false
	}
	// After a discard, the listing can be wrong. Its entry is then written again.
	candidate.control = stored.control
	if candidate.hasTime = candidate.hasTime && stored.control.hasEnded(); !candidate.hasTime {
		return true
	}
	isLoaded = s.tryReadTimers(stored)
	for _, remaining := range s.listRemainingRanges(stored, "") {
		if len(candidate.letterKeys) == retentionSliceLetters {
			break
		}
		query := partition.Query{Range: remaining.Range, RowLimit: retentionSliceLetters, Summarize: summarizeMessage}
		isLoaded = primary.TryScan(query, func(key, _ []byte) bool {
			candidate.letterKeys = append(candidate.letterKeys, bytes.Clone(key))
			return len(candidate.letterKeys) < retentionSliceLetters
		}) && isLoaded
	}
	return isLoaded
}
