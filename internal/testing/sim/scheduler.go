package sim

import "time"

// maxEventCount ends a run that makes no progress in simulated time. It is far above the count of any normal run.
const maxEventCount = 5_000_000

type event struct {
	time time.Duration
	// sequence orders the events of one time by their creation.
	sequence uint64
	// process, if it is not nil, must be running for action to run.
	process *process
	action  func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// scheduler is the simulated clock and a binary heap of events. container/heap would allocate for each event.
type scheduler struct {
	now          time.Duration
	events       []event
	lastSequence uint64
	eventCount   int
}

// runAfter schedules an action that belongs to no process.
func (s *scheduler) runAfter(delay time.Duration, action func()) {
	s.addEvent(s.now+delay, nil, action)
}

func (s *scheduler) addEvent(at time.Duration, owner *process, action func()) {
	s.lastSequence++
	added := event{max(at, s.now), s.lastSequence, owner, action}
	s.events = append(s.events, added)
	index := len(s.events) - 1
	for ; index > 0 && added.isBefore(&s.events[(index-1)/2]); index = (index - 1) / 2 {
		s.events[index] = s.events[(index-1)/2]
	}
	s.events[index] = added
}

func (s *scheduler) takeFirstEvent() event {
	count := len(s.events) - 1
	first := s.events[0]
	last := s.events[count]
	index := 0
	for child := 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && s.events[child+1].isBefore(&s.events[child]) {
			child++
		}
		if last.isBefore(&s.events[child]) {
			break
		}
		s.events[index] = s.events[child]
	}
	s.events[index] = last
	s.events[count] = event{}
	s.events = s.events[:count]
	return first
}

// runFor advances the clock by duration.
func (w *world) runFor(duration time.Duration) {
	end := w.now + duration
	for len(w.events) > 0 && w.events[0].time <= end {
		next := w.takeFirstEvent()
		w.now = next.time
		w.eventCount++
		if w.eventCount > maxEventCount {
			w.reportViolation("livelock: more than %d events", maxEventCount)
		}
		if next.process != nil {
			next.process.runAction(next.action)
		} else {
			next.action()
		}
	}
	w.now = end
}

// runUntil advances the clock until condition holds, and reports whether that happened within timeout.
func (w *world) runUntil(timeout time.Duration, condition func() bool) bool {
	const pollInterval = 20 * time.Millisecond
	for deadline := w.now + timeout; !condition(); w.runFor(pollInterval) {
		if w.now >= deadline {
			return false
		}
	}
	return true
}
