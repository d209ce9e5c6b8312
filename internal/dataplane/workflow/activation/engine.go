// Package activation runs the steps of workflows. It holds the workflows that ran recently, their activations, their calls,
// inboxes and timers. It is pure logic.
//
// The invariants:
//  1. A workflow has at most one live activation on a primary, and at most one step in progress.
//  2. A result is accepted only from the task that the live activation is waiting for.
//  3. A step is one log entry. The next step starts at once, on uncommitted state.
//  4. Replies and effects leave only after the entries that they depend on have committed.
//  5. An event reads only rows that are loaded, and names them before it changes anything (see package record).
package activation

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Config holds the dependencies and limits of an Engine.
type Config struct {
	Items      *kv.Service
	Dispatcher *dispatch.Dispatcher
	Runner     *job.Runner
	// IdleTimeout is the time after which an idle workflow is deactivated.
	IdleTimeout time.Duration
	// MaxIdleActivations bounds the idle workflows in memory.
	MaxIdleActivations int
}

// Stats holds the counters of an Engine.
type Stats struct {
	Activations uint64
	// Steps counts accepted steps. FailedSteps counts errors, panics, timeouts and failed conditions.
	Steps, FailedSteps uint64
	// Conflicts counts steps that ran again because an item that they read had changed.
	Conflicts uint64
	// RejectedResults counts the results and step requests of fenced activations.
	RejectedResults   uint64
	ParkedWorkflows   uint64
	DiscardedMessages uint64
	FiredTimers       uint64
	// TimerLagSum adds up the time from each fired timer's due time to the proposal of its step.
	TimerLagSum time.Duration
}

// Engine holds what the live tables of one shard share, and receives the messages of workers.
type Engine struct {
	Stats Stats

	items         *kv.Service
	dispatcher    *dispatch.Dispatcher
	runner        *job.Runner
	idleTimeout   time.Duration
	instances     instanceIndex
	idleInstances idleSet

	// prefetchSum keeps the compiler from removing the reads of prefetchTasks.
	prefetchSum uint64
	freeCalls   partition.FreeList[call]
	freeTasks   partition.FreeList[task]
	freeReplies partition.FreeList[callReply]
	// Scratch space that is reused between calls.
	response     wire.Response
	callResponse keelsonv1.CallResponse
	taskMessage  keelsonv1.Task
	taskBatch    keelsonv1.NodeBatch
	historyStep  keelsonv1.HistoryStep
	historyTime  timestamppb.Timestamp
}

// NewEngine returns an Engine without tables.
func NewEngine(config Config) *Engine {
	e := &Engine{
		items: config.Items, dispatcher: config.Dispatcher, runner: config.Runner,
		idleTimeout: config.IdleTimeout, idleInstances: idleSet{maxCount: config.MaxIdleActivations},
	}
	e.taskMessage.AcceptsBusinessKeys, e.taskMessage.AcceptsExpiry = true, true
	e.taskBatch.Tasks = []*keelsonv1.Task{&e.taskMessage}
	return e
}

// GetDeadline returns the monotonic time at which Tick must run next, or job.NoDeadline.
func (e *Engine) GetDeadline() time.Duration {
	oldest := e.idleInstances.findOldest()
	if oldest == nil {
		return job.NoDeadline
	}
	// The rounding lets one Tick deactivate many workflows.
	return (oldest.idleSince + e.idleTimeout).Truncate(time.Second) + time.Second
}

// Tick deactivates idle workflows.
func (e *Engine) Tick(now time.Duration) { e.idleInstances.unloadExpired(now - e.idleTimeout) }

// findTask returns nil unless sender has received that step or Run task.
func (e *Engine) findTask(sender *dispatch.Worker, taskID uint64) *task {
	found, _ := e.dispatcher.FindOwner(sender, taskID).(*task)
	return found
}

// resultGroupSize is the number of results whose cache misses overlap.
const resultGroupSize = 16

// HandleResults handles those results that belong to this shard, in order.
func (e *Engine) HandleResults(sender *dispatch.Worker, results []*keelsonv1.TaskResult) {
	for len(results) > 0 {
		group := make([]*keelsonv1.TaskResult, 0, resultGroupSize)
		for ; len(results) > 0 && len(group) < resultGroupSize; results = results[1:] {
			if e.dispatcher.IsLocal(results[0].Id) {
				group = append(group, results[0])
			}
		}
		e.prefetchTasks(sender, group)
		for _, result := range group {
			e.handleResult(sender, result)
		}
	}
}

// prefetchTasks reads the objects that results need. They have left the processor's cache while the worker had the tasks.
// Each loop follows one pointer of every task, so that its misses overlap (journal/regressions-of-the-run-engine.md).
func (e *Engine) prefetchTasks(sender *dispatch.Worker, results []*keelsonv1.TaskResult) {
	tasks := make([]*task, 0, resultGroupSize)
	for _, result := range results {
		if found := e.findTask(sender, result.Id); found != nil {
			tasks = append(tasks, found)
		}
	}
	var sum uint64
	for _, t := range tasks {
		cpucache.PrefetchValue(t)
	}
	for _, t := range tasks {
		if cpucache.PrefetchValue(t.instance); t.call != nil {
			cpucache.PrefetchValue(t.call)
		}
	}
	for _, t := range tasks {
		// The call of a fenced task may have been answered, and its Session then belongs to another request.
		if t.call != nil && t.instance.step == t {
			sum += t.call.operation.Session.GetId()
		}
		sum += uint64(t.instance.Key.ID[0])
	}
	e.prefetchSum = sum
}

// HandleStepRequest starts a task that has a concurrency limit, or queues a step of a Run function.
func (e *Engine) HandleStepRequest(sender *dispatch.Worker, request *keelsonv1.StepRequest) {
	// A worker of release 0.4.0 can send notices without an ID.
	if !e.dispatcher.IsLocal(request.RunTaskId) || request.Id == 0 {
		return
	}
	if !e.dispatcher.StartLimitedTask(sender, request) {
		e.queueResidentStep(sender, request)
	}
}
