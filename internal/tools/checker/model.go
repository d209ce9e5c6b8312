package checker

import (
	"slices"
	"strconv"
	"strings"

	"github.com/anishathalye/porcupine"
)

// modelInput is an operation together with what the rest of the history reveals about it. An input with a nil
// Operation is the end of the history: writes that are linearized after it were never applied.
type modelInput struct {
	*Operation
	// version is the version of an applied write, or 0 if no client learned it.
	version uint64
	// rank counts the writes on the key with a lower known version. Ranks force writes into version order, which
	// both checks that versions rise and removes most of the search.
	rank int
}

// modelItem is an item of the model. If isUnbound, no client has seen its version yet, which is above Version.
type modelItem struct {
	Item
	isUnbound bool
}

// modelState is the immutable sequential state of one partition key.
type modelState struct {
	items       []modelItem // ordered by sort key
	lastVersion uint64
	nextRank    int
	hasEnded    bool
}

var keyModel = porcupine.Model{
	Init: func() any { return modelState{} },
	Step: func(state, input, _ any) (bool, any) {
		next := state.(modelState)
		isLegal := next.applyInput(input.(*modelInput))
		return isLegal, next
	},
	Equal: func(first, second any) bool {
		a := first.(modelState)
		b := second.(modelState)
		return a.nextRank == b.nextRank && a.hasEnded == b.hasEnded && slices.Equal(a.items, b.items)
	},
	DescribeOperation: func(input, _ any) string { return describeOperation(input.(*modelInput).Operation) },
	DescribeState:     func(state any) string { return describeItems(state.(modelState).items) },
}

// applyInput advances s and reports whether input is legal. It never modifies the array behind s.items.
func (s *modelState) applyInput(input *modelInput) bool {
	switch {
	case input.Operation == nil:
		s.hasEnded = true
		return true
	case s.hasEnded:
		return input.Outcome == OutcomeUnknown && input.version == 0
	case input.Kind == KindGet:
		return s.applyGet(input.Operation)
	case input.Kind == KindScan:
		return s.applyScan(input.Operation)
	case input.Outcome == OutcomeConditionFailed:
		return slices.ContainsFunc(input.Conditions, s.canConditionFail)
	default:
		return s.applyWrite(input)
	}
}

func (s *modelState) findItem(sortKey string) (int, bool) {
	return slices.BinarySearchFunc(s.items, sortKey, func(item modelItem, sortKey string) int {
		return strings.Compare(item.SortKey, sortKey)
	})
}

// bindVersion reports whether the item at index can have version, and fixes that version if it was unbound.
func (s *modelState) bindVersion(index int, version uint64) bool {
	item := s.items[index]
	if !item.isUnbound {
		return item.Version == version
	}
	s.items = slices.Clone(s.items)
	s.items[index] = modelItem{Item: Item{item.SortKey, item.Value, version}}
	return version > item.Version
}

func (s *modelState) matchItem(index int, observed Item) bool {
	item := s.items[index]
	return item.SortKey == observed.SortKey && item.Value == observed.Value && s.bindVersion(index, observed.Version)
}

func (s *modelState) applyGet(get *Operation) bool {
	index, isPresent := s.findItem(get.SortKey)
	if !isPresent {
		return len(get.Items) == 0
	}
	return len(get.Items) == 1 && s.matchItem(index, get.Items[0])
}

func (s *modelState) applyScan(scan *Operation) bool {
	start, _ := s.findItem(scan.Scan.StartKey)
	end := len(s.items)
	if scan.Scan.EndKey != "" {
		end, _ = s.findItem(scan.Scan.EndKey)
	}
	rangeLength := max(end-start, 0)
	pageLength := len(scan.Items)
	if pageLength > rangeLength || (pageLength < rangeLength && !scan.More) {
		return false
	}
	if scan.Scan.Limit > 0 && pageLength > scan.Scan.Limit {
		return false
	}
	for offset, observed := range scan.Items {
		index := start + offset
		if scan.Scan.Reverse {
			index = end - 1 - offset
		}
		if !s.matchItem(index, observed) {
			return false
		}
	}
	return true
}

func (s *modelState) canConditionFail(condition Condition) bool {
	index, isPresent := s.findItem(condition.SortKey)
	if !isPresent {
		return condition.Version != 0
	}
	return s.items[index].isUnbound || s.items[index].Version != condition.Version
}

func (s *modelState) applyWrite(write *modelInput) bool {
	if write.version != 0 {
		if write.rank != s.nextRank || write.version <= s.lastVersion {
			return false
		}
		s.nextRank++
		s.lastVersion = write.version
	}
	for _, condition := range write.Conditions {
		index, isPresent := s.findItem(condition.SortKey)
		if isPresent != (condition.Version != 0) || (isPresent && !s.bindVersion(index, condition.Version)) {
			return false
		}
	}
	s.items = append(make([]modelItem, 0, len(s.items)+len(write.Mutations)), s.items...)
	var counters []int64
	for _, mutation := range write.Mutations {
		index, isPresent := s.findItem(mutation.SortKey)
		item := modelItem{Item{mutation.SortKey, mutation.Value, s.lastVersion}, write.version == 0}
		if mutation.Action == ActionIncrement {
			counter := mutation.Delta
			if isPresent {
				previous, err := strconv.ParseInt(s.items[index].Value, 10, 64)
				if err != nil {
					return false
				}
				counter += previous
			}
			counters = append(counters, counter)
			item.Value = strconv.FormatInt(counter, 10)
		}
		switch {
		case mutation.Action == ActionDelete && isPresent:
			s.items = slices.Delete(s.items, index, index+1)
		case mutation.Action == ActionDelete:
		case isPresent:
			s.items[index] = item
		default:
			s.items = slices.Insert(s.items, index, item)
		}
	}
	return write.Outcome == OutcomeUnknown || slices.Equal(counters, write.Counters)
}
