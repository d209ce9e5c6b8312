package replica

import (
	"bytes"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A restore logs its base as extents, which the primary has encoded and each replica stores as they are. Such an entry
// means a range deletion and puts. It holds none of the partition's own records, and the primary serves no request, so
// no service reads its rows while it is unapplied.

// ProposeExtent is Propose for an encoded wire.Chunk that has a range and an extent. The table must be restoring.
func (p *Primary) ProposeExtent(payload []byte, done partition.Completion) {
	p.completions = append(p.completions, indexedCompletion{p.appendEntry(wire.EntryKind_ENTRY_KIND_EXTENT, payload), done})
}

// decodeExtentEntry shares a payload that the entryPool does not reuse. A copy would hold the shard for milliseconds.
func decodeExtentEntry(entry *wire.Entry) (keys.Range, []byte) {
	chunk, payload := &wire.Chunk{}, entry.Payload
	if len(payload) <= MaxCopiedPayloadBytes {
		payload = bytes.Clone(payload)
	}
	if err := chunk.UnmarshalVTUnsafe(payload); err != nil {
		panic(fmt.Errorf("decode extent entry %d: %w", entry.Index, err))
	}
	return keys.Range{Start: bytes.Clone(chunk.StartKey), End: bytes.Clone(chunk.EndKey)}, chunk.Extent
}

// ConvertExtentEntry returns the mutations of an extent entry.
func ConvertExtentEntry(entry *wire.Entry) (batch partition.Batch) {
	keyRange, extent := decodeExtentEntry(entry)
	batch.DeleteRange(keyRange.Start, keyRange.End)
	return append(batch, run.DecodePortable(extent)...)
}

// installExtentEntry applies an entry. It returns false if a copy or a repair needs the mutations instead.
func (r *replica) installExtentEntry(entry *wire.Entry) bool {
	if r.copy != nil || len(r.damage.ranges) > 0 {
		return false
	}
	keyRange, extent := decodeExtentEntry(entry)
	r.progress.AppliedIndex++
	r.progress.Restoring = true
	r.host.config.Store.InstallExtent(r.partition, keyRange, extent, r.getSavedProgress())
	if r.primary != nil {
		r.primary.handleApplied(entry)
	}
	return true
}
