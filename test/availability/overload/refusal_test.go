package overload_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// These tests disturb a cluster that has spare capacity. On a busy machine a call may time out, so they only forbid
// refusals, for which a call would have to wait for most of lightTimeout.
const (
	lightRate, lightSeconds = 100, 14
	lightClientCount        = 4
	lightTimeout            = 10 * time.Second
	uncappedBytesPerSecond  = 1_000_000_000
)

func startLightCluster(t *testing.T, options ...client.Option) (*harness.Cluster, []*client.Client) {
	shape := devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 12}
	cluster := harness.Start(t, harness.Options{Shape: shape, NetworkFaults: true})
	var clients []*client.Client
	for range lightClientCount {
		clients = append(clients, cluster.NewClient(append(options, client.WithDefaultTimeout(lightTimeout))...))
	}
	return cluster, clients
}

func requireNoRefusal(t *testing.T, clients []*client.Client) {
	var calls sync.WaitGroup
	result := startPuts(t.Context(), &calls, clients, lightRate, lightSeconds*time.Second)
	calls.Wait()
	if result.refusalCount.Load() > 0 || result.successCount.Load() < lightRate*lightSeconds/2 {
		t.Errorf("of %d puts, %d were refused and %d succeeded, expected no refusal; the last error is %v",
			lightRate*lightSeconds, result.refusalCount.Load(), result.successCount.Load(), *result.lastError.Load())
	}
}

// saturateLinks leaves every primary with a backlog, and ends its cause.
func saturateLinks(t *testing.T, cluster *harness.Cluster, clients []*client.Client) {
	var calls sync.WaitGroup
	cluster.LimitBandwidth(linkBytesPerSecond, 200*time.Millisecond, cluster.ListNodes()...)
	startPuts(t.Context(), &calls, clients, 2*maxRate, 2*time.Second)
	cluster.LimitBandwidth(uncappedBytesPerSecond, time.Second, cluster.ListNodes()...)
	calls.Wait()
}

func TestPausesOfPrimariesRefuseNoCall(t *testing.T) {
	cluster, clients := startLightCluster(t)
	saturateLinks(t, cluster, clients)
	var load sync.WaitGroup
	var isFinished atomic.Bool
	defer load.Wait()
	load.Go(func() {
		defer isFinished.Store(true)
		requireNoRefusal(t, clients)
	})
	signalNodes := func(signal syscall.Signal) {
		for _, node := range cluster.ListNodes() {
			if err := node.Signal(signal); err != nil {
				t.Error(err)
			}
		}
	}
	for !isFinished.Load() {
		signalNodes(syscall.SIGSTOP)
		time.Sleep(100*time.Millisecond + rand.N(120*time.Millisecond))
		signalNodes(syscall.SIGCONT)
		time.Sleep(20*time.Millisecond + rand.N(50*time.Millisecond))
	}
}

func TestLongerPathAfterBacklogRefusesNoCall(t *testing.T) {
	var delay atomic.Int64
	cluster, clients := startLightCluster(t, client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		return dialWithDelay(ctx, network, address, &delay)
	}))
	saturateLinks(t, cluster, clients)
	delay.Store(int64(250 * time.Millisecond))
	requireNoRefusal(t, clients)
}

// The calls of the outage need the links for about 2 s. A backlog near the timeout would be an overload, in which calls may fail.
func TestHealRefusesNoNewCall(t *testing.T) {
	cluster, clients := startLightCluster(t)
	nodes := cluster.ListNodes()
	cluster.LimitBandwidth(2*linkBytesPerSecond, 200*time.Millisecond, nodes...)
	var calls sync.WaitGroup
	defer calls.Wait()
	startPuts(t.Context(), &calls, clients, lightRate, time.Second)
	cluster.Split(nodes[:1], nodes[1:2], nodes[2:], cluster.ListManagers())
	startPuts(t.Context(), &calls, clients, 2*lightRate, lightTimeout/2)
	cluster.HealNetwork()
	requireNoRefusal(t, clients)
}

// The links stay capped. BenchmarkOverloadOfLinks has the goodput, which needs a quiet machine.
func TestOverloadOfShortQueuesRefusesNoLaterCall(t *testing.T) {
	cluster, clients := startLightCluster(t)
	var calls sync.WaitGroup
	cluster.LimitBandwidth(2*linkBytesPerSecond, 5*time.Millisecond, cluster.ListNodes()...)
	startPuts(t.Context(), &calls, clients, 4*maxRate, 5*time.Second)
	calls.Wait()
	requireNoRefusal(t, clients)
}

// dialWithDelay connects through a proxy that delays the requests without limiting their rate.
func dialWithDelay(ctx context.Context, network, address string, delay *atomic.Int64) (net.Conn, error) {
	listener, err := (&net.ListenConfig{}).Listen(ctx, network, "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	var dialer net.Dialer
	nodeSide, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	conn, err := dialer.DialContext(ctx, network, listener.Addr().String())
	if err != nil {
		return nil, errors.Join(err, nodeSide.Close())
	}
	clientSide, err := listener.Accept()
	if err != nil {
		return nil, errors.Join(err, nodeSide.Close(), conn.Close())
	}
	// The client notices the end of either copy as a closed connection.
	go func() {
		defer clientSide.Close()
		_, _ = io.Copy(clientSide, nodeSide)
	}()
	go func() {
		defer nodeSide.Close()
		_, _ = io.Copy(&delayedWriter{target: nodeSide, delay: delay}, clientSide)
	}()
	return conn, nil
}

type delayedWriter struct {
	target io.Writer
	delay  *atomic.Int64
	// previousWritten is closed once the latest Write has reached target.
	previousWritten chan struct{}
}

func (w *delayedWriter) Write(data []byte) (int, error) {
	data, previousWritten, written := bytes.Clone(data), w.previousWritten, make(chan struct{})
	w.previousWritten = written
	time.AfterFunc(time.Duration(w.delay.Load()), func() {
		defer close(written)
		if previousWritten != nil {
			<-previousWritten
		}
		_, _ = w.target.Write(data) // The other direction reports a broken connection.
	})
	return len(data), nil
}
