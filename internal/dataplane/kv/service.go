// Package kv implements items on a partition's primary: reads, scans, conditional atomic writes and deduplication.
// It is pure logic. Workflows reuse its evaluation and deduplication.
package kv

import (
	"errors"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Service serves the primaries of one shard. Its methods take requests that passed validation.
type Service struct {
	// RecordChange extends the next batch of a primary whose table has a subscription.
	RecordChange func(primary partition.Primary, batch *partition.Batch, partitionKey string)

	states map[id.Partition]*deduplicationState
	// latestState is that of latestPrimary. One request asks for it several times.
	latestPrimary partition.Primary
	latestState   *deduplicationState

	readSets   map[readSetOwner][]*ReadSet
	writeHolds intrusive.List[*WriteHold]
	// heldBytes is the sum over writeHolds.
	heldBytes           int
	freeReplies         []*reply
	freeGets, freeScans readPool
	spareValues         partition.SpareBuffer
	// lentValues belongs to the last result of ScanItems.
	lentValues []byte
	// Scratch space that is reused between requests.
	keyBuffer, valueBuffer []byte
	batchBuffer            partition.Batch
}

// NewService returns a Service without primaries.
func NewService() *Service {
	return &Service{states: map[id.Partition]*deduplicationState{}, readSets: map[readSetOwner][]*ReadSet{}}
}

// StopPrimary discards what the service holds for primary.
func (s *Service) StopPrimary(primary partition.Primary) {
	delete(s.states, primary.GetID())
	s.latestPrimary = nil
	s.refuseHeldWrites(primary)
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

// HandleWrite executes request.Write at most once. It retains request until the response.
func (s *Service) HandleWrite(primary partition.Primary, request *wire.Request, respond partition.Responder) {
	write := request.Write
	if hold := s.findWriteHold(primary, write.PartitionKey, write.Mutations); hold != nil {
		hold.addWrite(request, respond)
		return
	}
	operation := Operation{PartitionKey: write.PartitionKey, RequestID: write.RequestId, Session: request.Session, Retry: request.Retry}
	isLoaded := s.TryReadOperation(primary, &operation)
	if !s.TryReadChanges(primary, write.PartitionKey, write.Conditions, write.Mutations) || !isLoaded {
		LoadAndRetry(primary, respond, func() { s.HandleWrite(primary, request, respond) })
		return
	}
	if operation.RequestID != "" {
		operation.BodyHash = HashBody(&keelsonv1.WriteRequest{Conditions: write.Conditions, Mutations: write.Mutations})
	}
	operation.IsDeleteOnly = len(write.Mutations) > 0 &&
		!slices.ContainsFunc(write.Mutations, func(mutation *keelsonv1.Mutation) bool { return mutation.GetDelete() == nil })
	if !s.AdmitOperation(primary, &operation, respond) {
		return
	}
	s.batchBuffer = s.batchBuffer[:0]
	counters, err := s.EvaluateChanges(primary, primary.ReadClock().ExpiryTime, &s.batchBuffer,
		write.PartitionKey, write.Conditions, write.Mutations)
	if refusal, isRefused := errors.AsType[*partition.LoadError](err); isRefused {
		respond(MakeError(refusal.Code, refusal.Message))
		return
	}
	if err != nil {
		s.RejectOperation(primary, &operation, MakeError(wire.Code_CODE_FAILED_PRECONDITION, err.Error()), respond)
		return
	}
	r := s.takeReply(respond)
	r.response.Write = &r.write
	r.write.Version = primary.GetNextVersion()
	r.write.Counters = counters
	s.RecordResult(primary, &s.batchBuffer, &operation, &r.response)
	s.ProposeChanges(primary, &s.batchBuffer, write.PartitionKey, r.done)
}

// ProposeChanges proposes a batch that may hold a result of EvaluateChanges for partitionKey.
func (s *Service) ProposeChanges(primary partition.Primary, batch *partition.Batch, partitionKey string, done partition.Completion) {
	if len(primary.GetTable().GetSettings().GetSubscriptions()) > 0 {
		s.RecordChange(primary, batch, partitionKey)
	}
	primary.Propose(*batch, done)
}
