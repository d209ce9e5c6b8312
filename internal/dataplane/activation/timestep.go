package activation

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A timer is indexed by the cluster's time, which may turn out to be wrong, and also stores what it waits for: its date,
// or the age at which its delay ends. The index only tells when to compare those with the clocks.
//
//   - After a long outage the cluster's time lags the present time until the manager accepts the gap. A timer that is set
//     meanwhile is indexed that much earlier, so it is punctual while earlier timers wait.
//   - A step forward makes timers due in the index. It counts for a delay only if it is an outage that began after the delay
//     was set. The other delays, and the dates that have not come, are indexed again.
//   - After a step back, the delays that were set while the time was ahead are late. A sweep advances them.
//
// The age is a lower bound of the elapsed time, so none of this makes a timer early.

const (
	// offsetTolerance is the change of the time offset that is neither recorded nor swept.
	offsetTolerance = id.Time(2 * time.Second / time.Microsecond)
	// sweepSliceEntries bounds the schedule entries, and so the timer payloads, of one slice of a sweep.
	sweepSliceEntries = 16
	// dateMarker is the MinAge of a timer whose date is in LatestTime. The release of format 2 also waits for that date.
	dateMarker = math.MaxInt64
)

// timeReading holds simultaneous readings of a primary's clocks.
type timeReading struct{ time, presentTime, age, uncertainty, stepTotal id.Time }

func readClocks(primary *primaryState) timeReading {
	return timeReading{
		time: primary.GetTime(), presentTime: primary.GetPresentTime(), age: primary.GetAge(),
		uncertainty: primary.GetTimeUncertainty(), stepTotal: primary.GetStepTotal(),
	}
}

// setDelay makes a new timer due at delay after the reading.
func (r timeReading) setDelay(primary *primaryState, timer *wire.StoredMessage, delay id.Time) {
	timer.Relative = true
	timer.Time = int64(r.time + delay)
	timer.MinAge = int64(r.age + delay)
	uncertainty := r.uncertainty
	if step := getTimeOffset(primary) - (r.time - r.age); step > offsetTolerance {
		uncertainty = max(uncertainty, step)
	}
	if uncertainty > 0 && delay > 0 {
		timer.LatestTime = timer.Time + int64(uncertainty)
	}
	timer.TimeWithoutSteps = max(timer.Time, timer.LatestTime) - int64(r.stepTotal)
	// The step may have begun before a step back, whose sweep may have ended since.
	if remaining, isLate := findLateDelay(primary, timer); isLate {
		protectAdvancedTimer(timer)
		timer.Time = int64(primary.GetTime() + remaining)
	}
}

// setDate makes a new timer due at date. A date in the past is indexed at the time of the reading, so that the timer
// overtakes no earlier message.
func (r timeReading) setDate(primary *primaryState, timer *wire.StoredMessage, date id.Time) {
	earliest := min(r.time, primary.GetTime())
	timer.Time = int64(max(date-(primary.GetPresentTime()-primary.GetTime()), earliest))
	if id.Time(timer.Time) != date {
		timer.MinAge = dateMarker
		timer.LatestTime = int64(date)
	}
}

// isLegacyTimer reports whether timer has the format of release 0.1.0, which does not tell delays from dates.
func isLegacyTimer(timer *wire.StoredMessage) bool { return timer.Cause == nil && timer.MinAge == 0 }

// findDate returns false for a timer that has a delay or counts as having one.
func findDate(timer *wire.StoredMessage) (date id.Time, isDate bool) {
	if timer.MinAge == dateMarker {
		return id.Time(timer.LatestTime), true
	}
	return id.Time(timer.Time), !timer.Relative && !isLegacyTimer(timer)
}

// computeRemainingDelay returns a positive duration for a timer that must not run yet although its index is due. The age
// omits the downtime of a cold start, so findLatestTime bounds the postponement of a delay.
func computeRemainingDelay(primary *primaryState, timer *wire.StoredMessage) id.Time {
	if date, isDate := findDate(timer); isDate {
		return date - (primary.GetPresentTime() - primary.GetUnconfirmedGap())
	}
	return min(id.Time(timer.MinAge)-primary.GetAge(), findLatestTime(primary, timer)-primary.GetTime())
}

// findLatestTime returns the cluster's time by which a delay has certainly ended, or 0 if that is its index.
func findLatestTime(primary *primaryState, timer *wire.StoredMessage) id.Time {
	latest := id.Time(timer.LatestTime)
	if total := primary.GetStepTotal(); timer.TimeWithoutSteps != 0 && total != 0 {
		latest = max(latest, id.Time(timer.TimeWithoutSteps)+total)
	}
	return latest
}

// computeDueTime returns the time at which a handler's clock reaches the timer.
func computeDueTime(primary *primaryState, timer *wire.StoredMessage) id.Time {
	if date, isDate := findDate(timer); isDate {
		return date
	}
	// A bound that only allows for the delay of a reading implies no step, so the index is the time that the handler chose.
	margin, readingAge := findLatestTime(primary, timer)-id.Time(timer.Time), convertDuration(clustertime.MaxReadingAge)
	if margin <= offsetTolerance || readingAge <= margin && margin <= readingAge+offsetTolerance {
		return id.Time(timer.Time)
	}
	return max(id.Time(timer.Time), primary.GetPresentTime()+computeRemainingDelay(primary, timer))
}

// computePostponement limits a positive result of computeRemainingDelay. An unconfirmed gap can end at any moment, so a date
// that waits only for that is examined again, at intervals that grow with its lateness.
func computePostponement(primary *primaryState, timer *wire.StoredMessage, remaining id.Time) id.Time {
	date, isDate := findDate(timer)
	if !isDate {
		return remaining
	}
	lateness := primary.GetPresentTime() - date
	return min(remaining, max(-lateness, lateness/2, convertDuration(time.Second)))
}

// moveTimer makes a stored timer due at dueTime. It proposes its own batch, because its caller may be filling the scratch batch.
func (s *Service) moveTimer(workflow *instance, name string, timer *wire.StoredMessage, dueTime id.Time) {
	primary := workflow.primary
	previous := dueTimer{id.Time(timer.Time), name}
	recordTimeOffset(primary)
	if timer.Cause == nil {
		timer.Cause = s.deriveLegacyTimerCause(workflow, previous)
	}
	if date, isDate := findDate(timer); isDate {
		timer.MinAge = dateMarker
		timer.LatestTime = int64(date)
	}
	timer.Time = int64(dueTime)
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
	if offset <= primary.sweep.highestOffset+offsetTolerance {
		return
	}
	primary.sweep.highestOffset = offset
	if !primary.sweep.isRunning {
		saveTimeOffset(primary)
	}
}

func (s *Service) startSweepAfterStepBack(primary *primaryState) {
	offset := getTimeOffset(primary)
	decrease := primary.sweep.highestOffset - offset
	if decrease <= offsetTolerance/2 || primary.sweep.isRunning || primary.GetTimeUncertainty() > 0 {
		return
	}
	if decrease <= offsetTolerance {
		// The age follows an uncorrected oscillator, whose drift must not add up to a step.
		primary.sweep.highestOffset = offset
		saveTimeOffset(primary)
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
		isLoaded = s.tryReadInstanceRows(primary, timer.workflow) && isLoaded
		isLoaded = tryReadRow(primary, append(s.makeKey(primary, timer.workflow, kindTimer), timer.name...), nil) && isLoaded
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
	if isLegacyTimer(timer) {
		// Release 0.1.0 would run the timer at this age, and so does this release.
		timer.Relative = true
		timer.MinAge = timer.Time
	}
	if delay, isLate := findLateDelay(workflow.primary, timer); isLate {
		protectAdvancedTimer(timer)
		s.moveTimer(workflow, name, timer, workflow.primary.GetTime()+delay)
	}
}

// findLateDelay returns the rest of a timer's delay, and whether that ends well before the timer's due time.
func findLateDelay(primary *primaryState, timer *wire.StoredMessage) (delay id.Time, isLate bool) {
	if timer.MinAge == dateMarker {
		delay = max(computeRemainingDelay(primary, timer), 0)
	} else if timer.Relative {
		delay = max(id.Time(timer.MinAge)-primary.GetAge(), 0)
	} else {
		return 0, false
	}
	return delay, primary.GetTime()+delay < id.Time(timer.Time)-offsetTolerance
}

// protectAdvancedTimer allows for a step back that is itself wrong. The step that corrects it must not make the timer early.
func protectAdvancedTimer(timer *wire.StoredMessage) {
	if timer.Relative {
		timer.LatestTime = max(timer.LatestTime, timer.Time)
	}
}
