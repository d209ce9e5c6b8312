package outbox

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The outboxes whose last delivery has failed have a queue and a pool of their own, with separate limits and budgets, so
// that they delay no first delivery. Both queues pass over the same entries. The schedule.QueueOfAges reads the control
// record, and leaves an outbox that has failed to the schedule.QueueOfRetries.

const (
	// MaxDeliveryBytes is the size after which a delivery or a transfer takes no further effect.
	MaxDeliveryBytes = 1 << 20
	// MaxBackoff bounds the backoff after a failure that is no loss of a worker.
	MaxBackoff = 10 * time.Second
)

// outbox is in memory, and holds a permit of its pool, from the start of a delivery until it is empty or has failed.
type outbox struct {
	sender      *Sender
	key         record.OutboxKey
	pool        *dispatch.Pool
	senderLink  intrusive.Link[*outbox]
	waitLink    intrusive.Link[dispatch.Waiter]
	permit      dispatch.Permit
	reservation dispatch.Reservation
	// visitedEntry is the schedule entry that has started the outbox, or nil.
	visitedEntry []byte
	// mayBeRetry is true until deferRetry has checked an outbox from a schedule.QueueOfAges.
	mayBeRetry bool
	// receiver is nil for a sink.
	receiver *receiverLimiter
	// delivery carries the first sentCount effects.
	delivery  *delivery
	sentCount uint32
	// effectLimit bounds the effects of a delivery. It is 0 before the first one.
	effectLimit uint64
	// losses is read from the control record at the start of a delivery, and saved at its end.
	losses dispatch.LossCounts
	// failureCount is read with losses, and so is deadline, the steady time at which a request to a sink times out.
	failureCount uint32
	deadline     id.Time
	// headSequence is that of the first effect when it was last read.
	headSequence uint64
	// discardedBytes is the size of a sink's output for which there was no memory. Later attempts are charged at least that.
	discardedBytes int
	// isLoading is true while the start or the end of a delivery waits for a load, an overdue confirmation or memory.
	isLoading bool
}

// ResumeWork sends the leading committed effects. If there are none, Sender.releaseEffects calls it again.
func (o *outbox) ResumeWork() {
	if o.delivery != nil || o.waitLink.IsLinked() || o.isLoading {
		return
	}
	if o.mayBeRetry && o.deferRetry() || o.waitForOverdueConfirmation() || !o.reserveBudget() {
		return
	}
	effects, size, isLoaded := o.readCommittedEffects()
	switch {
	case !isLoaded:
		o.suspendForLoad(o.ResumeWork)
	case len(effects) == 0:
		o.reservation.Release()
		o.skipDiscardedEffect()
	case o.losses.ComputeUptimeDelay(o.pool) > 0:
		o.postponeAttempt()
	case !o.key.IsSinkRequest() || o.admitAttempt():
		o.startDelivery(effects, size)
	}
}

// deferRetry reports whether it has passed the outbox to the queue of retries, or has suspended it for a load.
func (o *outbox) deferRetry() bool {
	if !o.sender.records.TryReadOutbox(o.key) {
		o.suspendForLoad(o.ResumeWork)
		return true
	}
	if o.mayBeRetry = false; o.sender.records.GetOutbox(o.key).Control.FailureCount == 0 {
		return false
	}
	o.sender.schedule.RewindQueue(o.key.Destination, schedule.QueueOfRetries, o.visitedEntry)
	o.unload()
	return true
}

// reserveBudget chooses a worker for a sink, and is dispatch.Budget.Reserve.
func (o *outbox) reserveBudget() bool {
	budget := &o.pool.Transfers
	if o.pool.LacksWorker() {
		o.reservation.Release()
		o.pool.WaitForWorker(&o.waitLink, o)
		return false
	}
	if o.key.Destination.Kind == record.PoolOfSink {
		member := o.reservation.GetMember()
		if member == nil || member.IsRemoved() {
			member = o.pool.ChooseMember(o.key.Sender.ID, dispatch.Requirement{NeedsClock: o.key.IsSinkRequest()})
		}
		budget = &member.Messages
	}
	return budget.Reserve(&o.reservation, &o.waitLink, o)
}

// suspendForLoad starts no delivery until the primary's misses are loaded, and then runs retry.
func (o *outbox) suspendForLoad(retry func()) {
	o.isLoading = true
	o.reservation.LoadAndRetry(o.sender.records, o.sender.jobs, func() {
		o.isLoading = false
		retry()
	})
}

func (o *outbox) readCommittedEffects() (effects []*wire.StoredMessage, size int, isLoaded bool) {
	records := o.sender.records
	if !records.TryReadOutbox(o.key) || o.effectLimit == 0 && !o.sender.repairHead(o.key) {
		return nil, 0, false
	}
	stored := records.GetOutbox(o.key).Control
	o.losses = dispatch.LossCounts{Early: int(stored.LossCount), Late: int(stored.LateLossCount)}
	o.failureCount, o.headSequence = stored.FailureCount, stored.Head
	if o.effectLimit == 0 {
		o.effectLimit = record.MaxDeliveryEffects
		if stored.FailureCount > 0 {
			o.effectLimit = 1 // The size of the delivery may have caused the failure.
		}
	}
	isLoaded = true
	for sequence := stored.Head; sequence < min(stored.Tail, stored.Head+o.effectLimit) && size < MaxDeliveryBytes; sequence++ {
		effect, hasEffect := records.ReadMessage(records.MakeEffectKey(o.key, sequence), nil)
		if !hasEffect {
			isLoaded = false
			continue
		}
		if effect == nil || effect.Version > o.sender.committedVersion {
			break
		}
		effects = append(effects, effect)
		size += effect.SizeVT()
	}
	return effects, size, isLoaded
}

// skipDiscardedEffect continues an outbox that has no committed effect to send, if that is because a record is missing.
// readCommittedEffects has loaded the rows.
func (o *outbox) skipDiscardedEffect() {
	records := o.sender.records
	stored := records.GetOutbox(o.key).Control
	if stored.Tail == 0 {
		// A purge or a discard has deleted the outbox, and may have left its entry.
		if o.visitedEntry != nil {
			batch := records.BeginBatch()
			batch.Delete(o.visitedEntry)
			records.Propose(*batch, nil)
		}
		o.unload()
		return
	}
	if _, found := records.Get(records.MakeEffectKey(o.key, stored.Head)); !found {
		o.sentCount = 1
		o.finishDelivery(1, "")
	}
}

// finishDelivery removes the delivered effects, and continues with the rest or starts a backoff.
func (o *outbox) finishDelivery(deliveredCount uint32, failure string) {
	records := o.sender.records
	o.endDelivery()
	if !records.TryReadOutbox(o.key) {
		o.suspendForLoad(func() { o.finishDelivery(deliveredCount, failure) })
		return
	}
	stored := records.GetOutbox(o.key)
	if deliveredCount == 0 && o.delayRetryOnFullDisk(stored) {
		return
	}
	batch := records.BeginBatch()
	stored.Control.LossCount, stored.Control.LateLossCount = uint32(o.losses.Early), uint32(o.losses.Late)
	if deliveredCount = min(deliveredCount, o.sentCount); deliveredCount > 0 {
		o.removeEffects(batch, stored.Control, deliveredCount)
	}
	hasFailed := deliveredCount < o.sentCount && (deliveredCount == 0 || failure != "")
	// A sender that never runs out of messages must not keep the others from the receiver, or from the pool's permits.
	mustYield := o.receiver != nil && o.receiver.queue != nil || deliveredCount > 0 && o.pool.IsContended()
	switch {
	case stored.CountEffects() == 0:
		o.sender.deleteOutbox(batch, stored)
	case hasFailed:
		o.recordFailure(batch, stored, failure)
	case mustYield:
		o.sender.moveOutbox(batch, stored, 0)
	default:
		records.PutOutbox(batch, stored)
	}
	records.Propose(*batch, nil)
	if hasFailed || mustYield || stored.CountEffects() == 0 {
		o.unload()
	} else {
		o.ResumeWork()
	}
}

// removeEffects deletes the first count effects, which were delivered, and updates stored.
func (o *outbox) removeEffects(batch *partition.Batch, stored *wire.OutboxControl, count uint32) {
	s := o.sender
	s.eraseEffects(batch, o.key, stored.Head, min(stored.Head+uint64(count), stored.ErasureTail))
	for range count {
		batch.Delete(s.records.MakeEffectKey(o.key, stored.Head))
		stored.Head++
	}
	s.engine.Stats.DeliveredEffects += uint64(count)
	s.addEffectCount(batch, -int64(count))
	s.updateScans(o.key, -int64(count))
	stored.FailureCount, stored.LastError = 0, ""
	if retries := s.engine.dispatcher.FindPool(s.records, o.key.Destination, true); retries != nil {
		retries.ClearFailures()
	}
	if o.receiver != nil {
		o.receiver.clearFailures()
	}
	o.effectLimit = min(2*o.effectLimit, record.MaxDeliveryEffects)
}

// recordFailure starts a backoff. Only the first failure of a receiver counts against the pool of retries too.
func (o *outbox) recordFailure(batch *partition.Batch, stored record.Outbox, failure string) {
	s := o.sender
	retries := s.engine.dispatcher.LoadPool(s.records, o.key.Destination, true)
	s.engine.Stats.FailedDeliveries++
	stored.Control.FailureCount++
	stored.Control.LastError, stored.Control.PoolFailed = record.TruncateError(failure), retries.IsFailing()
	backoff := dispatch.ComputeBackoff(stored.Control.FailureCount, MaxBackoff)
	if backoffCount := o.losses.CountBackoffs(); backoffCount > 0 {
		backoff = dispatch.ComputeLossBackoff(backoffCount, s.records.DrawCause()[0])
	}
	s.moveOutbox(batch, stored, backoff)
	if o.receiver == nil || o.receiver.countFailure() == 1 {
		retries.CountFailure()
	}
}

// delayRetryOnFullDisk reports whether it has ended a sink's failed delivery without a write. Stored failures would use up
// the reserve that deletes need. The outbox's entry stays due.
func (o *outbox) delayRetryOnFullDisk(stored record.Outbox) bool {
	s := o.sender
	if !s.records.IsDiskFull() || o.receiver != nil || stored.Control.Tail == 0 {
		return false
	}
	s.engine.Stats.FailedDeliveries++
	entry := s.records.MakeOutboxEntry(stored)
	s.schedule.RevisitEntry(o.key.Destination, schedule.QueueOfRetries, entry, MaxBackoff, s.records.IsDiskFull)
	o.unload()
	return true
}

func (o *outbox) unload() {
	if o.delivery != nil {
		o.delivery.Cancel()
		o.endDelivery()
	}
	o.reservation.Release()
	o.waitLink.Unlink()
	o.senderLink.Unlink()
	delete(o.sender.outboxes, o.key)
	o.pool.ReleasePermit(&o.permit)
	o.pool.Release()
	if o.receiver != nil {
		o.receiver.releaseOutbox()
	}
}
