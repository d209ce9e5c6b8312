// Package job runs the background work of primaries: deferred events, retries after loads, and scans that proceed in
// slices. It is pure logic.
package job

import (
	"cmp"
	"container/heap"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

const (
	// NoDeadline is the result of GetDeadline when no Tick is needed.
	NoDeadline = time.Duration(math.MaxInt64)
	// PollInterval separates two checks of a condition that has no notification, such as free disk space.
	PollInterval = 100 * time.Millisecond
	// LoadRetryDelay follows a load that has failed because its rows are damaged.
	LoadRetryDelay = 500 * time.Millisecond
	// MaxWait bounds the error of a wait for a clock that can step forward.
	MaxWait = 30 * time.Second
)

// ComputeWait returns the wait for a difference of times, from 0 to MaxWait.
func ComputeWait(difference id.Time) time.Duration {
	return time.Duration(min(max(difference, 0), clustertime.ConvertDuration(MaxWait))) * time.Microsecond
}

// IsDamage reports whether a load has failed although its primary continues.
func IsDamage(err *partition.LoadError) bool {
	return err != nil && !errors.Is(err, partition.ErrPrimaryStopped)
}

// event is work that a later Tick runs. scope may be nil.
type event struct {
	deadline time.Duration
	sequence uint64
	scope    *Scope
	run      func()
}

// eventHeap implements heap.Interface.
type eventHeap []event

func (h eventHeap) Len() int        { return len(h) }
func (h eventHeap) Swap(i, j int)   { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(value any) { *h = append(*h, value.(event)) }

func (h eventHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].deadline, h[j].deadline), cmp.Compare(h[i].sequence, h[j].sequence)) < 0
}

func (h *eventHeap) Pop() any {
	index := len(*h) - 1
	last := (*h)[index]
	*h = slices.Delete(*h, index, index+1)
	return last
}

// Runner holds the deferred events of one shard.
type Runner struct {
	now          func() time.Duration
	events       eventHeap
	lastSequence uint64
}

// NewRunner takes the function that returns the monotonic time.
func NewRunner(now func() time.Duration) *Runner { return &Runner{now: now} }

// GetTime returns the monotonic time.
func (r *Runner) GetTime() time.Duration { return r.now() }

// DeferWork runs work in a later Tick, after delay. Work with equal deadlines runs in the order of these calls.
func (r *Runner) DeferWork(delay time.Duration, work func()) { r.addEvent(nil, delay, work) }

func (r *Runner) addEvent(scope *Scope, delay time.Duration, work func()) {
	r.lastSequence++
	heap.Push(&r.events, event{r.now() + delay, r.lastSequence, scope, work})
}

// GetDeadline returns the monotonic time at which Tick must run next, or NoDeadline.
func (r *Runner) GetDeadline() time.Duration {
	if len(r.events) == 0 {
		return NoDeadline
	}
	return r.events[0].deadline
}

// Tick runs the events that are due at now, except those that they defer themselves.
func (r *Runner) Tick(now time.Duration) {
	for last := r.lastSequence; r.GetDeadline() <= now && r.events[0].sequence <= last; {
		due := heap.Pop(&r.events).(event)
		if due.scope != nil {
			due.scope.eventCount--
		}
		due.run()
	}
}

// Scope holds the work of one primary, which ends with that primary.
type Scope struct {
	runner     *Runner
	primary    partition.Primary
	eventCount int
	isStopped  bool
}

// NewScope returns the scope of a primary that has started.
func (r *Runner) NewScope(primary partition.Primary) *Scope {
	return &Scope{runner: r, primary: primary}
}

// StopWork drops all present and later deferred work.
func (s *Scope) StopWork() {
	if s.isStopped = true; s.eventCount > 0 {
		s.runner.events = slices.DeleteFunc(s.runner.events, func(candidate event) bool { return candidate.scope == s })
		heap.Init(&s.runner.events)
		s.eventCount = 0
	}
}

// GetTime returns the monotonic time.
func (s *Scope) GetTime() time.Duration { return s.runner.now() }

// DeferWork is Runner.DeferWork until StopWork.
func (s *Scope) DeferWork(delay time.Duration, work func()) {
	if !s.isStopped {
		s.eventCount++
		s.runner.addEvent(s, delay, work)
	}
}

// WaitForAge runs work in a later Tick, once the partition has reached age.
func (s *Scope) WaitForAge(age id.Time, work func()) {
	s.DeferWork(ComputeWait(age-s.primary.GetAge()), func() {
		if s.primary.GetAge() < age {
			s.WaitForAge(age, work)
		} else {
			work()
		}
	})
}

// LoadAndRetry runs retry when the primary's misses are loaded, or LoadRetryDelay after their load has failed.
func (s *Scope) LoadAndRetry(retry func()) {
	s.primary.LoadMisses(func(err *partition.LoadError) { s.RetryAfterLoad(err, retry) })
}

// RetryAfterLoad is the completion of LoadAndRetry.
func (s *Scope) RetryAfterLoad(err *partition.LoadError, retry func()) {
	if err == nil {
		retry()
	} else if IsDamage(err) {
		s.DeferWork(LoadRetryDelay, retry)
	}
}
