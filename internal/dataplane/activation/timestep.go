package activation

import (
	"bytes"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A timer is indexed by the cluster's time, and also stores the age at which its delay ends. That age keeps the delay
// when the time from which the timer was computed turns out to be wrong:
//
//   - After a long outage the time is behind until the manager accepts the gap. A timer that was set meanwhile comes due
//     with that step, and is postponed.
//   - After a step back, the timers that were set while the time was ahead are late. A sweep advances them.
//
// The age is a lower bound of the elapsed time, so neither makes a timer early.

const (
	// offsetTolerance is the change of the time offset that is neither recorded nor swept.
	offsetTolerance = id.Time(2 * time.Second / time.Microsecond)
	// sweepSliceEntries bounds the schedule entries, and so the timer payloads, of one slice of a sweep.
	sweepSliceEntries = 16
)

// timeReading holds simultaneous readings of a primary's clocks.
type timeReading struct{ time, age, uncertainty id.Time }

func readClocks(primary *primaryState) timeReading {
	return timeReading{time: primary.GetTime(), age: primary.GetAge(), uncertainty: primary.GetTimeUncertainty()}
}

// protectDelay records the delay of a timer whose due time was computed from the reading.
func (r timeReading) protectDelay(timer *wire.StoredMessage, dueTime id.Time) {
	if timer.Relative || r.uncertainty > 0 && dueTime > r.time {
		timer.MinAge = int64(r.age + dueTime - r.time)
	}
	if r.uncertainty > 0 && dueTime > r.time {
		timer.LatestTime = int64(dueTime + r.uncertainty)
	}
}

// computeRemainingDelay returns a positive duration for a due timer that must not run yet. The age omits the downtime
// of a cold start, so LatestTime bounds the postponement.
func computeRemainingDelay(primary *primaryState, timer *wire.StoredMessage) id.Time {
	if timer.LatestTime == 0 {
		return 0
	}
	return min(id.Time(timer.MinAge)-primary.GetAge(), id.Time(timer.LatestTime)-primary.GetTime())
}

// moveTimer makes a stored timer due after delay. It proposes its own batch, because its caller may be filling the scratch batch.
func (s *Service) moveTimer(workflow *instance, name string, timer *wire.StoredMessage, delay id.Time) {
	primary := workflow.primary
	previous := dueTimer{id.Time(timer.Time), name}
	recordTimeOffset(primary)
	if timer.Cause == nil && usesCauses(primary) {
		timer.Cause = s.deriveLegacyTimerCause(workflow, previous)
	}
	timer.Time = int64(primary.GetTime() + delay)
	var batch partition.Batch
	unchanged := workflow.control
	s.removeTimer(workflow, &batch, &unchanged, previous)
	s.storeTimer(workflow, &batch, &unchanged, name, timer)
	primary.Propose(batch, nil)
}

// timerSweep finds out when the cluster's time has stepped back. A time offset is the cluster's time minus the age.
type timerSweep struct {
	// highestOffset is the highest time offset from which a stored timer may have been computed. It starts at 0,
	// because the age continues the time of release 0.1.0.
	highestOffset id.Time
	// While isRunning is true, the stored value remains the one that started the sweep, so a new primary repeats it.
	isRunning bool
}

func getTimeOffset(primary *primaryState) id.Time { return primary.GetTime() - primary.GetAge() }

func saveTimeOffset(primary *primaryState) {
	var batch partition.Batch
	writeCounter(primary, &batch, kindTimeOffset, uint64(primary.sweep.highestOffset))
	primary.Propose(batch, nil)
}

// recordTimeOffset precedes each use of the time for a timer. It may propose a batch.
func recordTimeOffset(primary *primaryState) {
	offset := getTimeOffset(primary)
	if offset <= primary.sweep.highestOffset+offsetTolerance || !usesCauses(primary) {
		return
	}
	primary.sweep.highestOffset = offset
	if !primary.sweep.isRunning {
		saveTimeOffset(primary)
	}
}

// startSweepAfterStepBack does nothing at cluster version 1, where a primary of release 0.1.0 may take over.
func (s *Service) startSweepAfterStepBack(primary *primaryState) {
	offset := getTimeOffset(primary)
	if offset >= primary.sweep.highestOffset-offsetTolerance || primary.sweep.isRunning || primary.GetTimeUncertainty() > 0 || !usesCauses(primary) {
		return
	}
	primary.sweep = timerSweep{highestOffset: offset, isRunning: true}
	prefix := append(keys.AppendPartitionPrefix(nil, primary.GetRange(), kindSchedule), byte(poolOfType))
	s.deferWork(primary, 0, func() { s.sweepTimers(primary, prefix, prefix) })
}

// sweptTimer is a timer in one slice of a sweep.
type sweptTimer struct {
	workflow instanceKey
	name     string
}

func (p *primaryState) isTimerRunning(timer sweptTimer) bool {
	workflow := p.instances[timer.workflow]
	return workflow != nil && workflow.step != nil && workflow.step.timer.name == timer.name
}

// sweepTimers handles one slice of the schedule entries that have prefix, from start on.
func (s *Service) sweepTimers(primary *primaryState, prefix, start []byte) {
	retry := func() { s.sweepTimers(primary, prefix, start) }
	if code, _ := primary.CheckCapacity(); code != wire.Code_CODE_OK {
		s.deferWork(primary, sweepInterval, retry)
		return
	}
	timers, next, isLoaded := s.readSweepSlice(primary, prefix, start)
	if !isLoaded {
		s.loadAndRetry(primary, retry)
		return
	}
	if slices.ContainsFunc(timers, primary.isTimerRunning) {
		// The step holds the timer's due time. If it fails, the timer has to move too.
		s.deferWork(primary, sweepInterval, retry)
		return
	}
	for _, timer := range timers {
		workflow := s.loadInstance(primary, timer.workflow)
		s.advanceLateTimer(workflow, timer.name)
		if workflow.idleLink.owner == nil {
			s.retainInstance(workflow)
		}
	}
	if next != nil {
		s.deferWork(primary, 0, func() { s.sweepTimers(primary, prefix, next) })
		return
	}
	primary.sweep.isRunning = false
	saveTimeOffset(primary)
}

// readSweepSlice also names the rows of its timers and their workflows. next is nil after the last slice.
func (s *Service) readSweepSlice(primary *primaryState, prefix, start []byte) (timers []sweptTimer, next []byte, isLoaded bool) {
	query := partition.Query{Range: keys.Range{Start: start, End: keys.MakePrefixEnd(prefix)}, RowLimit: sweepSliceEntries + 1}
	entryCount := 0
	isLoaded = primary.TryScan(query, func(entry, _ []byte) bool {
		if entryCount == sweepSliceEntries {
			next = bytes.Clone(entry)
			return false
		}
		entryCount++
		workflowType, rest := splitName(entry[len(prefix):])
		if workflowID, name := splitID(rest[dueTimeBytes:]); len(name) > 0 {
			timers = append(timers, sweptTimer{instanceKey{workflowType, workflowID}, string(name)})
		}
		return true
	})
	for _, timer := range timers {
		isLoaded = s.requireInstanceRows(primary, timer.workflow) && isLoaded
		isLoaded = requireRow(primary, append(s.makeKey(primary, timer.workflow, kindTimer), timer.name...), nil) && isLoaded
	}
	return timers, next, isLoaded
}

// advanceLateTimer makes a timer that is not running due at the end of its delay, if that is earlier than its due time.
func (s *Service) advanceLateTimer(workflow *instance, name string) {
	timer, isLoaded := readMessage(workflow.primary, s.makeTimerKey(workflow, name), nil)
	partition.AssertLoaded(isLoaded)
	if timer == nil {
		// The operator has discarded the timer's record.
		return
	}
	if timer.Cause == nil && timer.MinAge == 0 {
		// Release 0.1.0 does not tell delays from times. It would run the timer at this age, and so does this release.
		timer.Relative = true
		timer.MinAge = timer.Time
	}
	if delay, isLate := findLateDelay(workflow.primary, timer); isLate {
		protectAdvancedTimer(timer)
		s.moveTimer(workflow, name, timer, delay)
	}
}

// advanceNewTimer corrects a timer from a step that began before a step back, whose sweep may have ended since.
func advanceNewTimer(primary *primaryState, timer *wire.StoredMessage) {
	if delay, isLate := findLateDelay(primary, timer); isLate {
		protectAdvancedTimer(timer)
		timer.Time = int64(primary.GetTime() + delay)
	}
}

// findLateDelay returns the rest of a timer's delay, and whether that ends well before the timer's due time.
func findLateDelay(primary *primaryState, timer *wire.StoredMessage) (delay id.Time, isLate bool) {
	if !timer.Relative {
		return 0, false
	}
	delay = max(id.Time(timer.MinAge)-primary.GetAge(), 0)
	return delay, primary.GetTime()+delay < id.Time(timer.Time)-offsetTolerance
}

// protectAdvancedTimer allows for a step back that is itself wrong. The step that corrects it must not make the timer early.
func protectAdvancedTimer(timer *wire.StoredMessage) {
	timer.LatestTime = max(timer.LatestTime, timer.Time)
}
