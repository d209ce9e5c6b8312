package transport

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestExpiredFramesBehindBlockedSocketAreNotWritten(t *testing.T) {
	const frameCount = 200
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	defer server.Wait()
	defer cancel()
	mayRead, counts := make(chan struct{}), make(chan int, 1)
	server.Go(func() {
		_ = Serve(ctx, listener, makeConfig(wire.Role_ROLE_NODE), func(conn *Conn) { // It ends with ctx.
			<-mayRead
			count := 0
			_ = conn.ReadFrames(func(frames []Frame) {
				if count += len(frames); len(frames[len(frames)-1].Payload) == 1 {
					counts <- count
				}
			})
		})
	})
	config := makeConfig(wire.Role_ROLE_CLIENT)
	config.Limits.AcknowledgeTimeout = time.Hour
	conn, err := Dial(ctx, listener.Addr().String(), config)
	testutil.RequireNoError(t, err)
	defer conn.Close()

	deadline := time.Now().Add(200 * time.Millisecond)
	for range frameCount {
		conn.EnqueueUntil(requestType, make(testutil.RawMessage, 100<<10), deadline)
	}
	conn.Send(requestType, testutil.RawMessage{0})
	time.Sleep(time.Until(deadline))
	close(mayRead)
	// Without a bound on unsent bytes, the kernel would take 4 MiB.
	if count := <-counts; count > 20 {
		t.Errorf("%d of %d expired frames of 100 KiB have arrived", count-1, frameCount)
	}
}
