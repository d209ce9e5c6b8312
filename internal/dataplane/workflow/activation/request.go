package activation

import (
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file has the requester's side of requests. record/request.go describes their records.

// checkRequests returns the reason why a step cannot open requestCount requests, or nil.
func (t *task) checkRequests(requestCount int) error {
	if requestCount == 0 {
		return nil
	}
	if t.instance.Partition.GetClusterVersion() < id.ClusterVersion5 {
		return errors.New("a request needs cluster version 5; run `keelson cluster finalize-upgrade`")
	}
	openCount := int(t.instance.Control.CountOpenRequests()) + requestCount
	if t.reply != nil {
		openCount--
	}
	if openCount > record.MaxRequests {
		return fmt.Errorf("the workflow would have %d open requests; the limit is %d", openCount, record.MaxRequests)
	}
	return nil
}

// openRequests stores the request records of a step's effects, and completes messages, their outbox records.
func (t *task) openRequests(
	batch *partition.Batch, next *record.Control, cause []byte, effects []*keelsonv1.Effect, messages []wire.StoredMessage,
) {
	if record.CountRequests(effects) == 0 {
		return
	}
	w := t.instance
	for index, request := range w.MakeRequestRecords(cause, effects, messages) {
		if request == nil {
			continue
		}
		name := record.MakeRequestName(w.Partition.GetNextVersion(), index)
		timeout := clustertime.ConvertDuration(time.Duration(effects[index].ReplyTarget.TimeoutMs) * time.Millisecond)
		t.clocks.SetDelay(w.Partition, request, timeout)
		w.timers.storeTimer(batch, next, name, request)
		if effects[index].Sink == "" {
			messages[index].RequestName = []byte(name)
			messages[index].RequestDeadline = int64(t.clocks.GetSteadyTime() + timeout)
		}
	}
}

// describeReply returns keelsonv1.Task.Reply.
func (t *task) describeReply() *keelsonv1.Reply {
	if t.reply == nil {
		return nil
	}
	if t.reply.Status == keelsonv1.ReplyStatus_REPLY_STATUS_UNSPECIFIED {
		t.reply.Status = keelsonv1.ReplyStatus_REPLY_STATUS_TIMED_OUT
	}
	t.reply.PendingCount = max(t.instance.Control.CountOpenRequests(), 1) - 1
	return t.reply
}

// findTimedOutOutbox returns the outbox of the request to a sink whose timeout the step handles.
func (t *task) findTimedOutOutbox() (key record.OutboxKey, found bool) {
	if t.reply.GetStatus() != keelsonv1.ReplyStatus_REPLY_STATUS_TIMED_OUT || t.reply.Sink == "" {
		return record.OutboxKey{}, false
	}
	return record.MakeRequestOutboxKey(t.instance.Key, t.reply.Sink, t.timer.Name), true
}

// acceptsResult reports whether a result may replace the content of a request record, which may be nil. The time must be
// known. A step that has started with the timeout wins, even if the time has stepped back since.
func (w *Instance) acceptsResult(name string, request *wire.StoredMessage) bool {
	clocks := w.Partition.ReadClocks()
	return request != nil && !record.HasResult(request) && clocks.FindDueTime(request) > clocks.Time &&
		(w.step == nil || w.step.timer.Name != name)
}

// storeResult appends the reply to a request to the inbox, unless the request has another result or has timed out. If result
// has a key, it must be that of the request. The request record must be loaded, and the time known. The caller passes batch
// and next to commitMessages.
func (w *Instance) storeResult(batch *partition.Batch, next *record.Control, name string, result *keelsonv1.Reply, output []byte) {
	request, isLoaded := w.Partition.ReadRequestRecord(w.Key, name)
	partition.AssertLoaded(isLoaded)
	if !w.acceptsResult(name, request) || result.IdempotencyKey != "" && result.IdempotencyKey != request.Reply.IdempotencyKey {
		return
	}
	request.Reply.Status, request.Reply.Error, request.Payload = result.Status, result.Error, output
	if name < w.Control.GetFirstTimerName() {
		// The workflow has ended during the attempt. Its dead letter tells the operator the outcome.
		batch.Put(w.MakeTimerKey(name), w.Partition.EncodeRecord(request))
		return
	}
	if w.Partition.GetClusterVersion() >= id.ClusterVersion6 {
		w.RemoveTimer(batch, next, record.Timer{Time: id.Time(request.Time), Name: name})
		w.inbox.appendMessage(batch, next, &wire.StoredMessage{
			Method: request.Method, Payload: output, Cause: request.Cause, Reply: request.Reply, Metadata: request.Metadata,
		})
		next.ReplyCount++
		return
	}
	// Release 0.5.0 counts only request records as open requests.
	batch.Delete(w.MakeEntry(id.Time(request.Time), name))
	w.Partition.ReadClocks().SetDelay(w.Partition, request, 0)
	batch.Put(w.MakeTimerKey(name), w.Partition.EncodeRecord(request))
	batch.Put(w.MakeEntry(id.Time(request.Time), name))
	w.timers.arrivedReplies = append(w.timers.arrivedReplies, record.Timer{Time: id.Time(request.Time), Name: name})
}

// releaseReplies passes the records that storeResult has made due to the instance if the pool has room, and to the schedule if not. It
// reports whether the instance must advance.
func (w *Instance) releaseReplies() (mustAdvance bool) {
	timers := &w.timers
	mustAdvance = len(timers.arrivedReplies) > 0 && !w.isBlocked(false) && (w.run != nil || w.pool.AcceptsNewWork())
	for _, timer := range timers.arrivedReplies {
		if mustAdvance {
			timers.addDue(timer)
		} else {
			timers.addUpcoming(timer)
			w.scheduleEntry(timer.Time, timer.Name)
		}
	}
	timers.arrivedReplies = nil
	return mustAdvance
}

// cancelAttempts precedes the end of the workflow. TryReadTimers must have succeeded.
func (w *Instance) cancelAttempts() {
	if w.Control.RequestCount == 0 {
		return
	}
	partition.AssertLoaded(w.ScanTimers(func(name string, request *wire.StoredMessage) bool {
		if sink := request.Reply.GetSink(); sink != "" {
			w.table.outboxes.CancelAttempt(record.MakeRequestOutboxKey(w.Key, sink, name))
		}
		return true
	}))
}

// FindRequestDeadline implements outbox.Requesters.
func (t *LiveTable) FindRequestDeadline(requester record.Key, name string) (deadline id.Time, isLoaded bool) {
	request, isLoaded := t.records.ReadRequestRecord(requester, name)
	if !t.TryReadInstance(requester) || !isLoaded {
		return 0, false
	}
	workflow := t.LoadInstance(requester)
	defer workflow.EndInspection()
	if !workflow.acceptsResult(name, request) || name < workflow.Control.GetFirstTimerName() {
		return 0, true
	}
	clocks := t.records.ReadClocks()
	return clocks.FindDueTime(request) - clocks.StepTotal, true
}

// TryReadRequester implements outbox.Requesters.
func (t *LiveTable) TryReadRequester(requester record.Key, name string) (isLoaded bool) {
	isLoaded = t.records.TryReadRequestRecord(requester, name)
	return t.TryReadInstance(requester) && isLoaded
}

// ProposeResult implements outbox.Requesters.
func (t *LiveTable) ProposeResult(batch *partition.Batch, requester record.Key, name string, result *keelsonv1.Reply, output []byte) {
	workflow := t.LoadInstance(requester)
	next := workflow.Control
	workflow.storeResult(batch, &next, name, result, output)
	workflow.inbox.commitMessages(batch, next, nil)
}
