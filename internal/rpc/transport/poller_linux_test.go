package transport

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// makePolledConfig returns the configuration of a server whose Poller is started, but reads nothing by itself.
func makePolledConfig(t *testing.T) Config {
	t.Helper()
	config := makeConfig(wire.Role_ROLE_NODE)
	var err error
	config.Poller, err = NewPoller(1)
	testutil.RequireNoError(t, err)
	t.Cleanup(config.Poller.Close)
	config.Poller.Start()
	config.Limits.AcknowledgeTimeout = testTimeout
	return config
}

// runPoller calls ReadReady, and then afterCycle, until the test ends.
func runPoller(t *testing.T, poller *Poller, afterCycle func(cycle int)) {
	var loop sync.WaitGroup
	t.Cleanup(loop.Wait)
	loop.Go(func() {
		for cycle := 0; t.Context().Err() == nil; cycle++ {
			poller.ReadReady(0, new(atomic.Bool))
			afterCycle(cycle)
			time.Sleep(100 * time.Microsecond)
		}
	})
}

func receivePayloads(t *testing.T, conn *Conn) <-chan []byte {
	payloads := make(chan []byte, 1000)
	var reading sync.WaitGroup
	t.Cleanup(func() {
		conn.Close()
		reading.Wait()
	})
	reading.Go(func() {
		_ = conn.ReadFrames(func(frames []Frame) {
			for _, frame := range frames {
				payloads <- bytes.Clone(frame.Payload)
			}
		})
	})
	return payloads
}

// joinPoller sends a frame and waits until the server's end of conn has joined the Poller.
func joinPoller(t *testing.T, poller *Poller, conn *Conn) {
	t.Helper()
	conn.Send(requestType, testutil.RawMessage("join"))
	group := poller.groups[0]
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		group.mutex.Lock()
		memberCount := len(group.members)
		if group.mutex.Unlock(); memberCount > 0 {
			return
		}
	}
	t.Fatal("the connection did not join the poller")
}

func TestFramesStayIntactWhilePollerStartsAndStops(t *testing.T) {
	for _, useTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", useTLS), func(t *testing.T) {
			serverConfig, clientConfig := makePolledConfig(t), makeConfig(wire.Role_ROLE_CLIENT)
			clientConfig.Limits.AcknowledgeTimeout = testTimeout
			if useTLS {
				directory := createAuthority(t)
				serverConfig.Security = issueCredentials(t, directory, security.RoleNode)
				clientConfig.Security = issueCredentials(t, directory, security.RoleReader)
			}
			runPoller(t, serverConfig.Poller, func(cycle int) {
				if cycle%7 == 0 {
					serverConfig.Poller.Stop()
					serverConfig.Poller.Start()
				}
			})
			address, _ := startEchoServer(t, serverConfig)
			conn := dialServer(t, address, clientConfig)
			payloads := receivePayloads(t, conn)
			for round := range byte(250) {
				for sequence := range 1 + round%4 {
					conn.Send(requestType, testutil.RawMessage(makePayload(round, sequence)))
				}
				for sequence := range 1 + round%4 {
					if !bytes.Equal(receiveValue(t, payloads), makePayload(round, sequence)) {
						t.Fatalf("frame %d of round %d differs", sequence, round)
					}
				}
			}
		})
	}
}

func TestJoinedConnectionIsReadByReadReadyOrAfterStop(t *testing.T) {
	config := makePolledConfig(t)
	address, _ := startEchoServer(t, config)
	conn := dialServer(t, address, makeConfig(wire.Role_ROLE_CLIENT))
	payloads := receivePayloads(t, conn)
	joinPoller(t, config.Poller, conn)
	receiveValue(t, payloads)
	for _, read := range []func(){func() { config.Poller.ReadReady(0, new(atomic.Bool)) }, config.Poller.Stop} {
		conn.Send(requestType, testutil.RawMessage("request"))
		select {
		case <-payloads:
			t.Fatal("the connection's own goroutine read a frame")
		case <-time.After(100 * time.Millisecond):
		}
		read()
		receiveValue(t, payloads)
	}
}

func TestJoinedConnectionEnds(t *testing.T) {
	for expected, end := range map[string]func(*Conn){
		io.EOF.Error():      func(conn *Conn) { _ = conn.socket.tcp.CloseWrite() },
		"was idle":          func(*Conn) {},
		ErrProtocol.Error(): func(conn *Conn) { _, _ = conn.socket.tcp.Write(makeHeader(peerType, 0)) },
	} {
		t.Run(expected, func(t *testing.T) {
			config := makePolledConfig(t)
			config.Limits.IdleTimeout = time.Second
			runPoller(t, config.Poller, func(int) {})
			address, reasons := startEchoServer(t, config)
			conn := dialServer(t, address, makeConfig(wire.Role_ROLE_CLIENT))
			receivePayloads(t, conn)
			joinPoller(t, config.Poller, conn)
			end(conn)
			if err := receiveValue(t, reasons); !strings.Contains(err.Error(), expected) {
				t.Errorf("the server closed the connection with %q, expected %q", err, expected)
			}
			receiveValue(t, conn.Done())
		})
	}
}

func TestCloseInterruptsBlockedWriteOfJoinedConnection(t *testing.T) {
	config, listener, accepted := makePolledConfig(t), openListener(t, "127.0.0.1:0"), make(chan *Conn, 1)
	startServer(t, listener, config, func(conn *Conn) {
		accepted <- conn
		_ = conn.ReadFrames(func([]Frame) {})
	})
	joinPoller(t, config.Poller, dialServer(t, listener.Addr().String(), makeConfig(wire.Role_ROLE_CLIENT)))
	conn, result := receiveValue(t, accepted), make(chan error, 1)
	go func() {
		_, err := conn.socket.direct.Write(make([]byte, 64<<20))
		result <- err
	}()
	time.AfterFunc(100*time.Millisecond, conn.Close)
	if receiveValue(t, result) == nil {
		t.Error("a write that the remote never read succeeded")
	}
}
