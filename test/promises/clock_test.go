package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// After a failover only two wall clocks are left, and they disagree. If the partition time omitted the idle time
// before the failover, it would step forward when the clocks agree again, and fire the timers that were set meanwhile.
func checkSlowClockFiresNoTimerEarly(t *testing.T) {
	const idleTime, timerDelay = 4 * time.Second, 3 * time.Second
	f := startFixture(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1}}, 1)
	_, err := applyToAccount.Call(t.Context(), f.client, "account", command{})
	f.requireNoError(err)
	voters := f.ListVoters(0)
	f.SetClockOffset(voters[1], -time.Hour)
	time.Sleep(idleTime)
	f.Kill(voters[0])
	start := readMonotonicClock()
	_, err = applyToAccount.Call(t.Context(), f.client, "account", command{Timer: "timer", TimerDelay: timerDelay})
	f.requireNoError(err)
	// An earlier timer makes the primary compare its schedule with the partition time after the restart.
	_, err = applyToAccount.Call(t.Context(), f.client, "other", command{Timer: "timer", TimerDelay: timerDelay / 2})
	f.requireNoError(err)
	f.StartProcesses(voters[0])

	f.WaitUntil(recoveryLimit, "the timer has fired", func() error {
		description, err := f.client.DescribeWorkflow(t.Context(), &keelsonv1.DescribeRequest{Type: accountType, Id: "account"})
		if err == nil && description.TimerCount > 0 {
			return fmt.Errorf("the workflow is {%v}", description)
		}
		return err
	})
	if elapsed := readMonotonicClock() - start; elapsed < timerDelay-clockTolerance {
		t.Fatalf("a timer with a delay of %v fired after %v", timerDelay, elapsed)
	}
}
