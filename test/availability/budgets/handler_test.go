package budgets

import (
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/workflow"
)

var handle = workflow.NewMethod[struct{}, struct{}]("test", "handle")

// runStoredMessages stores one message for each workflow, and only then starts a worker. No step may fail.
func (f *fixture) runStoredMessages(workflowCount int, handler func(step *workflow.Step[int]) error) {
	f.runConcurrently(workflowCount, 16, func(index int) error {
		return handle.Send(f.t.Context(), f.client, strconv.Itoa(index), struct{}{})
	})
	definition := workflow.NewType[int]("test")
	workflow.Handle(definition, handle, func(step *workflow.Step[int], _ struct{}) (struct{}, error) {
		step.State++
		return struct{}{}, handler(step)
	})
	f.startWorker(func(worker *workflow.Worker) { worker.Register(definition) })
	f.WaitUntil(waitTimeout, "all messages are handled", func() error {
		testutil.RequireValue(f.t, "the count of failed steps", f.readMetric("keelson_workflow_failed_steps_total"), 0)
		if stepCount := f.readMetric("keelson_workflow_steps_total"); int(stepCount) != workflowCount {
			return fmt.Errorf("%v of %d steps have committed", stepCount, workflowCount)
		}
		return nil
	})
}

func TestHandlersThatGetLargeItemsAllCommit(t *testing.T) {
	const workflowCount, valueBytes = 200, 1 << 20
	f := startFixture(t)
	f.writeItems(workflowCount, 1, valueBytes)
	f.runStoredMessages(workflowCount, func(step *workflow.Step[int]) error {
		item, err := step.GetItem("0000")
		if err == nil && len(item.Value) != valueBytes {
			return fmt.Errorf("the item has %d bytes, expected %d", len(item.Value), valueBytes)
		}
		return err
	})
	f.requireMemoryWithinBudget()
}

func TestHandlersThatScanStayWithinMemory(t *testing.T) {
	const scansPerHandler = 4
	f := startFixture(t)
	f.writeItems(pageKeyCount, pageItemCount, pageValueBytes)
	var started sync.WaitGroup
	started.Add(pageKeyCount)
	var firstAttempts sync.Map
	f.runStoredMessages(pageKeyCount, func(step *workflow.Step[int]) (err error) {
		if _, isRepeated := firstAttempts.LoadOrStore(step.GetWorkflowID(), true); !isRepeated {
			started.Done()
		}
		started.Wait()
		for count := 0; count < scansPerHandler && err == nil; count++ {
			_, err = step.ScanItems(client.ScanOptions{})
		}
		return err
	})
	f.requireMemoryWithinBudget()
}
