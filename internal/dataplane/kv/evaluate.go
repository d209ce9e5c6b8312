package kv

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// EvaluateChanges checks validated conditions against the primary's applied and uncommitted state, and appends the results
// of the mutations to batch, which must be the next one that the primary proposes. It returns the value of each
// increment. An error is a failed precondition; batch is then unchanged. RequireChanges must have succeeded.
func (s *Service) EvaluateChanges(primary partition.Primary, batch *partition.Batch, partitionKey string,
	conditions []*keelsonv1.Condition, mutations []*keelsonv1.Mutation,
) (counters []int64, err error) {
	table := primary.GetID().GetTable()
	for _, condition := range conditions {
		var version uint64
		if stored, found := getItemSummary(primary, s.makeItemKey(table, partitionKey, condition.GetSortKey())); found {
			_, version = decodeItem(stored)
		}
		if version != condition.GetVersion() {
			return nil, fmt.Errorf("condition failed: sort key %q has version %d, expected %d",
				condition.GetSortKey(), version, condition.GetVersion())
		}
	}
	var version [versionBytes]byte
	binary.BigEndian.PutUint64(version[:], primary.GetNextVersion())
	result := *batch
	for index, mutation := range mutations {
		key := s.makeItemKey(table, partitionKey, getSortKey(mutation))
		switch operation := mutation.GetOperation().(type) {
		case *keelsonv1.Mutation_Put:
			result.Put(key, version[:], operation.Put.GetValue())
		case *keelsonv1.Mutation_Delete:
			result.Delete(key)
		case *keelsonv1.Mutation_Increment:
			counter, err := evaluateIncrement(primary, key, operation.Increment, mutations[:index], counters)
			if err != nil {
				return nil, err
			}
			var digits [20]byte
			result.Put(key, version[:], strconv.AppendInt(digits[:0], counter, 10))
			counters = append(counters, counter)
		}
	}
	*batch = result
	if len(s.readSets) > 0 {
		s.markStaleReads(table, partitionKey, mutations)
	}
	return counters, nil
}

// evaluateIncrement returns the counter's new value. earlier holds the preceding mutations of the same write, and
// counters the results of their increments.
func evaluateIncrement(reader partition.Reader, key []byte, increment *keelsonv1.Increment,
	earlier []*keelsonv1.Mutation, counters []int64,
) (int64, error) {
	sortKey := increment.GetSortKey()
	delta := increment.GetDelta()
	value, exists, written := findEarlierValue(sortKey, earlier, counters)
	if !written {
		value, exists = getItemSummary(reader, key)
		if exists {
			value, _ = decodeItem(value)
		}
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
