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

func TestKernelFlagAloneIsNoNTPAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		state       int
		kernelState unix.Timex
		expected    bool
	}{
		"the boot":                     {unix.TIME_ERROR, unix.Timex{Status: unix.STA_UNSYNC, Esterror: 16_000_000}, false},
		"the start of NTPsec":          {unix.TIME_OK, unix.Timex{Status: unix.STA_PLL, Maxerror: 516, Esterror: 16, Freq: 412_000}, false},
		"an answer to NTPsec":          {unix.TIME_OK, unix.Timex{Status: unix.STA_PLL | unix.STA_NANO, Esterror: 16, Offset: -81_000}, true},
		"an answer without the PLL":    {unix.TIME_OK, unix.Timex{Esterror: 16}, true},
		"an answer without any errors": {unix.TIME_OK, unix.Timex{Status: unix.STA_PLL}, true},
	} {
		testutil.RequireValue(t, "the result after "+name, hasNTPAnswer(test.state, &test.kernelState), test.expected)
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
