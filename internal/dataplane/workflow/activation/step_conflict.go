package activation

import (
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// A step whose items are written during every run would never commit. After some such runs, the writes to what the next run
// has read wait for its result. That wait follows the duration of the previous run, and not the handler's timeout, because the
// handler may hang, or may itself wait for such a write.

const (
	// MaxRunsWithoutWriteHold is the number of consecutive runs that writes may invalidate before they wait.
	MaxRunsWithoutWriteHold = 2
	// MaxShortRunDuration bounds the runs that always hold writes. Longer ones do so after each MaxConflicts runs, because
	// the writers may time out.
	MaxShortRunDuration = 2 * time.Second
	// WriteHoldMargin is added to twice the duration of the previous run.
	WriteHoldMargin = 100 * time.Millisecond
	// writeHoldPollInterval is the time after which a step of another workflow type checks a hold again.
	writeHoldPollInterval = 10 * time.Millisecond
)

// conflictReruns describes the latest runs of a workflow's step, which writes have invalidated.
type conflictReruns struct {
	runCount int
	// readDuration is that of the last run.
	readDuration time.Duration
}

// addInvalidRun takes a step that must run again.
func (c *conflictReruns) addInvalidRun(step *task) {
	if step.reads.HasConflict() {
		*c = conflictReruns{c.runCount + 1, step.readDuration}
	}
}

// startWriteHold precedes the first read of a step.
func (t *task) startWriteHold() {
	w := t.instance
	reruns := w.conflictReruns
	if reruns.runCount < MaxRunsWithoutWriteHold || reruns.readDuration > MaxShortRunDuration && reruns.runCount%MaxConflicts != 0 {
		return
	}
	t.writeHold = w.table.engine.items.HoldWrites(w.Partition.Primary, t.reads)
	t.endWriteHold(2*reruns.readDuration + WriteHoldMargin)
}

// endWriteHold executes the held writes, if there are any, in an event after delay.
func (t *task) endWriteHold(delay time.Duration) {
	if hold := t.writeHold; hold != nil {
		t.instance.table.jobs.DeferWork(delay, hold.ReleaseWrites)
	}
}

// waitForWriteHold returns true if result is handled again later, because it writes an item that a step of another type holds.
// Of two steps with a hold, the first to finish wins.
func (t *task) waitForWriteHold(result *keelsonv1.TaskResult) (isWaiting bool) {
	w := t.instance
	isWaiting = t.writeHold == nil && t != w.run && w.table.engine.items.IsWriteHeld(w.Partition.Primary, w.Key.ID, result.Mutations)
	if isWaiting {
		t.delayResult(result, writeHoldPollInterval)
	}
	return isWaiting
}
