// Package tools checks that the project's load generators and examples do not mix with an application's work.
package tools

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

const waitTimeout = time.Minute

func TestMain(m *testing.M) { harness.Main(m) }

// application is a user's worker whose type and sink are named "shipment" and "billing", as in the documentation.
type application struct {
	cluster *harness.Cluster
	client  *client.Client
	// billedIDs has the ID of each workflow whose charge reached the sink.
	billedIDs sync.Map
}

func startApplication(t *testing.T) *application {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 4}})
	a := &application{cluster: cluster, client: cluster.NewClient()}
	worker := workflow.NewWorker(workflow.Config{Endpoints: cluster.ListEndpoints(), Logger: slog.New(slog.DiscardHandler)})
	worker.Register(freight.NewShipmentType())
	worker.RegisterSink("billing", func(_ context.Context, effect workflow.Effect) error {
		a.billedIDs.Store(effect.WorkflowID, true)
		return nil
	})
	runUntilCleanup(t, func() { _ = worker.Run(t.Context()) })
	a.waitForWorkers(1)
	return a
}

// runUntilCleanup runs a function that returns when the test's context ends.
func runUntilCleanup(t *testing.T, run func()) {
	var running sync.WaitGroup
	running.Go(run)
	t.Cleanup(running.Wait)
}

func (a *application) waitForWorkers(expected float64) {
	for _, node := range a.cluster.ListNodes() {
		a.cluster.WaitUntil(waitTimeout, "the workers are connected", func() error {
			count, err := node.ReadMetric("keelson_workflow_workers")
			if err == nil && count != expected {
				err = fmt.Errorf("%v has %v workers, expected %v", node, count, expected)
			}
			return err
		})
	}
}

func (a *application) countBilledWorkflows() (count int) {
	for range a.billedIDs.Range {
		count++
	}
	return count
}

func TestVerifyBillsNoApplication(t *testing.T) {
	a := startApplication(t)
	harness.CreateTable(a.cluster, &keelsonv1.CreateTableRequest{Name: "scratch", PartitionCount: 2})
	a.cluster.WaitUntilHealthy()
	output, err := a.cluster.RunCommand(t.Context(), "verify", "--table", "scratch", "--workflows", "8", "--duration", "3s", "--json", "--pictures", t.TempDir())
	testutil.RequireNoError(t, err)
	if count := a.countBilledWorkflows(); count > 0 {
		t.Errorf("the application's sink received the charges of %d workflows of keelson verify", count)
	}
	if !strings.Contains(output, `"ledger_checked":true`) {
		t.Errorf("keelson verify did not check its ledger: %s", output)
	}
}

func TestExampleWorkerSharesNoWorkWithApplication(t *testing.T) {
	const chargeCount = 50
	a := startApplication(t)
	billingPath := filepath.Join(t.TempDir(), "billing.jsonl")
	runUntilCleanup(t, func() { _, _ = a.cluster.RunCommand(t.Context(), "example-worker", "--billing-file", billingPath) })
	a.waitForWorkers(2)
	for index := range chargeCount {
		workflowID := fmt.Sprint("order-", index)
		_, err := freight.Charge.Call(t.Context(), a.client, workflowID, freight.Amount{Cents: 500})
		testutil.RequireNoError(t, err)
		testutil.WaitUntil(t, waitTimeout, "the charge is delivered", func() bool {
			description, err := a.client.DescribeWorkflow(t.Context(), &keelsonv1.DescribeRequest{Type: "shipment", Id: workflowID})
			return err == nil && description.UndeliveredEffectCount == 0
		})
	}
	if count := a.countBilledWorkflows(); count != chargeCount {
		t.Fatalf("the application's sink received %d of %d charges", count, chargeCount)
	}

	_, err := freight.Charge.ForType("keelson.example.shipment").Call(t.Context(), a.client, "example", freight.Amount{Cents: 1})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, waitTimeout, "the example's charge is in its file", func() bool {
		content, _ := os.ReadFile(billingPath)
		return strings.Contains(string(content), `"workflow_id":"example"`)
	})
	testutil.RequireEqual(t, a.countBilledWorkflows(), chargeCount)
}

func TestBenchOverwritesNoApplicationItem(t *testing.T) {
	a := startApplication(t)
	_, err := a.client.Put(t.Context(), "tracking-7", "status", []byte("delivered"))
	testutil.RequireNoError(t, err)
	_, err = a.cluster.RunCommand(t.Context(), "bench", "--workload", "tracking", "--keys", "10", "--rate", "50", "--warmup", "0s", "--duration", "1s")
	testutil.RequireNoError(t, err)
	page, err := a.client.Scan(t.Context(), "tracking-7", client.ScanOptions{})
	testutil.RequireNoError(t, err)
	if len(page.Items) != 1 || string(page.Items[0].Value) != "delivered" {
		t.Fatalf("the application's key has %d items after keelson bench, expected its one unchanged item", len(page.Items))
	}
}
