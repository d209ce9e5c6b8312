package promises

import (
	"testing"
	"time"
)

// addRollback extends the example by a forced recovery that undoes a write and a step, and by two tables with one name.
func (e *example) addRollback() {
	start := time.Duration(len(e.operations)+1) * time.Second
	e.Rollback = &rollback{Start: start, End: start + 700*time.Millisecond, KeepsVersions: true}
	e.addOperation(e.register, "undone", methodWrite, makeWrite("undone"), result{Version: 30, Counters: []string{"3"}})
	e.addOperation(e.register, "later", methodWrite, makeWrite("later"), result{Version: 40, Counters: []string{"3"}})
	e.register.FinalItems = append([]item{{"a", []byte("later"), 40}, {countKey, []byte("3"), 40}, {writePrefix + "later", nil, 40}}, e.register.FinalItems[2:]...)
	e.register.VoterDigests = map[string]uint64{"node-0": computeDigest(e.register.FinalItems)}
	e.addStep("", command{ID: "undone", Sender: e.account.Key, SendTime: start})
	e.WorkerEvents = append([]workerEvent{
		{Time: start, WorkflowID: e.account.Key, Nonce: "undone", IdempotencyKey: "key-undone"},
		{Time: start, WorkflowID: e.account.Key, Charge: "timer", IdempotencyKey: "key-timer"},
		{Time: time.Minute, WorkflowID: e.account.Key, Charge: "timer", IdempotencyKey: "key-timer"},
	}, e.WorkerEvents...)
	for index, sortKey := range []string{"old", "new"} {
		created := time.Duration(index) * 10
		e.Tables = append(e.Tables, &tableHistory{
			DropStart: created + 5, DropEnd: created + 6, Puts: map[string]attempt{sortKey: {Start: created + 1, End: created + 2}},
			Scans: []attempt{
				{Start: created + 3, End: created + 4, Result: result{Items: []item{{SortKey: sortKey}}}},
				{Start: created + 7, End: created + 8, Result: result{Code: codeNotFound}},
			},
		})
	}
}

// saveSuffix moves the start of the rollback behind the undone write, and records a suffix with operationID.
func (e *example) saveSuffix(operationID string) {
	e.Rollback.Suffixes = &savedSuffixes{LossStart: e.Rollback.Start, OperationIDs: map[string]bool{operationID: true}}
	e.Rollback.Start += 600 * time.Millisecond
}

var rollbackMutations = []recordMutation{
	{"lost write is in no suffix", promiseDurability, func(e *example) { e.saveSuffix("other") }},
	{"loss before the rollback", promiseDurability, func(e *example) { e.Rollback.Start += 600 * time.Millisecond }},
	{"loss after the rollback", promiseDurability, func(e *example) { e.register.FinalItems = e.register.FinalItems[3:] }},
	{"reused version", promiseRisingNumbers, func(e *example) { e.getResult("undone").Version = 40 }},
	{"falling activation number", promiseRisingNumbers, func(e *example) { e.addStep(methodCall, command{ID: "last"}); e.getResult("last").ActivationNumber-- }},
	{"key of an undone effect", promiseIdempotencyKey, func(e *example) { e.WorkerEvents[0].IdempotencyKey = "key-nonce-1" }},
	{"second key of a timer", promiseChargeOnce, func(e *example) { e.WorkerEvents[2].IdempotencyKey = "other" }},
	{"late delivery of an undone step", promiseEffectDelivery, func(e *example) { e.WorkerEvents[0].Time = time.Minute }},
	{"message lost after the rollback", promiseMessages, func(e *example) { e.steps[3].Command.Receiver = "other" }},
	{"message of a step that was lost after the rollback", promiseMessages, func(e *example) { e.steps[6].Command.SendTime = e.Rollback.End + 1 }},
	{"time follows wrong clocks", promiseClusterTime, func(e *example) { e.steps[6].PartitionTime += time.Hour.Microseconds() }},
	{"diverged voter", promiseEqualReplicas, func(e *example) { e.register.VoterDigests["node-1"] = computeDigest(e.register.FinalItems[1:]) }},
	{"put lost with the earlier table", promiseTableDrop, func(e *example) { e.Tables[1].Scans[0].Result.Items = nil }},
	{"item of the earlier table", promiseTableDrop, func(e *example) { e.Tables[1].Scans[0].Result.Items = []item{{SortKey: "new"}, {SortKey: "old"}} }},
	{"new table is not found", promiseTableDrop, func(e *example) { e.Tables[1].Scans[0].Result = result{Code: codeNotFound} }},
	{"dropped table answers", promiseTableDrop, func(e *example) { e.Tables[0].Scans[1].Result = e.Tables[0].Scans[0].Result }},
}

func TestChecksDetectMutatedRecordsWithRollback(t *testing.T) {
	valid := newExample()
	valid.addRollback()
	if found := valid.checkRecord(); len(found) > 0 {
		t.Fatalf("the valid record has the violations %v", found)
	}
	valid = newExample()
	valid.addRollback()
	valid.saveSuffix("undone")
	if found := valid.checkRecord(); len(found) > 0 {
		t.Fatalf("the valid record with a suffix has the violations %v", found)
	}
	for _, current := range rollbackMutations {
		mutated := newExample()
		mutated.addRollback()
		current.mutate(mutated)
		if found := mutated.checkRecord(); len(found[current.violated]) == 0 {
			t.Errorf("mutation %q has the violations %v, expected one of %q", current.name, found, current.violated)
		}
	}
}
