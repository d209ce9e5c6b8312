package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
)

// DefaultTimeout bounds an operation whose context has no deadline.
const DefaultTimeout = 30 * time.Second

// Option configures New.
type Option func(*settings) error

type settings struct {
	table          string
	token          string
	clusterID      uint64
	defaultTimeout time.Duration
	propagator     Propagator
	makeTLSConfig  func() *tls.Config
	dialContext    func(ctx context.Context, network, address string) (net.Conn, error)
}

func applyOptions(options []Option) (*settings, error) {
	result := &settings{defaultTimeout: DefaultTimeout}
	for _, option := range options {
		if err := option(result); err != nil {
			return nil, err
		}
	}
	if result.token != "" && (result.makeTLSConfig == nil || result.makeTLSConfig() == nil) {
		return nil, errors.New("a token requires TLS, because it would otherwise be sent in plaintext")
	}
	return result, nil
}

// WithTable selects the table of the new client. The default is "default".
func WithTable(name string) Option {
	return func(s *settings) error {
		s.table = name
		return nil
	}
}

// WithClusterID makes the client refuse every node that does not belong to the cluster with the ID that its status shows.
// Without it, or with an empty clusterID, the client keeps to the cluster of the first node that answers.
func WithClusterID(clusterID string) Option {
	return func(s *settings) (err error) {
		s.clusterID, err = id.ParseClusterID(clusterID)
		return err
	}
}

// WithDefaultTimeout replaces DefaultTimeout.
func WithDefaultTimeout(timeout time.Duration) Option {
	return func(s *settings) error {
		if timeout <= 0 {
			return fmt.Errorf("default timeout %v is not positive", timeout)
		}
		s.defaultTimeout = timeout
		return nil
	}
}

// WithCredentialFiles enables TLS with PEM files, which are reloaded when they change. certFile and keyFile are empty
// for a client that uses WithToken. If all three are empty, the option has no effect.
func WithCredentialFiles(caFile, certFile, keyFile string) Option {
	return func(s *settings) error {
		config, err := security.Load(security.Files{CAFile: caFile, CertFile: certFile, KeyFile: keyFile}, nil)
		if config != nil {
			s.makeTLSConfig = config.MakeClientTLS
		}
		return err
	}
}

// WithTLSConfig enables TLS with the configuration that makeConfig returns for each connection. nil means plaintext.
// It is also called every 5 s for each open connection, which closes once RootCAs lacks the authority of its node.
func WithTLSConfig(makeConfig func() *tls.Config) Option {
	return func(s *settings) error {
		s.makeTLSConfig = makeConfig
		return nil
	}
}

// WithToken authenticates with a bearer token instead of a certificate. It requires TLS.
func WithToken(token string) Option {
	return func(s *settings) error {
		s.token = token
		return nil
	}
}

// WithDialer replaces net.Dialer.DialContext. dialContext must return a *net.TCPConn.
func WithDialer(dialContext func(ctx context.Context, network, address string) (net.Conn, error)) Option {
	return func(s *settings) error {
		s.dialContext = dialContext
		return nil
	}
}
