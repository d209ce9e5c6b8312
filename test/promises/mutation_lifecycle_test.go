package promises

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

// lifecycleExample is an example with a table scan at 50 s, and a backup at 60 s that is restored at 70 s.
type lifecycleExample struct {
	*example
	scan, restoredScan                *tableScan
	backup                            *backupRecord
	restoredRegister, restoredAccount *keyHistory
	expiring                          *expiringKey
	// shortLived expires at 40 s, and purged is purged at 35 s.
	shortLived, purged expiringItem
}

func makeSecondInterval(startSeconds int) interval {
	start := time.Duration(startSeconds) * time.Second
	return interval{start, start + time.Second}
}

func newLifecycleExample() *lifecycleExample {
	e := &lifecycleExample{
		example: newExample(), scan: &tableScan{interval: makeSecondInterval(50)}, restoredScan: &tableScan{interval: makeSecondInterval(80)},
		purged: expiringItem{item{"a", nil, 1}, maxTime}, shortLived: expiringItem{item{"b", nil, 3}, 40 * time.Second},
	}
	e.storeSteps()
	e.expiring = &expiringKey{Key: "expiring", Operations: []expiringOperation{
		{interval: makeSecondInterval(33), State: expiringState{"a": e.purged}},
		{interval: makeSecondInterval(35), Observed: expiringState{"a": e.purged}},
		{interval: makeSecondInterval(37), State: expiringState{"b": e.shortLived}},
		{interval: makeSecondInterval(90), ReadKeys: registerKeys},
	}}
	e.restoredRegister = &keyHistory{Key: e.register.Key}
	e.restoredAccount = &keyHistory{Key: e.account.Key, FinalItems: slices.Clone(e.account.FinalItems)}
	e.writeToRestoredTable(minRestoredNumber + 1)
	e.backup = &backupRecord{interval: makeSecondInterval(60), ResumeStart: 75 * time.Second, Restored: &roundRecord{
		Keys: []*keyHistory{e.restoredRegister, e.restoredAccount}, TableScans: []*tableScan{e.restoredScan},
	}}
	e.Backups, e.TableScans, e.ExpiringKeys = []*backupRecord{e.backup}, []*tableScan{e.scan}, []*expiringKey{e.expiring}
	// The only step in this pause is a call.
	e.Pauses = []interval{{20 * time.Second, 22 * time.Second}}
	e.scan.addFinalItems(e.Keys)
	return e
}

func (e *lifecycleExample) writeToRestoredTable(version uint64) {
	written := attempt{Start: 70 * time.Second, End: 71 * time.Second, Result: result{Version: version, Counters: []string{"3"}}}
	e.restoredRegister.Operations = []*operation{{"third", methodWrite, makeWrite("third"), []attempt{written}}}
	e.restoredRegister.FinalItems = slices.Concat([]item{{"a", []byte("third"), version}, {countKey, []byte("3"), version}},
		e.register.FinalItems[2:], []item{{writePrefix + "third", nil, version}})
}

func (s *tableScan) addGroup(key string, items ...expiringItem) {
	s.Groups = append(s.Groups, scannedGroup{s.interval, key, items, true})
}

func (s *tableScan) addFinalItems(keys []*keyHistory) {
	for _, key := range keys {
		var items []expiringItem
		for _, final := range key.FinalItems {
			items = append(items, expiringItem{final, maxTime})
		}
		s.addGroup(key.Key, items...)
	}
}

// addRestoredStep commits a seventh step in the restored table, and delivers its effect.
func (e *lifecycleExample) addRestoredStep(input command, stepTime time.Duration, idempotencyKey string) {
	step := e.steps[len(e.steps)-1]
	step.Command, step.Number, step.Nonce, step.PreviousNonce, step.Time = input, step.Number+1, "nonce-7", step.Nonce, stepTime
	e.restoredAccount.FinalItems = append(e.restoredAccount.FinalItems, item{stepPrefix + step.Nonce, encodeJSON(step), minRestoredNumber + 1})
	e.backup.Restored.WorkerEvents = []workerEvent{
		{Time: 77 * time.Second, WorkflowID: e.account.Key, Nonce: step.Nonce, IdempotencyKey: cmp.Or(idempotencyKey, "new")},
	}
}

func (e *lifecycleExample) addRestoredAttempt(operationID, method string, body request, response result) {
	added := &operation{operationID, method, body, []attempt{{Start: 65 * time.Second, End: 66 * time.Second, Result: response}}}
	e.restoredRegister.Operations = append(e.restoredRegister.Operations, added)
}

func (e *lifecycleExample) checkRecord() violations {
	e.restoredScan.addFinalItems(e.backup.Restored.Keys)
	found, _ := checkRecord(&e.roundRecord)
	return found
}

var lifecycleMutations = []struct {
	name     string
	violated promise
	mutate   func(e *lifecycleExample)
}{
	{"table scan omits an item", promiseTableScan, func(e *lifecycleExample) { e.scan.Groups[0].Items = e.scan.Groups[0].Items[:3] }},
	{"table scan repeats an item", promiseTableScan, func(e *lifecycleExample) { e.scan.addGroup("account", e.scan.Groups[1].Items[5]) }},
	{"table scan splits a key", promiseTableScan, func(e *lifecycleExample) { e.scan.addGroup("register") }},
	{"table scan changes an item", promiseTableScan, func(e *lifecycleExample) { e.scan.Groups[1].Items[0].Value = nil }},
	{"stale table scan", promiseLinearizable, func(e *lifecycleExample) { e.scan.Groups[0].Items[0].item = item{"a", []byte("first"), 10} }},
	{"timer in a pause", promisePause, func(e *lifecycleExample) { e.Pauses[0].End += time.Second }},
	{"delivery in a pause", promisePause, func(e *lifecycleExample) { e.WorkerEvents[0].Time = 21 * time.Second }},
	{"restored table is not paused", promisePause, func(e *lifecycleExample) { e.addRestoredStep(command{}, 72*time.Second, "") }},
	{"backup lacks a write", promiseDurability, func(e *lifecycleExample) {
		e.restoredRegister.FinalItems = slices.Delete(e.restoredRegister.FinalItems, 3, 4)
	}},
	{"restore loses a message", promiseMessages, func(e *lifecycleExample) { e.restoredAccount.FinalItems = e.restoredAccount.FinalItems[:5] }},
	{"restore repeats a message", promiseMessages, func(e *lifecycleExample) { e.addRestoredStep(e.steps[5].Command, 76*time.Second, "") }},
	{"restore loses an effect", promiseEffectDelivery, func(e *lifecycleExample) { e.WorkerEvents[5].Time = 62 * time.Second }},
	{"restore reuses a key of the source", promiseIdempotencyKey, func(e *lifecycleExample) { e.addRestoredStep(command{}, 76*time.Second, "key-nonce-1") }},
	{"restore reuses a version", promiseRestoredNumbers, func(e *lifecycleExample) { e.writeToRestoredTable(21) }},
	{"restore loses a request ID", promiseRequestID, func(e *lifecycleExample) {
		e.addRestoredAttempt("second", methodWrite, request{}, result{Code: codeConditionFailed})
	}},
	{"incomplete restore serves", promiseLinearizable, func(e *lifecycleExample) { e.addRestoredAttempt("early", methodGet, request{SortKey: "a"}, result{}) }},
	{"early expiry", promiseExpiry, func(e *lifecycleExample) { e.expiring.Operations[3].interval = makeSecondInterval(38) }},
	{"late expiry", promiseExpiry, func(e *lifecycleExample) { e.expiring.Operations[3].Observed = expiringState{"b": e.shortLived} }},
	{"table scan has an expired item", promiseExpiry, func(e *lifecycleExample) { e.scan.addGroup("expiring", e.shortLived) }},
	{"restore has an expired item", promiseExpiry, func(e *lifecycleExample) { e.restoredScan.addGroup("expiring", e.shortLived) }},
	{"restore has a purged item", promiseExpiry, func(e *lifecycleExample) { e.restoredScan.addGroup("expiring", e.purged) }},
	{"purged item returns", promiseExpiry, func(e *lifecycleExample) { e.expiring.Operations[3].Observed = expiringState{"a": e.purged} }},
}

func TestChecksDetectMutatedLifecycleRecords(t *testing.T) {
	valid := newLifecycleExample()
	valid.addRestoredStep(command{}, 76*time.Second, "")
	if found := valid.checkRecord(); len(found) > 0 {
		t.Fatalf("the valid record has the violations %v", found)
	}
	for _, current := range lifecycleMutations {
		mutated := newLifecycleExample()
		current.mutate(mutated)
		if found := mutated.checkRecord(); len(found[current.violated]) == 0 {
			t.Errorf("mutation %q has the violations %v, expected one of %q", current.name, found, current.violated)
		}
	}
}
