// Package repository reads and writes the objects of backups, in a directory or an S3-compatible store. It checksums,
// compresses and encrypts them, and knows their names. docs/internals/backup.md describes the layout.
//
// An error that no repetition can remove is a *client.Error.
package repository

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/blob/s3blob"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// KeyBytes is the size of an encryption key.
	KeyBytes      = 32
	formatVersion = 1
	headerName    = "keelson-repository"
	// transferTimeout bounds the transfer of one object.
	transferTimeout = 2 * time.Minute
	// conflictCode answers a conditional write that overlaps another request. The object need not exist.
	conflictCode = "ConditionalRequestConflict"
)

// s3Parameters are the query parameters of an s3:// URL. None holds a secret, so a valid URL may be logged.
var s3Parameters = []string{
	"region", "endpoint", "use_path_style", "profile", "ssetype", "kmskeyid", "request_checksum_calculation",
}

// Repository is safe for concurrent use.
type Repository struct {
	bucket *blob.Bucket
	url    string
	// directory is empty unless the URL has the scheme file.
	directory string
	// listsByPrefix is false for a directory and an S3 directory bucket, which list only whole directories.
	listsByPrefix bool
	key           []byte
}

// NewError returns a *client.Error.
func NewError(code client.Code, format string, arguments ...any) error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// parseURL quotes nothing of an invalid URL that could be a credential.
func parseURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil {
		return nil, errors.New("it is malformed")
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	switch {
	case err != nil || parsed.Fragment != "":
		return nil, errors.New("it is malformed; write '#' as %23 and '%' as %25")
	case parsed.User != nil || strings.Contains(query.Get("endpoint"), "@"):
		return nil, errors.New("it has credentials; give them to the nodes in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case parsed.Scheme == fileblob.Scheme && parsed.Host == "" && filepath.IsAbs(parsed.Path) && len(query) == 0:
	case parsed.Scheme != s3blob.Scheme || parsed.Host == "":
		return nil, errors.New("expected file:///ABSOLUTE_PATH or s3://BUCKET/PREFIX")
	}
	for name, values := range query {
		if !slices.Contains(s3Parameters, name) || len(values) > 1 {
			return nil, fmt.Errorf("it has an unknown or repeated parameter; expected %s", strings.Join(s3Parameters, ", "))
		}
	}
	if query.Has("endpoint") && !query.Has("use_path_style") {
		query.Set("use_path_style", "true")
	}
	// Objects have checksums of their own, and the SDK would log each response that lacks one.
	query.Set("response_checksum_validation", "when_required")
	parsed.RawQuery = query.Encode()
	return parsed, nil
}

// Open transfers nothing. It creates a missing directory only if mayCreate is true.
func Open(ctx context.Context, location *keelsonv1.BackupLocation, mayCreate bool) (*Repository, error) {
	parsed, err := parseURL(location.GetUrl())
	if err != nil {
		return nil, NewError(client.ErrInvalidArgument, "the backup URL is invalid: %v", err)
	}
	r := &Repository{url: location.Url, key: location.EncryptionKey}
	if len(r.key) != 0 && len(r.key) != KeyBytes {
		return nil, NewError(client.ErrInvalidArgument, "encryption_key has %d bytes; expected %d", len(r.key), KeyBytes)
	}
	if parsed.Scheme == fileblob.Scheme {
		r.directory = filepath.Clean(parsed.Path)
		r.bucket, err = runWithTimeout(ctx, r, 0, func(context.Context) (*blob.Bucket, error) {
			return fileblob.OpenBucket(r.directory, &fileblob.Options{
				CreateDir: mayCreate, DirFileMode: 0o700, NoTempDir: true, Metadata: fileblob.MetadataDontWrite,
			})
		})
	} else {
		r.listsByPrefix = !strings.HasSuffix(parsed.Host, "--x-s3") && !strings.HasSuffix(parsed.Host, "--xa-s3")
		r.bucket, err = new(s3blob.URLOpener).OpenBucketURL(ctx, parsed)
		if prefix := strings.Trim(parsed.Path, "/"); err == nil && prefix != "" {
			r.bucket = blob.PrefixedBucket(r.bucket, prefix+"/")
		}
	}
	switch {
	case errors.Is(err, os.ErrNotExist) && !mayCreate:
		return nil, r.makeAbsenceError()
	case err != nil:
		return nil, NewError(client.ErrConditionFailed, "open %s: %v", r.url, err)
	}
	return r, nil
}

func (r *Repository) makeAbsenceError() error {
	if r.directory != "" {
		return NewError(client.ErrNotFound,
			"%s lacks the object %s; every node must have the same directory mounted", r.url, headerName)
	}
	return NewError(client.ErrNotFound, "%s lacks the object %s, so it holds no backups", r.url, headerName)
}

// ReadHeader fails unless the URL holds a repository that this release can read.
func (r *Repository) ReadHeader(ctx context.Context) (*wire.RepositoryHeader, error) {
	header := &wire.RepositoryHeader{}
	switch err := r.readPlainMessage(ctx, headerName, header); {
	case errors.Is(err, errMissing):
		return nil, r.makeAbsenceError()
	case err != nil:
		return nil, err
	case header.FormatVersion != formatVersion:
		return nil, NewError(client.ErrConditionFailed,
			"%s has format %d; this release reads format %d", r.url, header.FormatVersion, formatVersion)
	}
	return header, nil
}

// ReadID is ReadHeader that also checks the key. If mayCreate is true, it creates a missing header.
func (r *Repository) ReadID(ctx context.Context, mayCreate bool) (uint64, error) {
	header, err := r.ReadHeader(ctx)
	if mayCreate && errors.Is(err, client.ErrNotFound) {
		header = &wire.RepositoryHeader{FormatVersion: formatVersion, Id: rand.Uint64(), KeyCheck: r.computeKeyCheck()}
		if err = r.writePlainMessage(ctx, headerName, header, true); errors.Is(err, errExists) {
			header, err = r.ReadHeader(ctx)
		}
	}
	switch {
	case err != nil:
		return 0, err
	case len(header.KeyCheck) == 0 && len(r.key) != 0:
		return 0, NewError(client.ErrConditionFailed, "a key was given, but %s is not encrypted", r.url)
	case len(header.KeyCheck) != 0 && len(r.key) == 0:
		return 0, NewError(client.ErrConditionFailed, "%s is encrypted, and no key was given", r.url)
	case subtle.ConstantTimeCompare(header.KeyCheck, r.computeKeyCheck()) != 1:
		return 0, NewError(client.ErrConditionFailed, "%s is encrypted with another key", r.url)
	}
	return header.Id, nil
}

var (
	errMissing    = errors.New("missing")
	errUnreadable = errors.New("unreadable")
	errExists     = errors.New("the object exists")
)

// ObjectError names a missing, damaged or unreadable object. It counts as client.ErrDataLoss, except that an unreadable
// one counts as client.ErrUnavailable, so that a restore retries it.
type ObjectError struct {
	name  string
	cause error
}

func (e *ObjectError) Error() string { return fmt.Sprintf("object %s is %v", e.name, e.cause) }

// Unwrap returns the cause and a *client.Error.
func (e *ObjectError) Unwrap() []error {
	code := client.ErrDataLoss
	if errors.Is(e.cause, errUnreadable) {
		code = client.ErrUnavailable
	}
	return []error{e.cause, &client.Error{Code: code, Message: e.Error()}}
}

// IsObjectError reports whether err wraps an *ObjectError.
func IsObjectError(err error) bool { return errors.As(err, new(*ObjectError)) }

// IsUnreadable reports whether err wraps an *ObjectError for an object that the store does not return.
func IsUnreadable(err error) bool { return errors.Is(err, errUnreadable) }

func newDamageError(name string, cause error) error {
	return &ObjectError{name, fmt.Errorf("damaged: %w", cause)}
}
