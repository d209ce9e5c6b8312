package outbox

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A primary that is cut off does not learn that its successor has paused the workflows or purged a key. A quorum
// therefore confirms the primary after the last wait of a delivery to a sink, and before its sending, and again
// before a worker may start a delivery that has a concurrency limit.

const (
	// SinkTimeout is in effect that of one effect, because a worker answers after about a second with the effects so far.
	SinkTimeout = 30 * time.Second
	// TransferTimeout is the time after which a transfer without a result is retried.
	TransferTimeout = 5 * time.Second
	// ConfirmationTimeout is the wait for a quorum after which a delivery releases its budget, which other partitions
	// share.
	ConfirmationTimeout = 500 * time.Millisecond
)

// delivery is one attempt to deliver the first effects of an outbox.
type delivery struct {
	dispatch.Task
	outbox *outbox
	// member is nil for a transfer.
	member *dispatch.Member
	// confirmationLink is in Engine.unconfirmed from confirmationTime on.
	confirmationLink intrusive.Link[*delivery]
	confirmationTime time.Duration
	// The first of the effectCount effects has firstSequence and firstVersion, which no other effect of the outbox has.
	firstSequence, firstVersion uint64
	effectCount                 uint32
	// isAttemptCancelled is true once the worker has been told that the requester has ended.
	isAttemptCancelled bool
}

func (o *outbox) startDelivery(effects []*wire.StoredMessage, size int) {
	started := &delivery{outbox: o, member: o.reservation.GetMember()}
	started.Owner = started
	started.firstSequence, started.firstVersion, started.effectCount = o.headSequence, effects[0].Version, uint32(len(effects))
	started.ChargeBudget(&o.reservation, max(size, o.discardedBytes))
	o.delivery, o.sentCount = started, uint32(len(effects))
	if started.member == nil {
		started.sendTransfer(effects)
	} else {
		started.member.AddLoad(1)
		started.confirmPrimary(effects)
	}
}

func (o *outbox) endDelivery() {
	if o.delivery != nil && o.delivery.member != nil {
		o.delivery.confirmationLink.Unlink()
		o.delivery.member.AddLoad(-1)
	}
	o.delivery = nil
}

// revokeDelivery cancels the delivery that a worker has, and makes the result of any other remove no effect. It neither reads
// nor proposes, so the outbox continues in a later event.
func (o *outbox) revokeDelivery() {
	if o.sentCount = 0; o.delivery == nil || o.delivery.Worker == nil {
		return
	}
	o.delivery.Cancel()
	o.endDelivery()
	o.isLoading = true
	o.sender.jobs.DeferWork(0, func() {
		o.isLoading = false
		o.finishDelivery(0, "")
	})
}

// HandleStartRequest implements dispatch.LimitedOwner.
func (d *delivery) HandleStartRequest(requestID uint64) {
	o := d.outbox
	d.ConfirmStart(o.sender.records, o.sender.jobs, func(isConfirmed bool) {
		if isConfirmed && !o.hasTimedOut() {
			d.GrantStart(requestID)
		} else {
			o.revokeDelivery()
		}
	})
}

func (d *delivery) sendTransfer(effects []*wire.StoredMessage) {
	engine, records, key := d.outbox.sender.engine, d.outbox.sender.records, d.outbox.key
	d.Timeout = TransferTimeout
	engine.dispatcher.StartTask(&d.Task)
	engine.transport.SendTransfer(d.ID, records.GetTable(), &wire.TransferRequest{
		Type: key.Destination.Name, Id: key.DestinationID, SenderType: key.Sender.Type, SenderId: key.Sender.ID,
		Messages: effects,
		TableId:  uint64(records.GetID().GetTable()), CutEpoch: records.Counters.CutMark.Epoch,
		NextVersion: records.GetNextVersion(),
	}, !d.outbox.pool.IsForRetries())
}

// confirmPrimary calls sendToSink once a quorum has confirmed the primary.
func (d *delivery) confirmPrimary(effects []*wire.StoredMessage) {
	o, s := d.outbox, d.outbox.sender
	d.confirmationTime = s.jobs.GetTime()
	s.engine.unconfirmed.PushLink(&d.confirmationLink, d)
	s.engine.requestSweep()
	s.records.Confirm(func(succeeded bool) {
		d.confirmationLink.Unlink()
		s.schedule.IsConfirmationOverdue = false
		// A purge or a discard resets sentCount.
		if succeeded && !d.member.IsRemoved() && o.sentCount > 0 && !o.hasTimedOut() {
			d.sendToSink(effects)
			return
		}
		d.ReleaseBudget()
		o.endDelivery()
		if succeeded {
			o.ResumeWork()
		}
	})
}

func (d *delivery) sendToSink(effects []*wire.StoredMessage) {
	records, key := d.outbox.sender.records, d.outbox.key
	d.Timeout = SinkTimeout
	var requestTimeout time.Duration
	var workerDeadline int64
	if key.IsSinkRequest() {
		remaining := d.outbox.measureRemainingTime()
		requestTimeout, workerDeadline = max(remaining, time.Millisecond), d.member.Worker.ComputeDeadline(remaining)
		d.Timeout = min(SinkTimeout, requestTimeout)
	}
	d.SetWorker(d.member.Worker, d.outbox.losses.Early)
	d.outbox.sender.engine.dispatcher.StartTask(&d.Task)
	batch := &d.outbox.sender.engine.sinkBatch
	message := batch.Deliveries[0]
	*message = keelsonv1.Delivery{
		Id: d.ID, Sink: key.Destination.Name, Table: records.GetTable().GetName(),
		Type: key.Sender.Type, WorkflowId: key.Sender.ID, ConcurrencyLimit: d.ConcurrencyLimit,
		RequestTimeoutMs: uint64(requestTimeout.Milliseconds()), RequestDeadlineUs: workerDeadline,
		FailureCount: d.outbox.failureCount,
	}
	for _, effect := range effects {
		idempotencyKey := record.FormatIdempotencyKey(records.GetOriginalID(), effect)
		message.Effects = append(message.Effects, &keelsonv1.SinkEffect{
			IdempotencyKey: idempotencyKey, Payload: effect.Payload, Metadata: effect.Metadata,
		})
	}
	d.Worker.SendBatch(batch)
	message.Effects = nil
}

// AbortTask implements dispatch.Owner.
func (d *delivery) AbortTask(reason dispatch.Reason, message string) {
	if reason != dispatch.ReasonWorkerLost {
		d.outbox.losses = dispatch.LossCounts{}
	} else if d.MayHaveEndedWorker() {
		d.outbox.losses = d.outbox.losses.AddLoss(d.GetRunTime())
	}
	if o := d.outbox; reason == dispatch.ReasonTimeout && d.member != nil && !o.key.IsSinkRequest() {
		d.CancelOverdue(o.sender.engine.dispatcher.LoadPool(o.sender.records, o.key.Destination, true))
	} else {
		d.Cancel()
	}
	d.outbox.finishDelivery(0, message)
}

func (d *delivery) handleResult(result *keelsonv1.DeliveryResult) {
	d.RecordAnswer()
	d.Finish()
	if d.outbox.delivery != d {
		if result.CountsAfterCancellation && result.DeliveredCount > 0 && d.member != nil && !d.outbox.key.IsSinkRequest() {
			d.acceptLateSuccess(min(result.DeliveredCount, d.effectCount))
		}
		return
	}
	if d.isAttemptCancelled && !result.CountsAfterCancellation {
		result = &keelsonv1.DeliveryResult{Error: "the attempt is cancelled"}
	}
	if s := d.outbox.sender; result.DeliveredCount > 0 && d.member != nil {
		if retries := s.engine.dispatcher.FindPool(s.records, d.outbox.key.Destination, true); retries != nil {
			retries.EndOverdueWait()
		}
	}
	if d.outbox.losses = (dispatch.LossCounts{}); d.outbox.key.IsSinkRequest() {
		d.outbox.finishAttempt(result)
	} else {
		d.outbox.finishDelivery(result.DeliveredCount, result.Error)
	}
}

// acceptLateSuccess removes the effects that a sink has accepted after the timeout, if they are still the first ones.
// Otherwise a sink whose queue is longer than the timeout would get the same effects for ever.
func (d *delivery) acceptLateSuccess(deliveredCount uint32) {
	s, key := d.outbox.sender, d.outbox.key
	if s.isStopped {
		return
	}
	first, hasFirst := s.records.ReadMessage(s.records.MakeEffectKey(key, d.firstSequence), nil)
	if !s.records.TryReadOutbox(key) || !hasFirst {
		s.jobs.LoadAndRetry(func() { d.acceptLateSuccess(deliveredCount) })
		return
	}
	stored := s.records.GetOutbox(key)
	if first == nil || first.Version != d.firstVersion || stored.Control.Head != d.firstSequence || stored.CountEffects() < uint64(deliveredCount) {
		return
	}
	if current := s.outboxes[key]; current != nil {
		if current.isLoading || current.delivery != nil && current.delivery.Worker == nil {
			return // A completion still refers to it.
		}
		current.unload()
	}
	batch := s.records.BeginBatch()
	stored.Control.LossCount, stored.Control.LateLossCount = 0, 0
	if d.outbox.removeEffects(batch, stored.Control, deliveredCount); stored.CountEffects() == 0 {
		s.deleteOutbox(batch, stored)
	} else {
		s.moveOutbox(batch, stored, 0)
	}
	s.records.Propose(*batch, nil)
}

// HandleDeliveryResult ignores the result of another shard or of an unknown task.
func (e *Engine) HandleDeliveryResult(sender *dispatch.Worker, result *keelsonv1.DeliveryResult) {
	if finished, found := e.dispatcher.FindOwner(sender, result.Id).(*delivery); found {
		finished.handleResult(result)
	}
}

// FinishTransfer handles the result of Transport.SendTransfer. A failed transfer has only response.Error set.
func (e *Engine) FinishTransfer(transferID uint64, response *wire.TransferResponse) {
	switch finished := e.dispatcher.FindOwner(nil, transferID).(type) {
	case *erasureRequest:
		finished.finishRequest(response.Error == "")
	case *delivery:
		finished.outbox.sender.records.EnterCutEpoch(response.CutEpoch)
		finished.handleResult(&keelsonv1.DeliveryResult{DeliveredCount: response.AcceptedCount, Error: response.Error})
	}
}

// waitForOverdueConfirmation reports whether it has suspended the outbox until the primary is confirmed. That bounds the
// memory of the deliveries that have released their budgets.
func (o *outbox) waitForOverdueConfirmation() bool {
	if !o.sender.schedule.IsConfirmationOverdue {
		return false
	}
	o.reservation.Release()
	o.isLoading = true
	o.sender.records.Confirm(func(succeeded bool) {
		if succeeded {
			o.isLoading, o.sender.schedule.IsConfirmationOverdue = false, false
			o.ResumeWork()
		}
	})
	return true
}

func (e *Engine) requestSweep() {
	if !e.isSweeping {
		e.isSweeping = true
		e.runner.DeferWork(dispatch.SweepInterval, e.sweepUnconfirmedDeliveries)
	}
}

func (e *Engine) sweepUnconfirmedDeliveries() {
	e.isSweeping = false
	for pending := range e.unconfirmed.IterateValues() {
		if e.runner.GetTime()-pending.confirmationTime < ConfirmationTimeout {
			e.requestSweep()
			return
		}
		pending.confirmationLink.Unlink()
		pending.outbox.sender.schedule.IsConfirmationOverdue = true
		pending.ReleaseBudget()
	}
}
