package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"sync"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const headerBytes = 5

// ErrProtocol means that the remote sent a frame that is malformed, too large or not allowed for its role.
var ErrProtocol = errors.New("protocol violation")

// Frame is one received message.
type Frame struct {
	Type wire.FrameType
	// Payload is valid until the handler that received it returns.
	Payload []byte
}

// Message is a protobuf message with vtprotobuf methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

func encodeHeader(frame []byte, frameType wire.FrameType, frameLength int) {
	binary.BigEndian.PutUint32(frame, uint32(frameLength-headerBytes))
	frame[4] = byte(frameType)
}

// encodeFrame fills frame, whose length is headerBytes plus the size of message.
func encodeFrame(frame []byte, frameType wire.FrameType, message Message) error {
	encodeHeader(frame, frameType, len(frame))
	_, err := message.MarshalToSizedBufferVT(frame[headerBytes:])
	return err
}

// framePolicy says which frames a sender may send.
type framePolicy struct {
	sender          string
	maxPayloadBytes uint32
	// allowedTypes has bit 1<<t set for each allowed frame type t.
	allowedTypes uint64
}

var (
	helloPolicy  = framePolicy{"an unauthenticated connection", MaxHelloBytes, 1 << wire.FrameType_FRAME_TYPE_HELLO}
	clientPolicy = framePolicy{"a client", MaxClientFrameBytes, 1 << wire.FrameType_FRAME_TYPE_REQUEST}
	workerPolicy = framePolicy{"a worker", MaxClientFrameBytes, clientPolicy.allowedTypes | 1<<wire.FrameType_FRAME_TYPE_WORKER}
	peerPolicy   = framePolicy{"a peer", MaxPeerFrameBytes, 1<<(wire.FrameType_FRAME_TYPE_WORKER+1) - 1<<wire.FrameType_FRAME_TYPE_REQUEST}
)

func selectPolicy(sender wire.Role) framePolicy {
	switch {
	case IsPeerRole(sender):
		return peerPolicy
	case sender == wire.Role_ROLE_WORKER:
		return workerPolicy
	default:
		return clientPolicy
	}
}

// decodeHeader validates the header at the start of data, and returns the frame's type and total length.
func (p framePolicy) decodeHeader(data []byte) (wire.FrameType, int, error) {
	payloadBytes := binary.BigEndian.Uint32(data)
	frameType := wire.FrameType(data[4])
	if p.allowedTypes>>data[4]&1 == 0 {
		return 0, 0, fmt.Errorf("%w: frame type %v is not allowed from %s", ErrProtocol, frameType, p.sender)
	}
	if payloadBytes > p.maxPayloadBytes {
		return 0, 0, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d bytes from %s",
			ErrProtocol, payloadBytes, p.maxPayloadBytes, p.sender)
	}
	return frameType, headerBytes + int(payloadBytes), nil
}

// decodeFrames appends the complete frames at the start of data to frames. It returns the remaining bytes, and the
// total length of the incomplete frame that they start, or 0 if its header is incomplete too.
func (p framePolicy) decodeFrames(frames []Frame, data []byte) (_ []Frame, remaining []byte, nextLength int, _ error) {
	for len(data) >= headerBytes {
		frameType, length, err := p.decodeHeader(data)
		if err != nil || length > len(data) {
			return frames, data, length, err
		}
		frames = append(frames, Frame{frameType, data[headerBytes:length:length]})
		data = data[length:]
	}
	return frames, data, 0, nil
}

// Buffers up to 1<<maxPooledBits bytes are pooled by power-of-two capacity.
const maxPooledBits = 23

var bufferPools [maxPooledBits + 1]sync.Pool

type buffer struct{ data []byte }

// acquireBuffer returns an empty buffer with at least the given capacity.
func acquireBuffer(capacity int) *buffer {
	class := bits.Len(uint(capacity - 1))
	if class > maxPooledBits {
		return &buffer{make([]byte, 0, capacity)}
	}
	if pooled, found := bufferPools[class].Get().(*buffer); found {
		return pooled
	}
	return &buffer{make([]byte, 0, 1<<class)}
}

func (b *buffer) releaseToPool() {
	if class := bits.Len(uint(cap(b.data) - 1)); class <= maxPooledBits {
		b.data = b.data[:0]
		bufferPools[class].Put(b)
	}
}
