// Package transport carries length-prefixed protobuf frames over TCP, with optional TLS.
//
// A frame is a 4-byte big-endian payload length, a 1-byte wire.FrameType and the payload. The first frame in each
// direction is a wire.Hello. Sending never blocks, and every buffer is bounded. Delivery is in order on one
// connection and at most once; the protocols above resend what they need.
package transport

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/descriptors"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The range of wire versions that this build speaks.
const (
	MinWireVersion = uint32(id.OldestClusterVersion)
	MaxWireVersion = uint32(id.NewestClusterVersion)
)

// Payload size limits, by the role of the sender.
const (
	// MaxHelloBytes applies before authentication.
	MaxHelloBytes = 4 << 10
	// MaxClientFrameBytes applies to clients and workers. It leaves room above the 4 MiB write limit, so that a
	// write slightly above that limit gets a response that names it.
	MaxClientFrameBytes = 8 << 20
	// MaxPeerFrameBytes applies to nodes and manager members.
	MaxPeerFrameBytes = 256 << 20
)

// Config configures both ends of connections.
type Config struct {
	// Hello returns the local identity for each handshake. The transport copies it and sets the versions and, on a
	// Mesh, the traffic class.
	Hello func() *wire.Hello
	// Security enables TLS and authentication. nil means plaintext, and every remote has all permissions.
	Security *security.Config
	// MakeClientTLS, if set, replaces Security for Dial. A nil result means plaintext.
	MakeClientTLS func() *tls.Config
	// DialContext, if set, resolves and dials an address. It must return a *net.TCPConn.
	DialContext DialFunc
	// Poller, if set, lets an event loop read the connections.
	Poller *Poller
	// WaitForMemory, if set, runs before a large frame of a client or a worker is read. It may block.
	WaitForMemory func()
	// AllocateExtent, if set, returns the memory for Conn.TakeExtent.
	AllocateExtent func(sizeBytes int) []byte
	// AwaitCore, if set, precedes each part of an extent that is sent or received. It may block briefly.
	AwaitCore func()
	// Logger may be nil.
	Logger *slog.Logger
	// Metrics may be nil.
	Metrics Metrics
	Limits  Limits
}

// Metrics receives the counts of Serve. Its methods must be goroutine-safe.
type Metrics interface {
	// AddConnections changes the number of open accepted connections.
	AddConnections(role wire.Role, delta int)
	CountRefusal()
}

type discardedMetrics struct{}

func (discardedMetrics) AddConnections(wire.Role, int) {}
func (discardedMetrics) CountRefusal()                 {}

// Limits bounds the resources of connections. A zero field selects its default.
type Limits struct {
	// MaxClientConnections bounds the accepted connections of clients and workers. Default: descriptors.Budget.
	MaxClientConnections int
	// MaxHandshakes bounds the accepted connections that have not completed the handshake. At the limit, accepting
	// pauses, and the oldest is closed after 500 ms. Default: descriptors.Budget.
	MaxHandshakes int
	// ClientMemoryBytes bounds the partial frames of all accepted clients, and separately those of all workers and
	// the clients' queued output, beyond a small allowance per connection. Default 64 MiB each.
	ClientMemoryBytes int64
	// SendQueueBytes bounds the queued output of one connection. A frame is accepted while the queue is below the
	// bound, so one frame may exceed it. Default 32 MiB.
	SendQueueBytes int
	// HandshakeTimeout bounds the TLS and Hello exchange. Default 5 s.
	HandshakeTimeout time.Duration
	// FrameTimeout bounds the arrival of the remainder of a frame above 64 KiB, per started 8 MiB. Default 10 s.
	FrameTimeout time.Duration
	// IdleTimeout closes an accepted client or worker connection that sent no complete frame for between one and two
	// times this duration. Default 2 minutes.
	IdleTimeout time.Duration
	// AcknowledgeTimeout closes a connection whose sent data TCP has not acknowledged for this long. Without it, the
	// exponential retransmission backoff would keep a connection silent long after a network split heals. Default 1 s.
	AcknowledgeTimeout time.Duration
}

func (c Config) applyDefaults() *Config {
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Metrics == nil {
		c.Metrics = discardedMetrics{}
	}
	if c.AwaitCore == nil {
		c.AwaitCore = func() {}
	}
	if c.MakeClientTLS == nil {
		c.MakeClientTLS = c.Security.MakeClientTLS
	}
	budget := descriptors.GetBudget()
	c.Limits = Limits{
		MaxClientConnections: cmp.Or(c.Limits.MaxClientConnections, budget.ClientConnections),
		MaxHandshakes:        cmp.Or(c.Limits.MaxHandshakes, budget.Handshakes),
		ClientMemoryBytes:    cmp.Or(c.Limits.ClientMemoryBytes, 64<<20),
		SendQueueBytes:       cmp.Or(c.Limits.SendQueueBytes, 32<<20),
		HandshakeTimeout:     cmp.Or(c.Limits.HandshakeTimeout, 5*time.Second),
		FrameTimeout:         cmp.Or(c.Limits.FrameTimeout, 10*time.Second),
		IdleTimeout:          cmp.Or(c.Limits.IdleTimeout, 2*time.Minute),
		AcknowledgeTimeout:   cmp.Or(c.Limits.AcknowledgeTimeout, time.Second),
	}
	return &c
}

// IsPeerRole reports whether role is that of a node or a manager member.
func IsPeerRole(role wire.Role) bool {
	return role == wire.Role_ROLE_NODE || role == wire.Role_ROLE_MANAGER
}
