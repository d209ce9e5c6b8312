package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Dial connects to address and performs the handshake. The caller must run ReadFrames. An error that wraps ErrRefused
// is permanent.
func Dial(ctx context.Context, address string, config Config) (*Conn, error) {
	complete := config.applyDefaults()
	return runWithDialSlot(ctx, address, func() (*Conn, error) {
		return dialWithHello(ctx, address, complete, makeLocalHello(complete))
	})
}

func dialWithHello(ctx context.Context, address string, config *Config, local *wire.Hello) (*Conn, error) {
	connection, err := connectTCP(ctx, address, config.DialContext)
	if err != nil {
		return nil, err
	}
	stopWatching := context.AfterFunc(ctx, func() { _ = connection.Close() })
	conn, err := performDialHandshake(ctx, connection, address, config, local)
	if !stopWatching() {
		err = ctx.Err()
	}
	if err != nil {
		_ = connection.Close()
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	if secured, isTLS := conn.socket.stream.(*tls.Conn); isTLS {
		watchServer(conn, secured.ConnectionState().VerifiedChains, config.MakeClientTLS)
	}
	return conn, nil
}

// watchServer closes conn when the server's certificate expires or loses its authority. The accepting end checks only
// the dialling end, and a server whose key was stolen would not close the connection anyway.
func watchServer(conn *Conn, chains [][]*x509.Certificate, makeTLSConfig func() *tls.Config) {
	time.AfterFunc(security.RecheckInterval, func() {
		if conn.Err() != nil {
			return
		}
		config := makeTLSConfig()
		if config == nil || len(chains) == 0 {
			return // The caller's own configuration has disabled the verification.
		}
		if err := security.RecheckChain(config.RootCAs, chains[0]); err != nil {
			conn.CloseWithError(err)
			return
		}
		watchServer(conn, chains, makeTLSConfig)
	})
}

func performDialHandshake(ctx context.Context, connection net.Conn, address string, config *Config, local *wire.Hello) (*Conn, error) {
	s, err := newSocket(connection, config.Limits.AcknowledgeTimeout)
	if err != nil {
		return nil, err
	}
	if err := connection.SetDeadline(time.Now().Add(config.Limits.HandshakeTimeout)); err != nil {
		return nil, err
	}
	if tlsConfig := config.MakeClientTLS(); tlsConfig != nil {
		if tlsConfig.ServerName == "" {
			tlsConfig = tlsConfig.Clone()
			tlsConfig.ServerName, _, _ = net.SplitHostPort(address) // The address was valid for the dial.
		}
		if err := s.startTLS(tls.Client, tlsConfig).HandshakeContext(ctx); err != nil {
			return nil, classifyTLSError(err)
		}
	} else if local.Token != "" {
		return nil, fmt.Errorf("%w: a token requires TLS", ErrRefused)
	}
	// A TLS 1.3 server rejects a client certificate after the client's handshake has finished. Its alert is the
	// better error, so the read is attempted even if the write failed.
	writeError := writeHello(s.stream, local)
	remote, err := readHello(s.stream)
	switch {
	case err != nil:
		return nil, classifyTLSError(err)
	case remote.Error != "" && remote.Temporary:
		return nil, fmt.Errorf("server is overloaded: %q", remote.Error)
	case remote.Error != "":
		return nil, fmt.Errorf("%w: %q", ErrRefused, remote.Error)
	case writeError != nil:
		return nil, writeError
	}
	if err := checkCompatibility(local, remote); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return newConn(s, local, remote, config), s.finishHandshake(local.Role, remote.Role)
}

// classifyTLSError marks certificate errors, TLS alerts and answers in another protocol with ErrRefused.
func classifyTLSError(err error) error {
	var verificationError *tls.CertificateVerificationError
	var headerError tls.RecordHeaderError
	var operationError *net.OpError
	switch {
	case errors.As(err, &headerError):
		return fmt.Errorf("%w: the server does not use TLS: %w", ErrRefused, err)
	case errors.Is(err, ErrProtocol):
		return fmt.Errorf("%w: the server does not speak the native protocol; this may be its HTTP port: %w", ErrRefused, err)
	case errors.As(err, &verificationError), errors.As(err, &operationError) && operationError.Op == "remote error":
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return err
}
