package activation

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// Bounds on one delivery or transfer.
	maxDeliveryEffects = 64
	maxDeliveryBytes   = 1 << 20
	sinkTimeout        = 30 * time.Second
	// TransferTimeout is the time after which a transfer without a result is retried.
	TransferTimeout  = 5 * time.Second
	maxEffectBackoff = 10 * time.Second
)

// outboxKey identifies the ordered effects of one workflow for one sink or one other workflow.
type outboxKey struct {
	sender instanceKey
	// destination names the sink, or the type of the receiving workflow.
	destination poolKey
	// destinationID is empty for a sink.
	destinationID string
}

// outbox is in memory, and holds a slot of its pool, from the start of a delivery until it is empty or has failed.
type outbox struct {
	primary     *primaryState
	key         outboxKey
	pool        *pool
	primaryLink link[*outbox]
	waitLink    link[waiter]
	slot        link[*primaryState]
	// delivery carries the first sentCount effects, to member unless it is a transfer.
	delivery  *task
	member    *poolMember
	sentCount uint32
	// isLoading is true while the start or the end of a delivery waits for a load.
	isLoading bool
}

func (o *outbox) resumeWork(s *Service) { s.deliverOutbox(o) }

func (s *Service) makeOutboxKey(primary *primaryState, key outboxKey, kind keys.Kind) []byte {
	prefix := append(s.makeKey(primary, key.sender, kind), byte(key.destination.kind))
	return appendID(appendName(prefix, key.destination.name), key.destinationID)
}

func (s *Service) makeEffectKey(primary *primaryState, key outboxKey, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(s.makeOutboxKey(primary, key, kindEffect), sequence)
}

func makeOutboxEntry(primary *primaryState, key outboxKey, wakeTime int64) []byte {
	rest := string(appendName(nil, key.sender.workflowType)) + key.destinationID
	return makeEntry(primary, key.destination, id.Time(wakeTime), key.sender.workflowID, rest)
}

// readOutbox returns the control record. That of an empty outbox has a tail of 0.
func (s *Service) readOutbox(primary *primaryState, key outboxKey) *wire.OutboxControl {
	stored := &wire.OutboxControl{}
	data, _ := primary.Get(s.makeOutboxKey(primary, key, kindOutbox))
	decodeRecord(data, stored)
	return stored
}

// storedOutbox is an outbox with its control record.
type storedOutbox struct {
	key     outboxKey
	control *wire.OutboxControl
	created bool
}

func (s *Service) listOutboxes(workflow *instance) (outboxes []storedOutbox, isLoaded bool) {
	isLoaded = s.scanRecords(workflow, kindOutbox, "", nil, func(suffix, value []byte) bool {
		outboxes = append(outboxes, decodeOutbox(workflow.key, suffix, value))
		return true
	})
	return outboxes, isLoaded
}

// decodeOutbox takes a kindOutbox record. suffix follows the workflow type.
func decodeOutbox(sender instanceKey, suffix, value []byte) storedOutbox {
	name, rest := splitName(suffix[1:])
	destinationID, _ := splitID(rest)
	decoded := storedOutbox{key: outboxKey{sender, poolKey{poolKind(suffix[0]), name}, destinationID}, control: &wire.OutboxControl{}}
	decodeRecord(value, decoded.control)
	return decoded
}

func makeEffectOutboxKey(workflow *instance, effect *keelsonv1.Effect) outboxKey {
	if effect.Sink != "" {
		return outboxKey{sender: workflow.key, destination: poolKey{poolOfSink, effect.Sink}}
	}
	return outboxKey{workflow.key, poolKey{poolOfTransfers, effect.WorkflowType}, effect.WorkflowId}
}

// storeEffects appends a step's effects to their outboxes. It returns the batch's completion, which starts their
// delivery and then runs done if that is not nil.
func (s *Service) storeEffects(workflow *instance, batch *partition.Batch, cause []byte, effects []*keelsonv1.Effect, done partition.Completion) partition.Completion {
	primary := workflow.primary
	version := workflow.primary.GetNextVersion()
	var outboxes []storedOutbox
	records := s.makeEffectRecords(workflow, cause, effects)
	for effectIndex, effect := range effects {
		key := makeEffectOutboxKey(workflow, effect)
		index := slices.IndexFunc(outboxes, func(candidate storedOutbox) bool { return candidate.key == key })
		if index < 0 {
			stored := s.readOutbox(primary, key)
			index = len(outboxes)
			outboxes = append(outboxes, storedOutbox{key, stored, stored.Tail == 0})
		}
		batch.Put(s.makeEffectKey(primary, key, outboxes[index].control.Tail), s.encodeRecord(&records[effectIndex]))
		outboxes[index].control.Tail++
	}
	for _, changed := range outboxes {
		if changed.created {
			changed.control.WakeTime = int64(primary.GetAge())
			batch.Put(makeOutboxEntry(primary, changed.key, changed.control.WakeTime))
		}
		batch.Put(s.makeOutboxKey(primary, changed.key, kindOutbox), s.encodeRecord(changed.control))
	}
	s.addEffectCount(primary, batch, int64(len(effects)))
	return func(succeeded bool) {
		if done != nil {
			done(succeeded)
		}
		if succeeded {
			primary.committedVersion = version
			s.releaseEffects(primary, outboxes)
		}
	}
}

func (s *Service) addEffectCount(primary *primaryState, batch *partition.Batch, delta int64) {
	// The counter is too low after the operator has discarded it.
	delta = max(delta, -int64(primary.effectCount))
	primary.effectCount += uint64(delta)
	s.stats.UndeliveredEffects += uint64(delta)
	writeCounter(primary, batch, kindEffectCount, primary.effectCount)
}

// releaseEffects starts the delivery of effects that have committed.
func (s *Service) releaseEffects(primary *primaryState, outboxes []storedOutbox) {
	for _, changed := range outboxes {
		switch loaded := primary.outboxes[changed.key]; {
		case loaded != nil:
			s.deliverOutbox(loaded)
		case !changed.created:
			// The outbox is in the schedule.
		case s.loadPool(primary, changed.key.destination).acceptsNewWork(s.config.Now()):
			s.startOutbox(primary, changed.key)
		default:
			s.scheduleEntry(primary, changed.key.destination, makeOutboxEntry(primary, changed.key, changed.control.WakeTime))
		}
	}
}

func (s *Service) startOutbox(primary *primaryState, key outboxKey) {
	if primary.outboxes[key] != nil {
		return
	}
	started := &outbox{primary: primary, key: key, pool: s.loadPool(primary, key.destination)}
	started.pool.referenceCount++
	started.pool.slots.pushEntry(&started.slot, primary)
	if primary.outboxes == nil {
		primary.outboxes = map[outboxKey]*outbox{}
	}
	primary.outboxes[key] = started
	primary.outboxList.pushEntry(&started.primaryLink, started)
	s.deliverOutbox(started)
}

func (s *Service) unloadOutbox(target *outbox) {
	if target.delivery != nil {
		s.cancelTask(target.delivery)
		target.endDelivery()
	}
	target.waitLink.unlinkEntry()
	target.primaryLink.unlinkEntry()
	delete(target.primary.outboxes, target.key)
	s.releaseSlot(target.pool, &target.slot)
	s.releasePool(target.pool)
}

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
	chosen := source.pool.chooseMember(key.sender.workflowID, "")
	if source.pool.lacksWorker() {
		source.pool.waiters.pushEntry(&source.waitLink, source)
		s.reportWaiting(source.pool)
		return
	}
	if chosen != nil && !chosen.worker.hasCapacity() {
		chosen.worker.waiters.pushEntry(&source.waitLink, source)
		return
	}
	effects, size, isLoaded := s.readCommittedEffects(source)
	if !isLoaded {
		s.suspendOutbox(source, func() { s.deliverOutbox(source) })
		return
	}
	if len(effects) == 0 {
		s.skipDiscardedEffect(source)
		return
	}
	source.delivery = &task{outbox: source, timeout: TransferTimeout}
	source.sentCount = uint32(len(effects))
	if chosen == nil {
		s.startTask(source.delivery)
		s.config.Output.SendTransfer(source.delivery.id, primary.GetTable(), &wire.TransferRequest{
			Type: key.destination.name, Id: key.destinationID, SenderType: key.sender.workflowType, SenderId: key.sender.workflowID, Messages: effects,
			TableId: uint64(primary.GetID().GetTable()),
		})
		return
	}
	source.member = chosen
	source.delivery.worker = chosen.worker
	source.delivery.size = size
	source.delivery.timeout = sinkTimeout
	chosen.addLoad(1)
	s.startTask(source.delivery)
	delivery := &keelsonv1.Delivery{
		Id: source.delivery.id, Sink: key.destination.name, Table: primary.GetTable().GetName(),
		Type: key.sender.workflowType, WorkflowId: key.sender.workflowID,
	}
	for _, effect := range effects {
		idempotencyKey := formatIdempotencyKey(primary.GetID(), effect)
		delivery.Effects = append(delivery.Effects, &keelsonv1.SinkEffect{IdempotencyKey: idempotencyKey, Payload: effect.Payload})
	}
	s.sendToWorker(chosen.worker, &keelsonv1.NodeBatch{Deliveries: []*keelsonv1.Delivery{delivery}})
}

// suspendOutbox starts no delivery until the primary's misses are loaded, and then runs retry.
func (s *Service) suspendOutbox(source *outbox, retry func()) {
	source.isLoading = true
	s.loadAndRetry(source.primary, func() {
		source.isLoading = false
		retry()
	})
}

func (s *Service) readCommittedEffects(source *outbox) (effects []*wire.StoredMessage, size int, isLoaded bool) {
	if !s.requireOutbox(source.primary, source.key) {
		return nil, 0, false
	}
	stored := s.readOutbox(source.primary, source.key)
	isLoaded = true
	for sequence := stored.Head; sequence < min(stored.Tail, stored.Head+maxDeliveryEffects) && size < maxDeliveryBytes; sequence++ {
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
	s.finishDelivery(nil, transferID, response.AcceptedCount, response.Error)
}

func (s *Service) finishDelivery(sender *worker, taskID uint64, deliveredCount uint32, failure string) {
	finished := s.tasks[taskID]
	if finished == nil || finished.worker != sender || finished.outbox == nil {
		return
	}
	s.forgetTask(finished)
	if finished.outbox.delivery == finished {
		s.finishOutboxDelivery(finished.outbox, deliveredCount, failure)
	}
}

// finishOutboxDelivery ends the delivery: it removes the delivered effects, and continues with the rest or starts a backoff.
func (s *Service) finishOutboxDelivery(source *outbox, deliveredCount uint32, failure string) {
	source.endDelivery()
	if !s.requireOutbox(source.primary, source.key) {
		s.suspendOutbox(source, func() { s.finishOutboxDelivery(source, deliveredCount, failure) })
		return
	}
	primary := source.primary
	key := source.key
	batch := s.beginBatch()
	stored := s.readOutbox(primary, key)
	deliveredCount = min(deliveredCount, source.sentCount)
	if deliveredCount > 0 {
		for range deliveredCount {
			batch.Delete(s.makeEffectKey(primary, key, stored.Head))
			stored.Head++
		}
		s.stats.DeliveredEffects += uint64(deliveredCount)
		s.addEffectCount(primary, batch, -int64(deliveredCount))
		stored.FailureCount = 0
		stored.LastError = ""
		source.pool.failureCount = 0
	}
	failed := deliveredCount < source.sentCount
	switch {
	case stored.Head == stored.Tail:
		batch.Delete(s.makeOutboxKey(primary, key, kindOutbox))
		batch.Delete(makeOutboxEntry(primary, key, stored.WakeTime))
	case failed:
		s.stats.FailedDeliveries++
		stored.FailureCount++
		stored.LastError = truncateError(failure)
		s.moveOutbox(primary, batch, storedOutbox{key: key, control: stored}, computeBackoff(stored.FailureCount, maxEffectBackoff))
		source.pool.failureCount++
		if source.pool.failureCount >= maxPoolFailures {
			source.pool.pausedUntil = s.config.Now() + poolPause
		}
	default:
		batch.Put(s.makeOutboxKey(primary, key, kindOutbox), s.encodeRecord(stored))
	}
	proposeBatch(primary, batch, nil)
	if failed || stored.Head == stored.Tail {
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
	s.scheduleEntry(primary, moved.key.destination, entry)
}
