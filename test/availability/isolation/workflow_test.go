package isolation

import (
	"context"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

var handle = workflow.NewMethod[struct{}, struct{}]("test", "handle")

// startWorker runs handler in the test's process.
func startWorker(t *testing.T, cluster *harness.Cluster, handler func(*workflow.Step[int])) {
	definition := workflow.NewType[int]("test")
	workflow.Handle(definition, handle, func(step *workflow.Step[int], _ struct{}) (struct{}, error) {
		handler(step)
		return struct{}{}, nil
	})
	worker := workflow.NewWorker(workflow.Config{
		Endpoints: cluster.ListEndpoints(), DrainTimeout: time.Millisecond, Logger: slog.New(slog.DiscardHandler),
	})
	worker.Register(definition)
	result := make(chan error)
	go func() { result <- worker.Run(t.Context()) }()
	t.Cleanup(func() { t.Logf("the worker has ended: %v", <-result) })
}

func TestSendsWithSwappedTypeAndIDAreRefusedAndFailOver(t *testing.T) {
	const sendCount, maxTypeCount = 5000, 1024
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1}})
	store := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))
	var acceptedCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(16)
	for index := range sendCount {
		group.Go(func() error {
			err := handle.ForType(strconv.Itoa(index)).Send(t.Context(), store, "test", struct{}{})
			if err == nil {
				acceptedCount.Add(1)
			} else if client.GetCode(err) != client.ErrResourceExhausted {
				return err
			}
			return nil
		})
	}
	testutil.RequireNoError(t, group.Wait())
	if count := acceptedCount.Load(); count > 2*maxTypeCount {
		t.Errorf("%d types have messages; the limit is %d", count, maxTypeCount)
	}
	cluster.Kill(cluster.FindPrimary(0))
	startWorker(t, cluster, func(step *workflow.Step[int]) { step.State++ })
	_, err := handle.Call(t.Context(), store, "healthy", struct{}{})
	testutil.RequireNoError(t, err)
}

func TestQuotaLimitsRequestsAndTimersOfItsTableOnly(t *testing.T) {
	const rate, callerCount = 20, 200
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 1, RackCount: 1, PartitionCount: 4, ReplicaCount: 1},
	})
	runCommand := func(arguments string) error {
		_, err := cluster.RunCommand(t.Context(), strings.Fields(arguments)...)
		return err
	}
	testutil.RequireNoError(t, runCommand("table create limited --partitions 4 --replicas 1 --node-operations-per-second 20"))
	if err := runCommand("table set limited --node-bytes-per-second 5"); err == nil || !strings.Contains(err.Error(), "at least 65536") {
		t.Errorf("a quota of 5 bytes a second has the error %v, expected its minimum", err)
	}
	var operationCount atomic.Int64
	startWorker(t, cluster, func(step *workflow.Step[int]) {
		operationCount.Add(1)
		step.SetTimer("next", 0, handle.With(struct{}{}))
	})
	store, startTime := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout)), time.Now()
	_, err := handle.Call(t.Context(), store.SelectTable("limited"), "loop", struct{}{})
	testutil.RequireNoError(t, err)
	getConcurrently := func(ctx context.Context, table string) error {
		var group errgroup.Group
		for index := range callerCount {
			group.Go(func() error {
				_, err := store.SelectTable(table).Get(ctx, strconv.Itoa(index), "")
				if err == nil && table == "limited" {
					operationCount.Add(1)
				}
				return err
			})
		}
		return group.Wait()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	testutil.RequireValue(t, "whether a get beyond the quota has failed", getConcurrently(ctx, "limited") != nil, true)
	testutil.RequireNoError(t, getConcurrently(t.Context(), "default"))
	if count, limit := operationCount.Load(), int64(time.Since(startTime).Seconds()*rate)+5; count > limit {
		t.Errorf("%d operations have run, expected at most %d", count, limit)
	}

	testutil.RequireNoError(t, runCommand("table set limited --node-operations-per-second 0"))
	testutil.WaitUntil(t, harness.RecoveryTimeout, "the timers exceed the removed quota", func() bool {
		return operationCount.Load() > int64(time.Since(startTime).Seconds()*rate)+100
	})
}

func TestReconfigurationDuringLoadsOfResultsNamesNoStuckHandler(t *testing.T) {
	const workflowCount, fillerCount = 4, 12
	cluster := harness.Start(t, harness.Options{
		Shape:      devcluster.Shape{ManagerCount: 1, NodeCount: 1, RackCount: 1, PartitionCount: 1, ReplicaCount: 1},
		DiskFaults: true, NodeFlags: []string{"--memory", "64MiB"},
	})
	store := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))
	writeKeys(t, store, fillerCount, 1<<20)
	var returnCount atomic.Int64
	startWorker(t, cluster, func(step *workflow.Step[int]) {
		if step.GetWorkflowID() == "running" {
			<-t.Context().Done()
		}
		step.RequireVersion("item", 0)
		returnCount.Add(1)
	})
	disk := cluster.ListNodes()[0].Disk
	disk.SetReadDelay(400 * time.Millisecond)
	var callers errgroup.Group
	for index := range workflowCount {
		callers.Go(func() error {
			_, err := handle.Call(t.Context(), store, strconv.Itoa(index), struct{}{})
			return err
		})
	}
	testutil.WaitUntil(t, harness.RecoveryTimeout, "a handler has returned", func() bool { return returnCount.Load() > 0 })
	// A change of a setting restarts the primary.
	_, err := cluster.RunCommand(t.Context(), "table", "set", "default", "--node-operations-per-second", "1000000")
	testutil.RequireNoError(t, err)
	disk.SetReadDelay(0)
	testutil.RequireValue(t, "the code of the calls", client.GetCode(callers.Wait()), client.ErrConditionFailed)
	t.Logf("%d results were fenced", returnCount.Load()-workflowCount)
	// A node looks for stuck handlers only while a task is unanswered.
	testutil.RequireNoError(t, handle.Send(t.Context(), store, "running", struct{}{}))
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if warnings := strings.Join(cluster.GetStatus().Warnings, "\n"); strings.Contains(warnings, "has not returned") {
			t.Fatalf("the status warns: %s", warnings)
		}
	}
}
