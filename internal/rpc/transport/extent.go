package transport

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The extent of a copy's chunk has megabytes, so neither end copies it. Its frame begins with a wire.PeerMessage that has
// only the extent, and continues with one that has the rest. Protobuf merges the two, so any release can decode the frame.

const (
	// The numbers of wire.PeerMessage.Chunk and wire.Chunk.Extent.
	chunkField, extentField protowire.Number = 20, 7
	// maxExtentHeaderBytes bounds the tags and lengths of both.
	maxExtentHeaderBytes = 16
	// extentStepBytes is the size of the reads and writes between two calls of Config.AwaitCore.
	extentStepBytes = 128 << 10
	// A connection queues extents up to extentQueueFactor times Limits.SendQueueBytes. Their owner bounds that memory.
	extentQueueFactor = 8
)

// extentLoan is the memory of an extent that a send queue refers to.
type extentLoan struct {
	release func()
	// chunkCount is the number of the queue's chunks that still do.
	chunkCount int
}

func appendExtentHeader(output []byte, extentBytes int) []byte {
	output = protowire.AppendTag(output, chunkField, protowire.BytesType)
	output = protowire.AppendVarint(output, uint64(protowire.SizeTag(extentField)+protowire.SizeBytes(extentBytes)))
	return protowire.AppendVarint(protowire.AppendTag(output, extentField, protowire.BytesType), uint64(extentBytes))
}

// parseExtentHeader returns zeroes unless payload begins with a result of appendExtentHeader.
func parseExtentHeader(payload []byte) (headerLength, extentBytes int) {
	var value uint64
	for range 4 {
		var length int
		if value, length = protowire.ConsumeVarint(payload[headerLength:]); length < 0 {
			return 0, 0
		}
		headerLength += length
	}
	if value > MaxPeerFrameBytes || !bytes.Equal(payload[:headerLength], appendExtentHeader(nil, int(value))) {
		return 0, 0
	}
	return headerLength, int(value)
}

// EnqueueExtent is Enqueue for a message whose chunk has an extent. If it returns true, it refers to the extent until it calls
// release, which must not block.
func (l *Link) EnqueueExtent(message *wire.PeerMessage, release func()) bool {
	loan := &extentLoan{release: release}
	limitBytes := extentQueueFactor * l.mesh.config.Limits.SendQueueBytes
	l.mutex.Lock()
	defer l.mutex.Unlock()
	conn := l.current.Load()
	if conn == nil {
		return l.startDial() && l.dialQueue.appendExtent(message, loan, limitBytes)
	}
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	return !conn.closed && conn.queue.appendExtent(message, loan, limitBytes)
}

func (q *sendQueue) appendExtent(message *wire.PeerMessage, loan *extentLoan, limitBytes int) bool {
	extent := message.Chunk.Extent
	message.Chunk.Extent = nil
	rest, err := message.MarshalVT()
	message.Chunk.Extent = extent
	header := acquireBuffer(headerBytes + maxExtentHeaderBytes)
	header.data = appendExtentHeader(header.data[:headerBytes], len(extent))
	length := len(header.data) + len(extent) + len(rest)
	if err != nil || q.queuedBytes >= limitBytes || length-headerBytes > MaxPeerFrameBytes {
		return false
	}
	encodeHeader(header.data, wire.FrameType_FRAME_TYPE_PEER, length)
	q.chunks = append(q.chunks, chunk{buffer: header})
	for part := range slices.Chunk(extent, extentStepBytes) {
		q.chunks = append(q.chunks, chunk{buffer: &buffer{part}, loan: loan})
		loan.chunkCount++
	}
	tail := acquireBuffer(max(len(rest), 1))
	tail.data = append(tail.data, rest...)
	q.chunks = append(q.chunks, chunk{buffer: tail})
	q.queuedBytes += length
	return true
}

// readExtentFrame is the end of readLargeFrame. It leaves the extent, if the frame begins with one, to Conn.TakeExtent.
func (r *reader) readExtentFrame(input io.Reader, length int) error {
	start := make([]byte, headerBytes+maxExtentHeaderBytes)
	if _, err := io.ReadFull(input, start); err != nil {
		return err
	}
	headerLength, extentBytes := parseExtentHeader(start[headerBytes:])
	restBytes := length - headerBytes - headerLength - extentBytes
	if restBytes < 0 {
		return fmt.Errorf("%w: an extent of %d bytes exceeds its frame", ErrProtocol, extentBytes)
	}
	input = io.MultiReader(bytes.NewReader(start[headerBytes+headerLength:]), input)
	c := r.conn
	if extentBytes > 0 {
		c.extent = c.allocateExtent(extentBytes)[:extentBytes]
		defer c.TakeExtent()
	}
	for part := range slices.Chunk(c.extent, extentStepBytes) {
		c.awaitCore()
		if _, err := io.ReadFull(input, part); err != nil {
			return err
		}
	}
	rest := acquireBuffer(max(restBytes, 1))
	defer rest.releaseToPool()
	if _, err := io.ReadFull(input, rest.data[:restBytes]); err != nil {
		return err
	}
	r.deliverFrames(append(r.frames[:0], Frame{wire.FrameType(start[4]), rest.data[:restBytes]}))
	return nil
}

// TakeExtent returns the extent that the present frame's payload lacks, in memory of Config.AllocateExtent, or nil. Only the
// handler of ReadFrames may call it.
func (c *Conn) TakeExtent() (extent []byte) {
	extent, c.extent = c.extent, nil
	return extent
}
