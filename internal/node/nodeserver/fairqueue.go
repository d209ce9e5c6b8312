package nodeserver

import (
	"math/bits"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Tables share a shard by cost. Each has its own queue, which is shed by its own age, and the next time slice goes to
// the table that has cost least. Most of the cost of a large message arises after its time slice: in a confirmation, a
// load, the replication or a socket. It is therefore estimated from the table's recent message sizes, and while other
// tables use the node, the table pauses for long enough to leave them half of it. journal/isolation.md has the figures.

const (
	// tableQueueCount is the number of queues of a shard. Tables whose IDs are congruent modulo it share one.
	tableQueueCount = 64
	// costPerByte approximates the processor time for copying and sending one byte of a request or a response.
	costPerByte = time.Nanosecond
	// maxPauseCredit is the part of an idle period that shortens the next pauses.
	maxPauseCredit = 8 * time.Millisecond
	// contentionDuration is the time for which a node counts as shared after requests for two tables.
	contentionDuration = time.Second
	// sizeSmoothing is the inverse weight of one response in tableQueue.averageBytes.
	sizeSmoothing = 4
)

// requestQueue holds the requests of a shard. The event loop's mutex guards it.
type requestQueue struct {
	// isScheduled is true while the shard is in eventLoop.shards or has its time slice.
	isScheduled bool
	// occupied has a bit for each of tables that has requests.
	occupied uint64
	// virtualTime is that of the table of the latest time slice, at its start.
	virtualTime time.Duration
	// resumeTime is the end of the earliest pause if all queued requests wait for one, and otherwise 0.
	resumeTime time.Duration
	tables     [tableQueueCount]tableQueue
}

// tableQueue holds one table's requests for a shard.
type tableQueue struct {
	requests []*clientRequest
	// sliceLimit is the number of requests that fit into maxSliceDuration, or 0 before the first time slice.
	sliceLimit int
	// virtualTime is the sum of the table's costs. It does not fall behind the shard's while the table is idle.
	virtualTime time.Duration
	pauseEnd    time.Duration
	// averageBytes is the recent size of a request with its response. The shard's lock guards it.
	averageBytes int64
}

func findQueueIndex(request *wire.Request) int {
	return int(id.Partition(request.Partition).GetTable() % tableQueueCount)
}

func (q *requestQueue) addRequest(index int, request *clientRequest) {
	table := &q.tables[index]
	if len(table.requests) == 0 {
		q.occupied |= 1 << index
		table.virtualTime = max(table.virtualTime, q.virtualTime)
	}
	table.requests = append(table.requests, request)
}

// selectTable returns the index of the table whose time slice is next, or -1. It sets resumeTime.
func (q *requestQueue) selectTable(now time.Duration) int {
	selected := -1
	q.resumeTime = 0
	for rest := q.occupied; rest != 0; rest &= rest - 1 {
		index := bits.TrailingZeros64(rest)
		if table := &q.tables[index]; table.pauseEnd > now {
			if q.resumeTime == 0 || table.pauseEnd < q.resumeTime {
				q.resumeTime = table.pauseEnd
			}
		} else if selected < 0 || table.virtualTime < q.tables[selected].virtualTime {
			selected = index
		}
	}
	if selected >= 0 {
		q.resumeTime = 0
	}
	return selected
}

// takeSlice moves the requests of the next time slice, if there are any, to slice.
func (q *requestQueue) takeSlice(slice *timeSlice, now time.Duration) {
	slice.requests = slice.requests[:0]
	index := q.selectTable(now)
	if index < 0 {
		return
	}
	table := &q.tables[index]
	count := min(len(table.requests), max(table.sliceLimit, 1))
	slice.table = table
	slice.requests = append(slice.requests, table.requests[:count]...)
	table.requests = fifo.DropPrefix(table.requests, count)
	if len(table.requests) == 0 {
		q.occupied &^= 1 << index
	}
	q.virtualTime = max(q.virtualTime, table.virtualTime)
}

// chargeSlice accounts for a finished time slice. The table pauses for pauseFactor times the cost of its bytes.
func (q *tableQueue) chargeSlice(slice *timeSlice, now time.Duration, pauseFactor int) {
	cost, charge := slice.duration, slice.duration
	if pauseFactor != 0 {
		byteCost := time.Duration(slice.estimatedBytes) * costPerByte
		cost = max(cost, byteCost)
		// One large response must not multiply the cost of a full time slice of small requests that follows it.
		byteCost = min(byteCost, max(byteCost/time.Duration(len(slice.requests)), maxSliceDuration))
		q.pauseEnd = max(q.pauseEnd, now-maxPauseCredit) + byteCost*time.Duration(pauseFactor)
		charge = max(charge, byteCost)
	}
	q.virtualTime += charge
	// The limit spares a time slice the reading of the clock between its requests.
	if requestCount := len(slice.requests); cost > maxSliceDuration {
		q.sliceLimit = max(int(time.Duration(requestCount)*maxSliceDuration/cost), 1)
	} else if cost <= maxSliceDuration/2 {
		q.sliceLimit = min(max(q.sliceLimit, 2*requestCount), maxRequestsPerSlice)
	}
}

// recordResponse runs under the shard's lock.
func (q *tableQueue) recordResponse(requestBytes int64, response *wire.Response) {
	byteCount := requestBytes + int64(len(response.Get.GetItem().GetValue())+response.ScanTable.SizeVT())
	for _, item := range response.Scan.GetItems() {
		byteCount += int64(len(item.SortKey) + len(item.Value))
	}
	q.averageBytes += (byteCount - q.averageBytes) / sizeSmoothing
}
