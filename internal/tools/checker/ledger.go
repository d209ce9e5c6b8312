package checker

import (
	"maps"
	"slices"
)

// chargeCounts maps an amount in cents to a number of charges.
type chargeCounts map[int64]int

// indexDeliveries counts the distinct idempotency keys of each workflow and amount, and checks that no key has two
// meanings.
func indexDeliveries(deliveries []Delivery) (map[string]chargeCounts, []*Violation) {
	byKey := map[string]Delivery{}
	byWorkflow := map[string]chargeCounts{}
	var violations []*Violation
	for _, delivery := range deliveries {
		if first, exists := byKey[delivery.IdempotencyKey]; exists {
			if first != delivery {
				violations = append(violations, newViolation(PropertyLedger, delivery.WorkflowID,
					"idempotency key %q bills %d cents, and also %d cents to workflow %q",
					delivery.IdempotencyKey, delivery.Cents, first.Cents, first.WorkflowID))
			}
			continue
		}
		byKey[delivery.IdempotencyKey] = delivery
		if byWorkflow[delivery.WorkflowID] == nil {
			byWorkflow[delivery.WorkflowID] = chargeCounts{}
		}
		byWorkflow[delivery.WorkflowID][delivery.Cents]++
	}
	return byWorkflow, violations
}

// checkLedger checks that each committed charge has exactly one idempotency key and that nothing else was delivered.
func (w *workflowHistory) checkLedger(delivered chargeCounts) *Violation {
	acknowledged := chargeCounts{}
	unknown := chargeCounts{}
	for _, operation := range w.operations {
		if cents := operation.Step.Cents; cents != 0 && operation.Outcome == OutcomeOK {
			acknowledged[cents]++
		} else if cents != 0 && operation.Outcome == OutcomeUnknown {
			unknown[cents]++
		}
	}
	var deliveredCents int64
	for _, cents := range slices.Sorted(maps.Keys(delivered)) {
		deliveredCents += cents * int64(delivered[cents])
		if limit := acknowledged[cents] + unknown[cents]; delivered[cents] > limit {
			return newViolation(PropertyLedger, w.id, "%d idempotency keys bill %d cents, but at most %d such charges were applied",
				delivered[cents], cents, limit)
		}
	}
	final := findFinalRead(w.operations)
	if final == nil {
		return nil
	}
	for _, cents := range slices.Sorted(maps.Keys(acknowledged)) {
		if delivered[cents] < acknowledged[cents] {
			return newViolation(PropertyLedger, w.id, "%d charges of %d cents were acknowledged, but %d were delivered",
				acknowledged[cents], cents, delivered[cents])
		}
	}
	if deliveredCents != final.Step.BilledCents {
		return newViolation(PropertyLedger, w.id, "the ledger holds %d cents, but the committed state has %d",
			deliveredCents, final.Step.BilledCents)
	}
	return nil
}
