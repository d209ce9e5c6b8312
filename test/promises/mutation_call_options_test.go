package promises

import (
	"slices"
	"testing"
	"time"
)

// newCallOptionsExample adds calls with each option to a featureExample. Its steps pass their metadata on, and step 3 replaces it.
func newCallOptionsExample() *featureExample {
	e := newFeatureExample()
	addCall := func(key *keyHistory, operationID string, body request, response result) {
		body.WorkflowID = key.Key
		e.addOperation(key, operationID, methodCall, body, response)
	}
	addCall(e.account, "change", request{Method: applyMethod, ReadOnly: true}, result{Code: codeInvalidArgument})
	addCall(e.account, "early", request{Method: applyMethod, RequireExisting: true}, result{Code: codeNotFound})
	early := e.operations["early"]
	early.Attempts = append(early.Attempts, early.Attempts[0])
	early.Attempts[0].Start = 0
	addCall(e.register, "absent", request{Method: applyMethod, RequireExisting: true}, result{Code: codeNotFound})
	addCall(e.register, "initial state", request{Method: queryMethod, ReadOnly: true}, result{Output: encodeJSON(accountState{})})

	call := e.operations["call"]
	call.Request.Metadata.Trace = "call"
	traced, replaced := metadata{Trace: "call", Span: formatSpan(call.Attempts[0].Start)}, metadata{Trace: "replaced"}
	e.steps[0].Metadata, e.steps[1].Metadata, e.steps[4].Metadata, e.steps[5].Metadata = traced, traced, traced, replaced
	for _, index := range []int{2, sinkRequestIndex, workflowRequestIndex} {
		e.steps[index].Command.NextMetadata = &replaced
	}
	for _, index := range []int{receiverIndex, sinkReplyIndex, workflowReplyIndex} {
		e.steps[index].Metadata = replaced
	}
	for index, step := range e.steps {
		e.WorkerEvents[index].Metadata = step.getNextMetadata()
	}
	e.attempt.Metadata = replaced
	return e
}

// clearMetadata also clears that of the step's delivery, so that only the step's cause contradicts it.
func clearMetadata(indexes ...int) func(*featureExample) {
	return func(e *featureExample) {
		for _, index := range indexes {
			e.steps[index].Metadata, e.WorkerEvents[index].Metadata = metadata{}, metadata{}
		}
	}
}

func (e *featureExample) storeStepOfAbsentWorkflow(operationID string) {
	stored := item{stepPrefix + "nonce", encodeJSON(stepEntry{Command: command{ID: operationID}}), 30}
	e.register.FinalItems = slices.Insert(e.register.FinalItems, 2, stored)
}

var callOptionMutations = []featureMutation{
	{"read-only change succeeds", promiseReadOnly, func(e *featureExample) { *e.getResult("change") = result{} }},
	{"read-only change commits", promiseReadOnly, func(e *featureExample) { e.addStep("", command{ID: "change"}) }},
	{"read-only call has an unknown outcome", promiseReadOnly, func(e *featureExample) { *e.getResult("change") = result{Code: "unavailable", IsUnknown: true} }},
	{"absent workflow has a state", promiseReadOnly, func(e *featureExample) { e.getResult("initial state").Output = encodeJSON(accountState{StepCount: 1}) }},
	{"read-only query is refused", promiseErrorCodes, func(e *featureExample) { *e.getResult("initial state") = result{Code: codeInvalidArgument} }},
	{"change is refused without the option", promiseErrorCodes, func(e *featureExample) { e.operations["change"].Request.ReadOnly = false }},

	{"handler of an absent workflow runs", promiseRequireExisting, func(e *featureExample) { e.operations["initial state"].Request.RequireExisting = true }},
	{"absent workflow is created", promiseRequireExisting, func(e *featureExample) { e.storeStepOfAbsentWorkflow("absent") }},
	{"existing workflow is not found", promiseRequireExisting, func(e *featureExample) { e.operations["early"].Attempts[0].Start = time.Minute }},
	{"not found without the option", promiseErrorCodes, func(e *featureExample) { e.operations["absent"].Request.RequireExisting = false }},
	{"call commits after not found", promiseNotApplied, func(e *featureExample) { e.addStep("", command{ID: "early"}) }},
	{"not found in isolation", promiseMinority, func(e *featureExample) {
		tried := e.operations["absent"].Attempts[0]
		e.Isolations = []isolation{{tried.Start - 1, tried.End + 1, []string{tried.Client}}}
	}},

	{"call loses its metadata", promiseMetadata, clearMetadata(0, 1, 4)},
	{"timer loses its metadata", promiseMetadata, clearMetadata(1)},
	{"message loses its metadata", promiseMetadata, clearMetadata(4)},
	{"replacement of metadata is ignored", promiseMetadata, clearMetadata(5)},
	{"request loses its metadata", promiseMetadata, clearMetadata(receiverIndex)},
	{"reply loses its metadata", promiseMetadata, clearMetadata(sinkReplyIndex)},
	{"effect loses its metadata", promiseMetadata, func(e *featureExample) { e.WorkerEvents[0].Metadata = metadata{} }},
	{"attempt loses its metadata", promiseMetadata, func(e *featureExample) { e.attempt.Metadata = metadata{} }},
	{"span of no attempt", promiseMetadata, func(e *featureExample) { e.operations["call"].Attempts[0].Start-- }},
	{"metadata of another call", promiseMetadata, func(e *featureExample) {
		e.steps[3].Metadata, e.WorkerEvents[3].Metadata = e.steps[0].Metadata, e.steps[0].Metadata
	}},
}

func TestChecksDetectMutatedCallOptions(t *testing.T) {
	requireDetections(t, newCallOptionsExample, callOptionMutations)
}
