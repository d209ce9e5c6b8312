package kv

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Durations of the partition's age.
const (
	// SessionRetention is the minimum time after Session.issue_time for which a retry finds its result.
	SessionRetention = id.Time(2 * time.Minute / time.Microsecond)
	// RequestRetention is the minimum time for which a caller-supplied request ID finds its result. The extra minute
	// allows for an oscillator that is up to 690 ppm fast, because the age follows an uncorrected one.
	RequestRetention = id.Time((24*time.Hour + time.Minute) / time.Microsecond)
	// maxClockSkew bounds the error of a first attempt's issue time, so that its retries get most of the retention.
	maxClockSkew = SessionRetention / 4
	// expiryInterval is the time between two removals of expired records.
	expiryInterval = SessionRetention / 2
)

// Operation identifies one attempt of a state-changing request. RequestID takes precedence over Session.
type Operation struct {
	PartitionKey string
	RequestID    string
	// BodyHash tells a repeated RequestID from a reused one. See HashBody.
	BodyHash uint64
	// IsEquivalentHash, unless it is nil, reports whether a stored hash belongs to another encoding of the same request.
	IsEquivalentHash func(storedHash uint64) bool
	// MayHaveUnknownHash means that a record from before cluster version 4 can have any hash for this request.
	MayHaveUnknownHash bool
	Session            *wire.Session
	Retry              bool
	// IsDeleteOnly admits the operation on a full disk.
	IsDeleteOnly bool
	// IsQuery means that the operation has no request ID and cannot change anything. It needs no write capacity and no record.
	IsQuery bool
}

// HashBody returns the Operation.BodyHash of a request. The caller must normalize the table name first.
func HashBody(body interface{ MarshalVT() ([]byte, error) }) uint64 {
	data, err := body.MarshalVT()
	if err != nil {
		panic(err)
	}
	return xxh3.Hash(data)
}

// deduplicationState caches the bounds of a primary's deduplication records, including uncommitted entries.
type deduplicationState struct {
	// horizon is the issue time below which session records are discarded and requests are refused.
	horizon id.Time
	// retryBound is the highest issue time of a logged retry. A first attempt is delivered at most once, so only a
	// retry can precede it, and above retryBound it needs no lookup.
	retryBound id.Time
	// lossBound is 0 unless the operator has discarded records. See discard.go.
	lossBound id.Time
	// issueBound exceeds the issue time of each session record whose reply no purge has erased or is erasing.
	// It is unknownIssueBound until the first purge at id.ClusterVersion6.
	issueBound id.Time
	expiry     requestExpiry
	clock      sessionClock
}

// loadDeduplicationState returns nil if the stored bounds are not loaded.
func (s *Service) loadDeduplicationState(primary partition.Primary) *deduplicationState {
	if primary == s.latestPrimary {
		return s.latestState
	}
	state := s.states[primary.GetID()]
	if state == nil {
		stored, _, isLoaded := primary.TryGet(makeBoundsKey(primary), nil)
		if !isLoaded {
			return nil
		}
		state = decodeBounds(primary, stored)
		s.states[primary.GetID()] = state
	}
	s.latestPrimary = primary
	s.latestState = state
	return state
}

// needsSessionLookup reports whether another attempt of an operation that has a session can have left a record.
func (state *deduplicationState) needsSessionLookup(operation *Operation) bool {
	return operation.Retry || id.Time(operation.Session.IssueTime) <= state.retryBound
}

func makeBoundsKey(primary partition.Primary) []byte {
	return keys.AppendPartitionPrefix(nil, primary.GetOwnArea(), keys.KindSessionBounds)
}

func appendTimeKey(key []byte, primary partition.Primary, kind keys.Kind, at id.Time) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendPartitionPrefix(key, primary.GetOwnArea(), kind), uint64(at))
}

// makeRecordKey returns the key of the operation's record. It is valid until the next use of the key buffer.
func (s *Service) makeRecordKey(primary partition.Primary, operation *Operation) []byte {
	key := s.keyBuffer[:0]
	if operation.RequestID != "" {
		key = append(keys.AppendKeyPrefix(key, primary.GetID().GetTable(), operation.PartitionKey, keys.KindRequest), operation.RequestID...)
	} else {
		key = appendTimeKey(key, primary, keys.KindSession, id.Time(operation.Session.IssueTime))
		key = binary.AppendUvarint(binary.BigEndian.AppendUint64(key, operation.Session.Id), operation.Session.Sequence)
	}
	s.keyBuffer = key
	return key
}

// AdmitOperation reports whether a newly arrived operation must be executed. If not, it has arranged the response: the
// logged result, or a refusal. TryReadOperation must have succeeded.
func (s *Service) AdmitOperation(primary partition.Primary, operation *Operation, respond partition.Responder) bool {
	if operation.RequestID == "" {
		if operation.Session == nil {
			respond(MakeError(wire.Code_CODE_INVALID_ARGUMENT, "request has neither a request ID nor a session"))
			return false
		}
		state := s.loadDeduplicationState(primary)
		state.alignClockWithLossBound(primary)
		now := state.clock.getIssueTime(primary)
		issueTime := id.Time(operation.Session.IssueTime)
		if !operation.Retry && (issueTime < max(now-maxClockSkew, state.lossBound) || issueTime > now+maxClockSkew) {
			expected := max(now, state.lossBound)
			respond(&wire.Response{Code: wire.Code_CODE_CLOCK_SKEW, PartitionTime: int64(expected), PartitionTimeLead: int64(expected - primary.ReadClock().Time)})
			return false
		}
	}
	if result := s.FindResult(primary, operation); result != nil {
		primary.AddBarrier(RespondAfter(result, respond))
		return false
	}
	checkCapacity := partition.Primary.CheckCapacity
	if operation.IsQuery {
		checkCapacity = partition.Primary.CheckBarrierCapacity
	} else if operation.IsDeleteOnly {
		checkCapacity = partition.Primary.CheckDeleteCapacity
	}
	if code, message := checkCapacity(primary); code != wire.Code_CODE_OK {
		respond(MakeError(code, message))
		return false
	}
	return true
}

// FindResult returns nil if an admitted operation can still be executed. Otherwise it returns the response, which may
// depend on uncommitted entries and must wait for a Barrier.
func (s *Service) FindResult(primary partition.Primary, operation *Operation) *wire.Response {
	if operation.RequestID == "" {
		state := s.loadDeduplicationState(primary)
		issueTime := id.Time(operation.Session.IssueTime)
		if issueTime < state.horizon {
			return &wire.Response{
				Code: wire.Code_CODE_OUTCOME_UNKNOWN, Reason: wire.Reason_REASON_SESSION_EXPIRED,
				Message: fmt.Sprintf("%s of %v", wire.SessionExpiredMessage, time.Duration(SessionRetention)*time.Microsecond),
			}
		}
		if !state.needsSessionLookup(operation) {
			return nil
		}
	}
	stored, found := primary.Get(s.makeRecordKey(primary, operation))
	if !found && operation.RequestID == "" && operation.Retry && s.loadDeduplicationState(primary).mayLackRecords() {
		return MakeError(wire.Code_CODE_OUTCOME_UNKNOWN, discardedRecordsMessage)
	}
	if !found {
		return nil
	}
	result := &wire.Response{}
	isSameRequest := true
	if operation.RequestID != "" {
		storedHash := binary.BigEndian.Uint64(stored)
		isSameRequest = storedHash == operation.BodyHash || operation.IsEquivalentHash != nil && operation.IsEquivalentHash(storedHash)
		stored = stored[8:]
	}
	if err := result.UnmarshalVT(stored); err != nil {
		panic(fmt.Errorf("decode deduplication record: %w", err))
	}
	switch {
	case isSameRequest:
	case operation.MayHaveUnknownHash && result.RecordVersion == 0:
		return MakeError(wire.Code_CODE_OUTCOME_UNKNOWN, fmt.Sprintf("request ID %q was already used, either for this request under "+
			"an earlier name of the restored table or for another request; this attempt changed nothing", operation.RequestID))
	default:
		result = MakeError(wire.Code_CODE_INVALID_ARGUMENT,
			fmt.Sprintf("request ID %q was already used with a different request body", operation.RequestID))
	}
	result.Logged, result.RecordVersion = true, 0
	return result
}

// RecordResult appends the operation's deduplication record to batch, which must be the next one that the primary
// proposes, and marks result as logged. It also removes expired records.
func (s *Service) RecordResult(primary partition.Primary, batch *partition.Batch, operation *Operation, result *wire.Response) {
	state := s.loadDeduplicationState(primary)
	if operation.RequestID != "" || state.issueBound != unknownIssueBound && hasUserData(result) {
		result.RecordVersion = primary.GetNextVersion()
	}
	size := result.SizeVT()
	s.valueBuffer = append(s.valueBuffer[:0], make([]byte, size)...)
	if _, err := result.MarshalToSizedBufferVT(s.valueBuffer); err != nil {
		panic(err)
	}
	result.Logged, result.RecordVersion = true, 0
	age := primary.GetAge()
	key := s.makeRecordKey(primary, operation)
	horizon := state.horizon
	retryBound, issueBound := state.retryBound, state.issueBound
	if operation.RequestID != "" {
		batch.Put(key, binary.BigEndian.AppendUint64(nil, operation.BodyHash), s.valueBuffer)
		batch.Put(append(appendTimeKey(nil, primary, keys.KindRequestExpiry, age+RequestRetention), key...))
	} else {
		batch.Put(key, s.valueBuffer)
		state.raiseIssueBound(id.Time(operation.Session.IssueTime))
		if operation.Retry {
			state.retryBound = max(retryBound, id.Time(operation.Session.IssueTime))
		}
	}
	nextHorizon := state.clock.advanceHorizon(primary, age)
	if nextHorizon-horizon >= expiryInterval {
		state.horizon = nextHorizon
		batch.DeleteRange(keys.AppendPartitionPrefix(nil, primary.GetOwnArea(), keys.KindSession), appendTimeKey(nil, primary, keys.KindSession, state.horizon))
	}
	if state.horizon != horizon || state.retryBound != retryBound || state.issueBound != issueBound {
		batch.Put(makeBoundsKey(primary), state.encodeBounds())
	}
	state.expiry.removeExpiredRequests(primary, batch, age)
}

// RejectOperation answers an admitted operation with an error that depends on the partition's state. The error is logged if
// another attempt of the operation may still arrive.
func (s *Service) RejectOperation(primary partition.Primary, operation *Operation, result *wire.Response, respond partition.Responder) {
	if operation.IsQuery || operation.RequestID == "" && !operation.Retry {
		primary.AddBarrier(func(succeeded bool) {
			if !succeeded {
				result = MakeError(wire.Code_CODE_NOT_PRIMARY, "")
			}
			respond(result)
		})
		return
	}
	var batch partition.Batch
	s.RecordResult(primary, &batch, operation, result)
	primary.Propose(batch, RespondAfter(result, respond))
}
