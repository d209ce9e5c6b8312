// Package overload_test tests that an overload of the network ends with its cause. Its links are so slow that the
// results do not depend on the machine's speed.
package overload_test

import (
	"context"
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

type phaseResult struct{ successCount, failureCount atomic.Int64 }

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
			}
		})
	}
	return result
}

func TestOverloadOfLinksEndsWithItsCause(t *testing.T) {
	for _, queueDelay := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(queueDelay.String(), func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, harness.Options{
				Shape: devcluster.Shape{NodeCount: nodeCount, PartitionCount: 64}, NetworkFaults: true,
			})
			var clients []*client.Client
			for range clientCount {
				clients = append(clients, cluster.NewClient(client.WithDefaultTimeout(callTimeout)))
			}
			cluster.LimitBandwidth(linkBytesPerSecond, queueDelay, cluster.ListNodes()...)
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
			testutil.RequireValue(t, "the failed puts after the overload", after.failureCount.Load(), 0)
			testutil.RequireValue(t, "the verdicts of death", cluster.GetStatus().NodeFailuresTotal, deathCount)
		})
	}
}
