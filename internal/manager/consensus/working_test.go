package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func (c *testCluster) requireProblem(expected string) {
	c.t.Helper()
	problems := c.findLeader().member.ListProblems()
	if !slices.ContainsFunc(problems, func(p *keelsonv1.Problem) bool { return strings.Contains(p.Message, expected) }) {
		c.t.Errorf("no problem contains %q; the problems are %v", expected, problems)
	}
}

// requireNeededMember requires that neither a removal nor a stop gives up needed.
func (c *testCluster) requireNeededMember(needed *testProcess) {
	c.t.Helper()
	if err := c.repeatCall(func(m *Member) error { return m.RemoveMember(needed.address) }); err == nil {
		c.t.Fatalf("member %s was removed", needed.address)
	}
	testutil.RequireValue(c.t, "the count of exits", c.stopMembers([]*testProcess{needed}, 0), 0)
}

func TestMemberThatCannotWriteCountsInNoQuorum(t *testing.T) {
	c := startCluster(t, 3)
	followers := c.listFollowers()
	followers[0].stalled = true
	c.commitCommand("a")
	c.runFor(time.Second)
	testutil.RequireValue(t, "the count of problems after a slow sync", len(c.findLeader().member.ListProblems()), 0)
	c.runFor(3 * time.Second)
	c.requireProblem(followers[0].address + ": It cannot write its log")
	if followers[0].member.CheckVoter() == nil {
		t.Error("the member that cannot write is ready")
	}
	c.requireNeededMember(followers[1])
	followers[0].stalled = false
	testutil.RequireValue(t, "the count of exits after the repair", c.stopMembers(followers[1:], 0), 1)
}

func TestAllMembersExitWhenNoneCanWrite(t *testing.T) {
	c := startCluster(t, 3)
	for _, process := range c.processes {
		process.stalled = true
	}
	c.findLeader().member.Propose([]byte("a"))
	c.runFor(4 * time.Second)
	testutil.RequireValue(t, "the count of exits", c.stopMembers(c.processes, 0), 3)
}

func TestLeaderIsNeededWhileFollowersAreCutFromEachOther(t *testing.T) {
	c := startCluster(t, 3)
	followers := c.listFollowers()
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the count of problems before the cut", len(c.findLeader().member.ListProblems()), 0)
	followers[0].cutAddress, followers[1].cutAddress = followers[1].address, followers[0].address
	c.runFor(6 * time.Second)
	c.requireProblem("exchanges no messages with member " + followers[1].address)
	c.requireNeededMember(c.findLeader())
}

func TestThrottledFollowerReplacesHungLeader(t *testing.T) {
	c := startCluster(t, 3)
	throttled := c.listFollowers()[0]
	c.findLeader().paused = true
	c.runUntil(10*time.Second, "another leader", func() bool {
		throttled.paused = c.now%(200*time.Millisecond) >= 30*time.Millisecond
		return c.findLeader() != nil
	})
}

func TestLearnerReportsNoCutLink(t *testing.T) {
	c := startCluster(t, 3)
	follower := c.listFollowers()[0]
	learner := c.addProcess("added:1", []string{"added:1", follower.address})
	c.runFor(time.Second)
	if err := c.repeatCall(func(m *Member) error { return m.AddMember(learner.address) }); err != nil {
		t.Fatal(err)
	}
	leader := c.findLeader().member
	c.runUntil(10*time.Second, "the learner's ID", func() bool { return findSlot(leader.membership, learner.address).MemberId != 0 })
	// The leader proposes no promotion, as for a learner that lags.
	leader.proposedChangeTime = c.now + time.Minute
	c.runFor(15 * time.Second)
	c.requireProblem("does not vote")
	testutil.RequireValue(t, "the follower's fault", leader.explainFault(findSlot(leader.membership, follower.address)), "")
}
