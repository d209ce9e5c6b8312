package activation

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

// SweepSliceEntries bounds the schedule entries, and so the timer payloads, of one slice of a sweep.
const SweepSliceEntries = 16

// timerSweep finds out when the date has stepped back, and advances the delays whose index is then late. While it runs, the
// stored record.TimeOffset remains the one that started it, so a new primary repeats it.
type timerSweep struct {
	table  *LiveTable
	scan   *job.Scan
	cursor []byte
}

func newTimerSweep(table *LiveTable) *timerSweep {
	s := &timerSweep{table: table}
	s.scan = table.jobs.NewScan(job.WriteSpace, s.runSlice)
	return s
}

// recordTimeOffset precedes each use of the time for a timer, and returns the readings. It may propose a batch.
func (s *timerSweep) recordTimeOffset() record.Clocks {
	records := s.table.records
	clocks := records.ReadClocks()
	current, highest := records.MeasureTimeOffset(&clocks), &records.Counters.TimeOffset
	hasRisen := current.Offset > highest.Offset+record.OffsetTolerance || current.StepTotal > highest.StepTotal
	if !hasRisen || !clocks.IsKnown {
		return clocks
	}
	highest.Offset, highest.StepTotal = max(highest.Offset, current.Offset), max(highest.StepTotal, current.StepTotal)
	if !s.scan.IsRunning() {
		records.SaveTimeOffset()
	}
	return clocks
}

func (s *timerSweep) startAfterStepBack() {
	records := s.table.records
	clocks := records.ReadClocks()
	current, highest := records.MeasureTimeOffset(&clocks), &records.Counters.TimeOffset
	decrease := max(highest.Offset-current.Offset, highest.StepTotal-current.StepTotal)
	if decrease <= record.OffsetTolerance/2 || s.scan.IsRunning() || !clocks.IsKnown {
		return
	}
	if *highest = current; decrease <= record.OffsetTolerance {
		// The age follows an uncorrected oscillator, whose drift must not add up to a step.
		records.SaveTimeOffset()
		return
	}
	s.cursor = records.MakeSchedulePrefix(record.PoolOfType)
	s.scan.Start()
}

func (s *timerSweep) runSlice() job.Result {
	if !s.table.records.ReadClock().IsKnown {
		return job.Continue(job.PollInterval)
	}
	entries, next, isLoaded := s.readSlice()
	if !isLoaded {
		return job.Load()
	}
	for _, entry := range entries {
		workflow := s.table.LoadInstance(entry.GetWorkflowKey())
		advanceLateTimer(workflow, string(entry.Rest))
		workflow.EndInspection()
	}
	if s.cursor = next; next != nil {
		return job.Continue(0)
	}
	return job.Finish().Then(s.table.records.SaveTimeOffset)
}

// readSlice returns the entries of timers, and names the rows of those and their workflows. next is nil after the last
// slice.
func (s *timerSweep) readSlice() (entries []record.Entry, next []byte, isLoaded bool) {
	records := s.table.records
	query := partition.Query{RowLimit: SweepSliceEntries + 1}
	query.Range = keys.Range{Start: s.cursor, End: records.MakeSchedulePrefix(record.PoolOfType + 1)}
	entryCount := 0
	isLoaded = records.TryScan(query, func(key, _ []byte) bool {
		if entryCount++; entryCount > SweepSliceEntries {
			next = bytes.Clone(key)
		} else if entry := record.DecodeEntry(bytes.Clone(key)); len(entry.Rest) > 0 {
			entries = append(entries, entry)
		}
		return next == nil
	})
	for _, entry := range entries {
		isLoaded = records.TryReadWorkflow(entry.GetWorkflowKey()) && isLoaded
		isLoaded = records.TryReadRow(append(records.MakeKey(entry.GetWorkflowKey(), record.KindTimer), entry.Rest...), nil) && isLoaded
	}
	return entries, next, isLoaded
}

// advanceLateTimer makes a timer due at the end of its delay, if that is earlier than its due time.
func advanceLateTimer(workflow *Instance, name string) {
	timer, isLoaded := workflow.Partition.ReadMessage(workflow.MakeTimerKey(name), nil)
	partition.AssertLoaded(isLoaded)
	if timer == nil {
		return // The operator has discarded the timer's record.
	}
	if indexTime, isLate := workflow.Partition.ReadClocks().FindEarlierIndex(timer); isLate {
		workflow.timers.moveTimer(name, timer, indexTime)
	}
}
