package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestCallOptions(t *testing.T) {
	g := startGatewayWith(t, 0, func(_ int, request *wire.Request) *wire.Response {
		if request.Call.RequireExisting {
			return &wire.Response{Code: wire.Code_CODE_NOT_FOUND, Reason: wire.Reason_REASON_NO_WORKFLOW, Logged: true}
		}
		return &wire.Response{Code: wire.Code_CODE_HANDLER_FAILED, Message: fmt.Sprint(request.Call.Metadata)}
	})
	for _, test := range []struct{ members, parent, state, expected string }{
		{`"metadata": {"a": "b"}`, "ignored", "", "map[a:b]"},
		{`"metadata": {}`, "00-1-2-01", "a=1,b=2", "map[traceparent:00-1-2-01 tracestate:a=1,b=2]"},
		{`"metadata": {}`, "00-1-2-01", strings.Repeat("x", 2000), "map[]"},
		{`"metadata": {"a": "` + strings.Repeat("x", 1024) + `"}`, "", "", "metadata is 1025 bytes; the limit is 1024 bytes"},
		{`"metadata": {` + strings.Repeat(`"a": "", `, 5000) + `"a": ""}`, "", "", "the limit is 16 metadata entries"},
		{`"requireExisting": true`, "", "", `<not-applied> {"code":"not_found"`},
	} {
		body := strings.NewReader(`{"id": "a", "requestId": "r", ` + test.members + "}")
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, g.url+keelsonv1connect.WorkflowServiceCallProcedure, body)
		testutil.RequireNoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Traceparent": {test.parent}, "Tracestate": {test.state}}
		response, err := g.http1.Do(request)
		testutil.RequireNoError(t, err)
		text, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if actual := fmt.Sprintf("<%s> %s", response.Header.Get(outcomeHeader), text); !strings.Contains(actual, test.expected) {
			t.Errorf("the response to %.40s is %s, expected %q", test.members, actual, test.expected)
		}
	}
}

func TestBatchedCallGetsTheTraceHeader(t *testing.T) {
	g := startGatewayWith(t, 0, func(_ int, request *wire.Request) *wire.Response {
		return &wire.Response{Code: wire.Code_CODE_HANDLER_FAILED, Message: fmt.Sprint(request.Call.Metadata)}
	})
	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set("Traceparent", "00-1-2-01")
	results, err := g.executeBatch(ctx, 1, makeBatchedCall("Call", &keelsonv1.CallRequest{Id: "a", RequestId: "r"}))
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the metadata", results[0].Message, "map[traceparent:00-1-2-01]")
}
