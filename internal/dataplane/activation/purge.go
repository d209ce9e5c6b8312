package activation

import (
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A purge deletes the items and the workflows of a partition key in one log entry, by key range and whatever their size
// is. Three kinds of record stay. Without kindSender and kindReceipt, a repeated transfer would store its messages
// again. Request records lose their replies, in that entry and by the job of erasure.go.

// MethodPurge is the value of wire.Invocation.Method for a keelsonv1.PurgeRequest.
const MethodPurge = "Purge"

// maxPurgeIndexBytes bounds the deletes of schedule and listing entries in one log entry. An entry that a failover leaves
// behind is harmless.
const maxPurgeIndexBytes = 4 << 20

// purgeTargets holds what has entries in the schedule or the listing, or is in memory.
type purgeTargets struct {
	workflowTypes []string
	outboxes      []storedOutbox
	// effectCount also covers the outboxes of earlier pages.
	effectCount uint64
}

func validatePurge(primary *primaryState, body *keelsonv1.PurgeRequest) error {
	err := errors.Join(limits.ValidatePartitionKey("partition key", body.PartitionKey), limits.ValidateKey("request ID", body.RequestId))
	if err != nil {
		return err
	}
	return partition.ValidateOwnership(primary.Primary, "partition key", body.PartitionKey)
}

func (s *Service) handlePurge(primary *primaryState, request *wire.Request, body *keelsonv1.PurgeRequest, respond partition.Responder) error {
	if err := validatePurge(primary, body); err != nil {
		return err
	}
	scan := &purgeScan{partitionKey: body.PartitionKey}
	s.continuePurge(primary, request, body, scan, func(response *wire.Response) {
		scan.link.unlinkEntry()
		respond(response)
	})
	return nil
}

// continuePurge reads the next page of scan, and proposes the purge if that is the last one.
func (s *Service) continuePurge(primary *primaryState, request *wire.Request, body *keelsonv1.PurgeRequest, scan *purgeScan, respond partition.Responder) {
	retry := func() { s.continuePurge(primary, request, body, scan, respond) }
	page, hasPage := scan.readPage(primary)
	if hasPage && page.nextKey != nil {
		scan.addPage(primary, page)
		continueRequest(primary, respond, retry)
		return
	}
	operation := kv.Operation{
		PartitionKey: body.PartitionKey, RequestID: body.RequestId, BodyHash: kv.HashBody(&wire.Invocation{Method: MethodPurge}),
		Session: request.Session, Retry: request.Retry, IsDeleteOnly: true,
	}
	hasOperation := s.config.Items.TryReadOperation(primary.Primary, &operation)
	targets, hasTargets := s.findPurgeTargets(primary, body.PartitionKey)
	batch, nextRequestID, hasReplies := kv.EraseReplies(primary.Primary, body.PartitionKey, "", math.MaxUint64)
	senderJobs, nextSenderSuffix, hasSenders := makeSenderJobs(primary, body.PartitionKey, "")
	if !hasPage || !hasOperation || !hasTargets || !hasReplies || !hasSenders {
		kv.LoadAndRetry(primary.Primary, respond, retry)
		return
	}
	targets.outboxes, targets.effectCount = append(page.outboxes, scan.sinkOutboxes...), scan.countEffects(page)
	// A repeated purge waits too, because the primary of the first attempt may have stopped.
	respondAfterErasure := func(response *wire.Response) {
		if response.Code == wire.Code_CODE_OK {
			s.awaitReplyErasure(primary, kv.RespondAfter(proto.CloneOf(response), respond))
		} else {
			respond(response)
		}
	}
	if s.config.Items.AdmitOperation(primary.Primary, &operation, respondAfterErasure) {
		batch = append(batch, senderJobs...)
		s.storeErasureJobs(primary, &batch, body.PartitionKey, nextRequestID, nextSenderSuffix)
		s.proposePurge(primary, &operation, targets, batch, respondAfterErasure)
	}
}

// findPurgeTargets finds the workflow types. It also names the rows of proposePurge.
func (s *Service) findPurgeTargets(primary *primaryState, workflowID string) (targets purgeTargets, isLoaded bool) {
	isLoaded = s.tryReadCounters(primary)
	for _, kind := range [...]keys.Kind{kindControl, kindState} {
		prefix := keys.AppendKeyPrefix(nil, primary.GetID().GetTable(), workflowID, kind)
		query := partition.Query{Range: keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)}}
		if kind == kindState {
			query.Summarize = summarizeState
		}
		isLoaded = primary.TryScan(query, func(key, _ []byte) bool {
			workflowType, _ := splitName(key[len(prefix):])
			targets.workflowTypes = append(targets.workflowTypes, workflowType)
			return true
		}) && isLoaded
	}
	// The first step of a workflow may have read an item.
	for workflow := range primary.instanceList.iterateValues() {
		if workflow.key.workflowID == workflowID {
			targets.workflowTypes = append(targets.workflowTypes, workflow.key.workflowType)
		}
	}
	slices.Sort(targets.workflowTypes)
	targets.workflowTypes = slices.Compact(targets.workflowTypes)
	for _, workflowType := range targets.workflowTypes {
		stored := s.readStoredInstance(primary, instanceKey{workflowType, workflowID})
		isLoaded = stored != nil && s.tryReadTimers(stored) && isLoaded
	}
	return targets, isLoaded
}

// readStoredInstance returns an instance that is not in the live table and only serves reads, or nil after a miss.
func (s *Service) readStoredInstance(primary *primaryState, key instanceKey) *instance {
	if !s.tryReadInstanceRows(primary, key) {
		return nil
	}
	stored := &instance{primary: primary, key: key}
	stored.control = s.readControl(stored)
	return stored
}

func (s *Service) proposePurge(primary *primaryState, operation *kv.Operation, targets purgeTargets, batch partition.Batch, respond partition.Responder) {
	result := &keelsonv1.PurgeResponse{UndeliveredEffectCount: targets.effectCount}
	var deletes partition.Batch
	var workflows []*instance
	for _, workflowType := range targets.workflowTypes {
		workflow := s.loadInstance(primary, instanceKey{workflowType, operation.PartitionKey})
		if workflow.control.isStored() {
			result.WorkflowCount++
		}
		s.resetWorkflow(workflow, &deletes)
		workflows = append(workflows, workflow)
	}
	for _, stored := range targets.outboxes {
		deletes.Delete(makeOutboxEntry(primary, stored.key, stored.control.WakeTime))
		s.forgetPurgedOutbox(primary, stored.key)
	}
	resetPurgeScans(primary, operation.PartitionKey)
	if result.UndeliveredEffectCount > 0 {
		s.addEffectCount(primary, &batch, -int64(result.UndeliveredEffectCount))
	}
	purged := listPurgedRanges(primary, operation.PartitionKey)
	s.disownDiscardedDeliveries(primary, purged)
	batch = append(batch, takeMutations(&deletes, maxPurgeIndexBytes)...)
	for _, keyRange := range purged {
		batch.DeleteRange(keyRange.Start, keyRange.End)
	}
	response := makeBodyResponse(result)
	s.config.Items.RecordResult(primary.Primary, &batch, operation, response)
	primary.Propose(batch, kv.RespondAfter(response, respond))
	for len(deletes) > 0 {
		primary.Propose(takeMutations(&deletes, maxPurgeIndexBytes), nil)
	}
	for _, workflow := range workflows {
		s.advanceWorkflow(workflow)
	}
}

// listPurgedRanges names the records that stay, so a purge also covers any kind that is added later.
func listPurgedRanges(primary *primaryState, partitionKey string) keys.RangeSet {
	makePrefix := func(kind keys.Kind) []byte {
		return keys.AppendKeyPrefix(nil, primary.GetID().GetTable(), partitionKey, kind)
	}
	purged := keys.RangeSet{{Start: makePrefix(0), End: makePrefix(0xff)}}
	for _, kind := range [...]keys.Kind{keys.KindRequest, kindReceipt, kindSender} {
		purged = purged.Remove(keys.Range{Start: makePrefix(kind), End: makePrefix(kind + 1)})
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

// resetWorkflow fences a workflow, and deletes its state, its timers and its control record. The caller deletes the inbox
// and the dead letters, proposes batch, and advances the workflow. Calls that wait then find a new workflow.
func (s *Service) resetWorkflow(workflow *instance, batch *partition.Batch) {
	workflow.idleLink.unlinkEntry()
	s.fenceActivation(workflow, ReasonEnded)
	next := workflow.control
	s.discardTimers(workflow, batch, &next, func(string) bool { return true })
	s.deleteState(workflow, batch)
	s.saveControl(workflow, batch, initialControl)
	s.recheckQueues(workflow.primary, workflow.pool.key)
	workflow.lossCount, workflow.conflictCount = 0, 0
}
