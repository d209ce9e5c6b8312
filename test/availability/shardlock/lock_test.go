//go:build !race

package shardlock_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

// failoverFrame makes no system call. It starts the goroutine that writes the log.
const failoverFrame = "nodeserver.(*node).logPrimaryStart"

// expectedFrames names the I/O that the traces must contain outside the shards, so that the test cannot pass by missing it.
var expectedFrames = map[string]string{
	"a read for a request":  "loading.(*load).Read",
	"a read for a chunk":    "store.(*snapshotRead).Execute",
	"a read for a catch-up": "entrylog.(*Read).Execute",
	"the log of a failover": failoverFrame,
	"a line of the log":     "cli.(*logQueue).writeLines",
	"a sync of the engine":  "runengine.(*Engine).Sync",
}

// traceReader follows the execution traces of nodes across their restarts.
type traceReader struct {
	stop    context.CancelFunc
	readers sync.WaitGroup

	mutex sync.Mutex
	// missing is the part of expectedFrames that no trace has had yet.
	missing    map[string]string
	violations map[string]int
}

func startTraceReader(t *testing.T, nodes []*harness.Process) *traceReader {
	ctx, stop := context.WithCancel(t.Context())
	reader := &traceReader{stop: stop, missing: maps.Clone(expectedFrames), violations: map[string]int{}}
	directory := t.TempDir()
	t.Cleanup(reader.finishReading)
	for _, node := range nodes {
		// The next trace starts while the last one is parsed.
		traces := make(chan string, 64)
		reader.readers.Go(func() {
			defer close(traces)
			for ctx.Err() == nil {
				if page, err := node.FetchPageWithin(stepTimeout, "/debug/pprof/trace?seconds=1"); err == nil {
					traces <- page
				} else {
					time.Sleep(10 * time.Millisecond) // The node is down.
				}
			}
		})
		reader.readers.Go(func() {
			for page := range traces {
				if err := visitWaitEvents(directory, []byte(page), reader.recordEvent); err != nil {
					t.Errorf("%s: %v", node, err)
				}
			}
		})
	}
	return reader
}

func (r *traceReader) recordEvent(event *waitEvent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if event.isViolation() {
		r.violations[event.String()]++
	} else if event.reason == "system call" || event.hasFrame(failoverFrame) {
		maps.DeleteFunc(r.missing, func(_, frame string) bool { return event.hasFrame(frame) })
	}
}

func (r *traceReader) finishReading() {
	r.stop()
	r.readers.Wait()
}

func (r *traceReader) hasVerdict() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.missing) == 0 || len(r.violations) > 0
}

func TestNothingUnderShardLockWaitsForIO(t *testing.T) {
	const maxRoundCount, maxPrintedCount = 5, 10
	t.Parallel()
	s := startScenario(t, 200, 2)
	reader := startTraceReader(t, s.ListNodes())
	// An event can fall between two traces.
	for round := 0; round < maxRoundCount && !reader.hasVerdict(); round++ {
		s.runFaults()
	}
	reader.finishReading()
	for _, violation := range slices.Sorted(maps.Keys(reader.violations))[:min(len(reader.violations), maxPrintedCount)] {
		t.Errorf("under a shard's lock, %d times: %s", reader.violations[violation], violation)
	}
	if len(reader.violations) > 0 {
		t.Fatalf("%d distinct stacks wait under a shard's lock", len(reader.violations))
	}
	if len(reader.missing) > 0 {
		t.Fatalf("the traces have no system call for %v", reader.missing)
	}
	s.load.Check()
	for _, name := range []string{"keelson_shard_lock_hold_seconds_count", "keelson_shard_lock_longest_hold_seconds"} {
		s.WaitUntil(stepTimeout, name+" is available", func() error {
			value, err := s.ListNodes()[1].ReadMetric(name)
			testutil.RequireValue(t, name+" is positive", value > 0 || err != nil, true)
			return err
		})
	}
}
