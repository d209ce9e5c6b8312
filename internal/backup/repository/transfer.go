package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/aws/smithy-go"
	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// The AWS SDK repeats no request once the body of its response has begun.
const maxReadAttemptCount, readRetryDelay = 3, 500 * time.Millisecond

// writeBytes returns once the object is durable. With mustBeNew, it fails with errExists if the object exists.
func (r *Repository) writeBytes(ctx context.Context, name string, data []byte, mustBeNew bool) error {
	const maxAttemptCount, retryDelay = 5, 200 * time.Millisecond
	for attemptCount := 1; ; attemptCount++ {
		_, err := runWithTimeout(ctx, r, int64(len(data)), func(ctx context.Context) (struct{}, error) {
			return struct{}{}, r.uploadBytes(ctx, name, data, mustBeNew)
		})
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
		err = medium.SyncDirectory(filepath.Join(r.directory, path))
	}
	if err == nil && r.directory != "" && name == headerName {
		err = medium.SyncDirectory(filepath.Dir(r.directory))
	}
	if err != nil {
		return fmt.Errorf("write object %s to %s: %w", name, r.url, err)
	}
	return nil
}

// readWithRetries repeats read unless its object is missing, or an abandoned call may still use its byteCount bytes.
func readWithRetries[Result any](
	ctx context.Context, r *Repository, byteCount int64, read func(context.Context) (Result, error),
) (_ Result, isExhausted bool, _ error) {
	for attemptCount := 1; ; attemptCount++ {
		result, err := runWithTimeout(ctx, r, byteCount, read)
		isFinal := err == nil || IsObjectError(err) || errors.Is(err, errBlocked)
		if isFinal || attemptCount == maxReadAttemptCount || !wait.Sleep(ctx, readRetryDelay) {
			return result, !isFinal && ctx.Err() == nil, err
		}
	}
}

// readBytes reads at most maxBytes+1 bytes, into the memory of buffer if they fit. An object is unreadable if
// maxReadAttemptCount reads fail with any error, while the header can be read.
func (r *Repository) readBytes(ctx context.Context, name string, buffer []byte, maxBytes int64) ([]byte, error) {
	byteCount := max(maxBytes, int64(cap(buffer)))
	content, isExhausted, err := readWithRetries(ctx, r, byteCount, func(ctx context.Context) ([]byte, error) {
		return r.downloadBytes(ctx, name, buffer, maxBytes)
	})
	if isExhausted && name != headerName {
		// Further attempts would take the end of an outage for a fault of the object.
		_, headerErr := runWithTimeout(ctx, r, 0, func(ctx context.Context) ([]byte, error) {
			return r.downloadBytes(ctx, headerName, nil, maxPlainBytes)
		})
		if headerErr == nil {
			err = &ObjectError{name, fmt.Errorf("%w: %w", errUnreadable, err)}
		}
	}
	return content, err
}

func (r *Repository) downloadBytes(ctx context.Context, name string, buffer []byte, maxBytes int64) ([]byte, error) {
	reader, err := r.bucket.NewReader(ctx, name, nil)
	if gcerrors.Code(err) == gcerrors.NotFound && (name == headerName || !hasS3Code(err, "NoSuchBucket")) {
		return nil, &ObjectError{name, errMissing}
	}
	if err == nil {
		defer reader.Close()
		// The size is 0 if the response has no Content-Length.
		content := bytes.NewBuffer(slices.Grow(buffer[:0], int(min(max(reader.Size(), 0), maxBytes))+bytes.MinRead))
		if _, err = content.ReadFrom(io.LimitReader(reader, maxBytes+1)); err == nil {
			return content.Bytes(), nil
		}
	}
	return nil, fmt.Errorf("read object %s from %s: %w", name, r.url, err)
}

func (r *Repository) deleteObject(ctx context.Context, name string) error {
	_, err := runWithTimeout(ctx, r, 0, func(ctx context.Context) (struct{}, error) { return struct{}{}, r.bucket.Delete(ctx, name) })
	if err != nil && gcerrors.Code(err) != gcerrors.NotFound {
		return fmt.Errorf("delete object %s from %s: %w", name, r.url, err)
	}
	return nil
}
