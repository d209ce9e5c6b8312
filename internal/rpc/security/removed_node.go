package security

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// removedKeyMessage is part of the wire protocol, because a refused handshake has only a message.
const removedKeyMessage = "belonged to a node that was removed"

// IsRemovedKeyError reports whether err is a server's refusal of the certificate of a removed node.
func IsRemovedKeyError(err error) bool { return strings.Contains(err.Error(), removedKeyMessage) }

func computeHash(data []byte) uint64 {
	digest := sha256.Sum256(data)
	return binary.BigEndian.Uint64(digest[:])
}

// DescribeCertificate returns the certificate that a server uses now, or nil without TLS. It never waits for the disk.
func (c *Config) DescribeCertificate() *wire.ServerCertificate {
	if c == nil {
		return nil
	}
	own := c.current.Load().certificates[0].Leaf
	return &wire.ServerCertificate{NameHash: computeHash([]byte(own.Subject.CommonName)), KeyHash: computeHash(own.RawSubjectPublicKeyInfo)}
}

// SetRefusedKeys takes and retains wire.StoreList.RefusedKeyHashes. It also applies to the open connections.
func (c *Config) SetRefusedKeys(keyHashes []uint64) {
	if c != nil {
		c.refusedKeyHashes.Store(&keyHashes)
	}
}

// checkKey fails for the certificate of a removed node.
func (c *Config) checkKey(certificate *x509.Certificate) error {
	keyHashes := c.refusedKeyHashes.Load()
	if keyHashes == nil || len(*keyHashes) == 0 {
		return nil
	}
	if _, isRefused := slices.BinarySearch(*keyHashes, computeHash(certificate.RawSubjectPublicKeyInfo)); isRefused {
		return fmt.Errorf("certificate %q %s; issue one with a new key", certificate.Subject.CommonName, removedKeyMessage)
	}
	return nil
}
