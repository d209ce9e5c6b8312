package activation

import (
	"errors"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// maxReadsPerStep bounds the gets and scans of one step.
const maxReadsPerStep = 1000

// itemRead is a handler's get or scan, until its answer.
type itemRead struct {
	step        *task
	request     *keelsonv1.ItemRead
	reservation dispatch.Reservation
	waitLink    intrusive.Link[dispatch.Waiter]
	// stepLink is in step.pendingReads until the answer.
	stepLink intrusive.Link[*itemRead]
	// loadError is set after a failed load for a client's call.
	loadError *partition.LoadError
}

// HandleRead answers and retains request, if it belongs to this shard.
func (e *Engine) HandleRead(sender *dispatch.Worker, request *keelsonv1.ItemRead) {
	if !e.dispatcher.IsLocal(request.TaskId) {
		return
	}
	read := &itemRead{step: e.findTask(sender, request.TaskId), request: request}
	if read.step == nil || read.step.instance.step != read.step {
		sender.SendReadResult(&read.reservation, &keelsonv1.ItemReadResult{Id: request.Id, Error: fencedMessage})
		return
	}
	read.step.pendingReads.PushLink(&read.stepLink, read)
	read.ResumeWork()
}

// ResumeWork needs no quorum confirmation: nothing that depends on the read takes effect before the step's own round. The
// step's read set makes it serializable with all writes of the partition key.
func (r *itemRead) ResumeWork() {
	if !r.stepLink.IsLinked() {
		return // The step has ended during the load.
	}
	step, result := r.step, &keelsonv1.ItemReadResult{Id: r.request.Id}
	if r.loadError != nil {
		step.readError, result.Error = r.loadError, r.loadError.Message
	} else if !step.instance.member.Reads.Reserve(&r.reservation, &r.waitLink, r) {
		return
	} else if err := step.executeRead(r.request, result); errors.Is(err, record.ErrNotLoaded) {
		r.loadRows()
		return
	} else if err != nil {
		result.Error = record.TruncateError(err.Error())
	}
	r.sendResult(result)
	step.instance.table.engine.items.ReleasePage()
}

func (r *itemRead) sendResult(result *keelsonv1.ItemReadResult) {
	r.stepLink.Unlink()
	r.waitLink.Unlink()
	r.step.Worker.SendReadResult(&r.reservation, result)
}

// endReads follows every end of a task. It releases all that the task's item reads hold.
func (t *task) endReads() {
	if t.reads != nil {
		t.instance.table.engine.items.CloseReadSet(t.reads)
		t.endWriteHold(0)
	}
	for pending := range t.pendingReads.IterateValues() {
		pending.reservation.Release()
		pending.sendResult(&keelsonv1.ItemReadResult{Id: pending.request.Id, Error: fencedMessage})
	}
}

// loadRows resumes the read when the primary's misses are loaded. A failed load ends a client's call, and is retried
// for any other step.
func (r *itemRead) loadRows() {
	table := r.step.instance.table
	if !r.step.isClientCall() {
		r.reservation.LoadAndRetry(table.records, table.jobs, r.ResumeWork)
		return
	}
	table.records.LoadMisses(func(err *partition.LoadError) {
		if r.loadError = err; err == nil || job.IsDamage(err) {
			r.ResumeWork()
		}
	})
}

func (t *task) executeRead(request *keelsonv1.ItemRead, result *keelsonv1.ItemReadResult) (err error) {
	primary, items := t.instance.Partition, t.instance.table.engine.items
	workflowID := t.instance.Key.ID
	if t.reads == nil {
		t.openReadSet()
	}
	var isLoaded bool
	switch {
	case t.reads.CountReads() == maxReadsPerStep:
		return fmt.Errorf("the step has made %d reads, which is the limit", maxReadsPerStep)
	case request.Get != nil:
		if err := limits.ValidateKey("sort key", request.Get.SortKey); err != nil {
			return err
		}
		result.Get = &keelsonv1.GetResponse{}
		result.Get.Item, isLoaded = items.ReadItem(primary, t.reads, request.Get.SortKey)
	case request.Scan != nil:
		request.Scan.PartitionKey = workflowID
		if err := limits.ValidateScan(request.Scan); err != nil {
			return err
		}
		result.Scan, isLoaded, err = items.ScanItems(primary, t.reads, request.Scan)
	default:
		return errors.New("item read has neither get nor scan")
	}
	if err == nil && !isLoaded {
		return record.ErrNotLoaded
	}
	return err
}
