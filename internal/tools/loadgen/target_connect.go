package loadgen

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/internal/rpc/coalesce"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
)

// connectTarget calls the gateway of one node: gRPC on HTTP/2, or JSON on HTTP/1.1. It adds the request IDs that the
// gateway requires to the requests, none of which the workloads reuse.
type connectTarget struct {
	transport *http.Transport
	store     keelsonv1connect.StoreServiceClient
	workflows keelsonv1connect.WorkflowServiceClient
}

// NewHTTPTransport returns a transport that keeps a connection for each concurrent HTTP/1.1 request, or that speaks
// only HTTP/2. It uses no proxy.
func NewHTTPTransport(useHTTP2 bool, tlsConfig *tls.Config) *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(!useHTTP2)
	protocols.SetHTTP2(useHTTP2)
	protocols.SetUnencryptedHTTP2(useHTTP2)
	transport := &http.Transport{
		Protocols: &protocols, TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: DefaultMaxInFlight, DisableCompression: true,
	}
	if useHTTP2 {
		transport.DialContext = dialCoalescing
	}
	return transport
}

// dialCoalescing makes concurrent calls share system calls, as the official gRPC libraries do.
func dialCoalescing(ctx context.Context, network, address string) (net.Conn, error) {
	const writeTimeout = 30 * time.Second
	connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	coalescing := coalesce.NewConn(connection, writeTimeout)
	coalescing.Enable()
	return coalescing, nil
}

func newConnectTarget(address string, protocol Protocol, tlsConfig *tls.Config, options ...connect.ClientOption) *connectTarget {
	baseURL := "http://" + address
	if tlsConfig != nil {
		baseURL = "https://" + address
	}
	// Connect's client accepts gzip by default; compression would dominate the cost of a call.
	options = append(options, connect.WithAcceptCompression("gzip", nil, nil))
	if protocol == ProtocolGRPC {
		options = append(options, connect.WithGRPC())
	} else {
		options = append(options, connect.WithProtoJSON())
	}
	transport := NewHTTPTransport(protocol == ProtocolGRPC, tlsConfig.Clone())
	httpClient := &http.Client{Transport: transport}
	return &connectTarget{
		transport: transport,
		store:     keelsonv1connect.NewStoreServiceClient(httpClient, baseURL, options...),
		workflows: keelsonv1connect.NewWorkflowServiceClient(httpClient, baseURL, options...),
	}
}

func (t *connectTarget) Get(ctx context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	return t.store.Get(ctx, request)
}

func (t *connectTarget) Scan(ctx context.Context, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	return t.store.Scan(ctx, request)
}

func (t *connectTarget) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	if request.RequestId == "" && request.Mutations[0].GetIncrement() != nil {
		request.RequestId = rand.Text()
	}
	return t.store.Write(ctx, request)
}

func (t *connectTarget) Call(ctx context.Context, request *keelsonv1.CallRequest) (*keelsonv1.CallResponse, error) {
	if request.RequestId == "" && request.Method != methodGet {
		request.RequestId = rand.Text()
	}
	return t.workflows.Call(ctx, request)
}

func (t *connectTarget) Send(ctx context.Context, request *keelsonv1.SendRequest) (*keelsonv1.SendResponse, error) {
	if request.RequestId == "" {
		request.RequestId = rand.Text()
	}
	return t.workflows.Send(ctx, request)
}

func (t *connectTarget) Close() error {
	t.transport.CloseIdleConnections()
	return nil
}
