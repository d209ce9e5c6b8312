package gateway

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
)

func TestHealthServiceFollowsReadiness(t *testing.T) {
	g := startGateway(t)
	health := grpchealth.NewClient(g.http2, g.url, connect.WithGRPC())
	for isReady, expected := range map[bool]grpchealth.Status{false: grpchealth.StatusNotServing, true: grpchealth.StatusServing} {
		g.isReady.Store(isReady)
		for _, service := range []string{"", keelsonv1connect.StoreServiceName} {
			response, err := health.Check(t.Context(), &grpchealth.CheckRequest{Service: service})
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, response.Status, expected)
		}
	}
	_, err := health.Check(t.Context(), &grpchealth.CheckRequest{Service: "other.Service"})
	testutil.RequireEqual(t, connect.CodeOf(err), connect.CodeNotFound)
}

func TestErrorsDoNotEchoLargeInput(t *testing.T) {
	g := startGateway(t)
	large := strings.Repeat("é", 1<<20)
	for _, test := range []struct{ path, body, cause string }{
		{getPath, `{"` + large + `": 1}`, "unknown field"},
		{writePath, `{"mutations": [{"put": {"value": "` + large + `"}}]}`, "invalid value"},
		{writePath, `{"partitionKey": "CODE_NOT_FOUND", "requestId": "` + large + `"}`, "scripted"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, g.url+test.path, strings.NewReader(test.body))
		testutil.RequireNoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := g.http1.Do(request)
		testutil.RequireNoError(t, err)
		body, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if len(body) > 4<<10 || !strings.Contains(string(body), test.cause) {
			t.Errorf("the error has %d bytes, expected a short one with %q: %.200s", len(body), test.cause, body)
		}
	}
	// gRPC's libraries accept 8 KiB of headers.
	g.http2.Transport.(*http.Transport).MaxResponseHeaderBytes = 8 << 10
	store := keelsonv1connect.NewStoreServiceClient(g.http2, g.url, connect.WithGRPC())
	_, err := store.Write(t.Context(), &keelsonv1.WriteRequest{PartitionKey: "CODE_NOT_FOUND", RequestId: large})
	testutil.RequireEqual(t, connect.CodeOf(err), connect.CodeNotFound)
}
