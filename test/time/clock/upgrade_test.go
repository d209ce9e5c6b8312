package clock_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
)

func (f *fixture) installBinary(binary string, processes []*harness.Process) {
	f.t.Helper()
	for _, process := range processes {
		f.Kill(process)
		process.InstallBinary(binary)
		f.StartProcesses(process)
		f.WaitUntilHealthy()
	}
}

// acceptStep steps the clocks of all nodes to the true time plus offset.
func (f *fixture) acceptStep(offset, previousOffset time.Duration) {
	f.t.Helper()
	f.setClocks(offset, f.ListNodes()...)
	f.waitForPendingStep(offset - previousOffset)
	f.RunConfirmed("cluster", "accept-time")
	// A primary of the previous release compares its timers with the time only every 30 s, but a new one at once.
	target := harness.Exclude(f.ListNodes(), f.FindPrimary(0))[0]
	f.WaitUntil(account.Timeout, "the primary has moved", func() error {
		_, err := f.RunCommand(f.t.Context(), "partition", "move-primary", "0", target.Name)
		return err
	})
	f.waitForTimeOffset(offset, stepTolerance)
}

// Each combination of releases follows steps in both directions and a crash of all servers, with the delays and the times
// to live of all earlier combinations.
func TestUpgradeAndRollbackKeepDelaysAndTimesToLive(t *testing.T) {
	released, current := harness.GetReleasedBinary(t), harness.GetBinary()
	f := startFixture(t, harness.Options{Configure: func(spec *devcluster.Spec) { spec.Binary = released }})
	var checks []func()
	var sortKeys []string
	addWork := func() {
		name := fmt.Sprintf("work-%02d", len(checks))
		checks, sortKeys = append(checks, f.addDayLongWork(name)), append(sortKeys, name)
		f.putExpiring(name, distantDelay)
	}
	requireIntact := func() {
		for _, check := range checks {
			check()
		}
		f.requireSortKeys(sortKeys...)
	}
	for _, stage := range []struct {
		binary    string
		processes []*harness.Process
	}{{released, nil}, {current, f.ListManagers()}, {current, f.ListNodes()}, {released, f.ListManagers()}, {released, f.ListNodes()}} {
		f.installBinary(stage.binary, stage.processes)
		addWork()
		previousOffset := time.Duration(0)
		for _, offset := range []time.Duration{longStep, -longStep, 0} {
			f.acceptStep(offset, previousOffset)
			previousOffset = offset
			addWork()
			checks[0]()
			checks[len(checks)-2]()
		}
		f.Kill(f.ListServers()...)
		f.StartProcesses(f.ListServers()...)
		requireIntact()
	}
	for _, name := range sortKeys {
		f.WaitForAccount(name+"-timer", "has a timer with its original delay", func(description *keelsonv1.DescribeResponse) bool {
			return (time.Until(description.Timers[0].Time.AsTime()) - distantDelay).Abs() < stepTolerance
		})
	}
}

func TestOutageCountsForWorkOfPreviousRelease(t *testing.T) {
	released := harness.GetReleasedBinary(t)
	f := startFixture(t, harness.Options{Configure: func(spec *devcluster.Spec) { spec.Binary = released }})
	const outage = distantDelay + time.Hour
	delayCents, dateCents := f.makeCents(), f.makeCents()
	f.CallAccount("delay", "", account.Command{Cents: delayCents, TimerDelay: distantDelay})
	f.CallAccount("date", "", account.Command{Cents: dateCents, TimerDate: time.Now().Add(distantDelay)})
	f.putExpiring("expired", distantDelay)
	f.putExpiring("live", longStep)

	// The previous release holds this outage as a pending step, and stores timers and expiry ages for that gap.
	f.Reboot(f.ListServers()...)
	f.StartWithClockOffset(outage, f.ListServers()...)
	f.waitForPendingStep(outage)
	requireIntact := f.addDayLongWork("gap")
	f.putExpiring("with-age", time.Hour)

	f.Kill(f.ListServers()...)
	for _, server := range f.ListServers() {
		server.InstallBinary(harness.GetBinary())
	}
	f.StartWithClockOffset(outage, f.ListServers()...)
	f.WaitForKey(delayCents)
	f.WaitForKey(dateCents)
	f.requireSortKeys("live", "with-age")
	requireIntact()
}

// An upgrade restarts the managers before the nodes, and so does its rollback.
func TestRebootWithBothReleasesCountsOutageAtOnce(t *testing.T) {
	for _, oldRole := range []devcluster.Role{devcluster.RoleNode, devcluster.RoleManager} {
		t.Run(fmt.Sprint("old ", oldRole), func(t *testing.T) {
			released := harness.GetReleasedBinary(t)
			f := startFixture(t, harness.Options{Configure: func(spec *devcluster.Spec) { spec.Binary = released }})
			upgraded := f.ListManagers()
			if oldRole == devcluster.RoleManager {
				upgraded = f.ListNodes()
			}
			f.installBinary(harness.GetBinary(), upgraded)
			const outage = time.Hour
			cents := f.makeCents()
			f.CallAccount("overdue", "", account.Command{Cents: cents, TimerDelay: outage / 2})
			f.putExpiring("expired", outage/2)
			f.putExpiring("live", distantDelay)
			requireIntact := f.addDayLongWork("before")
			f.Reboot(f.ListServers()...)
			f.StartWithClockOffset(outage, f.ListManagers()...)
			f.StartWithClockOffset(outage, f.ListNodes()...)
			f.WaitForKey(cents)
			f.requireSortKeys("live")
			f.waitForTimeOffset(outage, time.Second)
			requireIntact()
		})
	}
}
