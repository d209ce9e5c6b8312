package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// makePayload returns a payload whose size and content follow from its sender and sequence number. The sizes cover
// the boundaries of all read buffers.
func makePayload(sender, sequence byte) []byte {
	random := rand.New(rand.NewPCG(uint64(sender), uint64(sequence)))
	size := []int{10, 200, smallBufferBytes - 10, 20 << 10, largeBufferBytes - 10, 200 << 10}[random.IntN(6)] + random.IntN(10)
	return append([]byte{sender, sequence}, bytes.Repeat([]byte{byte(random.Uint32())}, size)...)
}

func TestFramesOfConcurrentSendersArriveIntactAndInOrder(t *testing.T) {
	for _, useTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", useTLS), func(t *testing.T) {
			serverConfig, clientConfig := makeConfig(wire.Role_ROLE_NODE), makeConfig(wire.Role_ROLE_CLIENT)
			serverConfig.Limits.AcknowledgeTimeout, clientConfig.Limits.AcknowledgeTimeout = testTimeout, testTimeout
			if useTLS {
				directory := createAuthority(t)
				serverConfig.Security = issueCredentials(t, directory, security.RoleNode)
				clientConfig.Security = issueCredentials(t, directory, security.RoleReader)
			}
			address, _ := startEchoServer(t, serverConfig)
			conn := dialServer(t, address, clientConfig)
			const senderCount, frameCount = 4, 100
			var senders sync.WaitGroup
			for sender := range byte(senderCount) {
				senders.Go(func() {
					for sequence := range byte(frameCount) {
						if !conn.Send(requestType, testutil.RawMessage(makePayload(sender, sequence))) {
							t.Errorf("frame %d of sender %d was dropped: %v", sequence, sender, conn.Err())
						}
					}
				})
			}
			senders.Wait() // Nothing has been read, so the senders must not have blocked on the socket.
			var nextSequence [senderCount]byte
			receivedCount := 0
			err := conn.ReadFrames(func(frames []Frame) {
				for _, frame := range frames {
					sender := frame.Payload[0]
					if !bytes.Equal(frame.Payload, makePayload(sender, nextSequence[sender])) {
						t.Errorf("frame %d of sender %d differs", nextSequence[sender], sender)
					}
					nextSequence[sender]++
				}
				if receivedCount += len(frames); receivedCount == senderCount*frameCount {
					conn.Close()
				}
			})
			if receivedCount != senderCount*frameCount {
				t.Fatalf("received %d frames: %v", receivedCount, err)
			}
		})
	}
}

func TestHandshakeRefusalNamesTheCause(t *testing.T) {
	directory := createAuthority(t)
	secured := makeConfig(wire.Role_ROLE_NODE)
	secured.Security = issueCredentials(t, directory, security.RoleNode)
	securedAddress, _ := startEchoServer(t, secured)
	plainAddress, _ := startEchoServer(t, makeConfig(wire.Role_ROLE_NODE))
	admin := issueCredentials(t, directory, security.RoleAdmin)
	foreign := issueCredentials(t, createAuthority(t), security.RoleAdmin)
	for _, test := range []struct {
		expected, address string
		hello             *wire.Hello
		credentials       *security.Config
	}{
		{"cluster ID mismatch", plainAddress, &wire.Hello{Role: wire.Role_ROLE_NODE, ClusterId: 2, MaxVersion: MinWireVersion}, nil},
		{"no common wire version", plainAddress, &wire.Hello{Role: wire.Role_ROLE_NODE, MinVersion: 8, MaxVersion: 9}, nil},
		{"no common wire version", plainAddress, &wire.Hello{Role: wire.Role_ROLE_CLIENT, MinVersion: 1, MaxVersion: 3}, nil},
		{"run keelson-migrate", plainAddress, &wire.Hello{Role: wire.Role_ROLE_NODE, ClusterId: 1, ClusterVersion: 3, MaxVersion: 4}, nil},
		{"role 9 of the dialling end is invalid", plainAddress, &wire.Hello{Role: 9, MaxVersion: MinWireVersion}, nil},
		{"a token requires TLS", plainAddress, &wire.Hello{Role: wire.Role_ROLE_CLIENT, Token: "t", MaxVersion: MinWireVersion}, nil},
		{"the server does not use TLS", plainAddress, &wire.Hello{Role: wire.Role_ROLE_CLIENT, MaxVersion: MinWireVersion}, admin},
		{"this port requires TLS", securedAddress, &wire.Hello{Role: wire.Role_ROLE_CLIENT, MaxVersion: MinWireVersion}, nil},
		{"unknown authority", securedAddress, &wire.Hello{Role: wire.Role_ROLE_CLIENT, MaxVersion: MinWireVersion}, foreign},
		{"permission denied", securedAddress, &wire.Hello{Role: wire.Role_ROLE_NODE, MaxVersion: MinWireVersion}, admin},
		{"permission denied", securedAddress, &wire.Hello{Role: wire.Role_ROLE_MANAGER, MaxVersion: MinWireVersion}, admin},
		{"permission denied", securedAddress, &wire.Hello{Role: wire.Role_ROLE_WORKER, MaxVersion: MinWireVersion}, admin},
	} {
		_, err := dialWithHello(t.Context(), test.address, Config{Security: test.credentials}.applyDefaults(), test.hello)
		if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("dial with %v = %v, expected a refusal with the text %q", test.hello, err, test.expected)
		}
	}
}

func TestHandshakeSelectsHighestCommonVersion(t *testing.T) {
	address, _ := startEchoServer(t, makeConfig(wire.Role_ROLE_NODE))
	hello := &wire.Hello{Role: wire.Role_ROLE_NODE, MinVersion: MinWireVersion, MaxVersion: MaxWireVersion + 1}
	conn, err := dialWithHello(t.Context(), address, Config{}.applyDefaults(), hello)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.GetWireVersion() != MaxWireVersion {
		t.Fatalf("wire version = %d, expected %d", conn.GetWireVersion(), MaxWireVersion)
	}
}

func makeHeader(frameType wire.FrameType, payloadBytes uint32) []byte {
	return append(binary.BigEndian.AppendUint32(nil, payloadBytes), byte(frameType))
}

func TestServerClosesMisbehavingClient(t *testing.T) {
	for expected, test := range map[string]struct {
		data   []byte
		limits Limits
	}{
		"FRAME_TYPE_PEER is not allowed from a client":    {makeHeader(peerType, 0), Limits{}},
		"FRAME_TYPE_CONTROL is not allowed from a client": {makeHeader(wire.FrameType_FRAME_TYPE_CONTROL, 0), Limits{}},
		"FRAME_TYPE_WORKER is not allowed from a client":  {makeHeader(wire.FrameType_FRAME_TYPE_WORKER, 0), Limits{}},
		"8388609 bytes exceeds the limit of 8388608":      {makeHeader(requestType, MaxClientFrameBytes+1), Limits{}},
		"read a frame of 1048581 bytes within 50ms":       {makeHeader(requestType, 1<<20), Limits{FrameTimeout: 50 * time.Millisecond}},
		"wait for memory for a frame of 1048581 bytes":    {makeHeader(requestType, 1<<20), Limits{FrameTimeout: 50 * time.Millisecond, ClientMemoryBytes: 1 << 19}},
		"connection was idle for 50ms":                    {makeHeader(requestType, 100), Limits{IdleTimeout: 50 * time.Millisecond}},
	} {
		config := makeConfig(wire.Role_ROLE_NODE)
		config.Limits = test.limits
		address, reasons := startEchoServer(t, config)
		if _, err := dialServer(t, address, makeConfig(wire.Role_ROLE_CLIENT)).socket.tcp.Write(test.data); err != nil {
			t.Fatal(err)
		}
		if err := receiveValue(t, reasons); !strings.Contains(err.Error(), expected) {
			t.Errorf("close reason = %v, expected the text %q", err, expected)
		}
	}
}

func TestIdleWorkerConnectionIsClosed(t *testing.T) {
	config := makeConfig(wire.Role_ROLE_NODE)
	config.Limits.IdleTimeout = 50 * time.Millisecond
	address, reasons := startEchoServer(t, config)
	dialServer(t, address, makeConfig(wire.Role_ROLE_WORKER))
	if err := receiveValue(t, reasons); !strings.Contains(err.Error(), "was idle") {
		t.Errorf("close reason = %v, expected an idle timeout", err)
	}
}

func TestSmallFramesPassWhileMemoryBudgetIsExhausted(t *testing.T) {
	config := makeConfig(wire.Role_ROLE_NODE)
	config.Limits.ClientMemoryBytes = 1
	address, _ := startEchoServer(t, config)
	conn := dialServer(t, address, makeConfig(wire.Role_ROLE_CLIENT))
	conn.Send(requestType, testutil.RawMessage("small"))
	var echo string
	err := conn.ReadFrames(func(frames []Frame) {
		echo = string(frames[0].Payload)
		conn.Close()
	})
	if echo != "small" {
		t.Fatalf("echo = %q: %v", echo, err)
	}
}

func TestConnectionLimitRefusesClientsButNotPeers(t *testing.T) {
	config := makeConfig(wire.Role_ROLE_NODE)
	config.Limits.MaxClientConnections = 1
	address, _ := startEchoServer(t, config)
	dialServer(t, address, makeConfig(wire.Role_ROLE_CLIENT))
	if _, err := Dial(t.Context(), address, makeConfig(wire.Role_ROLE_CLIENT)); err == nil || errors.Is(err, ErrRefused) {
		t.Fatalf("dial above the limit = %v, expected a temporary error", err)
	}
	dialServer(t, address, makeConfig(wire.Role_ROLE_NODE))
}

func TestSilentHandshakesAreEvictedOrTimeOut(t *testing.T) {
	for _, limits := range []Limits{{MaxHandshakes: 1, HandshakeTimeout: time.Hour}, {HandshakeTimeout: time.Second}} {
		config := makeConfig(wire.Role_ROLE_NODE)
		config.Limits = limits
		address, _ := startEchoServer(t, config)
		silent, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer silent.Close()
		dialServer(t, address, makeConfig(wire.Role_ROLE_NODE))
		_ = silent.SetReadDeadline(time.Now().Add(testTimeout))
		if _, err := silent.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("read with limits %+v = %v, expected EOF", limits, err)
		}
	}
}

func TestRespondSubstitutesInterruptedWhenQueueIsFull(t *testing.T) {
	config := makeConfig(wire.Role_ROLE_NODE)
	config.Limits.SendQueueBytes = 1 << 10
	listener := openListener(t, "127.0.0.1:0")
	startServer(t, listener, config, func(conn *Conn) {
		conn.Respond(&wire.Response{Id: 1, Body: make([]byte, 2<<10)})
		conn.Respond(&wire.Response{Id: 2, Body: make([]byte, 2<<10)})
		conn.Flush()
		_ = conn.ReadFrames(nil)
	})
	conn := dialServer(t, listener.Addr().String(), makeConfig(wire.Role_ROLE_CLIENT))
	var codes []wire.Code
	_ = conn.ReadFrames(func(frames []Frame) {
		for _, frame := range frames {
			response := &wire.Response{}
			if err := response.UnmarshalVT(frame.Payload); err != nil {
				t.Error(err)
			}
			if codes = append(codes, response.Code); response.Id == 2 {
				conn.Close()
			}
		}
	})
	if fmt.Sprint(codes) != "[CODE_OK CODE_INTERRUPTED]" {
		t.Fatalf("codes = %v", codes)
	}
}

// FuzzDecodeFrames checks that the decoder accounts for every byte, enforces its policy, and gives the same frames
// wherever a read ends.
func FuzzDecodeFrames(f *testing.F) {
	f.Add(append(makeHeader(requestType, 2), 1, 2, 0, 0), uint16(6))
	f.Add(append(makeHeader(requestType, 0), makeHeader(peerType, 0)...), uint16(3))
	f.Add(makeHeader(requestType, 1<<32-1), uint16(0))
	f.Add(append(makeHeader(wire.FrameType_FRAME_TYPE_HELLO, 2), 8, 1), uint16(0))
	f.Fuzz(func(t *testing.T, data []byte, split uint16) {
		if hello, err := readHello(bytes.NewReader(data)); err == nil && hello.SizeVT() > 2*MaxHelloBytes {
			t.Fatalf("Hello of %d bytes was accepted", hello.SizeVT())
		}
		frames, remaining, nextLength, err := clientPolicy.decodeFrames(nil, data)
		var encoded []byte
		for _, frame := range frames {
			encoded = append(append(encoded, makeHeader(requestType, uint32(len(frame.Payload)))...), frame.Payload...)
		}
		if !bytes.Equal(append(encoded, remaining...), data) || nextLength > headerBytes+MaxClientFrameBytes {
			t.Fatalf("decoded %d frames with %d remaining bytes and next length %d", len(frames), len(remaining), nextLength)
		}
		boundary := int(split) % (len(data) + 1)
		splitFrames, prefix, _, _ := clientPolicy.decodeFrames(nil, data[:boundary])
		splitFrames, _, _, splitError := clientPolicy.decodeFrames(splitFrames, data[boundary-len(prefix):])
		if len(splitFrames) != len(frames) || (splitError == nil) != (err == nil) {
			t.Fatalf("split at %d gives %d frames and %v, expected %d and %v", boundary, len(splitFrames), splitError, len(frames), err)
		}
	})
}
