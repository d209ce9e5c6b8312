package activation

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/invariants"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// timerSet caches the earliest timers of a workflow.
type timerSet struct {
	workflow *Instance
	// due is sorted. If hasSkipped is true, the schedule has passed due timers that it lacks.
	due        []record.Timer
	hasSkipped bool
	// upcoming is sorted, and holds the earliest timers that due lacks. Some may have been removed.
	upcoming []record.Timer
	// nextTime is at most the time of every timer that both lists lack. It is Control.MinTimerTime until they have been read.
	nextTime id.Time
	// arrivedReplies holds the request records that the batch in preparation makes due.
	arrivedReplies []record.Timer
}

func insertTimer(sorted []record.Timer, timer record.Timer) []record.Timer {
	index, found := slices.BinarySearchFunc(sorted, timer, func(a, b record.Timer) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), strings.Compare(a.Name, b.Name))
	})
	if found {
		return sorted
	}
	return slices.Insert(sorted, index, timer)
}

func (s *timerSet) addDue(timer record.Timer) { s.due = insertTimer(s.due, timer) }

func (s *timerSet) addUpcoming(timer record.Timer) {
	const maxUpcomingTimers = 32
	if s.upcoming = insertTimer(s.upcoming, timer); len(s.upcoming) > maxUpcomingTimers {
		s.nextTime = min(s.nextTime, s.upcoming[maxUpcomingTimers].Time)
		s.upcoming = s.upcoming[:maxUpcomingTimers]
	}
}

// scheduleDueTimers makes the schedule visit the due timers again. Rewinding it for the handled one would only repeat visits.
func (s *timerSet) scheduleDueTimers(handled record.Timer) {
	for _, timer := range s.due {
		if timer != handled {
			s.workflow.scheduleEntry(timer.Time, timer.Name)
		}
	}
}

func (s *timerSet) hasCallOrMessage() bool {
	return s.workflow.calls.getFirst() != nil || s.workflow.Control.InboxTail != 0
}

// promoteUpcoming moves the timers that waiting work could overtake to due. The others wait for the schedule, so that a
// chain of timers cannot keep its permit.
func (s *timerSet) promoteUpcoming() {
	for len(s.upcoming) > 0 && s.upcoming[0].Time <= s.workflow.Partition.GetTimerTime() {
		first := s.upcoming[0]
		if !s.hasCallOrMessage() && (len(s.due) == 0 || s.due[len(s.due)-1].Time <= first.Time) {
			return
		}
		s.addDue(first)
		s.upcoming = slices.Delete(s.upcoming, 0, 1)
	}
}

// mayBeOvertaken reports whether a call, a message or a later timer waits while a timer may be due that the schedule has not
// reached. After a failover, the schedule can visit a later entry first.
func (s *timerSet) mayBeOvertaken() bool {
	timerCount := s.workflow.Control.TimerCount
	return timerCount > 0 && s.hasCallOrMessage() && s.nextTime <= s.workflow.Partition.GetTimerTime() ||
		timerCount > 1 && len(s.due) > 0 && s.nextTime < s.due[0].Time
}

func (s *timerSet) readTimers() (isLoaded bool) {
	now := s.workflow.Partition.GetTimerTime()
	timers, isLoaded := s.workflow.ListTimers()
	if !isLoaded {
		return false
	}
	s.hasSkipped, s.upcoming, s.nextTime = false, nil, math.MaxInt64
	for _, timer := range timers {
		if bound := s.workflow.Control.MinTimerTime; invariants.Enabled && bound != 0 && timer.Time < bound {
			panic(fmt.Sprintf("broken invariant: timer %q has the time %d, expected at least %d", timer.Name, timer.Time, bound))
		}
		if timer.Time <= now {
			s.addDue(timer)
		} else {
			s.addUpcoming(timer)
			// The schedule may have passed it before the cluster's time stepped back.
			s.workflow.scheduleEntry(timer.Time, timer.Name)
		}
	}
	return true
}

// selectTimer returns the earliest due timer that is still set.
func (s *timerSet) selectTimer() (next work, isLoaded bool) {
	w := s.workflow
	if (s.hasSkipped || s.mayBeOvertaken()) && !s.readTimers() {
		return work{}, false
	}
	s.promoteUpcoming()
	hasMovedDueTimer := false
	for ; len(s.due) > 0; s.due = s.due[1:] {
		first := s.due[0]
		timer, isLoaded := w.Partition.ReadMessage(w.MakeTimerKey(first.Name), nil)
		if !isLoaded {
			return work{}, false
		}
		if timer == nil || id.Time(timer.Time) != first.Time || first.Name < w.Control.GetFirstTimerName() {
			continue
		}
		// A step forward has left the index too early. Even if the timer is due, a later one may precede it.
		clocks := w.Partition.ReadClocks()
		if dueTime := clocks.FindDueTime(timer); dueTime > min(clocks.Time, first.Time+record.OffsetTolerance) {
			s.moveTimer(first.Name, timer, dueTime)
			hasMovedDueTimer = hasMovedDueTimer || dueTime <= clocks.Time
			continue
		}
		if hasMovedDueTimer {
			break
		}
		return work{message: timer, timer: first}, true
	}
	if hasMovedDueTimer {
		return s.selectTimer()
	}
	s.due = nil
	return work{}, true
}

func (s *timerSet) storeTimer(batch *partition.Batch, next *record.Control, name string, timer *wire.StoredMessage) {
	w := s.workflow
	entry := w.MakeEntry(id.Time(timer.Time), name)
	batch.Put(w.MakeTimerKey(name), w.Partition.EncodeRecord(timer))
	batch.Put(entry)
	stored := record.Timer{Time: id.Time(timer.Time), Name: strings.Clone(name)}
	w.CountTimer(next, stored)
	s.addUpcoming(stored)
	w.table.schedule.AddEntry(w.pool.GetKey(), entry)
}

// moveTimer indexes a stored timer at indexTime. It proposes its own batch, because its caller may be filling the
// scratch batch.
func (s *timerSet) moveTimer(name string, timer *wire.StoredMessage, indexTime id.Time) {
	w := s.workflow
	previous, clocks := record.Timer{Time: id.Time(timer.Time), Name: name}, w.table.sweep.recordTimeOffset()
	clocks.SetIndex(timer, indexTime)
	timer.Cause = w.FindMessageCause(previous, timer.Cause, previous.Time)
	var batch partition.Batch
	moved, next := w.Control, w.Control
	w.RemoveTimer(&batch, &moved, previous)
	s.storeTimer(&batch, &moved, name, timer)
	if indexTime < next.MinTimerTime {
		next.MinTimerTime = 0
		w.SaveControl(&batch, next)
	}
	w.Partition.Propose(batch, nil)
	if step := w.step; step != nil && step.timer.Name == name {
		// The step removes the timer by its index.
		step.timer.Time, step.cause = indexTime, timer.Cause
	}
}

// isLastChange reports whether no later element of changes names the timer of changes[index].
func isLastChange(changes []*keelsonv1.TimerChange, index int) bool {
	return !slices.ContainsFunc(changes[index+1:], func(later *keelsonv1.TimerChange) bool { return later.Name == changes[index].Name })
}

// applyChanges removes the timer that step has consumed, if it has a name, and applies the last change of each name.
func (s *timerSet) applyChanges(
	step *task, cause []byte, batch *partition.Batch, next *record.Control, result *keelsonv1.TaskResult,
) error {
	w, changes := s.workflow, result.Timers
	if step.timer.Name != "" {
		w.RemoveTimer(batch, next, step.timer)
	}
	for index, change := range changes {
		if !isLastChange(changes, index) {
			continue
		}
		if change.Name != step.timer.Name && w.Control.TimerCount > 0 {
			existing, isLoaded := w.Partition.ReadMessage(w.MakeTimerKey(change.Name), record.SummarizeMessage)
			partition.AssertLoaded(isLoaded)
			if existing != nil {
				w.RemoveTimer(batch, next, record.Timer{Time: id.Time(existing.Time), Name: change.Name})
			}
		}
		if change.Cancel {
			continue
		}
		dueTime, clocks := id.Time(change.DueTime), step.clocks
		if dueTime > max(clocks.Time, w.Partition.GetTimerTime())+clustertime.ConvertDuration(record.MaxDelay) {
			return fmt.Errorf("timer %q is due at %v; the limit is 100 years from now", change.Name,
				time.UnixMicro(change.DueTime).UTC())
		}
		timer := &wire.StoredMessage{Method: change.Method, Payload: change.Input, Cause: w.DeriveTimerCause(cause, change)}
		timer.Metadata = step.selectStoredMetadata(result)
		if change.Relative {
			clocks.SetDelay(w.Partition, timer, max(dueTime, clocks.Time)-clocks.Time)
		} else {
			clocks.SetDate(w.Partition, timer, dueTime)
		}
		s.storeTimer(batch, next, change.Name, timer)
	}
	if count := next.CountTimers(); count > record.MaxTimers {
		return fmt.Errorf("the workflow would have %d timers and delayed messages; the limit is %d", count, record.MaxTimers)
	}
	return nil
}

// hasDelay reports whether result starts a timer with a delay, or the timeout of a request.
func hasDelay(result *keelsonv1.TaskResult) bool {
	return slices.ContainsFunc(result.Timers, (*keelsonv1.TimerChange).GetRelative) || record.CountRequests(result.Effects) > 0
}
