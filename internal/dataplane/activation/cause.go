package activation

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"io"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Every step has a cause, from which it derives the idempotency keys of its effects and the causes of its timers and
// messages. A call, a Send and a resident step get a random one. A step that runs again after a rollback therefore
// repeats its keys, and no other step can produce them. Log positions, which a rollback reuses, are no input.
//
// The derivations are part of the storage format: a changed one would bill a stored timer under a second key.

const causeBytes = 16

// digest is a SHA-256 over a sequence of fields. Each field has a length prefix, so that no two sequences are equal.
type digest struct {
	hash   hash.Hash
	buffer [sha256.Size]byte
}

// beginDigest resets the service's digest. domain separates the derivations.
func (s *Service) beginDigest(domain string) *digest {
	if s.digest.hash == nil {
		s.digest.hash = sha256.New()
	}
	s.digest.hash.Reset()
	return s.digest.addStrings(domain)
}

func (d *digest) addNumber(value uint64) *digest {
	d.hash.Write(binary.BigEndian.AppendUint64(d.buffer[:0], value))
	return d
}

func (d *digest) addBytes(field []byte) *digest {
	d.addNumber(uint64(len(field))).hash.Write(field)
	return d
}

func (d *digest) addStrings(fields ...string) *digest {
	for _, field := range fields {
		d.addBytes(append(d.buffer[8:8], field...))
	}
	return d
}

func (d *digest) computeSum() [causeBytes]byte { return [causeBytes]byte(d.hash.Sum(d.buffer[:0])) }

func (d *digest) encodeSum() []byte {
	sum := d.computeSum()
	return sum[:]
}

func (s *Service) drawRandomCause() []byte {
	cause := make([]byte, causeBytes)
	if _, err := io.ReadFull(s.config.Entropy, cause); err != nil {
		panic(fmt.Errorf("draw a cause: %w", err))
	}
	return cause
}

// findStepCause returns the cause of a step that is about to commit, or nil if result needs none.
func (s *Service) findStepCause(step *task, result *keelsonv1.TaskResult) []byte {
	workflow := step.instance
	switch {
	case len(result.Effects)+len(result.Timers) == 0:
		return nil
	case step.call != nil:
		return s.drawRandomCause()
	default:
		return s.findMessageCause(workflow, step.timer, step.cause, step.messageTime)
	}
}

// findMessageCause returns the cause of timer if it has a name, and otherwise that of the first inbox message.
// storedCause and storedTime are from its record.
func (s *Service) findMessageCause(workflow *instance, timer dueTimer, storedCause []byte, storedTime id.Time) []byte {
	switch {
	case storedCause != nil:
		return storedCause
	case timer.name != "":
		return s.deriveLegacyTimerCause(workflow, timer)
	default:
		sequence := workflow.control.inboxBase + workflow.control.inboxHead
		return s.beginLegacyDigest("legacy message", workflow.primary, workflow.key).addNumber(sequence).addNumber(uint64(storedTime)).encodeSum()
	}
}

// beginLegacyDigest starts the cause of a record that was stored at cluster version 1, without one.
func (s *Service) beginLegacyDigest(domain string, primary *primaryState, workflow instanceKey) *digest {
	return s.beginDigest(domain).addNumber(uint64(primary.getOriginalID().GetTable())).addStrings(workflow.workflowType, workflow.workflowID)
}

func (s *Service) deriveLegacyTimerCause(workflow *instance, timer dueTimer) []byte {
	return s.beginLegacyDigest("legacy timer", workflow.primary, workflow.key).addStrings(timer.name).addNumber(uint64(timer.time)).encodeSum()
}

// findTransferCause returns the cause that the receiver stores with a message of another workflow.
func (s *Service) findTransferCause(primary *primaryState, sender instanceKey, message *wire.StoredMessage) []byte {
	if message.Cause != nil {
		return message.Cause
	}
	// An outbox record has no time. Its content tells it from another one that reuses its version after a rollback.
	return s.beginLegacyDigest("legacy transfer", primary, sender).addNumber(message.Version).addNumber(uint64(message.EffectIndex)).
		addStrings(message.Method).addBytes(message.Payload).encodeSum()
}

func (s *Service) deriveTimerCause(stepCause []byte, workflow instanceKey, change *keelsonv1.TimerChange) []byte {
	return s.beginDigest("timer").addBytes(stepCause).addStrings(workflow.workflowType, workflow.workflowID, change.Method, change.Name).
		addNumber(uint64(change.DueTime)).encodeSum()
}

// occurrenceCounter counts the equal effects of one step. It is nil if the step has only one effect.
type occurrenceCounter map[[causeBytes]byte]uint64

// finishDigest adds the number of earlier equal digests to d, and returns its sum.
func (c occurrenceCounter) finishDigest(d *digest) []byte {
	if c == nil {
		return d.addNumber(0).encodeSum()
	}
	content := d.computeSum()
	occurrence := c[content]
	c[content]++
	return d.addNumber(occurrence).encodeSum()
}

// makeEffectRecords returns the outbox records of a step's effects.
// isDrawn means that stepCause is random and not stored with a message or a timer.
func (s *Service) makeEffectRecords(workflow *instance, stepCause []byte, isDrawn bool, effects []*keelsonv1.Effect) []wire.StoredMessage {
	var occurrences occurrenceCounter
	if len(effects) > 1 {
		occurrences = make(occurrenceCounter, len(effects))
	}
	records := make([]wire.StoredMessage, len(effects))
	key := workflow.key
	version := workflow.primary.GetNextVersion()
	for index, effect := range effects {
		stored := &records[index]
		*stored = wire.StoredMessage{Method: effect.Method, Payload: effect.Payload, DelayMs: effect.DelayMs, Version: version, EffectIndex: uint32(index)}
		if effect.Sink == "" {
			stored.ConfigurationNumber = uint64(workflow.primary.GetNumber())
			stored.HasUniqueCause = isDrawn
		}
		switch {
		case effect.BusinessKey != "":
			d := s.beginDigest("business key").addStrings(key.workflowType, key.workflowID, effect.Sink, effect.BusinessKey)
			if scope := workflow.primary.GetTable().GetSettings().GetBusinessKeyScope(); scope != "" {
				d.addStrings(scope)
			}
			stored.IdempotencyKey = d.encodeSum()
		case effect.Sink != "":
			stored.IdempotencyKey = occurrences.finishDigest(
				s.beginDigest("effect").addBytes(stepCause).addStrings(key.workflowType, key.workflowID, effect.Sink).addBytes(effect.Payload))
		default:
			stored.Cause = occurrences.finishDigest(
				s.beginDigest("message").addBytes(stepCause).addStrings(effect.WorkflowType, effect.WorkflowId, effect.Method).addNumber(effect.DelayMs))
		}
	}
	return records
}

// formatIdempotencyKey returns the key that a sink receives. Only the format of cluster version 1 contains hyphens.
func formatIdempotencyKey(partitionID id.Partition, effect *wire.StoredMessage) string {
	if effect.IdempotencyKey == nil {
		return fmt.Sprintf("%016x-%x-%x", uint64(partitionID), effect.Version, effect.EffectIndex)
	}
	return hex.EncodeToString(effect.IdempotencyKey)
}
