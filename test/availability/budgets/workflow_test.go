package budgets

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/workflow"
)

var (
	runAction = workflow.NewMethod[[]byte, struct{}]("test", "run")
	countStep = workflow.NewMethod[[]byte, int]("test", "count")
)

// makeType returns a type whose method runAction runs action. countStep returns the number of its own steps.
func makeType(name string, action func(*workflow.Step[int]) error) *workflow.Type[int] {
	definition := workflow.NewType[int](name)
	definition.HandlerTimeout = 2 * waitTimeout
	workflow.Handle(definition, runAction.ForType(name), func(step *workflow.Step[int], _ []byte) (struct{}, error) {
		return struct{}{}, action(step)
	})
	workflow.Handle(definition, countStep.ForType(name), func(step *workflow.Step[int], _ []byte) (int, error) {
		step.State++
		return step.State, nil
	})
	return definition
}

func (f *fixture) waitForCount(description string, counter *atomic.Int64, expected int64) {
	f.t.Helper()
	f.WaitUntil(waitTimeout, description, func() error {
		if count := counter.Load(); count < expected {
			return fmt.Errorf("the count is %d, expected %d", count, expected)
		}
		return nil
	})
}

func TestHangingSinksCallsAndMessagesStopNoOtherWork(t *testing.T) {
	const hangingCount = 12
	f := startWithPartitions(t, 1)
	payload := make([]byte, 1<<20-1024)
	var hangCount, deliveredCount atomic.Int64
	waitForEnd := func() error {
		hangCount.Add(1)
		<-t.Context().Done()
		return t.Context().Err()
	}
	f.startWorker(func(worker *workflow.Worker) {
		worker.Register(makeType("hanging", func(*workflow.Step[int]) error { return waitForEnd() }))
		worker.Register(makeType("test", func(step *workflow.Step[int]) error {
			if step.GetWorkflowID() == "victim" {
				step.Emit("healthy", payload)
			} else {
				step.Emit("hanging", payload)
			}
			return nil
		}))
		worker.RegisterSink("hanging", func(context.Context, workflow.Effect) error { return waitForEnd() })
		worker.RegisterSink("healthy", func(context.Context, workflow.Effect) error {
			deliveredCount.Add(1)
			return nil
		})
	})
	f.runConcurrently(hangingCount, 1, func(index int) error {
		go func() {
			_, _ = runAction.ForType("hanging").Call(t.Context(), f.client, fmt.Sprint("callee", index), payload)
		}()
		if err := runAction.ForType("hanging").Send(t.Context(), f.client, strconv.Itoa(index), payload); err != nil {
			return err
		}
		_, err := runAction.Call(t.Context(), f.client, strconv.Itoa(index), nil)
		return err
	})
	f.waitForCount("the budgets of calls, messages and deliveries are full", &hangCount, 3*5)

	testutil.RequireNoError(t, runAction.Send(t.Context(), f.client, "victim", payload))
	f.waitForCount("the other sink has its effect", &deliveredCount, 1)
	_, err := countStep.ForType("hanging").Call(t.Context(), f.client, "victim", payload)
	testutil.RequireNoError(t, err)
}

func TestHandlersThatCallTheirOwnTypeFinish(t *testing.T) {
	const callCount = 32
	f := startWithPartitions(t, 1)
	input := make([]byte, 500_000)
	definition := makeType("test", func(step *workflow.Step[int]) error {
		_, err := countStep.Call(step.GetContext(), f.client, "inner"+step.GetWorkflowID(), input)
		return err
	})
	var callers sync.WaitGroup
	defer callers.Wait()
	callers.Go(func() {
		// The calls fill their budget before any handler runs.
		for count := 0.0; count < 10 && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			count, _ = f.node.ReadMetric("keelson_workflow_queued_calls")
		}
		f.startWorker(func(worker *workflow.Worker) { worker.Register(definition) })
	})
	f.runConcurrently(callCount, callCount, func(index int) error {
		_, err := runAction.Call(t.Context(), f.client, strconv.Itoa(index), input)
		return err
	})
}

func TestMethodThatCallsItselfOnOtherWorkflowsFinishes(t *testing.T) {
	const callCount = 5
	f := startWithPartitions(t, 1)
	input := make([]byte, 900_000) // Together they exceed activation.MaxBudgetBytes.
	var startedCount atomic.Int64
	allStarted := make(chan struct{})
	f.startWorker(func(worker *workflow.Worker) {
		worker.Register(makeType("test", func(step *workflow.Step[int]) error {
			if count := startedCount.Add(1); count > callCount {
				return nil
			} else if count == callCount {
				close(allStarted)
			}
			select {
			case <-allStarted:
			case <-t.Context().Done():
			}
			_, err := runAction.Call(step.GetContext(), f.client, "inner"+step.GetWorkflowID(), nil)
			return err
		}))
	})
	f.runConcurrently(callCount, callCount, func(index int) error {
		_, err := runAction.Call(t.Context(), f.client, strconv.Itoa(index), input)
		return err
	})
}

func TestSlowSinkKeepsItsProgress(t *testing.T) {
	const effectCount, acceptedCount = 70, 8
	f := startWithPartitions(t, 1)
	var startedCount atomic.Int64
	f.startWorker(func(worker *workflow.Worker) {
		worker.Register(makeType("test", func(step *workflow.Step[int]) error {
			for index := range effectCount {
				step.Emit("slow", index)
			}
			return nil
		}))
		worker.RegisterSink("slow", func(ctx context.Context, _ workflow.Effect) error {
			if startedCount.Add(1) > acceptedCount {
				<-ctx.Done()
				return ctx.Err()
			}
			time.Sleep(500 * time.Millisecond)
			return nil
		})
	})
	_, err := runAction.Call(t.Context(), f.client, "emitter", nil)
	testutil.RequireNoError(t, err)
	f.waitForCount("the sink hangs", &startedCount, acceptedCount+1)
	// One accepted effect may share its delivery with the one that hangs.
	if count := f.readMetric("keelson_workflow_undelivered_effects"); count > effectCount-acceptedCount+1 {
		t.Errorf("%v of %d effects are undelivered, although the sink has accepted %d", count, effectCount, acceptedCount)
	}
}

func TestWaitingMessagesAreReadFromTheDiskAboutOnce(t *testing.T) {
	const messageCount, inputBytes = 200, 500_000
	f := startWithPartitions(t, 1)
	input := make([]byte, inputBytes)
	f.runConcurrently(messageCount, 4, func(index int) error { return runAction.Send(t.Context(), f.client, strconv.Itoa(index), input) })
	countColdReads := func() float64 {
		return f.readMetric("keelson_store_cold_gets_total") + f.readMetric("keelson_store_cold_scans_total")
	}
	earlierCount, startTime := countColdReads(), time.Now()
	var stepCount atomic.Int64
	f.startWorker(func(worker *workflow.Worker) {
		worker.Register(makeType("test", func(*workflow.Step[int]) error {
			// The first steps are slow, so that all other messages wait.
			time.Sleep(max(time.Second-time.Since(startTime), 20*time.Millisecond))
			stepCount.Add(1)
			return nil
		}))
	})
	f.waitForCount("all messages are handled", &stepCount, messageCount)
	// A step reads a control record, a state and a message, whose size takes a second round.
	const maxReadsPerMessage = 4
	count := countColdReads() - earlierCount
	if t.Logf("%v reads reached the engine", count); count == 0 || count > maxReadsPerMessage*messageCount {
		t.Errorf("expected 1 to %d reads", maxReadsPerMessage*messageCount)
	}
}

func TestHandlerThatPagesWithoutEndIsParked(t *testing.T) {
	f := startWithPartitions(t, 1)
	f.writeItems(1, 1000, 10)
	definition := makeType("test", func(step *workflow.Step[int]) (err error) {
		for page := (client.Page{}); err == nil; {
			page, err = step.ScanItems(client.ScanOptions{Limit: 10, PageToken: page.NextPageToken})
		}
		return err
	})
	definition.MaxAttempts = 2
	f.startWorker(func(worker *workflow.Worker) { worker.Register(definition) })
	testutil.RequireNoError(t, runAction.Send(t.Context(), f.client, "0", nil))
	testutil.WaitUntil(t, waitTimeout, "the workflow is parked", func() bool { return f.readMetric("keelson_workflows_parked_total") == 1 })
}

func TestConditionsOnLargeItemsCommitWithinMemory(t *testing.T) {
	const itemCount = 300
	f := startWithPartitions(t, 1)
	f.writeItems(1, itemCount, 1<<20)
	write := client.Write{PartitionKey: "0", Mutations: []client.Mutation{client.Put("result", nil)}}
	for item, err := range f.client.ScanAll(t.Context(), "0", client.ScanOptions{}) {
		testutil.RequireNoError(t, err)
		write.Conditions = append(write.Conditions, client.Condition{SortKey: fmt.Sprintf("%04d", len(write.Conditions)), Version: item.Version})
	}
	_, err := f.client.Write(t.Context(), write)
	testutil.RequireNoError(t, err)
	f.requireMemoryWithinBudget()
}
