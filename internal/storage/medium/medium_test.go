package medium

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyRepeatedMediumErrorIsUnreadable(t *testing.T) {
	for _, test := range []struct {
		errno                  syscall.Errno
		duration, expectedTime time.Duration
		expected               error
	}{
		{syscall.EIO, time.Millisecond, time.Millisecond, nil},
		{syscall.EIO, DefaultRetryTime, DefaultRetryTime, nil},
		{syscall.EIO, time.Hour, DefaultRetryTime, ErrUnreadable},
		{syscall.EMFILE, time.Hour, 0, syscall.EMFILE},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := RetryRead(DefaultRetryTime, func() error {
				if time.Since(start) < test.duration {
					return test.errno
				}
				return nil
			})
			isMisclassified := errors.Is(err, ErrUnreadable) != errors.Is(test.expected, ErrUnreadable)
			if !errors.Is(err, test.expected) || isMisclassified || time.Since(start) != test.expectedTime {
				t.Errorf("%q for %v: error %v after %v, expected %v after %v",
					test.errno, test.duration, err, time.Since(start), test.expected, test.expectedTime)
			}
		})
	}
}
