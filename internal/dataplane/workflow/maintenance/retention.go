package maintenance

import (
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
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
	RetentionSliceEntries, RetentionSliceWorkflows, RetentionSliceLetters = 256, 32, 64
)

// Retention deletes the workflows whose retention has ended.
type Retention struct {
	records   *record.Partition
	instances *activation.LiveTable
	// scan also runs while it waits for its next pass.
	scan *job.Scan
	// cursor is the listing key at which the pass continues, or nil between two passes.
	cursor []byte
	// firstEndTime is the earliest end that the latest pass has passed, or that has happened since it began, or 0.
	firstEndTime id.Time
	nextPassAge  id.Time
}

// NewRetention returns the Retention of a primary.
func NewRetention(p Partition) *Retention {
	r := &Retention{records: p.Records, instances: p.Instances}
	r.scan = p.Jobs.NewScan(job.DeleteSpace, r.runSlice)
	return r
}

// getDuration returns 0 if workflows stay.
func (r *Retention) getDuration() id.Time {
	settings := r.records.GetTable().GetSettings()
	if settings.GetWorkflowRetention() == nil || settings.WorkflowsPaused {
		return 0
	}
	return max(clustertime.ConvertDuration(settings.WorkflowRetention.AsDuration()), 1)
}

// ScheduleFirstPass follows the start of the primary.
func (r *Retention) ScheduleFirstPass() {
	if duration := r.getDuration(); duration != 0 {
		maxDelay := min(duration/retentionScanCount, clustertime.ConvertDuration(maxRetentionStartDelay))
		lastHash := r.records.GetTable().GetLayout().GetRange(r.records.GetID().GetIndex()).Last
		delay := id.Time(float64(maxDelay) * (float64(lastHash) / math.MaxUint64))
		r.nextPassAge = r.records.GetAge() + delay
		r.ObserveEnd(1)
	}
}

// ObserveEnd arranges a pass for a workflow that has ended at endTime.
func (r *Retention) ObserveEnd(endTime id.Time) {
	if r.firstEndTime == 0 || endTime < r.firstEndTime {
		r.firstEndTime = endTime
	}
	if r.getDuration() != 0 {
		r.scan.Start()
	}
}

func (r *Retention) runSlice() job.Result {
	if r.cursor != nil {
		return r.continuePass()
	}
	clocks, duration := r.records.ReadClocks(), r.getDuration()
	switch remaining := max(r.firstEndTime+duration-clocks.GetDeletionTime(), r.nextPassAge-clocks.Age); {
	case r.firstEndTime == 0:
		return job.Finish()
	case !clocks.IsKnown:
		return job.Continue(schedule.TimePollInterval)
	case remaining > 0:
		return job.Continue(job.ComputeWait(remaining))
	}
	interval := max(duration/retentionScanCount, clustertime.ConvertDuration(job.PollInterval))
	r.firstEndTime, r.nextPassAge = 0, clocks.Age+min(interval, clustertime.ConvertDuration(maxRetentionScanInterval))
	r.cursor = r.records.MakePrefix(record.KindListing)
	return r.continuePass()
}

// endedWorkflow is a workflow whose retention has ended, or whose listing entry has no time.
type endedWorkflow struct {
	key     record.Key
	hasTime bool
	stored  *record.Workflow
	// letterKeys holds the keys of up to RetentionSliceLetters dead letters.
	letterKeys [][]byte
}

func (r *Retention) continuePass() job.Result {
	candidates, next, isLoaded := r.readSlice()
	if !isLoaded {
		return job.Load()
	}
	var batch partition.Batch
	var changed []*activation.Instance
	for _, candidate := range candidates {
		for _, key := range candidate.letterKeys {
			batch.Delete(key)
		}
		if !candidate.hasTime {
			candidate.stored.PutListing(&batch)
			continue
		}
		workflow := r.instances.LoadInstance(candidate.key)
		changed = append(changed, workflow)
		if remaining := workflow.Control; len(candidate.letterKeys) == RetentionSliceLetters && remaining.DeadLetterCount > RetentionSliceLetters {
			remaining.DeadLetterCount -= RetentionSliceLetters
			workflow.SaveControl(&batch, remaining)
			next = r.records.MakeListingKey(candidate.key)
			break
		}
		workflow.Reset(&batch)
	}
	r.cursor = next
	return job.Propose(batch).Then(func() {
		for _, workflow := range changed {
			workflow.Advance()
		}
	})
}

// readSlice also names the rows of activation.Instance.Reset, and schedules the entries that are not due.
func (r *Retention) readSlice() (candidates []endedWorkflow, next []byte, isLoaded bool) {
	query := partition.Query{
		Range: record.MakePrefixRange(r.records.MakePrefix(record.KindListing)), RowLimit: RetentionSliceEntries,
	}
	query.Start = r.cursor
	latestEndTime := r.records.ReadClock().GetDeletionTime() - r.getDuration()
	entryCount := 0
	isLoaded = r.records.TryScan(query, func(key, value []byte) bool {
		switch listed := record.DecodeListingValue(value); {
		case !(&record.Control{Status: listed.Status}).HasEnded():
		case listed.EndTime != 0 && listed.EndTime > latestEndTime:
			r.ObserveEnd(listed.EndTime)
		default:
			candidates = append(candidates, endedWorkflow{key: record.DecodeListingKey(key), hasTime: listed.EndTime != 0})
		}
		if entryCount++; entryCount == RetentionSliceEntries || len(candidates) == RetentionSliceWorkflows {
			next = keys.MakeSuccessor(key)
		}
		return next == nil
	})
	for index := range candidates {
		isLoaded = candidates[index].readRecords(r.records) && isLoaded
	}
	return candidates, next, isLoaded
}

func (w *endedWorkflow) readRecords(records *record.Partition) (isLoaded bool) {
	if w.stored = records.ReadWorkflow(w.key); w.stored == nil {
		return false
	}
	// After a discard, the listing can be wrong. Its entry is then written again.
	if w.hasTime = w.hasTime && w.stored.Control.HasEnded(); !w.hasTime {
		return true
	}
	hasTimers := w.stored.TryReadTimers()
	w.letterKeys, isLoaded = w.stored.ListDeadLetterKeys(RetentionSliceLetters)
	return isLoaded && hasTimers
}
