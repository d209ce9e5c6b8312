package gateway

import (
	"context"
	"errors"
	"fmt"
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
	outcomeHeader = "Keelson-Outcome"
	// outcomeNotApplied holds for every delivery of the request.
	outcomeNotApplied = "not-applied"
	// outcomeAttemptNotApplied holds for this delivery only. A node cannot know whether a proxy has made another one.
	outcomeAttemptNotApplied = "attempt-not-applied"
	outcomeUnknown           = "unknown"
)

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

func (g *gateway) refuseWithoutRequestID(ctx context.Context, change string) error {
	getCallState(ctx).writer.Header().Set(outcomeHeader, outcomeNotApplied)
	return g.countError(connect.NewError(connect.CodeInvalidArgument,
		fmt.Errorf("%s requires a requestId on the HTTP port, because a resent request would be applied twice", change)))
}

// reportOutcome updates the outcome header, which limitCall has set for a refusal, with the result of the client.
func reportOutcome(ctx context.Context, request any, err error) {
	header := getCallState(ctx).writer.Header()
	if err == nil {
		header.Del(outcomeHeader)
	} else if failure, isClientError := errors.AsType[*client.Error](err); !isClientError || mayBeApplied(failure) {
		header.Set(outcomeHeader, outcomeUnknown)
	} else if routed, isRouted := request.(*wire.Request); isRouted && coversEveryDelivery(routed, failure.Code) {
		header.Set(outcomeHeader, outcomeNotApplied)
	}
}

// mayBeApplied reports whether this delivery may have been applied. After a refusal, only an earlier one may.
func mayBeApplied(failure *client.Error) bool {
	return failure.OutcomeUnknown && failure.Code != client.ErrResourceExhausted && failure.Code != client.ErrDataLoss
}

// coversEveryDelivery reports whether a failure with code shows that no other delivery of request was applied either.
func coversEveryDelivery(request *wire.Request, code client.Code) bool {
	isLoggedResult := request.GetCallerRequestID() != "" && (code == client.ErrConditionFailed || code == client.ErrHandlerFailed)
	return !request.IsMutation() || request.ReadOnly || isLoggedResult || code == client.ErrInvalidArgument
}
