package consensus

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func (p *testProcess) startRound() (isConfirmed *bool) {
	isConfirmed = new(bool)
	p.member.ConfirmLeadership(func() { *isConfirmed = true })
	return isConfirmed
}

func TestLeadershipIsConfirmedWithoutWrite(t *testing.T) {
	for _, memberCount := range []int{1, 3, 5} {
		c := startCluster(t, memberCount)
		leader := c.findLeader()
		for _, p := range c.processes {
			p.stalled = true
		}
		leader.member.Propose([]byte("a"))
		c.runFor(10 * time.Second)
		for _, follower := range c.listFollowers()[:memberCount/2] {
			follower.killMember()
		}
		// The first messages of the round are lost.
		c.lossRate = 1
		isConfirmed := leader.startRound()
		c.inFlight, c.lossRate = nil, 0
		c.runUntil(2*tickInterval, "the round is confirmed", func() bool { return *isConfirmed })
	}
}

func TestRoundNeedsItsOwnAnswersFromQuorum(t *testing.T) {
	c := startCluster(t, 5)
	leader := c.findLeader()
	leader.receiveDelay = tickInterval
	leader.startRound()
	c.runFor(tickInterval / 2)
	for _, follower := range c.listFollowers()[1:] {
		follower.isolated = true
	}
	isConfirmed := leader.startRound()
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the confirmation by one follower and the answers to an earlier round", *isConfirmed, false)
}

// The paused leader resumes beside one follower, which has committed a command of the next leader.
func TestDeposedLeaderIsNotConfirmed(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		c := startCluster(t, 3)
		deposed, followers := c.findLeader(), c.listFollowers()
		disks := []testDisk{followers[0].copyDisk(), followers[1].copyDisk()}
		deposed.paused, deposed.isolated, deposed.leading = true, true, false
		successor := c.waitForLeader(5 * time.Second)
		successor.member.Propose([]byte("admission"))
		c.runFor(time.Second)
		successor.killMember()
		c.runFor(tickInterval)
		for index, follower := range followers {
			if isRestored && follower != successor {
				follower.restartWithDisk(disks[index])
			}
		}
		c.runFor(time.Second)
		deposed.paused, deposed.isolated = false, false
		testutil.RequireValue(t, "the paused member's belief that it leads", deposed.member.leaderTerm != 0, true)
		isConfirmed := deposed.startRound()
		c.runFor(10 * time.Second)
		testutil.RequireValue(t, "the confirmation", *isConfirmed, false)
	}
}
