package replica

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/loading"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Every disk read of a running Host is one of the loads in this file or in package loading, or that of a LogRewriter.
// The replica can change in any way while a load runs, so each completion checks that its result still applies.

const (
	// A Host sheds requests that need a load while maxServiceLoads wait, and from minShedLoads on while the latest one
	// took longer than maxLoadDelay.
	maxServiceLoads, minShedLoads = 1024, 16
	maxLoadDelay                  = 50 * time.Millisecond
	// maxLoadedEntries bounds the WAL reads for one message, so that a slow disk still shows progress before a timeout.
	maxLoadedEntries = 64
)

var errTooManyLoads = &partition.LoadError{Code: wire.Code_CODE_OVERLOADED, Message: "too many requests wait for the disk"}

// functionLoad is a partition.Load that consists of two functions.
type functionLoad struct {
	class        partition.LoadClass
	read, finish func()
}

func (l functionLoad) GetClass() partition.LoadClass { return l.class }
func (l functionLoad) Read()                         { l.read() }
func (l functionLoad) Finish()                       { l.finish() }

// serviceLoad counts a load of a primary's services for admission control.
type serviceLoad struct {
	partition.Load
	host  *Host
	start time.Duration
}

// Advance implements partition.SteppedLoad.
func (l *serviceLoad) Advance(pending *[]partition.DiskRead) partition.Step {
	return l.Load.(partition.SteppedLoad).Advance(pending)
}

// IsLarge implements partition.SteppedLoad.
func (l *serviceLoad) IsLarge() bool { return l.Load.(partition.SteppedLoad).IsLarge() }

func (l *serviceLoad) Finish() {
	l.host.serviceLoadCount--
	l.host.serviceLoadDelay = l.host.now - l.start
	// The read may have found damage.
	l.host.PollDamage()
	l.Load.Finish()
}

// loaderHost is a replica as the loading.Host of its primary.
type loaderHost struct{ replica *replica }

func (l loaderHost) StartLoad(load partition.Load) {
	h := l.replica.host
	h.serviceLoadCount++
	h.environment.StartLoad(&serviceLoad{load, h, h.now})
}

func (l loaderHost) GetRangePool() *loading.RangePool { return &l.replica.host.rangePool }

func (l loaderHost) CheckIntact(start, end []byte) *partition.LoadError {
	return l.replica.checkIntact(start, end)
}

func (l loaderHost) FindIntactBeginning(keyRange keys.Range, isReverse bool) keys.Range {
	damaged := l.replica.damage.ranges.ListOverlapping(keyRange)
	if isReverse {
		keyRange.Start = damaged[len(damaged)-1].Intersect(keyRange).End
	} else {
		keyRange.End = damaged[0].Intersect(keyRange).Start
	}
	return keyRange
}

// LoadMisses implements partition.Primary.
func (p *Primary) LoadMisses(done partition.LoadCompletion) { p.loader.LoadMisses(done) }

// DiscardMisses implements partition.Primary.
func (p *Primary) DiscardMisses() { p.loader.DiscardMisses() }

// ShedMisses implements partition.Primary. It does not waste the earlier loads of a request, unless they were small
// and the next is large.
func (p *Primary) ShedMisses() *partition.LoadError {
	h := p.host
	loadCount := h.serviceLoadCount + h.loadBudget.CountWaitingSmallLoads()
	hasRoom := loadCount < minShedLoads || loadCount < maxServiceLoads && h.serviceLoadDelay <= maxLoadDelay
	if (hasRoom || p.loader.IsRetrying() || p.loader.IsLight()) && !p.loader.IsQueueFull() {
		return nil
	}
	p.loader.DiscardMisses()
	return errTooManyLoads
}

// loadSnapshot reads the rows of query, as they are at the present applied index.
// process runs outside the shard and finish inside it. The rows are arbitrary unless isIntact is true.
func (r *replica) loadSnapshot(query *partition.Query, process func(*partition.Rows), finish func(rows *partition.Rows, isIntact bool)) {
	h := r.host
	h.PollDamage()
	// A repair during the load does not change the snapshot.
	damageSequence := h.damage.sequence
	damagedRanges := slices.Clone(r.damage.ranges)
	read := h.config.Store.GetCache(r.partition).BeginSnapshot(query)
	rows := &partition.Rows{}
	var isComplete bool
	h.environment.StartLoad(functionLoad{
		class: h.selectSnapshotClass(query.ByteLimit),
		read: func() {
			isComplete = read.Execute(rows)
			process(rows)
		},
		finish: func() {
			_, wasDamaged := damagedRanges.FindOverlap(rows.Covered)
			_, isDamaged := r.findDamage(rows.Covered)
			finish(rows, isComplete && !wasDamaged && !isDamaged && h.damage.sequence == damageSequence)
		},
	})
}

func (h *Host) selectSnapshotClass(byteCount int) partition.LoadClass {
	if byteCount > h.config.ChunkBytes {
		return partition.LoadLarge
	}
	return partition.LoadSnapshot
}

// replaceRange is Store.ReplaceRange for a replica that may be the primary.
func (r *replica) replaceRange(keyRange keys.Range, puts partition.Batch) {
	r.host.config.Store.ReplaceRange(r.partition, keyRange, puts, r.getSavedProgress())
	if r.primary != nil {
		var deletion partition.Batch
		deletion.DeleteRange(keyRange.Start, keyRange.End)
		r.primary.loader.ApplyBatch(deletion)
		r.primary.loader.ApplyBatch(puts)
	}
}

// loadMessageEntries reads the entries of one message from the WAL. done receives none if the log no longer has them.
func (r *replica) loadMessageEntries(first id.Index, class partition.LoadClass, done func(entries []*wire.Entry, byteCount int)) {
	count := min(int(r.log.GetFirstCachedIndex()-first), maxLoadedEntries)
	read := r.log.PrepareRead(r.host.environment, r.partition, first, count, maxAppendBytes)
	r.host.environment.StartLoad(functionLoad{class, read.Execute, func() {
		r.log.AssertNotReleased(read)
		if r.log.ContainsEntries(read.Entries) {
			done(read.Entries, read.ByteCount)
		} else {
			done(nil, 0)
		}
	}})
}

// canAnswerAs reports whether the replica that received a request before a load may still send messages.
func (r *replica) canAnswerAs(replicaID id.Replica) bool {
	return r.id == replicaID && !r.isTombstone && r.quarantine == nil && !r.host.isStopped
}

// loadSizeEstimate updates estimatedBytes, which takes disk reads, and then runs done.
func (r *replica) loadSizeEstimate(done func()) {
	store := r.host.config.Store
	partitionID, keyRange := r.partition, r.keyRange
	var size uint64
	r.host.environment.StartLoad(functionLoad{
		class: partition.LoadForeground,
		read:  func() { size = store.EstimateSize(partitionID, keyRange) },
		finish: func() {
			r.estimatedBytes = size
			done()
		},
	})
}

// handleInspect answers with the state that the replica has when its size is known.
func (r *replica) handleInspect(number id.ConfigurationNumber) {
	replicaID := r.id
	r.loadSizeEstimate(func() {
		// Otherwise the manager repeats the command.
		if r.canAnswerAs(replicaID) {
			r.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, number)
		}
	})
}

// reportQuarantinedSize tells the manager the size of a replica that has entered quarantine.
func (r *replica) reportQuarantinedSize() {
	r.loadSizeEstimate(func() {
		if r.quarantine != nil && !r.host.isStopped {
			r.respondWhenDurable(wire.ResponseType_RESPONSE_TYPE_ABSENT, r.promised)
		}
	})
}
