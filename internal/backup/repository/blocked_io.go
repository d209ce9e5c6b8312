package repository

import (
	"context"
	"errors"
	"fmt"
	"sync"
)

// No context interrupts a system call on a hung mount. Such a call is abandoned, and keeps its thread and its memory.

const (
	// A directory gets no further call while its abandoned ones hold maxAbandonedBytes. Each counts as minCallBytes or more.
	maxAbandonedBytes, minCallBytes = 16 << 20, 64 << 10
)

var errBlocked = errors.New("a file system call has not returned")

// abandoned belongs to the process, like the threads, and outlives each Repository.
var abandoned = struct {
	mutex            sync.Mutex
	bytesByDirectory map[string]int64
}{bytesByDirectory: map[string]int64{}}

// addAbandonedBytes returns the new total of directory.
func addAbandonedBytes(directory string, byteCount int64) int64 {
	abandoned.mutex.Lock()
	defer abandoned.mutex.Unlock()
	total := abandoned.bytesByDirectory[directory] + byteCount
	if abandoned.bytesByDirectory[directory] = total; total == 0 {
		delete(abandoned.bytesByDirectory, directory)
	}
	return total
}

// runWithTimeout returns within transferTimeout. After an error, call may still be running and using its byteCount bytes.
func runWithTimeout[Result any](
	ctx context.Context, r *Repository, byteCount int64, call func(context.Context) (Result, error),
) (empty Result, _ error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	switch {
	case r.directory == "":
		return call(ctx)
	case ctx.Err() != nil:
		return empty, ctx.Err()
	case addAbandonedBytes(r.directory, 0) >= maxAbandonedBytes:
		return empty, fmt.Errorf("%w in %s; earlier calls are still blocked", errBlocked, r.directory)
	}
	var result Result
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = call(ctx)
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
		byteCount = max(byteCount, minCallBytes)
		addAbandonedBytes(r.directory, byteCount)
		go func() {
			<-done
			addAbandonedBytes(r.directory, -byteCount)
		}()
		return empty, fmt.Errorf("%w in %s: %w", errBlocked, r.directory, ctx.Err())
	}
}
