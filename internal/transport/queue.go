package transport

import (
	"golang.org/x/sync/semaphore"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// Output that is queued in one chunk of smallBufferBytes is free; the rest is charged to the shared budget.
	smallBufferBytes = 4 << 10
	largeBufferBytes = 64 << 10
)

// chunk is a buffer of whole frames.
type chunk struct {
	*buffer
	chargedBytes int64
}

// sendQueue holds encoded frames in pooled chunks, so an empty queue owns no buffer. It is not goroutine-safe.
type sendQueue struct {
	chunks []chunk
	// queuedBytes also counts chunks that were taken and are not yet released.
	queuedBytes int
	// budget is shared among connections. If it is nil, memory is not charged and the first chunk is large.
	budget *semaphore.Weighted
}

// appendFrame encodes a frame unless the queue holds limitBytes or the budget is exhausted.
func (q *sendQueue) appendFrame(frameType wire.FrameType, message Message, payloadBytes, limitBytes int) bool {
	length := headerBytes + payloadBytes
	if q.queuedBytes >= limitBytes {
		return false
	}
	count := len(q.chunks)
	if (count == 0 || cap(q.chunks[count-1].data)-len(q.chunks[count-1].data) < length) && !q.addChunk(length) {
		return false
	}
	last := q.chunks[len(q.chunks)-1]
	start := len(last.data)
	if err := encodeFrame(last.data[start:start+length], frameType, message); err != nil {
		return false
	}
	last.data = last.data[:start+length]
	q.queuedBytes += length
	return true
}

func (q *sendQueue) addChunk(frameLength int) bool {
	capacity := max(frameLength, largeBufferBytes)
	switch {
	case q.budget == nil:
		q.chunks = append(q.chunks, chunk{buffer: acquireBuffer(capacity)})
	case q.budget.TryAcquire(int64(capacity)):
		q.chunks = append(q.chunks, chunk{acquireBuffer(capacity), int64(capacity)})
	case q.queuedBytes+frameLength <= smallBufferBytes:
		q.chunks = append(q.chunks, chunk{buffer: acquireBuffer(smallBufferBytes)})
	default:
		return false
	}
	return true
}

// releaseChunks frees chunks that came from q, and returns their slice for reuse.
func (q *sendQueue) releaseChunks(chunks []chunk) []chunk {
	for _, released := range chunks {
		q.queuedBytes -= len(released.data)
		if released.chargedBytes != 0 {
			q.budget.Release(released.chargedBytes)
		}
		released.releaseToPool()
	}
	clear(chunks)
	return chunks[:0]
}
