// Package clock_test checks that wrong wall clocks shorten no request ID's life, fire no timer early, and can be corrected.
package clock_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
)

const (
	// longStep exceeds both the retention of request IDs and distantDelay.
	longStep     = 25 * time.Hour
	year         = 365 * 24 * time.Hour
	distantDelay = 12 * time.Hour
	// stepTolerance tells a stepped time from an unstepped one, however slowly a test runs.
	stepTolerance = 20 * time.Minute
)

func TestMain(m *testing.M) { harness.MainWithRelease(m) }

type fixture struct {
	*account.Fixture
	t *testing.T
	// lastCents makes the amount of each charge unique.
	lastCents int64
}

func startFixture(t *testing.T, options harness.Options) *fixture {
	t.Parallel()
	return &fixture{Fixture: account.Start(t, options), t: t}
}

func (f *fixture) makeCents() int64 {
	f.lastCents++
	return f.lastCents
}

func (f *fixture) setClocks(offset time.Duration, processes ...*harness.Process) {
	f.t.Helper()
	for _, process := range processes {
		f.SetClockOffset(process, offset)
	}
}

// runNearTimer sets a timer and waits for its charge. Every timer that is due by then has come before it in the schedule.
func (f *fixture) runNearTimer() {
	f.t.Helper()
	cents := f.makeCents()
	f.CallAccount("near", "", account.Command{Cents: cents, TimerDelay: 200 * time.Millisecond})
	f.WaitForKey(cents)
}

// addDayLongWork makes a charge with a request ID, and sets a timer and a delayed message for distantDelay. The
// returned function requires that the request ID still finds its result, and that neither of the others has run.
func (f *fixture) addDayLongWork(accountID string) (requireIntact func()) {
	f.t.Helper()
	charge := account.Command{Cents: f.makeCents()}
	first := f.CallAccount(accountID, "order", charge)
	f.CallAccount(accountID+"-timer", "", account.Command{Cents: f.makeCents(), TimerDelay: distantDelay})
	f.SendCommand(accountID+"-message", distantDelay, account.Command{Cents: f.makeCents()})
	return func() {
		f.t.Helper()
		f.runNearTimer()
		// A write removes the request IDs that have expired.
		f.SendCommand("near", 0, account.Command{})
		if repeated := f.CallAccount(accountID, "order", charge); repeated != first {
			f.t.Errorf("a repeated request ID returned %+v, expected the first result %+v", repeated, first)
		}
		for _, suffix := range []string{"-timer", "-message"} {
			if f.CallAccount(accountID+suffix, "", account.Command{}).BilledCents != 0 {
				f.t.Errorf("the charge of %q ran before its delay of %v", accountID+suffix, distantDelay)
			}
		}
		if f.t.Failed() {
			f.t.FailNow()
		}
	}
}

// measureTimeOffset returns the time that a handler sees minus the true time.
func (f *fixture) measureTimeOffset() time.Duration {
	f.t.Helper()
	return time.Until(time.UnixMicro(f.CallAccount("probe", "", account.Command{}).UnixMicroseconds))
}

func (f *fixture) waitForTimeOffset(expected, tolerance time.Duration) {
	f.t.Helper()
	f.WaitUntil(account.Timeout, fmt.Sprintf("handlers see the true time plus %v", expected), func() error {
		if actual := f.measureTimeOffset(); (actual - expected).Abs() > tolerance {
			return fmt.Errorf("they see the true time plus %v", actual)
		}
		return nil
	})
}

func (f *fixture) waitForPendingStep(expected time.Duration) {
	f.t.Helper()
	status := f.WaitForStatus(account.Timeout, fmt.Sprintf("a step of %v is pending", expected), func(status *keelsonv1.GetStatusResponse) bool {
		return (time.Duration(status.PendingClockStepSeconds)*time.Second - expected).Abs() < stepTolerance
	})
	if expected != 0 {
		testutil.RequireValue(f.t, "the presence of a warning", len(status.Warnings) > 0, true)
	}
}
