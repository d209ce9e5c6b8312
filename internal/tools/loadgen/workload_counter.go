package loadgen

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The workflow type that the workflow workloads call, and its methods. Each returns the counter in decimal.
const (
	CounterType = reservedPrefix + "bench-counter"

	methodIncrement = "increment"
	methodGet       = "get"
	// methodSchedule sets a new timer that runs methodIncrement after timerDelay.
	methodSchedule = "schedule"

	timerDelay = time.Second
)

type incrementFunc func(ctx context.Context, target Target, table, key string) (int64, error)

// counterWorkload increments uniformly chosen counters, and checks that each increment is applied exactly once.
type counterWorkload struct {
	Parameters
	increment incrementFunc
	class     Class
	histories []counterHistory
}

func newCounterWorkload(parameters Parameters, increment incrementFunc, class Class) *counterWorkload {
	return &counterWorkload{
		Parameters: parameters, increment: increment, class: class,
		histories: make([]counterHistory, parameters.KeyCount),
	}
}

func (c *counterWorkload) preloadKey(ctx context.Context, w *worker, index uint64) error {
	return c.applyIncrement(index, func(key string) (int64, error) { return c.increment(ctx, w.target, c.Table, key) })
}

// applyIncrement calls increment with the key of the counter index, and checks the value that it returns.
func (c *counterWorkload) applyIncrement(index uint64, increment func(key string) (int64, error)) error {
	key := c.formatKey(index)
	history := &c.histories[index]
	minValue := history.getHighest()
	value, err := increment(key)
	if err != nil {
		history.countIncrement(err)
		return err
	}
	return history.checkIncrement(key, value, minValue)
}

func (c *counterWorkload) executeOperation(ctx context.Context, w *worker) (Class, error) {
	return c.class, c.preloadKey(ctx, w, w.random.Uint64N(c.KeyCount))
}

func (c *counterWorkload) verifyKey(_ context.Context, _ *worker, index uint64) error {
	history := &c.histories[index]
	return history.checkTotal(c.formatKey(index), history.getHighest(), !c.Shared)
}

var incrementMutations = []*keelsonv1.Mutation{
	{Operation: &keelsonv1.Mutation_Increment{Increment: &keelsonv1.Increment{SortKey: "counter", Delta: 1}}},
}

func incrementItem(ctx context.Context, target Target, table, key string) (int64, error) {
	response, err := target.Write(ctx, &keelsonv1.WriteRequest{Table: table, PartitionKey: key, Mutations: incrementMutations})
	if err != nil {
		return 0, err
	}
	if len(response.GetCounters()) != 1 {
		return 0, newWrongAnswer("counter %q: one increment returned %d results", key, len(response.GetCounters()))
	}
	return response.GetCounters()[0], nil
}

func incrementWorkflow(ctx context.Context, target Target, table, key string) (int64, error) {
	return callCounter(ctx, target, table, key, methodIncrement)
}

func callCounter(ctx context.Context, target Target, table, key, method string) (int64, error) {
	return callForInteger(ctx, target, &keelsonv1.CallRequest{Table: table, Type: CounterType, Id: key, Method: method})
}

func callForInteger(ctx context.Context, target Target, request *keelsonv1.CallRequest) (int64, error) {
	response, err := target.Call(ctx, request)
	if err != nil {
		return 0, err
	}
	value, err := strconv.ParseInt(string(response.GetOutput()), 10, 64)
	if err != nil {
		return 0, newWrongAnswer("workflow %q: the output %q of %s is not an integer", request.Id, response.GetOutput(), request.Method)
	}
	return value, nil
}

type submitFunc func(ctx context.Context, target Target, table, key string) error

// deferredWorkload submits increments that workflows apply later. Its preload reads each counter's initial value.
type deferredWorkload struct {
	*counterWorkload
	submit submitFunc
}

func newDeferredWorkload(parameters Parameters, submit submitFunc, class Class) *deferredWorkload {
	return &deferredWorkload{counterWorkload: newCounterWorkload(parameters, incrementWorkflow, class), submit: submit}
}

func (d *deferredWorkload) executeOperation(ctx context.Context, w *worker) (Class, error) {
	index := w.random.Uint64N(d.KeyCount)
	err := d.submit(ctx, w.target, d.Table, d.formatKey(index))
	d.histories[index].countIncrement(err)
	return d.class, err
}

// verifyKey waits until the workflow has applied every acknowledged increment.
func (d *deferredWorkload) verifyKey(ctx context.Context, w *worker, index uint64) error {
	const pollInterval = 50 * time.Millisecond
	key := d.formatKey(index)
	history := &d.histories[index]
	low, _ := history.getExpectedRange()
	// Without a preload the initial value is unknown, and so is the upper bound.
	exclusive := !d.Shared && history.getHighest() > 0
	for {
		value, err := callCounter(ctx, w.target, d.Table, key, methodGet)
		if err != nil {
			return fmt.Errorf("wait for counter %q to reach %d: %w", key, low, err)
		}
		if value >= low || !wait.Sleep(ctx, pollInterval) {
			return history.checkTotal(key, value, exclusive)
		}
	}
}

func sendIncrement(ctx context.Context, target Target, table, key string) error {
	_, err := target.Send(ctx, &keelsonv1.SendRequest{Table: table, Type: CounterType, Id: key, Method: methodIncrement})
	return err
}

func scheduleIncrement(ctx context.Context, target Target, table, key string) error {
	_, err := callCounter(ctx, target, table, key, methodSchedule)
	return err
}
