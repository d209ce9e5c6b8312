package medium

import (
	"errors"
	"os"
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

// The disk fails every read during one interval of calls, which are those of the file and of the probe.
func TestFailureOfWholeDiskMakesNoFileUnreadable(t *testing.T) {
	for _, hasBadSector := range []bool{false, true} {
		for failingCallCount := range minAttemptCount + 5 {
			callCount := 0
			probe := func() error {
				if callCount++; callCount <= failingCallCount {
					return syscall.EIO
				}
				return nil
			}
			err := retryWithProbe(0, func() error {
				if err := probe(); err != nil || hasBadSector {
					return syscall.EIO
				}
				return nil
			}, probe)
			if expected := hasBadSector && failingCallCount <= minAttemptCount; errors.Is(err, ErrUnreadable) != expected {
				t.Errorf("bad sector %v, %d failing calls: the error is %v, expected unreadable %v", hasBadSector, failingCallCount, err, expected)
			}
		}
	}
}

func TestProbeSucceedsAndLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	err := probeDisk(directory)
	if entries, _ := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("the probe returned %v and left the files %v", err, entries)
	}
}
