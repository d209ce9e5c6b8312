package workflow

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The node's ping may be far behind that input.
func TestWorkerAnswersInputWithoutPing(t *testing.T) {
	makeConfig := func(role wire.Role) transport.Config {
		return transport.Config{Hello: func() *wire.Hello { return &wire.Hello{Role: role} }}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	running.Go(func() {
		// Each call below returns the error of the test's end.
		_ = transport.Serve(ctx, listener, makeConfig(wire.Role_ROLE_NODE), func(conn *transport.Conn) {
			conn.Send(wire.FrameType_FRAME_TYPE_WORKER, &keelsonv1.NodeBatch{Tasks: []*keelsonv1.Task{{}}})
			_ = conn.ReadFrames(func([]transport.Frame) { cancel() })
		})
	})
	stream, err := dialStream(ctx, listener.Addr().String(), makeConfig(wire.Role_ROLE_WORKER))
	testutil.RequireNoError(t, err)
	defer stream.Close(net.ErrClosed)
	running.Go(func() { _ = stream.Receive(func(*keelsonv1.NodeBatch) {}) })
	<-ctx.Done()
	testutil.RequireValue(t, "the end of the wait for a batch", ctx.Err(), context.Canceled)
}
