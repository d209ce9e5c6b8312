package transfer

import (
	"fmt"
	"slices"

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

// Damage is the set of a replica's damaged key ranges.
type Damage struct {
	data   *Data
	ranges keys.RangeSet
	// lost is the part of ranges that all other voters have lost too, as of the fetcher's latest pass.
	lost keys.RangeSet
	// unreadable is the part of ranges whose rows are right whenever the store can read all of them.
	unreadable keys.RangeSet
	// isReported is true from the damage until a checkpoint has made its repair durable.
	isReported bool
	// isRebuilding is DamageReport.IsRebuilding.
	isRebuilding bool
	// needsSave is true if the store's progress record is arbitrary or may lack a range.
	needsSave bool
	// isIntactSinceCheckpoint is true if no range has been damaged at or after Host.BeginCheckpoint.
	isIntactSinceCheckpoint bool
}

// GetRanges returns the damaged ranges.
func (d *Damage) GetRanges() keys.RangeSet { return d.ranges }

// IsReported is true from the damage until a checkpoint has made its repair durable.
func (d *Damage) IsReported() bool { return d.isReported }

// NeedsSave reports whether the next checkpoint must rewrite the progress record.
func (d *Damage) NeedsSave() bool { return d.needsSave }

// IsRepairable reports whether a range is damaged that another voter may have intact.
func (d *Damage) IsRepairable() bool {
	return slices.ContainsFunc(d.ranges, func(damaged keys.Range) bool { return !d.lost.Covers(damaged) })
}

// HandleStoreDamage takes a result of Host.TakeDamage.
func (d *Damage) HandleStoreDamage(damage StoreDamage) {
	_, hasOverlap := damage.ranges.FindOverlap(d.data.keyRange)
	if hasOverlap || damage.ranges.Contains(keys.MakeProgressKey(d.data.partition)) {
		d.needsSave = true
	}
	if hasOverlap && !d.data.replica.GetStatus().IsTombstone {
		d.addDamage(damage)
	}
}

// AddRanges takes ranges whose stored rows are wrong.
func (d *Damage) AddRanges(ranges ...keys.Range) {
	wrong := keys.MakeRangeSet(slices.Clone(ranges))
	d.addDamage(StoreDamage{ranges: wrong, lost: wrong})
}

// addDamage ignores the keys that a copy has yet to replace.
func (d *Damage) addDamage(added StoreDamage) {
	present := d.data.keyRange
	if cursor := d.data.progress.CopyCursor; len(cursor) > 0 {
		present.End = cursor
	}
	damaged := d.ranges
	for _, keyRange := range added.ranges {
		damaged = damaged.Add(keyRange.Intersect(present))
	}
	if len(damaged) == 0 {
		return
	}
	// A range with wrong rows stays one when it also becomes unreadable.
	d.unreadable = keys.MakeRangeSet(slices.Concat(d.unreadable, damaged.Subtract(d.ranges))).Subtract(added.lost)
	d.ranges = damaged
	d.isReported = true
	d.needsSave = true
	d.isIntactSinceCheckpoint = false
	d.data.host.needsCheckpoint = true
	d.data.startFetcher()
	d.reportRanges()
}

// findReadable returns the first part of keyRange that was unreadable, and of which a snapshot would now have all rows.
func (d *Damage) findReadable(keyRange keys.Range) (readable keys.Range, found bool) {
	if len(d.unreadable) == 0 {
		return readable, false
	}
	return d.unreadable.Subtract(d.data.host.config.DamageLog.RetryUnreadable(d.data.partition)).FindOverlap(keyRange)
}

// removeRange precedes the write that replaces keyRange and saves the progress.
func (d *Damage) removeRange(keyRange keys.Range) {
	d.ranges = d.ranges.Remove(keyRange)
	d.lost = d.lost.Remove(keyRange)
	d.unreadable = d.unreadable.Remove(keyRange)
	if len(d.ranges) == 0 {
		if len(d.data.progress.CopyCursor) == 0 {
			d.data.stopFetcher()
		}
		d.data.host.needsCheckpoint = true
	}
}

// forgetRanges belongs to Data.Reset.
func (d *Damage) forgetRanges() {
	wasReported := d.isReported || d.isRebuilding
	// Until the new log is durable, a crash restores the old replica, which needs its damage.
	*d = Damage{data: d.data, needsSave: d.needsSave}
	if wasReported {
		d.data.host.needsCheckpoint = true
		d.reportRanges()
	}
}

// updateLoss follows an attempt in which no source has sent skipped. isLost tells that all of them have reported damage.
func (d *Damage) updateLoss(skipped keys.Range, isLost bool) {
	switch _, wasLost := d.lost.FindOverlap(skipped); {
	case isLost && !d.lost.Covers(skipped) && d.ranges.Covers(skipped):
		d.lost = d.lost.Add(skipped)
		d.reportRanges()
	case !isLost && wasLost:
		d.lost = d.lost.Remove(skipped)
		d.reportRanges()
	}
}

func (d *Damage) reportRanges() {
	d.data.host.environment.ReportDamage(DamageReport{
		Partition: d.data.partition, TableName: d.data.log.GetBase().Configuration.GetTable().GetName(),
		Damaged: d.ranges, Lost: d.lost, IsRebuilding: d.isRebuilding, IsPending: d.isReported || d.isRebuilding,
	})
}

// findOverlap returns the first damaged part of keyRange. A read is valid if this finds nothing after it.
func (d *Damage) findOverlap(keyRange keys.Range) (damaged keys.Range, found bool) {
	d.data.host.config.PollDamage()
	return d.ranges.FindOverlap(keyRange)
}

// CheckIntact returns the answer to a request that needs a damaged key of [start, end), or nil. A nil end means the
// single key start. It does not poll, so its answer is the same throughout an event: each load polls before its rows are used.
func (d *Damage) CheckIntact(start, end []byte) *partition.LoadError {
	if len(d.ranges) == 0 {
		return nil
	}
	keyRange := keys.Range{Start: start, End: end}
	if end == nil {
		keyRange = keys.MakeKeyRange(start)
	}
	if _, isDamaged := d.ranges.FindOverlap(keyRange); !isDamaged {
		return nil
	}
	table := d.data.log.GetConfiguration().GetTable().GetName()
	index := d.data.partition.GetIndex()
	if _, isLost := d.lost.FindOverlap(keyRange); isLost {
		return &partition.LoadError{Code: wire.Code_CODE_DATA_LOSS, Message: fmt.Sprintf(
			"the request needs a key range of partition %s/%d that is damaged on every replica; `keelson partition discard-lost %d --table %s` gives that range up",
			table, index, index, table)}
	}
	return &partition.LoadError{Code: wire.Code_CODE_UNAVAILABLE, Message: fmt.Sprintf(
		"the request needs a key range that is damaged on the primary of partition %s/%d, which is fetching it from another replica", table, index)}
}

// FindIntactBeginning returns the part of keyRange, which has damage, that a scan passes before it reaches that.
func (d *Damage) FindIntactBeginning(keyRange keys.Range, isReverse bool) keys.Range {
	damaged := d.ranges.ListOverlapping(keyRange)
	if isReverse {
		keyRange.Start = damaged[len(damaged)-1].Intersect(keyRange).End
	} else {
		keyRange.End = damaged[0].Intersect(keyRange).Start
	}
	return keyRange
}

// saveRanges belongs to Host.BeginCheckpoint. It returns false if a later checkpoint has to save them.
func (d *Damage) saveRanges() bool {
	data := d.data
	d.isIntactSinceCheckpoint = len(d.ranges) == 0
	if !d.needsSave {
		return true
	}
	switch status := data.replica.GetStatus(); {
	case !status.IsLogDurable:
		return false
	case status.IsTombstone:
		data.Drop()
	default:
		data.host.config.DamageLog.SaveProgress(data.partition, data.getSavedProgress())
	}
	d.needsSave = false
	return true
}

// reportRepair belongs to Host.FinishCheckpoint.
func (d *Damage) reportRepair() {
	isCopying := d.data.IsCopying()
	if d.isReported && d.isIntactSinceCheckpoint || d.isRebuilding && !isCopying {
		d.isReported = !d.isIntactSinceCheckpoint
		d.isRebuilding = d.isRebuilding && isCopying
		d.reportRanges()
		d.data.replica.AnnounceStatus()
	}
}

// applyBatch precedes the application of batch to a damaged replica.
func (d *Damage) applyBatch(batch partition.Batch) {
	d.data.fetcher.recordMutations(batch)
	var deleted keys.RangeSet
	for mutation := range batch.IterateMutations() {
		if mutation.Operation == partition.OperationDeleteRange {
			deleted = deleted.Add(mutation.GetRange())
		}
	}
	for _, keyRange := range d.ranges.Intersect(deleted) {
		d.removeRange(keyRange)
		d.reportRanges()
	}
}
