// Package security authenticates and authorizes remotes with TLS certificates and bearer tokens, creates those
// credentials, and reloads them when their files change.
//
// A certificate's common name is the identity's name, and each organizational unit of its subject is a Grant.
// A nil *Config means plaintext, and all of its methods are valid.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Config holds the current credentials of a process. It is goroutine-safe.
type Config struct {
	files  Files
	logger *slog.Logger
	// isServer means that a reloaded certificate requires RoleNode.
	isServer bool
	// host, unless it is empty, is a name that a reloaded certificate must have.
	host    string
	current atomic.Pointer[credentials]
	// refusedKeyHashes is the argument of SetRefusedKeys.
	refusedKeyHashes atomic.Pointer[[]uint64]

	mutex       sync.Mutex
	checkTime   time.Time
	isReloading bool
	// contents is the source of current. It belongs to the goroutine that has set isReloading.
	contents fileContents
}

// credentials is one immutable version of the files' content.
type credentials struct {
	authorities *x509.CertPool
	// certificates has at most one element.
	certificates   []tls.Certificate
	hasRefusedPair bool
	tokens         tokenSet
	// warnings describes the faults of the files, one sentence each.
	warnings []string
}

// Load reads the files of a client. It returns nil if no file is named. logger, which may be nil, reports reloads.
func Load(files Files, logger *slog.Logger) (*Config, error) {
	if files == (Files{}) {
		return nil, nil // A nil Config is the valid plaintext configuration.
	}
	if files.CAFile == "" {
		return nil, errors.New("TLS requires a CA file")
	}
	if (files.CertFile == "") != (files.KeyFile == "") {
		return nil, fmt.Errorf("TLS certificate file %q and key file %q must be given together", files.CertFile, files.KeyFile)
	}
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	config := &Config{files: files, logger: logger, checkTime: time.Now(), contents: files.readContents()}
	loaded, err := config.contents.parseCredentials()
	if err != nil {
		return nil, err
	}
	config.current.Store(loaded)
	return config, nil
}

// LoadServer is Load for a node or a manager member. It requires a valid certificate with RoleNode, and refuses to run
// without TLS if any listen address is beyond loopback, unless insecure is set.
func LoadServer(files Files, insecure bool, logger *slog.Logger, listenAddresses ...string) (*Config, error) {
	config, err := Load(files, logger)
	if err != nil {
		return nil, err
	}
	if config == nil {
		for _, address := range listenAddresses {
			if host, _, err := net.SplitHostPort(address); err == nil && !insecure && !IsLoopbackHost(host) {
				return nil, fmt.Errorf("refusing to listen on %s without TLS: the address is not a loopback address; "+
					"pass --tls-ca, --tls-cert and --tls-key, or --insecure", address)
			}
		}
		return config, nil
	}
	if files.CertFile == "" {
		return nil, errors.New("a server with TLS requires a certificate file and a key file")
	}
	if err := config.current.Load().checkServerCertificate(); err != nil {
		return nil, fmt.Errorf("certificate file %s: %w", files.CertFile, err)
	}
	config.isServer = true
	return config, nil
}

// RequireHost refuses the present certificate, and each later one, unless it names the host that other processes dial.
// It must precede any other use of c.
func (c *Config) RequireHost(host string) error {
	if c == nil {
		return nil
	}
	c.host = host
	if err := c.current.Load().checkHost(host); err != nil {
		return fmt.Errorf("certificate file %s does not name the advertised host: %w", c.files.CertFile, err)
	}
	return nil
}

func (c *credentials) checkHost(host string) error {
	if host == "" {
		return nil
	}
	return c.certificates[0].Leaf.VerifyHostname(host)
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address.
func IsLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

func (c *credentials) parseOwnChain() ([]*x509.Certificate, error) {
	return x509.ParseCertificates(slices.Concat(c.certificates[0].Certificate...))
}

func (c *credentials) checkServerCertificate() error {
	chain, err := c.parseOwnChain()
	if err != nil {
		return err
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth} {
		_, err := buildChains(c.authorities, chain, usage)
		if err := errors.Join(checkNodeRole(chain[0]), err); err != nil {
			return err
		}
	}
	return nil
}

func checkNodeRole(certificate *x509.Certificate) error {
	if !slices.Contains(certificate.Subject.OrganizationalUnit, string(RoleNode)) {
		return fmt.Errorf("server certificate %q lacks the role %q", certificate.Subject.CommonName, RoleNode)
	}
	return nil
}

func buildChains(authorities *x509.CertPool, chain []*x509.Certificate, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return chain[0].Verify(options)
}

// MakeServerTLS returns the configuration for accepting connections, or nil for plaintext. It follows reloads. A client
// certificate is optional in the handshake because a token may replace it; Authenticate requires one of the two.
func (c *Config) MakeServerTLS(protocols ...string) *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: protocols,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			current := c.getCredentials()
			return &tls.Config{
				MinVersion:                  tls.VersionTLS13,
				NextProtos:                  protocols,
				Certificates:                current.certificates,
				ClientCAs:                   current.authorities,
				ClientAuth:                  tls.VerifyClientCertIfGiven,
				SessionTicketsDisabled:      true,
				DynamicRecordSizingDisabled: true,
			}, nil
		},
	}
}

// MakeClientTLS returns the configuration for one dial, or nil for plaintext. The server needs a certificate for the
// dialled host with RoleNode.
func (c *Config) MakeClientTLS() *tls.Config {
	if c == nil {
		return nil
	}
	current := c.getCredentials()
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    current.authorities,
		// With Certificates, crypto/tls would silently omit a foreign certificate, and the error would say "missing".
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			if len(current.certificates) == 0 {
				return &tls.Certificate{}, nil
			}
			return &current.certificates[0], nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := checkNodeRole(state.PeerCertificates[0]); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}
