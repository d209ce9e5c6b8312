package activation

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (o *outbox) endDelivery() {
	if o.member != nil {
		o.member.addLoad(-1)
	}
	o.delivery = nil
	o.member = nil
}

// deliverOutbox sends the leading committed effects. If there are none, releaseEffects calls it again.
func (s *Service) deliverOutbox(source *outbox) {
	if source.delivery != nil || source.waitLink.owner != nil || source.isLoading {
		return
	}
	primary := source.primary
	key := source.key
	if source.mayBeRetry && s.deferRetry(source) || s.awaitOverdueConfirmation(source) || !s.reserveDelivery(source) {
		return
	}
	chosen := source.reservation.budget.member
	effects, size, isLoaded := s.readCommittedEffects(source)
	if !isLoaded {
		s.suspendOutbox(source, func() { s.deliverOutbox(source) })
		return
	}
	if len(effects) == 0 {
		s.releaseReservation(&source.reservation)
		s.skipDiscardedEffect(source)
		return
	}
	source.delivery = &task{outbox: source, timeout: TransferTimeout}
	s.chargeTask(source.delivery, &source.reservation, size)
	source.sentCount = uint32(len(effects))
	if chosen == nil {
		s.startTask(source.delivery)
		s.config.Output.SendTransfer(source.delivery.id, primary.GetTable(), &wire.TransferRequest{
			Type: key.destination.name, Id: key.destinationID, SenderType: key.sender.workflowType, SenderId: key.sender.workflowID, Messages: effects,
			TableId: uint64(primary.GetID().GetTable()), CutEpoch: primary.cutMark.Epoch, NextVersion: primary.GetNextVersion(),
		})
		return
	}
	source.member = chosen
	chosen.addLoad(1)
	s.confirmDelivery(source, effects)
}

// sendDelivery sends the effects of source.delivery to source.member.
func (s *Service) sendDelivery(source *outbox, effects []*wire.StoredMessage) {
	primary, key, receiver := source.primary, source.key, source.member.worker
	source.delivery.worker = receiver
	source.delivery.timeout = sinkTimeout
	source.delivery.setConcurrencyLimit(receiver, source.losses.early)
	s.startTask(source.delivery)
	delivery := &keelsonv1.Delivery{
		Id: source.delivery.id, Sink: key.destination.name, Table: primary.GetTable().GetName(),
		Type: key.sender.workflowType, WorkflowId: key.sender.workflowID, ConcurrencyLimit: source.delivery.concurrencyLimit,
	}
	for _, effect := range effects {
		idempotencyKey := formatIdempotencyKey(primary.getOriginalID(), effect)
		delivery.Effects = append(delivery.Effects, &keelsonv1.SinkEffect{IdempotencyKey: idempotencyKey, Payload: effect.Payload})
	}
	s.sendToWorker(receiver, &keelsonv1.NodeBatch{Deliveries: []*keelsonv1.Delivery{delivery}})
}

// reserveDelivery chooses a worker for a sink, and is reserveBudget.
func (s *Service) reserveDelivery(source *outbox) bool {
	target := source.reservation.budget
	switch {
	case source.pool.lacksWorker():
		s.releaseReservation(&source.reservation)
		source.pool.waiters.pushEntry(&source.waitLink, source)
		s.reportWaiting(source.pool)
		return false
	case source.pool.key.kind == poolOfTransfers:
		target = &source.pool.transfers
	case target == nil || target.member.removed:
		target = &source.pool.chooseMember(source.key.sender.workflowID, requirement{}).messages
	}
	return s.reserveBudget(&source.reservation, target, &source.waitLink, source)
}

// suspendOutbox starts no delivery until the primary's misses are loaded, and then runs retry.
func (s *Service) suspendOutbox(source *outbox, retry func()) {
	source.isLoading = true
	s.loadWithReservation(source.primary, &source.reservation, func() {
		source.isLoading = false
		retry()
	})
}

func (s *Service) readCommittedEffects(source *outbox) (effects []*wire.StoredMessage, size int, isLoaded bool) {
	if !s.tryReadOutbox(source.primary, source.key) || source.effectLimit == 0 && !s.repairOutbox(source.primary, source.key) {
		return nil, 0, false
	}
	stored := s.readOutbox(source.primary, source.key)
	source.losses = lossCounts{int(stored.LossCount), int(stored.LateLossCount)}
	if source.effectLimit == 0 {
		source.effectLimit = maxDeliveryEffects
		if stored.FailureCount > 0 {
			source.effectLimit = 1 // The size of the delivery may have caused the failure.
		}
	}
	isLoaded = true
	for sequence := stored.Head; sequence < min(stored.Tail, stored.Head+source.effectLimit) && size < maxDeliveryBytes; sequence++ {
		effect, hasEffect := readMessage(source.primary, s.makeEffectKey(source.primary, source.key, sequence), nil)
		if !hasEffect {
			isLoaded = false
			continue
		}
		if effect == nil || effect.Version > source.primary.committedVersion {
			break
		}
		effects = append(effects, effect)
		size += effect.SizeVT()
	}
	return effects, size, isLoaded
}

// FinishTransfer handles the result of Output.SendTransfer. A failed transfer has only response.Error set.
func (s *Service) FinishTransfer(transferID uint64, response *wire.TransferResponse) {
	transfer := s.tasks[transferID]
	if transfer != nil && transfer.finishErasure != nil {
		transfer.finishErasure(response.Error == "")
		return
	}
	if transfer != nil && transfer.outbox != nil && transfer.outbox.delivery == transfer {
		enterCutEpoch(transfer.outbox.primary, response.CutEpoch)
	}
	s.finishDelivery(nil, transferID, response.AcceptedCount, response.Error)
}

func (s *Service) finishDelivery(sender *worker, taskID uint64, deliveredCount uint32, failure string) {
	finished := s.tasks[taskID]
	if finished == nil || finished.worker != sender || finished.outbox == nil {
		return
	}
	s.forgetTask(finished)
	if finished.outbox.delivery == finished {
		finished.outbox.losses = lossCounts{}
		s.finishOutboxDelivery(finished.outbox, deliveredCount, failure)
	}
}

// finishOutboxDelivery ends the delivery: it removes the delivered effects, and continues with the rest or starts a backoff.
func (s *Service) finishOutboxDelivery(source *outbox, deliveredCount uint32, failure string) {
	source.endDelivery()
	if !s.tryReadOutbox(source.primary, source.key) {
		s.suspendOutbox(source, func() { s.finishOutboxDelivery(source, deliveredCount, failure) })
		return
	}
	primary := source.primary
	key := source.key
	batch := s.beginBatch()
	stored := s.readOutbox(primary, key)
	if deliveredCount == 0 && s.delayRetryOnFullDisk(source, stored) {
		return
	}
	stored.LossCount, stored.LateLossCount = uint32(source.losses.early), uint32(source.losses.late)
	deliveredCount = min(deliveredCount, source.sentCount)
	if deliveredCount > 0 {
		s.eraseEffects(primary, batch, key, stored.Head, min(stored.Head+uint64(deliveredCount), stored.ErasureTail))
		for range deliveredCount {
			batch.Delete(s.makeEffectKey(primary, key, stored.Head))
			stored.Head++
		}
		s.stats.DeliveredEffects += uint64(deliveredCount)
		s.addEffectCount(primary, batch, -int64(deliveredCount))
		s.updatePurgeScans(primary, key, -int64(deliveredCount))
		stored.FailureCount = 0
		stored.LastError = ""
		if retries := s.pools[poolID{source.pool.table, key.destination, true}]; retries != nil {
			retries.failureCount = 0
		}
		if source.receiver != nil {
			source.receiver.clearFailures()
		}
		source.effectLimit = min(2*source.effectLimit, maxDeliveryEffects)
	}
	failed := deliveredCount < source.sentCount && (deliveredCount == 0 || failure != "")
	// A sender that never runs out of messages must not keep the others from the receiver.
	mustYield := source.receiver != nil && source.receiver.queue != nil
	switch {
	case stored.Head == stored.Tail:
		batch.Delete(s.makeOutboxKey(primary, key, kindOutbox))
		batch.Delete(makeOutboxEntry(primary, key, stored.WakeTime))
	case failed:
		s.stats.FailedDeliveries++
		stored.FailureCount++
		stored.LastError = truncateError(failure)
		retries := s.loadPool(primary, key.destination, true)
		stored.PoolFailed = retries.failureCount >= maxPoolFailures
		s.moveOutbox(primary, batch, storedOutbox{key: key, control: stored}, s.computeOutboxBackoff(source, stored.FailureCount))
		s.countFailure(source, retries)
	case mustYield:
		s.moveOutbox(primary, batch, storedOutbox{key: key, control: stored}, 0)
	default:
		batch.Put(s.makeOutboxKey(primary, key, kindOutbox), s.encodeRecord(stored))
	}
	proposeBatch(primary, batch, nil)
	if failed || mustYield || stored.Head == stored.Tail {
		s.unloadOutbox(source)
	} else {
		s.deliverOutbox(source)
	}
}

// moveOutbox saves the control record with its schedule entry due after delay.
func (s *Service) moveOutbox(primary *primaryState, batch *partition.Batch, moved storedOutbox, delay time.Duration) {
	batch.Delete(makeOutboxEntry(primary, moved.key, moved.control.WakeTime))
	moved.control.WakeTime = int64(primary.GetAge() + convertDuration(delay))
	entry := makeOutboxEntry(primary, moved.key, moved.control.WakeTime)
	batch.Put(entry)
	batch.Put(s.makeOutboxKey(primary, moved.key, kindOutbox), s.encodeRecord(moved.control))
	if moved.control.FailureCount > 0 {
		s.rewindQueue(primary, moved.key.destination, queueOfRetries, entry)
	} else {
		s.scheduleEntry(primary, moved.key.destination, entry)
	}
	if isOutboxStuck(moved.control) {
		s.markStuck(primary, batch, StuckEffects, entry)
	}
}
