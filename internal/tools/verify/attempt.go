package verify

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
)

const (
	// requestIDPercent of the writes and steps have a caller-supplied request ID, and repeatPercent of those are sent
	// again after their success.
	requestIDPercent = 30
	repeatPercent    = 20
	// maxAttemptCount bounds the calls with one request ID until the outcome is known.
	maxAttemptCount = 2
)

// chooseRequestID returns a request ID that is unique on the key, or "".
func (c *caller) chooseRequestID(sequence int) string {
	if c.random.IntN(100) >= requestIDPercent {
		return ""
	}
	return fmt.Sprintf("request-%d", sequence)
}

// classifyError returns what err tells its caller, and records an error that the load's requests must never get.
func (c *caller) classifyError(operation *checker.Operation, err error) checker.Outcome {
	if err == nil {
		return checker.OutcomeOK
	}
	code := client.Code(connect.CodeOf(err).String())
	isUnknown := code != client.ErrConditionFailed && code != client.ErrResourceExhausted
	if native, isNative := errors.AsType[*client.Error](err); isNative {
		code = native.Code
		// For a shed request ID, only earlier attempts are unknown.
		isUnknown = native.OutcomeUnknown && code != client.ErrResourceExhausted
	} else if !connect.IsWireError(err) {
		// The HTTP connection failed. Connect's code for that depends on the system call that noticed.
		code = client.ErrUnavailable
		isUnknown = !errors.Is(err, syscall.ECONNREFUSED)
	}
	switch {
	case code == client.ErrConditionFailed && len(operation.Conditions) > 0 && !isUnknown:
		return checker.OutcomeConditionFailed
	case code != client.ErrUnavailable && code != client.ErrDeadlineExceeded && code != client.ErrResourceExhausted:
		c.recordFailure(operation, fmt.Errorf("unexpected error: %w", err))
	case !isUnknown:
		return checker.OutcomeNotApplied
	}
	return checker.OutcomeUnknown
}

// executeOperation calls method, sets the times and the outcome of operation, and returns the response of a success.
// With a requestID, it retries after an unknown outcome, and sometimes requires that a repetition returns the same.
func executeOperation[Request any, Response proto.Message](
	c *caller, operation *checker.Operation, method func(context.Context, Request) (Response, error), request Request, requestID string,
) Response {
	attempt := func() (Response, checker.Outcome) {
		ctx, cancel := context.WithTimeout(context.Background(), c.options.OperationTimeout)
		defer cancel()
		response, err := method(ctx, request)
		outcome := c.classifyError(operation, err)
		if !hasResult(outcome) {
			operation.Error = err.Error()
		}
		return response, outcome
	}
	operation.Start = c.GetTime()
	response, outcome := attempt()
	for count := 1; outcome == checker.OutcomeUnknown && requestID != "" && count < maxAttemptCount; count++ {
		response, outcome = attempt()
		if outcome == checker.OutcomeNotApplied {
			outcome = checker.OutcomeUnknown // The earlier attempt may still have been applied.
		}
	}
	operation.End = c.GetTime()
	operation.Outcome = outcome
	if requestID != "" && hasResult(outcome) && c.random.IntN(100) < repeatPercent {
		repeated, repeatedOutcome := attempt()
		if hasResult(repeatedOutcome) && (repeatedOutcome != outcome || (outcome == checker.OutcomeOK && !proto.Equal(repeated, response))) {
			c.recordFailure(operation, fmt.Errorf("request ID %q returned %s {%v}, and then %s {%v}",
				requestID, outcome, response, repeatedOutcome, repeated))
		}
	}
	return response
}

func hasResult(outcome checker.Outcome) bool {
	return outcome == checker.OutcomeOK || outcome == checker.OutcomeConditionFailed
}
