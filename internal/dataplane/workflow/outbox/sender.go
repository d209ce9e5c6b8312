// Package outbox stores the effects of steps, and delivers them after their commit: to a sink in a worker, or to the
// partition of another workflow. It is pure logic.
package outbox

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Transport carries transfers between partitions.
type Transport interface {
	// SendTransfer sends request to the primary of the workflow request.Id in table, and must not call back. The result is
	// passed to FinishTransfer; if none arrives, the transfer is retried.
	// A first attempt may fail at once if that partition is unavailable, because its budget is shared with other partitions.
	SendTransfer(transferID uint64, table *wire.Table, request *wire.TransferRequest, isFirstAttempt bool)
}

// Stats holds the counters of an Engine.
type Stats struct{ DeliveredEffects, FailedDeliveries uint64 }

// Engine holds what the senders of one shard share.
type Engine struct {
	Stats      Stats
	dispatcher *dispatch.Dispatcher
	runner     *job.Runner
	transport  Transport
	// unconfirmed deliveries wait for a quorum, oldest first, and hold their budgets.
	unconfirmed intrusive.List[*delivery]
	isSweeping  bool
	// sinkBatch is scratch space with one delivery.
	sinkBatch keelsonv1.NodeBatch
}

// NewEngine returns an Engine without senders.
func NewEngine(dispatcher *dispatch.Dispatcher, runner *job.Runner, transport Transport) *Engine {
	return &Engine{
		dispatcher: dispatcher, runner: runner, transport: transport, sinkBatch: keelsonv1.NodeBatch{Deliveries: []*keelsonv1.Delivery{{}}},
	}
}

// Sender holds the outboxes of one primary.
type Sender struct {
	// Requesters must be set before the first delivery.
	Requesters Requesters

	engine   *Engine
	records  *record.Partition
	jobs     *job.Scope
	schedule *schedule.Schedule
	stuck    *stuck.Tracker

	outboxes   map[record.OutboxKey]*outbox
	outboxList intrusive.List[*outbox]
	receivers  receiverSet
	// committedVersion is at least the version of every committed effect, and below that of every uncommitted one.
	committedVersion uint64
	purgeScans       intrusive.List[*PurgeScan]
	audit            *audit
	isStopped        bool
}

// NewSender returns the sender of a primary that has started.
func (e *Engine) NewSender(
	records *record.Partition, jobs *job.Scope, queues *schedule.Schedule, tracker *stuck.Tracker,
) *Sender {
	s := &Sender{engine: e, records: records, jobs: jobs, schedule: queues, stuck: tracker}
	s.committedVersion, s.receivers.jobs, s.audit = records.GetNextVersion()-1, jobs, newAudit(s)
	return s
}

// CountOutboxes returns the number of outboxes in memory.
func (s *Sender) CountOutboxes() int { return len(s.outboxes) }

// StopDeliveries follows the end of the primary.
func (s *Sender) StopDeliveries() {
	s.isStopped = true
	for pending := range s.outboxList.IterateValues() {
		pending.unload()
	}
}

// TryReadOutboxes names the rows of StoreEffects. If mayPropose is true, no miss is pending.
func (s *Sender) TryReadOutboxes(sender record.Key, effects []*keelsonv1.Effect, mayPropose bool) (isLoaded bool) {
	isLoaded = true
	for _, effect := range effects {
		isLoaded = (isSinkRequest(effect) || s.records.TryReadOutbox(record.MakeEffectOutboxKey(sender, effect))) && isLoaded
	}
	// A new effect must not overwrite one that the search has yet to find.
	for index := 0; mayPropose && isLoaded && index < len(effects) && s.audit.search.IsRunning(); index++ {
		isLoaded = s.adoptEffects(record.MakeEffectOutboxKey(sender, effects[index]))
	}
	return isLoaded
}

// isSinkRequest reports whether effect gets a new outbox of its own.
func isSinkRequest(effect *keelsonv1.Effect) bool {
	return effect.ReplyTarget != nil && effect.Sink != ""
}

// changedOutbox is an outbox that a batch has extended.
type changedOutbox struct {
	record.Outbox
	isNew bool
}

// StoreEffects appends the records of a step's effects to their outboxes. It returns the batch's completion, which runs
// done if that is not nil, and starts their delivery.
func (s *Sender) StoreEffects(batch *partition.Batch, sender record.Key, effects []*keelsonv1.Effect,
	messages []wire.StoredMessage, done partition.Completion,
) partition.Completion {
	version := s.records.GetNextVersion()
	var outboxes []changedOutbox
	for effectIndex, effect := range effects {
		key, index := record.MakeEffectOutboxKey(sender, effect), len(outboxes)
		if isSinkRequest(effect) {
			key = record.MakeRequestOutboxKey(sender, effect.Sink, record.MakeRequestName(version, effectIndex))
			outboxes = append(outboxes, changedOutbox{record.Outbox{Key: key, Control: &wire.OutboxControl{}}, true})
		} else if index = slices.IndexFunc(outboxes, func(candidate changedOutbox) bool { return candidate.Key == key }); index < 0 {
			stored := s.records.GetOutbox(key)
			index = len(outboxes)
			outboxes = append(outboxes, changedOutbox{stored, stored.Control.Tail == 0})
		}
		batch.Put(s.records.MakeEffectKey(key, outboxes[index].Control.Tail), s.records.EncodeRecord(&messages[effectIndex]))
		outboxes[index].Control.Tail++
		s.updateScans(key, 1)
	}
	for _, changed := range outboxes {
		s.putChangedOutbox(batch, changed)
	}
	s.addEffectCount(batch, int64(len(effects)))
	return func(succeeded bool) {
		if done != nil {
			done(succeeded)
		}
		if succeeded {
			s.committedVersion = version
			for _, changed := range outboxes {
				s.releaseEffects(changed)
			}
		}
	}
}

func (s *Sender) putChangedOutbox(batch *partition.Batch, changed changedOutbox) {
	if changed.isNew {
		changed.Control.WakeTime = int64(s.records.GetAge())
		batch.Put(s.records.MakeOutboxEntry(changed.Outbox))
	}
	s.records.PutOutbox(batch, changed.Outbox)
}

func (s *Sender) deleteOutbox(batch *partition.Batch, stored record.Outbox) {
	batch.Delete(s.records.MakeOutboxKey(stored.Key, record.KindOutbox))
	batch.Delete(s.records.MakeOutboxEntry(stored))
}

func (s *Sender) addEffectCount(batch *partition.Batch, delta int64) {
	count := &s.records.Counters.EffectCount
	// The counter is too low after the operator has discarded it.
	*count += uint64(max(delta, -int64(*count)))
	s.records.SaveEffectCount(batch)
}

// releaseEffects starts the delivery of effects that have committed.
func (s *Sender) releaseEffects(changed changedOutbox) {
	switch key, loaded := changed.Key, s.outboxes[changed.Key]; {
	case loaded != nil:
		loaded.ResumeWork()
	case !changed.isNew:
		// The outbox is in the schedule.
	case s.engine.dispatcher.LoadPool(s.records, key.Destination, false).AcceptsNewWork() && s.receivers.findFull(key, false) == nil:
		s.startOutbox(key, nil, nil)
	default:
		s.schedule.AddEntry(key.Destination, s.records.MakeOutboxEntry(changed.Outbox))
	}
}

// VisitEntry implements schedule.Outboxes. It starts the outbox, or leaves the entry to the queue of its receiver.
func (s *Sender) VisitEntry(source *schedule.Queue, key record.OutboxKey, entry []byte) {
	if full := s.receivers.findFull(key, source.GetKind() == schedule.QueueOfRetries); full == nil || source.HasFilter() {
		s.startOutbox(key, source, entry)
	} else if full.queue == nil {
		full.queue = s.schedule.CreateQueue(key.Destination, source.GetKind(), entry, full)
	} else {
		full.queue.LowerCursor(entry)
	}
}

// startOutbox takes nil for source and visitedEntry if the outbox is new.
func (s *Sender) startOutbox(key record.OutboxKey, source *schedule.Queue, visitedEntry []byte) {
	if s.records.IsPaused {
		s.schedule.ReportPausedWork()
	}
	if s.outboxes[key] != nil || s.records.IsPaused {
		return
	}
	isRetry := source != nil && source.GetKind() == schedule.QueueOfRetries
	started := &outbox{sender: s, key: key, visitedEntry: visitedEntry}
	started.pool = s.engine.dispatcher.AcquirePool(s.records, key.Destination, isRetry)
	started.mayBeRetry = source != nil && !isRetry
	if key.Destination.Kind == record.PoolOfTransfers {
		started.receiver = s.receivers.acquireLimiter(key, isRetry)
	}
	started.pool.AcquirePermit(&started.permit, s.schedule)
	if s.outboxes == nil {
		s.outboxes = map[record.OutboxKey]*outbox{}
	}
	s.outboxes[key] = started
	s.outboxList.PushLink(&started.senderLink, started)
	started.ResumeWork()
}

// moveOutbox saves the control record with its schedule entry due after delay.
func (s *Sender) moveOutbox(batch *partition.Batch, moved record.Outbox, delay time.Duration) {
	batch.Delete(s.records.MakeOutboxEntry(moved))
	moved.Control.WakeTime = int64(s.records.GetAge() + clustertime.ConvertDuration(delay))
	entry, kind := s.records.MakeOutboxEntry(moved), schedule.QueueOfAges
	batch.Put(entry)
	s.records.PutOutbox(batch, moved)
	if moved.Control.FailureCount > 0 {
		kind = schedule.QueueOfRetries
	}
	s.schedule.RewindQueue(moved.Key.Destination, kind, entry)
	if stuck.IsOutboxStuck(moved.Control) {
		s.stuck.MarkEntry(batch, stuck.Effects, entry)
	}
}

// RetryOutboxes ends the backoffs of page in batch, and those of the later pages of workflow in the background.
func (s *Sender) RetryOutboxes(batch *partition.Batch, workflow record.Key, page record.OutboxPage) {
	for _, stored := range page.Outboxes {
		if control := stored.Control; control.FailureCount > 0 {
			// The delivery stays isolated, but does not wait for a worker's uptime.
			const maxLossCount = uint32(dispatch.BackoffLossCount - 1)
			control.LossCount, control.LateLossCount = min(control.LossCount, maxLossCount), min(control.LateLossCount, maxLossCount)
			s.moveOutbox(batch, stored, 0)
		}
	}
	if nextKey := page.NextKey; nextKey != nil {
		s.records.AddBarrier(func(succeeded bool) {
			if succeeded {
				s.retryOutboxPage(workflow, nextKey)
			}
		})
	}
}

func (s *Sender) retryOutboxPage(workflow record.Key, startKey []byte) {
	page, isLoaded := s.records.ReadOutboxPage(workflow, startKey)
	if !isLoaded {
		s.jobs.LoadAndRetry(func() { s.retryOutboxPage(workflow, startKey) })
		return
	}
	var batch partition.Batch
	if s.RetryOutboxes(&batch, workflow, page); len(batch) > 0 {
		s.records.Propose(batch, nil)
	}
}

// InvalidateDeliveries cancels the deliveries from deleted outboxes, and makes their results remove no effect. The sequence
// numbers of such an outbox restart at 0, so they name other effects.
func (s *Sender) InvalidateDeliveries(deleted keys.RangeSet) {
	for loaded := range s.outboxList.IterateValues() {
		if deleted.Contains(s.records.MakeOutboxKey(loaded.key, record.KindOutbox)) {
			loaded.revokeDelivery()
		}
	}
}
