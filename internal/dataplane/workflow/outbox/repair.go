package outbox

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

// After a discard, release 0.2.0 could start an outbox with a head above 0. Its first effects then stay below the head.
//
// An effect can also outlive its outbox: a discard can delete the control record alone, and an earlier release can have
// drained such an outbox. The partition's count of effects then exceeds the sum of its outboxes. Each primary compares the
// two, and after a difference scans the partition and corrects the count. The child of a split starts with the
// count of its parent, and lowers that without a search. If it has too many outboxes for one event, it adds them up in a scan.

const (
	// maxAuditedOutboxes bounds the outboxes that one event adds up. With more, the comparison waits for auditRetryDelay.
	maxAuditedOutboxes = 256
	auditRetryDelay    = time.Minute
)

// repairHead moves the effects below the head, from the last one on, to directly before it. The outbox's row must be
// loaded.
func (s *Sender) repairHead(key record.OutboxKey) (isLoaded bool) {
	records := s.records
	for stored := records.GetOutbox(key); stored.Control.Head > 0; {
		firstKey := bytes.Clone(records.MakeEffectKey(key, 0))
		if _, found, isLoaded := records.TryGet(firstKey, nil); !found {
			return isLoaded
		}
		skipped := keys.Range{Start: firstKey, End: bytes.Clone(records.MakeEffectKey(key, stored.Control.Head))}
		stored.Control.Head--
		var batch partition.Batch
		isLoaded = records.TryScan(partition.Query{Range: skipped, Reverse: true, RowLimit: 1}, func(oldKey, effect []byte) bool {
			batch.Delete(oldKey)
			batch.Put(records.MakeEffectKey(key, stored.Control.Head), effect)
			return false
		})
		if !isLoaded {
			return false
		}
		records.PutOutbox(&batch, stored)
		records.Propose(batch, nil)
	}
	return true
}

// adoptEffects extends an outbox over the effects from its tail on, or creates it for them. No miss may be pending.
func (s *Sender) adoptEffects(key record.OutboxKey) (isLoaded bool) {
	records := s.records
	if !records.TryReadOutbox(key) {
		return false
	}
	stored := records.GetOutbox(key)
	query := partition.Query{RowLimit: 1}
	query.Start = bytes.Clone(records.MakeEffectKey(key, stored.Control.Tail))
	query.End = bytes.Clone(records.MakeEffectKey(key, math.MaxUint64))
	var sequences []uint64
	for _, query.Reverse = range [...]bool{false, true} {
		isLoaded = records.TryScan(query, func(effectKey, _ []byte) bool {
			sequences = append(sequences, binary.BigEndian.Uint64(effectKey[len(effectKey)-8:]))
			return false
		})
		if !isLoaded || sequences == nil {
			return isLoaded
		}
	}
	adopted, previousCount := changedOutbox{stored, stored.Control.Tail == 0}, stored.CountEffects()
	if adopted.isNew {
		stored.Control.Head = sequences[0]
	}
	stored.Control.Tail = sequences[1] + 1
	var batch partition.Batch
	s.putChangedOutbox(&batch, adopted)
	s.updateScans(key, int64(stored.CountEffects()-previousCount))
	records.Propose(batch, func(succeeded bool) {
		if succeeded {
			s.releaseEffects(adopted)
		}
	})
	return true
}

// audit finds the effects that are in no outbox.
type audit struct {
	sender             *Sender
	comparison, search *job.Scan
	// searchCursor is the start of the next slice of search. isSearched is true once that has ended.
	searchCursor []byte
	isSearched   bool
	// While recount runs, recountSum follows the number of effects in the outboxes below recountCursor.
	recount       *job.Scan
	recountCursor []byte
	recountSum    int64
}

func newAudit(sender *Sender) *audit {
	a := &audit{sender: sender}
	a.comparison = sender.jobs.NewScan(job.NoSpace, a.compareCounts)
	a.search = sender.jobs.NewScan(job.WriteSpace, a.searchEffects)
	a.recount = sender.jobs.NewScan(job.WriteSpace, a.recountEffects)
	return a
}

// AuditEffects follows the start of the primary, and each discard.
func (s *Sender) AuditEffects() {
	s.audit.isSearched = false
	s.audit.comparison.StartNow()
}

// compareCounts starts a search if effects are in no outbox, or corrects the count after one.
func (a *audit) compareCounts() job.Result {
	records := a.sender.records
	if effectCount, isLoaded := records.ReadCounter(record.KindEffectCount); !isLoaded {
		return job.Load()
	} else if effectCount == 0 {
		return job.Finish()
	}
	sum, isComplete, isLoaded := a.sumOutboxes()
	switch counters := &records.Counters; {
	case !records.TryReadCounters() || !isLoaded:
		return job.Load()
	case !isComplete && counters.EffectExcess == record.ExcessOfSplit:
		a.resetRecount()
		a.recount.Start()
	case !isComplete || !job.WriteSpace.IsAvailable(records):
		return job.Repeat(auditRetryDelay)
	case sum >= counters.EffectCount && counters.EffectExcess == record.ExcessUnexplained:
	case sum >= counters.EffectCount || a.isSearched || counters.EffectExcess == record.ExcessOfSplit:
		a.lowerCount(sum)
	default:
		a.searchCursor = records.GetScanStart()
		a.search.Start()
	}
	return job.Finish()
}

func (a *audit) lowerCount(sum uint64) {
	records := a.sender.records
	var batch partition.Batch
	records.Counters.EffectCount, records.Counters.EffectExcess = min(sum, records.Counters.EffectCount), record.ExcessUnexplained
	records.SaveEffectCount(&batch)
	records.Propose(batch, nil)
}

func (a *audit) resetRecount() { a.recountCursor, a.recountSum = a.sender.records.GetScanStart(), 0 }

// recountEffects removes the effects of the sibling from the count.
func (a *audit) recountEffects() job.Result {
	records := a.sender.records
	if records.Counters.EffectExcess == record.ExcessOfSplit {
		rows, next, isLoaded := records.ReadRows(a.recountCursor, record.KindOutbox)
		if !isLoaded {
			return job.Load()
		}
		for _, row := range rows {
			stored := record.DecodeOutbox(row.Workflow, row.Suffix, row.Value)
			a.recountSum += int64(stored.CountEffects())
		}
		if a.recountCursor = next; next != nil {
			return job.Continue(0)
		}
		a.lowerCount(uint64(max(a.recountSum, 0)))
	}
	return job.Finish().Then(a.comparison.Start)
}

// updateRecount follows a change of the number of effects in an outbox.
func (a *audit) updateRecount(key record.OutboxKey, delta int64) {
	if a.recount.IsRunning() && bytes.Compare(a.sender.records.MakeOutboxKey(key, record.KindOutbox), a.recountCursor) < 0 {
		a.recountSum += delta
	}
}

// subtractPurgedEffects follows the deletion of all outboxes of partitionKey, which had effectCount effects.
func (a *audit) subtractPurgedEffects(partitionKey string, effectCount uint64) {
	switch prefix := a.sender.records.MakeIDPrefix(partitionKey, record.KindOutbox); {
	case !a.recount.IsRunning():
	case bytes.HasPrefix(a.recountCursor, prefix):
		a.resetRecount()
	case bytes.Compare(prefix, a.recountCursor) < 0:
		a.recountSum -= int64(effectCount)
	}
}

// sumOutboxes returns the number of effects in the outboxes that the schedule names. isComplete is false if those are too
// many, or the schedule may lack some.
func (a *audit) sumOutboxes() (sum uint64, isComplete, isLoaded bool) {
	records := a.sender.records
	_, isReindexing, hasCursor := records.TryGet(records.MakeSchedulePrefix(record.MarkerOfRepair), nil)
	isListed := map[record.OutboxKey]bool{}
	var outboxKeys []record.OutboxKey
	entryCount := 0
	query := partition.Query{Range: records.MakeOutboxEntryRange(), RowLimit: maxAuditedOutboxes + 1}
	isLoaded = records.TryScan(query, func(entry, _ []byte) bool {
		if key := record.DecodeEntry(entry).GetOutboxKey(); !isListed[key] {
			isListed[key], outboxKeys = true, append(outboxKeys, key)
		}
		entryCount++
		return entryCount <= maxAuditedOutboxes
	}) && hasCursor
	if !isLoaded || isReindexing || entryCount > maxAuditedOutboxes {
		return 0, false, isLoaded
	}
	for _, key := range outboxKeys {
		if records.TryReadOutbox(key) {
			sum += records.GetOutbox(key).CountEffects()
		} else {
			isLoaded = false
		}
	}
	return sum, true, isLoaded
}

func (a *audit) searchEffects() job.Result {
	rows, next, isLoaded := a.sender.records.ReadRows(a.searchCursor, record.KindEffect)
	for _, row := range rows {
		isLoaded = isLoaded && a.sender.adoptEffects(record.DecodeOutbox(row.Workflow, row.Suffix, nil).Key)
	}
	if !isLoaded {
		return job.Load()
	}
	if a.searchCursor = next; next != nil {
		return job.Continue(0)
	}
	a.isSearched = true
	return job.Finish().Then(a.comparison.Start)
}
