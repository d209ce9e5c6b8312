package rollback

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/test/harness"
)

func (f *fixture) requireWriteWithinPromise() {
	f.t.Helper()
	start := time.Now()
	f.WaitUntil(harness.RecoveryTimeout, "a write succeeds", func() error { return f.tryPut("after", time.Second) })
	f.t.Logf("the first write succeeded after %v", time.Since(start))
}

// The primary has one more entry than the other voters, and reaches only the manager.
func TestFailoverSkipsLogThatCannotBeFetched(t *testing.T) {
	f := startFixture(t, harness.Options{NetworkFaults: true})
	voters := f.ListVoters(0)
	f.putItem("before")
	f.Kill(voters[1])
	f.Split(voters[:1], voters[1:])
	if f.tryPut("unacknowledged", time.Second) == nil {
		t.Fatal("a write succeeded without a quorum")
	}
	f.StartProcesses(voters[1])
	f.requireWriteWithinPromise()
}

func TestFailoverUsesVoterThatIsCutOffFromManagerLeader(t *testing.T) {
	f := startFixture(t, harness.Options{NetworkFaults: true})
	voters := f.ListVoters(0)
	f.putItem("before")
	f.Split([]*harness.Process{f.FindManagerLeader()}, voters[1:2])
	f.Kill(voters[0])
	f.requireWriteWithinPromise()
}
