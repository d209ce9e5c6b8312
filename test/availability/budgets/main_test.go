// Package budgets checks on real processes that one workload exhausts neither a node's memory nor the capacity of others.
package budgets

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

const (
	memoryBytes = 256 << 20
	// waitTimeout only ends a test that makes no progress.
	waitTimeout = 2 * time.Minute
)

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == crashingWorkerArgument {
		fmt.Fprintln(os.Stderr, runCrashingWorker(os.Args[2]))
		return
	}
	harness.Main(m)
}

// fixture is a cluster of one node, which therefore receives all the load.
type fixture struct {
	*harness.Cluster
	t      *testing.T
	node   *harness.Process
	client *client.Client
}

func startFixture(t *testing.T) *fixture { return startWithPartitions(t, 8) }

func startWithPartitions(t *testing.T, partitionCount int) *fixture {
	cluster := harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 1, RackCount: 1, PartitionCount: partitionCount, ReplicaCount: 1},
		NodeFlags: []string{"--memory", strconv.Itoa(memoryBytes)},
	})
	return &fixture{cluster, t, cluster.ListNodes()[0], cluster.NewClient(client.WithDefaultTimeout(waitTimeout))}
}

// runConcurrently repeats action for each index until it is not shed.
func (f *fixture) runConcurrently(count, goroutineCount int, action func(index int) error) {
	f.t.Helper()
	var group errgroup.Group
	group.SetLimit(goroutineCount)
	deadline := time.Now().Add(waitTimeout)
	for index := range count {
		group.Go(func() error {
			err := action(index)
			for client.GetCode(err) == client.ErrResourceExhausted && time.Now().Before(deadline) {
				err = action(index)
			}
			return err
		})
	}
	testutil.RequireNoError(f.t, group.Wait())
}

// writeItems stores itemCount items under each of the partition keys "0", "1" and so on.
func (f *fixture) writeItems(keyCount, itemCount, valueBytes int) {
	f.t.Helper()
	value := make([]byte, valueBytes)
	f.runConcurrently(keyCount, 2, func(index int) error {
		write := client.Write{PartitionKey: strconv.Itoa(index)}
		for itemIndex := range itemCount {
			write.Mutations = append(write.Mutations, client.Put(fmt.Sprintf("%04d", itemIndex), value))
			if len(write.Mutations)*valueBytes >= 1<<20 || itemIndex == itemCount-1 {
				if _, err := f.client.Write(f.t.Context(), write); err != nil {
					return err
				}
				write.Mutations = nil
			}
		}
		return nil
	})
}

// startWorker runs a worker in the test's process.
func (f *fixture) startWorker(register func(*workflow.Worker)) {
	worker := workflow.NewWorker(workflow.Config{
		Endpoints: f.ListEndpoints(), DrainTimeout: time.Millisecond, Logger: slog.New(slog.DiscardHandler),
	})
	register(worker)
	ctx, cancel := context.WithCancel(f.t.Context())
	result := make(chan error)
	go func() { result <- worker.Run(ctx) }()
	f.t.Cleanup(func() {
		cancel()
		f.t.Logf("the worker has ended: %v", <-result)
	})
}

func (f *fixture) readMetric(name string) float64 {
	f.t.Helper()
	value, err := f.node.ReadMetricWithin(waitTimeout, name)
	testutil.RequireNoError(f.t, err)
	return value
}

// readMemory returns a size of the node in bytes.
func (f *fixture) readMemory(field string) int {
	f.t.Helper()
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", f.node.GetPID()))
	harness.RequireFeature(f.t, "/proc/PID/status", err)
	_, rest, _ := strings.Cut(string(content), field+":")
	sizeKiB, err := strconv.Atoi(strings.Fields(rest)[0])
	testutil.RequireNoError(f.t, err)
	return sizeKiB << 10
}

func (f *fixture) requireMemoryWithinBudget() {
	f.t.Helper()
	peakBytes := f.readMemory("VmHWM")
	f.t.Logf("the node's peak resident size is %d MiB", peakBytes>>20)
	if peakBytes > memoryBytes {
		f.t.Errorf("the node has exceeded its budget of %d MiB", memoryBytes>>20)
	}
}
