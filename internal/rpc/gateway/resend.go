package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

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

// outcomeField is the header or the trailer that has the outcome of one request. A call in a batch has only value.
type outcomeField struct {
	header      http.Header
	name, value string
}

// selectOutcomeField selects a trailer for gRPC, whose libraries give an error only the trailers. It cannot be both:
// Connect's clients would join the two values.
func selectOutcomeField(writer http.ResponseWriter, request *http.Request) outcomeField {
	if contentType := request.Header.Get("Content-Type"); contentType == "application/grpc" || strings.HasPrefix(contentType, "application/grpc+") {
		return outcomeField{header: writer.Header(), name: http.TrailerPrefix + outcomeHeader}
	}
	return outcomeField{header: writer.Header(), name: outcomeHeader}
}

// setValue takes "" for a success.
func (f *outcomeField) setValue(outcome string) {
	if f.value = outcome; outcome == "" {
		delete(f.header, f.name)
	} else if f.header != nil {
		f.header[f.name] = []string{outcome}
	}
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

func (g *gateway) refuseWithoutRequestID(ctx context.Context, change string) error {
	return g.refuseEveryDelivery(ctx, fmt.Errorf("%s requires a requestId on the HTTP port, because a resent request would be applied twice", change))
}

// checkTableID refuses a DropTable that names its table only by name. A node cannot tell a resent one from a new one.
func (g *gateway) checkTableID(ctx context.Context, invocation *wire.Invocation) error {
	request := &keelsonv1.DropTableRequest{}
	if invocation.Method != "DropTable" || request.UnmarshalVT(invocation.Body) != nil || request.TableId != "" {
		return nil
	}
	return g.refuseEveryDelivery(ctx, errors.New("DropTable requires a tableId on the HTTP port, because a resent request would drop a "+
		"later table with that name; ListTables returns the ID"))
}

func (g *gateway) refuseEveryDelivery(ctx context.Context, reason error) error {
	getCallState(ctx).outcome.setValue(outcomeNotApplied)
	return g.countError(connect.NewError(connect.CodeInvalidArgument, reason))
}

// reportOutcome updates the outcome, which limitCall has set for a refusal, with the result of the client.
func reportOutcome(ctx context.Context, request any, err error) {
	field := &getCallState(ctx).outcome
	if err == nil {
		field.setValue("")
	} else if failure, isClientError := errors.AsType[*client.Error](err); !isClientError || mayBeApplied(failure) {
		field.setValue(outcomeUnknown)
	} else if coversEveryDelivery(getCallState(ctx), request, failure) {
		field.setValue(outcomeNotApplied)
	}
}

// mayBeApplied reports whether this delivery may have been applied. After a refusal, only an earlier one may.
func mayBeApplied(failure *client.Error) bool {
	return failure.OutcomeUnknown && failure.Code != client.ErrResourceExhausted && failure.Code != client.ErrDataLoss
}

// coversEveryDelivery reports whether failure shows that no other delivery of request was applied either.
func coversEveryDelivery(state *callState, request any, failure *client.Error) bool {
	var requestID string
	switch typed := request.(type) {
	case *wire.Request:
		requestID = typed.GetCallerRequestID()
	case interface{ GetRequestId() string }:
		requestID = typed.GetRequestId()
	default:
		return false
	}
	code := failure.Code
	isLoggedResult := requestID != "" && (code == client.ErrConditionFailed || code == client.ErrHandlerFailed ||
		errors.Is(failure, wire.ReasonError(wire.Reason_REASON_NO_WORKFLOW)))
	return !state.isMutation || isLoggedResult || code == client.ErrInvalidArgument
}
