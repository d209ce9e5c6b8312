package promises

import (
	"maps"
	"slices"
	"sort"
	"time"
)

// clockTolerance bounds how much earlier than its delay a timer may fire in real time. A step's partition time
// precedes its execution, and the clocks of the replicas agree only approximately.
const clockTolerance = 100 * time.Millisecond

// maxTimeLead bounds how far the handlers' time may jump ahead between two steps. It exceeds every outage of a
// scenario, and is far below every step of most clocks.
const maxTimeLead = 10 * time.Minute

// committedStep is a stepEntry from the final items.
type committedStep struct {
	stepEntry
	version uint64
	// clockOffset is fastClockOffset if the handler has seen the time of the fast clocks, and otherwise 0.
	clockOffset time.Duration
}

// findClockOffset accepts only the offset of the fast clocks, and only until their correction.
func (r *roundRecord) findClockOffset(step committedStep) time.Duration {
	lead := time.UnixMicro(step.PartitionTime).Sub(monotonicEpoch.Add(step.Time))
	if lead > fastClockOffset-maxTimeLead && lead <= fastClockOffset+clockTolerance &&
		slices.ContainsFunc(r.FastClocks, func(span interval) bool { return span.containsTime(step.Time) }) {
		return fastClockOffset
	}
	return 0
}

// measureTimeSince returns the difference of the partition times without a change of clockOffset. The cluster has measured
// such a change with an error, for which it adds clockTolerance.
func (s committedStep) measureTimeSince(earlier committedStep) time.Duration {
	elapsed := time.Duration(s.PartitionTime-earlier.PartitionTime) * time.Microsecond
	if s.clockOffset != earlier.clockOffset {
		elapsed += earlier.clockOffset - s.clockOffset + clockTolerance
	}
	return elapsed
}

// selectTimePromise returns promiseFastReboot if the fast clocks have moved the time between earlier and s, and otherwise usual.
func (s committedStep) selectTimePromise(earlier committedStep, usual promise) promise {
	if s.clockOffset > earlier.clockOffset {
		return promiseFastReboot
	}
	return usual
}

func decodeStep(stored item) committedStep {
	return committedStep{stepEntry: decodeJSON[stepEntry](stored.Value), version: stored.Version}
}

func (v violations) checkWorkflows(recorded *roundRecord) {
	// sent and received hold the nonces of the messages of each (sender, receiver) pair, in commit order.
	sent, received := map[[2]string][]string{}, map[[2]string][]string{}
	events, noncesByKey := map[string][]workerEvent{}, map[string]string{}
	for _, event := range recorded.WorkerEvents {
		if event.Charge == "" && event.AttemptNonce == "" {
			events[event.WorkflowID] = append(events[event.WorkflowID], event)
		}
	}
	stepsByKey := map[*keyHistory][]committedStep{}
	for _, key := range recorded.Keys {
		if key.WorkflowType == "" {
			continue
		}
		steps := listSteps(key)
		for index, step := range steps {
			steps[index].clockOffset = recorded.findClockOffset(step)
		}
		stepsByKey[key] = steps
		for _, step := range steps {
			if pair := [2]string{key.Key, step.Command.Receiver}; pair[1] != "" {
				sent[pair] = append(sent[pair], step.Nonce)
			}
			if pair := [2]string{step.Command.Sender, key.Key}; pair[0] != "" {
				received[pair] = append(received[pair], step.Command.ID)
			}
		}
		v.checkStepChain(key, steps)
		v.checkCallsAndSends(key, steps)
		v.checkTimers(key, steps)
		v.checkWorkerEvents(key, steps, events[key.Key], noncesByKey)
	}
	v.checkRequests(recorded, stepsByKey)
	v.checkHistories(recorded, stepsByKey)
	v.checkMetadata(recorded, stepsByKey)
	pairs := maps.Clone(sent)
	maps.Copy(pairs, received)
	if recorded.Rollback != nil {
		omitUndoneMessages(recorded, sent, received)
	}
	for pair := range pairs {
		if !slices.Equal(sent[pair], received[pair]) {
			v.addViolation(promiseMessages, &keyHistory{Key: pair[1]}, "the %d messages from %s differ from the %d that it sent",
				len(received[pair]), pair[0], len(sent[pair]))
		}
	}
}

// checkStepChain requires that each step began with the state and the items that its predecessors left.
func (v violations) checkStepChain(key *keyHistory, steps []committedStep) {
	writes := listByVersion(key, writePrefix)
	var previous committedStep
	for _, step := range steps {
		if step.Number != previous.Number+1 || step.PreviousNonce != previous.Nonce || step.ActivationNumber < previous.ActivationNumber {
			v.addViolation(promiseStepChain, key, "step %+v follows %+v", step, previous)
		}
		if previous.Number > 0 && step.measureTimeSince(previous) < 0 {
			v.addViolation(promisePartitionTime, key, "step %+v follows %+v", step, previous)
		}
		elapsed := step.Time - previous.Time
		if lead := time.Duration(step.PartitionTime-previous.PartitionTime)*time.Microsecond - elapsed; previous.Number > 0 && lead > maxTimeLead {
			v.addViolation(step.selectTimePromise(previous, promiseClusterTime), key, "the time of step %+v is %v ahead of that of %+v", step, lead, previous)
		}
		var counterVersion uint64
		if count := sort.Search(len(writes), func(index int) bool { return writes[index].Version > step.version }); count > 0 {
			counterVersion = writes[count-1].Version
		}
		if step.Command.ReadsCounter && step.CounterVersion != counterVersion {
			v.addViolation(promiseStepReads, key, "step %+v committed when the counter had version %d", step, counterVersion)
		}
		previous = step
	}
}

func (v violations) checkCallsAndSends(key *keyHistory, steps []committedStep) {
	positions := map[string]int{}
	for index, step := range steps {
		if positions[step.Command.ID] > 0 {
			v.addViolation(promiseStepOnce, key, "command %s is both step %d and step %d", step.Command.ID, positions[step.Command.ID], index+1)
		}
		if step.Command.ID != "" && step.Command.Sender == "" && step.Command.FiredTimer == "" {
			positions[step.Command.ID] = index + 1
		}
	}
	// A send returns before its step, so its end orders only other undelayed sends, which share the inbox.
	var all, inbox []observation
	for _, current := range key.Operations {
		definite, start, mayApply := current.summarizeAttempts()
		observed := observation{id: current.ID, start: start, end: maxTime, changeNumber: positions[current.ID]}
		isAcknowledged := definite != nil && definite.Result.Code == codeOK
		if isAcknowledged {
			observed.end = definite.End
		}
		switch {
		case current.Request.WorkflowID == "" || observed.changeNumber == 0 && !isAcknowledged:
			continue
		case current.Request.Method == queryMethod:
			state := decodeJSON[accountState](definite.Result.Output)
			observed.matchesState = func(index int) bool {
				return index == state.StepCount && (index == 0 || steps[index-1].Nonce == state.Nonce)
			}
		case observed.changeNumber == 0:
			v.addViolation(promiseStepOnce, key, "acknowledged operation %s has no step: %+v", current.ID, *definite)
			continue
		case !mayApply || steps[observed.changeNumber-1].Command.Fails:
			v.addViolation(promiseNotApplied, key, "operation %s committed after %+v", current.ID, current.Attempts)
			continue
		case current.Method == methodSend:
			if delay := parseDelay(current.Request); delay == 0 {
				inbox = append(inbox, observed)
			} else if actual := steps[observed.changeNumber-1].Time - start; actual < delay-clockTolerance {
				// The step that precedes the send tells which time its delay has started from.
				earlier := steps[max(sort.Search(len(steps), func(index int) bool { return steps[index].Time > start })-1, 0)]
				violated := steps[observed.changeNumber-1].selectTimePromise(earlier, promiseTimerNotEarly)
				v.addViolation(violated, key, "message %s with delay %v ran after %v", current.ID, delay, actual)
			}
			observed.end = maxTime
		case isAcknowledged:
			step, state := steps[observed.changeNumber-1], decodeJSON[accountState](definite.Result.Output)
			if state.Nonce != step.Nonce || !definite.Result.IsFromSDKProgram && definite.Result.ActivationNumber != step.ActivationNumber {
				v.addViolation(promiseStepOnce, key, "call %s returned %+v, but committed %+v", current.ID, *definite, step)
			}
		}
		all = append(all, observed)
	}
	for _, description := range append(findRealTimeViolations(all, len(steps)), findRealTimeViolations(inbox, len(steps))...) {
		v.addViolation(promiseStepOrder, key, "%s", description)
	}
}

// checkTimers requires that exactly those timers fire that no later step has moved or cancelled, and none early.
func (v violations) checkTimers(key *keyHistory, steps []committedStep) {
	operationStarts := map[string]time.Duration{}
	for _, current := range key.Operations {
		_, operationStarts[current.ID], _ = current.summarizeAttempts()
	}
	setters := map[string]committedStep{}
	for _, step := range steps {
		if name := step.Command.FiredTimer; name != "" {
			setter := setters[name]
			delay := setter.Command.TimerDelay
			if setter.Nonce != step.Command.ID {
				v.addViolation(promiseTimerOnce, key, "step %+v ran for a timer that had fired, moved or been cancelled", step)
			} else if step.measureTimeSince(setter) < delay ||
				step.Time-operationStarts[setter.Command.ID] < delay-clockTolerance {
				v.addViolation(step.selectTimePromise(setter, promiseTimerNotEarly), key, "step %+v ran early for the timer of %+v", step, setter)
			}
			delete(setters, name)
		}
		if step.Command.TimerDelay > 0 {
			setters[step.Command.Timer] = step
		} else {
			delete(setters, step.Command.Timer)
		}
	}
	for _, setter := range setters {
		v.addViolation(promiseTimerOnce, key, "the timer of step %+v never fired", setter)
	}
}

// checkWorkerEvents compares the deliveries and acknowledgements with steps. noncesByKey is shared by all workflows.
func (v violations) checkWorkerEvents(key *keyHistory, steps []committedStep, events []workerEvent, noncesByKey map[string]string) {
	const maxIdempotencyKeyLength = 40
	numbers, keysByNonce := map[string]int{}, map[string]string{}
	for index, step := range steps {
		numbers[step.Nonce] = index + 1
	}
	for _, event := range events {
		switch earlierKey, earlierNonce := keysByNonce[event.Nonce], noncesByKey[event.IdempotencyKey]; {
		case event.IdempotencyKey == "":
			if numbers[event.Nonce] == 0 {
				v.addViolation(promiseStepOnce, key, "the acknowledged commit %+v has no step", event)
			}
		case numbers[event.Nonce] == 0:
			v.addViolation(promiseEffectDelivery, key, "delivery %+v is of no committed step", event)
		case earlierKey == "" && earlierNonce == "" && len(event.IdempotencyKey) <= maxIdempotencyKeyLength:
			keysByNonce[event.Nonce], noncesByKey[event.IdempotencyKey] = event.IdempotencyKey, event.Nonce
			if numbers[event.Nonce] != len(keysByNonce) {
				v.addViolation(promiseEffectDelivery, key, "first delivery %d is of step %d", len(keysByNonce), numbers[event.Nonce])
			}
		case earlierKey != event.IdempotencyKey:
			v.addViolation(promiseIdempotencyKey, key, "delivery %+v: earlier key %q, earlier nonce %q", event, earlierKey, earlierNonce)
		}
	}
	if len(keysByNonce) != len(steps) {
		v.addViolation(promiseEffectDelivery, key, "%d of %d effects were delivered", len(keysByNonce), len(steps))
	}
}
