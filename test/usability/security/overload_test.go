package security_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
)

var stormClientCount = flag.Int("storm-clients", 2000, "number of clients in the start storm tests")

// TestClientStartStorm runs alone, because it saturates the machine.
func TestClientStartStorm(t *testing.T) {
	runStartStorm(t, harness.Start(t, harness.Options{Shape: smallShape, Exclusive: true}))
}

// TestClientStartStormOnSlowDisks adds 200 ms to each sync of every node. The saturated test process serves the disks,
// so with less than two cores a sync takes seconds.
func TestClientStartStormOnSlowDisks(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shape: smallShape, DiskFaults: true, Exclusive: true})
	for _, node := range cluster.ListNodes() {
		node.Disk.SetSyncDelay(200 * time.Millisecond)
	}
	runStartStorm(t, cluster)
}

// runStartStorm starts many clients at once, without routing. Each repeats every failed call at once until two writes
// have succeeded. Together they offer one partition several times its queue limit.
func runStartStorm(t *testing.T, cluster *harness.Cluster) {
	const writesPerClient, valueBytes, callTimeout = 2, 48 << 10, 2 * time.Second
	manager := cluster.ListManagers()[0]
	load := cluster.StartLoad(verify.Options{})
	before := cluster.GetStatus()

	var dialCount, failureCount atomic.Int64
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1); address == manager.Address {
			t.Errorf("a client dialled the manager")
		}
		return (&net.Dialer{}).DialContext(ctx, network, address)
	}
	value, start := make([]byte, valueBytes), make(chan struct{})
	var startTime time.Time
	var clients sync.WaitGroup
	for index := range *stormClientCount {
		c, err := client.New(cluster.ListEndpoints(), client.WithDialer(dial), client.WithDefaultTimeout(callTimeout))
		testutil.RequireNoError(t, err)
		clients.Go(func() {
			defer c.Close()
			<-start
			for successCount := 0; successCount < writesPerClient; {
				_, err := c.Put(t.Context(), "storm", fmt.Sprint(index), value)
				isLoadError := errors.Is(err, client.ErrDeadlineExceeded) || errors.Is(err, client.ErrResourceExhausted)
				if err == nil {
					successCount++
				} else if failureCount.Add(1); !isLoadError || time.Since(startTime) > harness.RecoveryTimeout {
					t.Errorf("Put after %v = %v", time.Since(startTime), err)
					return
				}
			}
		})
	}
	startTime = time.Now()
	close(start)
	clients.Wait()
	endTime := time.Now()
	load.WaitForProgress()
	recoveryTime := time.Since(endTime)

	var shedCount float64
	for _, node := range cluster.ListNodes() {
		count, err := node.ReadMetric("keelson_requests_shed_total")
		testutil.RequireNoError(t, err)
		shedCount += count
	}
	t.Logf("%d clients finished in %v with %d dials, %d failed calls, %.0f shed attempts and %d reconfigurations; recovery took %v",
		*stormClientCount, endTime.Sub(startTime), dialCount.Load(), failureCount.Load(), shedCount,
		cluster.GetStatus().ReconfigurationsTotal-before.ReconfigurationsTotal, recoveryTime)
	cluster.WaitUntilHealthy()
	load.Check()
}

// TestClientReconnectsAfterSplit holds a split until TCP's own retransmission interval exceeds 3 s.
func TestClientReconnectsAfterSplit(t *testing.T) {
	t.Parallel()
	const splitDuration = 3500 * time.Millisecond
	cluster := harness.Start(t, harness.Options{Shape: smallShape, NetworkFaults: true})
	host := cluster.NewHost()
	c := cluster.NewClient(client.WithDialer(host.Dial))
	_, err := c.Increment(t.Context(), "counter", "", 1)
	testutil.RequireNoError(t, err)

	cluster.SplitHosts(harness.Addresses{host.Address}, cluster.ListAddresses(cluster.ListProcesses()...))
	result := make(chan string)
	go func() { result <- fmt.Sprint(c.Increment(t.Context(), "counter", "", 1)) }()
	time.Sleep(splitDuration)
	cluster.HealNetwork()
	healTime := time.Now()
	checkText(t, "increment across the split", <-result, "2 <nil>")
	t.Logf("the call finished %v after the heal", time.Since(healTime))
}
