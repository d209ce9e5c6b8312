package transport

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A receiver without AllocateExtent reads as release 0.5.0 does, and Enqueue sends as that does.
func TestExtentsArriveWithAndWithoutCopies(t *testing.T) {
	credentials := issueCredentials(t, createAuthority(t), security.RoleNode)
	for _, test := range []struct{ isSecure, allocatesExtents bool }{{false, false}, {false, true}, {true, true}} {
		makeNodeConfig := func(node uint64) Config {
			config := Config{Hello: func() *wire.Hello { return &wire.Hello{Role: wire.Role_ROLE_NODE, NodeId: node} }}
			if test.isSecure {
				config.Security = credentials
			}
			if test.allocatesExtents {
				config.AllocateExtent = func(sizeBytes int) []byte { return make([]byte, 0, sizeBytes) }
			}
			return config
		}
		listener, received := openListener(t, "127.0.0.1:0"), make(chan *wire.PeerMessage, 100)
		receiver := NewMesh(MeshConfig{Config: makeNodeConfig(2), OnFrames: func(conn *Conn, frames []Frame) {
			for _, frame := range frames {
				message := &wire.PeerMessage{Chunk: &wire.Chunk{Extent: conn.TakeExtent()}}
				message.Copying = message.Chunk.Extent != nil
				if err := message.UnmarshalVT(frame.Payload); err != nil {
					t.Error(err)
				}
				received <- message
			}
		}})
		stopServer := startServer(t, listener, makeNodeConfig(2), receiver.Serve)
		sender := NewMesh(MeshConfig{Config: makeNodeConfig(1), Resolve: func(id.Node) string { return listener.Addr().String() }})
		link := sender.GetNodeLink(2, wire.TrafficClass_TRAFFIC_CLASS_COPY)
		// The two of 20 MiB exceed Limits.SendQueueBytes.
		sizes, released := []int{1, 5000, extentStepBytes, 20 << 20, 20 << 20, 3*extentStepBytes + 1}, make(chan int, 100)
		var sent []*wire.PeerMessage
		for index, size := range append([]int{1 << 20}, sizes...) {
			message := &wire.PeerMessage{Round: uint64(index), Chunk: &wire.Chunk{EndKey: []byte("end"), Extent: make([]byte, size)}}
			_, _ = rand.Read(message.Chunk.Extent)
			isQueued := index == 0 && link.Enqueue(peerType, message) || link.EnqueueExtent(message, func() { released <- index })
			testutil.RequireValue(t, "whether the message is queued", isQueued, true)
			sent = append(sent, message)
		}
		link.Flush()
		for index, expected := range sent {
			actual := receiveValue(t, received)
			if actual.Round != expected.Round || string(actual.Chunk.EndKey) != "end" || !bytes.Equal(actual.Chunk.Extent, expected.Chunk.Extent) {
				t.Fatalf("%+v: message %d differs from the one that was sent", test, index)
			}
			if index > 0 {
				testutil.RequireValue(t, "the released extent", receiveValue(t, released), index)
			}
			if len(expected.Chunk.Extent) > largeBufferBytes {
				testutil.RequireValue(t, "whether the extent was taken", actual.Copying, test.allocatesExtents && index > 0)
			}
		}
		sender.Close()
		stopServer()
		receiver.Close()
	}
}

func TestFailedDialReleasesExtent(t *testing.T) {
	mesh, released := NewMesh(MeshConfig{Config: makeConfig(wire.Role_ROLE_NODE)}), make(chan bool, 1)
	defer mesh.Close()
	message := &wire.PeerMessage{Chunk: &wire.Chunk{Extent: make([]byte, 3*extentStepBytes)}}
	isQueued := mesh.GetNodeLink(2, wire.TrafficClass_TRAFFIC_CLASS_COPY).EnqueueExtent(message, func() { released <- true })
	testutil.RequireValue(t, "whether the message is queued", isQueued, true)
	receiveValue(t, released)
}
