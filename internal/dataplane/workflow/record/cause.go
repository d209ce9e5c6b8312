package record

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

const CauseBytes = 16

// digest is a SHA-256 over a sequence of fields. Each field has a length prefix, so that no two sequences are equal.
type digest struct {
	hash   hash.Hash
	buffer [sha256.Size]byte
}

// beginDigest resets the codec's digest. domain separates the derivations.
func (c *Codec) beginDigest(domain string) *digest {
	if c.digest.hash == nil {
		c.digest.hash = sha256.New()
	}
	c.digest.hash.Reset()
	return c.digest.addStrings(domain)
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

func (d *digest) computeSum() [CauseBytes]byte { return [CauseBytes]byte(d.hash.Sum(d.buffer[:0])) }

func (d *digest) encodeSum() []byte {
	sum := d.computeSum()
	return sum[:]
}

// DrawCause returns a random cause.
func (c *Codec) DrawCause() []byte {
	cause := make([]byte, CauseBytes)
	if _, err := io.ReadFull(c.entropy, cause); err != nil {
		panic(fmt.Errorf("draw a cause: %w", err))
	}
	return cause
}

// FindMessageCause returns the cause of timer if it has a name, and otherwise that of the first inbox message.
// storedCause and storedTime are from its record.
func (w *Workflow) FindMessageCause(timer Timer, storedCause []byte, storedTime id.Time) []byte {
	switch {
	case storedCause != nil:
		return storedCause
	case timer.Name != "":
		return w.Partition.beginLegacyDigest("legacy timer", w.Key).addStrings(timer.Name).addNumber(uint64(timer.Time)).encodeSum()
	default:
		sequence := w.Control.InboxBase + w.Control.InboxHead
		return w.Partition.beginLegacyDigest("legacy message", w.Key).addNumber(sequence).addNumber(uint64(storedTime)).encodeSum()
	}
}

// beginLegacyDigest starts the cause of a record of format 1, which has none.
func (p *Partition) beginLegacyDigest(domain string, workflow Key) *digest {
	return p.beginDigest(domain).addNumber(uint64(p.GetOriginalID().GetTable())).addStrings(workflow.Type, workflow.ID)
}

// FindTransferCause returns the cause that the receiver stores with a message of another workflow.
func (p *Partition) FindTransferCause(sender Key, message *wire.StoredMessage) []byte {
	if message.Cause != nil {
		return message.Cause
	}
	// An outbox record has no time. Its content tells it from another one that reuses its version after a rollback.
	return p.beginLegacyDigest("legacy transfer", sender).addNumber(message.Version).addNumber(uint64(message.EffectIndex)).
		addStrings(message.Method).addBytes(message.Payload).encodeSum()
}

// DeriveTimerCause returns the cause of a timer that a step sets.
func (w *Workflow) DeriveTimerCause(stepCause []byte, change *keelsonv1.TimerChange) []byte {
	return w.Partition.beginDigest("timer").addBytes(stepCause).addStrings(w.Key.Type, w.Key.ID, change.Method, change.Name).
		addNumber(uint64(change.DueTime)).encodeSum()
}

// occurrenceCounter counts the equal effects of one step. It is nil if the step has only one effect.
type occurrenceCounter map[[CauseBytes]byte]uint64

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

// MakeEffectRecords returns the outbox records of a step's effects.
// isDrawn means that stepCause is random and not stored with a message or a timer.
func (w *Workflow) MakeEffectRecords(stepCause []byte, isDrawn bool, effects []*keelsonv1.Effect) []wire.StoredMessage {
	var occurrences occurrenceCounter
	if len(effects) > 1 {
		occurrences = make(occurrenceCounter, len(effects))
	}
	records := make([]wire.StoredMessage, len(effects))
	key := w.Key
	version := w.Partition.GetNextVersion()
	for index, effect := range effects {
		stored := &records[index]
		*stored = wire.StoredMessage{
			Method: effect.Method, Payload: effect.Payload, DelayMs: effect.DelayMs, Version: version, EffectIndex: uint32(index),
		}
		if effect.Sink == "" {
			stored.ConfigurationNumber = uint64(w.Partition.GetNumber())
			stored.HasUniqueCause = isDrawn
		}
		switch {
		case effect.BusinessKey != "":
			d := w.Partition.beginDigest("business key").addStrings(key.Type, key.ID, effect.Sink, effect.BusinessKey)
			if scope := w.Partition.GetTable().GetSettings().GetBusinessKeyScope(); scope != "" {
				d.addStrings(scope)
			}
			stored.IdempotencyKey = d.encodeSum()
		case effect.Sink != "":
			stored.IdempotencyKey = occurrences.finishDigest(
				w.Partition.beginDigest("effect").addBytes(stepCause).addStrings(key.Type, key.ID, effect.Sink).addBytes(effect.Payload))
		default:
			stored.Cause = occurrences.finishDigest(
				w.Partition.beginDigest("message").addBytes(stepCause).addStrings(effect.WorkflowType, effect.WorkflowId, effect.Method).addNumber(effect.DelayMs))
		}
	}
	return records
}

// FormatIdempotencyKey returns the key that a sink receives. Only format 1 contains hyphens.
func FormatIdempotencyKey(partitionID id.Partition, effect *wire.StoredMessage) string {
	if effect.IdempotencyKey == nil {
		return fmt.Sprintf("%016x-%x-%x", uint64(partitionID), effect.Version, effect.EffectIndex)
	}
	return hex.EncodeToString(effect.IdempotencyKey)
}
