package checker

import (
	"math"
	"slices"
	"time"
)

// endOfHistory is later than every recorded time.
const endOfHistory = time.Duration(math.MaxInt64 - 1)

// evidence is what the completed operations on one key reveal about its writes with an unknown outcome.
type evidence struct {
	reads []*Operation
	// putCounts counts the puts that may have been applied, and writerCounts the mutations of each sort key.
	putCounts    map[itemValue]int
	writerCounts map[string]int
	// observations holds the first completed read of each value.
	observations map[itemValue]observation
	// counterKeys are incremented, and testedKeys have an effect on other writes without being returned.
	counterKeys, testedKeys map[string]bool
	// lastEnd and secondLastEnd are the two highest end times of completed operations.
	lastEnd, secondLastEnd time.Duration
}

type itemValue struct{ sortKey, value string }

type observation struct {
	version uint64
	end     time.Duration
}

func collectEvidence(operations []*Operation) *evidence {
	e := &evidence{
		putCounts: map[itemValue]int{}, writerCounts: map[string]int{}, observations: map[itemValue]observation{},
		counterKeys: map[string]bool{}, testedKeys: map[string]bool{},
	}
	for _, operation := range operations {
		if operation.Outcome != OutcomeUnknown {
			e.secondLastEnd = max(e.secondLastEnd, min(e.lastEnd, operation.End))
			e.lastEnd = max(e.lastEnd, operation.End)
		}
		if operation.Kind != KindWrite {
			e.addRead(operation)
			continue
		}
		for _, condition := range operation.Conditions {
			e.testedKeys[condition.SortKey] = true
		}
		for _, mutation := range operation.Mutations {
			e.writerCounts[mutation.SortKey]++
			switch mutation.Action {
			case ActionPut:
				e.putCounts[itemValue{mutation.SortKey, mutation.Value}]++
			case ActionIncrement:
				e.counterKeys[mutation.SortKey] = true
				e.testedKeys[mutation.SortKey] = true
			case ActionDelete:
			}
		}
	}
	return e
}

func (e *evidence) addRead(read *Operation) {
	e.reads = append(e.reads, read)
	for _, item := range read.Items {
		value := itemValue{item.SortKey, item.Value}
		if earlier, exists := e.observations[value]; !exists || read.End < earlier.end {
			e.observations[value] = observation{item.Version, read.End}
		}
	}
}

// findObservation returns a read of a value that only write can have stored.
func (e *evidence) findObservation(write *Operation) (observation, bool) {
	for _, mutation := range write.Mutations {
		value := itemValue{mutation.SortKey, mutation.Value}
		if mutation.Action == ActionPut && e.putCounts[value] == 1 && !e.counterKeys[mutation.SortKey] {
			if seen, exists := e.observations[value]; exists {
				return seen, true
			}
		}
	}
	return observation{}, false
}

// isInvisible reports whether no completed operation can depend on write, so that it may count as never applied.
func (e *evidence) isInvisible(write *Operation) bool {
	return !slices.ContainsFunc(write.Mutations, func(mutation Mutation) bool {
		_, isObserved := e.observations[itemValue{mutation.SortKey, mutation.Value}]
		return mutation.Action != ActionPut || isObserved || e.testedKeys[mutation.SortKey]
	})
}

// findLastAbsence returns the latest read that did not find an item that write puts and nothing else changes. The
// write follows that read.
func (e *evidence) findLastAbsence(write *Operation) *Operation {
	var last *Operation
	for _, mutation := range write.Mutations {
		if mutation.Action != ActionPut || e.writerCounts[mutation.SortKey] != 1 {
			continue
		}
		for _, read := range e.reads {
			if (last == nil || read.Start > last.Start) && provesAbsence(read, mutation.SortKey) {
				last = read
			}
		}
	}
	return last
}

// provesAbsence reports whether read would have returned sortKey if it had existed, and did not.
func provesAbsence(read *Operation, sortKey string) bool {
	if read.Kind == KindGet {
		return read.SortKey == sortKey && len(read.Items) == 0
	}
	return !read.More && read.Scan.containsKey(sortKey) &&
		!slices.ContainsFunc(read.Items, func(item Item) bool { return item.SortKey == sortKey })
}

// resolveWrite narrows the interval of a write with an unknown outcome and finds its version, or 0. If isRelevant is
// false, the history is linearizable with the write exactly if it is linearizable without it.
func (e *evidence) resolveWrite(write *Operation) (start, end time.Duration, version uint64, isRelevant bool) {
	if seen, isObserved := e.findObservation(write); isObserved {
		return write.Start, max(seen.end, write.Start), seen.version, true
	}
	if write.Start > e.lastEnd {
		return 0, 0, 0, false
	}
	start = write.Start
	if absence := e.findLastAbsence(write); absence != nil {
		if absence.Start > e.secondLastEnd {
			return 0, 0, 0, false
		}
		start = max(start, absence.Start)
	}
	return start, endOfHistory + 1, 0, !e.isInvisible(write)
}
