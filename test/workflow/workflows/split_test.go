package workflows

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// listSides returns the sides of a split. The minority is node-0, worker-0 and one manager member.
func (f *fixture) listSides() (minority, majority []*harness.Process) {
	minority = []*harness.Process{f.ListNodes()[0], f.ListWorkers()[0], f.ListManagers()[0]}
	return minority, harness.Exclude(f.ListProcesses(), minority...)
}

func TestSplitRetiresDuplicatesAndBillsOnce(t *testing.T) {
	f := startFixture(t, harness.Options{NetworkFaults: true})
	count, staleNode, staleWorker := selectSize(300, 30_000), f.ListNodes()[0], f.addWorker()
	workflowIDs := f.makeIDs("biller", count, staleNode)
	staleRuns := f.startResidents(workflowIDs)
	// This worker runs only from the split on, so that no workflow moves to it earlier.
	currentWorker := f.addWorker()
	f.Kill(currentWorker)
	f.writeFile(billingFile, selectSize("300ms", "4s"))
	f.waitForLines("every workflow commits a step", count, func(line logLine) bool { return line.Event == eventCommitted })

	// A workflow whose step is in progress at the split would draw no further nonce on the minority side.
	f.stopBilling()
	const retiredMetric = "keelson_workflow_stale_activations_retired_total"
	retiredBefore := f.readMetric(retiredMetric, staleNode)
	f.Split(f.listSides())
	splitTime := time.Now()
	f.StartProcesses(currentWorker)
	f.writeFile(billingFile, selectSize("300ms", "4s"))
	staleSteps := f.waitForLines("every workflow runs a step on the minority side", count, func(line logLine) bool {
		return line.Event == eventStep && line.Worker == staleWorker.Name && line.Time > splitTime.UnixMicro()
	})
	currentSteps := f.waitForLines("every workflow commits a step on the majority side", count, func(line logLine) bool {
		return line.Event == eventCommitted && line.Worker == currentWorker.Name
	})
	for workflowID, stale := range staleSteps {
		if current := currentSteps[workflowID]; stale.Activation != staleRuns[workflowID].Activation || current.Activation <= stale.Activation {
			t.Fatalf("workflow %q started as %+v, and ran %+v and %+v", workflowID, staleRuns[workflowID], stale, current)
		}
	}

	healTime := time.Now()
	f.HealNetwork()
	endedRuns := f.waitForLines("every duplicate is retired", count, func(line logLine) bool {
		return line.Event == eventRunEnded && line.Activation == staleRuns[line.ID].Activation
	})
	for _, ended := range endedRuns {
		if ended.Time < healTime.UnixMicro() {
			t.Fatalf("%+v ended before the heal, so it was not running on both sides at once", ended)
		}
	}
	t.Logf("%d workflows ran on both sides at once; the split lasted %v", count, healTime.Sub(splitTime).Round(time.Millisecond))
	f.reportDuration("time from the heal to the last retirement", findLatestTime(endedRuns).Sub(healTime), 2*time.Second)
	retiredCount := f.readMetric(retiredMetric, staleNode) - retiredBefore
	if t.Logf("%s rose by %v", retiredMetric, retiredCount); retiredCount < float64(count) {
		t.Errorf("expected a rise of at least %d", count)
	}
	f.waitForLines("every workflow commits a step after the heal", count, func(line logLine) bool {
		return line.Event == eventCommitted && line.Time > healTime.UnixMicro()
	})
	f.stopBilling()
	for index, committed := range f.checkLedger(residentType, workflowIDs) {
		for _, step := range committed.Steps {
			if step.Nonce == staleSteps[workflowIDs[index]].Nonce {
				t.Fatalf("workflow %q committed the step of its duplicate: %+v", workflowIDs[index], step)
			}
		}
	}
}

func TestWorkflowStartedOnBothSidesExistsOnce(t *testing.T) {
	f := startFixture(t, harness.Options{NetworkFaults: true})
	f.addWorker()
	f.addWorker()
	workflowIDs := f.makeIDs("account", selectSize(300, 30_000), nil)
	minority, majority := f.listSides()
	sides := []harness.Addresses{f.ListAddresses(minority...), f.ListAddresses(majority...)}
	var clients [2]*client.Client
	for side := range sides {
		host := f.NewHost()
		sides[side], clients[side] = append(sides[side], host.Address), f.NewClient(client.WithDialer(host.Dial), client.WithDefaultTimeout(waitTimeout))
		_, err := clients[side].GetLayout(t.Context())
		testutil.RequireNoError(f.t, err)
	}
	f.SplitHosts(sides...)

	var results [2][]history
	startAll := func(side, goroutineCount int) error {
		results[side] = make([]history, len(workflowIDs))
		return runForEach(t.Context(), workflowIDs, goroutineCount, func(ctx context.Context, index int, workflowID string) (err error) {
			results[side][index], err = create.Call(ctx, clients[side], workflowID, struct{}{})
			return err
		})
	}
	// All calls of the minority side are in progress at once, and are retried until the heal.
	minorityDone := make(chan error, 1)
	go func() { minorityDone <- startAll(0, len(workflowIDs)) }()
	testutil.RequireNoError(f.t, startAll(1, concurrency))
	f.HealNetwork()
	testutil.RequireNoError(f.t, <-minorityDone)

	for index, committed := range f.checkLedger(accountType, workflowIDs) {
		if expected := fmt.Sprint(committed); len(committed.Steps) != 1 || fmt.Sprint(results[0][index]) != expected || fmt.Sprint(results[1][index]) != expected {
			t.Fatalf("workflow %q has the state %v; the two sides saw %v and %v", workflowIDs[index], committed, results[0][index], results[1][index])
		}
	}
	listedCount := 0
	for request := (&keelsonv1.ListRequest{Type: accountType}); ; {
		page, err := f.client.ListWorkflows(t.Context(), request)
		testutil.RequireNoError(f.t, err)
		if listedCount, request.PageToken = listedCount+len(page.Workflows), page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	if listedCount != len(workflowIDs) {
		t.Fatalf("the table lists %d workflows, expected %d", listedCount, len(workflowIDs))
	}
}
