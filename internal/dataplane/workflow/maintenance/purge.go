package maintenance

import (
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/feed"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A purge deletes the items and the workflows of a partition key in one log entry, by key range and whatever their size
// is. Three kinds of record stay. Without record.KindSender and record.KindReceipt, a repeated transfer would store its
// messages again. Request records lose their replies, in that entry and by the job of erasure.go.

// maxPurgeIndexBytes bounds the deletes of schedule and listing entries in one log entry. An entry that a failover leaves
// behind is harmless.
const maxPurgeIndexBytes = 4 << 20

// Purger erases partition keys.
type Purger struct {
	// Erasure finishes the work of purges.
	Erasure *Erasure

	feed      *feed.Feed
	items     *kv.Service
	records   *record.Partition
	outboxes  *outbox.Sender
	instances *activation.LiveTable
}

// NewPurger returns the Purger of a primary.
func NewPurger(p Partition) *Purger {
	return &Purger{newErasure(p), p.Feed, p.Items, p.Records, p.Outboxes, p.Instances}
}

// purge is a request in progress.
type purge struct {
	*Purger
	operation kv.Operation
	scan      *outbox.PurgeScan
	respond   partition.Responder
}

// HandlePurge takes the decoded body of request.
func (p *Purger) HandlePurge(request *wire.Request, body *keelsonv1.PurgeRequest, respond partition.Responder) error {
	err := errors.Join(limits.ValidatePartitionKey("partition key", body.PartitionKey), limits.ValidateKey("request ID", body.RequestId))
	if err == nil {
		err = partition.ValidateOwnership(p.records.Primary, "partition key", body.PartitionKey)
	}
	if err != nil {
		return err
	}
	started := &purge{Purger: p, scan: p.outboxes.StartPurgeScan(body.PartitionKey)}
	started.operation = kv.Operation{
		PartitionKey: body.PartitionKey, RequestID: body.RequestId,
		BodyHash: kv.HashBody(&wire.Invocation{Method: request.Workflow.Method}),
		Session:  request.Session, Retry: request.Retry, IsDeleteOnly: true,
	}
	started.respond = func(response *wire.Response) {
		started.scan.Close()
		respond(response)
	}
	started.readPage()
	return nil
}

// readPage reads the next page of outboxes, and proposes the purge if that is the last one.
func (p *purge) readPage() {
	page, hasPage := p.scan.ReadPage()
	if hasPage && page.NextKey != nil {
		p.scan.AddPage(page)
		continueRequest(p.records, p.respond, p.readPage)
		return
	}
	primary, operation := p.records.Primary, p.operation
	hasOperation := p.items.TryReadOperation(primary, &operation)
	workflowTypes, hasWorkflows := p.findWorkflowTypes()
	batch, nextRequestID, hasReplies := kv.EraseReplies(primary, operation.PartitionKey, "", math.MaxUint64)
	senderJobs, nextSenderSuffix, hasSenders := makeSenderJobs(p.records, operation.PartitionKey, "")
	if !hasPage || !hasOperation || !hasWorkflows || !hasReplies || !hasSenders {
		kv.LoadAndRetry(primary, p.respond, p.readPage)
		return
	}
	if p.items.AdmitOperation(primary, &operation, p.respondAfterErasure) {
		batch = append(batch, senderJobs...)
		p.Erasure.storeJobs(&batch, operation.PartitionKey, nextRequestID, nextSenderSuffix)
		p.proposePurge(&operation, workflowTypes, page, batch)
	}
}

// respondAfterErasure also serves a repeated purge, because the primary of the first attempt may have stopped.
func (p *purge) respondAfterErasure(response *wire.Response) {
	if response.Code == wire.Code_CODE_OK {
		p.Erasure.waitForReplies(kv.RespondAfter(proto.CloneOf(response), p.respond))
	} else {
		p.respond(response)
	}
}

// findWorkflowTypes also names the rows of proposePurge.
func (p *purge) findWorkflowTypes() (workflowTypes []string, isLoaded bool) {
	workflowID := p.operation.PartitionKey
	isLoaded = p.records.TryReadCounters()
	for _, kind := range [...]keys.Kind{record.KindControl, record.KindState} {
		prefix := p.records.MakeIDPrefix(workflowID, kind)
		query := partition.Query{Range: record.MakePrefixRange(prefix)}
		if kind == record.KindState {
			query.Summarize = record.SummarizeState
		}
		isLoaded = p.records.TryScan(query, func(key, _ []byte) bool {
			workflowType, _ := record.SplitName(key[len(prefix):])
			workflowTypes = append(workflowTypes, workflowType)
			return true
		}) && isLoaded
	}
	// The first step of a workflow may have read an item.
	for workflow := range p.instances.IterateInstances() {
		if workflow.Key.ID == workflowID {
			workflowTypes = append(workflowTypes, workflow.Key.Type)
		}
	}
	slices.Sort(workflowTypes)
	workflowTypes = slices.Compact(workflowTypes)
	for _, workflowType := range workflowTypes {
		stored := p.records.ReadWorkflow(record.Key{Type: workflowType, ID: workflowID})
		isLoaded = stored != nil && stored.TryReadTimers() && isLoaded
	}
	return workflowTypes, isLoaded
}

func (p *purge) proposePurge(
	operation *kv.Operation, workflowTypes []string, lastPage record.OutboxPage, batch partition.Batch,
) {
	result := &keelsonv1.PurgeResponse{}
	var deletes partition.Batch
	var workflows []*activation.Instance
	for _, workflowType := range workflowTypes {
		workflow := p.instances.LoadInstance(record.Key{Type: workflowType, ID: operation.PartitionKey})
		if workflow.Control.IsStored() {
			result.WorkflowCount++
		}
		workflow.Reset(&deletes)
		workflows = append(workflows, workflow)
	}
	result.UndeliveredEffectCount = p.scan.RemoveOutboxes(lastPage, &batch, &deletes)
	purged := listPurgedRanges(p.records, operation.PartitionKey)
	p.outboxes.InvalidateDeliveries(purged)
	batch = append(batch, takeMutations(&deletes, maxPurgeIndexBytes)...)
	for _, keyRange := range purged {
		batch.DeleteRange(keyRange.Start, keyRange.End)
	}
	p.feed.RecordPurge(&batch, operation.PartitionKey)
	response := record.MakeBodyResponse(result)
	p.items.RecordResult(p.records.Primary, &batch, operation, response)
	p.records.Propose(batch, kv.RespondAfter(response, p.respondAfterErasure))
	for len(deletes) > 0 {
		p.records.Propose(takeMutations(&deletes, maxPurgeIndexBytes), nil)
	}
	for _, workflow := range workflows {
		workflow.Advance()
	}
}

// listPurgedRanges names the records that stay, so a purge also covers any kind that is added later.
func listPurgedRanges(records *record.Partition, partitionKey string) keys.RangeSet {
	purged := keys.RangeSet{{Start: records.MakeIDPrefix(partitionKey, 0), End: records.MakeIDPrefix(partitionKey, 0xff)}}
	for _, kind := range [...]keys.Kind{keys.KindRequest, record.KindReceipt, record.KindSender} {
		purged = purged.Remove(record.MakePrefixRange(records.MakeIDPrefix(partitionKey, kind)))
	}
	return purged
}

// takeMutations removes and returns the leading mutations of source, up to the one that reaches maxBytes.
func takeMutations(source *partition.Batch, maxBytes int) partition.Batch {
	whole := *source
	for len(*source) > 0 && len(whole)-len(*source) < maxBytes {
		_, *source = source.SplitFirst()
	}
	return slices.Clip(whole[:len(whole)-len(*source)])
}
