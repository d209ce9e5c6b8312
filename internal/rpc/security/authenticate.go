package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync"
	"time"
)

// RecheckInterval is the time between two checks of the credential of an open connection.
const RecheckInterval = 5 * time.Second

// Authenticate returns the identity of a remote from its verified certificate or, if it has none, from its token.
// Errors wrap ErrUnauthenticated. Without TLS the result is nil, which has all permissions.
func (c *Config) Authenticate(state *tls.ConnectionState, token string) (*Identity, error) {
	if c == nil {
		return nil, nil // A nil Identity is the valid identity of a plaintext remote.
	}
	switch {
	case state == nil:
		return nil, fmt.Errorf("%w: TLS is required", ErrUnauthenticated)
	case len(state.VerifiedChains) != 0:
		return c.authenticateChain(state.VerifiedChains[0])
	case token != "":
		return c.getCredentials().tokens.authenticateDigest(hashToken(token))
	}
	return nil, fmt.Errorf("%w: a client certificate or a token is required", ErrUnauthenticated)
}

// RecheckChain checks what may have changed since a handshake verified chain: the time and the authorities.
func RecheckChain(authorities *x509.CertPool, chain []*x509.Certificate) error {
	for _, certificate := range chain {
		if time.Now().After(certificate.NotAfter) {
			return fmt.Errorf("certificate %q expired at %s", certificate.Subject.CommonName, certificate.NotAfter.Format(time.RFC3339))
		}
	}
	// A trusted root verifies without a signature check, so this is cheap enough for each HTTP request.
	if _, err := buildChains(authorities, chain[len(chain)-1:], x509.ExtKeyUsageAny); err != nil {
		return fmt.Errorf("the authority of certificate %q is no longer trusted", chain[0].Subject.CommonName)
	}
	return nil
}

func (c *Config) authenticateChain(chain []*x509.Certificate) (*Identity, error) {
	if err := c.checkKey(chain[0]); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	return c.getCredentials().authenticateCertificate(chain)
}

func (c *credentials) authenticateCertificate(chain []*x509.Certificate) (*Identity, error) {
	if err := RecheckChain(c.authorities, chain); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	name := chain[0].Subject.CommonName
	// An organizational unit that is not a grant is ignored, because an external authority may add its own.
	var grants []Grant
	for _, unit := range chain[0].Subject.OrganizationalUnit {
		var grant Grant
		if grant.UnmarshalText([]byte(unit)) == nil {
			grants = append(grants, grant)
		}
	}
	if len(grants) == 0 {
		return nil, fmt.Errorf("%w: certificate %q has no grant in its organizational units", ErrUnauthenticated, name)
	}
	return &Identity{Name: name, Grants: grants, chain: chain}, nil
}

// WatchIdentity calls revoke once if the credential of identity expires, loses its authority or its node, or is removed from or
// changed in the tokens file. A long-lived connection uses it to close itself. stop ends the watch.
func (c *Config) WatchIdentity(identity *Identity, revoke func(reason error)) (stop func()) {
	if c == nil || identity == nil {
		return func() {}
	}
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(RecheckInterval, func() {
		if err := c.recheckIdentity(identity); err != nil {
			revoke(err)
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil {
			timer.Reset(RecheckInterval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil {
			timer.Stop()
			timer = nil
		}
	}
}

func (c *Config) recheckIdentity(identity *Identity) error {
	if identity.chain != nil {
		_, err := c.authenticateChain(identity.chain)
		return err
	}
	current, err := c.getCredentials().tokens.authenticateDigest(identity.tokenDigest)
	if err == nil && !slices.Equal(current.Grants, identity.Grants) {
		return fmt.Errorf("%w: the grants of token %q changed", ErrUnauthenticated, identity.Name)
	}
	return err
}
