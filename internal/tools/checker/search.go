package checker

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchLinearization is Porcupine's search with a shortcut for keys without a final scan.
//
// Such a key can have many unresolved writes, and Porcupine tries each order of them before it tries to leave them out.
// An unresolved write may never have been applied, so a linearization with only some of them is one of the whole history.
func searchLinearization(history []porcupine.Operation, timeout time.Duration) porcupine.CheckResult {
	// Porcupine takes a timeout of 0 for none.
	attemptTimeout := max(timeout/60, 1)
	if result := porcupine.CheckOperationsTimeout(keyModel, history, attemptTimeout); result != porcupine.Unknown {
		return result
	}
	var required, unresolved []porcupine.Operation
	for _, operation := range history {
		if operation.Return > int64(endOfHistory) {
			unresolved = append(unresolved, operation)
		} else {
			required = append(required, operation)
		}
	}
	search := subsetSearch{deadline: time.Now().Add(timeout / 2), attemptTimeout: attemptTimeout}
	for count := range unresolved {
		if search.hasLinearization(required, unresolved, count) {
			return porcupine.Ok
		}
	}
	return porcupine.CheckOperationsTimeout(keyModel, history, timeout)
}

type subsetSearch struct {
	deadline       time.Time
	attemptTimeout time.Duration
}

// hasLinearization reports whether it finds one of required together with count of the candidates.
func (s subsetSearch) hasLinearization(required, candidates []porcupine.Operation, count int) bool {
	if count == 0 {
		return porcupine.CheckOperationsTimeout(keyModel, required, s.attemptTimeout) == porcupine.Ok
	}
	for index := 0; index < len(candidates) && time.Now().Before(s.deadline); index++ {
		if s.hasLinearization(append(slices.Clip(required), candidates[index]), candidates[index+1:], count-1) {
			return true
		}
	}
	return false
}
