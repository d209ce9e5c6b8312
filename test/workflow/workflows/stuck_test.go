package workflows

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

// waitForWorkflowProblem waits until expected, which may be empty, is the only kind of workflow problem in the status.
func (f *fixture) waitForWorkflowProblem(expected problem.Kind) {
	f.t.Helper()
	f.WaitUntil(waitTimeout, fmt.Sprintf("the workflow problems have the kind %q", expected), func() error {
		var kinds []string
		for _, reported := range f.GetStatus().Problems {
			if slices.Contains([]problem.Kind{problem.NoWorker, problem.WorkflowsParked, problem.EffectsStuck}, problem.Kind(reported.Kind)) {
				kinds = append(kinds, reported.Kind)
			}
		}
		if strings.Join(slices.Compact(kinds), " ") != string(expected) {
			return fmt.Errorf("the kinds are %q", kinds)
		}
		return nil
	})
}

func (f *fixture) runTimedCommand(commandLine string) string {
	f.t.Helper()
	start := time.Now()
	output, err := f.RunCommand(f.t.Context(), strings.Fields(commandLine)...)
	testutil.RequireNoError(f.t, err)
	f.reportDuration(commandLine, time.Since(start), 3*time.Second)
	return output
}

func (f *fixture) waitForStuckCount(reason string, expected int) {
	f.t.Helper()
	f.WaitUntil(waitTimeout, fmt.Sprintf("%d workflows are stuck for the reason %q", expected, reason), func() error {
		output := f.runTimedCommand("workflow list --stuck --limit 0")
		if strings.Count(output, reason) != expected || strings.Count(output, "\n") != 1+expected {
			return fmt.Errorf("the list is %.500s", output)
		}
		return nil
	})
}

// The operator follows the runbooks for a missing worker, a failing handler and a failing sink.
func TestStuckWorkflowsAreReportedListedAndRetried(t *testing.T) {
	f := startFixture(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: selectSize(24, 40_000)}})
	workflowIDs := f.makeIDs("order", selectSize(40, 1000), nil)
	pay := workflow.NewMethod[struct{}, struct{}]("payment", "pay")
	testutil.RequireNoError(t, runForEach(t.Context(), workflowIDs, 8, func(ctx context.Context, _ int, workflowID string) error {
		return pay.Send(ctx, f.client, workflowID, struct{}{}, workflow.WithRequestID("pay"))
	}))
	f.waitForWorkflowProblem(problem.NoWorker)
	f.waitForStuckCount("no worker", len(workflowIDs))

	var isHandlerFixed, isSinkFixed atomic.Bool
	getFailure := func(isFixed *atomic.Bool) error {
		if isFixed.Load() {
			return nil
		}
		return errors.New("injected failure")
	}
	payment := workflow.NewType[struct{}]("payment")
	payment.MaxAttempts = 1
	workflow.Handle(payment, pay, func(step *workflow.Step[struct{}], _ struct{}) (struct{}, error) {
		step.Emit("bank", 1)
		return struct{}{}, getFailure(&isHandlerFixed)
	})
	worker := workflow.NewWorker(workflow.Config{Name: "payments", Endpoints: f.ListEndpoints()})
	worker.Register(payment)
	worker.RegisterSink("bank", func(context.Context, workflow.Effect) error { return getFailure(&isSinkFixed) })
	stopped := make(chan error)
	go func() { stopped <- worker.Run(t.Context()) }()
	t.Cleanup(func() { t.Logf("the worker returned %v", <-stopped) })

	f.waitForStuckCount("parked\n", len(workflowIDs))
	f.waitForWorkflowProblem(problem.WorkflowsParked)
	isHandlerFixed.Store(true)
	testutil.RequireEqual(t, f.runTimedCommand("workflow retry --stuck"), fmt.Sprintf("Resumed %d workflows of table \"default\"\n", len(workflowIDs)))
	f.waitForWorkflowProblem(problem.EffectsStuck)
	f.waitForStuckCount("failing effects (bank)", len(workflowIDs))
	isSinkFixed.Store(true)
	f.runTimedCommand("workflow retry --stuck payment")
	f.waitForWorkflowProblem("")
	f.waitForStuckCount("payment", 0)
}
