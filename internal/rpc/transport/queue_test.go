package transport

import (
	"bytes"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestChunkOfClientGrowsWithItsOutput(t *testing.T) {
	const budgetBytes, payloadBytes = 1 << 20, 1000
	queue, reference := sendQueue{budget: semaphore.NewWeighted(budgetBytes)}, sendQueue{}
	for index := range byte(largeBufferBytes / (headerBytes + payloadBytes)) {
		payload := testutil.RawMessage(bytes.Repeat([]byte{index}, payloadBytes))
		if !queue.appendFrame(requestType, payload, payloadBytes, budgetBytes, time.Time{}) || !reference.appendFrame(requestType, payload, payloadBytes, budgetBytes, time.Time{}) {
			t.Fatalf("frame %d was refused", index)
		}
		testutil.RequireValue(t, "the number of chunks", len(queue.chunks), 1)
		if data := queue.chunks[0].data; !bytes.Equal(data, reference.chunks[0].data) {
			t.Fatalf("the output differs after frame %d", index)
		} else if cap(data) > max(4*len(data), smallBufferBytes) {
			t.Fatalf("%d bytes of output use a chunk of %d bytes", len(data), cap(data))
		}
	}
	queue.releaseChunks(queue.chunks)
	testutil.RequireValue(t, "queuedBytes", queue.queuedBytes, 0)
	testutil.RequireValue(t, "the availability of the whole budget", queue.budget.TryAcquire(budgetBytes), true)
}

func TestUnreadOutputLeavesRoomForShortQueues(t *testing.T) {
	const budgetBytes, payloadBytes = 16 << 20, 10_000
	budget, payload := semaphore.NewWeighted(budgetBytes), testutil.RawMessage(make([]byte, payloadBytes))
	unread, other := sendQueue{budget: budget}, sendQueue{budget: budget}
	for unread.appendFrame(requestType, payload, payloadBytes, budgetBytes, time.Time{}) {
	}
	testutil.RequireValue(t, "the acceptance of another queue's frame", other.appendFrame(requestType, payload, payloadBytes, budgetBytes, time.Time{}), true)
}
