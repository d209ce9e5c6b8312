package workflow

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// earlyLossWindow is the time for which a Run function or a delivery counts against its limit.
const earlyLossWindow = 2 * time.Second

// concurrencyLimiter applies Task.concurrency_limit across all streams of a worker.
type concurrencyLimiter struct {
	// semaphores maps each semaphoreKey to a *semaphore.
	semaphores sync.Map
}

// semaphoreKey separates Run functions and deliveries from steps, except under the limit of 1, which isolates a step from both.
type semaphoreKey struct {
	limit       uint32
	mayNeverEnd bool
}

// semaphore has the permits of one limit. Run functions and deliveries share a permit in groups, because each would hold it
// for earlyLossWindow. A group is twice as large as the largest full one that this process has survived.
type semaphore struct {
	permits chan struct{}
	// stepLock is held by the only step that waits for permits, so that no group waits behind a backlog of steps.
	stepLock chan struct{}
	// shares passes the function that releases a share of a permit to a waiting member of a group.
	shares chan func()
	// groupLevel is the binary logarithm of the size of the next group.
	groupLevel atomic.Int32
}

// acquirePermit waits for capacity under limit, and holds it until release is called or ctx ends.
func (l *concurrencyLimiter) acquirePermit(ctx context.Context, limit uint32, mayNeverEnd bool) (release func(), _ error) {
	stored, _ := l.semaphores.LoadOrStore(semaphoreKey{limit, mayNeverEnd && limit > 1},
		&semaphore{permits: make(chan struct{}, limit), stepLock: make(chan struct{}, 1), shares: make(chan func())})
	s := stored.(*semaphore)
	var shares chan func()
	if mayNeverEnd {
		shares = s.shares
	} else {
		select {
		case s.stepLock <- struct{}{}:
			defer func() { <-s.stepLock }()
		case <-ctx.Done():
			return nil, ErrFenced
		}
	}
	select {
	case s.permits <- struct{}{}:
		if release = func() { <-s.permits }; shares != nil {
			release = s.sharePermit()
		}
	case release = <-shares:
	case <-ctx.Done():
		return nil, ErrFenced
	}
	release = sync.OnceFunc(release)
	context.AfterFunc(ctx, release)
	return release, nil
}

// sharePermit starts a group with the waiting tasks, and returns the function that releases the caller's share.
func (s *semaphore) sharePermit() (release func()) {
	var holders sync.WaitGroup
	holders.Add(1)
	level := s.groupLevel.Load()
	size, memberCount := 1<<level, 1
	for isWaiting := true; isWaiting && memberCount < size; {
		holders.Add(1)
		select {
		case s.shares <- holders.Done:
			memberCount++
		default:
			holders.Done()
			isWaiting = false
		}
	}
	go func() {
		if holders.Wait(); memberCount == size {
			s.groupLevel.CompareAndSwap(level, level+1)
		}
		<-s.permits
	}()
	return holders.Done
}

// waitForStart returns when the task or delivery may run and its node knows that. The task counts against its limit until its
// context ends, so a handler that never returns blocks no other after its timeout.
func (l *concurrencyLimiter) waitForStart(current *execution, limit uint32) error {
	if limit == 0 {
		return nil
	}
	mayNeverEnd := current.task == nil || current.task.Kind == keelsonv1.TaskKind_TASK_KIND_RUN
	release, err := l.acquirePermit(current.getContext(), limit, mayNeverEnd)
	if err != nil {
		return err
	}
	pending := &pendingRequest{}
	err = current.session.exchangeRequest(current, pending, func(requestID uint64) *keelsonv1.WorkerBatch {
		return &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: requestID, RunTaskId: current.getID()}}}
	})
	if err == nil && pending.outcome.GetError() != "" {
		return ErrFenced
	}
	if mayNeverEnd {
		time.AfterFunc(earlyLossWindow, release)
	}
	return err
}
