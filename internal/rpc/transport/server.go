package transport

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	acceptRetryDelay      = 20 * time.Millisecond
	handshakeGracePeriod  = 500 * time.Millisecond
	handshakePollInterval = time.Millisecond
	// peerInputBytes bounds the partial frames of all accepted peers.
	peerInputBytes = 2 * MaxPeerFrameBytes
	// refusalLinger is how long input is discarded after a refusal. Closing with unread input would send a reset,
	// which can destroy the refusal before the remote reads it.
	refusalLinger        = 250 * time.Millisecond
	refusalLogsPerSecond = 5
)

var errConnectionLimit = errors.New("client connection limit reached")

type pendingHandshake struct {
	connection net.Conn
	startTime  time.Time
}

type server struct {
	config *Config
	handle func(*Conn)

	clientSlots, peerInput                 *semaphore.Weighted
	clientInput, clientOutput, workerInput *security.SharedMemory

	handshakeMutex sync.Mutex
	// handshakes holds each pendingHandshake, oldest first.
	handshakes list.List

	logLimiter *rate.Limiter
	auditor    *security.CallAuditor
}

// Serve accepts TCP connections until ctx is done. For each one that passes the handshake it runs handle, on the
// connection's own goroutine; handle normally calls ReadFrames or Mesh.Serve, and the connection closes when it
// returns. Serve closes listener and all connections, and waits for the handlers.
func Serve(ctx context.Context, listener net.Listener, config Config, handle func(*Conn)) error {
	s := newServer(config.applyDefaults(), handle)
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			handshake := s.registerHandshake(connection)
			handlers.Go(func() { s.serveConnection(ctx, connection, handshake) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %v: %w", listener.Addr(), err)
		default:
			s.logRefusal(listener.Addr(), err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func newServer(config *Config, handle func(*Conn)) *server {
	return &server{
		config:       config,
		handle:       handle,
		clientSlots:  semaphore.NewWeighted(int64(config.Limits.MaxClientConnections)),
		clientInput:  security.NewSharedMemory(config.Limits.ClientMemoryBytes, MaxClientFrameBytes),
		clientOutput: security.NewSharedMemory(config.Limits.ClientMemoryBytes, MaxClientFrameBytes),
		workerInput:  security.NewSharedMemory(config.Limits.ClientMemoryBytes, MaxClientFrameBytes),
		peerInput:    semaphore.NewWeighted(peerInputBytes),
		auditor:      security.NewCallAuditor(config.Logger),
		logLimiter:   rate.NewLimiter(refusalLogsPerSecond, refusalLogsPerSecond),
	}
}

// registerHandshake waits while the limit is reached, so that a burst of clients queues in the kernel's backlog. It
// evicts a handshake that has had handshakeGracePeriod, so that silent connections cannot lock out peers. The time for which
// a connection has been silent in the backlog counts, so any number of them delay a peer by one period.
func (s *server) registerHandshake(connection net.Conn) *list.Element {
	s.handshakeMutex.Lock()
	defer s.handshakeMutex.Unlock()
	for s.handshakes.Len() >= s.config.Limits.MaxHandshakes {
		if oldest := s.handshakes.Front().Value.(pendingHandshake); time.Since(oldest.startTime) > handshakeGracePeriod {
			s.handshakes.Remove(s.handshakes.Front())
			_ = oldest.connection.Close()
			break
		}
		s.handshakeMutex.Unlock()
		time.Sleep(handshakePollInterval)
		s.handshakeMutex.Lock()
	}
	added := pendingHandshake{connection, time.Now().Add(-measureInitialSilence(connection))}
	for earlier := s.handshakes.Back(); earlier != nil; earlier = earlier.Prev() {
		if !earlier.Value.(pendingHandshake).startTime.After(added.startTime) {
			return s.handshakes.InsertAfter(added, earlier)
		}
	}
	return s.handshakes.PushFront(added)
}

func (s *server) serveConnection(ctx context.Context, connection net.Conn, handshake *list.Element) {
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	conn, err := s.performHandshake(ctx, connection)
	s.handshakeMutex.Lock()
	s.handshakes.Remove(handshake)
	s.handshakeMutex.Unlock()
	if err != nil {
		_ = connection.Close()
		if ctx.Err() == nil && !errors.Is(err, io.EOF) {
			s.logRefusal(connection.RemoteAddr(), err)
		}
		return
	}
	if !IsPeerRole(conn.remote.Role) {
		defer s.clientSlots.Release(1)
	}
	s.config.Metrics.AddConnections(conn.remote.Role, 1)
	defer s.config.Metrics.AddConnections(conn.remote.Role, -1)
	defer context.AfterFunc(ctx, conn.Close)()
	defer s.config.Security.WatchIdentity(conn.identity, conn.CloseWithError)()
	s.handle(conn)
	conn.Close()
	if err := conn.Err(); errors.Is(err, ErrProtocol) || errors.Is(err, security.ErrUnauthenticated) {
		s.logRefusal(connection.RemoteAddr(), err)
	}
}

func (s *server) logRefusal(remote net.Addr, reason error) {
	s.config.Metrics.CountRefusal()
	if s.logLimiter.Allow() {
		s.config.Logger.Warn("connection refused", "remote", remote.String(), "error", reason)
	}
}

func (s *server) performHandshake(ctx context.Context, connection net.Conn) (*Conn, error) {
	sock, err := newSocket(connection, s.config.Limits.AcknowledgeTimeout)
	if err != nil {
		return nil, err
	}
	if err := connection.SetDeadline(time.Now().Add(s.config.Limits.HandshakeTimeout)); err != nil {
		return nil, err
	}
	var tlsState *tls.ConnectionState
	if s.config.Security != nil {
		secured := sock.startTLS(tls.Server, s.config.Security.MakeServerTLS())
		if err := secured.HandshakeContext(ctx); errors.As(err, &tls.RecordHeaderError{}) {
			return nil, refuseConnection(sock, connection, errors.New("this port requires TLS"))
		} else if err != nil {
			discardInput(sock)
			return nil, err
		}
		tlsState = new(secured.ConnectionState())
	}
	remote, err := readHello(sock.stream)
	if errors.Is(err, ErrProtocol) {
		return nil, refuseConnection(sock, sock.stream, err)
	} else if err != nil {
		return nil, err
	}
	local := makeLocalHello(s.config)
	local.TrafficClass = remote.TrafficClass
	conn, err := s.admitConnection(sock, local, remote, tlsState)
	if err != nil {
		return nil, refuseConnection(sock, sock.stream, err)
	}
	if err := errors.Join(writeHello(sock.stream, local), sock.finishHandshake(local.Role, remote.Role)); err != nil {
		conn.CloseWithError(err) // The handler sees a closed connection, and serveConnection releases its slot.
	}
	return conn, nil
}

// admitConnection authenticates the remote, and takes a client slot unless the remote is a peer.
func (s *server) admitConnection(sock *socket, local, remote *wire.Hello, tlsState *tls.ConnectionState) (*Conn, error) {
	identity, err := s.config.Security.Authenticate(tlsState, remote.Token)
	if err != nil {
		return nil, err
	}
	remote.Token = ""
	if err := checkCompatibility(remote, local); err != nil {
		return nil, err
	}
	if err := identity.AuthorizeConnection(remote.Role); err != nil {
		caller := security.Caller{Identity: identity, RemoteAddress: sock.tcp.RemoteAddr().String()}
		s.auditor.AuditDenial(caller, "Connect", "role", remote.Role.String())
		return nil, err
	}
	isPeer := IsPeerRole(remote.Role)
	if !isPeer && !s.clientSlots.TryAcquire(1) {
		return nil, fmt.Errorf("%w: %d", errConnectionLimit, s.config.Limits.MaxClientConnections)
	}
	conn := newConn(sock, local, remote, s.config)
	conn.identity = identity
	conn.inputBudget = s.peerInput
	if !isPeer {
		conn.inputBudget, conn.waitForMemory = s.clientInput.GetShare(identity), s.config.WaitForMemory
		// A node limits its output to a worker itself, so clients that do not read cannot end a worker's connection.
		if remote.Role == wire.Role_ROLE_WORKER {
			conn.inputBudget = s.workerInput.GetShare(identity)
		} else {
			conn.queue.budget = s.clientOutput.GetShare(identity)
		}
		conn.idleTimeout = s.config.Limits.IdleTimeout
	}
	return conn, nil
}

// refuseConnection sends reason to the remote, and returns it.
func refuseConnection(sock *socket, writer io.Writer, reason error) error {
	if writeHello(writer, &wire.Hello{Error: reason.Error(), Temporary: errors.Is(reason, errConnectionLimit)}) == nil {
		discardInput(sock)
	}
	return reason
}

func discardInput(sock *socket) {
	if sock.tcp.CloseWrite() == nil && sock.tcp.SetReadDeadline(time.Now().Add(refusalLinger)) == nil {
		_, _ = io.CopyN(io.Discard, sock.tcp, largeBufferBytes)
	}
}
