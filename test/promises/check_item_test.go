package promises

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// itemState maps the sort keys below writePrefix to their items.
type itemState map[string]item

// listByVersion returns the final items whose sort key has prefix, in commit order.
func listByVersion(key *keyHistory, prefix string) []item {
	items := slices.DeleteFunc(slices.Clone(key.FinalItems), func(i item) bool { return !strings.HasPrefix(i.SortKey, prefix) })
	slices.SortFunc(items, func(a, b item) int { return cmp.Compare(a.Version, b.Version) })
	return items
}

func (s itemState) satisfiesConditions(body request) bool {
	return !slices.ContainsFunc(body.Conditions, func(c condition) bool { return s[c.SortKey].Version != c.Version })
}

func (s itemState) applyWrite(body request, version uint64) itemState {
	next := maps.Clone(s)
	for _, change := range body.Mutations {
		switch {
		case change.Delete != nil:
			delete(next, change.Delete.SortKey)
		case change.Increment != nil:
			// An absent counter is 0.
			counter, _ := strconv.ParseInt(string(next[change.Increment.SortKey].Value), 10, 64)
			next[change.Increment.SortKey] = item{change.Increment.SortKey, strconv.AppendInt(nil, counter+change.Increment.Delta, 10), version}
		case !strings.HasPrefix(change.Put.SortKey, writePrefix):
			next[change.Put.SortKey] = item{change.Put.SortKey, change.Put.Value, version}
		}
	}
	return next
}

// matchesPage reports whether response is the first page of the scan body in this state.
func (s itemState) matchesPage(body request, response result) bool {
	var expected []item
	for _, sortKey := range slices.Sorted(maps.Keys(s)) {
		if sortKey >= body.StartKey && sortKey < body.EndKey {
			expected = append(expected, s[sortKey])
		}
	}
	if body.Reverse {
		slices.Reverse(expected)
	}
	hasNextPage := body.Limit > 0 && len(expected) > body.Limit
	if hasNextPage {
		expected = expected[:body.Limit]
	}
	return hasNextPage == (response.NextPageToken != "") && slices.EqualFunc(expected, response.Items, isSameItem)
}

// replayWrites applies the writes that the final items name, in version order. It returns each state, and the 1-based
// position of each applied write.
func (v violations) replayWrites(key *keyHistory) (states []itemState, positions map[string]int) {
	operations := map[string]*operation{}
	for _, current := range key.Operations {
		operations[current.ID] = current
	}
	states, positions = []itemState{{}}, map[string]int{}
	for _, marker := range listByVersion(key, writePrefix) {
		state, write := states[len(states)-1], operations[strings.TrimPrefix(marker.SortKey, writePrefix)]
		if write == nil {
			v.addViolation(promiseNotApplied, key, "no client sent the write of item %s", marker.SortKey)
			continue
		}
		if marker.Version <= state[countKey].Version {
			v.addViolation(promiseWriteResult, key, "write %s has version %d, like an earlier write", write.ID, marker.Version)
		}
		if !state.satisfiesConditions(write.Request) {
			v.addViolation(promiseConditions, key, "write %s was applied although %v did not hold", write.ID, write.Request.Conditions)
		}
		positions[write.ID], states = len(states), append(states, state.applyWrite(write.Request, marker.Version))
	}
	actual := itemState{}
	for _, final := range key.FinalItems {
		if final.SortKey < stepPrefix {
			actual[final.SortKey] = final
		}
	}
	if expected := states[len(states)-1]; !maps.EqualFunc(actual, expected, isSameItem) {
		v.addViolation(promiseAtomicOnce, key, "the final items differ from a replay of %d writes; the counter is %q",
			len(positions), actual[countKey].Value)
	}
	return states, positions
}

func (v violations) checkItems(key *keyHistory) {
	states, positions := v.replayWrites(key)
	var observations []observation
	for _, current := range key.Operations {
		definite, start, mayApply := current.summarizeAttempts()
		observed := observation{id: current.ID, start: start, end: maxTime, changeNumber: positions[current.ID]}
		if definite != nil {
			observed.end = definite.End
		}
		switch body := current.Request; {
		case observed.changeNumber > 0 && !mayApply:
			v.addViolation(promiseNotApplied, key, "write %s was applied after %+v", current.ID, current.Attempts)
			continue
		case observed.changeNumber > 0:
			counter := states[observed.changeNumber][countKey]
			if definite != nil && (definite.Result.Version != counter.Version || !slices.Equal(definite.Result.Counters, []string{string(counter.Value)})) {
				v.addViolation(promiseWriteResult, key, "write %s returned %+v, expected version %d and counter %s",
					current.ID, *definite, counter.Version, counter.Value)
			}
		case definite == nil || body.WorkflowID != "":
			continue
		case current.Method == methodGet:
			observed.matchesState = func(index int) bool { return isSameItem(states[index][body.SortKey], definite.Result.Item) }
		case current.Method == methodScan:
			observed.matchesState = func(index int) bool { return states[index].matchesPage(body, definite.Result) }
		case definite.Result.Code == codeConditionFailed:
			observed.matchesState = func(index int) bool { return !states[index].satisfiesConditions(body) }
		default:
			v.addViolation(promiseDurability, key, "acknowledged write %s is lost: %+v", current.ID, *definite)
			continue
		}
		observations = append(observations, observed)
	}
	for _, description := range findRealTimeViolations(observations, len(states)-1) {
		v.addViolation(promiseLinearizable, key, "%s", description)
	}
}
