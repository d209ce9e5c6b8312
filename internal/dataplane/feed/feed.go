// Package feed implements the change feed of a table. It is pure logic.
//
// While a table has a subscription, each batch that changes items also stores a change record. The primary pushes the
// committed records to a worker of each subscription, one delivery at a time, and deletes those that all have acknowledged.
// A partition without a backlog has no row of the feed and no timer. journal/change-feed.md has the alternatives.
package feed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// MaintenanceInterval separates two runs of maintainRows, while the partition has a backlog or unsaved state.
	MaintenanceInterval = 5 * time.Second
	// cursorSaveInterval separates two writes that also save the cursors and trim. Few acknowledged changes reach a file then.
	cursorSaveInterval = 250 * time.Millisecond
	// Bounds on the recentChanges of one partition, and on their sum in a shard.
	maxRecentBytes, maxShardRecentBytes = 4 << 20, 32 << 20

	discardGap = "the operator has discarded damaged data"
	lossGap    = "a forced recovery or a rolled-back disk has left a gap in a partition's writes"
)

// Status describes a subscription in one partition. Its zero value means that nothing is pending.
type Status struct {
	// Lag is the age of the oldest unacknowledged change.
	Lag time.Duration
	// Failure is the last error of deliveries that keep failing, and Gap the reason why they have ended.
	Failure, Gap string
}

// Reporter receives each Status that differs from the previous one, about once in each MaintenanceInterval.
type Reporter func(table, subscription string, partitionID id.Partition, status Status)

// Stats holds the counters of an Engine.
type Stats struct{ RecordedChanges, DeliveredChanges, FailedChangeDeliveries uint64 }

// Engine holds what the feeds of one shard share.
type Engine struct {
	Stats Stats

	dispatcher  *dispatch.Dispatcher
	report      Reporter
	encoder     encoder
	recentBytes int
}

// NewEngine takes a report that may be nil.
func NewEngine(dispatcher *dispatch.Dispatcher, report Reporter) *Engine {
	return &Engine{dispatcher: dispatcher, report: report}
}

// Feed is the change feed of one primary. The subscriptions are constant during its term.
type Feed struct {
	engine  *Engine
	records *record.Partition
	jobs    *job.Scope
	readers []*reader
	// subscriptionID is the highest ID among readers.
	subscriptionID uint64
	changePrefix   []byte

	// No stored change has a version above lastVersion, or up to trimmedVersion. Both include uncommitted entries.
	lastVersion, trimmedVersion uint64
	recent                      recentChanges
	// changeCount is the number of changes that this term has recorded.
	changeCount int
	// inheritedVersion is the lastVersion at the start of the term.
	inheritedVersion uint64
	// maintainedVersion is the lastVersion of the previous maintenance.
	maintainedVersion uint64
	purges            purgeSet
	// obsoleteCursors holds the keys of the stored cursors of deleted subscriptions.
	obsoleteCursors [][]byte
	cursorSaveTime  time.Duration

	// The stored state is read after the first change or the marker. hasMarker is true if this term has stored the marker.
	isLoading, isLoaded, hasMarker, isMaintaining bool
	isStopped                                     bool
}

// NewFeed returns the feed of a primary that has started.
func (e *Engine) NewFeed(records *record.Partition, jobs *job.Scope) *Feed {
	f := &Feed{engine: e, records: records, jobs: jobs, lastVersion: records.GetNextVersion() - 1}
	f.recent.startVersion, f.inheritedVersion = f.lastVersion, f.lastVersion
	for _, subscription := range records.GetTable().GetSettings().GetSubscriptions() {
		gap := ""
		if subscription.Id <= records.GetTable().GetFailedSubscriptionId() {
			gap = lossGap
		}
		f.readers = append(f.readers, &reader{
			feed: f, subscription: subscription, gap: gap, changeLimit: maxDeliveryChanges,
			earliestPurgeTime: jobs.GetTime() + maxStartDelay, uncertainVersion: f.lastVersion,
		})
		f.subscriptionID = max(f.subscriptionID, subscription.Id)
		f.changePrefix = records.MakePrefix(keys.KindChange)
	}
	return f
}

// AnnounceGaps follows the start of the primary. Of the idle partitions only the first announces a gap of the whole table,
// because there can be 100,000.
func (f *Feed) AnnounceGaps() {
	if slices.ContainsFunc(f.readers, func(r *reader) bool { return r.gap != "" }) &&
		f.records.GetTable().GetLayout().GetRange(f.records.GetID().GetIndex()).First == 0 {
		f.StartWork()
	}
}

// StopFeed follows the end of the primary.
func (f *Feed) StopFeed() {
	f.isStopped = true
	for _, r := range f.readers {
		r.endAttempt()
		r.reportStatus(Status{})
	}
	f.forgetRecentChanges(f.lastVersion)
}

// VisitStatuses visits each subscription.
func (f *Feed) VisitStatuses(visit func(table, subscription string, status Status)) {
	for _, r := range f.readers {
		visit(f.records.GetTable().GetName(), r.subscription.Name, r.getStatus())
	}
}

// RecordChange appends a change record to batch, if that changes items. The table must have a subscription, all items must
// belong to partitionKey, and batch must be the next one that the primary proposes.
func (f *Feed) RecordChange(batch *partition.Batch, partitionKey string) {
	if f.engine.encoder.addItems(*batch); len(f.engine.encoder.change.Mutations) > 0 {
		f.appendChange(batch, partitionKey)
	}
}

// appendChange completes and stores the encoder's change.
func (f *Feed) appendChange(batch *partition.Batch, partitionKey string) {
	e, version := &f.engine.encoder, f.records.GetNextVersion()
	e.change.PartitionKey, e.change.Version = partitionKey, version
	e.change.ConfigurationNumber, e.change.Time = uint64(f.records.GetNumber()), int64(f.records.GetTimerTime())
	added := recentChange{version, e.takeValue(changeHeader{f.subscriptionID, f.records.GetAge()})}
	e.key = appendInteger(appendInteger(append(e.key[:0], f.changePrefix...), version), layout.HashKey(partitionKey))
	batch.Put(e.key, added.value)
	f.storeMarker(batch)
	f.engine.Stats.RecordedChanges++
	f.changeCount++

	f.lastVersion = version
	f.recent.changes = append(f.recent.changes, added)
	f.recent.byteCount += added.measureMemory()
	f.engine.recentBytes += added.measureMemory()
	for len(f.recent.changes) > 0 && (f.recent.byteCount > maxRecentBytes || f.engine.recentBytes > maxShardRecentBytes) {
		f.forgetRecentChanges(f.recent.changes[len(f.recent.changes)/2].version)
	}
	if now := f.jobs.GetTime(); now-f.cursorSaveTime >= cursorSaveInterval {
		f.cursorSaveTime = now
		f.saveCursors(batch)
		f.trimChanges(batch)
	}
	f.StartWork()
}

func (f *Feed) storeMarker(batch *partition.Batch) {
	if !f.hasMarker {
		f.hasMarker = true
		batch.Put(f.records.MakeSchedulePrefix(record.MarkerOfFeed))
	}
}

// forgetRecentChanges leaves the changes up to version to the store.
func (f *Feed) forgetRecentChanges(version uint64) {
	count := f.recent.findChangeAfter(version)
	for _, forgotten := range f.recent.changes[:count] {
		f.recent.byteCount -= forgotten.measureMemory()
		f.engine.recentBytes -= forgotten.measureMemory()
		f.recent.startVersion = forgotten.version
	}
	clear(f.recent.changes[:count])
	if count < len(f.recent.changes) {
		f.recent.changes = f.recent.changes[count:]
	} else {
		f.recent.changes = f.recent.changes[:0]
	}
}

// StartWork follows a new change, and the discovery of the marker. It neither reads nor proposes during the call.
func (f *Feed) StartWork() {
	if !f.isLoaded {
		if !f.isLoading {
			f.isLoading = true
			f.jobs.DeferWork(0, f.loadState)
		}
		return
	}
	for _, r := range f.readers {
		r.scheduleAttempt(0)
	}
	if !f.isMaintaining {
		f.isMaintaining = true
		f.jobs.DeferWork(MaintenanceInterval, f.maintainRows)
	}
}

func (f *Feed) loadState() {
	if f.isLoaded {
		return // A discard has replaced the state.
	}
	prefix := f.records.MakePrefix(keys.KindFeedState)
	var rows partition.Batch
	inheritedRange, hasInheritedChange := keys.Range{Start: f.makeChangeBound(0), End: f.makeChangeBound(f.inheritedVersion)}, false
	if !f.records.TryScan(partition.Query{Range: record.MakePrefixRange(prefix)}, func(key, value []byte) bool {
		rows.Put(key, value)
		return true
	}) || !f.records.TryScan(partition.Query{Range: inheritedRange, RowLimit: 1}, func(_, _ []byte) bool {
		hasInheritedChange = true
		return false
	}) {
		f.jobs.LoadAndRetry(f.loadState)
		return
	}
	if !hasInheritedChange {
		// Every change of an earlier primary is acknowledged, so a late delivery is a duplicate.
		for _, r := range f.readers {
			r.earliestPurgeTime, r.uncertainVersion = 0, 0
		}
	}
	f.purges.pending = nil
	for row := range rows.IterateMutations() {
		suffix := binary.BigEndian.Uint64(row.Key[len(prefix)+1:])
		if row.Key[len(prefix)] == stateOfPurge {
			f.purges.addPurge(string(row.Value), suffix)
		} else if r := f.findReader(suffix); r == nil {
			f.obsoleteCursors = append(f.obsoleteCursors, bytes.Clone(row.Key))
		} else {
			r.cursor, r.gap, r.hasRow = binary.BigEndian.Uint64(row.Value), cmp.Or(string(row.Value[integerBytes:]), r.gap), true
		}
	}
	f.isLoaded = true
	f.StartWork()
}

func (f *Feed) findReader(subscriptionID uint64) *reader {
	for _, r := range f.readers {
		if r.subscription.Id == subscriptionID {
			return r
		}
	}
	return nil
}

func (f *Feed) saveCursors(batch *partition.Batch) {
	for _, r := range f.readers {
		if r.isUnsaved {
			r.isUnsaved, r.hasRow = false, true
			batch.Put(f.makeStateKey(stateOfCursor, r.subscription.Id), appendInteger(nil, r.cursor), []byte(r.gap))
		}
	}
}

// findAcknowledgedVersion returns the version up to which no subscription needs a change.
func (f *Feed) findAcknowledgedVersion() uint64 {
	version := f.lastVersion
	for _, r := range f.readers {
		if r.gap == "" {
			version = min(version, r.cursor)
		}
	}
	return version
}

// maintainRows enforces the retention, saves the cursors, deletes the acknowledged changes, and reports the statuses.
func (f *Feed) maintainRows() {
	f.forgetRecentChanges(f.maintainedVersion)
	f.maintainedVersion = f.lastVersion
	isSettled := false
	if job.DeleteSpace.IsAvailable(f.records) {
		f.enforceRetention()
		var batch partition.Batch
		if isSettled = f.trimRows(&batch); len(batch) > 0 {
			f.records.Propose(batch, nil)
		}
		f.startErasure()
	}
	for _, r := range f.readers {
		r.reportStatus(r.getStatus())
	}
	if f.isMaintaining = !isSettled; f.isMaintaining {
		f.jobs.DeferWork(MaintenanceInterval, f.maintainRows)
	} else {
		f.forgetRecentChanges(f.lastVersion)
		f.recent.changes = nil
	}
}

// enforceRetention uses the partition's age, so that no step of the cluster's time causes a gap.
func (f *Feed) enforceRetention() {
	retention := limits.GetFeedRetention(f.records.GetTable().GetSettings())
	for _, r := range f.readers {
		if r.hasOldestAge && f.records.GetAge()-r.oldestAge > clustertime.ConvertDuration(retention) {
			r.failWithGap(fmt.Sprintf("a change was not acknowledged within the feed_retention of %v", retention))
		}
	}
}

func (f *Feed) trimChanges(batch *partition.Batch) {
	if version := f.findAcknowledgedVersion(); version > f.trimmedVersion {
		f.trimmedVersion = version
		batch.DeleteRange(f.records.MakePrefix(keys.KindChange), f.makeChangeBound(version))
	}
}

// trimRows appends the cursors and the deletions to batch. isSettled is true if no further maintenance is needed.
func (f *Feed) trimRows(batch *partition.Batch) (isSettled bool) {
	f.trimChanges(batch)
	for _, key := range f.obsoleteCursors {
		batch.Delete(key)
	}
	f.obsoleteCursors = nil
	isSettled = f.trimmedVersion >= f.lastVersion && len(f.purges.pending) == 0
	hasGap := false
	for _, r := range f.readers {
		hasGap = hasGap || r.gap != ""
	}
	if !isSettled || hasGap {
		f.saveCursors(batch)
		return isSettled
	}
	// Without a row, a subscription continues at the oldest stored change.
	for _, r := range f.readers {
		if r.hasRow {
			batch.Delete(f.makeStateKey(stateOfCursor, r.subscription.Id))
		}
		r.hasRow, r.isUnsaved = false, false
	}
	f.hasMarker = false
	batch.Delete(f.records.MakeSchedulePrefix(record.MarkerOfFeed))
	return true
}

// PrepareDiscard extends batch, which deletes damaged ranges and must be the next one that the primary proposes. Changes or
// items vanish without a record then, so every subscription fails with a gap.
func (f *Feed) PrepareDiscard(batch *partition.Batch) {
	if len(f.readers) == 0 {
		return
	}
	batch.DeleteRange(f.makeErasureStart(), keys.MakePrefixEnd(f.records.MakePrefix(keys.KindFeedState)))
	f.forgetRecentChanges(f.lastVersion)
	f.trimmedVersion, f.obsoleteCursors, f.isLoaded, f.hasMarker = f.lastVersion, nil, true, false
	for _, r := range f.readers {
		r.failWithGap(discardGap)
	}
	f.saveCursors(batch)
	f.storeMarker(batch)
	f.StartWork()
}

// HandleDeliveryResult ignores the result of another shard, and of a task that is no delivery of a feed.
func (e *Engine) HandleDeliveryResult(sender *dispatch.Worker, result *keelsonv1.DeliveryResult) {
	if finished, found := e.dispatcher.FindOwner(sender, result.Id).(*attempt); found {
		finished.handleResult(result)
	}
}
