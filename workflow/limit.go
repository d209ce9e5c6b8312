package workflow

import (
	"context"
	"sync"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// suspectDuration is the time for which a Run function or a delivery counts against the limit that it shares with steps.
const suspectDuration = 2 * time.Second

// concurrencyLimiter applies Task.concurrency_limit across all streams of a worker.
type concurrencyLimiter struct {
	// semaphores maps a limitGroup to a channel whose capacity is its limit.
	semaphores sync.Map
}

// limitGroup identifies the work that is counted together. sink is empty for the group of all tasks and deliveries.
type limitGroup struct {
	limit uint32
	sink  string
}

// acquireSlot waits for capacity in group, and holds it until release is called or ctx ends.
func (l *concurrencyLimiter) acquireSlot(ctx context.Context, group limitGroup) (release func(), _ error) {
	stored, _ := l.semaphores.LoadOrStore(group, make(chan struct{}, group.limit))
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

// waitForStart returns when the task may run and its node knows that. The task counts against its limit until its
// context ends, so a handler that never returns blocks no other after its timeout.
func (l *concurrencyLimiter) waitForStart(current *execution, limit uint32) error {
	if limit == 0 {
		return nil
	}
	ctx := current.getContext()
	if current.task == nil && current.delivery.HoldsLimit {
		if _, err := l.acquireSlot(ctx, limitGroup{limit, current.delivery.Sink}); err != nil {
			return err
		}
	}
	release, err := l.acquireSlot(ctx, limitGroup{limit: limit})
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
		time.AfterFunc(suspectDuration, release)
	}
	return err
}
