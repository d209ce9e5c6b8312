package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// HTTP libraries and proxies resend requests without the caller's knowledge, and answer with errors of their own. This
// file keeps both from causing a second execution or a wrong "not applied".

const (
	// outcomeHeader is on every error of the API. A caller that sees none cannot know who sent the error.
	outcomeHeader     = "Keelson-Outcome"
	outcomeNotApplied = "not-applied"
	outcomeUnknown    = "unknown"
	// attemptCountHeader is how Envoy, and so Istio, numbers the attempts of one request.
	attemptCountHeader = "X-Envoy-Attempt-Count"
)

// getRefusalOutcome returns the outcome of a request whose present attempt has applied nothing.
func getRefusalOutcome(request *http.Request) string {
	if count := request.Header.Get(attemptCountHeader); count != "" && count != "1" {
		return outcomeUnknown
	}
	return outcomeNotApplied
}

// describeRepeatableChange names what a resent request would apply again, or returns "". Only the primary can tell
// whether a call changes anything; see wire.Request.ReadOnly.
func describeRepeatableChange(request *wire.Request) string {
	isIncrement := func(mutation *keelsonv1.Mutation) bool { return mutation.GetIncrement() != nil }
	switch {
	case request.GetCallerRequestID() != "":
		return ""
	case request.Send != nil:
		return "Send"
	case slices.ContainsFunc(request.Write.GetMutations(), isIncrement):
		return "a write with an increment"
	}
	return ""
}

func (g *gateway) refuseWithoutRequestID(change string) error {
	return g.countError(connect.NewError(connect.CodeInvalidArgument,
		fmt.Errorf("%s requires a requestId on the HTTP port, because a resent request would be applied twice", change)))
}

// reportOutcome updates the outcome header, which limitCall has set for a refusal, with the result of the client.
func reportOutcome(ctx context.Context, err error) {
	header := getCallState(ctx).writer.Header()
	if err == nil {
		header.Del(outcomeHeader)
	} else if failure, isClientError := errors.AsType[*client.Error](err); !isClientError || failure.OutcomeUnknown {
		header.Set(outcomeHeader, outcomeUnknown)
	}
}
