package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestStoppingMemberIgnoresEarlierAnswerOfDeadVoter(t *testing.T) {
	c := startCluster(t, 3)
	followers := c.listFollowers()
	stopping, other := followers[0].member, followers[1]
	for _, process := range c.processes {
		if process != followers[0] {
			stopping.sender.requestStatus(process.member.config.Address)
		}
	}
	c.runFor(reachableTimeout / 4)
	other.killMember()
	mayStop := func() bool { return stopping.PollOtherVoters(stopping.now) }
	for range 5 {
		if mayStop() {
			t.Fatal("the member may stop although the quorum needs it")
		}
		c.runFor(100 * time.Millisecond)
	}
	other.startMember()
	c.runUntil(10*time.Second, "the member may stop", mayStop)
}

// stopMembers polls like the servers of processes, whose signals are interval apart, and returns how many exit within 10 s.
func (c *testCluster) stopMembers(processes []*testProcess, interval time.Duration) (exitCount int) {
	const pollInterval, step = 100 * time.Millisecond, 10 * time.Millisecond
	hasExited := make([]bool, len(processes))
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += step {
		for index, process := range processes {
			waited := elapsed - time.Duration(index)*interval
			if !hasExited[index] && waited >= 0 && waited%pollInterval == 0 && process.member.PollOtherVoters(c.now) {
				process.killMember()
				hasExited[index] = true
				exitCount++
			}
		}
		c.runFor(step)
	}
	return exitCount
}

func TestConcurrentlyStoppingMembersKeepQuorum(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		for _, interval := range []time.Duration{0, 30 * time.Millisecond, 100 * time.Millisecond} {
			for _, isReversed := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d members, interval %v, reversed %v", memberCount, interval, isReversed), func(t *testing.T) {
					c := startCluster(t, memberCount)
					followers := c.listFollowers()
					if isReversed {
						slices.Reverse(followers)
					}
					testutil.RequireValue(t, "the count of exits", c.stopMembers(followers, interval), memberCount/2)
				})
			}
		}
	}
}

func TestAllMembersExitWhenAllAreStopping(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		for _, interval := range []time.Duration{0, 30 * time.Millisecond, 100 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprintf("%d members, interval %v", memberCount, interval), func(t *testing.T) {
				c := startCluster(t, memberCount)
				testutil.RequireValue(t, "the count of exits", c.stopMembers(c.processes, interval), memberCount)
			})
		}
	}
}

func TestStoppingMemberWaitsThroughElection(t *testing.T) {
	c := startCluster(t, 3)
	stopping := c.listFollowers()[0].member
	c.findLeader().killMember()
	hadNoLeader := false
	for end := c.now + 10*time.Second; c.now < end; c.runStep() {
		hadNoLeader = hadNoLeader || !stopping.hasLeader()
		if stopping.PollOtherVoters(c.now) {
			t.Fatal("the member may stop although the quorum needs it")
		}
	}
	testutil.RequireValue(t, "whether the member was without a leader", hadNoLeader, true)
}
