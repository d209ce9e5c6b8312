package kv

import (
	"strconv"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// A TryRead method names the rows that an event will read, and reports whether all are loaded. It changes nothing, so
// after false the event can run again from its start.

// LoadAndRetry runs retry when the primary's misses are loaded. If they cannot be, it answers the request instead.
func LoadAndRetry(primary partition.LoadingReader, respond partition.Responder, retry func()) {
	if err := primary.ShedMisses(); err != nil {
		respond(MakeError(err.Code, err.Message))
		return
	}
	primary.LoadMisses(func(err *partition.LoadError) {
		if err != nil {
			respond(MakeError(err.Code, err.Message))
		} else {
			retry()
		}
	})
}

// TryReadOperation names the rows of AdmitOperation, FindResult, RecordResult and RejectOperation.
func (s *Service) TryReadOperation(primary partition.Primary, operation *Operation) bool {
	state := s.loadDeduplicationState(primary)
	// Whether a session's record is needed depends on the state.
	if operation.RequestID != "" || state != nil && operation.Session != nil && state.needsSessionLookup(operation) {
		_, _, isLoaded := primary.TryGet(s.makeRecordKey(primary, operation), nil)
		return isLoaded && state != nil
	}
	return state != nil
}

// TryReadChanges names the rows of EvaluateChanges.
func (s *Service) TryReadChanges(primary partition.Primary, partitionKey string, conditions []*keelsonv1.Condition, mutations []*keelsonv1.Mutation) bool {
	areLoaded := true
	requireItem := func(sortKey string) {
		_, _, isLoaded := primary.TryGet(s.makeItemKey(primary.GetID().GetTable(), partitionKey, sortKey), summarizeItem)
		areLoaded = areLoaded && isLoaded
	}
	for _, condition := range conditions {
		requireItem(condition.GetSortKey())
	}
	for _, mutation := range mutations {
		if increment := mutation.GetIncrement(); increment != nil {
			requireItem(increment.GetSortKey())
		}
	}
	return areLoaded
}

// summarizeItem keeps what conditions and increments need: the header, and the value only if it is a counter.
func summarizeItem(stored []byte) []byte {
	header, value := partition.DecodeItem(stored)
	summary := header.AppendTo(nil)
	if counter, err := strconv.ParseInt(string(value), 10, 64); err == nil {
		summary = strconv.AppendInt(summary, counter, 10)
	}
	return summary
}

// getItemSummary reads an item that TryReadChanges has named. An absent or expired item has version 0.
func getItemSummary(expiry *expiryCheck, key []byte) (header partition.ItemHeader, value []byte) {
	stored, found, isLoaded := expiry.primary.TryGet(key, summarizeItem)
	partition.AssertLoaded(isLoaded)
	if found {
		header, value = partition.DecodeItem(stored)
	}
	if expiry.expireItem(header) {
		return partition.ItemHeader{}, nil
	}
	return header, value
}
