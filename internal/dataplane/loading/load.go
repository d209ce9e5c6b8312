package loading

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// maxSteppedParts bounds the work of one step. A load with more parts is read by blocking calls.
const maxSteppedParts = 16

// A small load of up to maxConcurrentParts single keys reads them together, which saves it a wait for the disk for each. It
// can exceed its allowance by as many rows.
const maxConcurrentParts = 3

// load reads the misses of one round of an event. It implements partition.Load.
type load struct {
	loader *Loader
	done   partition.LoadCompletion
	err    *partition.LoadError
	// parent is the previous round. referenceCount counts the later rounds, and 1 until done has run.
	parent         *load
	referenceCount int
	runningIndex   int

	parts []loadPart
	// isConcurrent is true once a step has begun to read all parts.
	isConcurrent bool
	// keyBuffer holds the keys of the queries.
	keyBuffer []byte
	// The first readCount parts have been read, and have byteCount bytes.
	readCount, byteCount int

	queue *loadQueue
	// After allowance bytes the load reads no further row, and the event misses the rest again. nextAllowance is then
	// that of the next round, and otherwise 0.
	allowance, nextAllowance int
	// chargedBytes and mutationBytes are the load's part of queue.usedBytes. mutationBytes is the size of the mutations that
	// its ranges have recorded, up to maxMutationBytes.
	chargedBytes, mutationBytes, maxMutationBytes int
	// clipCount is Loader.clipCount at the load's creation.
	clipCount int
	// runningLink is in queue.running from the start of the read to its end.
	runningLink      intrusive.Link[*load]
	followsLargeLoad bool
	// hasProgress is true after a Loader.RecordProgress during done.
	hasProgress bool
}

// loadPart is one miss. Read uses only query, read and result, which the shard does not change meanwhile.
type loadPart struct {
	query  partition.Query
	read   partition.Read
	result partition.Rows
	// Exactly one of row and keyRange is set once the load has started.
	row      *pinnedRow
	keyRange *pinnedRange
}

func (l *load) addParts(misses []partition.Query) {
	l.parts = slices.Grow(l.parts, len(misses))[:len(misses)]
	for index, query := range misses {
		l.parts[index].query = query
	}
}

// removeCachedParts omits the keys that were written or loaded while the load waited, as Cache.BeginRead requires.
func (l *load) removeCachedParts() {
	l.parts = slices.DeleteFunc(l.parts, func(part loadPart) (isCached bool) {
		if part.query.End == nil {
			_, _, isCached = l.loader.cache.Get(part.query.Start)
		}
		return isCached
	})
}

func (l *load) startLoad() {
	l.queue.running.PushLink(&l.runningLink, l)
	l.maxMutationBytes = max(l.maxMutationBytes, l.allowance)
	copiedBytes := 0
	for index := range l.parts {
		part := &l.parts[index]
		part.query.ByteLimit, part.query.MaxRowBytes = min(l.allowance, maxLoadBytes), l.allowance
		if part.query.End == nil {
			part.row = l.loader.pinRow(part.query.Start)
			part.result.Puts = l.loader.host.GetRangePool().takeRowBuffer()
		} else {
			part.keyRange = l.loader.pinRange(l, &part.query)
			part.result.Puts = part.keyRange.puts
			if l.allowance >= maxLoadBytes && part.query.Summarize == nil {
				part.result.Puts = l.loader.host.GetRangePool().sparePuts.TakeBuffer()
			}
		}
		part.read = l.loader.cache.BeginRead(&part.query)
		if read, isStepped := part.read.(partition.SteppedRead); isStepped {
			copiedBytes += read.GetCopiedBytes()
		}
	}
	l.setCharge(l.allowance + copiedBytes)
	l.loader.host.StartLoad(l)
}

func (l *load) setCharge(byteCount int) {
	l.queue.usedBytes += byteCount - l.chargedBytes
	l.chargedBytes = byteCount
}

// GetClass implements partition.Load.
func (l *load) GetClass() partition.LoadClass { return partition.LoadForeground }

// Read implements partition.Load.
func (l *load) Read() {
	for index := 0; l.isConcurrent && index < len(l.parts); index++ {
		l.parts[index].read.Execute(&l.parts[index].result) // A read that has had a step must be completed.
	}
	for l.hasUnreadPart() {
		part := &l.parts[l.readCount]
		part.read.Execute(&part.result)
		l.finishPart()
	}
}

// IsLarge implements partition.SteppedLoad.
func (l *load) IsLarge() bool { return l.allowance > smallLoadBytes }

// Advance implements partition.SteppedLoad.
func (l *load) Advance(pending *[]partition.DiskRead) partition.Step {
	if l.isConcurrent = l.isConcurrent || l.canReadConcurrently(); l.isConcurrent {
		if step := l.advanceAllParts(pending); step != partition.StepDone {
			return step
		}
	}
	for l.hasUnreadPart() {
		part := &l.parts[l.readCount]
		read, isStepped := part.read.(partition.SteppedRead)
		if !isStepped || len(l.parts) > maxSteppedParts {
			return partition.StepBlocked
		}
		if step := read.Advance(&part.result, pending); step != partition.StepDone {
			return step
		}
		l.finishPart()
	}
	return partition.StepDone
}

func (l *load) canReadConcurrently() bool {
	if len(l.parts) == 1 || len(l.parts) > maxConcurrentParts || l.IsLarge() {
		return false
	}
	for index := range l.parts {
		if _, isStepped := l.parts[index].read.(partition.SteppedRead); !isStepped || l.parts[index].row == nil {
			return false
		}
	}
	return true
}

func (l *load) advanceAllParts(pending *[]partition.DiskRead) (slowest partition.Step) {
	for index := 0; index < len(l.parts) && slowest != partition.StepBlocked; index++ {
		part := &l.parts[index]
		slowest = max(slowest, part.read.(partition.SteppedRead).Advance(&part.result, pending))
	}
	return slowest
}

func (l *load) hasUnreadPart() bool { return l.readCount < len(l.parts) && l.nextAllowance == 0 }

func (l *load) finishPart() {
	part := &l.parts[l.readCount]
	if part.keyRange != nil {
		part.keyRange.decodeRows(&part.result, part.query.Reverse)
	}
	l.byteCount += part.result.ByteCount
	oversizedBytes := part.result.OversizedBytes
	if oversizedBytes > 0 || l.byteCount >= part.query.ByteLimit {
		l.nextAllowance = max(min(allowanceGrowth*l.allowance, maxLoadBytes), oversizedBytes+oversizedBytes/8, l.allowance)
	}
	if oversizedBytes == 0 || part.result.RowCount > 0 {
		l.readCount++
	}
}

// Finish implements partition.Load.
func (l *load) Finish() {
	l.runningLink.Unlink()
	for index := range l.parts {
		if read, isStepped := l.parts[index].read.(partition.SteppedRead); isStepped {
			read.Release()
		}
	}
	if !l.loader.isStopped {
		l.completeRound()
	}
	budget := l.loader.budget
	l.releaseReference()
	budget.small.admitLoads()
	budget.large.admitLoads()
}

func (l *load) completeRound() {
	loader := l.loader
	last := len(loader.running) - 1
	loader.running[l.runningIndex] = loader.running[last]
	loader.running[l.runningIndex].runningIndex = l.runningIndex
	loader.running[last] = nil
	loader.running = loader.running[:last]

	pinnedBytes := 0
	for index := range l.parts[:l.readCount] {
		part := &l.parts[index]
		pinnedBytes += len(part.result.Puts)
		if part.row != nil {
			part.row.installResult(&part.result)
		} else {
			part.keyRange.installResult(&part.result)
		}
		loader.offerToCache(part)
	}
	l.setCharge(pinnedBytes)
	loader.current = l
	l.done(l.err)
	loader.current = nil
}

func (l *Loader) offerToCache(part *loadPart) {
	switch {
	case l.host.CheckIntact(part.query.Start, part.query.End) != nil:
	case part.row != nil && part.row.pinState == pinComplete:
		l.cache.AddRow(part.row.key, part.row.value, part.row.found)
	case part.keyRange != nil && part.keyRange.pinState == pinComplete && !part.result.HasHiddenRows && !part.keyRange.covered.IsEmpty():
		l.cache.AddRange(part.keyRange.covered, part.keyRange.rows)
	}
}

// releaseReference may end the lifetime of l, which may be nil.
func (l *load) releaseReference() {
	for released := l; released != nil; {
		released.referenceCount--
		if released.referenceCount > 0 {
			return
		}
		released.queue.usedBytes -= released.chargedBytes + released.mutationBytes
		loader, parent, parts, keyBuffer := released.loader, released.parent, released.parts, released.keyBuffer
		pool := loader.host.GetRangePool()
		for index := range released.parts {
			if part := &released.parts[index]; part.row != nil {
				// A row that another load has pinned may refer to this one's result.
				if part.row.referenceCount == 1 {
					pool.releaseRowBuffer(part.result.Puts)
				}
				loader.unpinRow(part.row)
			} else if part.keyRange != nil {
				loader.unpinRange(part.keyRange)
			}
		}
		pool.loads.ReleaseObject(released, maxFreeCount)
		if cap(parts) <= maxConcurrentParts+1 {
			clear(parts)
			released.parts = parts[:0]
		}
		if cap(keyBuffer) <= maxReusedKeyBytes {
			released.keyBuffer = keyBuffer[:0]
		}
		released = parent
	}
}
