package transport

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const testInputBudgetBytes = 1 << 20

// startInputServer returns a function that opens a connection, and the payload sizes of the frames that the server reads.
func startInputServer(t *testing.T) (openConnection func(wire.Role) (local, accepted *Conn), sizes <-chan int) {
	config, listener := makeConfig(wire.Role_ROLE_NODE), openListener(t, "127.0.0.1:0")
	config.Limits = Limits{ClientMemoryBytes: testInputBudgetBytes, FrameTimeout: time.Hour}
	connections, frameSizes := make(chan *Conn), make(chan int, 1)
	startServer(t, listener, config, func(conn *Conn) {
		connections <- conn
		_ = conn.ReadFrames(func(frames []Frame) { frameSizes <- len(frames[0].Payload) }) // The test's end closes it.
	})
	return func(role wire.Role) (local, accepted *Conn) {
		return dialServer(t, listener.Addr().String(), makeConfig(role)), receiveValue(t, connections)
	}, frameSizes
}

func TestWorkerFramePassesWhileClientsHoldTheirBudget(t *testing.T) {
	openConnection, sizes := startInputServer(t)
	_, client := openConnection(wire.Role_ROLE_CLIENT)
	testutil.RequireNoError(t, client.inputBudget.Acquire(t.Context(), testInputBudgetBytes))
	worker, _ := openConnection(wire.Role_ROLE_WORKER)
	worker.Send(wire.FrameType_FRAME_TYPE_WORKER, make(testutil.RawMessage, 2*smallBufferBytes))
	testutil.RequireEqual(t, receiveValue(t, sizes), 2*smallBufferBytes)
}

func TestWaitForMemoryAndPartialFrameAreProgress(t *testing.T) {
	openConnection, _ := startInputServer(t)
	local, accepted := openConnection(wire.Role_ROLE_WORKER)
	progress := accepted.GetInputProgress()
	waitUntil := func(description string, isMet func() bool) {
		for deadline := time.Now().Add(testTimeout); !isMet(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("timeout while waiting for %s", description)
			}
		}
	}
	writeData := func(data []byte) {
		_, err := local.socket.tcp.Write(data)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, accepted.inputBudget.Acquire(t.Context(), testInputBudgetBytes))
	writeData(makeHeader(wire.FrameType_FRAME_TYPE_WORKER, testInputBudgetBytes/2))
	waitUntil("lasting progress without memory", func() bool {
		progress.TakeProgress()
		return progress.TakeProgress()
	})
	accepted.inputBudget.Release(testInputBudgetBytes)
	waitUntil("no progress without input", func() bool { return !progress.TakeProgress() })
	writeData([]byte{0})
	waitUntil("the progress of one byte", progress.TakeProgress)
}
