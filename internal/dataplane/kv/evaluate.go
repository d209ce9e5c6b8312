package kv

import (
	"fmt"
	"strconv"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// EvaluateChanges checks validated conditions against the primary's applied and uncommitted state, and appends the results
// of the mutations to batch, which must be the next one that the primary proposes. It returns the value of each
// increment. TryReadChanges must have succeeded, and evaluationTime is the event's Reading.ExpiryTime.
// It may propose an expiry entry, so nothing in batch may depend on GetNextVersion yet.
//
// After an error batch is unchanged. A *partition.LoadError refuses this attempt, and must not be recorded as the result of
// the operation. Any other error is a failed precondition.
func (s *Service) EvaluateChanges(primary partition.Primary, evaluationTime id.Time, batch *partition.Batch,
	partitionKey string, conditions []*keelsonv1.Condition, mutations []*keelsonv1.Mutation,
) (counters []int64, err error) {
	if limits.HasExpiry(mutations) {
		mutations = replaceDuePuts(mutations, evaluationTime, primary.ReadClock().UnsettledOutage)
	}
	expiry := expiryCheck{primary: primary, evaluationTime: evaluationTime}
	version := primary.GetNextVersion()
	result, counters, err := s.appendChanges(&expiry, *batch, partitionKey, conditions, mutations)
	if expiry.hasExpiredItem && primary.GetNextVersion() != version {
		// An expiry entry has taken the version.
		result, counters, err = s.appendChanges(&expiry, *batch, partitionKey, conditions, mutations)
	}
	if expiry.refusal != nil {
		return nil, expiry.refusal
	}
	if err != nil {
		return nil, err
	}
	*batch = result
	if len(s.readSets) > 0 {
		s.markStaleReads(primary, partitionKey, mutations)
	}
	return counters, nil
}

func (s *Service) appendChanges(expiry *expiryCheck, result partition.Batch, partitionKey string,
	conditions []*keelsonv1.Condition, mutations []*keelsonv1.Mutation,
) (_ partition.Batch, counters []int64, err error) {
	primary := expiry.primary
	header := partition.ItemHeader{Version: primary.GetNextVersion()}
	table := primary.GetID().GetTable()
	for _, condition := range conditions {
		stored, _ := getItemSummary(expiry, s.makeItemKey(table, partitionKey, condition.GetSortKey()))
		if version := stored.Version; version != condition.GetVersion() {
			return nil, nil, fmt.Errorf("condition failed: sort key %q has version %d, expected %d",
				condition.GetSortKey(), version, condition.GetVersion())
		}
	}
	var headerBuffer [partition.MaxItemHeaderBytes]byte
	for index, mutation := range mutations {
		key := s.makeItemKey(table, partitionKey, limits.GetSortKey(mutation))
		switch operation := mutation.GetOperation().(type) {
		case *keelsonv1.Mutation_Put:
			header.ExpireTime, header.ExpireAge = expiry.computePutExpiry(operation.Put)
			result.Put(key, header.AppendTo(headerBuffer[:0]), operation.Put.GetValue())
		case *keelsonv1.Mutation_Delete:
			result.Delete(key)
		case *keelsonv1.Mutation_Increment:
			stored, value := getItemSummary(expiry, key)
			counter, err := evaluateIncrement(value, stored.Version != 0, operation.Increment, mutations[:index], counters)
			if err != nil {
				return nil, nil, err
			}
			var digits [20]byte
			header.ExpireTime, header.ExpireAge = expiry.computeCounterExpiry(stored, mutations[:index+1])
			result.Put(key, header.AppendTo(headerBuffer[:0]), strconv.AppendInt(digits[:0], counter, 10))
			counters = append(counters, counter)
		}
	}
	return result, counters, nil
}

// evaluateIncrement returns the counter's new value. value and exists describe the stored item, earlier holds the
// preceding mutations of the same write, and counters the results of their increments.
func evaluateIncrement(value []byte, exists bool, increment *keelsonv1.Increment,
	earlier []*keelsonv1.Mutation, counters []int64,
) (int64, error) {
	sortKey := increment.GetSortKey()
	delta := increment.GetDelta()
	if earlierValue, earlierExists, written := findEarlierValue(sortKey, earlier, counters); written {
		value, exists = earlierValue, earlierExists
	}
	if !exists {
		return delta, nil
	}
	counter, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("cannot increment sort key %q: its value is not a decimal int64", sortKey)
	}
	if sum := counter + delta; (sum >= counter) == (delta >= 0) {
		return sum, nil
	}
	return 0, fmt.Errorf("cannot increment sort key %q: %d plus %d overflows int64", sortKey, counter, delta)
}

func findEarlierValue(sortKey string, earlier []*keelsonv1.Mutation, counters []int64) (value []byte, exists, written bool) {
	for index := len(earlier) - 1; index >= 0; index-- {
		mutation := earlier[index]
		isIncrement := mutation.GetIncrement() != nil
		switch {
		case limits.GetSortKey(mutation) != sortKey:
			if isIncrement {
				counters = counters[:len(counters)-1]
			}
		case isIncrement:
			return strconv.AppendInt(nil, counters[len(counters)-1], 10), true, true
		default:
			return mutation.GetPut().GetValue(), mutation.GetPut() != nil, true
		}
	}
	return nil, false, false
}
