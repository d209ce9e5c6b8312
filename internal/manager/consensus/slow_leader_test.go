package consensus

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// proposeFor proposes one command per interval on the current leader.
func (c *testCluster) proposeFor(duration, interval time.Duration) {
	for end := c.now + duration; c.now < end; c.runFor(interval) {
		if leader := c.findLeader(); leader != nil {
			leader.member.Propose([]byte("a"))
		}
	}
}

func TestLeadershipMovesOffSlowDiskOnce(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		c := startCluster(t, memberCount)
		slow, termCount := c.findLeader(), len(c.leaders)
		slow.syncDelay = 160 * time.Millisecond
		if memberCount == 5 {
			c.listFollowers()[0].syncDelay = 150 * time.Millisecond
		}
		c.proposeFor(3*time.Second, 170*time.Millisecond)
		if c.waitForLeader(time.Second) == slow {
			t.Fatalf("the member with the slow disk still leads %d members", memberCount)
		}
		c.proposeFor(time.Minute, 170*time.Millisecond)
		testutil.RequireValue(t, "the number of terms", len(c.leaders), termCount+1)
	}
}

func TestLeadershipStaysUnlessOwnDiskIsPersistentOutlier(t *testing.T) {
	const delay = 160 * time.Millisecond
	for name, injectFault := range map[string]func(c *testCluster, leader *testProcess, followers []*testProcess){
		"all disks are slow": func(_ *testCluster, leader *testProcess, followers []*testProcess) {
			leader.syncDelay, followers[0].syncDelay, followers[1].syncDelay = delay, delay/2, delay/2
		},
		"every quorum has a slow disk": func(_ *testCluster, leader *testProcess, followers []*testProcess) {
			leader.syncDelay = delay
			followers[0].killMember()
		},
		"the delay is short": func(_ *testCluster, leader *testProcess, _ []*testProcess) {
			leader.syncDelay = 10 * time.Millisecond
		},
		"the delay is intermittent": func(c *testCluster, leader *testProcess, _ []*testProcess) {
			for range 10 {
				leader.syncDelay = delay
				c.proposeFor(time.Second, 20*time.Millisecond)
				leader.syncDelay = 0
				c.proposeFor(time.Second, 20*time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			termCount := len(c.leaders)
			injectFault(c, c.findLeader(), c.listFollowers())
			c.proposeFor(20*time.Second, 170*time.Millisecond)
			testutil.RequireValue(t, "the number of terms", len(c.leaders), termCount)
		})
	}
}

func TestSlowLearnerVotesDespiteHighCommitRate(t *testing.T) {
	c := startCluster(t, 3)
	leader, learner := c.findLeader(), c.listFollowers()[0]
	learner.receiveDelay = 100 * time.Millisecond
	learner.restartWithDisk(testDisk{})
	c.proposeFor(5*time.Second, 2*time.Millisecond)
	slot := findSlot(leader.member.membership, learner.address)
	testutil.RequireValue(t, "the member ID of the slot", slot.MemberId, learner.member.id)
	testutil.RequireValue(t, "whether the member votes", slot.Voter, true)
}

func TestStoppingLeaderSkipsMemberWithSlowDisk(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.findLeader(), c.listFollowers()
	followers[0].syncDelay = slowSyncDelay
	c.commitCommand("a")
	c.runFor(time.Second)
	leader.member.Resign(c.now)
	c.runFor(time.Second)
	testutil.RequireValue(t, "the address of the leader", c.waitForLeader(time.Second).address, followers[1].address)
}
