package workflows

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

// armTimers sets one timer in each workflow, evenly spread over the second that starts at dueTime.
func (f *fixture) armTimers(workflowIDs []string, dueTime time.Time) {
	f.t.Helper()
	start := time.Now()
	testutil.RequireNoError(f.t, runForEach(f.t.Context(), workflowIDs, 4*concurrency, func(ctx context.Context, index int, workflowID string) error {
		_, err := arm.Call(ctx, f.client, workflowID, computeDueTime(dueTime, index, len(workflowIDs)))
		return err
	}))
	f.t.Logf("set %d timers in %v", len(workflowIDs), time.Since(start).Round(time.Millisecond))
}

func computeDueTime(first time.Time, index, count int) int64 {
	return first.UnixMicro() + int64(index)*1e6/int64(count)
}

// fireTimers lets count timers fire, and calls disturb while they do.
func (f *fixture) fireTimers(name string, count int, disturb func()) {
	f.t.Helper()
	workflowIDs, dueTime := f.makeIDs(name, count, nil), time.Now().Add(selectSize(time.Second, 10*time.Second))
	f.armTimers(workflowIDs, dueTime)
	if *isFull && time.Now().After(dueTime) {
		f.t.Fatal("the first timer was due before the last was set")
	}
	time.Sleep(time.Until(dueTime.Add(300 * time.Millisecond)))
	disturb()
	time.Sleep(time.Until(dueTime.Add(selectSize(time.Second, 5*time.Second))))
	delays, latest := make([]time.Duration, count), dueTime.UnixMicro()
	for index, fired := range f.readHistories(accountType, workflowIDs) {
		if len(fired.Steps) != 1 || fired.Steps[0].Time < computeDueTime(dueTime, index, count) {
			f.t.Fatalf("the timer of workflow %q was due at %d and fired at %+v", workflowIDs[index], computeDueTime(dueTime, index, count), fired.Steps)
		}
		delays[index] = time.Duration(fired.Steps[0].Time-computeDueTime(dueTime, index, count)) * time.Microsecond
		latest = max(latest, fired.Steps[0].Time)
	}
	slices.Sort(delays)
	f.t.Logf("%s: %d timers fired once and none early; delay p50 %v, p99 %v, maximum %v", name, count, delays[count/2], delays[count*99/100], delays[count-1])
	f.reportDuration(name+": time from the first due time to the last step", time.UnixMicro(latest).Sub(dueTime), 5*time.Second)
}

// measureIdleCost returns the live heap bytes and the CPU cores of all nodes together.
func (f *fixture) measureIdleCost() (heapBytes, cores float64) {
	f.t.Helper()
	const duration = 10 * time.Second
	before := f.readMetric("process_cpu_seconds_total", f.ListNodes()...)
	time.Sleep(duration)
	cores = (f.readMetric("process_cpu_seconds_total", f.ListNodes()...) - before) / duration.Seconds()
	// The collections come last, because the runtime then spends CPU on returning memory to the kernel.
	for _, node := range f.ListNodes() {
		for range 2 { // The second collection empties the pools.
			_, err := node.FetchPage("/debug/pprof/heap?gc=1")
			testutil.RequireNoError(f.t, err)
		}
	}
	heapBytes = f.readMetric("go_memstats_heap_alloc_bytes", f.ListNodes()...)
	f.t.Logf("the nodes have %.1f MiB of live heap and use %.4f cores", heapBytes/(1<<20), cores)
	return heapBytes, cores
}

// checkIdleCost compares count idle workflows with half as many. Both fill the bounded caches, so the difference is
// the cost of the second half.
func (f *fixture) checkIdleCost(count int) {
	f.t.Helper()
	f.measureIdleCost() // The log then has the cost of the empty cluster, for comparison.
	var heapBytes, cores [2]float64
	for half, name := range []string{"idle-a", "idle-b"} {
		f.armTimers(f.makeIDs(name, count/2, nil), time.Now().Add(24*time.Hour))
		f.waitForMetric("keelson_workflow_live_activations", 0, f.ListNodes()...)
		heapBytes[half], cores[half] = f.measureIdleCost()
	}
	bytesPerWorkflow := (heapBytes[1] - heapBytes[0]) / float64(count/2)
	f.t.Logf("an additional idle workflow costs %.1f bytes of heap on all its replicas together", bytesPerWorkflow)
	if bytesPerWorkflow > 16 || cores[1] > 0.01*float64(len(f.ListNodes())) {
		f.t.Errorf("expected at most 16 bytes for each workflow and 0.01 cores for each node")
	}
}

func TestTimersFireOnceAndNeverEarly(t *testing.T) {
	// With this budget, the first half of the idle workflows fills the caches several times over.
	f := startFixture(t, harness.Options{NodeFlags: []string{"--memory", "256MiB"}})
	f.addWorker()
	f.addWorker()
	if *isFull {
		f.checkIdleCost(2_000_000)
	}
	count, nodes := selectSize(1000, 100_000), f.ListNodes()
	f.fireTimers("undisturbed", count, func() {})
	f.fireTimers("kill", count, func() { f.Kill(nodes[0]) })
	f.StartProcesses(nodes[0])
	f.WaitUntilHealthy()
	f.fireTimers("pause", count, func() { f.Pause(nodes[1]) })
	f.Resume(nodes[1])
}
