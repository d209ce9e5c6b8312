// Package activation runs workflows on the primaries of one shard. It is pure logic.
//
// Everything durable is in the partition: state, inbox, timers, outboxes, and a schedule that orders pending work by
// time (see records.go). Memory holds only the workflows that ran recently, and one cursor for each schedule queue.
//
// The invariants:
//  1. A workflow has at most one live activation on a primary, and at most one step in progress.
//  2. A result is accepted only from the task that the live activation is waiting for.
//  3. A step is one log entry. The next step starts at once, on uncommitted state.
//  4. Replies and effects leave only after the entries that they depend on have committed.
//  5. An event reads only rows that are loaded, and names them before it changes anything (see require.go).
package activation

import (
	"container/heap"
	"errors"
	"io"
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Values of wire.Invocation.Method. Only nodes may send MethodTransfer and MethodStartResident.
const (
	MethodDescribe          = "Describe"
	MethodList              = "List"
	MethodRetry             = "Retry"
	MethodCancel            = "Cancel"
	MethodDeleteDeadLetters = "DeleteDeadLetters"
	MethodTransfer          = "Transfer"
	MethodStartResident     = "StartResident"
)

// NoDeadline is the result of GetDeadline when the service needs no Tick.
const NoDeadline = time.Duration(math.MaxInt64)

const (
	// sweepInterval is the resolution of handler timeouts.
	sweepInterval             = 100 * time.Millisecond
	defaultIdleTimeout        = 30 * time.Second
	defaultMaxIdleActivations = 1 << 15
)

// WorkerID identifies one connection of a worker to the node. It is never reused.
type WorkerID uint64

// Output receives everything that a Service sends. Its methods must not call the Service.
type Output interface {
	// SendToWorker must not retain batch or anything that it references. If it cannot send the batch, the caller of
	// the Service must call RemoveWorker.
	SendToWorker(worker WorkerID, batch *keelsonv1.NodeBatch)
	// SendTransfer sends request to the primary of the workflow request.Id in table, as MethodTransfer. The result is
	// passed to FinishTransfer; if none arrives, the service retries.
	SendTransfer(transferID uint64, table *wire.Table, request *wire.TransferRequest)
	// RequestWorker reports that work waits for a worker with a workflow type or a sink. One of them is empty.
	RequestWorker(table, workflowType, sink string)
	// ReportDrained reports that a draining worker has no task left on this shard.
	ReportDrained(worker WorkerID)
}

// Config holds the dependencies and limits of a Service.
type Config struct {
	// ShardIndex is the low byte of every task ID. See GetShardIndex.
	ShardIndex uint8
	// Items is the shard's key-value service.
	Items  *kv.Service
	Output Output
	// Now returns the monotonic time.
	Now func() time.Duration
	// Entropy supplies the random causes. It must not repeat its output after a restart, or after a restore of the disk.
	Entropy io.Reader
	// MeasureWorkerQueue returns the bytes that wait for a worker's connection. It is nil if sending never waits.
	MeasureWorkerQueue func(worker WorkerID) int
	// ReportStuckPartition receives each change of whether a started primary has a cause. It may be nil, and must not call
	// the Service.
	ReportStuckPartition func(table string, cause StuckCause, isStuck bool)
	// DiscoverHandler requests a worker that has a method of a type, or its Run function if method is empty. It reports
	// whether one may still connect. It is nil if every worker connects to this node, and must not call the Service.
	DiscoverHandler func(table, workflowType, method string) (isPending bool)
	// Scheduler is nil if all work may start at once.
	Scheduler Scheduler
	// IdleTimeout is the time after which an idle workflow is deactivated. 0 means 30 s.
	IdleTimeout time.Duration
	// MaxIdleActivations bounds the idle workflows in memory. 0 means 32,768.
	MaxIdleActivations int
	// MaxCallBytes bounds the calls that wait for a step or its result. 0 means 64 MiB.
	MaxCallBytes int
}

// GetShardIndex returns the Config.ShardIndex of the service that issued a task, delivery or transfer ID.
func GetShardIndex(taskID uint64) int { return int(uint8(taskID)) }

// Service serves the workflows of one shard. Its caller serializes all calls with those of the primaries, and calls
// GetDeadline again after each call and each completion.
type Service struct {
	config     Config
	primaries  map[id.Partition]*primaryState
	workers    map[WorkerID]*worker
	pools      map[poolID]*pool
	tables     map[string]*tableUsage
	poolList   list[*pool]
	workerList list[*worker]
	// Each sweep visits all sweptPools and a few dormantPools, which have due entries and no worker. A pool without a worker
	// and without due work is in neither.
	sweptPools, dormantPools list[*pool]

	tasks      map[uint64]*task
	lastTaskID uint64
	// timedTasks have a deadline. fencedTasks were cancelled, and their workers have not answered.
	timedTasks, fencedTasks list[*task]
	// unconfirmedDeliveries wait for a quorum, oldest first, and hold their budgets.
	unconfirmedDeliveries list[*task]
	// idleInstances is ordered by the time of the last use.
	idleInstances list[*instance]
	timedQueues   queueHeap
	nextSweep     time.Duration
	// deferred runs at deferredDeadline.
	deferred         []deferredWork
	deferredDeadline time.Duration
	// delayedResults is sorted by deadline.
	delayedResults []delayedResult
	// blockedBudgets are examined at resumeDeadline.
	blockedBudgets list[*budget]
	resumeDeadline time.Duration

	queuedCallCount, queuedCallBytes int
	// waitingResultBytes is the size of the results above smallStepBytes that wait for a load.
	waitingResultBytes int
	stats              Stats

	// prefetchSum keeps the compiler from removing the reads of prefetchTasks.
	prefetchSum uint64

	freeCalls   freeList[call]
	freeTasks   freeList[task]
	freeReplies freeList[callReply]
	// Scratch space that is reused between calls.
	response               wire.Response
	callResponse           keelsonv1.CallResponse
	keyBuffer, valueBuffer []byte
	batchBuffer            partition.Batch
	digest                 digest
	taskMessage            keelsonv1.Task
	taskBatch              keelsonv1.NodeBatch
}

// primaryState is the volatile state of one partition.
type primaryState struct {
	partition.Primary
	instances    map[instanceKey]*instance
	instanceList list[*instance]
	// stuckInstances have a result of getStuckReason. lostCalls is nil if it is empty, and has results of hashCall as keys.
	stuckInstances list[*instance]
	lostCalls      map[uint64]lostCall
	outboxes       map[outboxKey]*outbox
	outboxList     list[*outbox]
	// queues holds the queues of the pools, and queueList also those of the receivers.
	queues    map[poolKey]queueSet
	queueList list[*queue]
	// skippedEntries holds the lowest entry of each queue whose workflow could not be loaded.
	skippedEntries map[queueKey][]byte
	// unstoredRetries holds the lowest entry of each sink whose failure was not stored because the disk is full.
	unstoredRetries map[poolKey][]byte
	receivers       map[instanceKey]*receiver
	// failedReceivers is ordered by the time of the last failure.
	failedReceivers list[*receiver]
	// numbers, sweep, effectCount and cutMark are valid once hasCounters is set.
	hasCounters bool
	numbers     numberBlock
	sweep       timerSweep
	effectCount uint64
	cutMark     CutMark
	// isPaused holds messages, timers, Run functions and effects. They stay in the schedule for a later primary.
	isPaused bool
	// isConfirmationOverdue is true while a delivery has exceeded confirmationTimeout.
	isConfirmationOverdue bool
	// committedVersion is at least the version of every committed effect, and below that of every uncommitted one.
	committedVersion uint64
	// uncommittedBytes is the size of the uncommitted steps, except for small ones of calls, which the call limits bound.
	uncommittedBytes int
	// isReindexing is true while the scan of reindex.go runs, and isPruning while that of prune.go does.
	isReindexing, isPruning bool
	// isSearchingEffects is true while the scan of outbox_search.go runs.
	isSearchingEffects bool
	purgeScans         list[*purgeScan]
	erasure            erasureState
	retention          retentionState
	stuck              [stuckCauseCount]stuckState
}

// NewService returns a Service without primaries or workers.
func NewService(config Config) *Service {
	if config.IdleTimeout == 0 {
		config.IdleTimeout = defaultIdleTimeout
	}
	if config.MaxIdleActivations == 0 {
		config.MaxIdleActivations = defaultMaxIdleActivations
	}
	if config.MaxCallBytes == 0 {
		config.MaxCallBytes = defaultMaxCallBytes
	}
	if config.Scheduler == nil {
		config.Scheduler = unlimitedScheduler{}
	}
	s := &Service{
		config:     config,
		primaries:  map[id.Partition]*primaryState{},
		workers:    map[WorkerID]*worker{},
		pools:      map[poolID]*pool{},
		tables:     map[string]*tableUsage{},
		tasks:      map[uint64]*task{},
		lastTaskID: uint64(config.ShardIndex),
		nextSweep:  NoDeadline,

		deferredDeadline: NoDeadline,
		resumeDeadline:   NoDeadline,
	}
	s.taskMessage.AcceptsBusinessKeys, s.taskMessage.AcceptsExpiry = true, true
	s.taskBatch.Tasks = []*keelsonv1.Task{&s.taskMessage}
	return s
}

// StartPrimary implements partition.Observer. It costs one seek for each schedule queue, and the reads of auditEffectCount.
func (s *Service) StartPrimary(primary partition.Primary) {
	state := &primaryState{Primary: primary, committedVersion: primary.GetNextVersion() - 1}
	s.primaries[primary.GetID()] = state
	settings := primary.GetTable().GetSettings()
	state.isPaused = settings.GetWorkflowsPaused() || settings.GetRestoring()
	if settings.GetRestoring() {
		return
	}
	s.loadQueues(state, keys.AppendPartitionPrefix(nil, primary.GetRange(), kindSchedule))
	s.startRetention(state)
	s.auditEffectCount(state, false)
}

// StopPrimary implements partition.Observer. It fences every activation of the partition.
func (s *Service) StopPrimary(primary partition.Primary) {
	state := s.primaries[primary.GetID()]
	if state == nil {
		return
	}
	delete(s.primaries, primary.GetID())
	for stopped := range state.queueList.iterateValues() {
		s.removeQueue(stopped)
	}
	for workflow := range state.instanceList.iterateValues() {
		s.fenceActivation(workflow, ReasonPrimaryStopped)
		for workflow.calls.length > 0 {
			s.popCall(workflow).respond(kv.MakeError(wire.Code_CODE_NOT_PRIMARY, ""))
		}
		workflow.runWaitLink.unlinkEntry()
		workflow.stuckLink.unlinkEntry()
		s.unloadInstance(workflow)
	}
	for pending := range state.outboxList.iterateValues() {
		s.unloadOutbox(pending)
	}
	state.erasure.takeWaiters()(false)
	for cause := range stuckCauseCount {
		s.reportStuck(state, cause, false)
	}
	s.stats.UndeliveredEffects -= state.effectCount
	s.requestSweep()
}

// HandleRequest validates and executes a request that has Call, Send or Workflow set, on a started primary. It retains the
// messages of the request until the response, and their strings and bytes longer. The caller checks that the workflow ID belongs to the partition only for Call and Send.
func (s *Service) HandleRequest(primary partition.Primary, request *wire.Request, respond partition.Responder) {
	state := s.primaries[primary.GetID()]
	var err error
	switch {
	case request.Call != nil:
		err = s.handleCall(state, request, respond)
	case request.Send != nil:
		err = s.handleSend(state, request, respond)
	default:
		err = s.handleInvocation(state, request, respond)
	}
	switch {
	case err == nil:
	case errors.Is(err, errNotLoaded):
		kv.LoadAndRetry(primary, respond, func() { s.HandleRequest(primary, request, respond) })
	default:
		respond(kv.MakeError(wire.Code_CODE_INVALID_ARGUMENT, err.Error()))
	}
}

// GetDeadline returns the monotonic time at which Tick must run next, or NoDeadline.
func (s *Service) GetDeadline() time.Duration {
	deadline := min(s.nextSweep, s.deferredDeadline, s.resumeDeadline)
	if len(s.delayedResults) > 0 {
		deadline = min(deadline, s.delayedResults[0].deadline)
	}
	if len(s.timedQueues) > 0 {
		deadline = min(deadline, s.timedQueues[0].deadline)
	}
	if oldest, found := s.idleInstances.getFirst(); found {
		// The rounding lets one Tick deactivate many workflows.
		deadline = min(deadline, (oldest.idleSince+s.config.IdleTimeout).Truncate(time.Second)+time.Second)
	}
	return deadline
}

// Tick starts the work that is due, fences handlers that exceeded their timeout, and deactivates idle workflows.
func (s *Service) Tick() {
	now := s.config.Now()
	s.resumeDelayedResults(now)
	if now >= s.deferredDeadline {
		s.runDeferredWork()
	}
	for count := len(s.timedQueues); count > 0 && len(s.timedQueues) > 0 && s.timedQueues[0].deadline <= now; count-- {
		s.runQueue(heap.Pop(&s.timedQueues).(*queue), false)
	}
	for workflow := range s.idleInstances.iterateValues() {
		if workflow.idleSince+s.config.IdleTimeout > now {
			break
		}
		s.unloadInstance(workflow)
	}
	if now >= s.nextSweep {
		s.nextSweep = NoDeadline
		s.sweepTasks(now)
		s.sweepUnconfirmedDeliveries(now)
		s.sweepPools(now)
	}
	if now >= s.resumeDeadline {
		s.resumeBudgets()
	}
}

func (s *Service) requestSweep() {
	if s.nextSweep == NoDeadline {
		s.nextSweep = s.config.Now() + sweepInterval
	}
}

// beginBatch returns the empty scratch batch, which propose copies.
func (s *Service) beginBatch() *partition.Batch {
	s.batchBuffer = s.batchBuffer[:0]
	return &s.batchBuffer
}

func proposeBatch(primary *primaryState, batch *partition.Batch, done partition.Completion) {
	primary.Propose(*batch, done)
}

func convertDuration(duration time.Duration) id.Time { return id.Time(duration.Microseconds()) }
