package loading

import (
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// maxLoadBytes is the size after which a load reads no further row. The event misses the rest again.
const maxLoadBytes = 4 << 20

// maxSteppedParts bounds the work of one step. A load with more parts is read by blocking calls.
const maxSteppedParts = 16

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
	// onlyPart spares the usual load the allocation of parts.
	onlyPart [1]loadPart
	// The first readCount parts have been read, and have byteCount bytes.
	readCount, byteCount int
}

// loadPart is one miss. Read uses only query, read and result, which the shard does not change meanwhile.
type loadPart struct {
	query  partition.Query
	read   partition.Read
	result partition.Rows
	// Exactly one of row and keyRange is set.
	row      *pinnedRow
	keyRange *pinnedRange
}

func (l *load) addParts(misses []partition.Query) {
	l.parts = l.onlyPart[:]
	if len(misses) > 1 {
		l.parts = make([]loadPart, len(misses))
	}
	for index, query := range misses {
		part := &l.parts[index]
		part.query = query
		if query.End == nil {
			part.row = l.loader.pinRow(query.Start)
		} else {
			part.query.ByteLimit = maxLoadBytes
			part.keyRange = l.loader.pinRange(query.Range)
			part.result.Puts = part.keyRange.puts
		}
		part.read = l.loader.cache.BeginRead(&part.query)
	}
}

// GetClass implements partition.Load.
func (l *load) GetClass() partition.LoadClass { return partition.LoadForeground }

// Read implements partition.Load.
func (l *load) Read() {
	for l.hasUnreadPart() {
		part := &l.parts[l.readCount]
		part.read.Execute(&part.result)
		l.finishPart()
	}
}

// Advance implements partition.SteppedLoad.
func (l *load) Advance(pending *[]partition.DiskRead) partition.Step {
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

func (l *load) hasUnreadPart() bool { return l.readCount < len(l.parts) && l.byteCount < maxLoadBytes }

func (l *load) finishPart() {
	part := &l.parts[l.readCount]
	if part.keyRange != nil {
		part.keyRange.decodeRows(&part.result, part.query.Reverse)
	}
	l.byteCount += part.result.ByteCount
	l.readCount++
}

// Finish implements partition.Load.
func (l *load) Finish() {
	loader := l.loader
	if loader.isStopped {
		return
	}
	last := len(loader.running) - 1
	loader.running[l.runningIndex] = loader.running[last]
	loader.running[l.runningIndex].runningIndex = l.runningIndex
	loader.running[last] = nil
	loader.running = loader.running[:last]

	for index := range l.parts[:l.readCount] {
		part := &l.parts[index]
		if part.row != nil {
			part.row.installResult(&part.result)
		} else {
			part.keyRange.installResult(&part.result)
		}
		loader.offerToCache(part)
	}
	loader.current = l
	l.done(l.err)
	loader.current = nil
	l.releaseReference()
}

func (l *Loader) offerToCache(part *loadPart) {
	switch {
	case l.host.CheckIntact(part.query.Start, part.query.End) != nil:
	case part.row != nil && part.row.pinState == pinComplete:
		l.cache.AddRow(part.row.key, part.row.value, part.row.found)
	case part.keyRange != nil && part.keyRange.pinState == pinComplete:
		l.cache.AddRange(part.keyRange.covered, part.keyRange.rows)
	}
}

func (l *load) releaseReference() {
	for released := l; released != nil; released = released.parent {
		released.referenceCount--
		if released.referenceCount > 0 {
			return
		}
		for index := range released.parts {
			if part := &released.parts[index]; part.row != nil {
				l.loader.unpinRow(part.row)
			} else {
				l.loader.unpinRange(part.keyRange)
			}
		}
	}
}
