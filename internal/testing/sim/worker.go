package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The workflows of the workload. A shipment bills charges. A relay forwards a charge, at once or after a timer.
const (
	shipmentType   = "shipment"
	methodGet      = "get"
	methodCharge   = "charge"
	relayType      = "relay"
	methodSetTimer = "set-timer"
	methodForward  = "forward"
	billingSink    = "billing"

	workerSlotCount = 2
	handlerTimeout  = 200 * time.Millisecond
	// sessionTimeout is the time after which a node notices that a worker's connection is broken.
	sessionTimeout = 800 * time.Millisecond
	reconnectDelay = 250 * time.Millisecond
)

// worker runs handlers. It ignores cancellations, so that the nodes have to reject its stale results.
type worker struct {
	*machine
	// slotEndTimes holds the time from which each slot is free. A handler waits for one.
	slotEndTimes [workerSlotCount]time.Duration
	// Until slowEndTime, each handler takes a third of its timeout.
	slowEndTime time.Duration
}

func newWorker(w *world, index int) *worker {
	added := &worker{}
	added.machine = w.addMachine(fmt.Sprint("worker-", index), added)
	return added
}

// reserveSlot returns the delay until the end of a handler that runs for duration.
func (k *worker) reserveSlot(duration time.Duration) time.Duration {
	now := k.world.now
	if now < k.slowEndTime {
		duration = max(duration, handlerTimeout/3)
	}
	endTime := &k.slotEndTimes[slices.Index(k.slotEndTimes[:], slices.Min(k.slotEndTimes[:]))]
	if *endTime > now+handlerTimeout {
		k.world.counters["path: task timed out in a worker's queue"]++
	}
	*endTime = max(*endTime, now) + duration
	return *endTime - now
}

func (k *worker) startProcess(*process)       { clear(k.slotEndTimes[:]) }
func (k *worker) handleStop(bool)             {}
func (k *worker) flushProcess() time.Duration { return 0 }
func (k *worker) handleDisconnect(*machine)   {}

// workerSession is a connection between one process of a node and one process of a worker.
type workerSession struct {
	id                         dispatch.WorkerID
	node                       *node
	worker                     *worker
	nodeProcess, workerProcess *process
	isBroken                   bool
}

// connectWorker keeps the node's process connected to a worker whenever the network allows it.
func (n *node) connectWorker(connected *worker) {
	w := n.world
	if !connected.isRunning() || !w.network.isLinkUp(n.machine, connected.machine) || !w.network.isLinkUp(connected.machine, n.machine) {
		n.process.runAfter(reconnectDelay, func() { n.connectWorker(connected) })
		return
	}
	session := &workerSession{
		id: dispatch.WorkerID(len(n.sessions) + 1), node: n, worker: connected, nodeProcess: n.process, workerProcess: connected.process,
	}
	n.sessions = append(n.sessions, session)
	registration := &keelsonv1.Registration{WorkerName: connected.name, Sinks: []string{billingSink, providerSink}, Subscriptions: subscriptionNames}
	for _, name := range []string{shipmentType, relayType, requesterType} {
		// A parked workflow would need an operator.
		registration.Types = append(registration.Types, &keelsonv1.WorkflowType{
			Name: name, HandlerTimeoutMs: uint32(handlerTimeout / time.Millisecond), MaxAttempts: 1000,
		})
	}
	for _, target := range n.shards {
		n.setTime(target).Workflows.AddWorker(session.id, registration)
	}
	session.monitorConnection()
}

// monitorConnection stands for the node's pings.
func (s *workerSession) monitorConnection() {
	n := s.node
	n.process.runAfter(n.world.drawDelay(sessionTimeout/2), func() {
		if !s.isBroken && s.worker.process == s.workerProcess && s.worker.isRunning() {
			s.monitorConnection()
			return
		}
		s.isBroken = true
		n.world.counters["path: worker connection lost"]++
		for _, target := range n.shards {
			n.setTime(target).Workflows.RemoveWorker(s.id)
		}
		n.connectWorker(s.worker)
	})
}

func (s *workerSession) sendToNode(batch *keelsonv1.WorkerBatch) {
	n := s.node
	s.isBroken = s.isBroken || !sendMessage(s.worker.machine, n.machine, deliverInOrder, batch, func(batch *keelsonv1.WorkerBatch) {
		if n.process == s.nodeProcess {
			for _, target := range n.shards {
				n.setTime(target).Workflows.HandleWorkerBatch(s.id, batch)
			}
		}
	})
}

func (s *workerSession) handleBatch(batch *keelsonv1.NodeBatch) {
	w := s.worker.world
	if s.worker.process != s.workerProcess {
		return
	}
	w.counters["path: task fenced"] += len(batch.CancelledIds)
	for _, task := range batch.Tasks {
		duration := w.drawDelay(time.Millisecond)
		if w.injector.isEnabled && w.drawChance(0.03) {
			duration = w.drawDelay(2 * handlerTimeout)
		}
		s.workerProcess.runAfter(s.worker.reserveSlot(duration), func() {
			s.sendToNode(&keelsonv1.WorkerBatch{Results: []*keelsonv1.TaskResult{runHandler(w, task)}})
		})
	}
	for _, delivery := range batch.Deliveries {
		if delivery.Subscription != "" {
			s.sendToNode(&keelsonv1.WorkerBatch{DeliveryResults: []*keelsonv1.DeliveryResult{getState[feedOracle](w).consumeDelivery(delivery)}})
			continue
		}
		if delivery.Sink == providerSink {
			getState[requestOracle](w).runAttempt(s, delivery)
			continue
		}
		result := &keelsonv1.DeliveryResult{Id: delivery.Id, CountsAfterCancellation: true}
		for _, effect := range delivery.Effects {
			delivered := checker.Delivery{
				IdempotencyKey: effect.IdempotencyKey, WorkflowID: delivery.WorkflowId, Cents: int64(binary.BigEndian.Uint64(effect.Payload)),
			}
			getState[traceOracle](w).checkEffect(w, delivered.Cents, effect.Metadata)
			w.history.Deliveries = append(w.history.Deliveries, delivered)
			w.hooks.onDelivery.notify(delivered)
			if w.injector.isEnabled && w.drawChance(0.03) {
				result.Error = "the sink failed after it had billed"
				break
			}
			result.DeliveredCount++
		}
		s.sendToNode(&keelsonv1.WorkerBatch{DeliveryResults: []*keelsonv1.DeliveryResult{result}})
	}
}

type shipment struct{ stepCount, billedCents uint64 }

func decodeShipment(data []byte) shipment {
	if len(data) == 0 {
		return shipment{}
	}
	return shipment{binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])}
}

// runHandler executes a task. The input is an amount in cents, followed for a relay by the ID of the shipment.
func runHandler(w *world, task *keelsonv1.Task) *keelsonv1.TaskResult {
	result := &keelsonv1.TaskResult{Id: task.Id, Output: task.State}
	switch task.Method {
	case methodCharge:
		state := decodeShipment(task.State)
		result.State = binary.BigEndian.AppendUint64(nil, state.stepCount+1)
		result.State = binary.BigEndian.AppendUint64(result.State, state.billedCents+binary.BigEndian.Uint64(task.Input))
		result.Output = result.State
		result.Effects = []*keelsonv1.Effect{{Sink: billingSink, Payload: task.Input}}
	case methodSetTimer:
		result.Timers = []*keelsonv1.TimerChange{{
			Name: fmt.Sprintf("%x", task.Input), DueTime: task.Time + w.drawTailDelay(time.Second).Microseconds(), Method: methodForward, Input: task.Input,
			Relative: true,
		}}
	case methodAsk, methodAnswer, methodReply, methodNotify:
		getState[requestOracle](w).runHandler(task, result)
	case methodSetCanary:
		result.Timers = []*keelsonv1.TimerChange{makeCanaryTimer(task)}
	case methodForward:
		result.Effects = []*keelsonv1.Effect{{WorkflowType: shipmentType, WorkflowId: string(task.Input[8:]), Method: methodCharge, Payload: task.Input[:8]}}
	}
	w.hooks.onResult.notify(handlerEvent{task, result})
	return result
}

// workflowOutput is the node as a workflowcore.Output.
type workflowOutput struct{ *node }

func (o workflowOutput) SendToWorker(workerID dispatch.WorkerID, batch *keelsonv1.NodeBatch) {
	for _, task := range batch.Tasks {
		o.world.hooks.onTask.notify(task)
	}
	for _, delivery := range batch.Deliveries {
		if delivery.Sink == providerSink {
			getState[requestOracle](o.world).checkAttempt(delivery.Effects[0].Payload)
		}
	}
	session := o.sessions[workerID-1]
	session.isBroken = session.isBroken || !sendMessage(o.machine, session.worker.machine, deliverInOrder, batch, session.handleBatch)
}

// SendTransfer makes one attempt, at the primary in the node's routing table.
func (o workflowOutput) SendTransfer(transferID uint64, _ *wire.Table, transfer *wire.TransferRequest, _ bool) {
	w := o.world
	isFinished := false
	finish := func(response *wire.TransferResponse) {
		if !isFinished {
			isFinished = true
			o.setTime(o.shards[dispatch.GetShardIndex(transferID)]).Workflows.FinishTransfer(transferID, response)
		}
	}
	w.counters["path: message between workflows"]++
	w.historyOracle.recordTransfer(transfer)
	o.process.runAfter(handlerTimeout, func() { finish(&wire.TransferResponse{Error: "timeout"}) })
	partitionID := w.findPartition(transfer.Id)
	request := &wire.Request{Partition: uint64(partitionID), Workflow: &wire.Invocation{Method: workflowcore.MethodTransfer, Body: mustMarshal(transfer)}}
	routeRequest(request, transfer.Id, o.agent.GetRouting().GetLeaves(partitionID.GetTable()))
	route, _ := o.agent.GetRouting().GetRoute(id.Partition(request.Partition))
	if route.Primary == id.Node(0) {
		return
	}
	w.nodesByID[route.Primary].sendRequest(o.machine, request, func(response *wire.Response) {
		result := &wire.TransferResponse{}
		mustSucceed(result.UnmarshalVT(response.Body))
		if response.Code != wire.Code_CODE_OK {
			result.Error = response.Code.String()
		}
		finish(result)
	})
}

// RequestWorker does nothing, because every node connects to every worker.
func (o workflowOutput) RequestWorker(string, record.PoolKey) {}

func (o workflowOutput) ReportDrained(workerID dispatch.WorkerID) {
	o.sessions[workerID-1].isBroken = true
}

// drainWorker ends one of the node's worker connections in an orderly way.
func (n *node) drainWorker() {
	if index := slices.IndexFunc(n.sessions, func(session *workerSession) bool { return !session.isBroken }); index >= 0 {
		for _, target := range n.shards {
			n.setTime(target).Workflows.DrainWorker(n.sessions[index].id)
		}
	}
}
