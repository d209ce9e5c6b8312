package clock_test

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
)

// Clocks that are ahead at the start represent the outage.
func TestHandlersAndNewTimersUsePresentTimeAfterColdStart(t *testing.T) {
	f := startFixture(t, harness.Options{})
	overdueCents, datedCents := f.makeCents(), f.makeCents()
	f.CallAccount("overdue", "", account.Command{Cents: overdueCents, TimerDelay: distantDelay})
	f.Kill(f.ListServers()...)
	f.StartWithClockOffset(longStep, f.ListServers()...)
	if offset := f.measureTimeOffset(); (offset - longStep).Abs() > stepTolerance {
		t.Fatalf("the first handler sees the true time plus %v, expected %v", offset, longStep)
	}
	date := time.Now().Add(longStep + time.Second)
	f.CallAccount("dated", "", account.Command{Cents: datedCents, TimerDate: date})
	f.WaitForKey(datedCents)
	if earliness := time.Until(date) - longStep; earliness > 0 {
		t.Fatalf("the timer fired %v before its date", earliness)
	}
	f.runNearTimer()
	testutil.RequireValue(t, "the overdue cents before the acceptance", f.CallAccount("overdue", "", account.Command{}).BilledCents, 0)

	f.RunConfirmed("cluster", "accept-time")
	f.WaitForKey(overdueCents)
}

// Running clocks that step forward represent a suspend.
func TestDateDoesNotMoveWithAcceptedStep(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.setClocks(longStep, f.ListServers()...)
	f.waitForPendingStep(longStep)
	time.Sleep(2 * time.Second) // The next heartbeat tells the primary about the step.
	cents := f.makeCents()
	f.CallAccount("dated", "", account.Command{Cents: cents, TimerDate: time.Now().Add(longStep + time.Second)})
	f.RunConfirmed("cluster", "accept-time")
	f.WaitForKey(cents)
}
