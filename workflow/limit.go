package workflow

import (
	"context"
	"sync"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// concurrencyLimiter applies Task.concurrency_limit across all streams of a worker.
type concurrencyLimiter struct {
	// semaphores maps a limit to a channel of that capacity.
	semaphores sync.Map
}

// waitForStart returns when the task may run and its node knows that. The task counts against its limit until its
// context ends, so a handler that never returns blocks no other after its timeout.
func (l *concurrencyLimiter) waitForStart(current *execution) error {
	limit := current.task.ConcurrencyLimit
	stored, _ := l.semaphores.LoadOrStore(limit, make(chan struct{}, limit))
	semaphore := stored.(chan struct{})
	ctx := current.getContext()
	select {
	case semaphore <- struct{}{}:
		context.AfterFunc(ctx, func() { <-semaphore })
	case <-ctx.Done():
		return ErrFenced
	}
	pending := &pendingRequest{}
	err := current.session.exchangeRequest(current, pending, func(requestID uint64) *keelsonv1.WorkerBatch {
		return &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: requestID, RunTaskId: current.task.Id}}}
	})
	if err == nil && pending.outcome.GetError() != "" {
		return ErrFenced
	}
	return err
}
