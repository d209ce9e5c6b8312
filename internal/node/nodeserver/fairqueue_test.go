package nodeserver

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/tuning"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// tableLoad is a closed loop of requests for one table, and its results.
type tableLoad struct {
	callerCount, responseBytes int
	requestDuration, thinkTime time.Duration

	responseCount, shedCount int
	maxDelay, nextTime       time.Duration
}

// runTableLoads runs the dispatcher of a node with one core and one shard for 10 s of simulated time. A response's bytes
// take their processor time after the time slice, as those of a confirmed read do.
func runTableLoads(loads ...*tableLoad) {
	runner := &shardRunner{}
	loop := &eventLoop{node: &node{shards: []*shardRunner{runner}, coreCount: 1, config: Config{MemoryBytes: 1 << 30}}}
	loop.pacer = tuning.NewPacer(1)
	responses := make([]*wire.Response, len(loads))
	for index, load := range loads {
		item := &keelsonv1.Item{Value: make([]byte, load.responseBytes)}
		responses[index] = &wire.Response{Scan: &keelsonv1.ScanResponse{Items: []*keelsonv1.Item{item}}}
	}
	var slice timeSlice
	for now := time.Second; now < 11*time.Second; now += 50 * time.Microsecond {
		for index, load := range loads {
			for now >= load.nextTime && load.callerCount > len(runner.queue.tables[index+1].requests) {
				request := &wire.Request{Partition: uint64(id.MakePartition(id.Table(index+1), 0))}
				if len(loop.submitRequests([]*clientRequest{{runner: runner, request: request, arrivalTime: now}})) > 0 {
					load.shedCount++
					break
				}
			}
		}
		start := now
		loop.shards = loop.shards[:0]
		loop.takeRequests(runner, &slice, start)
		slice.duration = 0
		slice.estimateBytes()
		for _, queued := range slice.requests {
			index := findQueueIndex(queued.request) - 1
			load := loads[index]
			load.responseCount++
			load.maxDelay = max(load.maxDelay, start-queued.arrivalTime)
			slice.duration += load.requestDuration
			now += load.requestDuration + time.Duration(load.responseBytes)*costPerByte
			load.nextTime = now + load.thinkTime
			queued.table.recordResponse(0, responses[index])
		}
		loop.finishSlice(runner, &slice, start)
	}
}

func TestTablesShareTimeAndNotRequestCount(t *testing.T) {
	cheap := &tableLoad{callerCount: 64, requestDuration: 10 * time.Microsecond}
	expensive := &tableLoad{callerCount: 64, requestDuration: 5 * time.Millisecond}
	runTableLoads(cheap, expensive)
	for _, load := range []*tableLoad{cheap, expensive} {
		if used := time.Duration(load.responseCount) * load.requestDuration; used < 4*time.Second {
			t.Errorf("the table with requests of %v got %v of 10 s", load.requestDuration, used)
		}
	}
	testutil.RequireValue(t, "the cheap table's shed count", cheap.shedCount, 0)
	testutil.RequireValue(t, "whether the expensive table was shed", expensive.shedCount > 0, true)
}

func TestLargePagesTakeHalfOfSharedNodeAndAllOfUnsharedOne(t *testing.T) {
	const pageBytes = 4 << 20
	const pageCost = pageBytes * costPerByte
	alone := &tableLoad{callerCount: 8, responseBytes: pageBytes}
	runTableLoads(alone)
	if used := time.Duration(alone.responseCount) * pageCost; used < 9500*time.Millisecond {
		t.Errorf("the only table got %v of 10 s", used)
	}

	scans := &tableLoad{callerCount: 8, responseBytes: pageBytes}
	gets := &tableLoad{callerCount: 1, responseBytes: 100, requestDuration: 10 * time.Microsecond, thinkTime: time.Millisecond}
	runTableLoads(scans, gets)
	if used := time.Duration(scans.responseCount) * pageCost; used < 4*time.Second || used > 5500*time.Millisecond {
		t.Errorf("the scans got %v of 10 s", used)
	}
	testutil.RequireValue(t, "the shed count of the gets", gets.shedCount, 0)
	// The first three pages run before their size is known.
	if gets.maxDelay >= 4*pageCost {
		t.Errorf("a get waited for %v; a page takes %v", gets.maxDelay, pageCost)
	}
}
