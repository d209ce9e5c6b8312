package record

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A timer is indexed by the cluster's date, and also stores what it waits for. The index only tells when to compare that
// with the clocks:
//
//   - A step forward makes timers due in the index. Those whose delay has not ended are indexed again.
//   - After a step back, the index of a delay is late. A sweep advances it.

const (
	// OffsetTolerance is the change of the time offset that is neither recorded nor swept.
	OffsetTolerance = id.Time(2 * time.Second / time.Microsecond)
	// driftDivisor lengthens a delay in ages by 690 ppm, because the age follows an uncorrected oscillator.
	driftDivisor = 1440
	// dateMarker is the MinAge of a timer whose date is in LatestTime.
	dateMarker = math.MaxInt64
	// minTimestamp is the start of the year 1, the earliest valid google.protobuf.Timestamp.
	minTimestamp = id.Time(-62_135_596_800_000_000)
)

// Clocks holds simultaneous readings of a primary's clocks.
type Clocks struct {
	clustertime.Reading
	Age id.Time
}

// ReadClocks returns the present readings.
func (p *Partition) ReadClocks() Clocks { return Clocks{p.ReadClock(), p.GetAge()} }

// GetTimerTime returns the date, by which timers are due, or 0 while the node does not have the time.
func (p *Partition) GetTimerTime() id.Time {
	if clock := p.ReadClock(); clock.IsKnown {
		return clock.Time
	}
	return 0
}

// timerCondition is what a timer waits for. A date has only endTime. A delay ends at endTime, which moves with each
// step, or at endAge if that comes first. The age is a lower bound of the elapsed time, so neither is early.
type timerCondition struct {
	isDelay         bool
	endTime, endAge id.Time
}

// decodeTimer reads the timers of every release.
func (r Clocks) decodeTimer(timer *wire.StoredMessage) timerCondition {
	switch {
	case timer.MinAge == dateMarker:
		return timerCondition{endTime: id.Time(timer.LatestTime)}
	case timer.Cause == nil && timer.MinAge == 0:
		// Release 0.1.0 did not tell delays from dates. It would run the timer at this age.
		return timerCondition{isDelay: true, endTime: id.Time(timer.Time), endAge: id.Time(timer.Time)}
	case !timer.Relative:
		return timerCondition{endTime: id.Time(timer.Time)}
	case timer.TimeWithoutSteps == 0:
		return timerCondition{
			isDelay: true, endTime: id.Time(max(timer.Time, timer.LatestTime)), endAge: id.Time(timer.MinAge),
		}
	default:
		return timerCondition{
			isDelay: true, endTime: id.Time(timer.TimeWithoutSteps) + r.StepTotal, endAge: id.Time(timer.MinAge),
		}
	}
}

// encodeCondition is the inverse of decodeTimer for a timer that is indexed at indexTime.
func (r Clocks) encodeCondition(timer *wire.StoredMessage, condition timerCondition, indexTime id.Time) {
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

// FindDueTime returns the date at which timer must run, unless the date steps again. r must be known.
func (r Clocks) FindDueTime(timer *wire.StoredMessage) id.Time {
	condition := r.decodeTimer(timer)
	if condition.isDelay {
		return min(condition.endTime, r.Time+condition.endAge-r.Age)
	}
	return condition.endTime
}

// FindEarlierIndex returns the index of a timer whose present one is late.
func (r Clocks) FindEarlierIndex(timer *wire.StoredMessage) (indexTime id.Time, isLate bool) {
	indexTime = max(r.FindDueTime(timer), r.Time)
	return indexTime, r.IsKnown && indexTime < id.Time(timer.Time)-OffsetTolerance
}

// DescribeDueTime is FindDueTime for an operator. It keeps the time that the handler has chosen unless a step has moved it.
func (r Clocks) DescribeDueTime(timer *wire.StoredMessage) id.Time {
	dueTime, indexTime := r.FindDueTime(timer), id.Time(timer.Time)
	if r.decodeTimer(timer).isDelay && (!r.IsKnown || max(dueTime-indexTime, indexTime-dueTime) <= OffsetTolerance) {
		return indexTime
	}
	return max(dueTime, minTimestamp)
}

// SetDelay makes a new timer due at delay after the reading.
func (r Clocks) SetDelay(primary *Partition, timer *wire.StoredMessage, delay id.Time) {
	condition := timerCondition{isDelay: true, endTime: r.Time + r.SuspectedPause + delay, endAge: r.Age + delay + delay/driftDivisor}
	r.encodeCondition(timer, condition, r.Time+delay)
	// The step may have begun before a step back, whose sweep may have ended since.
	current := primary.ReadClocks()
	if indexTime, isLate := current.FindEarlierIndex(timer); isLate {
		current.SetIndex(timer, indexTime)
	}
}

// SetDate makes a new timer due at date. A date in the past is indexed at the time of the reading, so that the timer
// overtakes no earlier message.
func (r Clocks) SetDate(primary *Partition, timer *wire.StoredMessage, date id.Time) {
	r.encodeCondition(timer, timerCondition{endTime: date}, max(date, min(r.Time, primary.ReadClock().Time)))
}

// SetIndex changes the index of timer, and keeps what it waits for.
func (r Clocks) SetIndex(timer *wire.StoredMessage, indexTime id.Time) {
	r.encodeCondition(timer, r.decodeTimer(timer), indexTime)
}

// SetArrival stamps a new inbox message. Without the time, it also stores the age, for ResolveArrival.
func (r Clocks) SetArrival(message *wire.StoredMessage) {
	if message.Time = int64(r.Time); r.IsKnown {
		message.TimeWithoutSteps = int64(r.GetSteadyTime())
	} else {
		message.MinAge = int64(r.Age)
	}
}

// DescribeTime returns the time of a message or a timer, or nil for a message that has arrived without the time.
func DescribeTime(message *wire.StoredMessage) *timestamppb.Timestamp {
	isUnresolved := message.MinAge != 0 && message.MinAge != dateMarker && !message.Relative && message.LatestTime == 0
	if isUnresolved || message.Time == 0 {
		return nil
	}
	return timestamppb.New(time.UnixMicro(message.Time))
}

// ResolveArrival replaces the age in an inbox message by a date, which is late by the downtime since the arrival, and
// never early. r must be known.
func (r Clocks) ResolveArrival(message *wire.StoredMessage) (isChanged bool) {
	if isChanged = message.MinAge != 0; isChanged {
		message.Time, message.MinAge = int64(r.Time-r.Age)+message.MinAge, 0
		message.TimeWithoutSteps = message.Time - int64(r.StepTotal)
	}
	return isChanged
}

// CompareWithArrival returns a negative number if timer was due before a message or a call arrived, and a positive one if it was
// due afterwards. steadyArrival is the steady time of the arrival, or 0 if only its date is known. r must be known.
func (r Clocks) CompareWithArrival(timer *wire.StoredMessage, arrival, steadyArrival id.Time) int {
	switch movedArrival := steadyArrival + r.StepTotal; {
	case steadyArrival == 0:
		return cmp.Compare(id.Time(timer.Time), arrival)
	case r.decodeTimer(timer).isDelay:
		return cmp.Compare(r.FindDueTime(timer), movedArrival)
	default:
		// A date precedes only what has arrived after it by the clocks both before and after a step.
		return cmp.Compare(id.Time(timer.Time), min(arrival, movedArrival))
	}
}

// TimeOffset is the content of the KindTimeOffset record: the highest values from which a stored timer may have been
// computed.
type TimeOffset struct {
	// Offset is a date minus the age. It also shows the steps of earlier releases, and of a restore.
	Offset id.Time
	// StepTotal shows a step that an outage hides in the offset. It is 0 before id.ClusterVersion5.
	StepTotal id.Time
}

// MeasureTimeOffset returns the values of clocks, which must be known.
func (p *Partition) MeasureTimeOffset(clocks *Clocks) TimeOffset {
	if clocks.StepTotal != 0 && p.GetClusterVersion() < id.ClusterVersion5 {
		return TimeOffset{Offset: clocks.Time - clocks.Age}
	}
	return TimeOffset{clocks.Time - clocks.Age, clocks.StepTotal}
}

func (p *Partition) readTimeOffset() (_ TimeOffset, isLoaded bool) {
	data, _, isLoaded := p.TryGet(p.MakePrefix(KindTimeOffset), nil)
	offset, length := binary.Uvarint(data)
	stepTotal, _ := binary.Varint(data[max(length, 0):])
	return TimeOffset{id.Time(offset), id.Time(stepTotal)}, isLoaded
}

// SaveTimeOffset proposes Counters.TimeOffset.
func (p *Partition) SaveTimeOffset() {
	data := binary.AppendUvarint(nil, uint64(p.Counters.TimeOffset.Offset))
	if stepTotal := p.Counters.TimeOffset.StepTotal; stepTotal != 0 {
		data = binary.AppendVarint(data, int64(stepTotal))
	}
	var batch partition.Batch
	batch.Put(p.MakePrefix(KindTimeOffset), data)
	p.Propose(batch, nil)
}
