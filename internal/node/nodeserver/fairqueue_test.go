package nodeserver

import (
	"strconv"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/node/tuning"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// busyCallerCount callers exert pressure when they are delayed.
const busyCallerCount = 32

// tableLoad is a closed loop of requests, and its results. The callers use all shards in turn.
type tableLoad struct {
	table     id.Table
	settings  *keelsonv1.TableSettings
	hasOneKey bool
	// isBacklogged makes the callers send their next requests before each time slice, and not only before each cycle.
	isBacklogged               bool
	callerCount, responseBytes int
	// laterDuration is the processor time that a request takes after its cycle's time slices.
	requestDuration, laterDuration, thinkTime time.Duration

	queuedCount, responseCount, shedCount int
	// maxDelay leaves out the first second, in which the sizes of the responses are unknown. maxInitialDelay covers that.
	maxDelay, maxInitialDelay, nextTime time.Duration
}

// loadSimulation runs the dispatcher of a node with one core in simulated time.
type loadSimulation struct {
	*eventLoop
	now       time.Duration
	owners    map[*clientRequest]*tableLoad
	value     []byte
	nextShard int
}

func newLoadSimulation() *loadSimulation {
	n := &node{coreCount: 1, config: Config{MemoryBytes: 1 << 30}}
	for index := range minShardCount {
		n.shards = append(n.shards, &shardRunner{node: n, index: index})
	}
	n.loop = &eventLoop{node: n, pacer: tuning.NewPacer(1)}
	return &loadSimulation{n.loop, time.Second, map[*clientRequest]*tableLoad{}, make([]byte, 4<<20), 0}
}

func (s *loadSimulation) startPrimary(info *wire.Table) {
	s.shares.countPrimary(id.Table(info.Id), 1)
	s.shares.registerTable(info)
}

// runTableLoads runs loads for 10 s.
func runTableLoads(loads ...*tableLoad) {
	s := newLoadSimulation()
	for _, load := range loads {
		s.startPrimary(&wire.Table{Id: uint64(load.table), Settings: load.settings})
	}
	for ; s.now < 11*time.Second; s.now += 50 * time.Microsecond {
		for _, load := range loads {
			s.submitLoad(load)
		}
		s.runCycle(loads)
	}
}

func (s *loadSimulation) submitLoad(load *tableLoad) {
	for s.now >= load.nextTime && load.queuedCount < load.callerCount {
		keyIndex := load.responseCount + load.queuedCount + 1
		if load.hasOneKey {
			keyIndex = 0
		}
		request := &clientRequest{
			runner: s.node.shards[keyIndex%minShardCount], arrivalTime: s.now, byteCount: requestOverheadBytes,
			request: &wire.Request{Partition: uint64(id.MakePartition(load.table, 0)), Get: &keelsonv1.GetRequest{PartitionKey: strconv.Itoa(keyIndex)}},
		}
		if len(s.submitRequests([]*clientRequest{request})) > 0 {
			load.shedCount++
			return
		}
		if load.thinkTime != 0 && load.nextTime != 0 {
			request.arrivalTime = load.nextTime // It has waited in its socket since then.
		}
		s.owners[request] = load
		load.queuedCount++
	}
}

func (s *loadSimulation) runCycle(loads []*tableLoad) {
	var slice timeSlice
	var laterDuration time.Duration
	s.nextShard = s.beginCycle(s.now, s.nextShard)
	for end := s.now + maxPhaseDuration; s.getScheduledShards() != 0 && s.now <= end; {
		for _, load := range loads {
			if load.isBacklogged {
				s.submitLoad(load)
			}
		}
		start, runner := s.now, s.takeShard(allShards, s.nextShard)
		s.nextShard = runner.index + 1
		s.takeRequests(runner, &slice, start)
		runner.lock.lockTime.Store(int64(start))
		for _, queued := range slice.requests {
			load := s.owners[queued]
			delete(s.owners, queued)
			load.queuedCount--
			load.responseCount++
			if start > 2*time.Second {
				load.maxDelay = max(load.maxDelay, start-queued.arrivalTime)
			} else {
				load.maxInitialDelay = max(load.maxInitialDelay, start-queued.arrivalTime)
			}
			duration := load.requestDuration + time.Duration(load.responseBytes)*costPerReadByte
			slice.duration += duration
			laterDuration += load.laterDuration
			s.now += duration
			load.nextTime = s.now + load.thinkTime
			queued.startTime = queued.arrivalTime // The node sees as long a wait for the quorum as there was in the socket.
			queued.chargeResponse(&wire.Response{Get: &keelsonv1.GetResponse{Item: &keelsonv1.Item{Value: s.value[:load.responseBytes]}}})
		}
		runner.lock.lockTime.Store(0)
		s.finishSlice(runner, &slice, start)
	}
	s.now += laterDuration
}

func requireBetween[T int | time.Duration](t *testing.T, description string, value, minimum, maximum T) {
	t.Helper()
	if value < minimum || value > maximum {
		t.Errorf("%s is %v, expected %v to %v", description, value, minimum, maximum)
	}
}

func TestTablesShareTimeAndNotRequestCount(t *testing.T) {
	for _, cheap := range []*tableLoad{
		{table: 1, callerCount: 2048, requestDuration: 10 * time.Microsecond},
		{table: 1, callerCount: 64, requestDuration: 10 * time.Microsecond, hasOneKey: true, isBacklogged: true},
	} {
		expensive := &tableLoad{table: 65, callerCount: 64, hasOneKey: cheap.hasOneKey, requestDuration: 5 * time.Millisecond}
		runTableLoads(cheap, expensive)
		for _, load := range []*tableLoad{cheap, expensive} {
			if used := time.Duration(load.responseCount) * load.requestDuration; used < 4*time.Second {
				t.Errorf("the table with requests of %v got %v of 10 s", load.requestDuration, used)
			}
		}
		testutil.RequireValue(t, "the cheap table's shed count", cheap.shedCount, 0)
		testutil.RequireValue(t, "whether the expensive table was shed", expensive.shedCount > 0, true)
	}
}

func TestLargePagesTakePartOfSharedNodeAndAllOfUnsharedOne(t *testing.T) {
	const pageBytes = 4 << 20
	const pageCost = pageBytes * costPerReadByte
	alone := &tableLoad{table: 1, callerCount: 8, responseBytes: pageBytes}
	runTableLoads(alone)
	requireBetween(t, "the time of the only table", time.Duration(alone.responseCount)*pageCost, 9500*time.Millisecond, time.Minute)

	scans := &tableLoad{table: 1, callerCount: 8, responseBytes: pageBytes}
	gets := &tableLoad{table: 2, callerCount: busyCallerCount, responseBytes: 100, requestDuration: 10 * time.Microsecond, thinkTime: time.Millisecond}
	runTableLoads(scans, gets)
	requireBetween(t, "the time of the scans", time.Duration(scans.responseCount)*pageCost, 8*time.Second/largeSpacing, 12*time.Second/largeSpacing)
	testutil.RequireValue(t, "the shed count of the gets", gets.shedCount, 0)
	requireBetween(t, "the longest wait of a get", gets.maxDelay, 0, 2*pageCost)
	requireBetween(t, "the longest initial wait of a get", gets.maxInitialDelay, 0, time.Duration(scans.callerCount)*pageCost)

	// The first three pages of a shard run before their size is known.
	scans = &tableLoad{table: 1, callerCount: 8, responseBytes: pageBytes, hasOneKey: true}
	gets = &tableLoad{table: 2, callerCount: 1, requestDuration: 10 * time.Microsecond, thinkTime: time.Millisecond, hasOneKey: true}
	runTableLoads(scans, gets)
	requireBetween(t, "the longest initial wait of a get in one shard", gets.maxInitialDelay, 0, 4*pageCost-1)
}

func TestFloodLeavesCyclesShortAndTheNodeBusy(t *testing.T) {
	for name, flood := range map[string]*tableLoad{"another table": {table: 2}, "a hot key": {table: 1, hasOneKey: true}} {
		flood.callerCount, flood.requestDuration, flood.laterDuration = 2048, time.Microsecond, 9*time.Microsecond
		gets := &tableLoad{table: 1, callerCount: busyCallerCount, requestDuration: 10 * time.Microsecond, thinkTime: time.Millisecond}
		runTableLoads(flood, gets)
		requireBetween(t, "the longest wait beside "+name, gets.maxDelay, 0, normalLatency+2*time.Millisecond)
		requireBetween(t, "the response count of "+name, flood.responseCount, 850_000, 1_000_000)
	}
}

// One caller exerts no pressure, so only the order of the queues protects it.
func TestLoneCallerIsNeitherShedNorStarved(t *testing.T) {
	const pageBytes = 4 << 20
	const pageCost = pageBytes * costPerReadByte
	flood := tableLoad{table: 2, callerCount: 2048, requestDuration: time.Microsecond, laterDuration: 9 * time.Microsecond}
	floodRound := time.Duration(flood.callerCount) * (flood.requestDuration + flood.laterDuration)
	hotKey := flood
	hotKey.table, hotKey.hasOneKey = 1, true
	for other, limits := range map[*tableLoad]struct{ maxWait, maxInitialWait time.Duration }{
		&flood: {floodRound, floodRound}, &hotKey: {floodRound, floodRound},
		{table: 2, callerCount: 8, responseBytes: pageBytes}: {2 * pageCost, 8 * pageCost},
	} {
		gets := &tableLoad{table: 1, callerCount: 1, requestDuration: 10 * time.Microsecond, thinkTime: time.Millisecond}
		runTableLoads(other, gets)
		testutil.RequireValue(t, "the shed count of the gets", gets.shedCount, 0)
		requireBetween(t, "the longest wait of a get", gets.maxDelay, 1, limits.maxWait)
		requireBetween(t, "the longest initial wait of a get", gets.maxInitialDelay, 1, limits.maxInitialWait)
	}
}

func TestRarelyUsedTableDoesNotLimitLargePages(t *testing.T) {
	const pageBytes = 4 << 20
	alone := &tableLoad{table: 1, callerCount: 8, responseBytes: pageBytes}
	shared := *alone
	runTableLoads(alone)
	gets := &tableLoad{table: 2, callerCount: 1, thinkTime: 20 * time.Millisecond}
	runTableLoads(&shared, gets)
	requireBetween(t, "the count of pages", shared.responseCount, alone.responseCount*95/100, alone.responseCount+1)
	testutil.RequireValue(t, "the shed count of the gets", gets.shedCount, 0)
}

func TestUnansweredLargeRequestsHoldTheWindowUntilItsTimeout(t *testing.T) {
	s := newLoadSimulation()
	runner := s.node.shards[0]
	s.shares.loadShare(1).isNodeShared.Store(true)
	for range 10 {
		s.submitRequests([]*clientRequest{{
			runner: runner, arrivalTime: s.now, byteCount: requestOverheadBytes,
			request: &wire.Request{Partition: uint64(id.MakePartition(1, 0)), Scan: &keelsonv1.ScanRequest{}},
		}})
	}
	startRequests := func() (started []*clientRequest) {
		for {
			var slice timeSlice
			if s.takeRequests(runner, &slice, s.now); slice.queue == nil {
				return started
			}
			started = append(started, slice.requests...)
		}
	}
	started := startRequests()
	testutil.RequireValue(t, "the count of requests in flight", len(started), int(windowPerCore/initialResponseCost))
	started[0].chargeResponse(&wire.Response{})
	requireBetween(t, "the count of requests after a response", len(startRequests()), 1, 2)
	s.now += windowTimeout / 2
	testutil.RequireValue(t, "the count of requests before the timeout", len(startRequests()), 0)
	s.now += windowTimeout / 2
	requireBetween(t, "the count of requests after the timeout", len(startRequests()), 3, 5)
}

func TestRequestPaysForAtMostOneGatewayCall(t *testing.T) {
	s := newLoadSimulation()
	runner := s.node.shards[0]
	s.shares.loadShare(1).gatewayCallCount.Store(1000)
	for table, expected := range map[id.Table]time.Duration{1: costPerOperation + costPerGatewayCall, 2: costPerOperation} {
		s.submitRequests([]*clientRequest{{
			runner: runner, arrivalTime: s.now, byteCount: requestOverheadBytes,
			request: &wire.Request{Partition: uint64(id.MakePartition(table, 0)), Get: &keelsonv1.GetRequest{}},
		}})
		var slice timeSlice
		s.takeRequests(runner, &slice, s.now)
		testutil.RequireValue(t, "the cost of the request", slice.cost, expected)
	}
}

func TestQuotaLimitsOnlyItsTable(t *testing.T) {
	byCount := &tableLoad{table: 1, callerCount: 500, settings: &keelsonv1.TableSettings{NodeOperationsPerSecond: 100}}
	bySize := &tableLoad{table: 2, callerCount: 4, responseBytes: 50_000, settings: &keelsonv1.TableSettings{NodeBytesPerSecond: 1e6}}
	unlimited := &tableLoad{table: 3, callerCount: 1}
	runTableLoads(byCount, bySize, unlimited)
	requireBetween(t, "the response count at 100 operations/s", byCount.responseCount, 990, 1010)
	requireBetween(t, "the response count at 20 responses/s", bySize.responseCount, 195, 205)
	requireBetween(t, "the response count without a quota", unlimited.responseCount, 190_000, 200_000)
	testutil.RequireValue(t, "whether callers beyond a wait of 1 s were shed", byCount.shedCount > 0, true)
	requireBetween(t, "the longest wait", byCount.maxDelay, 0, maxDelay+time.Millisecond)
}

func TestScheduledWorkOfEveryShardGetsItsPartOfAQuota(t *testing.T) {
	s := newLoadSimulation()
	s.startPrimary(&wire.Table{Id: 1, Settings: &keelsonv1.TableSettings{NodeOperationsPerSecond: 100}})
	var taskCounts [minShardCount]int
	for ; s.now < 11*time.Second; s.now += time.Millisecond {
		s.beginCycle(s.now, 0)
		for index, runner := range s.node.shards {
			runner.lock.lockTime.Store(int64(s.now))
			if _, isAdmitted := runner.AdmitWork(1, false); isAdmitted {
				runner.ChargeWork(1, dispatch.Usage{TaskCount: 1})
				taskCounts[index]++
			}
		}
	}
	for _, count := range taskCounts {
		requireBetween(t, "the task count of a shard", count, 245, 255)
	}
}

func TestScheduledWorkWaitsForTheNextCycle(t *testing.T) {
	s := newLoadSimulation()
	s.startPrimary(&wire.Table{Id: 1})
	s.startPrimary(&wire.Table{Id: 2})
	startTasks := func(table id.Table) (count int) {
		for ; count < 10_000; count++ {
			if _, isAdmitted := s.node.shards[0].AdmitWork(table, false); !isAdmitted {
				break
			}
			s.node.shards[0].ChargeWork(table, dispatch.Usage{TaskCount: 1})
		}
		return count
	}
	s.beginCycle(s.now, 0)
	burstCount := startTasks(1)
	requireBetween(t, "the task count of the first cycle", burstCount, 16, 128)
	testutil.RequireValue(t, "the task count of another table", startTasks(2), burstCount)
	s.beginCycle(s.now, 0)
	requireBetween(t, "the task count of the second cycle", startTasks(1), 1, 4)
}

func TestScheduledWorkUnderPressureWaitsForItsQuantum(t *testing.T) {
	s := newLoadSimulation()
	s.startPrimary(&wire.Table{Id: 1})
	runner := s.node.shards[0]
	refusalCount, taskCount := 0, 0
	s.beginCycle(s.now, 0)
	for end := s.now + pressureUpdateInterval/2; s.now < end; {
		s.cyclePressure.Store(fullPressure)
		s.beginCycle(s.now, 0)
		delay, isAdmitted := runner.AdmitWork(1, false)
		for ; isAdmitted; delay, isAdmitted = runner.AdmitWork(1, false) {
			runner.ChargeWork(1, dispatch.Usage{TaskCount: 1})
			taskCount++
		}
		refusalCount++
		s.now += max(delay, time.Microsecond)
	}
	requireBetween(t, "the task count", taskCount, 70, 80)
	requireBetween(t, "the number of cycles", refusalCount, 1, taskCount)
}

func TestDebtEndsWithItsQuota(t *testing.T) {
	s := newLoadSimulation()
	runner := s.node.shards[0]
	s.startPrimary(&wire.Table{Id: 1, Settings: &keelsonv1.TableSettings{NodeBytesPerSecond: 1e5}})
	runner.ChargeWork(1, dispatch.Usage{ReadBytes: 4e6})
	_, isAdmitted := runner.AdmitWork(1, false)
	testutil.RequireValue(t, "the admission in debt", isAdmitted, false)
	s.shares.registerTable(&wire.Table{Id: 1, SettingsRevision: 1})
	s.beginCycle(s.now, 0)
	_, isAdmitted = runner.AdmitWork(1, false)
	testutil.RequireValue(t, "the admission without the quota", isAdmitted, true)
}
