package workerhub

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Liveness timeouts, in ticks. A worker with tasks is declared dead 0.9 to 1 s after its last message.
const (
	busyPingTicks    = 2
	idlePingTicks    = 10
	pingTimeoutTicks = 7
)

// closeDelay gives a final batch time to leave before the node closes the stream.
const closeDelay = 3 * time.Second

// maxQueuedBytes is the output at which a stream closes. The shards stop sending work far below it, but each of them can
// add one large message at the same time.
const maxQueuedBytes = 96 << 20

// stream is a worker's connection. No method blocks.
type stream interface {
	// Enqueue does not retain batch. It returns false if the stream is closed or its queue is full.
	Enqueue(batch *keelsonv1.NodeBatch) bool
	GetQueuedBytes() int
	// TakeInputProgress is transport.InputProgress.TakeProgress.
	TakeInputProgress() bool
	Flush()
	Close(reason error)
}

// workerSession is one stream of a worker.
type workerSession struct {
	hub    *Hub
	stream stream
	caller security.Caller
	// These fields belong to the receiving goroutine until the session is in Hub.sessions, and are constant then.
	id           dispatch.WorkerID
	registration *keelsonv1.Registration
	// stopResidents ends the calls of startResidents.
	stopResidents context.CancelFunc
	// registrationTimer closes a stream that has not enrolled.
	registrationTimer *time.Timer

	// unansweredCount counts tasks and deliveries.
	unansweredCount atomic.Int64
	undrainedCount  atomic.Int64
	hasReceived     atomic.Bool
	// isHandling is true while a batch waits for a shard, which is not the worker's fault.
	isHandling, isDraining atomic.Bool
	// clockOffsetUs is the worker's latest reading of its clock minus Config.GetTime after the receipt. Any delay only
	// lowers it, so a deadline that is converted with it is never late. It is valid once hasClock is true.
	clockOffsetUs atomic.Int64
	hasClock      atomic.Bool
	// graceTicks is what remains of WorkerBatch.PingGracePeriodMs.
	graceTicks atomic.Int64

	// These fields belong to Hub.runTicks. pingAge is 0 if no ping is unanswered.
	silentTicks, pingAge, ticksSincePing int
	assignment                           *keelsonv1.Assignment
	isAssignmentChecked                  bool
}

func (h *Hub) newSession(output stream, caller security.Caller) *workerSession {
	return &workerSession{hub: h, stream: output, caller: caller, registrationTimer: time.AfterFunc(closeDelay, func() {
		output.Close(errors.New("the worker did not enroll"))
	})}
}

func (s *workerSession) enqueueBatch(batch *keelsonv1.NodeBatch) {
	s.unansweredCount.Add(int64(len(batch.Tasks) + len(batch.Deliveries)))
	if !s.stream.Enqueue(batch) {
		s.stream.Close(errors.New("the send queue to the worker is full"))
	}
}

func (s *workerSession) sendBatch(batch *keelsonv1.NodeBatch) {
	s.enqueueBatch(batch)
	s.stream.Flush()
}

// handleBatch is called by one goroutine at a time. An error ends the stream.
func (s *workerSession) handleBatch(batch *keelsonv1.WorkerBatch) error {
	if (s.registration == nil) != (batch.Registration != nil) {
		return errors.New("the first batch of a stream, and no other, must have a registration")
	}
	s.isHandling.Store(true)
	defer s.isHandling.Store(false)
	defer s.hasReceived.Store(true)
	if periodMs := batch.PingGracePeriodMs; periodMs != 0 {
		s.graceTicks.Store(int64(min(periodMs, record.MaxPingTimeoutMs)) / tickInterval.Milliseconds())
	}
	if batch.ClockUs != 0 {
		s.clockOffsetUs.Store(batch.ClockUs - s.hub.config.GetTime().Microseconds())
		s.hasClock.Store(true)
	}
	if batch.Registration != nil {
		s.registerWorker(batch.Registration)
	}
	if s.id == 0 {
		return nil
	}
	s.unansweredCount.Add(-int64(len(batch.Results) + len(batch.DeliveryResults)))
	if mask := findShards(batch); mask != 0 {
		s.hub.config.RunOnShards(mask, func(service *workflowcore.Service) { service.HandleWorkerBatch(s.id, batch) })
	}
	if batch.Drain && !s.isDraining.Swap(true) {
		s.drainWorker()
	}
	return nil
}

func findShards(batch *keelsonv1.WorkerBatch) (mask uint64) {
	for _, result := range batch.Results {
		mask |= 1 << dispatch.GetShardIndex(result.Id)
	}
	for _, read := range batch.Reads {
		mask |= 1 << dispatch.GetShardIndex(read.TaskId)
	}
	for _, request := range batch.StepRequests {
		mask |= 1 << dispatch.GetShardIndex(request.RunTaskId)
	}
	for _, result := range batch.DeliveryResults {
		mask |= 1 << dispatch.GetShardIndex(result.Id)
	}
	return mask
}

func (s *workerSession) registerWorker(registration *keelsonv1.Registration) {
	h := s.hub
	s.registration = registration
	denial := authorizeTables(s.caller.Identity, registration)
	if denial != nil {
		h.auditor.AuditDenial(s.caller, "RegisterWorker")
	}
	if err := errors.Join(record.ValidateRegistration(registration), denial); err != nil {
		s.sendBatch(&keelsonv1.NodeBatch{Error: err.Error()})
		return
	}
	s.assignment = h.readTopology().makeAssignment(registration.WorkerName)
	s.sendBatch(&keelsonv1.NodeBatch{Assignment: s.assignment})
	if registration.Discover {
		return
	}
	s.registrationTimer.Stop()
	var ctx context.Context
	ctx, s.stopResidents = context.WithCancel(h.lifetime)
	h.mutex.Lock()
	h.lastWorkerID++
	h.sessionCount++
	s.id = h.lastWorkerID
	h.mutex.Unlock()
	h.sessions.Store(s.id, s)
	h.wakeLoop()
	h.metrics.retiredTasks.Add(float64(registration.RetiredTaskCount))
	h.config.Logger.Info("worker connected", "worker", registration.WorkerName, "retired_tasks", registration.RetiredTaskCount)
	h.config.RunOnShards(allShards, func(service *workflowcore.Service) { service.AddWorker(s.id, registration) })
	for _, definition := range registration.Types {
		if len(definition.ResidentIds) > 0 {
			go h.startResidents(ctx, definition)
		}
	}
}

// authorizeTables checks the registration's tables. If it names none, it restricts it to those of the credential.
func authorizeTables(identity *security.Identity, registration *keelsonv1.Registration) error {
	clusterError := identity.AuthorizeCluster(security.RoleWorker)
	if clusterError == nil {
		return nil
	}
	if len(registration.Tables) == 0 {
		for _, grant := range identity.Grants {
			if grant.Role == security.RoleWorker {
				registration.Tables = append(registration.Tables, grant.Table)
			}
		}
	}
	if len(registration.Tables) == 0 {
		return clusterError
	}
	tables := slices.Clone(registration.Tables)
	for _, definition := range registration.Types {
		if len(definition.ResidentIds) > 0 {
			tables = append(tables, definition.ResidentTable)
		}
	}
	for _, table := range tables {
		if err := identity.AuthorizeTable(security.RoleWorker, table); err != nil {
			return err
		}
	}
	return nil
}

// drainWorker holds one count of its own, so that the total cannot reach 0 before every shard has been asked.
func (s *workerSession) drainWorker() {
	s.undrainedCount.Add(1)
	s.hub.config.RunOnShards(allShards, func(service *workflowcore.Service) {
		s.undrainedCount.Add(1)
		service.DrainWorker(s.id)
	})
	if s.undrainedCount.Add(-1) == 0 {
		s.sendBatch(&keelsonv1.NodeBatch{Drained: true})
	}
}

// finishSession fences the worker's activations. It is called once, after the last handleBatch.
func (s *workerSession) finishSession(reason error) {
	s.registrationTimer.Stop()
	if s.id == 0 {
		return
	}
	h := s.hub
	s.stopResidents()
	h.sessions.Delete(s.id)
	h.mutex.Lock()
	h.sessionCount--
	h.mutex.Unlock()
	h.config.RunOnShards(allShards, func(service *workflowcore.Service) { service.RemoveWorker(s.id) })
	h.config.Logger.Info("worker disconnected", "worker", s.registration.WorkerName, "reason", reason)
}

// checkLiveness runs once per tick. Only a worker with unanswered tasks is pinged often, so idle connections are cheap.
func (s *workerSession) checkLiveness() {
	s.silentTicks++
	s.ticksSincePing++
	if hasProgress := s.stream.TakeInputProgress(); s.hasReceived.Swap(false) || hasProgress || s.isHandling.Load() {
		s.silentTicks = 0
		s.pingAge = 0
	}
	timeout := max(pingTimeoutTicks*tickInterval, time.Duration(s.registration.GetPingTimeoutMs())*time.Millisecond)
	switch isInGracePeriod := s.graceTicks.Add(-1) > 0; {
	case time.Duration(s.pingAge)*tickInterval >= timeout && !isInGracePeriod:
		s.stream.Close(fmt.Errorf("no answer to a ping within %v", timeout))
	case s.pingAge > 0:
		s.pingAge++
	case s.ticksSincePing >= idlePingTicks || s.silentTicks >= busyPingTicks && s.unansweredCount.Load() > 0:
		s.pingAge = 1
		s.ticksSincePing = 0
		s.sendBatch(&keelsonv1.NodeBatch{Ping: true})
	}
}
