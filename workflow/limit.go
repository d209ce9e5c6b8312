package workflow

import (
	"context"
	"sync"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// suspectDuration is the time for which a Run function or a delivery without HoldsLimit counts against its concurrency limit.
const suspectDuration = 2 * time.Second

// concurrencyLimiter applies Task.concurrency_limit across all streams of a worker.
type concurrencyLimiter struct {
	// semaphores maps a limit to a channel of that capacity.
	semaphores sync.Map
}

// waitForStart returns when the task may run and its node knows that. The task counts against its limit until its
// context ends, so a handler that never returns blocks no other after its timeout.
func (l *concurrencyLimiter) waitForStart(current *execution, limit uint32) error {
	if limit == 0 {
		return nil
	}
	stored, _ := l.semaphores.LoadOrStore(limit, make(chan struct{}, limit))
	semaphore := stored.(chan struct{})
	ctx := current.getContext()
	release := sync.OnceFunc(func() { <-semaphore })
	select {
	case semaphore <- struct{}{}:
		context.AfterFunc(ctx, release)
	case <-ctx.Done():
		return ErrFenced
	}
	pending := &pendingRequest{}
	err := current.session.exchangeRequest(current, pending, func(requestID uint64) *keelsonv1.WorkerBatch {
		return &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: requestID, RunTaskId: current.getID()}}}
	})
	if err == nil && pending.outcome.GetError() != "" {
		return ErrFenced
	}
	if current.task == nil && !current.delivery.HoldsLimit || current.task.GetKind() == keelsonv1.TaskKind_TASK_KIND_RUN {
		time.AfterFunc(suspectDuration, release)
	}
	return err
}
