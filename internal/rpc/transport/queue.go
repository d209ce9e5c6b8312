package transport

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/security"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// Output that is queued in one chunk of smallBufferBytes is free; the rest is charged to the shared budget.
	smallBufferBytes  = 4 << 10
	mediumBufferBytes = 16 << 10
	largeBufferBytes  = 64 << 10
	// shortQueueReserveBytes of the budget are for queues of one chunk, so remotes that do not read cannot stop the others.
	shortQueueReserveBytes = 2 << 20
)

// chunk is a buffer of whole frames, or of a part of a frame with an extent.
type chunk struct {
	*buffer
	// loan is nil unless the buffer is a part of an extent.
	loan         *extentLoan
	chargedBytes int64
	// deadline is the latest one of the frames, or zero if one of them has none.
	deadline time.Time
}

func (c chunk) isExpired() bool { return !c.deadline.IsZero() && time.Now().After(c.deadline) }

// sendQueue holds encoded frames in pooled chunks, so an empty queue owns no buffer. It is not goroutine-safe.
type sendQueue struct {
	chunks []chunk
	// queuedBytes also counts chunks that were taken and are not yet released.
	queuedBytes int
	// budget is shared among connections. If it is nil, memory is not charged and the first chunk is large.
	budget security.Memory
}

// appendFrame encodes a frame unless the queue holds limitBytes or the budget is exhausted. deadline may be zero.
func (q *sendQueue) appendFrame(frameType wire.FrameType, message Message, payloadBytes, limitBytes int, deadline time.Time) bool {
	length := headerBytes + payloadBytes
	if q.queuedBytes >= limitBytes {
		return false
	}
	count := len(q.chunks)
	if (count == 0 || cap(q.chunks[count-1].data)-len(q.chunks[count-1].data) < length) && !q.addChunk(length) {
		return false
	}
	last := &q.chunks[len(q.chunks)-1]
	start := len(last.data)
	if err := encodeFrame(last.data[start:start+length], frameType, message); err != nil {
		return false
	}
	last.data = last.data[:start+length]
	if start == 0 || deadline.IsZero() || !last.deadline.IsZero() && deadline.After(last.deadline) {
		last.deadline = deadline
	}
	q.queuedBytes += length
	return true
}

// addChunk makes room for a frame. With a budget, a chunk starts small and grows: a busy node has output for all of its
// clients at once, and a large chunk for each would be most of a small heap (journal/overload.md).
func (q *sendQueue) addChunk(frameLength int) bool {
	switch {
	case q.budget == nil:
		q.chunks = append(q.chunks, chunk{buffer: acquireBuffer(max(frameLength, largeBufferBytes))})
		return true
	case q.queuedBytes+frameLength <= smallBufferBytes:
		q.chunks = append(q.chunks, chunk{buffer: acquireBuffer(smallBufferBytes)})
		return true
	}
	// The frames of the last chunk move to the new one if they fit, so that one system call writes both.
	var movedData []byte
	lastIndex := len(q.chunks) - 1
	if lastIndex >= 0 && len(q.chunks[lastIndex].data)+frameLength <= largeBufferBytes {
		movedData = q.chunks[lastIndex].data
	}
	capacity := max(frameLength, largeBufferBytes)
	if len(movedData)+frameLength <= mediumBufferBytes {
		capacity = mediumBufferBytes
	}
	var reservedBytes int64
	if q.queuedBytes+frameLength > largeBufferBytes {
		reservedBytes = shortQueueReserveBytes
	}
	if !q.budget.TryAcquire(int64(capacity) + reservedBytes) {
		return false
	}
	if reservedBytes != 0 {
		q.budget.Release(reservedBytes)
	}
	added := chunk{buffer: acquireBuffer(capacity), chargedBytes: int64(capacity)}
	if movedData != nil {
		added.data = append(added.data, movedData...)
		q.releaseMemory(q.chunks[lastIndex])
		q.chunks = q.chunks[:lastIndex]
	}
	q.chunks = append(q.chunks, added)
	return true
}

func (q *sendQueue) releaseMemory(released chunk) {
	if released.chargedBytes != 0 {
		q.budget.Release(released.chargedBytes)
	}
	if loan := released.loan; loan == nil {
		released.releaseToPool()
	} else if loan.chunkCount--; loan.chunkCount == 0 {
		loan.release()
	}
}

// releaseChunks frees chunks that came from q, and returns their slice for reuse.
func (q *sendQueue) releaseChunks(chunks []chunk) []chunk {
	for _, released := range chunks {
		q.queuedBytes -= len(released.data)
		q.releaseMemory(released)
	}
	clear(chunks)
	return chunks[:0]
}
