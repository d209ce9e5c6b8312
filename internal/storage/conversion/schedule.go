package conversion

import (
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

const (
	// Switched partitions are freed together, with one sync of each engine, when they reach either limit.
	maxSwitchedBytes, maxSwitchedCount = 64 << 20, 4096
	// maxChargedTime limits what one step is charged, because a long one has waited for the disk.
	maxChargedTime  = 50 * time.Millisecond
	warningInterval = time.Minute
)

// schedule is the state of the steps.
type schedule struct {
	// queue holds the partitions in stages 1 and 2. The first is next, or is being copied.
	queue []id.Partition
	// freedBytes is Engine.copiedBytes at the latest step that freed partitions.
	freedBytes uint64
	// needsRemoval is true if Pebble is closed and has files left.
	needsRemoval bool
	warningTime  time.Time
	// pauseTime collects pauses that are too short for a timer.
	pauseTime time.Duration
}

// runStep returns false if the conversion is complete or has to wait.
func (e *Engine) runStep() (hasWorked bool, err error) {
	if e.schedule.needsRemoval {
		if err := e.removePebble(); err != nil {
			return false, classifyDiskFull(err)
		}
		e.schedule.needsRemoval = false
		e.engineOptions.Logger.Info("the store is converted to format 3")
		return true, nil
	}
	if e.pebble.Load() == nil {
		return false, nil
	}
	if err := e.updateQueue(); err != nil {
		return false, err
	}
	copiedBytes := e.copiedBytes.Load()
	isFreeDue := e.countSwitched() >= maxSwitchedCount ||
		e.countSwitched() > 0 && copiedBytes-e.schedule.freedBytes >= maxSwitchedBytes
	if len(e.schedule.queue) > 0 && !isFreeDue {
		if hasWorked, err = e.advanceCopy(); hasWorked || err != nil {
			return hasWorked, err
		}
	}
	switch {
	case e.countSwitched() > 0:
		e.schedule.freedBytes = copiedBytes
		return true, e.freePartitions()
	case len(e.schedule.queue) == 0:
		return e.closePebble()
	default:
		return false, nil
	}
}

// paceStep leaves the processors to requests for long enough that the conversion keeps to the share of background work.
func (e *Engine) paceStep(start time.Time) {
	if cores := e.engineOptions.GetBackgroundCores(); cores > 0 {
		e.schedule.pauseTime += time.Duration(float64(min(time.Since(start), maxChargedTime)) * max(1/cores-1, 0))
	}
	if e.schedule.pauseTime >= time.Millisecond {
		time.Sleep(e.schedule.pauseTime)
		e.schedule.pauseTime = 0
	}
}

// updateQueue also opens runs, after which no partition enters Pebble.
func (e *Engine) updateQueue() error {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	if _, err := e.openRuns(); err != nil {
		return err
	}
	s := &e.schedule
	if s.queue == nil {
		s.queue = slices.AppendSeq([]id.Partition{}, maps.Keys(e.inPebble))
		slices.Sort(s.queue)
		e.engineOptions.Logger.Info("converting the store to format 3", "partition_count", len(s.queue))
	}
	if len(s.queue) > 0 && e.findPebble(s.queue[0]) == nil {
		s.queue = s.queue[1:]
	}
	return nil
}

func (e *Engine) countSwitched() int {
	e.stageMutex.RLock()
	defer e.stageMutex.RUnlock()
	return len(e.switched)
}

// advanceCopy copies one chunk of the first partition of the queue.
func (e *Engine) advanceCopy() (hasWorked bool, err error) {
	if e.runs.Load().IsCongested() {
		return false, nil
	}
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	if e.copying != nil && !e.copying.keyRange.IsEmpty() {
		return e.copyChunk()
	}
	e.copying = &partitionCopy{id: e.schedule.queue[0]}
	// FindRange waits for a shard, which may wait for a commit.
	e.commitMutex.Unlock()
	keyRange, isKnown := e.options.FindRange(e.schedule.queue[0])
	e.commitMutex.Lock()
	// A change proves that a replica has been created meanwhile.
	if !isKnown || keyRange.IsEmpty() && e.copying.hasChanged {
		return false, nil
	}
	return e.startCopy(keyRange)
}

// postponeCopy frees the space of the partial copy, and lets other partitions go first. The caller holds commitMutex.
func (e *Engine) postponeCopy() error {
	c, s := e.copying, &e.schedule
	e.copying = nil
	s.queue = append(s.queue[1:], c.id)
	if time.Since(s.warningTime) > warningInterval {
		s.warningTime = time.Now()
		e.engineOptions.Logger.Warn("the conversion to format 3 waits for free disk space",
			"partition", c.id.String(), "required_bytes", e.pebble.Load().EstimateSize(c.id, c.keyRange))
	}
	return e.removePartialCopy(c.id)
}

// freePartitions moves the partitions of stage 3 to stage 4. Pebble keeps the rows of one whose range is unknown until
// its own deletion.
func (e *Engine) freePartitions() error {
	e.freeMutex.Lock()
	defer e.freeMutex.Unlock()
	var drops []engine.Change
	e.stageMutex.RLock()
	for partitionID, ranges := range e.switched {
		drops = append(drops, makeChange(partitionID, ranges, nil))
	}
	e.stageMutex.RUnlock()
	if len(drops) == 0 {
		return nil
	}
	if err := e.runs.Load().Sync(); err != nil {
		return err
	}
	pebble := e.pebble.Load()
	if err := pebble.Commit(drops); err != nil {
		return err
	}
	if err := pebble.Sync(); err != nil {
		return err
	}
	e.stageMutex.Lock()
	defer e.stageMutex.Unlock()
	for _, drop := range drops {
		delete(e.switched, drop.Partition)
	}
	return nil
}
