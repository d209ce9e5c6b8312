package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"
	"golang.org/x/sync/semaphore"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/fakecluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// answerRequest echoes the sort key of a get, and treats a write's partition key as the name of its result code.
func answerRequest(_ int, request *wire.Request) *wire.Response {
	switch {
	case request.Get != nil:
		return &wire.Response{Get: &keelsonv1.GetResponse{Item: &keelsonv1.Item{Value: []byte(request.Get.SortKey), Version: 3}}}
	case request.Admin != nil:
		body, _ := (&keelsonv1.GetStatusResponse{ClusterId: request.Admin.Method}).MarshalVT()
		return &wire.Response{Body: body}
	}
	return &wire.Response{Code: wire.Code(wire.Code_value[request.Write.PartitionKey]), Message: request.Write.RequestId + " scripted"}
}

type echoWorkerService struct{}

func (echoWorkerService) Attach(_ context.Context, stream *connect.BidiStream[keelsonv1.WorkerBatch, keelsonv1.NodeBatch]) error {
	for {
		if _, err := stream.Receive(); err != nil {
			return err
		}
		if err := stream.Send(&keelsonv1.NodeBatch{}); err != nil {
			return err
		}
	}
}

type testGateway struct {
	url string
	// http2 uses HTTP/2 without TLS.
	http1, http2 *http.Client
	stop         func()
	isReady      *atomic.Bool
}

func startGateway(t *testing.T) *testGateway { return startGatewayWith(t, 0, answerRequest) }

func startGatewayWith(t *testing.T, bodyMemoryBytes int64, handle fakecluster.Handler) *testGateway {
	t.Helper()
	c, clientError := client.New(fakecluster.Start(t, handle).ListEndpoints())
	listener, listenError := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(clientError, listenError); err != nil {
		t.Fatal(err)
	}
	registry := prometheus.NewRegistry()
	isReady := &atomic.Bool{}
	config := Config{
		Gatherer: registry, Registerer: registry, AllowedHosts: []string{"node.test:7410"}, Worker: echoWorkerService{},
		BodyMemoryBytes: bodyMemoryBytes,
		CheckReady: func() error {
			if isReady.Load() {
				return nil
			}
			return errors.New("not admitted")
		},
		GetClient: func() (*client.Client, error) { return c, nil },
		Dashboard: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "dashboard") }),
	}
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() {
		if err := Serve(ctx, listener, config); err != nil {
			t.Error(err)
		}
	})
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	g := &testGateway{
		url: "http://" + listener.Addr().String(), isReady: isReady,
		http1: &http.Client{Transport: &http.Transport{}}, http2: &http.Client{Transport: &http.Transport{Protocols: protocols}},
	}
	g.stop = func() {
		g.http1.CloseIdleConnections()
		g.http2.CloseIdleConnections()
		cancel()
		server.Wait()
		_ = c.Close()
	}
	t.Cleanup(g.stop)
	return g
}

const (
	getPath   = keelsonv1connect.StoreServiceGetProcedure
	writePath = keelsonv1connect.StoreServiceWriteProcedure
)

func TestHTTPRequests(t *testing.T) {
	g := startGateway(t)
	type headers = map[string]string
	for name, test := range map[string]struct {
		path, body string
		headers    headers
		status     int
		// expected is a part of the outcome header followed by the body.
		expected string
	}{
		"get":                {getPath, `{"partitionKey":"k","sortKey":"abc"}`, nil, 200, `"YWJj"`},
		"charset":            {getPath, `{"partitionKey":"k"}`, headers{"Content-Type": "application/json; charset=utf-8"}, 200, `"3"`},
		"byte order mark":    {getPath, "\uFEFF" + `{"partitionKey":"k","sortKey":"abc"}` + "\r\n", nil, 200, `"YWJj"`},
		"admin":              {keelsonv1connect.AdminServiceGetStatusProcedure, `{}`, nil, 200, `"GetStatus"`},
		"failed condition":   {writePath, `{"partitionKey":"CODE_FAILED_PRECONDITION","requestId":"r"}`, nil, 400, `<not-applied> {"code":"failed_precondition"`},
		"handler error":      {writePath, `{"partitionKey":"CODE_HANDLER_FAILED","requestId":"r"}`, nil, 409, `<not-applied> {"code":"aborted"`},
		"unlogged condition": {writePath, `{"partitionKey":"CODE_FAILED_PRECONDITION"}`, nil, 400, `<attempt-not-applied> {"code":"failed_precondition"`},
		"invalid write":      {writePath, `{"partitionKey":"CODE_INVALID_ARGUMENT"}`, nil, 400, `<not-applied> {"code":"invalid_argument"`},
		"unknown outcome":    {writePath, `{"partitionKey":"CODE_OUTCOME_UNKNOWN"}`, nil, 503, `<unknown> {"code":"unavailable"`},
		"deadline":           {writePath, `{"partitionKey":"CODE_INTERRUPTED"}`, headers{"Connect-Timeout-Ms": "1000"}, 504, `<unknown> {"code":"deadline_exceeded"`},
		"misspelled field":   {writePath, `{"partitionKey":"k","condition":[]}`, nil, 400, `unknown field \"condition\"`},
		"many objects":       {writePath, `{"mutations":[` + strings.Repeat("{},", 5000) + `{}]}`, nil, 400, "write has 5002 JSON objects"},
		"braces in a string": {writePath, `{"partitionKey":"\"` + strings.Repeat("{", 5000) + `"}`, nil, 200, ""},
		"malformed JSON":     {writePath, `{`, nil, 400, `<attempt-not-applied> {"code":"invalid_argument"`},
		"resent by a proxy":  {writePath, `{"partitionKey":"CODE_NOT_FOUND","requestId":"r"}`, nil, 404, `<attempt-not-applied> {"code":"not_found"`},
		"full disk":          {writePath, `{"partitionKey":"CODE_RESOURCE_EXHAUSTED","requestId":"r"}`, nil, 429, `<attempt-not-applied>`},
		"lost range":         {writePath, `{"partitionKey":"CODE_DATA_LOSS","requestId":"r"}`, nil, 500, `<attempt-not-applied>`},
		"proxy's attempt 1":  {writePath, `{"partitionKey":"CODE_NOT_FOUND"}`, headers{"X-Envoy-Attempt-Count": "1"}, 404, `<attempt-not-applied>`},
		"unknown method":     {"/keelson.v1.StoreService/Put", `{}`, nil, 404, ""},
		"form post":          {writePath, `{}`, headers{"Content-Type": "text/plain"}, 415, ""},
		"other origin":       {writePath, `{}`, headers{"Origin": "http://page.test"}, 403, "cross-origin"},
		"other port":         {writePath, `{}`, headers{"Sec-Fetch-Site": "same-site"}, 403, "cross-origin"},
		"own origin":         {getPath, `{}`, headers{"Origin": g.url, "Sec-Fetch-Site": "same-origin"}, 200, ""},
		"rebound name":       {getPath, `{}`, headers{"Host": "page.test", "Origin": "http://page.test"}, 403, "is not allowed"},
		"rebound metrics":    {"/metrics", "", headers{"Host": "page.test:7411"}, 403, "is not allowed"},
		"advertised name":    {getPath, `{}`, headers{"Host": "node.test:7411"}, 200, ""},
		"cross-site pprof":   {profilePath + "heap", "", headers{"Sec-Fetch-Site": "cross-site"}, 403, "cross-origin"},
		"pprof":              {profilePath + "goroutine?debug=1", "", nil, 200, "goroutine profile"},
		"health":             {"/healthz", "", nil, 200, "ok"},
		"readiness":          {"/readyz", "", nil, 503, "not admitted"},
		"link to dashboard":  {"/", "", headers{"Sec-Fetch-Site": "cross-site"}, 200, "dashboard"},
	} {
		request := httptest.NewRequest(http.MethodGet, g.url+test.path, strings.NewReader(test.body))
		if request.RequestURI = ""; test.body != "" {
			request.Method = http.MethodPost
			request.Header.Set("Content-Type", "application/json")
		}
		for key, value := range test.headers {
			request.Header.Set(key, value)
		}
		request.Host = test.headers["Host"]
		response, err := g.http1.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		actual := "<" + response.Header.Get(outcomeHeader) + "> " + string(body)
		if response.StatusCode != test.status || !strings.Contains(actual, test.expected) || response.Header.Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%s: response is %d %.200s, expected %d with %s", name, response.StatusCode, actual, test.status, test.expected)
		}
	}
}

func TestGRPCWithReflectionAndBodyLimit(t *testing.T) {
	g := startGateway(t)
	store := keelsonv1connect.NewStoreServiceClient(g.http2, g.url, connect.WithGRPC())
	large := strings.Repeat("x", 1<<20)
	if response, err := store.Get(t.Context(), &keelsonv1.GetRequest{SortKey: large}); err != nil || string(response.Item.Value) != large {
		t.Fatalf("Get returned %d bytes and %v", len(response.GetItem().GetValue()), err)
	}
	_, err := store.Get(t.Context(), &keelsonv1.GetRequest{SortKey: strings.Repeat(large, 9)})
	if connect.CodeOf(err) != connect.CodeResourceExhausted || !strings.Contains(err.Error(), "8388608") {
		t.Fatalf("oversized Get = %v", err)
	}
	stream := grpcreflect.NewClient(g.http2, g.url, connect.WithGRPC()).NewStream(t.Context())
	services, err := stream.ListServices()
	if err != nil || len(services) != 5 {
		t.Fatalf("services = %v, %v", services, err)
	}
	if files, err := stream.FileContainingSymbol(keelsonv1connect.AdminServiceName); err != nil || len(files) == 0 {
		t.Fatalf("reflection returned %d files and %v", len(files), err)
	}
	if _, err := stream.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestShutdownEndsWorkerStreams(t *testing.T) {
	g := startGateway(t)
	stream, err := keelsonv1connect.NewWorkerServiceClient(g.http2, g.url, connect.WithGRPC()).Attach(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	sendError := stream.Send(&keelsonv1.WorkerBatch{})
	if _, err := stream.Receive(); err != nil || sendError != nil {
		t.Fatal(sendError, err)
	}
	g.stop()
	if _, err := stream.Receive(); err == nil {
		t.Fatal("the stream is open after the shutdown")
	}
	_, _ = stream.CloseRequest(), stream.CloseResponse()
}

func TestCodecsRefuseMessagesThatExpandWhenDecoded(t *testing.T) {
	write, _ := (&keelsonv1.WriteRequest{Mutations: slices.Repeat([]*keelsonv1.Mutation{{}}, wire.MaxWriteFields+1)}).MarshalVT()
	batch, _ := (&keelsonv1.WorkerBatch{Results: slices.Repeat([]*keelsonv1.TaskResult{{}}, wire.MaxWorkerBatchFields+1)}).MarshalVT()
	for name, err := range map[string]error{
		"write":             binaryCodec{}.Unmarshal(write, &keelsonv1.WriteRequest{}),
		"worker batch":      binaryCodec{}.Unmarshal(batch, &keelsonv1.WorkerBatch{}),
		"JSON worker batch": jsonCodec{}.Unmarshal([]byte("{}"), &keelsonv1.WorkerBatch{}),
	} {
		if err == nil {
			t.Errorf("the %s was decoded", name)
		}
	}
}

func TestBodiesShareOneMemoryBudget(t *testing.T) {
	budget := semaphore.NewWeighted(1 << 20)
	readBody := func(size int) (*callState, error) {
		state := &callState{ReadCloser: io.NopCloser(strings.NewReader(strings.Repeat("x", size))), budget: budget, writer: httptest.NewRecorder()}
		_, err := io.ReadAll(state)
		return state, err
	}
	first, err := readBody(1<<20 + freeBodyBytes)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := readBody(freeBodyBytes + 1); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Fatalf("read above the budget = %v", err)
	}
	if _, err := readBody(freeBodyBytes); err != nil {
		t.Fatalf("read of a small body = %v", err)
	}
	if first.releaseMemory(); !budget.TryAcquire(1 << 20) {
		t.Fatal("the budget was not released")
	}
}

func TestOnlyBrowsersAreHeldToAllowedHostsBeyondLoopback(t *testing.T) {
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)})
	for userAgent, allowed := range map[string]bool{"curl/8": true, "Mozilla/5.0": false} {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://balancer.test/metrics", nil)
		request.Header.Set("User-Agent", userAgent)
		if err := (&gateway{}).checkHost(request); (err == nil) != allowed {
			t.Errorf("checkHost for %s = %v", userAgent, err)
		}
	}
}
