package activation

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// MaxRunsWithoutLookahead is the number of consecutive runs that expiry may invalidate before the reads get a
	// lookahead.
	MaxRunsWithoutLookahead = 2
	// lookaheadPercent scales the longest run to the lookahead. A larger margin would expose the reads to more writes.
	lookaheadPercent = 125
)

// expiryReruns describes the latest runs of a workflow's step, which the expiry of an item has invalidated.
type expiryReruns struct {
	runCount int
	// lookahead is the argument of kv.ReadSet.SetLookahead.
	lookahead id.Time
}

// addInvalidRun takes a step that must run again.
func (e *expiryReruns) addInvalidRun(step *task, evaluationTime id.Time) {
	if !step.reads.HasExpiredItem(step.instance.Partition.Primary, evaluationTime) {
		return
	}
	if e.runCount++; e.runCount >= MaxRunsWithoutLookahead {
		e.lookahead = max(e.lookahead, clustertime.ConvertDuration(step.readDuration)*lookaheadPercent/100)
	}
}

func (t *task) openReadSet() {
	workflow := t.instance
	t.reads = workflow.table.engine.items.OpenReadSet(workflow.Partition.GetID().GetTable(), workflow.Key.ID)
	t.reads.SetLookahead(workflow.Partition.Primary, workflow.expiryReruns.lookahead)
	t.firstReadTime = t.instance.table.jobs.GetTime()
	t.startWriteHold()
}

// waitForOmittedItems returns true if result is handled again later, because the step's reads are not valid yet.
func (t *task) waitForOmittedItems(result *keelsonv1.TaskResult) (isWaiting bool) {
	if t.reads == nil {
		return false
	}
	if t.readDuration == 0 {
		t.readDuration = max(t.instance.table.jobs.GetTime()-t.firstReadTime, time.Microsecond)
	}
	delay := t.reads.ExpireOmittedItems(t.instance.Partition.Primary)
	if delay > 0 {
		t.delayResult(result, delay)
	}
	return delay > 0
}
