package checker

import (
	"testing"
	"time"
)

// makeCall returns a successful call, or one with an unknown outcome if step has no output.
func makeCall(start, end time.Duration, step Step) Operation {
	outcome := OutcomeOK
	if step.Number == 0 && !step.ReadOnly {
		outcome = OutcomeUnknown
	}
	return Operation{Kind: KindCall, Key: "w", Start: start, End: end, Outcome: outcome, Step: &step}
}

func makeFinalRead(number uint64, billedCents int64) Operation {
	return markFinal(makeCall(20, 21, Step{ReadOnly: true, Number: number, BilledCents: billedCents, Activation: 9}))
}

func TestWorkflowHistories(t *testing.T) {
	charge := makeCall(1, 2, Step{Cents: 5, Number: 1, BilledCents: 5, Activation: 2})
	unknownCharge := makeCall(3, 4, Step{Cents: 7})
	send := modifyOperation(unknownCharge, func(o *Operation) { o.Kind, o.Outcome = KindSend, OutcomeOK })
	five, seven := Delivery{"first", "w", 5}, Delivery{"second", "w", 7}
	makeScanStep := func(start time.Duration, number, activation uint64) Operation {
		return makeCall(start, start+1, Step{Number: number, BilledCents: 5, Activation: activation})
	}
	for _, testCase := range []struct {
		name       string
		expected   Property
		operations []Operation
		deliveries []Delivery
	}{
		{"delivery repeats", "", []Operation{makeFinalRead(1, 5)}, []Delivery{five, five}},
		{"unknown charge is applied", "", []Operation{unknownCharge, makeFinalRead(2, 12)}, []Delivery{five, seven}},
		{"unknown charge is not applied", "", []Operation{unknownCharge, makeFinalRead(1, 5)}, []Delivery{five}},
		{"step repeats", PropertyWorkflowSteps, []Operation{makeScanStep(1, 1, 2)}, nil},
		{"step is skipped", PropertyWorkflowSteps, []Operation{makeScanStep(3, 3, 2)}, nil},
		{"gap precedes its unknown call", PropertyWorkflowSteps, []Operation{makeScanStep(1, 3, 2), unknownCharge}, nil},
		{"unknown charge is applied twice", PropertyWorkflowSteps, []Operation{unknownCharge, makeFinalRead(2, 19)}, nil},
		{"state changes without a step", PropertyWorkflowSteps, []Operation{unknownCharge, makeFinalRead(1, 12)}, nil},
		{"read is stale", PropertyWorkflowSteps, []Operation{makeCall(3, 4, Step{ReadOnly: true, Activation: 2})}, nil},
		{"stale activation commits", PropertyActivationOrder, []Operation{makeScanStep(1, 2, 1)}, nil},
		{"stale activation reads", PropertyActivationOrder, []Operation{
			makeCall(3, 4, Step{ReadOnly: true, Number: 1, BilledCents: 5, Activation: 1}),
		}, nil},
		{"acknowledged send is lost", PropertyDurability, []Operation{send, makeFinalRead(1, 5)}, []Delivery{five}},
		{"final read is missing", PropertyDurability, nil, []Delivery{five}},
		{"charge has no key", PropertyLedger, []Operation{makeFinalRead(1, 5)}, nil},
		{"charge has two keys", PropertyLedger, []Operation{makeFinalRead(1, 5)}, []Delivery{five, {"second", "w", 5}}},
		{"key has two charges", PropertyLedger, []Operation{makeFinalRead(1, 5)}, []Delivery{five, {"first", "w", 7}}},
		{"uncommitted charge is delivered", PropertyLedger, []Operation{unknownCharge, makeFinalRead(1, 5)}, []Delivery{five, seven}},
		{"committed unknown charge has no key", PropertyLedger, []Operation{unknownCharge, makeFinalRead(2, 12)}, []Delivery{five}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			history := &History{Operations: append(testCase.operations, charge), Deliveries: testCase.deliveries}
			requireProperty(t, Check(history, Options{}), testCase.expected)
		})
	}
}
