package record

import (
	"encoding/binary"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Workflow reads and writes the records of one workflow.
type Workflow struct {
	Partition *Partition
	Key       Key
	// Control includes uncommitted entries.
	Control Control
}

// TryReadWorkflow names the rows of GetWorkflow.
func (p *Partition) TryReadWorkflow(key Key) (isLoaded bool) {
	isLoaded = p.TryReadCounters()
	isLoaded = p.TryReadRow(p.MakeKey(key, KindControl), nil) && isLoaded
	return p.TryReadRow(p.MakeKey(key, KindState), SummarizeState) && isLoaded
}

// GetWorkflow reads the control record. TryReadWorkflow must have succeeded.
func (p *Partition) GetWorkflow(key Key) Workflow {
	data, _ := p.Get(p.MakeKey(key, KindControl))
	workflow := Workflow{p, key, DecodeControl(data)}
	_, hasState, isLoaded := p.TryGet(p.MakeKey(key, KindState), SummarizeState)
	partition.AssertLoaded(isLoaded)
	workflow.Control.HasState = hasState
	return workflow
}

// ReadWorkflow returns nil after a miss. The result is not the workflow's instance, and only serves reads.
func (p *Partition) ReadWorkflow(key Key) *Workflow {
	if !p.TryReadWorkflow(key) {
		return nil
	}
	return new(p.GetWorkflow(key))
}

// MakeKey is Partition.MakeKey.
func (w *Workflow) MakeKey(kind keys.Kind) []byte { return w.Partition.MakeKey(w.Key, kind) }

// MakeInboxKey takes a sequence number from Control.InboxHead on. The key is valid as that of MakeKey.
func (w *Workflow) MakeInboxKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(w.MakeKey(KindInbox), w.Control.InboxBase+sequence)
}

// MakeEntry returns the schedule entry of a timer, or a wake entry if timerName is empty.
func (w *Workflow) MakeEntry(dueTime id.Time, timerName string) []byte {
	return w.Partition.makeEntry(w.Key.GetPoolKey(), dueTime, w.Key.ID, timerName)
}

// State is the content of a KindState record.
type State struct {
	StepCount, ActivationNumber uint64
	Data                        []byte
}

// GetState returns the state, whose row must be loaded. Its data aliases the Reader's buffer.
func (w *Workflow) GetState() State {
	data, _ := w.Partition.Get(w.MakeKey(KindState))
	stepCount, countLength := binary.Uvarint(data)
	number, numberLength := binary.Uvarint(data[countLength:])
	return State{stepCount, number, data[countLength+numberLength:]}
}

// PutState is the inverse of GetState.
func (w *Workflow) PutState(batch *partition.Batch, state State) {
	var buffer [2 * binary.MaxVarintLen64]byte
	header := binary.AppendUvarint(binary.AppendUvarint(buffer[:0], state.StepCount), state.ActivationNumber)
	batch.Put(w.MakeKey(KindState), header, state.Data)
}

// SaveControl makes next the control record, and appends the changes to that record, the schedule and the listing. The
// caller must propose batch.
func (w *Workflow) SaveControl(batch *partition.Batch, next Control) {
	previous := w.Control
	if next == previous {
		return
	}
	if next.InboxHead == next.InboxTail {
		next.InboxHead, next.InboxTail, next.ReplyCount = 0, 0, 0
	}
	if next.TimerCount == 0 {
		next.MinTimerTime = 0
	}
	if next.DeadLetterCount == 0 && next.InboxTail == 0 {
		next.DeadLetterState = DeadLetterState{}
	}
	next.MayBeResident = next.MayBeResident && next.HasState && !next.Resident && !next.HasEnded()
	switch needsWake := next.InboxTail != 0 || next.Resident || next.MayBeResident || next.FailureCount > 0; {
	case !needsWake || next.Status != StatusRunning:
		next.WakeTime = 0
	case next.WakeTime == 0:
		next.WakeTime = max(w.Partition.GetAge(), 1)
	}
	if !next.Resident || !next.HasFailures() {
		next.RunWakeTime = 0
	}
	w.Control = next
	w.replaceWakeEntries(batch, previous.GetWakeTimes(), next.GetWakeTimes())
	if previous.Status == StatusParked && next.Status != StatusParked {
		w.Partition.Observer.ObserveResumption()
	}
	changesListing := next.GetVisibleStatus() != previous.GetVisibleStatus() || next.DeadLetterCount > previous.DeadLetterCount
	if !next.IsStored() && previous.IsStored() {
		batch.Delete(w.Partition.MakeListingKey(w.Key))
	} else if next.IsStored() && (!previous.IsStored() || changesListing) {
		w.PutListing(batch)
	}
	w.WriteControl(batch, previous)
}

// WriteControl appends the change of the control record from previous to w.Control.
func (w *Workflow) WriteControl(batch *partition.Batch, previous Control) {
	next := w.Control
	next.HasState = false
	previous.HasState = false
	if key := w.MakeKey(KindControl); !next.IsStored() && previous.IsStored() {
		batch.Delete(key)
	} else if next != previous {
		batch.Put(key, w.Partition.EncodeRecord(&wire.WorkflowControl{
			Status: next.Status, Resident: next.Resident, InboxHead: next.InboxHead, InboxTail: next.InboxTail,
			TimerCount: next.TimerCount, WakeTime: int64(next.WakeTime), RunWakeTime: int64(next.RunWakeTime),
			FailureCount: next.FailureCount, LastError: next.LastError, RunFailed: next.RunFailed,
			FailedCause: []byte(next.FailedCause), MayBeResident: next.MayBeResident,
			SavedMessageFailureCount: next.SavedMessageFailureCount, SavedRunFailureCount: next.SavedRunFailureCount,
			HasMessageLoss: next.HasMessageLoss, HasRunLoss: next.HasRunLoss, RequestCount: next.RequestCount,
			InboxBase: next.InboxBase, DeadLetterVersion: next.DeadLetterVersion, DeadLetterCount: next.DeadLetterCount,
			ReplyCount: next.ReplyCount, MinTimerTime: int64(next.MinTimerTime),
		}))
	}
}

func (w *Workflow) replaceWakeEntries(batch *partition.Batch, previousTimes, nextTimes [2]id.Time) {
	for _, wakeTime := range previousTimes {
		if wakeTime != 0 && !slices.Contains(nextTimes[:], wakeTime) {
			batch.Delete(w.MakeEntry(wakeTime, ""))
		}
	}
	for _, wakeTime := range nextTimes {
		if wakeTime != 0 && !slices.Contains(previousTimes[:], wakeTime) {
			batch.Put(w.MakeEntry(wakeTime, ""))
		}
	}
}
