package security

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// reloadInterval is the minimum time between two checks of the files, which are checked on use.
	reloadInterval = time.Second
	// rewriteDelay lets an editor finish. Between its truncation or rename and its write, a file revokes everything.
	rewriteDelay = 100 * time.Millisecond
	// A certificate gets a warning in the last 1/expiryWarningDivisor of its validity.
	expiryWarningDivisor = 20
)

// getCredentials returns the current credentials, after reloading files that changed. Only one caller waits for the
// disk. The others continue with the current credentials.
func (c *Config) getCredentials() *credentials {
	if c.beginReload() {
		c.reloadFiles()
	}
	return c.current.Load()
}

// ListWarnings describes the credential files that cannot be used, and an own certificate that is about to expire. It
// never waits for the disk.
func (c *Config) ListWarnings() []string {
	if c == nil {
		return nil
	}
	if c.beginReload() {
		go c.reloadFiles()
	}
	current := c.current.Load()
	if len(current.certificates) == 0 {
		return current.warnings
	}
	own := current.certificates[0].Leaf
	if time.Until(own.NotAfter) > own.NotAfter.Sub(own.NotBefore)/expiryWarningDivisor {
		return current.warnings
	}
	return append(slices.Clip(current.warnings), fmt.Sprintf("The certificate in %s expires at %s.", c.files.CertFile, own.NotAfter.Format(time.RFC3339)))
}

// beginReload returns true if a check of the files is due. The caller must then call reloadFiles.
func (c *Config) beginReload() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isReloading || time.Since(c.checkTime) < reloadInterval {
		return false
	}
	c.isReloading = true
	c.checkTime = time.Now()
	return true
}

func (c *Config) reloadFiles() {
	if c.files.readContents() != c.contents {
		time.Sleep(rewriteDelay)
		c.contents = c.files.readContents()
		loaded := c.updateCredentials(c.current.Load())
		c.current.Store(loaded)
		if len(loaded.warnings) > 0 {
			c.logger.Error("credentials reloaded with errors", "error", strings.Join(loaded.warnings, " "))
		} else {
			c.logger.Info("credentials reloaded", "certificate_file", c.files.CertFile)
		}
	} else if current := c.current.Load(); current.hasRefusedPair {
		c.current.Store(c.updateCredentials(current)) // Its validity may have begun.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReloading = false
}

// updateCredentials applies each file by itself, so that a fault in one cannot block a revocation in another. The edit
// that broke a file may have been a revocation, so whatever the file no longer names legibly is revoked.
func (c *Config) updateCredentials(previous *credentials) *credentials {
	next := &credentials{certificates: previous.certificates}
	addWarning := func(consequence string, cause error) {
		next.warnings = append(next.warnings, fmt.Sprintf("%s: %v.", consequence, cause))
	}
	authorities, err := parseAuthorities(c.contents.authorities)
	if len(authorities) == 0 {
		// Without its own authority, the process would leave the cluster and could not even report the fault.
		authorities = next.findOwnAuthorities(previous.authorities)
		addWarning("Only the authority of the process's own certificate is still trusted", err)
	} else if err != nil {
		addWarning("An authority is not trusted", err)
	}
	next.authorities = makePool(authorities)
	if c.files.CertFile != "" {
		// The pair is invalid between the replacement of the certificate and that of its key. It grants nothing to others.
		pair, err := parseKeyPair(c.contents.certificate, c.contents.key)
		renewed := &credentials{authorities: next.authorities, certificates: []tls.Certificate{pair}}
		if err == nil && c.isServer && !slices.EqualFunc(pair.Certificate, previous.certificates[0].Certificate, bytes.Equal) {
			err = cmp.Or(renewed.checkServerCertificate(), renewed.checkHost(c.host), c.checkKey(pair.Leaf))
		}
		if next.hasRefusedPair = err != nil; next.hasRefusedPair {
			addWarning("The previous certificate stays in use instead of that in "+c.files.CertFile, err)
		} else {
			next.certificates = renewed.certificates
		}
	}
	if c.isServer {
		// This is no error, because it must be possible to stop trusting an authority before its certificates are replaced.
		if err := next.checkServerCertificate(); err != nil {
			addWarning("The certificate in "+c.files.CertFile+" is invalid", err)
		}
	}
	next.tokens, err = parseTokens(c.contents.tokens)
	if err != nil && len(next.tokens) == 0 {
		addWarning("All tokens are refused", err)
	} else if err != nil {
		addWarning("A token is refused", err)
	}
	return next
}

// findOwnAuthorities returns the members of trusted that have issued the process's own certificate.
func (c *credentials) findOwnAuthorities(trusted *x509.CertPool) (authorities []*x509.Certificate) {
	if len(c.certificates) == 0 {
		return nil
	}
	own, err := c.parseOwnChain()
	if err != nil {
		return nil
	}
	chains, _ := buildChains(trusted, own, x509.ExtKeyUsageAny) // There is no chain with an error.
	for _, chain := range chains {
		authorities = append(authorities, chain[len(chain)-1])
	}
	return authorities
}
