package consensus

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const distantLinkDelay = 20 * time.Millisecond

// startClusterInZones gives each member its own zone.
func startClusterInZones(t *testing.T, memberCount int) *testCluster {
	c := startCluster(t, memberCount)
	for _, p := range c.processes {
		p.member.config.Zone = p.address
	}
	return c
}

func TestLeadershipLeavesDistantZoneOnce(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		c := startClusterInZones(t, memberCount)
		distant, termCount := c.findLeader(), len(c.leaders)
		distant.linkDelay = distantLinkDelay
		if memberCount == 5 {
			c.listFollowers()[0].linkDelay = distantLinkDelay
		}
		c.proposeFor(12*time.Second, 100*time.Millisecond)
		testutil.RequireValue(t, "the link delay of the leader", c.waitForLeader(time.Second).linkDelay, 0)
		c.proposeFor(time.Minute, 100*time.Millisecond)
		testutil.RequireValue(t, "the number of terms", len(c.leaders), termCount+1)
	}
}

func TestLeadershipStaysWithoutNearerQuorum(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster, leader *testProcess, followers []*testProcess){
		"all zones are distant": func(_ *testCluster, leader *testProcess, followers []*testProcess) {
			leader.linkDelay, followers[0].linkDelay, followers[1].linkDelay = distantLinkDelay, distantLinkDelay/2, distantLinkDelay/2
		},
		"a near member is down": func(c *testCluster, leader *testProcess, followers []*testProcess) {
			leader.linkDelay = distantLinkDelay
			c.runFor(5 * time.Second)
			followers[0].killMember()
		},
		"the members share a zone": func(_ *testCluster, leader *testProcess, followers []*testProcess) {
			leader.linkDelay = distantLinkDelay
			followers[0].member.config.Zone, followers[1].member.config.Zone = leader.address, leader.address
		},
		"the leader is usually busy": func(c *testCluster, leader *testProcess, _ []*testProcess) {
			for range 20 {
				leader.receiveDelay = 100 * time.Millisecond
				c.runFor(2 * time.Second)
				leader.receiveDelay = 0
				c.runFor(200 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterInZones(t, 3)
			termCount := len(c.leaders)
			injectFault(c, c.findLeader(), c.listFollowers())
			c.proposeFor(40*time.Second, 100*time.Millisecond)
			testutil.RequireValue(t, "the number of terms", len(c.leaders), termCount)
		})
	}
}

const slowSyncDelay = 300 * time.Millisecond

func TestDistantLeaderSkipsMemberWithSlowDisk(t *testing.T) {
	for name, slowCount := range map[string]int{"one near disk is slow": 1, "both near disks are slow": 2} {
		t.Run(name, func(t *testing.T) {
			c := startClusterInZones(t, 3)
			distant, followers, termCount := c.findLeader(), c.listFollowers(), len(c.leaders)
			distant.linkDelay = distantLinkDelay
			for _, follower := range followers[:slowCount] {
				follower.syncDelay = slowSyncDelay
			}
			c.commitCommand("a")
			c.runFor(15 * time.Second)
			expected := append(followers, distant)[slowCount]
			testutil.RequireValue(t, "the address of the leader", c.waitForLeader(time.Second).address, expected.address)
			c.proposeFor(2*time.Minute, 100*time.Millisecond)
			testutil.RequireValue(t, "the number of terms", len(c.leaders), termCount+2-slowCount)
		})
	}
}

// The group is idle when the disk becomes slow, so the distant leader cannot know of it.
func TestSuccessorOfDistantLeaderToleratesNoSlowDisk(t *testing.T) {
	c := startClusterInZones(t, 3)
	c.findLeader().linkDelay = distantLinkDelay
	slow := c.listFollowers()[0]
	slow.syncDelay = slowSyncDelay
	c.runUntil(15*time.Second, "the transfer", func() bool { return c.findLeader() == slow })
	c.proposeFor(4*time.Second, slowSyncDelay+10*time.Millisecond)
	if c.waitForLeader(time.Second) == slow {
		t.Fatalf("the member with syncs of %v still leads after 4 s", slowSyncDelay)
	}
	for range 120 {
		if c.proposeFor(time.Second, 100*time.Millisecond); c.findLeader() == slow {
			t.Fatalf("the member with syncs of %v leads again", slowSyncDelay)
		}
	}
}
