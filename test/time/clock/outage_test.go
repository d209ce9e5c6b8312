package clock_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

func (f *fixture) putExpiring(sortKey string, ttl time.Duration) {
	f.t.Helper()
	f.WaitUntil(account.Timeout, "a put succeeds", func() error {
		_, err := f.Client.Write(f.t.Context(), client.Write{
			PartitionKey: "expiring", Mutations: []client.Mutation{client.PutWithTTL(sortKey, nil, ttl)},
		})
		return err
	})
}

// requireSortKeys requires the result of the first scan of the items of putExpiring that succeeds.
func (f *fixture) requireSortKeys(expected ...string) {
	f.t.Helper()
	var actual []string
	f.WaitUntil(account.Timeout, "a scan succeeds", func() error {
		page, err := f.Client.Scan(f.t.Context(), "expiring", client.ScanOptions{})
		for _, item := range page.Items {
			actual = append(actual, item.SortKey)
		}
		return err
	})
	testutil.RequireValue(f.t, "the sort keys", fmt.Sprint(actual), fmt.Sprint(expected))
}

func (f *fixture) waitForWarning(text string) {
	f.t.Helper()
	f.WaitForStatus(account.Timeout, "a warning has "+text, func(status *keelsonv1.GetStatusResponse) bool {
		return strings.Contains(strings.Join(status.Warnings, " "), text)
	})
}

func TestTimersAndExpiryAreExactAfterPowerLoss(t *testing.T) {
	f := startFixture(t, harness.Options{DiskFaults: true})
	const outage, laterDelay, tolerance = 5 * time.Second, 20 * time.Second, 3 * time.Second
	overdueCents, laterCents := f.makeCents(), f.makeCents()
	f.putExpiring("live", time.Hour)
	startTime := time.Now()
	f.CallAccount("later", "", account.Command{Cents: laterCents, TimerDelay: laterDelay})
	latestDueTime := time.Now().Add(laterDelay)
	f.putExpiring("expired", outage)
	f.CallAccount("overdue", "", account.Command{Cents: overdueCents, TimerDelay: outage})
	f.CutPower(faultfs.LossZero, f.ListServers()...)
	time.Sleep(outage)
	restartTime := time.Now()
	f.StartProcesses(f.ListServers()...)
	f.requireSortKeys("live")
	f.WaitForKey(overdueCents)
	recoveryTime := time.Now()
	t.Logf("the scan and the overdue timer have taken %v from the start of the processes", recoveryTime.Sub(restartTime))
	f.waitForTimeOffset(0, 200*time.Millisecond)
	f.WaitForKey(laterCents)
	if time.Since(startTime) < laterDelay || min(time.Since(latestDueTime), time.Since(recoveryTime)) > tolerance {
		t.Fatalf("a delay of %v has ended after %v", laterDelay, time.Since(startTime))
	}
	status := f.GetStatus()
	testutil.RequireValue(t, "the steps", status.PendingClockStepSeconds+status.UnsettledClockStepSeconds, 0)
}

// Clocks that are ahead at a reboot represent the outage, and cannot be told from one.
func TestOutageWithinLimitCountsAtOnce(t *testing.T) {
	f := startFixture(t, harness.Options{})
	const outage = 20 * time.Hour
	cents := f.makeCents()
	f.CallAccount("overdue", "", account.Command{Cents: cents, TimerDelay: distantDelay})
	f.putExpiring("expired", distantDelay)
	f.putExpiring("live", longStep)
	f.Reboot(f.ListServers()...)
	f.StartWithClockOffset(outage, f.ListServers()...)
	if offset := f.measureTimeOffset(); (offset - outage).Abs() > stepTolerance {
		t.Fatalf("the first handler sees the true time plus %v, expected %v", offset, outage)
	}
	f.requireSortKeys("live")
	f.WaitForKey(cents)
	f.addDayLongWork("after")()
}

func TestCorrectionAfterCountedOutageLosesNoItem(t *testing.T) {
	f := startFixture(t, harness.Options{})
	const clockError = 20 * time.Hour
	f.putExpiring("live", distantDelay)
	f.Reboot(f.ListServers()...)
	f.StartWithClockOffset(clockError, f.ListServers()...)
	f.requireSortKeys()
	f.setClocks(0, f.ListServers()...)
	f.waitForPendingStep(-clockError)
	f.RunConfirmed("cluster", "accept-time")
	f.requireSortKeys("live")
}

// requireIntactAfterWrongReboot corrects the clocks once the status has warning. The wait then ends by
// itself unless needsAcceptance is true.
func (f *fixture) requireIntactAfterWrongReboot(uptime, clockError time.Duration, warning string, needsAcceptance bool) {
	requireIntact := f.addDayLongWork("before")
	f.putExpiring("live", distantDelay)
	f.RebootWithUptime(uptime, f.ListServers()...)
	f.StartWithClockOffset(clockError, f.ListServers()...)
	f.waitForWarning(warning)
	f.WaitUntil(account.Timeout, "a put without a time to live succeeds", func() error {
		_, err := f.Client.Put(f.t.Context(), "permanent", "", nil)
		return err
	})
	f.setClocks(0, f.ListServers()...)
	if needsAcceptance {
		f.WaitForStatus(account.Timeout, "the clocks are corrected", func(status *keelsonv1.GetStatusResponse) bool {
			return !strings.Contains(strings.Join(status.Warnings, " "), "h0m")
		})
		f.RunConfirmed("cluster", "accept-time")
	}
	f.requireSortKeys("live")
	requireIntact()
	f.waitForTimeOffset(0, time.Second)
}

func TestClocksBeyondOutageLimitDeleteNothing(t *testing.T) {
	for limit, clockError := range map[string]time.Duration{"24h": longStep, "0": 20 * time.Hour} {
		t.Run(limit, func(t *testing.T) {
			f := startFixture(t, harness.Options{ManagerFlags: []string{"--max-outage", limit}})
			f.requireIntactAfterWrongReboot(time.Hour, clockError, "ahead of the last stored time", limit == "0")
		})
	}
}

func TestUnsynchronizedClocksAtRebootDeleteNothing(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.requireIntactAfterWrongReboot(2*time.Second, 20*time.Hour, `not synchronized since their boot: 3, including ["node-0"`, true)
}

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
