package promises

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// metadata is a comparable form of the metadata of a call. Trace is the ID of the operation, and Span identifies its attempt.
type metadata struct {
	Trace string `json:"trace,omitempty"`
	Span  string `json:"span,omitempty"`
}

func convertMetadata(entries map[string]string) metadata {
	return metadata{Trace: entries["trace"], Span: entries["span"]}
}

func (m metadata) mapEntries() map[string]string { return decodeJSON[map[string]string](encodeJSON(m)) }

func formatSpan(attemptStart time.Duration) string { return strconv.FormatInt(int64(attemptStart), 10) }

// makeRestrictedCall returns a call whose options forbid a step. If key is no workflow, it addresses the absent account with that ID.
func (l *load) makeRestrictedCall(random *rand.Rand, key *keyHistory) *operation {
	created := l.newOperation(key, methodCall)
	body := &created.Request
	body.Type, body.WorkflowID, body.Input = key.WorkflowType, key.Key, encodeJSON(command{ID: created.ID})
	body.Method, body.ReadOnly, body.RequireExisting = []string{queryMethod, applyMethod}[random.IntN(2)], true, random.IntN(2) == 0
	if key.WorkflowType == "" {
		if body.Type = accountType; body.RequireExisting && random.IntN(2) == 0 {
			body.ReadOnly, body.RequestID = false, created.ID
		}
	}
	return created
}

// findCreationTime returns the end of the first attempt which proves that the workflow of key exists, or maxTime.
func findCreationTime(key *keyHistory) time.Duration {
	creationTime := maxTime
	for _, current := range key.Operations {
		definite, _, _ := current.summarizeAttempts()
		if definite == nil || definite.Result.Code != codeOK || current.Request.WorkflowID == "" || parseDelay(current.Request) > 0 {
			continue
		}
		if current.Request.Method == applyMethod || decodeJSON[accountState](definite.Result.Output).StepCount > 0 {
			creationTime = min(creationTime, definite.End)
		}
	}
	return creationTime
}

// checkCallOptions checks read_only and require_existing. checkCallsAndSends orders the results of the queries.
func (v violations) checkCallOptions(key *keyHistory) {
	isAbsent, creationTime, hasStep := key.WorkflowType == "", findCreationTime(key), map[string]bool{}
	for _, step := range listSteps(key) {
		hasStep[step.Command.ID] = true
	}
	for _, current := range key.Operations {
		body := current.Request
		if body.ReadOnly && hasStep[current.ID] {
			v.addViolation(promiseReadOnly, key, "read-only call %s has committed a step", current.ID)
		} else if isAbsent && hasStep[current.ID] {
			v.addViolation(promiseRequireExisting, key, "call %s has created the workflow", current.ID)
		}
		// A repeated request ID returns the first result, also after the creation.
		startsBeforeCreation := slices.ContainsFunc(current.Attempts, func(tried attempt) bool { return tried.Start <= creationTime })
		for _, tried := range current.Attempts {
			code := tried.Result.Code
			hasRunHandler := slices.Contains([]string{codeOK, codeHandlerFailed, codeInvalidArgument}, code)
			switch {
			case body.ReadOnly && tried.Result.IsUnknown && code != codeNoResponse,
				body.ReadOnly && code == codeOK && body.Method == applyMethod,
				body.ReadOnly && isAbsent && decodeJSON[accountState](tried.Result.Output) != accountState{}:
				v.addViolation(promiseReadOnly, key, "read-only call %s of method %s returned %+v", current.ID, body.Method, tried)
			case body.RequireExisting && isAbsent && hasRunHandler:
				v.addViolation(promiseRequireExisting, key, "call %s of an absent workflow returned %+v", current.ID, tried)
			case code == codeNotFound && !startsBeforeCreation:
				v.addViolation(promiseRequireExisting, key, "call %s returned %+v, but the workflow has existed since %d", current.ID, tried, creationTime)
			}
		}
	}
}

// getNextMetadata returns the metadata of the step's timers, messages and effects.
func (s *stepEntry) getNextMetadata() metadata {
	if s.Command.NextMetadata != nil {
		return *s.Command.NextMetadata
	}
	return s.Metadata
}

// getCauseNonce returns the nonce of the step whose timer, message or request has caused the step of c, or "".
func (c *command) getCauseNonce() string {
	switch {
	case c.Reply != nil:
		return c.Reply.Name
	case c.Sender != "" || c.FiredTimer != "":
		return c.ID
	}
	return c.RequestNonce
}

// checkMetadata requires that a step has the metadata of one attempt of its operation, or of the step that has caused it, and
// that a delivery has that of its step. Other checks report a step whose cause is missing.
func (v violations) checkMetadata(recorded *roundRecord, stepsByKey map[*keyHistory][]committedStep) {
	metadataByNonce := map[string]metadata{}
	for _, steps := range stepsByKey {
		for _, step := range steps {
			metadataByNonce[step.Nonce] = step.getNextMetadata()
		}
	}
	for key, steps := range stepsByKey {
		operations := map[string]*operation{}
		for _, current := range key.Operations {
			operations[current.ID] = current
		}
		for _, step := range steps {
			causeNonce := step.Command.getCauseNonce()
			expected, isKnown := metadataByNonce[causeNonce]
			if sent := operations[step.Command.ID]; sent != nil {
				expected = sent.Request.Metadata
				if expected.Trace != "" {
					expected.Span = "of an attempt"
				}
				if slices.ContainsFunc(sent.Attempts, func(tried attempt) bool { return formatSpan(tried.Start) == step.Metadata.Span }) {
					expected.Span = step.Metadata.Span
				}
			}
			if (isKnown || causeNonce == "") && step.Metadata != expected {
				v.addViolation(promiseMetadata, key, "step %+v has the metadata %+v, expected %+v", step, step.Metadata, expected)
			}
		}
	}
	for _, event := range recorded.WorkerEvents {
		if expected, isKnown := metadataByNonce[event.Nonce]; isKnown && event.IdempotencyKey != "" && event.Metadata != expected {
			v.addViolation(promiseMetadata, &keyHistory{Key: event.WorkflowID}, "delivery %+v has the metadata %+v, expected %+v", event, event.Metadata, expected)
		}
	}
}
