package checker

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

// workflowHistory classifies the operations on one workflow.
type workflowHistory struct {
	id         string
	operations []*Operation
	// results are the successful calls, ordered by step number; a step precedes the reads of its state.
	results []*Operation
	// unnumbered are the steps that may have been applied without returning their number, ordered by start time.
	unnumbered []*Operation
}

func newWorkflowHistory(workflowID string, operations []*Operation) *workflowHistory {
	w := &workflowHistory{id: workflowID, operations: operations}
	for _, operation := range operations {
		switch {
		case operation.Outcome == OutcomeOK && operation.Kind == KindCall:
			w.results = append(w.results, operation)
		case !operation.Step.ReadOnly && (operation.Outcome == OutcomeOK || operation.Outcome == OutcomeUnknown):
			w.unnumbered = append(w.unnumbered, operation)
		}
	}
	slices.SortStableFunc(w.results, func(a, b *Operation) int {
		return cmp.Or(cmp.Compare(a.Step.Number, b.Step.Number), cmp.Compare(countSteps(b), countSteps(a)))
	})
	slices.SortStableFunc(w.unnumbered, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	return w
}

// countSteps returns the amount by which operation raises the step number.
func countSteps(operation *Operation) uint64 {
	if operation.Step.ReadOnly {
		return 0
	}
	return 1
}

func checkWorkflows(report *Report, byWorkflow map[string][]*Operation, deliveries []Delivery, options Options) {
	charges, violations := indexDeliveries(deliveries)
	report.addViolations(violations...)
	for _, workflowID := range slices.Sorted(maps.Keys(byWorkflow)) {
		workflow := newWorkflowHistory(workflowID, byWorkflow[workflowID])
		report.addViolations(workflow.checkSequence(), workflow.checkRealTime(), workflow.checkFinalState(options))
		if !options.SkipLedger {
			report.addViolations(workflow.checkLedger(charges[workflowID]))
		}
	}
}

// checkSequence checks that the returned states form one sequence without a gap or a repeat.
func (w *workflowHistory) checkSequence() *Violation {
	var previous Step
	var gapCount, lastActivation uint64
	var gapCents, unnumberedCents int64
	for _, operation := range w.unnumbered {
		unnumberedCents += operation.Step.Cents
	}
	for _, result := range w.results {
		step := result.Step
		if step.Number < previous.Number+countSteps(result) {
			return newViolation(PropertyWorkflowSteps, w.id, "%s repeats step %d", describeOperation(result), step.Number)
		}
		gap := step.Number - previous.Number - countSteps(result)
		gapCount += gap
		startedCount := sort.Search(len(w.unnumbered), func(index int) bool { return w.unnumbered[index].Start > result.End })
		if gapCount > uint64(startedCount) {
			return newViolation(PropertyWorkflowSteps, w.id,
				"%d steps before %s were returned to no caller, but only %d sends and calls with an unknown outcome had started",
				gapCount, describeOperation(result), startedCount)
		}
		cents := step.BilledCents - previous.BilledCents - step.Cents
		gapCents += cents
		if cents < 0 || (gap == 0 && cents != 0) || gapCents > unnumberedCents {
			return newViolation(PropertyWorkflowSteps, w.id, "%s does not follow from %d billed cents at step %d",
				describeOperation(result), previous.BilledCents, previous.Number)
		}
		if step.Activation < lastActivation {
			return newViolation(PropertyActivationOrder, w.id, "%s follows a step of activation %d",
				describeOperation(result), lastActivation)
		}
		if !step.ReadOnly {
			lastActivation = step.Activation
		}
		previous = *step
	}
	return nil
}

// checkRealTime checks that no call returns a lower step or activation number than a call that ended before it.
func (w *workflowHistory) checkRealTime() *Violation {
	byStart := slices.SortedStableFunc(slices.Values(w.results), func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	byEnd := slices.SortedStableFunc(slices.Values(w.results), func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	var number, activation uint64
	for _, result := range byStart {
		for ; len(byEnd) > 0 && byEnd[0].End < result.Start; byEnd = byEnd[1:] {
			number = max(number, byEnd[0].Step.Number)
			activation = max(activation, byEnd[0].Step.Activation)
		}
		if result.Step.Number < number+countSteps(result) {
			return newViolation(PropertyWorkflowSteps, w.id, "%s started after step %d was returned",
				describeOperation(result), number)
		}
		if result.Step.Activation < activation {
			return newViolation(PropertyActivationOrder, w.id, "%s started after activation %d had answered",
				describeOperation(result), activation)
		}
	}
	return nil
}

// checkFinalState checks that the final read counts every acknowledged call and send.
func (w *workflowHistory) checkFinalState(options Options) *Violation {
	final := findFinalRead(w.operations)
	if final == nil {
		if options.AllowMissingFinalReads {
			return nil
		}
		return newViolation(PropertyDurability, w.id, "no successful final read of the workflow")
	}
	var stepCount uint64
	var cents int64
	for _, operation := range w.operations {
		if operation.Outcome == OutcomeOK {
			stepCount += countSteps(operation)
			cents += operation.Step.Cents
		}
	}
	if final.Step.Number < stepCount || final.Step.BilledCents < cents {
		return newViolation(PropertyDurability, w.id, "%d steps with %d cents were acknowledged, but the final read is %s",
			stepCount, cents, describeOperation(final))
	}
	return nil
}
