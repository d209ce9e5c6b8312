package replica

import (
	"fmt"
	"math"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A damaged range holds arbitrary rows. The replica keeps its log and its vote and applies entries as usual, but no row
// of that range reaches a client, a proposal, a chunk or a digest. Its rows stay until repair.go replaces them, or an
// entry deletes the range.

// DamageReport is the state of one replica's damage.
type DamageReport struct {
	Partition id.Partition
	TableName string
	// Lost is the part of Damaged that all other voters have reported as damaged too.
	Damaged, Lost keys.RangeSet
	// IsRebuilding is true while the replica copies all its data, because the store has lost its progress.
	IsRebuilding bool
	// IsPending is false in the last report, when the repair is durable or the data is no longer needed.
	IsPending bool
}

// damageState is the damage of a replica.
type damageState struct {
	ranges keys.RangeSet
	// isReported is true from the damage until a checkpoint has made its repair durable.
	isReported bool
	// isRebuilding is DamageReport.IsRebuilding.
	isRebuilding bool
	// needsSave is true if the store's progress record is arbitrary or may lack a range.
	needsSave bool
	// lost is the part of ranges that all other voters have lost too, as of the fetcher's latest pass.
	lost keys.RangeSet
	// The latest scrub entry, whose range a divergence condemns.
	scrubIndex id.Index
	scrubRange keys.Range
}

// hostDamage is a Host's position in its partition.DamageLog.
type hostDamage struct {
	// sequence is the latest damage that the replicas know. savedSequence is the latest that was in their progress at
	// BeginCheckpoint.
	sequence, savedSequence uint64
}

// undamagedLog is the partition.DamageLog of a store that never loses data.
type undamagedLog struct{ store partition.Store }

func (undamagedLog) GetDamage(uint64) (keys.RangeSet, uint64) { return nil, 0 }
func (undamagedLog) AcknowledgeDamage(uint64, bool)           {}

func (l undamagedLog) SaveProgress(partitionID id.Partition, progress *wire.Progress) {
	l.store.Apply(partitionID, nil, progress)
}

// PollDamage passes the store's new damage to the replicas. It does not write to the store, so it invalidates no result
// of a read.
func (h *Host) PollDamage() {
	ranges, sequence := h.config.DamageLog.GetDamage(h.damage.sequence)
	if sequence == h.damage.sequence {
		return
	}
	h.damage.sequence = sequence
	h.needsCheckpoint = true
	h.restoreTombstonesBefore(math.MaxUint64)
	for _, r := range h.listReplicas() {
		r.handleStoreDamage(ranges)
	}
}

// takeStartupDamage is PollDamage for Recover, which passes the ranges to the replicas itself.
func (h *Host) takeStartupDamage() (lost keys.RangeSet) {
	lost, h.damage.sequence = h.config.DamageLog.GetDamage(0)
	h.needsCheckpoint = h.damage.sequence > 0
	return lost
}

func (r *replica) handleStoreDamage(ranges keys.RangeSet) {
	_, hasOverlap := ranges.FindOverlap(r.keyRange)
	if hasOverlap || ranges.Contains(keys.MakeProgressKey(r.partition)) {
		r.damage.needsSave = true
	}
	if hasOverlap && !r.isTombstone {
		r.addDamage(ranges...)
	}
}

// addDamage ignores the keys that a copy has yet to replace.
func (r *replica) addDamage(ranges ...keys.Range) {
	present := r.keyRange
	if len(r.progress.CopyCursor) > 0 {
		present.End = r.progress.CopyCursor
	}
	damaged := r.damage.ranges
	for _, keyRange := range ranges {
		damaged = damaged.Add(keyRange.Intersect(present))
	}
	if len(damaged) == 0 {
		return
	}
	r.damage.ranges = damaged
	r.damage.isReported = true
	r.damage.needsSave = true
	r.checkpoint.isUndamaged = false
	r.host.needsCheckpoint = true
	r.startFetcher()
	r.reportDamage()
}

// removeDamage precedes the write that replaces keyRange and saves the progress.
func (r *replica) removeDamage(keyRange keys.Range) {
	r.damage.ranges = r.damage.ranges.Remove(keyRange)
	r.damage.lost = r.damage.lost.Remove(keyRange)
	if len(r.damage.ranges) == 0 {
		if len(r.progress.CopyCursor) == 0 {
			r.stopFetcher()
		}
		r.host.needsCheckpoint = true
	}
}

// forgetDamage belongs to replaceLog, after which a copy or a deletion replaces all data.
func (r *replica) forgetDamage() {
	wasReported := r.damage.isReported || r.damage.isRebuilding
	// Until the new log is durable, a crash restores the old replica, which needs its damage.
	r.damage = damageState{needsSave: r.damage.needsSave}
	if wasReported {
		r.host.needsCheckpoint = true
		r.reportDamage()
	}
}

func (r *replica) reportDamage() {
	report := DamageReport{
		Partition: r.partition, TableName: r.log.GetBase().Configuration.GetTable().GetName(), Damaged: r.damage.ranges, IsRebuilding: r.damage.isRebuilding,
	}
	report.IsPending = r.damage.isReported || r.damage.isRebuilding
	report.Lost = r.damage.lost
	r.host.environment.ReportDamage(report)
}

// findDamage returns the first damaged part of keyRange. A read is valid if this finds nothing after it.
func (r *replica) findDamage(keyRange keys.Range) (damaged keys.Range, found bool) {
	r.host.PollDamage()
	return r.damage.ranges.FindOverlap(keyRange)
}

// checkIntact returns the answer to a request that needs a damaged key of [start, end), or nil. A nil end means the
// single key start. It does not poll, so its answer is the same throughout an event: each load polls before its rows are used.
func (r *replica) checkIntact(start, end []byte) *partition.LoadError {
	if len(r.damage.ranges) == 0 {
		return nil
	}
	keyRange := keys.Range{Start: start, End: end}
	if end == nil {
		keyRange = keys.MakeKeyRange(start)
	}
	if _, isDamaged := r.damage.ranges.FindOverlap(keyRange); !isDamaged {
		return nil
	}
	table := r.getConfiguration().GetTable().GetName()
	index := r.partition.GetIndex()
	if _, isLost := r.damage.lost.FindOverlap(keyRange); isLost {
		return &partition.LoadError{Code: wire.Code_CODE_DATA_LOSS, Message: fmt.Sprintf(
			"the request needs a key range of partition %s/%d that is damaged on every replica; `keelson partition discard-lost %d --table %s` gives that range up",
			table, index, index, table)}
	}
	return &partition.LoadError{Code: wire.Code_CODE_UNAVAILABLE, Message: fmt.Sprintf(
		"the request needs a key range that is damaged on the primary of partition %s/%d, which is fetching it from another replica", table, index)}
}

// IsDamaged reports whether the primary has a damaged range.
func (p *Primary) IsDamaged() bool { return len(p.replica.damage.ranges) > 0 }

// CheckIntact returns the answer to a request that needs key, if key is damaged, and otherwise nil.
func (p *Primary) CheckIntact(key []byte) *partition.LoadError {
	return p.replica.checkIntact(key, nil)
}

// getSavedProgress returns the progress in the form that the store saves.
func (r *replica) getSavedProgress() *wire.Progress {
	if len(r.damage.ranges) == 0 {
		return &r.progress
	}
	saved := &wire.Progress{}
	if err := saved.UnmarshalVT(mustMarshal(&r.progress)); err != nil {
		panic(err)
	}
	saved.DamagedRanges = wire.EncodeKeyRanges(r.damage.ranges)
	saved.ActualCopyCursor = saved.CopyCursor
	saved.CopyCursor = r.damage.ranges[0].Start
	return saved
}

// restoreDamage reverses getSavedProgress.
func (r *replica) restoreDamage(saved *wire.Progress) {
	if len(saved.DamagedRanges) > 0 {
		r.progress.CopyCursor = saved.ActualCopyCursor
		r.addDamage(wire.DecodeKeyRanges(saved.DamagedRanges)...)
	}
}

// startRebuild continues without the store's data, whose applied index is unknown or precedes the log. The replica keeps
// its log, so it keeps its vote.
func (r *replica) startRebuild() {
	r.progress = wire.Progress{CopyEpoch: r.copyEpoch, AppliedIndex: r.log.GetBase().Index}
	r.damage = damageState{needsSave: true}
	// The stable index may have counted this replica's data, and a lagging voter that replaces it needs the log.
	r.stable = r.log.GetBaseIndex()
	r.stopFetcher()
	if r.log.GetBaseIndex() == 1 {
		// The log holds the whole history.
		r.host.config.Store.ReplaceRange(r.partition, r.keyRange, nil, &r.progress)
		return
	}
	r.progress.CopyCursor = r.keyRange.Start
	r.damage.isRebuilding = true
	r.host.statistics.CopiesStarted++
	r.reportDamage()
}

// saveDamage belongs to BeginCheckpoint.
func (h *Host) saveDamage() {
	isComplete := true
	for _, r := range h.listReplicas() {
		r.checkpoint.isUndamaged = len(r.damage.ranges) == 0
		switch {
		case !r.damage.needsSave:
		case r.resetEnd > h.durable:
			// The store must not get ahead of the WAL.
			isComplete = false
		case r.isTombstone:
			r.damage.needsSave = false
			h.config.Store.Drop(r.partition, r.keyRange)
		default:
			r.damage.needsSave = false
			h.config.DamageLog.SaveProgress(r.partition, r.getSavedProgress())
		}
	}
	if isComplete {
		h.damage.savedSequence = h.damage.sequence
	} else {
		h.needsCheckpoint = true
	}
}

// acknowledgeDamage belongs to FinishCheckpoint.
func (h *Host) acknowledgeDamage() {
	isRepaired := true
	for _, r := range h.listReplicas() {
		if r.damage.isReported && r.checkpoint.isUndamaged || r.damage.isRebuilding && r.copy == nil {
			r.damage.isReported = !r.checkpoint.isUndamaged
			r.damage.isRebuilding = r.damage.isRebuilding && r.copy != nil
			r.reportDamage()
			r.announceDamage()
		}
		isRepaired = isRepaired && !r.damage.isReported && r.copy == nil
	}
	h.config.DamageLog.AcknowledgeDamage(h.damage.savedSequence, isRepaired)
}

// announceDamage tells the primary, and through it the manager, whether this replica is damaged. An idle primary would
// not ask.
func (r *replica) announceDamage() {
	if r.primary != nil {
		r.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, r.promised)
		return
	}
	r.isProbed = true
	r.markDirty()
	if r.matched == 0 {
		r.requestCommit()
	}
}

// handleDivergence condemns the range of the scrub entry at index. Release 0.1.0 sends no index.
func (r *replica) handleDivergence(index id.Index) {
	if r.damage.scrubIndex == 0 || index != 0 && index != r.damage.scrubIndex {
		return
	}
	r.damage.scrubIndex = 0
	r.host.environment.HandleDivergence(r.partition)
	r.addDamage(r.damage.scrubRange)
}

// applyToDamage precedes the application of batch to a damaged replica.
func (r *replica) applyToDamage(batch partition.Batch) {
	r.fetcher.recordMutations(batch)
	var deleted keys.RangeSet
	for mutation := range batch.IterateMutations() {
		if mutation.Operation == partition.OperationDeleteRange {
			deleted = deleted.Add(keys.Range{Start: mutation.Key, End: mutation.Value})
		}
	}
	cleared := r.damage.ranges.Intersect(deleted)
	for _, keyRange := range cleared {
		r.removeDamage(keyRange)
		r.reportDamage()
	}
}
