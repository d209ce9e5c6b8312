package activation

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxDescribedEntries bounds each list in a DescribeResponse.
	maxDescribedEntries = 100
	defaultListLimit    = 1000
	// maxListedEntries bounds the entries that one page visits, whether or not they match the filter.
	maxListedEntries = 10_000
	maxListBytes     = 1 << 20
)

func (s *Service) handleDescribe(primary *primaryState, request *keelsonv1.DescribeRequest, respond partition.Responder) error {
	key := instanceKey{request.Type, request.Id}
	if err := validateInstanceKey(primary, key); err != nil {
		return err
	}
	if request.AfterDeadLetterId != "" {
		if err := validateDeadLetterIDs([]string{request.AfterDeadLetterId}); err != nil {
			return err
		}
	}
	if !s.tryReadInstance(primary, key) {
		return errNotLoaded
	}
	workflow := s.loadInstance(primary, key)
	firstPage, hasOutboxes := s.readOutboxPage(primary, key, nil)
	description, isLoaded := s.describeWorkflow(workflow, firstPage.outboxes)
	if isLoaded = isLoaded && hasOutboxes; isLoaded {
		description.DeadLetters, isLoaded = s.listDeadLetters(workflow, request.AfterDeadLetterId)
	}
	exists := workflow.control.isStored() || workflow.step != nil || description.GetUndeliveredEffectCount() > 0
	if exists && isLoaded && !workflow.control.isStored() && workflow.step == nil {
		description.Status = statusDeleted
	}
	if workflow.idleLink.owner == nil {
		s.retainInstance(workflow)
	}
	switch {
	case !isLoaded:
		return errNotLoaded
	case exists:
		s.finishDescription(primary, key, firstPage.nextKey, description, respond)
	default:
		respondAfterBarrier(primary, makeNotFound(key), respond)
	}
	return nil
}

func describeMessage(timerName string, message *wire.StoredMessage) *keelsonv1.PendingMessage {
	if isDelayedMessage(timerName) {
		timerName = ""
	}
	return &keelsonv1.PendingMessage{TimerName: timerName, Method: message.Method, Time: timestamppb.New(time.UnixMicro(message.Time))}
}

func (s *Service) describeWorkflow(workflow *instance, outboxes []storedOutbox) (description *keelsonv1.DescribeResponse, isLoaded bool) {
	if !s.tryReadState(workflow) {
		return nil, false
	}
	state := s.readState(workflow)
	current := workflow.control
	description = &keelsonv1.DescribeResponse{
		Status: current.getVisibleStatus(), ActivationNumber: state.activationNumber, StepCount: state.stepCount, State: bytes.Clone(state.data),
		Resident: current.resident, InboxCount: current.inboxTail - current.inboxHead, TimerCount: uint64(current.timerCount),
		LastError: current.lastError, FailureCount: current.failureCount, DeadLetterCount: current.deadLetterCount,
	}
	if workflow.member != nil && (!workflow.member.removed || workflow.step != nil) {
		description.ActivationNumber = workflow.number
		description.Worker = workflow.member.worker.name
	}
	if workflow.step != nil {
		description.RunningMethod = workflow.step.method
		if workflow.step.call == nil && workflow.conflictCount >= maxConflicts {
			description.LastError = fmt.Sprintf(conflictFormat, workflow.conflictCount)
		}
	}
	isLoaded = true
	for sequence := current.inboxHead; sequence < min(current.inboxTail, current.inboxHead+maxDescribedEntries); sequence++ {
		if message, hasMessage := readMessage(workflow.primary, s.makeInboxKey(workflow, sequence), summarizeMessage); !hasMessage {
			isLoaded = false
		} else if message != nil {
			description.InboxMessages = append(description.InboxMessages, describeMessage("", message))
		}
	}
	hasTimers := s.scanTimers(workflow, func(name string, timer *wire.StoredMessage) bool {
		timer.Time = int64(readClocks(workflow.primary).describeDueTime(timer))
		description.Timers = append(description.Timers, describeMessage(name, timer))
		return len(description.Timers) < maxDescribedEntries
	})
	for index, stored := range outboxes {
		summary := &keelsonv1.OutboxSummary{
			EffectCount: stored.control.Tail - stored.control.Head, FailureCount: stored.control.FailureCount, LastError: stored.control.LastError,
		}
		if stored.key.destination.kind == poolOfSink {
			summary.Sink = stored.key.destination.name
		} else {
			summary.WorkflowType = stored.key.destination.name
			summary.WorkflowId = stored.key.destinationID
		}
		description.UndeliveredEffectCount += summary.EffectCount
		if index < maxDescribedEntries {
			description.Outboxes = append(description.Outboxes, summary)
		}
	}
	return description, isLoaded && hasTimers
}

// makeListRange returns the part of the listing that remains after the request's page token.
func makeListRange(primary *primaryState, prefix []byte, request *keelsonv1.ListRequest) (keys.Range, error) {
	start := bytes.Clone(prefix)
	if request.Type != "" {
		if err := validateName("workflow type", request.Type); err != nil {
			return keys.Range{}, err
		}
		start = appendName(start, request.Type)
	}
	bounds := keys.Range{Start: start, End: keys.MakePrefixEnd(start)}
	if request.PageToken == "" {
		return bounds, nil
	}
	index, position, found := strings.Cut(request.PageToken, ".")
	suffix, err := base64.RawURLEncoding.DecodeString(position)
	first := append(bytes.Clone(prefix), suffix...)
	if !found || err != nil || index != strconv.Itoa(int(primary.GetID().GetIndex())) || len(suffix) > 0 && !bytes.HasPrefix(first, start) {
		return keys.Range{}, fmt.Errorf("page token %.64q did not come from a list response with the same filter", request.PageToken)
	}
	if len(suffix) > 0 {
		bounds.Start = first
	}
	return bounds, nil
}

func (s *Service) handleList(primary *primaryState, request *keelsonv1.ListRequest, respond partition.Responder) error {
	limit := int(request.Limit)
	if limit == 0 {
		limit = defaultListLimit
	} else if limit > maxListedEntries {
		return fmt.Errorf("list limit is %d workflows; the limit is %d workflows", limit, maxListedEntries)
	}
	page := &keelsonv1.ListResponse{}
	if nextIndex := primary.GetID().GetIndex() + 1; nextIndex < primary.GetTable().GetPartitionCount() {
		page.NextPageToken = fmt.Sprintf("%d.", nextIndex)
	}
	fillPage := listWorkflows
	if request.Stuck {
		fillPage = s.listStuckWorkflows
	}
	if err := fillPage(primary, request, limit, page); err != nil {
		return err
	}
	respondAfterBarrier(primary, makeBodyResponse(page), respond)
	return nil
}

func listWorkflows(primary *primaryState, request *keelsonv1.ListRequest, limit int, page *keelsonv1.ListResponse) error {
	prefix := keys.AppendPartitionPrefix(nil, primary.GetRange(), kindListing)
	bounds, err := makeListRange(primary, prefix, request)
	if err != nil {
		return err
	}
	visitedCount := 0
	size := 0
	isLoaded := primary.GetCommitted().TryScan(partition.Query{Range: bounds, RowLimit: limit + 1}, func(key, value []byte) bool {
		if len(page.Workflows) == limit || visitedCount == maxListedEntries || size >= maxListBytes {
			page.NextPageToken = makePageToken(primary, key[len(prefix):])
			return false
		}
		visitedCount++
		if listed := decodeListingValue(value); request.Status == 0 || request.Status == listed.status {
			page.Workflows = append(page.Workflows, makeSummary(key[len(prefix):], listed))
			size += len(key)
		}
		return true
	})
	if !isLoaded {
		return errNotLoaded
	}
	return nil
}
