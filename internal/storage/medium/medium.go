// Package medium describes the state of a disk: its free space, and whether an error is damage, a lack of space or transient.
package medium

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

const (
	// DefaultRetryTime is the time for which a read must fail before its data counts as damaged.
	DefaultRetryTime = 3 * time.Second
	minAttemptCount  = 3
	minRetryDelay    = time.Millisecond
	maxRetryDelay    = 250 * time.Millisecond
)

// ErrUnreadable means that a read has failed repeatedly with an error of the medium.
var ErrUnreadable = errors.New("the data is unreadable")

// RetryRead repeats read while it fails with an error of the medium, for retryTime and at least three times, and then
// returns that error wrapped in ErrUnreadable. It returns any other result at once.
func RetryRead(retryTime time.Duration, read func() error) error {
	err := read()
	if !IsMediumError(err) {
		return err
	}
	deadline, delay := time.Now().Add(retryTime), minRetryDelay
	for attemptCount := 1; attemptCount < minAttemptCount || time.Now().Before(deadline); attemptCount++ {
		time.Sleep(min(delay, time.Until(deadline)))
		delay = min(2*delay, maxRetryDelay)
		if err = read(); !IsMediumError(err) {
			return err
		}
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}

// IsMediumError reports whether err means that the disk cannot return a part of a file. Linux file systems report a
// failed checksum of their own as EIO, EBADMSG or EUCLEAN, and the block layer a medium error as ENODATA.
func IsMediumError(err error) bool {
	const structureNeedsCleaning = syscall.Errno(117)
	return err != nil && (errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) ||
		errors.Is(err, syscall.ENODATA) || errors.Is(err, structureNeedsCleaning))
}
