package security

import (
	"bytes"
	"cmp"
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

// parseTokens returns the first fault, and the tokens that are valid despite it. A malformed record costs only its own
// token. Any other text invalidates the file, because it may be meant to disable the records around it.
func parseTokens(file textFile) (tokens tokenSet, firstError error) {
	if file.problem != "" {
		return nil, fmt.Errorf("read tokens file: %w", file.getError())
	}
	tokens = tokenSet{}
	var refusedDigests [][sha256.Size]byte
	for index, line := range bytes.Split(file.removeComments(tokenCommentLine), []byte("\n")) {
		line = bytes.TrimSpace(line)
		if len(line) == 0 {
			continue
		}
		if line[0] != '{' {
			return nil, fmt.Errorf("tokens file %s, line %d: expected a JSON object, or a comment that starts with #", file.path, index+1)
		}
		digest, record, err := parseRecord(line)
		if earlier, found := tokens[digest]; found && err == nil && (!slices.Equal(earlier.Grants, record.Grants) || !earlier.Expires.Equal(record.Expires)) {
			err = fmt.Errorf("token %q has another record with other grants or another expiry", earlier.Name)
		}
		if err != nil {
			refusedDigests = append(refusedDigests, digest)
			firstError = cmp.Or(firstError, fmt.Errorf("tokens file %s, line %d: %w", file.path, index+1, err))
		}
		tokens[digest] = record
	}
	for _, digest := range refusedDigests {
		delete(tokens, digest)
	}
	return tokens, firstError
}

func parseRecord(line []byte) (digest [sha256.Size]byte, record tokenRecord, _ error) {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields() // A misspelled "expires" must not produce a token that never expires.
	if err := decoder.Decode(&record); err != nil {
		return digest, record, err
	}
	decoded, err := hex.DecodeString(record.SHA256)
	if err != nil || len(decoded) != sha256.Size {
		return digest, record, fmt.Errorf("sha256 of token %q is not %d hexadecimal digits", record.Name, 2*sha256.Size)
	}
	digest = [sha256.Size]byte(decoded)
	if decoder.InputOffset() < int64(len(line)) {
		return digest, record, fmt.Errorf("text follows the record of token %q; each record requires its own line", record.Name)
	}
	return digest, record, record.validateGrants()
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
	var file textFile
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		file = readTextFile(path)
	}
	// A server would not start with this file.
	if _, err := parseTokens(file); err != nil {
		return "", err
	}
	if file.content != "" && !strings.HasSuffix(file.content, "\n") {
		line = append([]byte("\n"), line...)
	}
	return token, writeFile(path, append(line, '\n'), os.O_APPEND, secretFileMode)
}
