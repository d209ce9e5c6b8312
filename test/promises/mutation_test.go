package promises

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

// example is a small valid record with one register key and one workflow. Its operation i runs from i to i+0.5 s.
type example struct {
	roundRecord
	register, account *keyHistory
	operations        map[string]*operation
	steps             []stepEntry
}

func (e *example) addOperation(key *keyHistory, operationID, method string, body request, response result) {
	start := time.Duration(len(e.operations)+1) * time.Second
	added := &operation{operationID, method, body, []attempt{{"client", start, start + time.Second/2, response}}}
	key.Operations, e.operations[operationID] = append(key.Operations, added), added
}

func makeWrite(operationID string, conditions ...condition) request {
	return request{Conditions: conditions, Mutations: []mutation{
		{Increment: &operand{SortKey: countKey, Delta: 1}}, {Put: &operand{SortKey: "a", Value: []byte(operationID)}},
		{Put: &operand{SortKey: writePrefix + operationID}},
	}}
}

// addStep commits a step and delivers its effect. If method is not empty, a client's operation has caused the step.
func (e *example) addStep(method string, input command) {
	number := len(e.steps) + 1
	step := stepEntry{
		Command: input, Number: number, Nonce: "nonce-" + strconv.Itoa(number), ActivationNumber: 7,
		PartitionTime: int64(number) * 1e6, Time: time.Duration(20+number) * time.Second,
	}
	if number > 1 {
		step.PreviousNonce = e.steps[number-2].Nonce
	}
	e.steps = append(e.steps, step)
	e.WorkerEvents = append(e.WorkerEvents, workerEvent{WorkflowID: e.account.Key, Nonce: step.Nonce, IdempotencyKey: "key-" + step.Nonce})
	if method != "" {
		response := result{Output: encodeJSON(accountState{StepCount: number, Nonce: step.Nonce}), ActivationNumber: step.ActivationNumber}
		e.addOperation(e.account, input.ID, method, request{WorkflowID: e.account.Key, Method: applyMethod, Input: encodeJSON(input)}, response)
	}
}

func newExample() *example {
	e := &example{register: &keyHistory{Key: "register"}, account: &keyHistory{Key: "account", WorkflowType: accountType}, operations: map[string]*operation{}}
	e.Keys, e.QuorumTimes = []*keyHistory{e.register, e.account}, []time.Duration{0}
	value, counter := item{"a", []byte("second"), 20}, item{countKey, []byte("2"), 20}
	e.addOperation(e.register, "first", methodWrite, makeWrite("first"), result{Version: 10, Counters: []string{"1"}})
	e.addOperation(e.register, "second", methodWrite, makeWrite("second", condition{"a", 10}), result{Version: 20, Counters: []string{"2"}})
	e.addOperation(e.register, "refused", methodWrite, makeWrite("refused", condition{"a", 10}), result{Code: codeConditionFailed})
	e.addOperation(e.register, "get", methodGet, request{SortKey: "a"}, result{Item: value})
	e.addOperation(e.register, "scan", methodScan, request{EndKey: "d"}, result{Items: []item{value, counter}})
	e.register.FinalItems = []item{value, counter, {writePrefix + "first", nil, 10}, {writePrefix + "second", nil, 20}}

	e.addStep(methodCall, command{ID: "call", Timer: "timer", TimerDelay: time.Second, Receiver: e.account.Key, ReadsCounter: true})
	e.addStep("", command{ID: "nonce-1", FiredTimer: "timer"})
	e.addStep(methodSend, command{ID: "send", Receiver: e.account.Key})
	e.addStep(methodSend, command{ID: "later send"})
	e.addStep("", command{ID: "nonce-1", Sender: e.account.Key})
	e.addStep("", command{ID: "nonce-3", Sender: e.account.Key})
	e.addOperation(e.account, "query", methodCall, request{WorkflowID: e.account.Key, Method: queryMethod},
		result{Output: encodeJSON(accountState{StepCount: 1, Nonce: "nonce-1"})})
	return e
}

func (e *example) getResult(operationID string) *result {
	return &e.operations[operationID].Attempts[0].Result
}

func (e *example) storeSteps() {
	for index, step := range e.steps {
		e.account.FinalItems = append(e.account.FinalItems, item{stepPrefix + step.Nonce, encodeJSON(step), uint64(index + 1)})
	}
}

func (e *example) checkRecord() violations {
	e.storeSteps()
	found, _ := checkRecord(&e.roundRecord)
	return found
}

func (e *example) swapAttempts(firstID, secondID string) {
	first, second := &e.operations[firstID].Attempts[0], &e.operations[secondID].Attempts[0]
	first.Start, first.End, second.Start, second.End = second.Start, second.End, first.Start, first.End
}

type recordMutation struct {
	name     string
	violated promise
	mutate   func(e *example)
}

var recordMutations = []recordMutation{
	{"lost write", promiseDurability, func(e *example) { e.register.FinalItems = e.register.FinalItems[:3] }},
	{"stale get", promiseLinearizable, func(e *example) { e.getResult("get").Item = item{"a", []byte("first"), 10} }},
	{"get of a later write", promiseLinearizable, func(e *example) { e.swapAttempts("second", "get") }},
	{"scan of two states", promiseLinearizable, func(e *example) { e.getResult("scan").Items[1] = item{countKey, []byte("1"), 10} }},
	{"falling versions", promiseLinearizable, func(e *example) { e.swapAttempts("first", "second") }},
	{"refusal of a true condition", promiseLinearizable, func(e *example) { e.operations["refused"].Request.Conditions[0].Version = 20 }},
	{"repeated increment", promiseAtomicOnce, func(e *example) { e.register.FinalItems[1].Value = []byte("3") }},
	{"partial write", promiseAtomicOnce, func(e *example) { e.register.FinalItems[0] = item{"a", []byte("first"), 10} }},
	{"ignored condition", promiseConditions, func(e *example) { e.operations["second"].Request.Conditions[0].Version = 9 }},
	{"wrong counter", promiseWriteResult, func(e *example) { e.getResult("second").Counters = []string{"3"} }},
	{"applied after a refusal", promiseNotApplied, func(e *example) { *e.getResult("first") = result{Code: codeExhausted} }},
	{"applied after a definite timeout", promiseNotApplied, func(e *example) { *e.getResult("send") = result{Code: "deadline_exceeded"} }},
	{"commit of a failed handler", promiseNotApplied, func(e *example) { e.steps[0].Command.Fails = true }},
	{"undocumented code", promiseErrorCodes, func(e *example) { *e.getResult("get") = result{Code: "internal"} }},
	{"second result", promiseRequestID, func(e *example) {
		repeated := e.operations["second"]
		repeated.Attempts = append(repeated.Attempts, attempt{Start: time.Minute, End: time.Hour, Result: result{Code: codeConditionFailed}})
	}},
	{"answer in isolation", promiseMinority, func(e *example) { e.Isolations = []isolation{{0, time.Hour, []string{"client"}}} }},
	{"late recovery", promiseAvailability, func(e *example) { e.QuorumTimes = []time.Duration{-recoveryLimit} }},
	{"step on a stale state", promiseStepChain, func(e *example) { e.steps[2].PreviousNonce = "nonce-1" }},
	{"step of a fenced activation", promiseStepChain, func(e *example) { e.steps[2].ActivationNumber-- }},
	{"repeated message", promiseStepOnce, func(e *example) { e.addStep("", command{ID: "send"}) }},
	{"lost message", promiseStepOnce, func(e *example) { e.steps[3].Command.ID = "" }},
	{"output of another execution", promiseStepOnce, func(e *example) { e.getResult("call").Output = nil }},
	{"lost resident step", promiseStepOnce, func(e *example) { e.WorkerEvents = append(e.WorkerEvents, workerEvent{WorkflowID: "account"}) }},
	{"stale query", promiseStepOrder, func(e *example) { e.getResult("query").Output = encodeJSON(accountState{}) }},
	{"reordered inbox", promiseStepOrder, func(e *example) { e.swapAttempts("send", "later send") }},
	{"stale item read", promiseStepReads, func(e *example) { e.steps[0].CounterVersion = 3 }},
	{"falling partition time", promisePartitionTime, func(e *example) { e.steps[3].PartitionTime = 0 }},
	{"repeated timer", promiseTimerOnce, func(e *example) { e.addStep("", e.steps[1].Command) }},
	{"lost timer", promiseTimerOnce, func(e *example) { e.steps[1].Command = command{} }},
	{"cancelled timer fires", promiseTimerOnce, func(e *example) { e.steps[0].Command.TimerDelay = 0 }},
	{"early by partition time", promiseTimerNotEarly, func(e *example) { e.steps[1].PartitionTime-- }},
	{"early by real time", promiseTimerNotEarly, func(e *example) { e.steps[1].Time = e.operations["call"].Attempts[0].End }},
	{"early delayed message", promiseTimerNotEarly, func(e *example) { e.operations["send"].Request.Delay = "60s" }},
	{"reordered messages", promiseMessages, func(e *example) { e.steps[4].Command, e.steps[5].Command = e.steps[5].Command, e.steps[4].Command }},
	{"lost effect", promiseEffectDelivery, func(e *example) { e.WorkerEvents = e.WorkerEvents[:len(e.WorkerEvents)-1] }},
	{"reordered effects", promiseEffectDelivery, func(e *example) { slices.Reverse(e.WorkerEvents) }},
	{"effect of a fenced step", promiseEffectDelivery, func(e *example) {
		e.WorkerEvents = append(e.WorkerEvents, workerEvent{WorkflowID: "account", Nonce: "fenced", IdempotencyKey: "key"})
	}},
	{"second key", promiseIdempotencyKey, func(e *example) {
		e.WorkerEvents = append(e.WorkerEvents, workerEvent{WorkflowID: "account", Nonce: "nonce-1", IdempotencyKey: "key"})
	}},
	{"reused key", promiseIdempotencyKey, func(e *example) { e.WorkerEvents[1].IdempotencyKey = e.WorkerEvents[0].IdempotencyKey }},
}

func TestChecksDetectMutatedRecords(t *testing.T) {
	if found := newExample().checkRecord(); len(found) > 0 {
		t.Fatalf("the valid record has the violations %v", found)
	}
	for _, current := range recordMutations {
		mutated := newExample()
		current.mutate(mutated)
		if found := mutated.checkRecord(); len(found[current.violated]) == 0 {
			t.Errorf("mutation %q has the violations %v, expected one of %q", current.name, found, current.violated)
		}
	}
}
