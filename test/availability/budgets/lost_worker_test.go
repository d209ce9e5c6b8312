package budgets

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow"
)

const (
	crashingWorkerArgument = "crashing-worker"
	culpritID              = "20"
)

// runCrashingWorker exits in the handler of culpritID, while the other handlers are still running.
func runCrashingWorker(endpoints string) error {
	definition := workflow.NewType[int]("test")
	workflow.Handle(definition, handle, func(step *workflow.Step[int], _ struct{}) (struct{}, error) {
		if step.GetWorkflowID() == culpritID {
			time.Sleep(20 * time.Millisecond)
			os.Exit(1)
		}
		time.Sleep(100 * time.Millisecond)
		step.State++
		return struct{}{}, nil
	})
	worker := workflow.NewWorker(workflow.Config{Endpoints: strings.Split(endpoints, ",")})
	worker.Register(definition)
	return worker.Run(context.Background())
}

func TestOnlyTheMessageThatEndsItsWorkerIsStuck(t *testing.T) {
	const healthyCount, maxExitCount = 40, 6
	f := startFixture(t)
	f.runConcurrently(healthyCount+1, 1, func(index int) error {
		return handle.Send(t.Context(), f.client, strconv.Itoa(index), struct{}{})
	})
	exitCount := f.restartWorkerUntil(func() error {
		stepCount := f.readMetric("keelson_workflow_steps_total")
		description, err := f.client.DescribeWorkflow(t.Context(), &keelsonv1.DescribeRequest{Type: "test", Id: culpritID})
		if err != nil || description.FailureCount == 0 || stepCount < healthyCount {
			return fmt.Errorf("%v steps have committed, and the culprit is {%v} (%w)", stepCount, description, err)
		}
		return nil
	})
	testutil.RequireValue(t, "the count of parked workflows", f.readMetric("keelson_workflows_parked_total"), 0)
	var stuck []string
	for request := (&keelsonv1.ListRequest{Stuck: true}); ; {
		page, err := f.client.ListWorkflows(t.Context(), request)
		testutil.RequireNoError(t, err)
		for _, summary := range page.Workflows {
			if summary.StuckReason != keelsonv1.StuckReason_STUCK_REASON_NO_WORKER {
				stuck = append(stuck, summary.Id+" "+summary.StuckReason.String())
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	testutil.RequireValue(t, "the stuck workflows", strings.Join(stuck, ", "), culpritID+" STUCK_REASON_LOST_WORKERS")
	if exitCount > maxExitCount {
		t.Errorf("the worker has exited %d times, expected at most %d", exitCount, maxExitCount)
	}
}

// restartWorkerUntil restarts a crashing worker until checkCondition succeeds, and returns the number of its exits.
func (f *fixture) restartWorkerUntil(checkCondition func() error) (exitCount int) {
	executable, err := os.Executable()
	testutil.RequireNoError(f.t, err)
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	result := make(chan int, 1)
	go func() {
		for count := 0; ; count++ {
			err := exec.CommandContext(ctx, executable, crashingWorkerArgument, strings.Join(f.ListEndpoints(), ",")).Run()
			if err == nil || ctx.Err() != nil {
				result <- count
				return
			}
		}
	}()
	f.WaitUntil(waitTimeout, "every message is handled or stuck", checkCondition)
	cancel()
	return <-result
}
