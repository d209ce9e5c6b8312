package clock_test

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
)

// Without a reboot, the running clocks survive, and the shifted wall clocks are a step.
func TestColdStartWithClocksAheadFiresNoTimer(t *testing.T) {
	for name, losesManager := range map[string]bool{"restart": false, "manager rebuild": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, harness.Options{})
			requireIntact := f.addDayLongWork("before")
			f.Kill(f.ListServers()...)
			if losesManager {
				f.WipeData(f.ListManagers()[0])
			}
			f.StartWithClockOffset(longStep, f.ListServers()...)
			if losesManager {
				f.RunConfirmed("manager", "rebuild")
			}
			f.WaitUntilHealthy()
			requireIntact()
			f.waitForPendingStep(longStep)
			requireIntact()

			f.setClocks(0, f.ListServers()...)
			f.waitForPendingStep(0)
			requireIntact()
			f.waitForTimeOffset(0, stepTolerance)
		})
	}
}

func TestManagerRebuildWithClocksAheadFiresNoTimer(t *testing.T) {
	f := startFixture(t, harness.Options{})
	requireIntact := f.addDayLongWork("before")
	manager := f.ListManagers()[0]
	f.Kill(manager)
	f.WipeData(manager)
	f.setClocks(longStep, f.ListNodes()...)
	f.StartWithClockOffset(longStep, manager)
	f.RunConfirmed("manager", "rebuild")
	f.WaitUntilHealthy()
	requireIntact()
	f.waitForPendingStep(longStep)
	requireIntact()
}

// The cluster was down for 25 hours, which the test represents by clocks that are ahead. One node's clock has missed
// that time, and another node is still down. The time waits for that node, and then for the operator.
func TestLongOutageShortensNothingThatStartsAfterIt(t *testing.T) {
	f := startFixture(t, harness.Options{})
	overdueCents := f.makeCents()
	f.CallAccount("overdue", "", account.Command{Cents: overdueCents, TimerDelay: distantDelay})
	nodes := f.ListNodes()
	f.Reboot(f.ListServers()...)
	f.StartWithClockOffset(longStep, f.ListManagers()[0], nodes[0])
	f.StartProcesses(nodes[1])
	f.waitForWarning(`Nodes that do not report: 1, including ["` + nodes[2].Name)
	f.StartWithClockOffset(longStep, nodes[2])
	f.waitForWarning("ahead of the last stored time")
	f.RunConfirmed("cluster", "accept-time")
	requireIntact := f.addDayLongWork("after")
	f.WaitForKey(overdueCents)
	f.waitForTimeOffset(longStep, stepTolerance)
	requireIntact()
	f.Restart(f.FindPrimary(0))
	requireIntact()
}

func TestShortRestartLosesNoTime(t *testing.T) {
	f := startFixture(t, harness.Options{})
	const downtime = 3 * time.Second
	cents := f.makeCents()
	f.CallAccount("account", "", account.Command{Cents: cents, TimerDelay: downtime})
	f.Kill(f.ListServers()...)
	time.Sleep(downtime)
	f.StartProcesses(f.ListServers()...)
	f.WaitForKey(cents)
	f.waitForTimeOffset(0, downtime/3)
}
