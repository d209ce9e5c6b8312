// Package repository reads and writes the objects of backups, in a directory or an S3-compatible store. It checksums,
// compresses and encrypts them, and knows their names. docs/internals/backup.md describes the layout.
//
// An error that no repetition can remove is a *client.Error.
package repository

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/aws/smithy-go"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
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
	key       []byte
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
		r.bucket, err = fileblob.OpenBucket(r.directory, &fileblob.Options{
			CreateDir: mayCreate, DirFileMode: 0o700, NoTempDir: true, Metadata: fileblob.MetadataDontWrite,
		})
	} else {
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
		if err = r.createPlainMessage(ctx, headerName, header); errors.Is(err, errExists) {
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
	errMissing = errors.New("missing")
	errExists  = errors.New("the object exists")
)

// ObjectError names a missing or damaged object. It counts as client.ErrDataLoss.
type ObjectError struct {
	name  string
	cause error
}

func (e *ObjectError) Error() string { return fmt.Sprintf("object %s is %v", e.name, e.cause) }

// Unwrap returns the cause and a *client.Error.
func (e *ObjectError) Unwrap() []error {
	return []error{e.cause, &client.Error{Code: client.ErrDataLoss, Message: e.Error()}}
}

func newDamageError(name string, cause error) error {
	return &ObjectError{name, fmt.Errorf("damaged: %w", cause)}
}

// writeBytes returns once the object is durable. With mustBeNew, it fails with errExists if the object exists.
func (r *Repository) writeBytes(ctx context.Context, name string, data []byte, mustBeNew bool) error {
	const maxAttemptCount, retryDelay = 5, 200 * time.Millisecond
	for attemptCount := 1; ; attemptCount++ {
		err := r.uploadBytes(ctx, name, data, mustBeNew)
		if !hasS3Code(err, conflictCode) || attemptCount == maxAttemptCount || !wait.Sleep(ctx, retryDelay) {
			return err
		}
	}
}

func hasS3Code(err error, code string) bool {
	failure, found := errors.AsType[smithy.APIError](err)
	return found && failure.ErrorCode() == code
}

func (r *Repository) uploadBytes(ctx context.Context, name string, data []byte, mustBeNew bool) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	content := bytes.NewReader(data)
	options := &blob.WriterOptions{ContentType: "application/octet-stream", IfNotExist: mustBeNew && r.directory == ""}
	// fileblob syncs nothing, and its IfNotExist is atomic only within one process. Its rename leaves a link as it is.
	options.BeforeWrite = func(convert func(any) bool) error {
		var file *os.File
		if !convert(&file) {
			return nil
		}
		_, err := content.WriteTo(file)
		if err = errors.Join(err, file.Sync()); err != nil || !mustBeNew {
			return err
		}
		return os.Link(file.Name(), filepath.Join(r.directory, name))
	}
	err := r.bucket.Upload(ctx, name, content, options)
	isRefused := gcerrors.Code(err) == gcerrors.FailedPrecondition && !hasS3Code(err, conflictCode)
	if mustBeNew && (isRefused || errors.Is(err, os.ErrExist)) {
		return errExists
	}
	for path := name; err == nil && r.directory != "" && path != "."; {
		path = filepath.Dir(path)
		err = syncDirectory(filepath.Join(r.directory, path))
	}
	if err == nil && r.directory != "" && name == headerName {
		err = syncDirectory(filepath.Dir(r.directory))
	}
	if err != nil {
		return fmt.Errorf("write object %s to %s: %w", name, r.url, err)
	}
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// readBytes reads at most maxBytes+1 bytes, into the memory of buffer if they fit.
func (r *Repository) readBytes(ctx context.Context, name string, buffer []byte, maxBytes int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	reader, err := r.bucket.NewReader(ctx, name, nil)
	if gcerrors.Code(err) == gcerrors.NotFound && (name == headerName || !hasS3Code(err, "NoSuchBucket")) {
		return nil, &ObjectError{name, errMissing}
	}
	if err == nil {
		defer reader.Close()
		// The size is 0 if the response has no Content-Length.
		content := bytes.NewBuffer(slices.Grow(buffer[:0], int(min(max(reader.Size(), 0), maxBytes))+bytes.MinRead))
		_, err = content.ReadFrom(io.LimitReader(reader, maxBytes+1))
		buffer = content.Bytes()
	}
	if err != nil {
		return nil, fmt.Errorf("read object %s from %s: %w", name, r.url, err)
	}
	return buffer, nil
}

// listNames returns the names below end of the objects in directory, in order and without the directory.
func (r *Repository) listNames(ctx context.Context, directory, end string) (names []string, _ error) {
	if r.directory != "" {
		return listFiles(filepath.Join(r.directory, directory), end)
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	for iterator := r.bucket.List(&blob.ListOptions{Prefix: directory}); ; {
		object, err := iterator.Next(ctx)
		if err != nil && err != io.EOF { //nolint:errorlint // A broken connection wraps io.EOF.
			return nil, fmt.Errorf("list %s in %s: %w", directory, r.url, err)
		}
		if err != nil {
			slices.Sort(names) // S3 lists a directory bucket in any order.
			return slices.Compact(names), nil
		}
		if object.Key < directory+end {
			names = append(names, strings.TrimPrefix(object.Key, directory))
		}
	}
}

// listFiles replaces the listing of fileblob, which takes an unreadable directory for an empty one, and fails if a file is
// renamed meanwhile.
func listFiles(path, end string) (names []string, _ error) {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Name() < end {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

func (r *Repository) deleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if err := r.bucket.Delete(ctx, name); err != nil && gcerrors.Code(err) != gcerrors.NotFound {
		return fmt.Errorf("delete object %s from %s: %w", name, r.url, err)
	}
	return nil
}
