package security

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
)

const byteOrderMark = "\uFEFF"

// Files names the credential files of a process.
type Files struct {
	// CAFile holds the PEM certificates of the trusted authorities.
	CAFile string
	// CertFile and KeyFile hold the process's own PEM certificate chain and key. A client with a token needs neither.
	CertFile, KeyFile string
	// TokensFile, which is optional, lists the bearer tokens that a server accepts.
	TokensFile string
}

// fileStamp is the digest of a file's content. Size and modification time would miss a replaced key: keys have one
// size, and a time can be coarse or preserved.
type fileStamp [sha256.Size]byte

func (f Files) readStamps() (stamps [4]fileStamp) {
	for index, path := range []string{f.CAFile, f.CertFile, f.KeyFile, f.TokensFile} {
		if content, err := os.ReadFile(path); err == nil {
			stamps[index] = sha256.Sum256(content)
		}
	}
	return stamps
}

// readTextFile removes the byte order marks that some editors write. A concatenation of files has one for each part.
func readTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return bytes.ReplaceAll(content, []byte(byteOrderMark), nil), err
}

// readAuthorities refuses a malformed PEM block, which crypto/x509 would skip without an error.
func readAuthorities(path string) (*x509.CertPool, error) {
	content, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read CA file: %w", err)
	}
	malformedCount := bytes.Count(content, []byte("-----BEGIN "))
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		malformedCount--
	}
	if malformedCount > 0 {
		return nil, fmt.Errorf("CA file %s has a malformed PEM block; each BEGIN and END marker requires its own line", path)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("CA file %s holds no PEM certificate in ASCII or UTF-8", path)
	}
	return authorities, nil
}

func (f Files) readKeyPair() (tls.Certificate, error) {
	certificate, certificateError := readTextFile(f.CertFile)
	key, keyError := readTextFile(f.KeyFile)
	if err := cmp.Or(certificateError, keyError); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func (f Files) readCredentials() (*credentials, error) {
	authorities, err := readAuthorities(f.CAFile)
	if err != nil {
		return nil, err
	}
	loaded := &credentials{authorities: authorities}
	if f.CertFile != "" {
		certificate, err := f.readKeyPair()
		if err != nil {
			return nil, fmt.Errorf("load certificate %s with key %s: %w", f.CertFile, f.KeyFile, err)
		}
		loaded.certificates = []tls.Certificate{certificate}
	}
	if f.TokensFile != "" {
		if loaded.tokens, err = readTokens(f.TokensFile); err != nil {
			return nil, err
		}
	}
	return loaded, nil
}
