package promises

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/test/harness"
)

// clockReportDelay exceeds the life of a sample of the wrong clocks.
const clockReportDelay = 6 * time.Second

var clockScenarios = []scenario{
	{"step of most clocks", func(f *fixture) { f.stepMostClocks(f.chooseClockOffset(), f.interruptRecovery) }},
	{"step of most clocks and manager rebuild", func(f *fixture) { f.stepMostClocks(f.chooseClockOffset(), f.eraseManager) }},
	{"step of most clocks and wipe", func(f *fixture) {
		f.stepMostClocks(f.chooseClockOffset(), func() { f.wipeNode(f.faults.ChooseProcess(f.ListNodes())) })
	}},
	// Without a reboot, an error that could be an outage changes nothing either.
	{"step of most clocks and restart", func(f *fixture) { f.stepMostClocks(time.Hour, func() { f.Restart(f.listServers()...) }) }},
	{"cold start with wrong clocks", func(f *fixture) { f.startWithWrongClocks(f.chooseClockOffset()) }},
	{"cold start with unsynchronized clocks", (*fixture).startWithUnsynchronizedClocks},
}

// fastClockOffset is an error that an outage within --max-outage explains.
const fastClockOffset = time.Hour

// fastRebootScenarios reboot most machines while their clocks are ahead by fastClockOffset, and count as synchronized.
var fastRebootScenarios = []scenario{
	{"cold start with fast clocks", func(f *fixture) { f.runWithFastClocks(func() { f.startWithWrongClocks(fastClockOffset) }) }},
	{"step of most clocks and power loss", func(f *fixture) {
		f.runWithFastClocks(func() { f.stepMostClocks(fastClockOffset, f.interruptRecovery) })
	}},
}

// TestFastClocksAtRebootMoveNoTime is expected to fail in promiseFastReboot. It requires every other promise.
func TestFastClocksAtRebootMoveNoTime(t *testing.T) {
	if *duration == 0 {
		t.Skip("this test requires -promises.duration")
	}
	t.Parallel()
	run := combinedRun{nodeCount: 5, scenarios: fastRebootScenarios, scenariosPerRound: 2, dropsTables: true}
	var violation error
	if found := run.checkScenarios(t, run.listScenarios(regexp.MustCompile(""))).fastRebootViolations; len(found) > 0 {
		violation = fmt.Errorf("%d violations of %q, such as %s", len(found), promiseFastReboot, found[0])
	}
	knownbug.ExpectFailure(t, violation)
}

// runWithFastClocks accepts the step back that follows injectFaults, instead of waiting for the step delay.
func (f *fixture) runWithFastClocks(injectFaults func()) {
	start := readMonotonicClock()
	injectFaults()
	time.Sleep(clockReportDelay)
	if step := f.GetStatus().PendingClockStepSeconds; step != 0 {
		f.Logf("a step of %.1f s is pending", step)
		f.runCommand("cluster", "accept-time", "--yes")
	}
	time.Sleep(clockReportDelay)
	f.requireProgress()
	f.load.record.FastClocks = append(f.load.record.FastClocks, interval{start, readMonotonicClock()})
}

// chooseClockOffset returns an error that no outage within --max-outage explains.
func (f *fixture) chooseClockOffset() time.Duration {
	const day = 24 * time.Hour
	return []time.Duration{25 * time.Hour, 365 * day, -25 * time.Hour, -365 * day}[f.Random.IntN(4)]
}

func (f *fixture) chooseMostServers() []*harness.Process {
	return append(f.chooseProcesses(f.ListNodes(), len(f.ListNodes())-f.Random.IntN(3)), f.chooseProcesses(f.ListManagers(), 2+f.Random.IntN(2))...)
}

// stepMostClocks keeps most clocks wrong for much less than the step delay, while injectFaults runs.
func (f *fixture) stepMostClocks(offset time.Duration, injectFaults func()) {
	servers := f.chooseMostServers()
	setOffsets := func() {
		for _, server := range servers {
			f.SetClockOffset(server, offset)
		}
	}
	f.hasCutPower = false
	setOffsets()
	f.waitUnderLoad()
	injectFaults()
	// A restart has ended the offset of its process.
	setOffsets()
	f.correctClocks()
}

func (f *fixture) startWithWrongClocks(offset time.Duration) {
	f.faults.CutPowerWithRandomLoss(f.listServers()...)
	if f.Random.IntN(3) == 0 {
		for _, member := range f.ListManagers() {
			f.WipeData(member)
		}
	}
	f.hasCutPower = true
	f.StartWithClockOffset(offset, f.chooseMostServers()...)
	f.StartProcesses(f.listServers()...)
	f.waitUnderLoad()
	f.interruptRecovery()
	f.correctClocks()
}

// startWithUnsynchronizedClocks gives most clocks an error that could be an outage. The harness has no NTP, so the
// operator ends the wait after the correction.
func (f *fixture) startWithUnsynchronizedClocks() {
	f.faults.CutPowerWithRandomLoss(f.listServers()...)
	f.RebootWithUptime(2*time.Second, f.listServers()...)
	f.StartWithClockOffset(time.Hour, f.chooseMostServers()...)
	f.StartProcesses(f.listServers()...)
	f.WaitUntilHealthy()
	f.waitUnderLoad()
	for _, server := range f.listServers() {
		f.SetClockOffset(server, 0)
	}
	time.Sleep(clockReportDelay)
	f.runCommand("cluster", "accept-time", "--yes")
	f.requireProgress()
}

// correctClocks lets the load run on the wrong clocks, and then corrects them. No operator is needed afterwards.
func (f *fixture) correctClocks() {
	f.finishRebuild()
	// After a reboot, workflows wait for the correction.
	if !f.hasCutPower {
		f.requireProgress()
		f.movePrimaries()
	}
	f.waitUnderLoad()
	f.Logf("with wrong clocks, the warnings are %q", f.GetStatus().Warnings)
	for _, server := range f.listServers() {
		f.SetClockOffset(server, 0)
	}
	f.requireProgress()
}
