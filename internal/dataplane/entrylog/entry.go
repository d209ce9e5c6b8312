package entrylog

import (
	"bytes"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file alone interprets the kinds of entries. A new kind needs a case in Decode and a field in Content.

// OverheadBytes approximates the size of an entry apart from its payload.
const OverheadBytes = 32

// MeasureEntry returns the approximate size of entry.
func MeasureEntry(entry *wire.Entry) uint64 { return uint64(len(entry.Payload) + OverheadBytes) }

// Content is the meaning of an entry. At most one field is set.
type Content struct {
	// Batch shares the payload of a write.
	Batch  partition.Batch
	Extent *Extent
	// ExpiryBounds extends the partition.Horizon.
	ExpiryBounds partition.Horizon
	Hold         *wire.LogHold
	Scrub        *wire.ScrubRange
	// StartsTerm is true for a ConfigChange entry. DecodeConfiguration returns its payload.
	StartsTerm bool
}

// Extent replaces the rows of a key range by those of a portable extent. A restore logs its base in that form.
type Extent struct {
	Range keys.Range
	Data  []byte
}

// Decode fails for an unknown kind: to skip or guess it would make replicas diverge. It checks no mutation or row.
func Decode(entry *wire.Entry) (content Content, err error) {
	switch entry.Kind {
	case wire.EntryKind_ENTRY_KIND_WRITE:
		content.Batch = entry.Payload
	case wire.EntryKind_ENTRY_KIND_EXTENT:
		content.Extent, err = decodeExtent(entry.Payload)
	case wire.EntryKind_ENTRY_KIND_EXPIRY:
		if err = partition.ValidateExpiryEntry(entry.Payload); err == nil {
			content.ExpiryBounds = entry.Payload
		}
	case wire.EntryKind_ENTRY_KIND_HOLD:
		content.Hold = &wire.LogHold{}
		err = content.Hold.UnmarshalVT(entry.Payload)
	case wire.EntryKind_ENTRY_KIND_SCRUB:
		content.Scrub = &wire.ScrubRange{}
		err = content.Scrub.UnmarshalVT(entry.Payload)
	case wire.EntryKind_ENTRY_KIND_CONFIG_CHANGE:
		content.StartsTerm = true
	case wire.EntryKind_ENTRY_KIND_CONFIG_FINAL, wire.EntryKind_ENTRY_KIND_SPLIT:
	default:
		err = fmt.Errorf("unknown kind %d of the entry at index %d", entry.Kind, entry.Index)
	}
	return content, err
}

// decodeExtent shares a payload that the Cache does not reuse. A copy would hold the shard for milliseconds.
func decodeExtent(payload []byte) (*Extent, error) {
	if len(payload) <= MaxCopiedPayloadBytes {
		payload = bytes.Clone(payload)
	}
	chunk := &wire.Chunk{}
	err := chunk.UnmarshalVTUnsafe(payload)
	return &Extent{keys.Range{Start: bytes.Clone(chunk.StartKey), End: bytes.Clone(chunk.EndKey)}, chunk.Extent}, err
}

// MustDecode is Decode for an entry that has passed Validate, or that this process has created.
func MustDecode(entry *wire.Entry) Content {
	content, err := Decode(entry)
	if err != nil {
		panic(fmt.Errorf("decode entry %d: %w", entry.Index, err))
	}
	return content
}

// Validate refuses an entry that this release cannot apply.
func Validate(entry *wire.Entry) error {
	if batch := GetBatch(entry); batch != nil {
		return batch.ValidateMutations()
	}
	_, err := Decode(entry)
	return err
}

// DecodeVerified is Validate and Decode, and also verifies the rows of an extent, which takes too long for a shard.
func DecodeVerified(entry *wire.Entry) (Content, error) {
	content, err := Decode(entry)
	switch {
	case err != nil:
		return content, err
	case content.Extent != nil:
		return content, run.VerifyPortable(content.Extent.Data, keys.MakeFullRange())
	default:
		return content, content.Batch.ValidateMutations()
	}
}

// ListMutations returns the mutations of a write, or the range deletion and the puts that an extent stands for.
func (c *Content) ListMutations() (batch partition.Batch) {
	if c.Extent == nil {
		return c.Batch
	}
	batch.DeleteRange(c.Extent.Range.Start, c.Extent.Range.End)
	return append(batch, run.DecodePortable(c.Extent.Data)...)
}

// GetBatch is Content.Batch for the request path.
func GetBatch(entry *wire.Entry) partition.Batch {
	if entry.Kind != wire.EntryKind_ENTRY_KIND_WRITE {
		return nil
	}
	return entry.Payload
}

// ChangesRows reports whether Content.ListMutations has a result for entry.
func ChangesRows(entry *wire.Entry) bool {
	return len(GetBatch(entry)) > 0 || entry.Kind == wire.EntryKind_ENTRY_KIND_EXTENT
}

// IsConfiguration reports whether entry is a ConfigChange, a ConfigFinal or a SPLIT entry.
func IsConfiguration(entry *wire.Entry) bool {
	return entry.Kind == wire.EntryKind_ENTRY_KIND_CONFIG_CHANGE || entry.Kind == wire.EntryKind_ENTRY_KIND_CONFIG_FINAL ||
		entry.Kind == wire.EntryKind_ENTRY_KIND_SPLIT
}

// DecodeConfiguration returns nil unless entry is a valid configuration entry.
func DecodeConfiguration(entry *wire.Entry) *wire.Configuration {
	if !IsConfiguration(entry) {
		return nil
	}
	configuration := &wire.Configuration{}
	if err := configuration.UnmarshalVT(entry.Payload); err != nil {
		return nil
	}
	return configuration
}
