package security

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"
)

const byteOrderMark = "\uFEFF"

// These match a line that an operator has commented out. A line of base64 can start with //, so in PEM that counts only
// before a marker. The rest of such a block is then text between blocks, which PEM ignores.
var (
	tokenCommentLine = regexp.MustCompile(`(?m)^[ \t]*(#|//).*$`)
	pemCommentLine   = regexp.MustCompile(`(?m)^[ \t]*(#|//.*-----).*$`)
)

// Files names the credential files of a process.
type Files struct {
	// CAFile holds the PEM certificates of the trusted authorities.
	CAFile string
	// CertFile and KeyFile hold the process's own PEM certificate chain and key. A client with a token needs neither.
	CertFile, KeyFile string
	// TokensFile, which is optional, lists the bearer tokens that a server accepts.
	TokensFile string
}

// textFile is the result of one read. Size and modification time would miss a replaced key: keys have one size, and a
// time can be coarse or preserved.
type textFile struct {
	path    string
	content string
	// problem is the reason why there is no content, or "". Unlike an error, it is comparable.
	problem string
}

// fileContents holds one version of all Files.
type fileContents struct{ authorities, certificate, key, tokens textFile }

func (f Files) readContents() fileContents {
	return fileContents{readTextFile(f.CAFile), readTextFile(f.CertFile), readTextFile(f.KeyFile), readTextFile(f.TokensFile)}
}

// readTextFile removes the byte order marks that some editors write. A concatenation of files has one for each part.
func readTextFile(path string) textFile {
	if path == "" {
		return textFile{}
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return textFile{path: path, problem: err.Error()}
	}
	if bytes.IndexByte(content, 0) >= 0 {
		return textFile{path: path, problem: path + " is not text in ASCII or UTF-8; it may be UTF-16"}
	}
	return textFile{path: path, content: string(bytes.ReplaceAll(content, []byte(byteOrderMark), nil))}
}

func (f textFile) getError() error {
	if f.problem == "" {
		return nil
	}
	return errors.New(f.problem)
}

// removeComments keeps the line numbers.
func (f textFile) removeComments(commentLine *regexp.Regexp) []byte {
	return commentLine.ReplaceAll([]byte(f.content), nil)
}

// parseAuthorities returns the well-formed certificates, also with an error. crypto/x509 would skip the others silently.
func parseAuthorities(file textFile) (authorities []*x509.Certificate, err error) {
	if file.problem != "" {
		return nil, fmt.Errorf("read CA file: %w", file.getError())
	}
	content := file.removeComments(pemCommentLine)
	malformedCount := bytes.Count(content, []byte("-----BEGIN "))
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			malformedCount--
		} else if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			authorities = append(authorities, authority)
			malformedCount--
		}
	}
	if malformedCount > 0 {
		return authorities, fmt.Errorf("CA file %s has a malformed PEM block; each BEGIN and END marker requires its own line", file.path)
	}
	if len(authorities) == 0 {
		return nil, fmt.Errorf("CA file %s holds no PEM certificate in ASCII or UTF-8", file.path)
	}
	return authorities, nil
}

func makePool(authorities []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return pool
}

func parseKeyPair(certificate, key textFile) (pair tls.Certificate, err error) {
	err = cmp.Or(certificate.getError(), key.getError())
	if err == nil {
		pair, err = tls.X509KeyPair([]byte(certificate.content), []byte(key.content))
	}
	if err != nil {
		return pair, fmt.Errorf("load certificate %s with key %s: %w", certificate.path, key.path, err)
	}
	return pair, nil
}

// parseCredentials is for the start of a process, and refuses any fault.
func (f fileContents) parseCredentials() (*credentials, error) {
	authorities, err := parseAuthorities(f.authorities)
	if err != nil {
		return nil, err
	}
	loaded := &credentials{authorities: makePool(authorities)}
	if f.certificate.path != "" {
		pair, err := parseKeyPair(f.certificate, f.key)
		if err != nil {
			return nil, err
		}
		loaded.certificates = []tls.Certificate{pair}
	}
	loaded.tokens, err = parseTokens(f.tokens)
	return loaded, err
}
