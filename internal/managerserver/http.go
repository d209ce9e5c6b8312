package managerserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/dilworth-freight/keelson/internal/managermember"
	"github.com/dilworth-freight/keelson/internal/security"
)

const (
	httpReadTimeout = 10 * time.Second
	httpIdleTimeout = 2 * time.Minute
	maxHeaderBytes  = 16 << 10
	queryTimeout    = 2 * time.Second
)

func (s *server) serveHTTP(ctx context.Context, listener net.Listener) error {
	s.registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{s})
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReadiness)
	mux.Handle("GET /metrics", s.requireRole(security.RoleReader, promhttp.HandlerFor(s.registry, promhttp.HandlerOpts{})))
	mux.Handle("GET /debug/pprof/", s.requireRole(security.RoleAdmin, http.HandlerFunc(pprof.Index)))
	mux.Handle("GET /debug/pprof/profile", s.requireRole(security.RoleAdmin, http.HandlerFunc(pprof.Profile)))
	httpServer := &http.Server{
		Handler: mux, ReadHeaderTimeout: httpReadTimeout, IdleTimeout: httpIdleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
	if tlsConfig := s.config.Security.MakeServerTLS("http/1.1"); tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	defer context.AfterFunc(ctx, func() { _ = httpServer.Close() })()
	if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *server) requireRole(role security.Role, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, err := s.config.Security.Authenticate(request.TLS, strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusUnauthorized)
		} else if err := identity.AuthorizeCluster(role); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
		} else {
			handler.ServeHTTP(writer, request)
		}
	})
}

func (s *server) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	reason, err := queryMember(s, func(_ time.Duration, member *managermember.Member) error { return member.GetConsensus().CheckReady() })
	if err = errors.Join(err, reason); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

// queryMember runs query on the event loop.
func queryMember[T any](s *server, query func(now time.Duration, member *managermember.Member) T) (T, error) {
	results, timeout := make(chan T, 1), time.After(queryTimeout)
	queue := s.events
	for {
		select {
		case queue <- func(now time.Duration, member *managermember.Member) { results <- query(now, member) }:
			queue = nil
		case result := <-results:
			return result, nil
		case <-timeout:
			var zero T
			return zero, fmt.Errorf("the member did not answer within %v", queryTimeout)
		}
	}
}
