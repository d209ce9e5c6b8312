package activation

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// An effect can outlive its outbox: a discard can delete the control record alone, and an earlier release can have drained
// an outbox that 0.2.0 had corrupted (see outbox_repair.go). The partition's count of effects then exceeds the sum of its
// outboxes. Each primary compares the two, and after a difference scans the partition and corrects the count.

const (
	// maxAuditedOutboxes bounds the outboxes that one event adds up. With more, the comparison waits for auditRetryDelay.
	maxAuditedOutboxes = 256
	auditRetryDelay    = time.Minute
)

// auditEffectCount starts a search if effects are in no outbox, or corrects the count if isSearched is set.
func (s *Service) auditEffectCount(primary *primaryState, isSearched bool) {
	retry := func() { s.auditEffectCount(primary, isSearched) }
	if effectCount, isLoaded := readCounter(primary, kindEffectCount); !isLoaded {
		s.loadAndRetry(primary, retry)
		return
	} else if effectCount == 0 {
		return
	}
	sum, isComplete, isLoaded := s.sumOutboxes(primary)
	code, _ := primary.CheckCapacity()
	switch {
	case !s.tryReadCounters(primary) || !isLoaded:
		s.loadAndRetry(primary, retry)
	case !isComplete || code != wire.Code_CODE_OK:
		s.waitForAge(primary, primary.GetAge()+convertDuration(auditRetryDelay), retry)
	case sum >= primary.effectCount:
	case isSearched:
		var batch partition.Batch
		s.addEffectCount(primary, &batch, -int64(primary.effectCount-sum))
		primary.Propose(batch, nil)
	default:
		primary.isSearchingEffects = true
		s.deferWork(primary, 0, func() { s.searchEffects(primary, keys.MakeOwnRecordRange(primary.GetRange()).End) })
	}
}

// sumOutboxes returns the number of effects in the outboxes that the schedule names. isComplete is false if those are too
// many, or the schedule may lack some.
func (s *Service) sumOutboxes(primary *primaryState) (sum uint64, isComplete, isLoaded bool) {
	_, isReindexing, hasCursor := primary.TryGet(makeReindexKey(primary), nil)
	outboxKeys := map[outboxKey]bool{}
	var orderedKeys []outboxKey
	entryCount := 0
	query := partition.Query{Range: makeStuckRange(primary, StuckEffects), RowLimit: maxAuditedOutboxes + 1}
	isLoaded = primary.TryScan(query, func(entry, _ []byte) bool {
		suffix := entry[keys.MeasurePrefix(entry):]
		name, subject := splitName(suffix[1:])
		if key := decodeOutboxSubject(poolKey{poolKind(suffix[0]), name}, subject[dueTimeBytes:]); !outboxKeys[key] {
			outboxKeys[key], orderedKeys = true, append(orderedKeys, key)
		}
		entryCount++
		return entryCount <= maxAuditedOutboxes
	}) && hasCursor
	if !isLoaded || isReindexing || entryCount > maxAuditedOutboxes {
		return 0, false, isLoaded
	}
	for _, key := range orderedKeys {
		if !s.tryReadOutbox(primary, key) {
			isLoaded = false
			continue
		}
		stored := s.readOutbox(primary, key)
		sum += stored.Tail - stored.Head
	}
	return sum, true, isLoaded
}

// searchEffects continues the scan at the key start, which is nil after the last slice.
func (s *Service) searchEffects(primary *primaryState, start []byte) {
	if start == nil {
		primary.isSearchingEffects = false
		s.auditEffectCount(primary, true)
		return
	}
	retry := func() { s.searchEffects(primary, start) }
	if code, _ := primary.CheckCapacity(); code != wire.Code_CODE_OK {
		s.deferWork(primary, sweepInterval, retry)
		return
	}
	rows, next, isLoaded := readWorkflowRows(primary, start, kindEffect)
	for _, row := range rows {
		isLoaded = isLoaded && s.adoptEffects(primary, decodeOutbox(row.workflow, row.suffix, nil).key)
	}
	if !isLoaded {
		s.loadAndRetry(primary, retry)
		return
	}
	s.deferWork(primary, 0, func() { s.searchEffects(primary, next) })
}

// adoptEffects extends an outbox over the effects from its tail on, or creates it for them. No miss may be pending.
func (s *Service) adoptEffects(primary *primaryState, key outboxKey) (isLoaded bool) {
	if !s.tryReadOutbox(primary, key) {
		return false
	}
	stored := s.readOutbox(primary, key)
	beyondTail := keys.Range{Start: bytes.Clone(s.makeEffectKey(primary, key, stored.Tail)), End: bytes.Clone(s.makeEffectKey(primary, key, math.MaxUint64))}
	var sequences []uint64
	for _, isReverse := range [...]bool{false, true} {
		isLoaded = primary.TryScan(partition.Query{Range: beyondTail, Reverse: isReverse, RowLimit: 1}, func(effectKey, _ []byte) bool {
			sequences = append(sequences, binary.BigEndian.Uint64(effectKey[len(effectKey)-8:]))
			return false
		})
		if !isLoaded || sequences == nil {
			return isLoaded
		}
	}
	var batch partition.Batch
	adopted, previousCount := storedOutbox{key, stored, stored.Tail == 0}, stored.Tail-stored.Head
	if adopted.created {
		stored.Head, stored.WakeTime = sequences[0], int64(primary.GetAge())
		batch.Put(makeOutboxEntry(primary, key, stored.WakeTime))
	}
	stored.Tail = sequences[1] + 1
	batch.Put(s.makeOutboxKey(primary, key, kindOutbox), s.encodeRecord(stored))
	s.updatePurgeScans(primary, key, int64(stored.Tail-stored.Head-previousCount))
	primary.Propose(batch, func(succeeded bool) {
		if succeeded {
			s.releaseEffects(primary, []storedOutbox{adopted})
		}
	})
	return true
}
