package promises

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"
)

// recoveryLimit is the promised time in which a partition with a connected quorum has a primary.
const recoveryLimit = 30 * time.Second

// promise names a check. journal/promise-check.md relates the checks to the documents.
type promise string

const (
	promiseDurability     promise = "durability"
	promiseLinearizable   promise = "linearizability"
	promiseAtomicOnce     promise = "atomic write, executed once"
	promiseConditions     promise = "conditions"
	promiseWriteResult    promise = "version and counter of a write"
	promiseNotApplied     promise = "not applied"
	promiseErrorCodes     promise = "error codes"
	promiseRequestID      promise = "request ID"
	promiseMinority       promise = "minority refuses"
	promiseAvailability   promise = "availability"
	promiseStepChain      promise = "single activation"
	promiseStepOnce       promise = "step commits once"
	promiseStepOrder      promise = "step order"
	promiseStepReads      promise = "item reads of a step"
	promisePartitionTime  promise = "partition time"
	promiseTimerOnce      promise = "timer fires once"
	promiseTimerNotEarly  promise = "timer is not early"
	promiseMessages       promise = "messages between workflows"
	promiseEffectDelivery promise = "effect delivery"
	promiseIdempotencyKey promise = "idempotency key"
	promiseChargeOnce     promise = "one key for a charge"
	promiseClusterTime    promise = "time follows no clock step"
	promiseRisingNumbers  promise = "numbers rise across a forced recovery"
	promiseEqualReplicas  promise = "replicas are equal"
	promiseTableDrop      promise = "table drop and creation"

	promiseTableScan       promise = "table scan"
	promisePause           promise = "paused workflows"
	promiseExpiry          promise = "expiry and purge"
	promiseRestoredNumbers promise = "numbers rise across a restore"

	promiseReplyOnce       promise = "exactly one reply"
	promiseReplyStatus     promise = "status and result of a reply"
	promiseRequestAttempts promise = "attempts of a request"
	promiseHistory         promise = "history"
	promiseFeedContent     promise = "feed has only committed changes"
	promiseFeedOrder       promise = "feed is in order"
	promiseFeedComplete    promise = "feed has no silent gap"
	promiseFeedPurge       promise = "feed omits purged changes"
	promiseSplit           promise = "split is permanent"

	promiseReadOnly        promise = "read-only call"
	promiseRequireExisting promise = "call that requires an existing workflow"
	promiseAutomaticSplit  promise = "large partitions split"
	// promiseFastReboot is a known issue.
	promiseFastReboot promise = "clocks that are ahead at a reboot move no time and shorten no delay"
	promiseMetadata   promise = "metadata"
)

// violations holds the descriptions of the violations of each promise.
type violations map[promise][]string

func (v violations) addViolation(violated promise, key *keyHistory, format string, arguments ...any) {
	v[violated] = append(v[violated], key.Key+": "+fmt.Sprintf(format, arguments...))
}

// checkRecord checks every promise. It also returns the longest time from a quorum time to a commit on every key.
func checkRecord(recorded *roundRecord) (found violations, maxRecoveryTime time.Duration) {
	found = violations{}
	found.checkIdempotencyKeys(recorded.WorkerEvents)
	found.checkTables(recorded.Tables)
	found.checkFeeds(recorded)
	found.checkSplits(recorded)
	found.checkAutomaticSplits(recorded)
	if recorded.Rollback != nil {
		found.checkRisingNumbers(recorded)
		if recorded.Rollback.Suffixes != nil {
			recorded = found.checkSavedSuffixes(recorded)
		}
	}
	for _, backup := range recorded.Backups {
		if backup.Restored != nil {
			found.checkRestore(recorded, backup)
		}
	}
	if recorded = addTableScanReads(recorded); recorded.Rollback != nil {
		recorded = omitUndoneResults(recorded)
	}
	for _, scan := range recorded.TableScans {
		found.checkTableScan(recorded, scan)
	}
	for _, key := range recorded.ExpiringKeys {
		found.checkExpiringKey(recorded, key)
	}
	for _, read := range recorded.HistoryReads {
		found.checkHistoryRetention(read)
	}
	found.checkPauses(recorded)
	for _, key := range recorded.Keys {
		found.checkVoterDigests(key)
		for _, current := range key.Operations {
			found.checkAttempts(key, current, recorded.Isolations)
		}
		found.checkItems(key)
		found.checkCallOptions(key)
		if !key.IsBulk {
			maxRecoveryTime = max(maxRecoveryTime, found.checkAvailability(key, recorded.QuorumTimes))
		}
	}
	found.checkWorkflows(recorded)
	return found, maxRecoveryTime
}

func (v violations) checkAttempts(key *keyHistory, current *operation, isolations []isolation) {
	first, _, _ := current.summarizeAttempts()
	for _, tried := range current.Attempts {
		if !isPermittedResult(current, tried.Result) {
			v.addViolation(promiseErrorCodes, key, "operation %s returned %+v", current.ID, tried)
		}
		// Only a primary can know that a workflow is absent, or that a step has changes.
		if !tried.isDefinite() && tried.Result.Code != codeNotFound && tried.Result.Code != codeInvalidArgument {
			continue
		}
		if tried.isDefinite() && !isSameResult(tried.Result, first.Result) {
			v.addViolation(promiseRequestID, key, "operation %s returned both %+v and %+v", current.ID, *first, tried)
		}
		for _, interval := range isolations {
			if tried.Start > interval.Start && tried.End < interval.End && slices.Contains(interval.Clients, tried.Client) {
				v.addViolation(promiseMinority, key, "an isolated node answered operation %s: %+v", current.ID, tried)
			}
		}
	}
}

// isSameResult ignores the error text, whose format depends on the transport.
func isSameResult(a, b result) bool {
	if a.IsFromSDKProgram || b.IsFromSDKProgram {
		a.ActivationNumber, a.IsFromSDKProgram = b.ActivationNumber, b.IsFromSDKProgram
	}
	a.Message = b.Message
	return reflect.DeepEqual(a, b)
}

// isPermittedResult reports whether the documents allow response for a valid request.
func isPermittedResult(current *operation, response result) bool {
	switch response.Code {
	case codeOK:
		return !response.IsUnknown
	case codeExhausted:
		// The other SDKs keep the code of the last attempt, also after an earlier one with an unknown outcome.
		return !response.IsUnknown || response.IsFromSDKProgram
	case codeConditionFailed:
		return !response.IsUnknown && len(current.Request.Conditions) > 0
	case codeHandlerFailed:
		return !response.IsUnknown && current.Method == methodCall && decodeJSON[command](current.Request.Input).Fails
	case codeNotFound:
		return current.Request.RequireExisting
	case codeInvalidArgument:
		return !response.IsUnknown && current.Request.ReadOnly && current.Request.Method == applyMethod
	default:
		return isIndefiniteCode(response.Code)
	}
}

func (v violations) checkAvailability(key *keyHistory, quorumTimes []time.Duration) (maxRecoveryTime time.Duration) {
	for _, quorumTime := range quorumTimes {
		recoveryTime := recoveryLimit + 1
		for _, current := range key.Operations {
			for _, tried := range current.Attempts {
				if tried.Start >= quorumTime && tried.Result.Code == codeOK && provesProgress(key, current) {
					recoveryTime = min(recoveryTime, tried.End-quorumTime)
				}
			}
		}
		if recoveryTime > recoveryLimit {
			v.addViolation(promiseAvailability, key, "no commit within %v after time %d", recoveryLimit, quorumTime)
		}
		maxRecoveryTime = max(maxRecoveryTime, recoveryTime)
	}
	return maxRecoveryTime
}

// observation is an operation on an object whose committed changes have a known order. State i is the state after the
// first i changes.
type observation struct {
	id         string
	start, end time.Duration
	// changeNumber is the 1-based position of a change. It is 0 for a read, which has matchesState instead.
	changeNumber int
	matchesState func(stateIndex int) bool
}

const maxTime = time.Duration(1<<63 - 1)

// findRealTimeViolations decides whether observations are linearizable in the given order of changes. Each read takes
// the earliest matching state that real time allows, which constrains later operations least, so no search is needed.
func findRealTimeViolations(observations []observation, changeCount int) (descriptions []string) {
	type event struct {
		time  time.Duration
		index int
		isEnd bool
	}
	var events []event
	for index, observed := range observations {
		events = append(events, event{observed.start, index, false}, event{observed.end, index, true})
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	// minStateIndex is the highest state that a completed operation has observed, and observerID is that operation.
	minStateIndex, observerID, stateIndexes := 0, "", make([]int, len(observations))
	for _, current := range events {
		observed, stateIndex := observations[current.index], &stateIndexes[current.index]
		switch {
		case current.isEnd:
			if *stateIndex > minStateIndex {
				minStateIndex, observerID = *stateIndex, observed.id
			}
		case observed.changeNumber > 0:
			if *stateIndex = observed.changeNumber; *stateIndex <= minStateIndex {
				descriptions = append(descriptions, fmt.Sprintf("operation %s is change %d, but began after operation %s ended with state %d",
					observed.id, *stateIndex, observerID, minStateIndex))
			}
		default:
			for *stateIndex = minStateIndex; *stateIndex <= changeCount && !observed.matchesState(*stateIndex); {
				*stateIndex++
			}
			if *stateIndex > changeCount {
				*stateIndex = 0
				descriptions = append(descriptions, fmt.Sprintf("operation %s matches no state from %d, with which operation %s ended",
					observed.id, minStateIndex, observerID))
			}
		}
	}
	return descriptions
}
