package promises

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// minRestoredNumber is below every new version and activation number of a restored table.
const minRestoredNumber = 1 << 53

// mayBeUndone reports whether the round's rollback can have undone a result within span.
func (r *roundRecord) mayBeUndone(span interval) bool {
	return r.Rollback != nil && r.Rollback.overlapsInterval(span.Start, span.End)
}

// addTableScanReads returns a copy of recorded in which each table scan is also a read of each key. A complete group is
// one snapshot. Of another key, each item is read at some time of the scan.
func addTableScanReads(recorded *roundRecord) *roundRecord {
	extended := *recorded
	extended.Keys = nil
	for _, key := range recorded.Keys {
		keyCopy := *key
		keyCopy.Operations, extended.Keys = slices.Clip(key.Operations), append(extended.Keys, &keyCopy)
	}
	for scanIndex, scan := range recorded.TableScans {
		itemsByKey, pageIntervals := scan.mapItems(), map[string]interval{}
		for _, group := range scan.Groups {
			if group.IsComplete {
				pageIntervals[group.Key] = group.interval
			}
		}
		for _, key := range listBackedUpKeys(&extended) {
			addRead := func(span interval, startKey, endKey string) {
				items := slices.DeleteFunc(slices.Clone(itemsByKey[key.Key]), func(i item) bool { return i.SortKey < startKey || i.SortKey >= endKey })
				key.Operations = append(key.Operations, &operation{
					ID: fmt.Sprint("table scan ", scanIndex), Method: methodScan, Request: request{StartKey: startKey, EndKey: endKey},
					Attempts: []attempt{{Start: span.Start, End: span.End, Result: result{Items: slices.Clone(items)}}},
				})
			}
			if span, isComplete := pageIntervals[key.Key]; isComplete {
				addRead(span, "", stepPrefix)
				continue
			}
			for _, sortKey := range append([]string{countKey}, registerKeys...) {
				addRead(scan.interval, sortKey, sortKey+"\x00")
			}
		}
	}
	return &extended
}

// checkTableScan requires that the items of a key are adjacent and ascending, and that each item that is written only
// once appears if it was acknowledged before the scan.
func (v violations) checkTableScan(recorded *roundRecord, scan *tableScan) {
	lastGroupIndexes, itemsByKey := map[string]int{}, scan.mapItems()
	for index, group := range scan.Groups {
		if lastIndex, exists := lastGroupIndexes[group.Key]; exists && lastIndex != index-1 {
			v.addViolation(promiseTableScan, &keyHistory{Key: group.Key}, "the scan at %d has it in groups %d and %d", scan.Start, lastIndex, index)
		}
		lastGroupIndexes[group.Key] = index
	}
	for _, key := range listBackedUpKeys(recorded) {
		items := itemsByKey[key.Key]
		for index, found := range items {
			if index > 0 && items[index-1].SortKey >= found.SortKey {
				v.addViolation(promiseTableScan, key, "the scan at %d has item %q after %q", scan.Start, found.SortKey, items[index-1].SortKey)
			}
			if found.SortKey >= stepPrefix && !isSameItem(findItem(key.FinalItems, found.SortKey), found) && !recorded.mayBeUndone(scan.interval) {
				v.addViolation(promiseTableScan, key, "the scan at %d has item %q, which differs from the final one", scan.Start, found.SortKey)
			}
		}
		for _, current := range key.Operations {
			definite, _, _ := current.summarizeAttempts()
			if current.Method == methodWrite && definite != nil && definite.Result.Code == codeOK && definite.End < scan.Start &&
				findItem(items, writePrefix+current.ID).Version == 0 && !recorded.mayBeUndone(scan.interval) {
				v.addViolation(promiseTableScan, key, "the scan at %d lacks the item of write %s", scan.Start, current.ID)
			}
		}
	}
}

// findItem returns the zero value if the ascending items lack sortKey.
func findItem(items []item, sortKey string) item {
	if index, found := slices.BinarySearchFunc(items, sortKey, func(i item, key string) int { return strings.Compare(i.SortKey, key) }); found {
		return items[index]
	}
	return item{}
}

// checkPauses requires that no step but a call commits in a pause, and that its effect is delivered after the pause.
func (v violations) checkPauses(recorded *roundRecord) {
	deliveryTimes := map[string]time.Duration{}
	for _, event := range slices.Backward(recorded.WorkerEvents) {
		deliveryTimes[event.Nonce] = event.Time
	}
	pauses := slices.DeleteFunc(slices.Clone(recorded.Pauses), recorded.mayBeUndone)
	for _, key := range recorded.Keys {
		methods := map[string]string{}
		for _, current := range key.Operations {
			methods[current.ID] = current.Method
		}
		for _, stored := range listByVersion(key, stepPrefix) {
			step := decodeJSON[stepEntry](stored.Value)
			for _, pause := range pauses {
				if pause.containsTime(step.Time) && (methods[step.Command.ID] != methodCall || pause.containsTime(deliveryTimes[step.Nonce])) {
					v.addViolation(promisePause, key, "step %+v of table %s or its delivery ran in the pause %v", step, key.Table, pause)
				}
			}
		}
	}
}

// checkRestore applies all checks to the history that leads to the restored table's final items. It consists of the
// source's record, in which each result after the backup's start is an unknown outcome, and the restored table's record.
func (v violations) checkRestore(source *roundRecord, backup *backupRecord) {
	truncated := roundRecord{Keys: listBackedUpKeys(source), Rollback: &rollback{Start: backup.Start, End: maxTime}}
	history := *backup.Restored
	history.Keys, history.WorkerEvents = omitUndoneResults(&truncated).Keys, nil
	history.Pauses = []interval{{backup.End, backup.ResumeStart}}
	if source.Rollback != nil {
		history.Rollback = &rollback{Start: source.Rollback.Start, End: source.Rollback.End}
	}
	if source.mayBeUndone(backup.interval) {
		// The undone history may have lacked earlier writes, which the operator has recovered since.
		history.Rollback.Start = 0
	}
	for index, key := range history.Keys {
		restored := backup.Restored.Keys[index]
		key.Table, key.FinalItems, key.History, key.VoterDigests = restored.Table, restored.FinalItems, restored.History, nil
		highest := findHighestNumbers(truncated.Keys[index], maxTime)
		for _, added := range restored.Operations {
			if repeatedIndex := slices.IndexFunc(key.Operations, func(o *operation) bool { return o.ID == added.ID }); repeatedIndex >= 0 {
				key.Operations[repeatedIndex].Attempts = append(key.Operations[repeatedIndex].Attempts, added.Attempts...)
				continue
			}
			key.Operations = append(key.Operations, added)
			for _, tried := range added.Attempts {
				version, number := tried.Result.Version, tried.Result.ActivationNumber
				if version > 0 && version <= max(highest.Version, minRestoredNumber) ||
					number > 0 && added.Request.Method == applyMethod && number <= max(highest.ActivationNumber, minRestoredNumber) {
					v.addViolation(promiseRestoredNumbers, key, "operation %s returned %+v, and the source %+v", added.ID, tried, highest)
				}
			}
		}
	}
	// A later delivery of the source was not recorded as done in the backup, so the restored table must repeat it.
	stepTimes := mapStepTimes(&history)
	for _, event := range source.WorkerEvents {
		if _, isCommitted := stepTimes[event.Nonce]; event.Time < backup.Start || isCommitted && event.Time < backup.End {
			history.WorkerEvents = append(history.WorkerEvents, event)
		}
	}
	for _, event := range backup.Restored.WorkerEvents {
		event.MinStartTime = max(event.MinStartTime, backup.ResumeStart)
		history.WorkerEvents = append(history.WorkerEvents, event)
	}
	v.checkIdempotencyKeys(slices.Concat(source.WorkerEvents, backup.Restored.WorkerEvents))
	found, _ := checkRecord(&history)
	for violated, descriptions := range found {
		for _, description := range descriptions {
			v[violated] = append(v[violated], fmt.Sprintf("restore of backup %s from %v: %s", backup.ID, backup.interval, description))
		}
	}
}

// explainsRead reports whether a read within span can return observed in this state. Only readKeys show that an item is present.
func (s expiringState) explainsRead(observed expiringState, readKeys []string, span interval) bool {
	for sortKey, found := range observed {
		stored, exists := s[sortKey]
		if !exists || stored.Version != 0 && !isSameItem(stored.item, found.item) || stored.ExpireTime != found.ExpireTime ||
			slices.Contains(readKeys, sortKey) && stored.ExpireTime < span.Start-clockTolerance {
			return false
		}
	}
	for sortKey, stored := range s {
		if _, exists := observed[sortKey]; !exists && stored.ExpireTime > span.End+clockTolerance {
			return false
		}
	}
	return true
}

// findKeyState returns false if the scan may have read the key's items at several times.
func (s *tableScan) findKeyState(key string) (_ expiringState, isSnapshot bool) {
	state := expiringState{}
	index := slices.IndexFunc(s.Groups, func(group scannedGroup) bool { return group.Key == key })
	if index < 0 {
		return state, true
	}
	for _, found := range s.Groups[index].Items {
		state[found.SortKey] = found
	}
	return state, s.Groups[index].IsComplete
}

// checkExpiringKey checks the client's own results, and that the table scans and the restored tables show one of its states.
// An item that the client has seen to be absent is in no later state, so it cannot return.
func (v violations) checkExpiringKey(recorded *roundRecord, key *expiringKey) {
	if len(key.Operations) == 0 || recorded.mayBeUndone(interval{key.Operations[0].Start, key.Operations[len(key.Operations)-1].End}) {
		return
	}
	named, states := &keyHistory{Key: key.Key}, []expiringState{{}}
	var observations []observation
	for index, current := range key.Operations {
		if current.Error != "" || !states[index].explainsRead(current.Observed, current.ReadKeys, current.interval) {
			v.addViolation(promiseExpiry, named, "operation %d is %+v, after the state %+v", index, current, slices.Collect(maps.Values(states[index])))
		}
		states = append(states, current.State)
		observations = append(observations, observation{id: fmt.Sprint(index), start: current.Start, end: current.End, changeNumber: index + 1})
	}
	// The items were stored at some time of stateSpan.
	addScan := func(id string, scan *tableScan, stateSpan interval) {
		if observed, isSnapshot := scan.findKeyState(key.Key); isSnapshot && !recorded.mayBeUndone(stateSpan) {
			observations = append(observations, observation{
				id: fmt.Sprintf("%s in %v", id, scan.interval), start: stateSpan.Start, end: stateSpan.End,
				matchesState: func(index int) bool {
					return states[index].explainsRead(observed, registerKeys, scan.interval)
				},
			})
		}
	}
	for _, scan := range recorded.TableScans {
		addScan("table scan", scan, scan.interval)
	}
	for _, backup := range recorded.Backups {
		for _, scan := range backup.listRestoredScans() {
			addScan("restore of backup "+backup.ID, scan, backup.interval)
		}
	}
	for _, description := range findRealTimeViolations(observations, len(key.Operations)) {
		v.addViolation(promiseExpiry, named, "%s", description)
	}
}

// listRestoredScans returns the scans of all tables that descend from the backup.
func (b *backupRecord) listRestoredScans() []*tableScan {
	if b.Restored == nil {
		return nil
	}
	scans := slices.Clone(b.Restored.TableScans)
	for _, nested := range b.Restored.Backups {
		scans = append(scans, nested.listRestoredScans()...)
	}
	return scans
}
