package workflow

import (
	"context"
	"sync"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// earlyLossWindow is the time for which a Run function or a delivery counts against the limit that it shares with steps.
const earlyLossWindow = 2 * time.Second

// concurrencyLimiter applies Task.concurrency_limit across all streams of a worker.
type concurrencyLimiter struct {
	// semaphores maps each limit to a channel of that capacity.
	semaphores sync.Map
}

// acquirePermit waits for capacity under limit, and holds it until release is called or ctx ends.
func (l *concurrencyLimiter) acquirePermit(ctx context.Context, limit uint32) (release func(), _ error) {
	stored, _ := l.semaphores.LoadOrStore(limit, make(chan struct{}, limit))
	semaphore := stored.(chan struct{})
	release = sync.OnceFunc(func() { <-semaphore })
	select {
	case semaphore <- struct{}{}:
		context.AfterFunc(ctx, release)
		return release, nil
	case <-ctx.Done():
		return nil, ErrFenced
	}
}

// waitForStart returns when the task or delivery may run and its node knows that. The task counts against its limit until its
// context ends, so a handler that never returns blocks no other after its timeout.
func (l *concurrencyLimiter) waitForStart(current *execution, limit uint32) error {
	if limit == 0 {
		return nil
	}
	release, err := l.acquirePermit(current.getContext(), limit)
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
	if current.task == nil || current.task.Kind == keelsonv1.TaskKind_TASK_KIND_RUN {
		time.AfterFunc(earlyLossWindow, release)
	}
	return err
}
