package record

import (
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// OutboxKey identifies the ordered effects of one workflow for one sink or one other workflow.
type OutboxKey struct {
	Sender Key
	// Destination names the sink, or the type of the receiving workflow.
	Destination PoolKey
	// DestinationID is empty for a sink, except in the outbox of a request.
	DestinationID string
}

// MakeEffectOutboxKey returns the outbox that stores effect, which is no request to a sink.
func MakeEffectOutboxKey(sender Key, effect *keelsonv1.Effect) OutboxKey {
	if effect.Sink != "" {
		return OutboxKey{Sender: sender, Destination: PoolKey{PoolOfSink, effect.Sink}}
	}
	return OutboxKey{sender, PoolKey{PoolOfTransfers, effect.WorkflowType}, effect.WorkflowId}
}

// Outbox is an outbox with its control record. That of an empty outbox has a tail of 0.
type Outbox struct {
	Key     OutboxKey
	Control *wire.OutboxControl
}

// CountEffects returns the number of undelivered effects.
func (o Outbox) CountEffects() uint64 { return o.Control.Tail - o.Control.Head }

// MakeOutboxKey takes KindOutbox or KindEffect. The key is valid as that of MakeKey.
func (p *Partition) MakeOutboxKey(key OutboxKey, kind keys.Kind) []byte {
	prefix := append(p.MakeKey(key.Sender, kind), byte(key.Destination.Kind))
	return AppendID(AppendName(prefix, key.Destination.Name), key.DestinationID)
}

// MakeEffectKey returns a key that is valid as that of MakeKey.
func (p *Partition) MakeEffectKey(key OutboxKey, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(p.MakeOutboxKey(key, KindEffect), sequence)
}

// MakeOutboxEntry returns the outbox's entry in the schedule.
func (p *Partition) MakeOutboxEntry(stored Outbox) []byte {
	key := stored.Key
	rest := string(AppendName(nil, key.Sender.Type)) + key.DestinationID
	return p.makeEntry(key.Destination, id.Time(stored.Control.WakeTime), key.Sender.ID, rest)
}

// TryReadOutbox names the row of GetOutbox.
func (p *Partition) TryReadOutbox(key OutboxKey) (isLoaded bool) {
	return p.TryReadRow(p.MakeOutboxKey(key, KindOutbox), nil)
}

// GetOutbox reads the control record, whose row must be loaded.
func (p *Partition) GetOutbox(key OutboxKey) Outbox {
	data, _ := p.Get(p.MakeOutboxKey(key, KindOutbox))
	return Outbox{key, decodeOutboxControl(data)}
}

// PutOutbox is the inverse of GetOutbox.
func (p *Partition) PutOutbox(batch *partition.Batch, stored Outbox) {
	batch.Put(p.MakeOutboxKey(stored.Key, KindOutbox), p.EncodeRecord(stored.Control))
}

func decodeOutboxControl(data []byte) *wire.OutboxControl {
	stored := &wire.OutboxControl{}
	DecodeRecord(data, stored)
	if stored.Head >= stored.Tail {
		// An empty outbox has no record. Release 0.2.0 could advance the head of one that had restarted at 0
		// after a discard, although none of its effects had been delivered.
		stored.Head = 0
	}
	return stored
}

// DecodeOutbox takes a KindOutbox record. suffix follows the workflow type.
func DecodeOutbox(sender Key, suffix, value []byte) Outbox {
	name, rest := SplitName(suffix[1:])
	destinationID, _ := SplitID(rest)
	return Outbox{OutboxKey{sender, PoolKey{PoolKind(suffix[0]), name}, destinationID}, decodeOutboxControl(value)}
}

// Bounds on one OutboxPage.
const (
	OutboxPageRows  = 1024
	outboxPageBytes = 512 << 10
)

// OutboxPage holds consecutive outboxes of one workflow ID. A workflow has an outbox for each receiver, without a limit. A
// command reads each page in an event of its own, because the completion of a load keeps that load's rows in memory.
type OutboxPage struct {
	Outboxes []Outbox
	// NextKey is nil after the last page.
	NextKey []byte
}

// CountEffects returns the number of undelivered effects.
func (p OutboxPage) CountEffects() (count uint64) {
	for _, stored := range p.Outboxes {
		count += stored.CountEffects()
	}
	return count
}

// ReadOutboxPage starts at startKey, or at the first outbox if that is nil. If sender.Type is empty, it reads all types.
func (p *Partition) ReadOutboxPage(sender Key, startKey []byte) (page OutboxPage, isLoaded bool) {
	prefix := p.MakeIDPrefix(sender.ID, KindOutbox)
	if sender.Type != "" {
		prefix = AppendName(prefix, sender.Type)
	}
	query := partition.Query{Range: MakePrefixRange(prefix), RowLimit: OutboxPageRows, ByteLimit: outboxPageBytes}
	if startKey != nil {
		query.Start = startKey
	}
	byteCount := 0
	isLoaded = p.TryScan(query, func(key, value []byte) bool {
		workflowType, suffix := SplitName(key[keys.MeasurePrefix(key):])
		page.Outboxes = append(page.Outboxes, DecodeOutbox(Key{workflowType, sender.ID}, suffix, value))
		if byteCount += len(key) + len(value); len(page.Outboxes) == OutboxPageRows || byteCount >= outboxPageBytes {
			page.NextKey = keys.MakeSuccessor(key)
		}
		return page.NextKey == nil
	})
	return page, isLoaded
}
