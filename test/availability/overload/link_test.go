// Package overload_test tests that an overload of the network ends with its cause. Its links are so slow that the
// results do not depend on the machine's speed.
package overload_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	nodeCount, clientCount = 4, 16
	linkBytesPerSecond     = 500_000
	valueBytes             = 2000
	// maxRate is an upper bound of the puts a second, because each value enters three nodes.
	maxRate     = nodeCount * linkBytesPerSecond / (3 * valueBytes)
	callTimeout = 5 * time.Second
)

type phaseResult struct {
	successCount, failureCount atomic.Int64
	// refusalCount is the part of failureCount with client.ErrResourceExhausted.
	refusalCount atomic.Int64
	lastError    atomic.Pointer[error]
}

// startPuts starts rate puts a second for duration, and returns without waiting for them.
func startPuts(ctx context.Context, calls *sync.WaitGroup, clients []*client.Client, rate int, duration time.Duration) *phaseResult {
	result, value, startTime := &phaseResult{}, make([]byte, valueBytes), time.Now()
	for index := range rate * int(duration/time.Second) {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / time.Duration(rate))))
		calls.Go(func() {
			if _, err := clients[rand.N(len(clients))].Put(ctx, fmt.Sprint(rand.Uint64()), "", value); err == nil {
				result.successCount.Add(1)
			} else {
				result.failureCount.Add(1)
				result.lastError.Store(&err)
				if errors.Is(err, client.ErrResourceExhausted) {
					result.refusalCount.Add(1)
				}
			}
		})
	}
	return result
}

func startCluster(t testing.TB, queueDelay time.Duration) (*harness.Cluster, []*client.Client) {
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: nodeCount, PartitionCount: 64}, NetworkFaults: true})
	var clients []*client.Client
	for range clientCount {
		clients = append(clients, cluster.NewClient(client.WithDefaultTimeout(callTimeout)))
	}
	cluster.LimitBandwidth(linkBytesPerSecond, queueDelay, cluster.ListNodes()...)
	return cluster, clients
}

// BenchmarkOverloadOfLinks reports the goodput at three times maxRate as a percentage of maxRate, which leaves out all
// headers, and the last second after the overload in which a put that started then has failed.
func BenchmarkOverloadOfLinks(b *testing.B) {
	const overloadSeconds, recoverySeconds = 30, 15
	for _, queueDelay := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 200 * time.Millisecond} {
		b.Run(queueDelay.String(), func(b *testing.B) {
			_, clients := startCluster(b, queueDelay)
			for b.Loop() {
				var calls sync.WaitGroup
				startPuts(b.Context(), &calls, clients, maxRate/4, 3*time.Second)
				overloaded := startPuts(b.Context(), &calls, clients, 3*maxRate, overloadSeconds*time.Second)
				var seconds []*phaseResult
				for range recoverySeconds {
					seconds = append(seconds, startPuts(b.Context(), &calls, clients, maxRate/2, time.Second))
				}
				calls.Wait()
				for len(seconds) > 0 && seconds[len(seconds)-1].failureCount.Load() == 0 {
					seconds = seconds[:len(seconds)-1]
				}
				b.ReportMetric(float64(100*overloaded.successCount.Load())/(maxRate*overloadSeconds), "goodput-percent")
				b.ReportMetric(float64(len(seconds)), "recovery-seconds")
			}
		})
	}
}

func TestOverloadOfLinksEndsWithItsCause(t *testing.T) {
	// The pauses that other clusters cause would be correct verdicts.
	harness.RunExclusively(t)
	for _, queueDelay := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(queueDelay.String(), func(t *testing.T) {
			t.Parallel()
			cluster, clients := startCluster(t, queueDelay)
			deathCount := cluster.GetStatus().NodeFailuresTotal

			const overloadSeconds = 15
			var calls sync.WaitGroup
			startPuts(t.Context(), &calls, clients, maxRate/4, 3*time.Second)
			overloaded := startPuts(t.Context(), &calls, clients, 3*maxRate, overloadSeconds*time.Second)
			startPuts(t.Context(), &calls, clients, maxRate/4, 2*callTimeout)
			after := startPuts(t.Context(), &calls, clients, maxRate/4, callTimeout)
			calls.Wait()

			successCount := overloaded.successCount.Load()
			t.Logf("%d puts succeeded in the overload, of at most %d", successCount, maxRate*overloadSeconds)
			if successCount < maxRate*overloadSeconds/2 || overloaded.failureCount.Load() == 0 {
				t.Error("expected at least half of that, and failures")
			}
			if count := after.failureCount.Load(); count > 0 {
				t.Errorf("%d puts failed after the overload, expected none; the last error is %v", count, *after.lastError.Load())
			}
			testutil.RequireValue(t, "the verdicts of death", cluster.GetStatus().NodeFailuresTotal, deathCount)
		})
	}
}
