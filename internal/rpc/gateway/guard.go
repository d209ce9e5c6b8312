package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

const (
	profilePath = "/debug/pprof/"
	// clusterIDHeader names the only cluster that may execute a request.
	clusterIDHeader = "Keelson-Cluster-Id"
)

var (
	errorWriter = connect.NewErrorWriter()
	crossOrigin = http.NewCrossOriginProtection()
)

// refuseRequest writes an error in the protocol of the request.
func (g *gateway) refuseRequest(writer http.ResponseWriter, request *http.Request, code connect.Code, reason error) {
	g.calls.WithLabelValues(code.String()).Inc()
	outcome := selectOutcomeField(writer, request)
	outcome.setValue(outcomeAttemptNotApplied)
	_ = errorWriter.Write(writer, request, connect.NewError(code, shortenError(reason))) // It fails only if the caller is gone.
}

// guardOrigin keeps web pages of other origins from using the port through a visitor's browser. No response has CORS
// headers, so such a page cannot read one; this refuses the requests that would have an effect or that look same-origin.
func (g *gateway) guardOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err := crossOrigin.Check(request)
		if err == nil && strings.HasPrefix(request.URL.Path, profilePath) {
			// Profiles are GET requests that cost CPU, so they get the check of a POST.
			unsafe := *request
			unsafe.Method = http.MethodPost
			err = crossOrigin.Check(&unsafe)
		}
		if err == nil && g.Security == nil {
			err = g.checkHost(request)
		}
		if err != nil {
			g.refuseRequest(writer, request, connect.CodePermissionDenied, err)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// checkHost defeats DNS rebinding, in which a page's own name is made to resolve to this port. With TLS the certificate
// does that. Beyond loopback, programs other than browsers may use any name, such as that of a load balancer.
func (g *gateway) checkHost(request *http.Request) error {
	host := removePort(request.Host)
	if _, err := netip.ParseAddr(host); err == nil || strings.EqualFold(host, "localhost") ||
		slices.ContainsFunc(g.AllowedHosts, func(allowed string) bool { return strings.EqualFold(removePort(allowed), host) }) {
		return nil
	}
	local, _ := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	isBrowser := request.Header.Get("Origin") != "" || strings.HasPrefix(request.UserAgent(), "Mozilla/")
	if local != nil && !local.IP.IsLoopback() && !isBrowser && !strings.HasPrefix(request.URL.Path, profilePath) {
		return nil
	}
	return fmt.Errorf("host name %q is not allowed without TLS; use an IP address, localhost or the advertised name", host)
}

func removePort(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return strings.Trim(address, "[]")
}

// requireIdentity authenticates a request, checks authorize if it is not nil, and passes the identity in the context.
func (g *gateway) requireIdentity(next http.Handler, authorize func(*security.Identity) error) http.Handler {
	next = g.holdConnection(next)
	if g.Security == nil {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var token string
		if scheme, value, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
			token = strings.TrimSpace(value)
		}
		identity, err := g.Security.Authenticate(request.TLS, token)
		if err != nil {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			g.refuseRequest(writer, request, connect.CodeUnauthenticated, err)
			return
		}
		if authorize != nil {
			if err := authorize(identity); err != nil {
				caller := security.Caller{Identity: identity, RemoteAddress: request.RemoteAddr}
				g.auditor.AuditDenial(caller, request.URL.Path)
				g.refuseRequest(writer, request, connect.CodePermissionDenied, err)
				return
			}
		}
		next.ServeHTTP(writer, request.WithContext(security.WithIdentity(request.Context(), identity)))
	})
}

// requireCluster refuses a request for another cluster. The code is one after which a client tries its next endpoint.
func (g *gateway) requireCluster(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch expected, err := id.ParseClusterID(request.Header.Get(clusterIDHeader)); {
		case err != nil:
			g.refuseRequest(writer, request, connect.CodeInvalidArgument, err)
		case expected != 0 && (g.GetClusterID == nil || g.GetClusterID() != expected):
			g.refuseRequest(writer, request, connect.CodeUnavailable, fmt.Errorf("the node does not belong to cluster %016x", expected))
		default:
			next.ServeHTTP(writer, request)
		}
	})
}

// serveStream exempts a long-lived stream from the server's timeouts. It ends the stream when the server stops or the
// caller's credential is revoked.
func (g *gateway) serveStream(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The deadline calls fail only on a closed connection, which ends the stream too.
		controller := http.NewResponseController(writer)
		_ = controller.SetReadDeadline(time.Time{})
		_ = controller.SetWriteDeadline(time.Time{})
		ctx, cancel := context.WithCancelCause(request.Context())
		interrupted := make(chan struct{})
		stopInterrupt := context.AfterFunc(ctx, func() {
			defer close(interrupted)
			_ = controller.SetReadDeadline(time.Now()) // A blocked Receive ignores the context.
		})
		defer func() {
			// controller must not be used after the handler has returned.
			if !stopInterrupt() {
				<-interrupted
			}
			cancel(nil)
		}()
		defer context.AfterFunc(g.lifetime, func() { cancel(nil) })()
		defer g.Security.WatchIdentity(security.GetIdentity(ctx), cancel)()
		progress := &transport.InputProgress{}
		request = request.WithContext(transport.WithInputProgress(ctx, progress))
		budget := g.streamMemory.GetShare(security.GetIdentity(ctx))
		body := &streamBody{
			Closer: request.Body, source: progress.TrackReader(request.Body), budget: budget, cancelStream: cancel,
			acquireMemory:  func(byteCount int64) error { return progress.WaitForMemory(ctx, budget, byteCount) },
			maxChargeBytes: g.BodyMemoryBytes,
		}
		defer body.endStream()
		request.Body = body
		next.ServeHTTP(writer, request)
	})
}
