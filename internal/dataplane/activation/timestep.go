package activation

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A timer is indexed by the cluster's date, and also stores what it waits for. The index only tells when to compare that
// with the clocks:
//
//   - A step forward makes timers due in the index. Those whose delay has not ended are indexed again.
//   - After a step back, the index of a delay is late. A sweep advances it.

const (
	// offsetTolerance is the change of the time offset that is neither recorded nor swept.
	offsetTolerance = id.Time(2 * time.Second / time.Microsecond)
	// sweepSliceEntries bounds the schedule entries, and so the timer payloads, of one slice of a sweep.
	sweepSliceEntries = 16
	// dateMarker is the MinAge of a timer whose date is in LatestTime.
	dateMarker = math.MaxInt64
)

// timeReading holds simultaneous readings of a primary's clocks.
type timeReading struct {
	clustertime.Reading
	age id.Time
}

func readClocks(primary *primaryState) timeReading {
	return timeReading{Reading: primary.ReadClock(), age: primary.GetAge()}
}

// getTimerTime returns the date by which timers are due, or 0 while the node does not have the time.
func getTimerTime(primary *primaryState) id.Time {
	if clock := primary.ReadClock(); clock.IsKnown {
		return clock.Time
	}
	return 0
}

func expectsTimeChange(primary *primaryState) bool {
	clock := primary.ReadClock()
	return !clock.IsKnown || clock.PendingStep != 0
}

// waitForTime returns true if the node does not have the time, and advances the workflow later.
func (s *Service) waitForTime(workflow *instance) (isWaiting bool) {
	if workflow.primary.ReadClock().IsKnown {
		return false
	}
	s.releaseReservation(&workflow.reservation)
	resume := s.suspendInstance(workflow)
	s.deferWork(workflow.primary, maxUncertainWait, func() { resume(true) })
	return true
}

// refuseWithoutTime answers a request that starts a delay, if the node does not have the time.
func refuseWithoutTime(primary *primaryState, respond partition.Responder) (isRefused bool) {
	if isRefused = !primary.ReadClock().IsKnown; isRefused {
		respond(kv.MakeError(kv.ErrTimeUnknown.Code, kv.ErrTimeUnknown.Message))
	}
	return isRefused
}

// timerCondition is what a timer waits for. A date has only endTime. A delay ends at endTime, which moves with each
// step, or at endAge if that comes first. The age is a lower bound of the elapsed time, so neither is early.
type timerCondition struct {
	isDelay         bool
	endTime, endAge id.Time
}

// decodeTimer reads the timers of every release.
func (r timeReading) decodeTimer(timer *wire.StoredMessage) timerCondition {
	switch {
	case timer.MinAge == dateMarker:
		return timerCondition{endTime: id.Time(timer.LatestTime)}
	case timer.Cause == nil && timer.MinAge == 0:
		// Release 0.1.0 did not tell delays from dates. It would run the timer at this age.
		return timerCondition{isDelay: true, endTime: id.Time(timer.Time), endAge: id.Time(timer.Time)}
	case !timer.Relative:
		return timerCondition{endTime: id.Time(timer.Time)}
	case timer.TimeWithoutSteps == 0:
		return timerCondition{isDelay: true, endTime: id.Time(max(timer.Time, timer.LatestTime)), endAge: id.Time(timer.MinAge)}
	default:
		return timerCondition{isDelay: true, endTime: id.Time(timer.TimeWithoutSteps) + r.StepTotal, endAge: id.Time(timer.MinAge)}
	}
}

// encodeCondition is the inverse of decodeTimer for a timer that is indexed at indexTime.
func (r timeReading) encodeCondition(timer *wire.StoredMessage, condition timerCondition, indexTime id.Time) {
	timer.Time, timer.Relative = int64(indexTime), condition.isDelay
	switch {
	case condition.isDelay:
		timer.MinAge, timer.TimeWithoutSteps = int64(condition.endAge), int64(condition.endTime-r.StepTotal)
		if indexTime < condition.endTime {
			// Release 0.4.0 ignores TimeWithoutSteps while the sum of the steps is 0.
			timer.LatestTime = int64(condition.endTime)
		}
	case indexTime != condition.endTime || timer.MinAge != 0:
		timer.MinAge, timer.LatestTime = dateMarker, int64(condition.endTime)
	}
}

// findDueTime returns the date at which timer must run, unless the date steps again. r must be known.
func (r timeReading) findDueTime(timer *wire.StoredMessage) id.Time {
	condition := r.decodeTimer(timer)
	if condition.isDelay {
		return min(condition.endTime, r.Time+condition.endAge-r.age)
	}
	return condition.endTime
}

// findEarlierIndex returns the index of a timer whose present one is late.
func (r timeReading) findEarlierIndex(timer *wire.StoredMessage) (indexTime id.Time, isLate bool) {
	indexTime = max(r.findDueTime(timer), r.Time)
	return indexTime, r.IsKnown && indexTime < id.Time(timer.Time)-offsetTolerance
}

// describeDueTime is findDueTime for an operator. It keeps the time that the handler has chosen unless a step has moved it.
func (r timeReading) describeDueTime(timer *wire.StoredMessage) id.Time {
	dueTime, indexTime := r.findDueTime(timer), id.Time(timer.Time)
	if r.decodeTimer(timer).isDelay && (!r.IsKnown || max(dueTime-indexTime, indexTime-dueTime) <= offsetTolerance) {
		return indexTime
	}
	return dueTime
}

// setDelay makes a new timer due at delay after the reading.
func (r timeReading) setDelay(primary *primaryState, timer *wire.StoredMessage, delay id.Time) {
	r.encodeCondition(timer, timerCondition{isDelay: true, endTime: r.Time + delay, endAge: r.age + delay}, r.Time+delay)
	// The step may have begun before a step back, whose sweep may have ended since.
	current := readClocks(primary)
	if indexTime, isLate := current.findEarlierIndex(timer); isLate {
		current.encodeCondition(timer, current.decodeTimer(timer), indexTime)
	}
}

// setDate makes a new timer due at date. A date in the past is indexed at the time of the reading, so that the timer
// overtakes no earlier message.
func (r timeReading) setDate(primary *primaryState, timer *wire.StoredMessage, date id.Time) {
	r.encodeCondition(timer, timerCondition{endTime: date}, max(date, min(r.Time, primary.ReadClock().Time)))
}

// moveTimer indexes a stored timer at indexTime. It proposes its own batch, because its caller may be filling the scratch batch.
func (s *Service) moveTimer(workflow *instance, name string, timer *wire.StoredMessage, indexTime id.Time) {
	primary := workflow.primary
	previous, clocks := dueTimer{id.Time(timer.Time), name}, readClocks(primary)
	recordTimeOffset(primary)
	clocks.encodeCondition(timer, clocks.decodeTimer(timer), indexTime)
	if timer.Cause == nil {
		timer.Cause = s.deriveLegacyTimerCause(workflow, previous)
	}
	var batch partition.Batch
	unchanged := workflow.control
	s.removeTimer(workflow, &batch, &unchanged, previous)
	s.storeTimer(workflow, &batch, &unchanged, name, timer)
	primary.Propose(batch, nil)
}

// timerSweep finds out when the date has stepped back. It holds the highest values from which a stored timer may have
// been computed.
type timerSweep struct {
	// highestOffset is a date minus the age. It also shows the steps of earlier releases, and of a restore.
	highestOffset id.Time
	// highestStepTotal shows a step that an outage hides in the offset. It is 0 before id.ClusterVersion5.
	highestStepTotal id.Time
	// While isRunning is true, the stored values remain those that started the sweep, so a new primary repeats it.
	isRunning bool
}

// makeTimerSweep returns the present values. The time must be known.
func makeTimerSweep(primary *primaryState) timerSweep {
	clocks := readClocks(primary)
	if primary.GetClusterVersion() < id.ClusterVersion5 {
		clocks.StepTotal = 0
	}
	return timerSweep{highestOffset: clocks.Time - clocks.age, highestStepTotal: clocks.StepTotal}
}

func readTimerSweep(primary *primaryState) (_ timerSweep, isLoaded bool) {
	data, _, isLoaded := primary.TryGet(keys.AppendPartitionPrefix(nil, primary.GetRange(), kindTimeOffset), nil)
	offset, length := binary.Uvarint(data)
	stepTotal, _ := binary.Varint(data[max(length, 0):])
	return timerSweep{highestOffset: id.Time(offset), highestStepTotal: id.Time(stepTotal)}, isLoaded
}

func saveTimerSweep(primary *primaryState) {
	data := binary.AppendUvarint(nil, uint64(primary.sweep.highestOffset))
	if stepTotal := primary.sweep.highestStepTotal; stepTotal != 0 {
		data = binary.AppendVarint(data, int64(stepTotal))
	}
	var batch partition.Batch
	batch.Put(keys.AppendPartitionPrefix(nil, primary.GetRange(), kindTimeOffset), data)
	primary.Propose(batch, nil)
}

// recordTimeOffset precedes each use of the time for a timer. It may propose a batch.
func recordTimeOffset(primary *primaryState) {
	current, sweep := makeTimerSweep(primary), &primary.sweep
	hasRisen := current.highestOffset > sweep.highestOffset+offsetTolerance || current.highestStepTotal > sweep.highestStepTotal
	if !hasRisen || !primary.ReadClock().IsKnown {
		return
	}
	sweep.highestOffset = max(sweep.highestOffset, current.highestOffset)
	sweep.highestStepTotal = max(sweep.highestStepTotal, current.highestStepTotal)
	if !sweep.isRunning {
		saveTimerSweep(primary)
	}
}

func (s *Service) startSweepAfterStepBack(primary *primaryState) {
	current := makeTimerSweep(primary)
	decrease := max(primary.sweep.highestOffset-current.highestOffset, primary.sweep.highestStepTotal-current.highestStepTotal)
	if decrease <= offsetTolerance/2 || primary.sweep.isRunning || !primary.ReadClock().IsKnown {
		return
	}
	primary.sweep = current
	if decrease <= offsetTolerance {
		// The age follows an uncorrected oscillator, whose drift must not add up to a step.
		saveTimerSweep(primary)
		return
	}
	primary.sweep.isRunning = true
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
	if code, _ := primary.CheckCapacity(); code != wire.Code_CODE_OK || !primary.ReadClock().IsKnown {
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
	saveTimerSweep(primary)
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
	if indexTime, isLate := readClocks(workflow.primary).findEarlierIndex(timer); isLate {
		s.moveTimer(workflow, name, timer, indexTime)
	}
}
