package activation

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// After a discard, release 0.2.0 could start an outbox with a head above 0. Its first effects then stay below the head.

// repairOutbox moves such effects, from the last one on, to directly before the head. tryReadOutbox must have succeeded.
func (s *Service) repairOutbox(primary *primaryState, key outboxKey) (isLoaded bool) {
	for stored := s.readOutbox(primary, key); stored.Head > 0; {
		firstKey := bytes.Clone(s.makeEffectKey(primary, key, 0))
		if _, found, isLoaded := primary.TryGet(firstKey, nil); !found {
			return isLoaded
		}
		skipped := keys.Range{Start: firstKey, End: bytes.Clone(s.makeEffectKey(primary, key, stored.Head))}
		stored.Head--
		var batch partition.Batch
		isLoaded = primary.TryScan(partition.Query{Range: skipped, Reverse: true, RowLimit: 1}, func(oldKey, effect []byte) bool {
			batch.Delete(oldKey)
			batch.Put(s.makeEffectKey(primary, key, stored.Head), effect)
			return false
		})
		if !isLoaded {
			return false
		}
		batch.Put(s.makeOutboxKey(primary, key, kindOutbox), s.encodeRecord(stored))
		primary.Propose(batch, nil)
	}
	return true
}
