// Command stepcost prints the nodes' CPU time for each kind of workflow step, with and without history. It creates two tables on
// an otherwise idle cluster, and is its own worker.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow"
)

const (
	typeName, sinkName, replyMethod = "stepcost", "stepcost", "reply"
	sendingSinkName                 = "stepcost-send"
	callerCount, workflowCount      = 256, 2000
	partitionCount                  = 48
	undeliveredGauge                = "keelson_workflow_undelivered_effects"
)

// stepCounts holds the steps of one operation of each kind. An operation starts with a call. "sink-send" does the work of
// "sink-request" with an effect, a timer and a sink that sends its result.
var stepCounts = map[string]int{"step": 1, "effect": 1, "message": 2, "sink-request": 2, "sink-send": 2, "workflow-request": 3}

var runStep = workflow.NewMethod[string, int](typeName, "run")

func newWorker(store *client.Client, endpoints, tables []string) *workflow.Worker {
	counter := workflow.NewType[int](typeName)
	workflow.Handle(counter, runStep, func(step *workflow.Step[int], kind string) (int, error) {
		request, receiverID := workflow.Request{ReplyMethod: replyMethod, Timeout: time.Minute}, step.GetWorkflowID()+"-receiver"
		switch step.State++; kind {
		case "effect":
			step.Emit(sinkName, step.State)
		case "message":
			step.Send(receiverID, runStep.With("step"))
		case "sink-request":
			step.RequestSink(sinkName, step.State, request)
		case "sink-send":
			step.Emit(sendingSinkName, step.State)
			step.SetTimer("timeout", request.Timeout, runStep.With("step"))
		case "result":
			step.CancelTimer("timeout")
		case "workflow-request":
			step.RequestWorkflow(receiverID, runStep.With("step"), request)
		}
		return step.State, nil
	})
	workflow.HandleReply(counter, replyMethod, func(step *workflow.Step[int], reply workflow.Reply[int]) error {
		if reply.Status != workflow.ReplyOK {
			return fmt.Errorf("the reply is %+v, expected a result", reply)
		}
		step.State++
		return nil
	})
	worker := workflow.NewWorker(workflow.Config{Endpoints: endpoints, Tables: tables, Logger: slog.New(slog.DiscardHandler)})
	worker.Register(counter)
	workflow.RegisterReplySink(worker, sinkName, func(context.Context, workflow.Effect) (int, error) { return 1, nil })
	worker.RegisterSink(sendingSinkName, func(ctx context.Context, effect workflow.Effect) error {
		return runStep.Send(ctx, store.SelectTable(effect.Table), effect.WorkflowID, "result", workflow.WithRequestID(effect.IdempotencyKey))
	})
	return worker
}

// sumCounters adds the metrics of all nodes.
func sumCounters(ctx context.Context, store *client.Client) (map[string]float64, error) {
	nodes, err := store.GetAdmin().ListNodes(ctx, &keelsonv1.ListNodesRequest{})
	sums := map[string]float64{}
	for _, node := range nodes.GetNodes() {
		counters, err := rig.PlainPages.FetchCounters(ctx, node.HttpAddress, undeliveredGauge)
		if err != nil {
			return nil, err
		}
		for name, value := range counters {
			sums[name] += value
		}
	}
	return sums, err
}

// measureKind runs operationCount operations, and waits for all their steps and effects.
func measureKind(ctx context.Context, table *client.Client, kind string, operationCount int) (result string, _ error) {
	before, err := sumCounters(ctx, table)
	if err != nil {
		return "", err
	}
	var startedCount atomic.Int64
	var callers errgroup.Group
	for range callerCount {
		callers.Go(func() error {
			for index := startedCount.Add(1); index <= int64(operationCount); index = startedCount.Add(1) {
				if _, err := runStep.Call(ctx, table, fmt.Sprint("workflow-", index%workflowCount), kind); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := callers.Wait(); err != nil {
		return "", err
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		after, err := sumCounters(ctx, table)
		if err != nil {
			return "", err
		}
		getIncrease := func(name string) float64 { return (after[name] - before[name]) / float64(operationCount) }
		if after[undeliveredGauge] == 0 && getIncrease("keelson_workflow_steps_total") >= float64(stepCounts[kind]) {
			return fmt.Sprintf("%6.1f µs %6.0f WAL bytes", 1e6*getIncrease("process_cpu_seconds_total"),
				getIncrease("keelson_wal_written_bytes_total")), nil
		}
	}
	return "", errors.New("the steps and effects have not ended within a minute")
}

func runBenchmark(ctx context.Context, endpoints, kinds []string, operationCount, roundCount int) error {
	store, err := client.New(endpoints)
	if err != nil {
		return err
	}
	defer store.Close()
	retentions := []time.Duration{0, 7 * 24 * time.Hour}
	var tables []string
	for index, retention := range retentions {
		tables = append(tables, "stepcost-"+rand.Text())
		if _, err := store.GetAdmin().CreateTable(ctx, &keelsonv1.CreateTableRequest{
			Name: tables[index], PartitionCount: partitionCount, Settings: &keelsonv1.TableSettings{HistoryRetention: durationpb.New(retention)},
		}); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	workerContext, stopWorker := context.WithCancel(ctx)
	group.Go(func() error { return newWorker(store, endpoints, tables).Run(workerContext) })
	group.Go(func() error {
		defer stopWorker()
		// Round 0 is the warm-up.
		for round := range 1 + roundCount {
			for _, kind := range kinds {
				for index, table := range tables {
					result, err := measureKind(ctx, store.SelectTable(table), kind, operationCount)
					if err != nil {
						return fmt.Errorf("kind %q: %w", kind, err)
					}
					fmt.Printf("round %d  %-16s  history %-5t  %s\n", round, kind, retentions[index] != 0, result)
				}
			}
		}
		return nil
	})
	return group.Wait()
}

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7410", "comma-separated native addresses of nodes")
	kinds := flag.String("kinds", "step,effect,message,sink-request,sink-send,workflow-request", "comma-separated kinds of operations")
	operationCount := flag.Int("operations", 100_000, "operations in one measurement")
	roundCount := flag.Int("rounds", 3, "measurements of each kind and table, after a warm-up")
	flag.Parse()
	for kind := range strings.SplitSeq(*kinds, ",") {
		if stepCounts[kind] == 0 {
			fmt.Fprintf(os.Stderr, "stepcost: kind %q is unknown\n", kind)
			os.Exit(2)
		}
	}
	if err := runBenchmark(context.Background(), strings.Split(*endpoints, ","), strings.Split(*kinds, ","), *operationCount, *roundCount); err != nil {
		fmt.Fprintln(os.Stderr, "stepcost:", err)
		os.Exit(1)
	}
}
