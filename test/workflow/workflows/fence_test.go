package workflows

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// startBlockedStep commits one step, and then starts a call whose handler blocks under that same activation. It
// returns the handler's log line and the call's result.
func (f *fixture) startBlockedStep(ctx context.Context, workflowType, workflowID string) (logLine, <-chan error) {
	f.t.Helper()
	first, err := makeBillMethod(workflowType).Call(ctx, f.client, workflowID, billInput{})
	testutil.RequireNoError(f.t, err)
	result := make(chan error, 1)
	go func() {
		_, err := makeBillMethod(workflowType).Call(ctx, f.client, workflowID, billInput{BlockThrough: first.Steps[0].Activation})
		result <- err
	}()
	return f.waitForLines("the handler blocks", 1, func(line logLine) bool { return line.Event == eventBlocked })[workflowID], result
}

// releaseStep lets the blocked handler draw its nonce and return.
func (f *fixture) releaseStep(blocked logLine) {
	f.t.Helper()
	f.writeFile(releaseFile, "")
	f.waitForLines("the stale handler returns", 1, func(line logLine) bool {
		return line.Event == eventStep && line.Activation == blocked.Activation && line.Time > blocked.Time
	})
}

// checkStaleStep requires that the workflow has stepCount steps, of which only the first has the stale activation.
func (f *fixture) checkStaleStep(workflowType string, blocked logLine, stepCount int) {
	f.t.Helper()
	steps := f.checkLedger(workflowType, []string{blocked.ID})[0].Steps
	if len(steps) != stepCount || slices.ContainsFunc(steps[1:], func(step committedStep) bool { return step.Activation <= blocked.Activation }) {
		f.t.Fatalf("the steps are %+v, expected %d with only the first from activation %d", steps, stepCount, blocked.Activation)
	}
}

func TestPausedWorkerCommitsNothing(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.addWorker()
	f.addWorker()
	blocked, result := f.startBlockedStep(t.Context(), accountType, "account")
	paused, pauseTime := f.FindProcess(blocked.Worker), time.Now()
	f.Pause(paused)
	testutil.RequireNoError(f.t, <-result)
	f.reportDuration("time from the pause to the replacement's commit", time.Since(pauseTime), 2*time.Second)
	f.writeFile(releaseFile, "")
	f.Resume(paused)
	f.releaseStep(blocked)
	f.waitForMetric("keelson_workflow_workers", 6, f.ListNodes()...)
	f.checkStaleStep(accountType, blocked, 2)
}

// Fault case 14, on one primary: the result of activation 1 arrives after activation 2 has only read.
func TestDelayedResultIsRejectedAfterRead(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.addWorker()
	blocked, result := f.startBlockedStep(t.Context(), shortTimeoutType, "account")
	if err := <-result; !errors.Is(err, client.ErrHandlerFailed) {
		t.Fatalf("the blocked call returned %v, expected a handler timeout", err)
	}
	_, err := makeGetMethod(shortTimeoutType).Call(t.Context(), f.client, blocked.ID, struct{}{})
	testutil.RequireNoError(f.t, err)
	f.releaseStep(blocked)
	f.waitForMetric("keelson_workflow_rejected_results_total", 1, f.ListNodes()...)
	f.checkStaleStep(shortTimeoutType, blocked, 1)
}

// Fault case 14, on two primaries: the stale one accepts the result of activation 1, and cannot commit it.
func TestDelayedCommitIsRejectedAfterRead(t *testing.T) {
	f := startFixture(t, harness.Options{NetworkFaults: true})
	f.addWorker()
	staleNode := f.ListNodes()[0]
	ctx, cancel := context.WithCancel(t.Context())
	blocked, result := f.startBlockedStep(ctx, accountType, f.makeIDs("account", 1, staleNode)[0])
	cancel()
	if err := <-result; !errors.Is(err, client.ErrCanceled) {
		t.Fatalf("the abandoned call returned %v, expected a cancellation", err)
	}
	f.addWorker()
	f.Split(f.listSides())
	_, err := makeGetMethod(accountType).Call(t.Context(), f.client, blocked.ID, struct{}{})
	testutil.RequireNoError(f.t, err)
	stepCount := f.readMetric("keelson_workflow_steps_total", staleNode)
	f.releaseStep(blocked)
	f.WaitUntil(waitTimeout, "the stale primary proposes the step", func() error {
		if count, err := staleNode.ReadMetric("keelson_workflow_steps_total"); err != nil || count == stepCount {
			return errors.Join(err, errors.New("its step count has not risen"))
		}
		return nil
	})
	f.HealNetwork()
	f.waitForMetric("keelson_workflow_stale_activations_retired_total", 1, staleNode)
	f.checkStaleStep(accountType, blocked, 1)
}

// Fault case 18.
func TestDrainFencesHandlerThatNeverReturns(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.addWorker()
	drained := f.ListNodes()[0]
	blocked, result := f.startBlockedStep(t.Context(), accountType, f.makeIDs("account", 1, drained)[0])
	f.WaitUntil(harness.RecoveryTimeout/2, "the drain finishes before the handler's timeout", func() error {
		response := harness.CallAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.DrainNode, &keelsonv1.DrainNodeRequest{Node: drained.Name, KeepReplicas: true})
		if !response.Complete {
			return fmt.Errorf("the response is {%v}", response)
		}
		return nil
	})
	testutil.RequireNoError(f.t, <-result)
	f.WaitUntil(harness.RecoveryTimeout, "the status names the handler", func() error {
		output, err := f.RunCommand(t.Context(), "status")
		if err == nil && (!strings.Contains(output, blocked.ID) || !strings.Contains(output, blocked.Worker)) {
			err = fmt.Errorf("the output is:\n%s", output)
		}
		return err
	})
	f.checkStaleStep(accountType, blocked, 2)
}
