package gateway

import (
	"bytes"
	"encoding/binary"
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

// The libraries of Java and other languages give an error only the trailers.
func TestGRPCOutcomeIsTrailer(t *testing.T) {
	g := startGateway(t)
	failedWrite, err := (&keelsonv1.WriteRequest{PartitionKey: "CODE_FAILED_PRECONDITION", RequestId: "r"}).MarshalVT()
	testutil.RequireNoError(t, err)
	for _, test := range []struct {
		path, clusterID string
		message         []byte
		expected        string
	}{
		{writePath, "", failedWrite, outcomeNotApplied},
		{writePath, "", []byte{0xff}, outcomeAttemptNotApplied},
		{writePath, "0123456789abcdef", failedWrite, outcomeAttemptNotApplied},
		{getPath, "", []byte{0x12, 1, 'k'}, ""},
	} {
		body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(test.message))), test.message...)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, g.url+test.path, bytes.NewReader(body))
		testutil.RequireNoError(t, err)
		request.Header.Set("Content-Type", "application/grpc")
		request.Header.Set(clusterIDHeader, test.clusterID)
		response, err := g.http2.Do(request)
		testutil.RequireNoError(t, err)
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
		testutil.RequireValue(t, "the trailer", response.Trailer.Get(outcomeHeader), test.expected)
		testutil.RequireValue(t, "the header", response.Header.Get(outcomeHeader), "")
	}
}
