package maintenance

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Inspector describes and lists workflows.
type Inspector struct {
	dispatcher *dispatch.Dispatcher
	records    *record.Partition
	instances  *activation.LiveTable
}

// NewInspector returns the Inspector of a primary.
func NewInspector(p Partition) *Inspector { return &Inspector{p.Dispatcher, p.Records, p.Instances} }

// HandleDescribe answers with a keelsonv1.DescribeResponse.
func (i *Inspector) HandleDescribe(request *keelsonv1.DescribeRequest, respond partition.Responder) error {
	key := record.Key{Type: request.Type, ID: request.Id}
	if err := i.records.ValidateKey(key); err != nil {
		return err
	}
	if request.AfterDeadLetterId != "" {
		if err := record.ValidateDeadLetterIDs([]string{request.AfterDeadLetterId}); err != nil {
			return err
		}
	}
	if !i.instances.TryReadInstance(key) {
		return record.ErrNotLoaded
	}
	workflow := i.instances.LoadInstance(key)
	firstPage, hasOutboxes := i.records.ReadOutboxPage(key, nil)
	description := workflow.Describe()
	isLoaded := description != nil && describeMessages(&workflow.Workflow, description) && hasOutboxes
	if isLoaded {
		description.DeadLetters, isLoaded = workflow.ListDeadLetters(request.AfterDeadLetterId)
	}
	exists := workflow.Exists()
	workflow.EndInspection()
	switch {
	case !isLoaded:
		return record.ErrNotLoaded
	case !exists && firstPage.CountEffects() == 0:
		respondAfterBarrier(i.records, makeNotFound(key), respond)
		return nil
	case !exists:
		description.Status = record.StatusDeleted
	}
	for _, stored := range firstPage.Outboxes[:min(len(firstPage.Outboxes), record.MaxDescribedEntries)] {
		description.Outboxes = append(description.Outboxes, describeOutbox(stored))
	}
	i.countEffects(key, firstPage, description, respond)
	return nil
}

func describeMessage(timerName string, message *wire.StoredMessage) *keelsonv1.PendingMessage {
	if record.IsDelayedMessage(timerName) {
		timerName = ""
	}
	return &keelsonv1.PendingMessage{
		TimerName: timerName, Method: message.Method, Time: record.DescribeTime(message),
	}
}

func describeRequest(request *wire.StoredMessage) *keelsonv1.OpenRequest {
	return &keelsonv1.OpenRequest{Method: request.Method, Time: timestamppb.New(time.UnixMicro(request.Time)), Reply: request.Reply}
}

// describeMessages adds the first inbox messages, timers and requests.
func describeMessages(workflow *record.Workflow, description *keelsonv1.DescribeResponse) (isLoaded bool) {
	records, current := workflow.Partition, &workflow.Control
	isLoaded = true
	for sequence := current.InboxHead; sequence < min(current.InboxTail, current.InboxHead+record.MaxDescribedEntries); sequence++ {
		if message, hasMessage := records.ReadMessage(workflow.MakeInboxKey(sequence), record.SummarizeMessage); !hasMessage {
			isLoaded = false
		} else if message.GetReply() != nil {
			description.OpenRequests = append(description.OpenRequests, describeRequest(message))
		} else if message != nil {
			description.InboxMessages = append(description.InboxMessages, describeMessage("", message))
		}
	}
	return workflow.ScanTimers(func(name string, timer *wire.StoredMessage) bool {
		timer.Time = int64(records.ReadClocks().DescribeDueTime(timer))
		switch {
		case timer.Reply == nil && len(description.Timers) < record.MaxDescribedEntries:
			description.Timers = append(description.Timers, describeMessage(name, timer))
		case timer.Reply != nil && len(description.OpenRequests) < record.MaxDescribedEntries:
			description.OpenRequests = append(description.OpenRequests, describeRequest(timer))
		}
		return true
	}) && isLoaded
}

func describeOutbox(stored record.Outbox) *keelsonv1.OutboxSummary {
	summary := &keelsonv1.OutboxSummary{
		EffectCount: stored.CountEffects(), FailureCount: stored.Control.FailureCount, LastError: stored.Control.LastError,
	}
	if destination := stored.Key.Destination; destination.Kind == record.PoolOfSink {
		summary.Sink = destination.Name
	} else {
		summary.WorkflowType, summary.WorkflowId = destination.Name, stored.Key.DestinationID
	}
	return summary
}

// countEffects adds the effects of page and of the later pages, and responds.
func (i *Inspector) countEffects(
	sender record.Key, page record.OutboxPage, description *keelsonv1.DescribeResponse, respond partition.Responder,
) {
	description.UndeliveredEffectCount += page.CountEffects()
	nextKey := page.NextKey
	if nextKey == nil {
		respondAfterBarrier(i.records, record.MakeBodyResponse(description), respond)
		return
	}
	var readPage func()
	readPage = func() {
		if next, isLoaded := i.records.ReadOutboxPage(sender, nextKey); isLoaded {
			i.countEffects(sender, next, description, respond)
		} else {
			kv.LoadAndRetry(i.records.Primary, respond, readPage)
		}
	}
	continueRequest(i.records, respond, readPage)
}
