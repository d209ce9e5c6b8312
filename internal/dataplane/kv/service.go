// Package kv implements items on a partition's primary: reads, scans, conditional atomic writes and deduplication.
// It is pure logic. Workflows reuse its evaluation and deduplication.
package kv

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Service serves the primaries of one shard. Its methods take requests that passed validation.
type Service struct {
	states map[id.Partition]*deduplicationState
	// latestState is that of latestPrimary. One request asks for it several times.
	latestPrimary partition.Primary
	latestState   *deduplicationState

	readSets    map[readSetOwner][]*ReadSet
	freeReplies []*reply
	freePages   []*pageBuffer
	freeGets    []*waitingGet
	// Scratch space that is reused between requests.
	keyBuffer, valueBuffer []byte
	batchBuffer            partition.Batch
	response               wire.Response
	getResponse            keelsonv1.GetResponse
	item                   keelsonv1.Item
}

// NewService returns a Service without primaries.
func NewService() *Service {
	return &Service{states: map[id.Partition]*deduplicationState{}, readSets: map[readSetOwner][]*ReadSet{}}
}

// StopPrimary discards what the service holds for primary.
func (s *Service) StopPrimary(primary partition.Primary) {
	delete(s.states, primary.GetID())
	s.latestPrimary = nil
}

// MakeError returns a response without a body.
func MakeError(code wire.Code, message string) *wire.Response {
	return &wire.Response{Code: code, Message: message}
}

// RespondAfter returns a completion that sends result, or CODE_INTERRUPTED if the primary stopped first.
func RespondAfter(result *wire.Response, respond partition.Responder) partition.Completion {
	return func(succeeded bool) {
		if succeeded {
			respond(result)
		} else {
			respond(MakeError(wire.Code_CODE_INTERRUPTED, ""))
		}
	}
}

// HandleGet reads one item. It retains request until the response.
func (s *Service) HandleGet(primary partition.Primary, request *keelsonv1.GetRequest, respond partition.Responder) {
	get := takeOrCreate(&s.freeGets)
	if get.done == nil {
		get.service = s
		get.done = get.readAndRespond
	}
	get.primary = primary
	get.request = request
	get.respond = respond
	primary.Confirm(get.done)
}

// HandleScan reads one page of items. It retains request until the response.
func (s *Service) HandleScan(primary partition.Primary, request *keelsonv1.ScanRequest, respond partition.Responder) {
	r := s.takeReply(respond, wire.Code_CODE_NOT_PRIMARY)
	r.page = takeOrCreate(&s.freePages)
	switch isLoaded, err := r.page.readPage(primary.GetCommitted(), primary.GetID().GetTable(), request); {
	case err != nil:
		r.response.Code = wire.Code_CODE_INVALID_ARGUMENT
		r.response.Message = err.Error()
		r.completeRequest(true)
	case !isLoaded:
		r.releaseReply()
		LoadAndRetry(primary, respond, func() { s.HandleScan(primary, request, respond) })
	default:
		r.response.Scan = &r.page.response
		primary.Confirm(r.done)
	}
}

// HandleWrite executes request.Write at most once. It retains request until the response.
func (s *Service) HandleWrite(primary partition.Primary, request *wire.Request, respond partition.Responder) {
	write := request.Write
	operation := Operation{PartitionKey: write.PartitionKey, RequestID: write.RequestId, Session: request.Session, Retry: request.Retry}
	isLoaded := s.RequireOperation(primary, &operation)
	if !s.RequireChanges(primary, write.PartitionKey, write.Conditions, write.Mutations) || !isLoaded {
		LoadAndRetry(primary, respond, func() { s.HandleWrite(primary, request, respond) })
		return
	}
	if operation.RequestID != "" {
		operation.BodyHash = HashBody(&keelsonv1.WriteRequest{Conditions: write.Conditions, Mutations: write.Mutations})
	}
	if !s.AdmitOperation(primary, &operation, respond) {
		return
	}
	s.batchBuffer = s.batchBuffer[:0]
	counters, err := s.EvaluateChanges(primary, &s.batchBuffer, write.PartitionKey, write.Conditions, write.Mutations)
	if err != nil {
		s.RejectOperation(primary, &operation, MakeError(wire.Code_CODE_FAILED_PRECONDITION, err.Error()), respond)
		return
	}
	r := s.takeReply(respond, wire.Code_CODE_INTERRUPTED)
	r.response.Write = &r.write
	r.write.Version = primary.GetNextVersion()
	r.write.Counters = counters
	s.RecordResult(primary, &s.batchBuffer, &operation, &r.response)
	primary.Propose(bytes.Clone(s.batchBuffer), r.done)
}
