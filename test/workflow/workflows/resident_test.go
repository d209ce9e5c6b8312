package workflows

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

func TestResidentsRestartAfterSilentDeath(t *testing.T) {
	for name, silence := range map[string]func(*harness.Cluster, ...*harness.Process){
		"pause": (*harness.Cluster).Pause, "disconnect": (*harness.Cluster).Disconnect,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, harness.Options{NetworkFaults: true})
			victim := f.addWorker()
			workflowIDs := f.makeIDs("biller", selectSize(50, 10_000), nil)
			f.startResidents(workflowIDs)
			replacement := f.addWorker()
			deathTime := time.Now()
			silence(f.Cluster, victim)
			restarted := f.waitForLines("all residents run again", len(workflowIDs), func(line logLine) bool {
				return line.Event == eventRunStarted && line.Worker == replacement.Name
			})
			f.reportDuration(fmt.Sprintf("time until %d residents run again", len(workflowIDs)), findLatestTime(restarted).Sub(deathTime), 2*time.Second)

			f.Resume(victim)
			f.HealNetwork()
			f.waitForMetric("keelson_workflow_worker_retired_tasks_total", float64(len(workflowIDs)), f.ListNodes()...)
			f.checkLedger(residentType, workflowIDs)
		})
	}
}

// The cluster has more nodes than one worker is assigned, so the others must discover it.
func TestEveryPrimaryFindsWorkerWithoutManager(t *testing.T) {
	nodeCount := selectSize(40, 120)
	f := startFixture(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: nodeCount, RackCount: 4, PartitionCount: 2 * nodeCount},
	})
	workflowIDs := f.makeIDs("account", 20*nodeCount, nil)
	f.Kill(f.ListManagers()...)
	f.AddProcesses(devcluster.RoleWorker, 1)
	f.WaitUntil(waitTimeout, "the worker connects to its assigned nodes", func() error {
		if count, err := sumMetric("keelson_workflow_workers", f.ListNodes()...); err != nil || count < 32 || count > 35 {
			return fmt.Errorf("it has %v connections, expected 32 to 35 (error: %w)", count, err)
		}
		return nil
	})
	start := time.Now()
	testutil.RequireNoError(f.t, runForEach(t.Context(), workflowIDs, concurrency, func(ctx context.Context, _ int, workflowID string) error {
		_, err := create.Call(ctx, f.client, workflowID, struct{}{})
		return err
	}))
	f.reportDuration(fmt.Sprintf("time until all %d nodes have run steps", nodeCount), time.Since(start), 2*time.Second)
	f.checkLedger(accountType, workflowIDs)
}

func TestFlappingLinkParksNothingAndAbortsNoCall(t *testing.T) {
	f := startFixture(t, harness.Options{NetworkFaults: true})
	worker := f.addWorker()
	// Backoffs that double for this long would exceed the recovery timeout.
	f.expectRecoveryFromFlaps(36, func() { f.Isolate(worker) }, func() { f.HealNetwork() })
	if f.readMetric(`keelson_workflow_deactivations_total{reason="worker_lost"}`, f.ListNodes()...) == 0 {
		t.Error("no workflow has lost its worker, expected at least one")
	}
}

// A handler can cause a stall, so these losses count.
func TestStallsOfWorkerParkNothingAndAbortNoCall(t *testing.T) {
	f := startFixture(t, harness.Options{})
	worker := f.addWorker()
	f.expectRecoveryFromFlaps(6, func() { f.Pause(worker) }, func() { f.Resume(worker) })
	if f.readMetric("keelson_workflow_failed_steps_total", f.ListNodes()...) == 0 {
		t.Error("no loss has started a backoff, expected at least one")
	}
}

// expectRecoveryFromFlaps repeats a fault of the only worker during a call and 50 Run functions.
func (f *fixture) expectRecoveryFromFlaps(cycleCount int, startFault, endFault func()) {
	const downTime, upTime, recoveryTimeout = 1200 * time.Millisecond, 800 * time.Millisecond, 30 * time.Second
	t := f.t
	workflowIDs := f.makeIDs("biller", 50, nil)
	f.startResidents(workflowIDs)
	callResult := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(cycleCount)*(downTime+upTime)+recoveryTimeout)
		defer cancel()
		input := billInput{BlockThrough: math.MaxUint64}
		_, err := makeBillMethod(accountType).Call(ctx, f.client, "healthy", input, workflow.WithRequestID("request"))
		callResult <- err
	}()
	for range cycleCount {
		startFault()
		time.Sleep(downTime)
		endFault()
		time.Sleep(upTime)
	}
	healTime := time.Now()
	f.writeFile(releaseFile, "")
	f.writeFile(billingFile, "1s")
	committed := f.waitForLines("all residents commit", len(workflowIDs), func(line logLine) bool { return line.Event == eventCommitted })
	if delay := findLatestTime(committed).Sub(healTime); delay > recoveryTimeout {
		t.Errorf("the last resident has committed after %v, expected at most %v", delay, recoveryTimeout)
	}
	testutil.RequireNoError(t, <-callResult)
	testutil.RequireValue(t, "the parked workflows", f.readMetric("keelson_workflows_parked_total", f.ListNodes()...), 0)
}
