package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// makePolledConfig returns the configuration of a server with a Poller that reads nothing by itself.
func makePolledConfig(t *testing.T) Config {
	t.Helper()
	config := makeConfig(wire.Role_ROLE_NODE)
	var err error
	config.Poller, err = NewPoller(2)
	testutil.RequireNoError(t, err)
	t.Cleanup(config.Poller.Close)
	config.Limits.AcknowledgeTimeout = testTimeout
	return config
}

// handleSources polls once, and returns the sources that have input left.
func handleSources(poller *Poller, sources []*Source) []*Source {
	return HandleInputs(poller.Poll(sources, 0), nil, 0)
}

// runPoller is an event loop that runs until the test ends. It has no timer, so a lost event fails the test.
func runPoller(t *testing.T, poller *Poller) {
	var loop sync.WaitGroup
	t.Cleanup(func() {
		poller.Wake()
		loop.Wait()
	})
	loop.Go(func() {
		for sources := handleSources(poller, nil); t.Context().Err() == nil; sources = handleSources(poller, sources) {
			if len(sources) == 0 {
				poller.Park(time.Time{})
			}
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
	testutil.WaitUntil(t, testTimeout, "the connection has joined the poller", func() bool {
		poller.mutex.Lock()
		defer poller.mutex.Unlock()
		return len(poller.groups[0].sources)+len(poller.groups[1].sources) > 0
	})
}

func TestFramesStayIntactWhileConnectionJoinsAndLeavesPoller(t *testing.T) {
	for variant := range 4 {
		// The input of a node is peeked, and that of a client is not.
		useTLS, role := variant&1 != 0, []wire.Role{wire.Role_ROLE_CLIENT, wire.Role_ROLE_NODE}[variant/2]
		t.Run(fmt.Sprint("tls=", useTLS, ",", role), func(t *testing.T) {
			serverConfig, clientConfig := makePolledConfig(t), makeConfig(role)
			clientConfig.Limits.AcknowledgeTimeout = testTimeout
			if useTLS {
				directory := createAuthority(t)
				serverConfig.Security = issueCredentials(t, directory, security.RoleNode)
				clientConfig.Security = issueCredentials(t, directory, security.RoleNode)
			}
			runPoller(t, serverConfig.Poller)
			address, _ := startEchoServer(t, serverConfig)
			conn := dialServer(t, address, clientConfig)
			payloads := receivePayloads(t, conn)
			for round := range byte(250) {
				if round%3 == 0 {
					serverConfig.Poller.ReleaseInput()
				}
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

func TestJoinedConnectionIsReadOnlyByPoller(t *testing.T) {
	config := makePolledConfig(t)
	address, _ := startEchoServer(t, config)
	conn := dialServer(t, address, makeConfig(wire.Role_ROLE_CLIENT))
	payloads := receivePayloads(t, conn)
	joinPoller(t, config.Poller, conn)
	receiveValue(t, payloads)
	for range 2 {
		conn.Send(requestType, testutil.RawMessage("request"))
		select {
		case <-payloads:
			t.Fatal("the connection's own goroutine read a frame")
		case <-time.After(100 * time.Millisecond):
		}
		handleSources(config.Poller, nil)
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
			runPoller(t, config.Poller)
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

// The poller is edge-triggered, so one event must be enough for a backlog, and for an end of input behind a short read.
func TestOneEventDeliversBacklogAndEndOfInput(t *testing.T) {
	for variant := range 4 {
		frameCount, role := 1+variant%2*20, []wire.Role{wire.Role_ROLE_CLIENT, wire.Role_ROLE_NODE}[variant/2]
		config := makePolledConfig(t)
		listener, reasons := openListener(t, "127.0.0.1:0"), make(chan error, 1)
		receivedCount := 0
		startServer(t, listener, config, func(conn *Conn) {
			reasons <- conn.ReadFrames(func(frames []Frame) { receivedCount += len(frames) })
		})
		conn := dialServer(t, listener.Addr().String(), makeConfig(role))
		joinPoller(t, config.Poller, conn)
		for range frameCount {
			conn.Send(requestType, make(testutil.RawMessage, 1000))
		}
		testutil.RequireNoError(t, conn.socket.tcp.CloseWrite())
		runPoller(t, config.Poller)
		if err := receiveValue(t, reasons); !errors.Is(err, io.EOF) || receivedCount != 1+frameCount {
			t.Errorf("received %d frames and error %v, expected %d and EOF", receivedCount, err, 1+frameCount)
		}
	}
}

func TestGroupsDivideSourcesAndArePolledSeparately(t *testing.T) {
	poller := makePolledConfig(t).Poller
	for range 4 {
		descriptor, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = unix.Close(descriptor) })
		testutil.RequireNoError(t, poller.AddDescriptor(descriptor, func() {}))
	}
	for group, sources := range [][]*Source{poller.PollGroup(nil, 0), poller.Poll(nil, 0)} {
		testutil.RequireValue(t, "the count of sources", len(sources), 2)
		for _, source := range sources {
			testutil.RequireValue(t, "the group of a source", source.GetGroup(), group)
		}
	}
}

func TestEachSignalOfDescriptorRunsHandler(t *testing.T) {
	poller := makePolledConfig(t).Poller
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	calls := make(chan struct{}, 1)
	testutil.RequireNoError(t, poller.AddDescriptor(descriptor, func() { calls <- struct{}{} }))
	runPoller(t, poller)
	for range 1000 {
		_, err := unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
		testutil.RequireNoError(t, err)
		receiveValue(t, calls)
	}
}

func TestPeerInputStaysInSocketUntilReleased(t *testing.T) {
	config, listener := makePolledConfig(t), openListener(t, "127.0.0.1:0")
	received := make(chan *Conn, 1)
	startServer(t, listener, config, func(conn *Conn) { _ = conn.ReadFrames(func([]Frame) { received <- conn }) })
	dialled := dialServer(t, listener.Addr().String(), makeConfig(wire.Role_ROLE_NODE))
	joinPoller(t, config.Poller, dialled)
	accepted := receiveValue(t, received)
	dialled.Send(requestType, testutil.RawMessage("input"))
	testutil.WaitUntil(t, testTimeout, "the frame is handled", func() bool {
		handleSources(config.Poller, nil)
		return len(received) > 0
	})
	for _, expected := range []int{headerBytes + len("input"), 0} {
		byteCount, err := unix.IoctlGetInt(accepted.socket.direct.descriptor, unix.SIOCINQ)
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "the number of bytes in the socket", byteCount, expected)
		config.Poller.ReleaseInput()
	}
}
