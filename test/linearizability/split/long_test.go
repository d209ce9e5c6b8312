package split_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/injector"
)

var (
	isLong     = flag.Bool("split.long", false, "run the tests that take minutes")
	seed       = flag.Uint64("split.seed", 1, "seed of the fault schedule")
	preloadMiB = flag.Int("split.mib", 256, "size of the partition whose splits TestPauses measures")
)

func requireLongRun(t *testing.T) {
	if !*isLong {
		t.Skip("needs -split.long")
	}
}

// startBench runs a workload, which checks every answer, and returns a function that waits for its report.
func startBench(t *testing.T, cluster *harness.Cluster, arguments ...string) (wait func() *loadgen.Report) {
	command := exec.CommandContext(t.Context(), harness.GetBinary(), append([]string{
		"bench", "--json", "--endpoints", strings.Join(cluster.ListEndpoints(), ","),
	}, arguments...)...)
	var output, errorOutput strings.Builder
	command.Stdout, command.Stderr = &output, &errorOutput
	testutil.RequireNoError(t, command.Start())
	return func() *loadgen.Report {
		report := &loadgen.Report{}
		if err := errors.Join(command.Wait(), json.Unmarshal([]byte(output.String()), report)); err != nil {
			t.Fatalf("bench %v: %v: %s", arguments, err, errorOutput.String())
		}
		t.Logf("bench %v: %+v; errors: %v", arguments, report.Summaries, report.Result.Errors)
		return report
	}
}

// disturbLeader kills, pauses or disconnects the manager leader for a moment.
func disturbLeader(faults *injector.Injector, round int) {
	faults.SleepRandomly(3 * time.Second)
	switch leader := faults.FindManagerLeader(); round % 3 {
	case 0:
		faults.Kill(leader)
		defer faults.StartProcesses(leader)
	case 1:
		faults.Pause(leader)
		defer faults.Resume(leader)
	default:
		faults.Disconnect(leader)
		defer faults.HealNetwork()
	}
	faults.Counts["manager leader"]++
	faults.SleepRandomly(2 * time.Second)
}

func TestTableGrowsUnderFaults(t *testing.T) {
	requireLongRun(t)
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 7, RackCount: 7, PartitionCount: 4, WorkerCount: 2}, NetworkFaults: true, Seed: *seed,
		NodeFlags: []string{"--memory", "512MiB"},
	})
	const faultyDuration = 6 * time.Minute
	start := time.Now()
	faults := injector.New(t, cluster, "default")
	waitForTracking := startBench(t, cluster, "--workload", "tracking", "--keys", "20000", "--rate", "1000", "--duration", faultyDuration.String())
	waitForSteps := startBench(t, cluster, "--workload", "shipment-steps", "--keys", "5000", "--rate", "300", "--duration", faultyDuration.String())
	load := cluster.StartLoad(verify.Options{Rate: 600, KeyCount: 32, WorkflowCount: 16}, cluster.NewLoadClient(nil),
		cluster.NewLoadClient(faults.ClientHost), cluster.NewGatewayClient(cluster.ListNodes()[0]))
	time.Sleep(10 * time.Second) // A preload does not survive faults.
	grown := make(chan struct{})
	go func() {
		defer close(grown)
		for t.Context().Err() == nil {
			if _, err := cluster.RunCommand(t.Context(), "table", "split", "default", "--partitions", "256"); err == nil {
				return
			}
		}
	}()
	for round, isGrown := 0, false; !isGrown; round++ {
		faults.OverlapFaults(3, 2, 2*time.Second, injector.Kill, injector.Pause, injector.Disconnect)
		disturbLeader(faults, round)
		faults.SleepRandomly(4 * time.Second)
		select {
		case <-grown:
			isGrown = true
		default:
		}
	}
	t.Logf("the table has grown after %v of the workloads' %v", time.Since(start), faultyDuration)
	load.WaitForProgress()
	cluster.WaitUntilHealthy()
	testutil.RequireValue(t, "the partition count", cluster.GetStatus().PartitionCount, 256)
	waitForTracking()
	waitForSteps()
	t.Logf("faults: %v; checked operations: %d", faults.Counts, len(load.Check().Operations))
}

// findKeyIn returns a partition key in the range of a partition of a table that was created with one.
func findKeyIn(index uint32) string {
	for sequence := 0; ; sequence++ {
		if key := fmt.Sprint("probe-", sequence); layout.New(1).HoldsHash(index, layout.HashKey(key)) {
			return key
		}
	}
}

// measurePause returns the longest of the writes to either half of a partition during its split.
func measurePause(t *testing.T, cluster *harness.Cluster, store *client.Client, index uint32) time.Duration {
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var longest [2]time.Duration
	for side, child := range layout.New(1).GetChildren(index) {
		key := findKeyIn(child)
		writers.Go(func() {
			for ctx.Err() == nil {
				start := time.Now()
				if _, err := store.Put(t.Context(), key, "", nil); err != nil {
					t.Errorf("a write during the split of partition %d: %v", index, err)
				}
				longest[side] = max(longest[side], time.Since(start))
			}
		})
	}
	runCommand(t, cluster, "partition", "split", fmt.Sprint(index))
	stop()
	writers.Wait()
	return max(longest[0], longest[1])
}

func putValues(t *testing.T, store *client.Client, totalMiB int, makeKey func(sequence int) string) {
	const valueBytes = 16 << 10
	var writers errgroup.Group
	writers.SetLimit(128)
	for sequence := range totalMiB << 20 / valueBytes {
		writers.Go(func() error {
			value := make([]byte, valueBytes)
			_, _ = rand.Read(value) // It never fails.
			_, err := store.Put(t.Context(), makeKey(sequence), fmt.Sprint(sequence), value)
			return err
		})
	}
	testutil.RequireNoError(t, writers.Wait())
}

func makeDistinctKey(sequence int) string { return fmt.Sprint("bulk-", sequence) }

func sumUsedBytes(cluster *harness.Cluster) (usedBytes uint64) {
	for _, node := range harness.CallAdmin(cluster, keelsonv1connect.AdminServiceClient.ListNodes, &keelsonv1.ListNodesRequest{}).Nodes {
		usedBytes += node.UsedBytes
	}
	return usedBytes
}

// TestPauses logs the pauses of the splits from 1 to 128 partitions, and requires that no call fails.
func TestPauses(t *testing.T) {
	requireLongRun(t)
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}, Exclusive: true})
	store := cluster.NewClient(client.WithDefaultTimeout(time.Minute))
	putValues(t, store, *preloadMiB, makeDistinctKey)
	waitForTracking := startBench(t, cluster, "--workload", "tracking", "--keys", "20000", "--rate", "2000", "--duration", "45s")
	time.Sleep(11 * time.Second) // The nodes measure their use every 10 s.
	usedBytes := sumUsedBytes(cluster)
	var pauses []time.Duration
	start := time.Now()
	for index := range uint32(127) {
		pauses = append(pauses, measurePause(t, cluster, store, index))
	}
	t.Logf("the splits took %v", time.Since(start))
	testutil.RequireValue(t, "the kinds of failed calls", len(waitForTracking().Result.Errors), 0)
	first := pauses[0]
	slices.Sort(pauses)
	t.Logf("pauses: first %v, median %v, p99 %v, longest %v; used MiB: %d before, %d after",
		first, pauses[len(pauses)/2], pauses[len(pauses)*99/100], pauses[len(pauses)-1], usedBytes>>20, sumUsedBytes(cluster)>>20)
}

func countPartitions(t *testing.T, store *client.Client) int {
	current, err := store.GetLayout(t.Context())
	testutil.RequireNoError(t, err)
	return len(current.Routes)
}

func TestSizeSplitsAllButOneLargeKey(t *testing.T) {
	requireLongRun(t)
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}})
	stores := map[string]*client.Client{}
	for table, makeKey := range map[string]func(int) string{"spread": makeDistinctKey, "skewed": func(int) string { return "large" }} {
		runCommand(t, cluster, "table", "create", table, "--partitions", "1", "--split-bytes", "16MiB")
		stores[table] = cluster.NewClient().SelectTable(table)
		putValues(t, stores[table], 88, makeKey)
	}
	cluster.WaitUntil(5*time.Minute, "one table has split, and the status names the other", func() error {
		warnings, count := strings.Join(cluster.GetStatus().Warnings, " "), countPartitions(t, stores["spread"])
		if count < 8 || !strings.Contains(warnings, "Partition skewed/0 is not split") {
			return fmt.Errorf("the table has %d partitions, and the warnings are %q", count, warnings)
		}
		return nil
	})
	time.Sleep(30 * time.Second)
	// An eighth has about 11 MiB, and the lowest threshold is 12 MiB.
	if count := countPartitions(t, stores["spread"]); count > 10 {
		t.Errorf("the table with many keys has %d partitions, expected about 8", count)
	}
	testutil.RequireValue(t, "the partitions of the table with one key", countPartitions(t, stores["skewed"]), 1)
}

// TestLoadSplitsSaturatedPartition gives each node one thread, and logs the throughput before and after the split.
func TestLoadSplitsSaturatedPartition(t *testing.T) {
	requireLongRun(t)
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}, Exclusive: true,
		Configure: func(spec *devcluster.Spec) { spec.Environment = append(spec.Environment, "GOMAXPROCS=1") },
	})
	store := cluster.NewClient()
	// One thread serves about as many scans as the default threshold.
	runCommand(t, cluster, "table", "set", "default", "--split-operations-per-second", "1000")
	wait := startBench(t, cluster, "--workload", "scan", "--keys", "2000", "--duration", "400s", "--interval", "20s")
	start := time.Now()
	cluster.WaitUntil(400*time.Second, "the partition has split", func() error {
		if countPartitions(t, store) == 1 {
			return errors.New("it has not")
		}
		return nil
	})
	t.Logf("the split came after %v", time.Since(start))
	for class, series := range wait().Result.Series {
		var rates []int64
		for _, interval := range series {
			rates = append(rates, interval.CompletedCount/20)
		}
		t.Logf("%s operations a second in intervals of 20 s: %v", class, rates)
	}
}
