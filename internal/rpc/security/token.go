package security

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

const tokenPrefix = "keelson_"

// tokenRecord is one line of a tokens file. The file holds digests, so reading it discloses no token.
type tokenRecord struct {
	Name    string    `json:"name"`
	SHA256  string    `json:"sha256"`
	Grants  []Grant   `json:"grants"`
	Expires time.Time `json:"expires,omitzero"`
}

// tokenSet maps a token's digest to its record. A lookup's timing depends only on the digest, which discloses nothing.
type tokenSet map[[sha256.Size]byte]tokenRecord

// hashToken ignores what a text file adds around a token: a byte order mark, spaces and line endings.
func hashToken(token string) [sha256.Size]byte {
	return sha256.Sum256([]byte(strings.Trim(token, byteOrderMark+" \t\r\n")))
}

func (r *tokenRecord) validateGrants() error {
	if r.Name == "" || len(r.Grants) == 0 {
		return errors.New("a token requires a name and at least one grant")
	}
	if slices.Contains(r.Grants, Grant{Role: RoleNode}) {
		return fmt.Errorf("token %q has the role %q, which requires a certificate", r.Name, RoleNode)
	}
	return nil
}

func readTokens(path string) (tokenSet, error) {
	content, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read tokens file: %w", err)
	}
	return parseTokens(path, content)
}

func parseTokens(path string, content []byte) (tokenSet, error) {
	tokens := tokenSet{}
	for index, line := range bytes.Split(content, []byte("\n")) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if err := tokens.addRecord(line); err != nil {
			return nil, fmt.Errorf("tokens file %s, line %d: %w", path, index+1, err)
		}
	}
	return tokens, nil
}

func (s tokenSet) addRecord(line []byte) error {
	var record tokenRecord
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields() // A misspelled "expires" must not produce a token that never expires.
	if err := decoder.Decode(&record); err != nil {
		return err
	}
	if decoder.More() {
		return fmt.Errorf("text follows the record of token %q; each record requires its own line", record.Name)
	}
	digest, err := hex.DecodeString(record.SHA256)
	if err != nil || len(digest) != sha256.Size {
		return fmt.Errorf("sha256 of token %q is not %d hexadecimal digits", record.Name, 2*sha256.Size)
	}
	s[[sha256.Size]byte(digest)] = record
	return record.validateGrants()
}

func (s tokenSet) authenticateDigest(digest [sha256.Size]byte) (*Identity, error) {
	record, found := s[digest]
	if !found {
		return nil, fmt.Errorf("%w: the token is unknown", ErrUnauthenticated)
	}
	if !record.Expires.IsZero() && time.Now().After(record.Expires) {
		return nil, fmt.Errorf("%w: token %q expired at %s", ErrUnauthenticated, record.Name, record.Expires.Format(time.RFC3339))
	}
	return &Identity{Name: record.Name, Grants: record.Grants, tokenDigest: digest}, nil
}

// CreateToken returns a new random token and appends its digest to the tokens file at path, which it creates if
// necessary. A validity of 0 never expires.
func CreateToken(path, name string, grants []Grant, validity time.Duration) (string, error) {
	token := tokenPrefix + rand.Text()
	digest := hashToken(token)
	record := tokenRecord{Name: name, SHA256: hex.EncodeToString(digest[:]), Grants: grants}
	if validity != 0 {
		record.Expires = time.Now().Add(validity).UTC().Truncate(time.Second)
	}
	if err := record.validateGrants(); err != nil {
		return "", err
	}
	line, err := json.Marshal(record)
	if err != nil {
		return "", err
	}
	content, err := readTextFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", fmt.Errorf("read tokens file: %w", err)
	}
	// A server would refuse the whole file, and the new token with it.
	if _, err := parseTokens(path, content); err != nil {
		return "", err
	}
	if len(content) != 0 && !bytes.HasSuffix(content, []byte("\n")) {
		line = append([]byte("\n"), line...)
	}
	return token, writeFile(path, append(line, '\n'), os.O_APPEND, secretFileMode)
}
