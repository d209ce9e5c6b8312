package workflowcore

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// newExpiringItemFixture has a worker, and the item "counter" of workflow "a" with a time to live of 1 s.
func newExpiringItemFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.addWorker(1)
	put := &keelsonv1.Put{SortKey: "counter", Value: []byte("41"), Ttl: durationpb.New(time.Second)}
	mutations := []*keelsonv1.Mutation{{Operation: &keelsonv1.Mutation_Put{Put: put}}}
	write := &keelsonv1.WriteRequest{PartitionKey: "a", RequestId: "r", Mutations: mutations}
	f.items.HandleWrite(f.primary, &wire.Request{Write: write}, func(*wire.Response) {})
	f.finishLoads()
	f.primary.Commit()
	return f
}

func (f *fixture) readCounterItem(sent sentTask, isScan bool) {
	read := &keelsonv1.ItemRead{TaskId: sent.Id, Get: &keelsonv1.GetRequest{SortKey: "counter"}}
	if isScan {
		read.Get, read.Scan = nil, &keelsonv1.ScanRequest{EndKey: "m"}
	}
	f.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{Reads: []*keelsonv1.ItemRead{read}})
	f.finishLoads()
}

func TestStepRunsAgainAfterItsReadHasExpired(t *testing.T) {
	for _, isScan := range []bool{false, true} {
		f := newExpiringItemFixture(t)
		result := f.submitRequest(makeCall("a", ""))
		sent := f.takeTask()
		f.readCounterItem(sent, isScan)
		f.advanceTime(time.Second)
		f.finishTask(sent, makeState("stale"))
		sent = f.takeTask()
		f.readCounterItem(sent, isScan)
		f.finishTask(sent, makeState("current"))
		f.expectCode(result, wire.Code_CODE_OK)
		testutil.RequireValue(f, "the state", string(f.describeWorkflow("a").State), "current")
	}
}

func TestStepDoesNotCommitWithoutItsExpiryEntry(t *testing.T) {
	for _, request := range []*wire.Request{makeCall("a", ""), makeSend("a", "")} {
		f := newExpiringItemFixture(t)
		result := f.submitRequest(request)
		sent := f.takeTask()
		f.advanceTime(time.Second)
		f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
		f.readCounterItem(sent, request.Call != nil)
		f.finishTask(sent, makeState("refused"))
		if request.Call != nil {
			f.expectCode(result, wire.Code_CODE_UNAVAILABLE)
			continue
		}
		testutil.RequireValue(f, "the number of tasks while the disk is full", len(f.tasks), 0)
		f.primary.Capacity = wire.Code_CODE_OK
		f.advanceTime(dispatch.SweepInterval)
		f.finishTask(f.takeTask(), makeState("current"))
		testutil.RequireValue(f, "the state", string(f.describeWorkflow("a").State), "current")
	}
}

const (
	windowItemCount = 400
	windowInterval  = 100 * time.Millisecond
)

func (f *fixture) writeItems(requestID string, puts ...*keelsonv1.Put) {
	write := &keelsonv1.WriteRequest{PartitionKey: "a", RequestId: requestID}
	for _, put := range puts {
		write.Mutations = append(write.Mutations, &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: put}})
	}
	f.items.HandleWrite(f.primary, &wire.Request{Write: write}, func(*wire.Response) {})
	f.finishLoads()
	f.primary.Commit()
}

// newSlidingWindowFixture has a worker, and items of workflow "a" that expire at each windowInterval from now on.
func newSlidingWindowFixture(t *testing.T, outage time.Duration) *fixture {
	f := newFixture(t)
	f.passOutage(outage)
	f.addWorker(1)
	puts := make([]*keelsonv1.Put, windowItemCount)
	for index := range puts {
		puts[index] = &keelsonv1.Put{SortKey: fmt.Sprintf("%03d", index), Ttl: durationpb.New(time.Duration(index+1) * windowInterval)}
	}
	f.writeItems("window", puts...)
	return f
}

// runCountingStep runs the pending task for 1 s. Its large result stores the number of items that its scan has returned.
func (f *fixture) runCountingStep() {
	sent := f.takeTask()
	f.readCounterItem(sent, true)
	result := makeState(fmt.Sprint(len(f.readResults[len(f.readResults)-1].Scan.Items)))
	result.Output = make([]byte, 2*activation.SmallStepBytes)
	f.advanceTime(time.Second)
	f.finishTask(sent, result)
}

// startLookaheadWait ends at 3 s, with a result that waits for the items that expire by 3.2 s.
func (f *fixture) startLookaheadWait(request *wire.Request) *reply {
	result := f.submitRequest(request)
	for range activation.MaxRunsWithoutLookahead + 1 {
		f.runCountingStep()
	}
	return result
}

func (f *fixture) countItems() (count int) {
	f.items.HandleScan(f.primary, &keelsonv1.ScanRequest{PartitionKey: "a"}, func(response *wire.Response) { count = len(response.Scan.Items) })
	f.primary.Commit()
	return count
}

func TestStepCommitsAlthoughItemsExpireDuringEveryRun(t *testing.T) {
	const expectedCount = windowItemCount - 32
	for _, outage := range []time.Duration{0, time.Hour} {
		for _, request := range []*wire.Request{makeCall("a", ""), makeSend("a", "")} {
			f := newSlidingWindowFixture(t, outage)
			result := f.startLookaheadWait(request)
			f.advanceTime(2*windowInterval - time.Microsecond)
			testutil.RequireValue(f, "the item count before the commit", f.countItems(), expectedCount+1)
			testutil.RequireValue(f, "the number of steps before the last omitted item expires", f.service.GetStats().Steps, 0)
			f.advanceTime(time.Microsecond)
			f.expectCode(result, wire.Code_CODE_OK)
			testutil.RequireValue(f, "the state", string(f.describeWorkflow("a").State), fmt.Sprint(expectedCount))
			testutil.RequireValue(f, "the bytes of waiting results", f.service.GetStats().WaitingResultBytes, 0)
			f.primary.Time -= clustertime.ConvertDuration(time.Second)
			testutil.RequireValue(f, "the item count after a step back", f.countItems(), expectedCount)
		}
	}
}

func TestSmallStepCommitsAlthoughOneItemExpiresDuringEveryRun(t *testing.T) {
	f := newExpiringItemFixture(t)
	puts := make([]*keelsonv1.Put, 2*activation.MaxConflicts)
	for index := range puts {
		puts[index] = &keelsonv1.Put{SortKey: fmt.Sprint("event-", index), Ttl: durationpb.New(time.Duration(index+2) * time.Second)}
	}
	f.writeItems("window", puts...)
	f.submitRequest(makeSend("a", ""))
	for range activation.MaxRunsWithoutLookahead + 1 {
		sent := f.takeTask()
		f.readCounterItem(sent, true)
		f.advanceTime(time.Second)
		f.finishTask(sent, makeState("counted"))
	}
	testutil.RequireValue(f, "the state", string(f.describeWorkflow("a").State), "counted")
}

func TestWaitingStepRunsAgainIfItsReadsBecomeInvalid(t *testing.T) {
	for name, invalidateReads := range map[string]func(*fixture){
		"the renewal of an omitted item": func(f *fixture) { f.writeItems("renewal", &keelsonv1.Put{SortKey: "031"}) },
		"the expiry of a returned item":  func(f *fixture) { f.primary.Time += clustertime.ConvertDuration(windowInterval) },
		"a step back":                    func(f *fixture) { f.primary.Time -= clustertime.ConvertDuration(time.Hour) },
		"a failover":                     func(f *fixture) { f.failOver(true) },
		"a full disk":                    func(f *fixture) { f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED },
	} {
		f := newSlidingWindowFixture(t, 0)
		f.startLookaheadWait(makeSend("a", ""))
		invalidateReads(f)
		f.advanceTime(2 * windowInterval)
		f.primary.Capacity = wire.Code_CODE_OK
		f.advanceTime(dispatch.SweepInterval)
		testutil.RequireValue(f, "the number of steps after "+name, f.service.GetStats().Steps, 0)
		testutil.RequireValue(f, "the number of reruns after "+name, len(f.tasks), 1)
		testutil.RequireValue(f, "the bytes of waiting results after "+name, f.service.GetStats().WaitingResultBytes, 0)
	}
}

// The wait ends at 3.25 s. An item that the step has read expires 1 ms later, and the timer runs after another 1 ms.
func TestLateTimerCommitsStepOnlyIfNothingFollowedTheExpiry(t *testing.T) {
	for name, test := range map[string]struct {
		runOperation  func(*fixture)
		expectedSteps uint64
	}{
		"no operation":     {func(*fixture) {}, 1},
		"a scan":           {func(f *fixture) { f.countItems() }, 0},
		"a write":          {func(f *fixture) { f.writeItems("late", &keelsonv1.Put{SortKey: "total"}) }, 0},
		"a pause of 20 ms": {func(f *fixture) { f.primary.Time += clustertime.ConvertDuration(20 * time.Millisecond) }, 0},
	} {
		f := newSlidingWindowFixture(t, 0)
		f.writeItems("leases", &keelsonv1.Put{SortKey: "first-lease", Ttl: durationpb.New(3250 * time.Millisecond)},
			&keelsonv1.Put{SortKey: "last-lease", Ttl: durationpb.New(3251 * time.Millisecond)})
		f.startLookaheadWait(makeSend("a", ""))
		const elapsed = 252 * time.Millisecond
		f.now, f.primary.Time = f.now+elapsed, f.primary.Time+clustertime.ConvertDuration(elapsed)
		test.runOperation(f)
		f.advanceTime(0)
		testutil.RequireValue(f, "the number of steps after "+name, f.service.GetStats().Steps, test.expectedSteps)
	}
}

func TestNextStepHasNoLookahead(t *testing.T) {
	f := newSlidingWindowFixture(t, 0)
	f.startLookaheadWait(makeSend("a", ""))
	f.advanceTime(2 * windowInterval)
	f.submitRequest(makeCall("a", ""))
	f.readCounterItem(f.takeTask(), true)
	testutil.RequireValue(f, "the item count of the step", len(f.readResults[len(f.readResults)-1].Scan.Items), f.countItems())
}

func TestStepWithoutChangesIgnoresWritesOfItemsThatItDoesNotRead(t *testing.T) {
	for sortKey, expectedTaskCount := range map[string]int{"position": 0, "limit": 1} {
		f := newExpiringItemFixture(t)
		f.submitRequest(makeCall("a", ""))
		sent := f.takeTask()
		f.readCounterItem(sent, false)
		f.advanceTime(time.Second)
		mutations := []*keelsonv1.Mutation{{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: sortKey}}}}
		write := &keelsonv1.WriteRequest{PartitionKey: "a", RequestId: "later", Mutations: mutations}
		f.items.HandleWrite(f.primary, &wire.Request{Write: write}, func(*wire.Response) {})
		f.finishLoads()
		read := &keelsonv1.ItemRead{TaskId: sent.Id, Get: &keelsonv1.GetRequest{SortKey: "limit"}}
		f.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{Reads: []*keelsonv1.ItemRead{read}})
		f.finishLoads()
		f.finishTask(sent, &keelsonv1.TaskResult{})
		testutil.RequireValue(f, "the number of reruns after a write of "+sortKey, len(f.tasks), expectedTaskCount)
	}
}

func TestStepWithoutChangesRunsAgainOnlyIfItsReadsDisagree(t *testing.T) {
	for _, readsAgain := range []bool{false, true} {
		f := newExpiringItemFixture(t)
		result := f.submitRequest(makeCall("a", ""))
		sent := f.takeTask()
		f.readCounterItem(sent, true)
		f.advanceTime(time.Second)
		f.primary.ProposeExpiry(f.primary.Time)
		if readsAgain {
			f.readCounterItem(sent, false)
			f.finishTask(sent, &keelsonv1.TaskResult{})
			sent = f.takeTask()
		}
		f.finishTask(sent, &keelsonv1.TaskResult{})
		f.expectCode(result, wire.Code_CODE_OK)
	}
}
