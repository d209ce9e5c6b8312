// Package gateway serves a process's HTTP port: the public API through Connect (gRPC, and JSON over HTTP POST) with
// reflection, metrics, health checks, profiles and the dashboard. It authorizes each call, and then executes it with
// the Go client, which finds the primary and retries.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/descriptors"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
)

const (
	maxStreamsPerConnection = 1024
	maxHeaderBytes          = 16 << 10
	maxHTTP2FrameBytes      = 64 << 10
	http2ReceiveWindowBytes = 1 << 20
	// headerTimeout also bounds the TLS handshake.
	headerTimeout = 5 * time.Second
	// bodyTimeout bounds the transfer of a request, and of a response that is charged to the memory budget.
	bodyTimeout = 30 * time.Second
	idleTimeout = time.Minute
	// maxCallTimeout caps the deadline that a caller asks for.
	maxCallTimeout = 5 * time.Minute
	// shutdownTimeout is how long calls in progress may finish after the context of Serve has ended.
	shutdownTimeout = 2 * time.Second
	// maxConcurrentScrapes bounds the memory of /metrics.
	maxConcurrentScrapes = 16
)

// Config configures Serve. Every field is optional.
type Config struct {
	// Security enables TLS and authentication.
	Security   *security.Config
	Logger     *slog.Logger
	Gatherer   prometheus.Gatherer
	Registerer prometheus.Registerer
	// AllowedHosts lists the DNS names or HOST:PORT addresses under which a browser may use a port without TLS. IP
	// addresses and localhost are always allowed.
	AllowedHosts []string
	// CheckReady returns why the process is not ready, for /readyz.
	CheckReady func() error
	// GetClient returns the client that executes calls. It runs for each call, so it can create the client on first
	// use. If it is nil, as on a manager member, the API is not served.
	GetClient func() (*client.Client, error)
	// GetClusterID returns 0 until the process has joined a cluster.
	GetClusterID func() uint64
	// OnCall runs before each call that is forwarded to a partition of table.
	OnCall func(table string)
	// BodyMemoryBytes bounds the bodies of all calls in progress, and separately the messages of all workers, beyond a
	// small allowance for each. Default 128 MiB.
	BodyMemoryBytes int64
	Dashboard       http.Handler
	Worker          keelsonv1connect.WorkerServiceHandler
}

type gateway struct {
	Config
	// lifetime ends the streams, which would otherwise delay the shutdown.
	lifetime   context.Context
	callSlots  *semaphore.Weighted
	bodyMemory *security.SharedMemory
	// streamMemory is for the messages of workers.
	streamMemory *security.SharedMemory
	connections  *connectionLimiter
	shares       tableShares
	auditor      *security.CallAuditor
	calls        *prometheus.CounterVec
}

// Serve serves listener until ctx is done, and closes it.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	config.BodyMemoryBytes = cmp.Or(config.BodyMemoryBytes, bodyMemoryBytes)
	g := &gateway{
		Config: config, lifetime: ctx, auditor: security.NewCallAuditor(config.Logger),
		connections: newConnectionLimiter(descriptors.GetBudget().HTTPConnections),
		callSlots:   semaphore.NewWeighted(maxConcurrentCalls), bodyMemory: security.NewSharedMemory(config.BodyMemoryBytes, maxBodyBytes),
		streamMemory: security.NewSharedMemory(config.BodyMemoryBytes, maxBodyBytes),
		calls: promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "keelson_gateway_calls_total", Help: "Calls on the HTTP port, by result code.",
		}, []string{"code"}),
	}
	server := &http.Server{
		Handler:           coalesceHTTP2(g.guardOrigin(g.makeRouter())),
		ConnState:         g.connections.recordState,
		ConnContext:       storeConnection,
		Protocols:         &http.Protocols{},
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       bodyTimeout,
		WriteTimeout:      maxCallTimeout + bodyTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamsPerConnection, MaxReadFrameSize: maxHTTP2FrameBytes, WriteByteTimeout: bodyTimeout,
			MaxReceiveBufferPerConnection: http2ReceiveWindowBytes, MaxReceiveBufferPerStream: http2ReceiveWindowBytes,
		},
		// Remotes can cause these messages at any rate, with failed handshakes for example.
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(config.Security == nil)
	if config.Security != nil {
		listener = tls.NewListener(coalescingListener{listener}, config.Security.MakeServerTLS("h2", "http/1.1"))
	} else {
		listener = coalescingListener{bufferedListener{listener}}
	}

	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return errors.Join(fmt.Errorf("serve HTTP on %v: %w", listener.Addr(), err), server.Close())
	case <-ctx.Done():
	}
	shutdown, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdown) != nil {
		_ = server.Close() // Its only error is that of the listener, which is closed already.
	}
	if err := <-served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (g *gateway) makeRouter() http.Handler {
	router := http.NewServeMux()
	router.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	router.HandleFunc("GET /readyz", g.serveReadiness)
	if g.Gatherer != nil {
		metrics := promhttp.HandlerFor(g.Gatherer, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes, DisableCompression: true})
		router.Handle("GET /metrics", g.requireIdentity(metrics, nil))
	}
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace} {
		router.Handle(profilePath+path, g.requireIdentity(handler, func(identity *security.Identity) error {
			return identity.AuthorizeCluster(security.RoleAdmin)
		}))
	}
	var services []string
	if g.GetClient != nil {
		services = g.mountServices(router)
	}
	g.mountHealthService(router, services)
	if g.Dashboard != nil {
		router.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodGet && request.Method != http.MethodHead {
				http.NotFound(writer, request)
				return
			}
			g.Dashboard.ServeHTTP(writer, request)
		})
	}
	return router
}

func (g *gateway) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if g.CheckReady != nil {
		if err := g.CheckReady(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	fmt.Fprintln(writer, "ok")
}
