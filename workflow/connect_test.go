package workflow

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startDiscoveryServer answers each discovery with an empty batch. If refusal is not empty, it refuses each handshake.
func startDiscoveryServer(t *testing.T, refusal string, onDiscovery func()) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	config := transport.Config{Hello: func() *wire.Hello { return &wire.Hello{Role: wire.Role_ROLE_NODE, Error: refusal} }}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		// Each call below returns the error of the test's end.
		_ = transport.Serve(t.Context(), listener, config, func(conn *transport.Conn) {
			conn.Send(wire.FrameType_FRAME_TYPE_WORKER, &keelsonv1.NodeBatch{})
			onDiscovery()
			_ = conn.ReadFrames(func([]transport.Frame) {})
		})
	})
	return listener.Addr().String()
}

func TestWorkerStopsOnlyIfNoEndpointAcceptsItsCredential(t *testing.T) {
	runWorker := func(ctx context.Context, endpoints ...string) error {
		worker := NewWorker(Config{Endpoints: endpoints})
		worker.Register(NewType[int]("type"))
		return worker.Run(ctx)
	}
	refusing := startDiscoveryServer(t, "unknown token", func() {})
	if err := runWorker(t.Context(), refusing, refusing); !errors.Is(err, transport.ErrRefused) {
		t.Fatalf("Run returned %v, expected a refusal", err)
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var discoveryCount atomic.Int32
	accepting := startDiscoveryServer(t, "", func() {
		if discoveryCount.Add(1) == 2 {
			cancel()
		}
	})
	testutil.RequireNoError(t, runWorker(ctx, refusing, accepting))
}

// runResident runs a worker until ctx ends. Its node sends one Run task.
func runResident(ctx context.Context, t *testing.T, drainTimeout time.Duration, run func(ctx context.Context, stopNode func())) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	config := transport.Config{Hello: func() *wire.Hello { return &wire.Hello{Role: wire.Role_ROLE_NODE} }}
	serving, stopNode := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stopNode()
	running.Go(func() {
		// Each call below returns the error of the node's stop, which closes the connections without an answer.
		_ = transport.Serve(serving, listener, config, func(conn *transport.Conn) {
			conn.Send(wire.FrameType_FRAME_TYPE_WORKER, &keelsonv1.NodeBatch{
				Assignment: &keelsonv1.Assignment{Nodes: []*keelsonv1.NodeAddress{{Address: listener.Addr().String()}}},
				Tasks:      []*keelsonv1.Task{{Id: 1, Type: "type", Kind: keelsonv1.TaskKind_TASK_KIND_RUN}},
			})
			_ = conn.ReadFrames(func([]transport.Frame) {})
		})
	})
	resident := NewType[int]("type")
	resident.SetRun(func(ctx context.Context, _ *Resident[int]) error {
		run(ctx, stopNode)
		return ctx.Err()
	})
	worker := NewWorker(Config{Endpoints: []string{listener.Addr().String()}, DrainTimeout: drainTimeout})
	worker.Register(resident)
	testutil.RequireNoError(t, worker.Run(ctx))
}

func TestDrainWaitsForRunFunctionOfLostStream(t *testing.T) {
	ctx, startDrain := context.WithCancel(t.Context())
	defer startDrain()
	var isCleanedUp atomic.Bool
	runResident(ctx, t, time.Minute, func(ctx context.Context, _ func()) {
		startDrain()
		<-ctx.Done()
		time.Sleep(200 * time.Millisecond)
		isCleanedUp.Store(true)
	})
	testutil.RequireValue(t, "whether the Run function has cleaned up", isCleanedUp.Load(), true)
}

func TestRunFunctionThatWasFencedEarlierDelaysNoDrain(t *testing.T) {
	const drainTimeout = time.Second
	ctx, startDrain := context.WithCancel(t.Context())
	defer startDrain()
	drainTimes := make(chan time.Time, 1)
	var once sync.Once
	runResident(ctx, t, drainTimeout, func(ctx context.Context, stopNode func()) {
		once.Do(func() {
			stopNode()
			<-ctx.Done()
			time.Sleep(2 * drainTimeout)
			drainTimes <- time.Now()
			startDrain()
		})
		<-t.Context().Done()
	})
	if duration := time.Since(<-drainTimes); duration >= drainTimeout {
		t.Errorf("the drain has lasted for %v, expected less than %v", duration, drainTimeout)
	}
}
