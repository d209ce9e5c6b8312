package activation

import (
	"bytes"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

var errResultLimit = &partition.LoadError{
	Code: wire.Code_CODE_OVERLOADED, Message: "the results of steps that wait for the disk or for an expiry are at their memory limit",
}

var errUnappliedLimit = &partition.LoadError{
	Code: wire.Code_CODE_OVERLOADED, Message: "the entries that wait for replication are at their memory limit",
}

// retainResult returns a result that outlives the event, and the size that counts for the limit until the caller subtracts
// it. It returns nil at the limit. The budgets of tasks bound the number of small results.
func (t *task) retainResult(result *keelsonv1.TaskResult) (_ *keelsonv1.TaskResult, byteCount int) {
	pool := t.instance.pool
	if size := result.SizeVT(); size > SmallStepBytes && t != t.instance.run {
		byteCount = size
	}
	// A worker can send a second result for the task.
	if result != t.heldResult {
		if byteCount > 0 && !pool.HasRoomForResult() {
			return nil, 0
		}
		t.HoldResult()
		t.heldResult = copyResult(result)
	}
	pool.CountResult(byteCount)
	return t.heldResult, byteCount
}

// copyResult also copies the strings, which may alias a frame. proto.Clone would share them.
func copyResult(result *keelsonv1.TaskResult) *keelsonv1.TaskResult {
	copied, state := &keelsonv1.TaskResult{}, result.State
	result.State = nil // It needs only one copy.
	encoded, err := result.MarshalVT()
	if result.State = state; err != nil {
		panic(fmt.Errorf("encode a result: %w", err))
	}
	record.DecodeRecord(encoded, copied)
	copied.State = bytes.Clone(state)
	return copied
}

// loadForResult handles result again when the primary's misses are loaded.
func (t *task) loadForResult(result *keelsonv1.TaskResult) {
	sender, table, pool := t.Worker, t.instance.table, t.instance.pool
	result, byteCount := t.retainResult(result)
	if result == nil {
		table.records.DiscardMisses()
		t.discardResult(errResultLimit)
		return
	}
	if byteCount == 0 && !t.isClientCall() {
		table.jobs.LoadAndRetry(func() { table.engine.handleResult(sender, result) })
		return
	}
	table.records.LoadMisses(func(err *partition.LoadError) {
		pool.CountResult(-byteCount)
		if err == nil {
			table.engine.handleResult(sender, result)
		} else if step := table.engine.findTask(sender, result.Id); step != nil && job.IsDamage(err) {
			// A result that waited for a repair would keep the limit from the table's intact workflows, or block later
			// calls.
			step.discardResult(err)
		}
	})
}

// delayResult handles result again after delay.
func (t *task) delayResult(result *keelsonv1.TaskResult, delay time.Duration) {
	sender, engine, pool := t.Worker, t.instance.table.engine, t.instance.pool
	result, byteCount := t.retainResult(result)
	if result == nil {
		t.discardResult(errResultLimit)
		return
	}
	// The count must also end after the end of the primary.
	engine.runner.DeferWork(delay, func() {
		pool.CountResult(-byteCount)
		engine.handleResult(sender, result)
	})
}

// discardResult ends a step of the live activation without a commit.
func (t *task) discardResult(refusal *partition.LoadError) {
	t.finish()
	t.instance.step = nil
	t.refuseStep(refusal)
	t.instance.Advance()
}
