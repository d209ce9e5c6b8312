// Package workflowcore connects the parts of the workflow engine for the primaries of one shard, and routes events to them.
// It is pure logic. Its tests drive the whole engine.
//
// Everything durable is in the partition (package record). Memory holds only the workflows that ran recently (activation),
// the deliveries in progress (outbox), one cursor for each queue of pending work (schedule), and the workers (dispatch).
package workflowcore

import (
	"cmp"
	"io"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/feed"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	defaultIdleTimeout        = 30 * time.Second
	defaultMaxIdleActivations = 1 << 15
	defaultMaxCallBytes       = 64 << 20
)

// Output receives everything that a Service sends. Its methods must not call the Service.
type Output interface {
	dispatch.Output
	outbox.Transport
}

// Config holds the dependencies and limits of a Service.
type Config struct {
	// ShardIndex is the low byte of every task ID. See dispatch.GetShardIndex.
	ShardIndex uint8
	// Items is the shard's key-value service.
	Items  *kv.Service
	Output Output
	// Now returns the monotonic time.
	Now func() time.Duration
	// Entropy supplies the random causes. It must not repeat its output after a restart, or after a restore of the disk.
	Entropy io.Reader
	// MeasureWorkerQueue returns the bytes that wait for a worker's connection. It is nil if sending never waits.
	MeasureWorkerQueue func(worker dispatch.WorkerID) int
	// GetWorkerTime returns a lower bound of a worker's clock at a time of Now, or 0 if there is none. It may be nil.
	GetWorkerTime func(worker dispatch.WorkerID, nodeTime time.Duration) (microseconds int64)
	// ReportStuckPartition receives each change of whether a started primary has a cause. It may be nil, and must not call
	// the Service.
	ReportStuckPartition stuck.Reporter
	// ReportSubscription may be nil, and must not call the Service.
	ReportSubscription feed.Reporter
	// DiscoverHandler requests a worker that has a method of a type, or its Run function if method is empty. It reports
	// whether one may still connect. It is nil if all workers are always connected, and must not call the Service.
	DiscoverHandler func(table, workflowType, method string) (isPending bool)
	// Scheduler is nil if all work may start at once.
	Scheduler dispatch.Scheduler
	// IdleTimeout is the time after which an idle workflow is deactivated. 0 means 30 s.
	IdleTimeout time.Duration
	// MaxIdleActivations bounds the idle workflows in memory. 0 means 32,768.
	MaxIdleActivations int
	// MaxCallBytes bounds the calls that wait for a step or its result. 0 means 64 MiB.
	MaxCallBytes int
}

// Service serves the workflows of one shard. Its caller serializes all calls with those of the primaries, and calls
// GetDeadline again after each call and each completion.
type Service struct {
	items       *kv.Service
	reportStuck stuck.Reporter
	codec       *record.Codec
	runner      *job.Runner
	dispatcher  *dispatch.Dispatcher
	schedules   *schedule.Engine
	outboxes    *outbox.Engine
	activations *activation.Engine
	feeds       *feed.Engine
	primaries   map[id.Partition]*primaryState
	// skippedCheckCount is the number of the next calls of AssertInvariants that do nothing.
	skippedCheckCount int
}

// NewService returns a Service without primaries or workers.
func NewService(config Config) *Service {
	s := &Service{
		items: config.Items, reportStuck: config.ReportStuckPartition, codec: record.NewCodec(config.Entropy),
		runner: job.NewRunner(config.Now), primaries: map[id.Partition]*primaryState{},
	}
	s.dispatcher = dispatch.New(dispatch.Config{
		ShardIndex: config.ShardIndex, Output: config.Output, Now: config.Now,
		MeasureWorkerQueue: config.MeasureWorkerQueue, GetWorkerTime: config.GetWorkerTime,
		DiscoverHandler: config.DiscoverHandler, Scheduler: config.Scheduler, MaxCallBytes: cmp.Or(config.MaxCallBytes,
			defaultMaxCallBytes),
	})
	s.feeds = feed.NewEngine(s.dispatcher, config.ReportSubscription)
	s.items.RecordChange = func(primary partition.Primary, batch *partition.Batch, partitionKey string) {
		s.primaries[primary.GetID()].Feed.RecordChange(batch, partitionKey)
	}
	s.schedules = schedule.NewEngine(s.dispatcher)
	s.outboxes = outbox.NewEngine(s.dispatcher, s.runner, config.Output)
	s.activations = activation.NewEngine(activation.Config{
		Items: config.Items, Dispatcher: s.dispatcher, Runner: s.runner, IdleTimeout: cmp.Or(config.IdleTimeout,
			defaultIdleTimeout),
		MaxIdleActivations: cmp.Or(config.MaxIdleActivations, defaultMaxIdleActivations),
	})
	return s
}

// GetDeadline returns the monotonic time at which Tick must run next, or job.NoDeadline.
func (s *Service) GetDeadline() time.Duration {
	return min(s.runner.GetDeadline(), s.schedules.GetDeadline(), s.activations.GetDeadline(), s.dispatcher.GetDeadline())
}

// Tick starts the work that is due, fences handlers that exceeded their timeout, and deactivates idle workflows.
func (s *Service) Tick() {
	now := s.runner.GetTime()
	s.runner.Tick(now)
	s.schedules.Tick(now)
	s.activations.Tick(now)
	s.dispatcher.Tick(now)
}

// HandleTimeJump must follow each step of the cluster's time, and each wait for it.
func (s *Service) HandleTimeJump() { s.schedules.WakeTimerQueues() }

// AddWorker is dispatch.Dispatcher.AddWorker.
func (s *Service) AddWorker(workerID dispatch.WorkerID, registration *keelsonv1.Registration) {
	s.dispatcher.AddWorker(workerID, registration)
}

// RemoveWorker is dispatch.Dispatcher.RemoveWorker.
func (s *Service) RemoveWorker(workerID dispatch.WorkerID) { s.dispatcher.RemoveWorker(workerID) }

// DrainWorker is dispatch.Dispatcher.DrainWorker.
func (s *Service) DrainWorker(workerID dispatch.WorkerID) { s.dispatcher.DrainWorker(workerID) }

// ListStuckHandlers is dispatch.Dispatcher.ListStuckHandlers.
func (s *Service) ListStuckHandlers(minDuration time.Duration) []dispatch.StuckHandler {
	return s.dispatcher.ListStuckHandlers(minDuration)
}

// ListDelayedRetries is dispatch.Dispatcher.ListDelayedRetries.
func (s *Service) ListDelayedRetries() []dispatch.DelayedRetries {
	return s.dispatcher.ListDelayedRetries()
}

// HandleWorkerBatch handles the parts of batch whose task IDs this service issued. It ignores batch.Registration and
// batch.Drain, and retains only batch.Reads.
func (s *Service) HandleWorkerBatch(workerID dispatch.WorkerID, batch *keelsonv1.WorkerBatch) {
	sender := s.dispatcher.FindWorker(workerID)
	if sender == nil {
		return
	}
	s.activations.HandleResults(sender, batch.Results)
	for _, read := range batch.Reads {
		s.activations.HandleRead(sender, read)
	}
	for _, request := range batch.StepRequests {
		s.activations.HandleStepRequest(sender, request)
	}
	for _, result := range batch.DeliveryResults {
		s.outboxes.HandleDeliveryResult(sender, result)
		s.feeds.HandleDeliveryResult(sender, result)
	}
	s.dispatcher.ResumeBudgets()
}

// FinishTransfer is outbox.Engine.FinishTransfer.
func (s *Service) FinishTransfer(transferID uint64, response *wire.TransferResponse) {
	s.outboxes.FinishTransfer(transferID, response)
}

// MarkCut is record.Partition.MarkCut.
func (s *Service) MarkCut(primary partition.Primary, epoch uint64, done func(record.CutMark, error)) {
	s.primaries[primary.GetID()].Records.MarkCut(epoch, done)
}

// PrepareDiscard is maintenance.Repairer.PrepareDiscard.
func (s *Service) PrepareDiscard(
	primary partition.Primary, discarded, lost keys.RangeSet, batch *partition.Batch,
) (done partition.Completion, isLoaded bool) {
	state := s.primaries[primary.GetID()]
	done, isLoaded = state.repairer.PrepareDiscard(discarded, lost, batch)
	if isLoaded {
		state.Feed.PrepareDiscard(batch)
	}
	if isLoaded && primary.GetClusterVersion() >= id.ClusterVersion5 && primary.GetTable().GetLayout().CanSplit(primary.GetID().GetIndex()) {
		state.getStager().PrepareDiscard(discarded, batch)
	}
	return done, isLoaded
}

// VisitSubscriptions visits each subscription of each primary, in any order.
func (s *Service) VisitSubscriptions(visit func(table, subscription string, status feed.Status)) {
	for _, state := range s.primaries {
		state.Feed.VisitStatuses(visit)
	}
}

type (
	activationStats = activation.Stats
	dispatchStats   = dispatch.Stats
	outboxStats     = outbox.Stats
	feedStats       = feed.Stats
)

// Stats holds the counters and gauges of a Service.
type Stats struct {
	activationStats
	dispatchStats
	outboxStats
	feedStats
	// UndeliveredEffects is a gauge.
	UndeliveredEffects uint64
}

// GetStats returns the current statistics.
func (s *Service) GetStats() Stats {
	stats := Stats{
		activationStats: s.activations.Stats, dispatchStats: s.dispatcher.GetStats(), outboxStats: s.outboxes.Stats,
		feedStats: s.feeds.Stats,
	}
	for _, state := range s.primaries {
		stats.UndeliveredEffects += state.Records.Counters.EffectCount
	}
	return stats
}
