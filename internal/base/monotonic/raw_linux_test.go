package monotonic

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// The two monotonic clocks differ by all slews since the boot.
func TestClockIsNotSlewed(t *testing.T) {
	var before, after unix.Timespec
	testutil.RequireNoError(t, unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &before))
	actual := int64(Clock{}.GetTime())
	testutil.RequireNoError(t, unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &after))
	if actual < before.Nano() || actual > after.Nano() {
		t.Fatalf("the reading is %d ns, expected CLOCK_MONOTONIC_RAW between %d and %d", actual, before.Nano(), after.Nano())
	}
}

func BenchmarkGetTime(b *testing.B) {
	for clock := NewClock(0); b.Loop(); {
		clock.GetTime()
	}
}

func BenchmarkReadSuspendedTime(b *testing.B) {
	for b.Loop() {
		ReadSuspendedTime()
	}
}
