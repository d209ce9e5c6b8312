package kv

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A purge keeps each request ID for its retention, so that no request executes twice, and erases what its reply tells.
// Session records do not name their partition key. They are erased together, once their retention has ended.

const (
	// Bounds on the request records of one call of EraseReplies.
	maxErasedReplyCount, maxErasedReplyBytes = 1024, 1 << 20

	unknownIssueBound = id.Time(math.MaxInt64)

	erasedResultMessage = "the request was applied, and a purge has erased its result"
	erasedErrorMessage  = "the request failed, and a purge has erased the reason"
)

// EraseReplies returns a batch that rewrites a slice of the request records of partitionKey, from firstRequestID on. It must
// be proposed in the same event. nextRequestID is empty after the last slice. Records with a version above purgeVersion
// keep their replies.
func EraseReplies(primary partition.Primary, partitionKey, firstRequestID string, purgeVersion uint64,
) (batch partition.Batch, nextRequestID string, isLoaded bool) {
	const bodyHashBytes = 8
	prefix := keys.AppendKeyPrefix(nil, primary.GetID().GetTable(), partitionKey, keys.KindRequest)
	return rewriteReplies(primary, prefix, firstRequestID, bodyHashBytes, purgeVersion)
}

// rewriteReplies is EraseReplies for the records under prefix, whose replies follow headerBytes.
func rewriteReplies(primary partition.Primary, prefix []byte, firstSuffix string, headerBytes int, purgeVersion uint64,
) (batch partition.Batch, nextSuffix string, isLoaded bool) {
	erased := keys.Range{Start: append(slices.Clip(prefix), firstSuffix...), End: keys.MakePrefixEnd(prefix)}
	query := partition.Query{Range: erased, RowLimit: maxErasedReplyCount, ByteLimit: maxErasedReplyBytes}
	var puts partition.Batch
	var rowCount, byteCount int
	isLoaded = primary.TryScan(query, func(key, stored []byte) bool {
		puts.Put(key, stored[:headerBytes], eraseReply(stored[headerBytes:], purgeVersion))
		rowCount++
		if byteCount += len(key) + len(stored); rowCount < maxErasedReplyCount && byteCount < maxErasedReplyBytes {
			return true
		}
		erased.End = keys.MakeSuccessor(key)
		nextSuffix = string(erased.End[len(prefix):])
		return false
	})
	// Only a range deletion makes the store erase the bytes of the earlier records.
	batch.DeleteRange(erased.Start, erased.End)
	return append(batch, puts...), nextSuffix, isLoaded
}

// eraseReply keeps a reply without any user's data, such as the version of a put, and the code of an error.
func eraseReply(encoded []byte, purgeVersion uint64) []byte {
	reply := &wire.Response{}
	err := reply.UnmarshalVTUnsafe(encoded)
	switch {
	case err != nil || reply.RecordVersion > purgeVersion || !hasUserData(reply):
	case isFailure(reply):
		encoded, err = MakeError(reply.Code, erasedErrorMessage).MarshalVT()
	default:
		encoded, err = MakeError(wire.Code_CODE_ALREADY_EXISTS, erasedResultMessage).MarshalVT()
	}
	if err != nil {
		panic(fmt.Errorf("erase deduplication record: %w", err))
	}
	return encoded
}

func isFailure(reply *wire.Response) bool {
	return reply.Code != wire.Code_CODE_OK && reply.Code != wire.Code_CODE_ALREADY_EXISTS
}

func hasUserData(reply *wire.Response) bool {
	return isFailure(reply) || len(reply.Call.GetOutput())+len(reply.Write.GetCounters()) > 0
}

// GetSessionBound returns an issue time above that of every first attempt since the latest step back. It is rounded up, so
// that purges share it. TryReadOperation must have succeeded.
func (s *Service) GetSessionBound(primary partition.Primary) id.Time {
	return (s.loadDeduplicationState(primary).clock.getIssueTime(primary)/maxClockSkew + 2) * maxClockSkew
}

// EraseSessions returns a batch that erases the session records below bound, and must be the next one that the primary
// proposes. It returns nil while their retention lasts.
func (s *Service) EraseSessions(primary partition.Primary, bound id.Time) (batch partition.Batch, isLoaded bool) {
	state := s.loadDeduplicationState(primary)
	if state == nil || max(state.horizon, state.clock.advanceHorizon(primary, primary.GetAge())) < bound {
		return nil, state != nil
	}
	state.horizon = max(state.horizon, bound)
	batch.DeleteRange(keys.MakeSessionErasureStart(primary.GetOwnArea()), appendTimeKey(nil, primary, keys.KindSession, state.horizon))
	batch.Put(makeBoundsKey(primary), state.encodeBounds())
	return batch, true
}

// raiseIssueBound rounds as GetSessionBound does, so that only a step back or a retry takes issueBound above that.
func (state *deduplicationState) raiseIssueBound(issueTime id.Time) {
	if issueTime >= state.issueBound {
		state.issueBound = (min(issueTime, unknownIssueBound/2)/maxClockSkew + 1) * maxClockSkew
	}
}

// ClaimLaterSessions reports whether session records may exist from bound on, whose retention may never end. The caller
// must then add a job of EraseLaterSessions to batch, which is the next one that the primary proposes.
func (s *Service) ClaimLaterSessions(primary partition.Primary, batch *partition.Batch, bound id.Time) bool {
	state := s.loadDeduplicationState(primary)
	if state.issueBound <= bound || primary.GetClusterVersion() < id.ClusterVersion6 {
		return false
	}
	state.issueBound = bound
	batch.Put(makeBoundsKey(primary), state.encodeBounds())
	return true
}

// EraseLaterSessions is EraseReplies for the session records of all keys from bound on. cursor is empty at first.
// SessionRetention must have passed since the entry with purgeVersion.
func EraseLaterSessions(primary partition.Primary, bound id.Time, cursor string, purgeVersion uint64,
) (batch partition.Batch, nextCursor string, isLoaded bool) {
	prefix := keys.AppendPartitionPrefix(nil, primary.GetOwnArea(), keys.KindSession)
	return rewriteReplies(primary, prefix, cmp.Or(cursor, string(binary.BigEndian.AppendUint64(nil, uint64(bound)))), 0, purgeVersion)
}
