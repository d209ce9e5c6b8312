package kv

import (
	"fmt"
	"strconv"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// EvaluateChanges checks validated conditions against the primary's applied and uncommitted state, and appends the results
// of the mutations to batch, which must be the next one that the primary proposes. It returns the value of each
// increment. An error is a failed precondition; batch is then unchanged. RequireChanges must have succeeded.
// It may propose an expiry entry, so nothing in batch may depend on GetNextVersion yet.
func (s *Service) EvaluateChanges(primary partition.Primary, batch *partition.Batch, partitionKey string,
	conditions []*keelsonv1.Condition, mutations []*keelsonv1.Mutation,
) (counters []int64, err error) {
	if HasExpiry(mutations) && primary.GetClusterVersion() < id.ClusterVersion3 {
		return nil, ErrExpiryUnsupported
	}
	header := partition.ItemHeader{Version: primary.GetNextVersion()}
	table := primary.GetID().GetTable()
	for _, condition := range conditions {
		stored, _ := getItemSummary(primary, s.makeItemKey(table, partitionKey, condition.GetSortKey()))
		if version := stored.Version; version != condition.GetVersion() {
			return nil, fmt.Errorf("condition failed: sort key %q has version %d, expected %d",
				condition.GetSortKey(), version, condition.GetVersion())
		}
	}
	var headerBuffer [partition.MaxItemHeaderBytes]byte
	result := *batch
	for index, mutation := range mutations {
		key := s.makeItemKey(table, partitionKey, getSortKey(mutation))
		switch operation := mutation.GetOperation().(type) {
		case *keelsonv1.Mutation_Put:
			header.ExpireTime = computePutExpiry(primary, operation.Put)
			result.Put(key, header.AppendTo(headerBuffer[:0]), operation.Put.GetValue())
		case *keelsonv1.Mutation_Delete:
			result.Delete(key)
		case *keelsonv1.Mutation_Increment:
			stored, value := getItemSummary(primary, key)
			counter, err := evaluateIncrement(value, stored.Version != 0, operation.Increment, mutations[:index], counters)
			if err != nil {
				return nil, err
			}
			var digits [20]byte
			header.ExpireTime = computeCounterExpiry(primary, stored, mutations[:index+1])
			result.Put(key, header.AppendTo(headerBuffer[:0]), strconv.AppendInt(digits[:0], counter, 10))
			counters = append(counters, counter)
		}
	}
	if len(conditions)+len(counters) > 0 && primary.GetNextVersion() != header.Version {
		// An expiry entry has taken the version.
		return s.EvaluateChanges(primary, batch, partitionKey, conditions, mutations)
	}
	*batch = result
	if len(s.readSets) > 0 {
		s.markStaleReads(table, partitionKey, mutations)
	}
	return counters, nil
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
		case getSortKey(mutation) != sortKey:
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
