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
	// A worker answers after about a second with the effects so far, so sinkTimeout is in effect that of one effect.
	sinkTimeout = 30 * time.Second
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
	reservation reservation
	// visitedEntry is the schedule entry that has started the outbox, or nil.
	visitedEntry []byte
	// mayBeRetry is true until deferRetry has checked an outbox from a queueOfAges.
	mayBeRetry bool
	// receiver is nil for a sink.
	receiver *receiver
	// delivery carries the first sentCount effects, to member unless it is a transfer.
	delivery  *task
	member    *poolMember
	sentCount uint32
	// effectLimit bounds the effects of a delivery. It is 0 before the first one.
	effectLimit uint64
	// losses is read from the control record at the start of a delivery, and saved at its end.
	losses lossCounts
	// isLoading is true while the start or the end of a delivery waits for a load or an overdue confirmation.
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
	data, _ := primary.Get(s.makeOutboxKey(primary, key, kindOutbox))
	return decodeOutboxControl(data)
}

func decodeOutboxControl(data []byte) *wire.OutboxControl {
	stored := &wire.OutboxControl{}
	decodeRecord(data, stored)
	if stored.Head >= stored.Tail {
		// An empty outbox has no record. Release 0.2.0 could advance the head of one that had restarted at 0
		// after a discard, although none of its effects had been delivered.
		stored.Head = 0
	}
	return stored
}

// storedOutbox is an outbox with its control record.
type storedOutbox struct {
	key     outboxKey
	control *wire.OutboxControl
	created bool
}

// decodeOutbox takes a kindOutbox record. suffix follows the workflow type.
func decodeOutbox(sender instanceKey, suffix, value []byte) storedOutbox {
	name, rest := splitName(suffix[1:])
	destinationID, _ := splitID(rest)
	key := outboxKey{sender, poolKey{poolKind(suffix[0]), name}, destinationID}
	return storedOutbox{key: key, control: decodeOutboxControl(value)}
}

func makeEffectOutboxKey(workflow *instance, effect *keelsonv1.Effect) outboxKey {
	if effect.Sink != "" {
		return outboxKey{sender: workflow.key, destination: poolKey{poolOfSink, effect.Sink}}
	}
	return outboxKey{workflow.key, poolKey{poolOfTransfers, effect.WorkflowType}, effect.WorkflowId}
}

// storeEffects appends the records of a step's effects to their outboxes. It returns the batch's completion, which starts their
// delivery and then runs done if that is not nil.
func (s *Service) storeEffects(workflow *instance, batch *partition.Batch, records []wire.StoredMessage, effects []*keelsonv1.Effect, done partition.Completion) partition.Completion {
	primary := workflow.primary
	version := workflow.primary.GetNextVersion()
	var outboxes []storedOutbox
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
		s.updatePurgeScans(primary, key, 1)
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
		case s.loadPool(primary, changed.key.destination, false).acceptsNewWork(s.config.Now()) && s.findFullReceiver(primary, changed.key) == nil:
			s.startOutbox(primary, changed.key, nil, nil)
		default:
			s.scheduleEntry(primary, changed.key.destination, makeOutboxEntry(primary, changed.key, changed.control.WakeTime))
		}
	}
}

// startOutbox takes nil for source and visitedEntry if the outbox is new.
func (s *Service) startOutbox(primary *primaryState, key outboxKey, source *queue, visitedEntry []byte) {
	if primary.outboxes[key] != nil || primary.isPaused {
		return
	}
	started := &outbox{primary: primary, key: key, visitedEntry: visitedEntry}
	started.pool = s.loadPool(primary, key.destination, source != nil && source.kind == queueOfRetries)
	started.mayBeRetry = source != nil && source.kind == queueOfAges && source.receiver == nil
	started.pool.referenceCount++
	if key.destination.kind == poolOfTransfers {
		started.receiver = s.acquireReceiver(primary, key.getReceiverKey())
	}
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
	s.releaseReservation(&target.reservation)
	target.waitLink.unlinkEntry()
	target.primaryLink.unlinkEntry()
	delete(target.primary.outboxes, target.key)
	s.releaseSlot(target.pool, &target.slot)
	s.releasePool(target.pool)
	if target.receiver != nil {
		s.releaseReceiver(target.primary, target.receiver)
	}
}
