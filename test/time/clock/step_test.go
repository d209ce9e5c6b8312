package clock_test

import (
	"bytes"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
)

func TestStepOfMostClocksExpiresNothing(t *testing.T) {
	f := startFixture(t, harness.Options{})
	requireIntact := f.addDayLongWork("before")
	stepped := f.ListVoters(0)[:2]
	f.setClocks(longStep, stepped...)
	requireIntact()
	f.waitForPendingStep(longStep)
	requireIntactDuringStep := f.addDayLongWork("during")

	// A primary with a wrong clock is promoted during the step.
	f.Restart(f.FindPrimary(0))
	requireIntact()
	f.WaitUntilHealthy()
	f.setClocks(0, stepped...)
	f.waitForPendingStep(0)
	requireIntact()
	requireIntactDuringStep()
	f.waitForTimeOffset(0, stepTolerance)
}

// runBacklog stores a message, an undelivered effect and two timers, and changes the time while they wait. All must then
// finish, except for the distant timer, which must keep its delay.
func (f *fixture) runBacklog(changeTime func()) {
	f.t.Helper()
	effectCents, messageCents, delayedCents := f.makeCents(), f.makeCents(), f.makeCents()
	f.CallAccount("distant", "", account.Command{Cents: f.makeCents(), TimerDelay: distantDelay})
	f.IsSinkDown.Store(true)
	f.CallAccount("effect", "", account.Command{Cents: effectCents})
	f.WaitForKey(effectCents)
	f.StopWorker()
	f.SendCommand("message", 0, account.Command{Cents: messageCents})
	f.SendCommand("delayed", time.Second, account.Command{Cents: delayedCents})
	changeTime()
	f.IsSinkDown.Store(false)
	f.StartWorker()
	testutil.RequireValue(f.t, "the cents that a call sees after a message", f.CallAccount("message", "", account.Command{}).BilledCents, messageCents)
	f.WaitForKey(messageCents)
	f.runNearTimer()
	f.WaitForKey(delayedCents)
	f.WaitForAccount("distant", "has a timer with its original delay", func(description *keelsonv1.DescribeResponse) bool {
		return description.TimerCount == 1 && (time.Until(description.Timers[0].Time.AsTime())-distantDelay).Abs() < stepTolerance
	})
	f.WaitForAccount("effect", "has delivered its effect", func(description *keelsonv1.DescribeResponse) bool {
		return description.UndeliveredEffectCount == 0
	})
}

func TestLastingStepIsAcceptedInBothDirections(t *testing.T) {
	f := startFixture(t, harness.Options{ManagerFlags: []string{"--clock-step-delay", "2s"}})
	charge := account.Command{Cents: f.makeCents()}
	first := f.CallAccount("account", "order", charge)
	f.setClocks(year, f.ListNodes()...)
	f.waitForTimeOffset(year, stepTolerance)
	f.runNearTimer()
	f.runBacklog(func() {
		f.setClocks(0, f.ListNodes()...)
		f.WaitForStatus(account.Timeout, "the cluster's time is right", func(status *keelsonv1.GetStatusResponse) bool {
			return time.Until(time.UnixMicro(status.ClusterTime)).Abs() < stepTolerance
		})
		f.Restart(f.FindPrimary(0))
	})
	f.waitForTimeOffset(0, stepTolerance)
	f.runNearTimer()
	testutil.RequireValue(t, "the result of a repeated request ID", f.CallAccount("account", "order", charge), first)
}

func TestPausedProcessesAreNoStep(t *testing.T) {
	// With this delay, the manager accepts any step that it sees twice.
	f := startFixture(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 3, NodeCount: 3, PartitionCount: 1}, ManagerFlags: []string{"--clock-step-delay", "1ms"},
	})
	const stepMessage, pauseDuration = "the cluster's time has stepped", 2500 * time.Millisecond
	for _, paused := range [][]*harness.Process{f.ListManagers(), f.ListNodes(), {f.FindManagerLeader()}, f.ListServers()} {
		f.Pause(paused...)
		time.Sleep(pauseDuration)
		f.Resume(paused...)
		f.WaitUntilHealthy()
		f.runNearTimer()
	}
	f.waitForTimeOffset(0, time.Second)
	for _, manager := range f.ListManagers() {
		testutil.RequireValue(t, "the steps in the log of "+manager.Name, bytes.Count(manager.ReadLog(), []byte(stepMessage)), 0)
	}
}

func TestClientsWithWrongClocksWriteOnce(t *testing.T) {
	f := startFixture(t, harness.Options{})
	for index, offset := range []time.Duration{year, -year} {
		command := exec.CommandContext(t.Context(), f.CopyBinaryWithClockOffset(harness.GetBinary(), offset),
			"incr", "counter", "", "--endpoints", strings.Join(f.ListEndpoints(), ","), "--timeout", account.Timeout.String())
		output, err := command.CombinedOutput()
		if err != nil || strings.TrimSpace(string(output)) != strconv.Itoa(index+1) {
			t.Fatalf("an increment with a clock offset of %v printed %q with error %v, expected %d", offset, output, err, index+1)
		}
	}
	f.addDayLongWork("after")()
}
