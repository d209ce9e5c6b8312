package promises

import (
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// checkIdempotencyKeys holds for all deliveries, also those of undone steps.
func (v violations) checkIdempotencyKeys(events []workerEvent) {
	effectsByKey, keysByCharge := map[string]workerEvent{}, map[[2]string]string{}
	for _, event := range events {
		if event.IdempotencyKey == "" {
			continue
		}
		key, charge := &keyHistory{Key: event.WorkflowID}, [2]string{event.WorkflowID, event.Charge}
		// Metadata is no part of a key: after a rollback, another attempt of the same operation can repeat the effect.
		if event.Time, event.MinStartTime, event.Table, event.Metadata = 0, 0, "", (metadata{}); event.AttemptNonce != "" {
			// The request of a step is another effect than its delivery to sinkName.
			event.sinkAttempt = sinkAttempt{AttemptNonce: "any"}
		}
		if earlier, exists := effectsByKey[event.IdempotencyKey]; exists && earlier != event {
			v.addViolation(promiseIdempotencyKey, key, "one key names both %+v and %+v", earlier, event)
		}
		if earlier, exists := keysByCharge[charge]; exists && event.Charge != "" && earlier != event.IdempotencyKey {
			v.addViolation(promiseChargeOnce, key, "charge %+v also has the key %s", event, earlier)
		}
		effectsByKey[event.IdempotencyKey] = event
		keysByCharge[charge] = event.IdempotencyKey
	}
}

// countRepeatedCharges shows whether a run has exercised promiseChargeOnce.
func countRepeatedCharges(recorded *roundRecord) (repeatCount int) {
	isDelivered := map[string]bool{}
	for _, event := range recorded.WorkerEvents {
		if event.Charge != "" && isDelivered[event.Charge] {
			repeatCount++
		}
		isDelivered[event.Charge] = true
	}
	return repeatCount
}

// findHighestNumbers returns the highest version and activation number that a write or a call has returned before end.
func findHighestNumbers(key *keyHistory, end time.Duration) (highest result) {
	for _, current := range key.Operations {
		for _, tried := range current.Attempts {
			if tried.End < end {
				highest.Version = max(highest.Version, tried.Result.Version)
				highest.ActivationNumber = max(highest.ActivationNumber, tried.Result.ActivationNumber)
			}
		}
	}
	return highest
}

// checkRisingNumbers compares the writes and calls that began after a forced recovery with all that ended before its end.
func (v violations) checkRisingNumbers(recorded *roundRecord) {
	if !recorded.Rollback.KeepsVersions {
		return
	}
	for _, key := range recorded.Keys {
		highest := findHighestNumbers(key, recorded.Rollback.End)
		for _, current := range key.Operations {
			definite, start, _ := current.summarizeAttempts()
			if definite == nil || start < recorded.Rollback.End {
				continue
			}
			version, number := definite.Result.Version, definite.Result.ActivationNumber
			if version > 0 && version <= highest.Version || number > 0 && number < highest.ActivationNumber {
				v.addViolation(promiseRisingNumbers, key, "operation %s returned %+v after %+v", current.ID, *definite, highest)
			}
		}
	}
}

// checkSavedSuffixes requires that each change that was acknowledged before the rollback's interval is in the final items
// or in a suffix. It returns a copy of recorded whose interval includes the time of those losses.
func (v violations) checkSavedSuffixes(recorded *roundRecord) *roundRecord {
	for _, key := range recorded.Keys {
		isApplied := map[string]bool{}
		for _, stored := range listByVersion(key, writePrefix) {
			isApplied[strings.TrimPrefix(stored.SortKey, writePrefix)] = true
		}
		for _, stored := range listByVersion(key, stepPrefix) {
			isApplied[decodeJSON[stepEntry](stored.Value).Command.ID] = true
		}
		for _, current := range key.Operations {
			definite, _, _ := current.summarizeAttempts()
			isChange := current.Method == methodWrite || current.Request.Method == applyMethod
			if isChange && definite != nil && definite.Result.Code == codeOK && definite.End < recorded.Rollback.Start &&
				!isApplied[current.ID] && !recorded.Rollback.Suffixes.OperationIDs[current.ID] {
				v.addViolation(promiseDurability, key, "acknowledged operation %s is neither applied nor in a suffix: %+v", current.ID, *definite)
			}
		}
	}
	extended, undone := *recorded, *recorded.Rollback
	undone.Start, extended.Rollback = undone.Suffixes.LossStart, &undone
	return &extended
}

func (r *rollback) overlapsInterval(start, end time.Duration) bool {
	return end >= r.Start && start <= r.End
}

// mapStepTimes returns the execution time of each step in the final items, by its nonce.
func mapStepTimes(recorded *roundRecord) map[string]time.Duration {
	times := map[string]time.Duration{}
	for _, key := range recorded.Keys {
		for _, stored := range listByVersion(key, stepPrefix) {
			step := decodeJSON[stepEntry](stored.Value)
			times[step.Nonce] = step.Time
		}
	}
	return times
}

// omitUndoneResults returns a copy of recorded in which every result within the rollback's interval is an unknown
// outcome, without the deliveries of the steps that it undid. All checks apply to the rest.
func omitUndoneResults(recorded *roundRecord) *roundRecord {
	remaining, stepTimes := *recorded, mapStepTimes(recorded)
	remaining.WorkerEvents = slices.DeleteFunc(slices.Clone(recorded.WorkerEvents), func(event workerEvent) bool {
		_, isCommitted := stepTimes[event.Nonce]
		return !isCommitted && recorded.Rollback.overlapsInterval(event.Time, event.Time)
	})
	remaining.QuorumTimes = slices.DeleteFunc(slices.Clone(recorded.QuorumTimes), func(quorumTime time.Duration) bool {
		// The commit that proves this recovery may have lost its result. The run itself has waited for it.
		return recorded.Rollback.overlapsInterval(quorumTime, quorumTime)
	})
	remaining.Keys = nil
	for _, key := range recorded.Keys {
		keyCopy := *key
		keyCopy.Operations = nil
		for _, current := range key.Operations {
			operationCopy := *current
			operationCopy.Attempts = slices.Clone(current.Attempts)
			for index, tried := range current.Attempts {
				if tried.isDefinite() && recorded.Rollback.overlapsInterval(tried.Start, tried.End) {
					operationCopy.Attempts[index].Result = result{Code: codeNoResponse, IsUnknown: true}
				}
			}
			keyCopy.Operations = append(keyCopy.Operations, &operationCopy)
		}
		remaining.Keys = append(remaining.Keys, &keyCopy)
	}
	return &remaining
}

// mapUndoneMessages returns the nonces of the received messages whose sending step the rollback can have undone. That
// step has committed between its own execution and that of the receiving step.
func mapUndoneMessages(recorded *roundRecord) map[string]bool {
	isUndone := map[string]bool{}
	for _, key := range recorded.Keys {
		for _, stored := range listByVersion(key, stepPrefix) {
			if step := decodeJSON[stepEntry](stored.Value); step.Command.Sender != "" {
				isUndone[step.Command.ID] = recorded.Rollback.overlapsInterval(step.Command.SendTime, step.Time)
			}
		}
	}
	return isUndone
}

// omitUndoneMessages keeps the messages that were sent after the rollback. Partitions are rolled back independently, so
// an earlier one may have lost its sending or its receiving step. A workflow's message to itself is omitted only if it
// has lost its sending step, whose transfer was in progress. A sending step can be lost only within the rollback's interval.
func omitUndoneMessages(recorded *roundRecord, messageLists ...map[[2]string][]string) {
	stepTimes, isUndone := mapStepTimes(recorded), mapUndoneMessages(recorded)
	for _, messages := range messageLists {
		for pair, nonces := range messages {
			messages[pair] = slices.DeleteFunc(nonces, func(nonce string) bool {
				sendTime, isCommitted := stepTimes[nonce]
				if !isCommitted {
					return isUndone[nonce]
				}
				return pair[0] != pair[1] && sendTime <= recorded.Rollback.End
			})
		}
	}
}

func computeDigest(items []item) uint64 { return xxh3.Hash(encodeJSON(items)) }

func (v violations) checkVoterDigests(key *keyHistory) {
	for node, digest := range key.VoterDigests {
		if digest != computeDigest(key.FinalItems) {
			v.addViolation(promiseEqualReplicas, key, "%s returned other items than the final scan", node)
		}
	}
}
