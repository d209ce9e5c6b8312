package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func startCluster(t *testing.T, memberCount int) *testCluster {
	c := newTestCluster(t, 1, memberCount)
	c.commitCommand("first")
	c.waitUntilConverged()
	return c
}

func TestNewClusterElectsLeader(t *testing.T) {
	for _, memberCount := range []int{1, 3, 5} {
		newTestCluster(t, 1, memberCount).waitForLeader(newClusterDelay + 50*time.Millisecond)
	}
}

func TestNewClusterNeedsInitAndEveryPeer(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.isInitRequested = false
	c.runFor(2 * time.Second)
	if err := c.processes[0].member.CheckReady(); err != nil || c.findLeader() != nil {
		t.Fatalf("without CreateCluster: readiness %v, leader %v; expected readiness and no leader", err, c.findLeader())
	}
	c.processes[2].killMember()
	c.runFor(2 * time.Second)
	c.isInitRequested = true
	c.runFor(2 * time.Second)
	if c.findLeader() != nil {
		t.Fatal("a group was created without one of its peers")
	}
	c.processes[2].startMember()
	c.waitForLeader(time.Second)
}

func TestLeaderIsReplaced(t *testing.T) {
	tests := map[string]struct {
		injectFault func(*testProcess)
		timeout     time.Duration
	}{
		"reset":        {(*testProcess).killMember, 30 * time.Millisecond},
		"pause":        {func(p *testProcess) { p.paused = true }, 300 * time.Millisecond},
		"resignation":  {func(p *testProcess) { p.member.Resign(p.cluster.now) }, 30 * time.Millisecond},
		"stalled disk": {func(p *testProcess) { p.stalled = true; p.member.Propose([]byte("x")) }, 600 * time.Millisecond},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			old := c.findLeader()
			test.injectFault(old)
			c.runUntil(test.timeout, "a new leader", func() bool { return c.findLeader() != nil && c.findLeader() != old })
			c.commitCommand("second")
		})
	}
}

func TestReturningFollowerCausesNoElection(t *testing.T) {
	c := startCluster(t, 3)
	followers := c.listFollowers()
	for _, fault := range []*bool{&followers[0].paused, &followers[1].isolated} {
		*fault = true
		c.runFor(3 * time.Second)
		*fault = false
		c.runFor(time.Second)
	}
	if len(c.leaders) != 1 {
		t.Fatalf("leaders by term: %v; expected one", c.leaders)
	}
}

func TestLargeSnapshotReachesLaggingMember(t *testing.T) {
	c := startCluster(t, 3)
	lagging := c.listFollowers()[0]
	lagging.killMember()
	c.commitCommand(strings.Repeat("x", 2*maxFragmentBytes+1))
	lagging.restartWithDisk(testDisk{})
	c.waitUntilConverged()
	for _, process := range c.processes {
		process.restartWithDisk(process.disk)
	}
	c.commitCommand("last")
	c.waitUntilConverged()
}

func TestCheckpointsBoundTheLog(t *testing.T) {
	c := startCluster(t, 3)
	for index := range 2000 {
		c.findLeader().member.Propose([]byte{'a' + byte(index%26)})
		c.runStep()
	}
	c.waitUntilConverged()
	for _, process := range c.processes {
		if process.disk.first == 0 {
			t.Fatalf("%s has released no record", process.address)
		}
	}
}

func TestMemberWithOldOrEmptyDiskRejoinsUnderNewID(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		c := startCluster(t, 3)
		faultTarget := c.findLeader()
		oldID, disk := faultTarget.member.id, faultTarget.copyDisk()
		if isEmpty {
			disk = testDisk{}
		}
		c.commitCommand("second")
		faultTarget.restartWithDisk(disk)
		c.waitUntilConverged()
		if retired := faultTarget.member.membership.RetiredIds; !slices.Equal(retired, []uint64{oldID}) {
			t.Fatalf("retired IDs are %x, expected %x", retired, oldID)
		}
	}
}

func TestMajorityKeepsItsIDsAfterRunningOnEmptyDisks(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.findLeader(), c.listFollowers()
	c.runFor(time.Second)
	disks := []testDisk{followers[0].copyDisk(), followers[1].copyDisk()}
	followers[0].restartWithDisk(testDisk{})
	followers[1].restartWithDisk(testDisk{})
	c.runFor(3 * time.Second)
	followers[0].killMember()
	followers[1].restartWithDisk(disks[1])
	followers[0].restartWithDisk(disks[0])
	c.waitUntilConverged()
	if retired := leader.member.membership.RetiredIds; len(retired) > 0 {
		t.Fatalf("the intact members %x were retired", retired)
	}
}

// The only other holder of the command is down, so the rolled-back member and the lagging one would elect a leader
// without it. Only the nodes have seen the lost suffix.
func TestNodesDetectRollback(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.findLeader(), c.listFollowers()
	disk := followers[0].copyDisk()
	followers[1].isolated = true
	c.commitCommand("second")
	leader.killMember()
	followers[0].restartWithDisk(disk)
	followers[1].isolated = false
	c.runFor(5 * time.Second)
	if c.findLeader() != nil || followers[0].discardCount != 1 {
		t.Fatalf("leader %v after %d discards; expected none after 1", c.findLeader(), followers[0].discardCount)
	}
	leader.startMember()
	c.waitUntilConverged()
}

func TestRestartedMemberWaitsForMarkHolders(t *testing.T) {
	c := startCluster(t, 3)
	c.nodesSilent = true
	c.processes[0].killMember()
	c.processes[1].restartWithDisk(c.processes[1].disk)
	c.runFor(5 * time.Second)
	if c.findLeader() != nil {
		t.Fatal("a member voted without an answer from all members or a majority of the nodes")
	}
	c.nodesSilent = false
	c.waitForLeader(time.Second)
}

func TestLostStateRequiresRebuild(t *testing.T) {
	for lostCount := 2; lostCount <= 3; lostCount++ {
		for offset := range 3 {
			c := startCluster(t, 3)
			oldGroup, oldDisk := c.nodeGroup, c.processes[0].copyDisk()
			for index := range lostCount {
				c.processes[(offset+index)%3].restartWithDisk(testDisk{})
			}
			c.runFor(3 * time.Second)
			if err := c.processes[(offset+2)%3].member.CheckReady(); c.findLeader() != nil || !errors.Is(err, ErrRebuildRequired) {
				t.Fatalf("%d lost disks: leader %v, readiness %v", lostCount, c.findLeader(), err)
			}
			if err := c.rebuildGroup(); err != nil {
				t.Fatal(err)
			}
			c.commitCommand("rebuilt")
			c.processes[0].restartWithDisk(oldDisk)
			c.waitUntilConverged()
			if group := c.nodeGroup; !group.Rebuilt || group.ClusterId != oldGroup.ClusterId || group.Generation <= oldGroup.Generation {
				t.Fatalf("group %v follows %v", group, oldGroup)
			}
		}
	}
}

func TestRollbackOfAllMembersRequiresRebuild(t *testing.T) {
	c := startCluster(t, 3)
	var disks []testDisk
	for _, process := range c.processes {
		disks = append(disks, process.copyDisk())
	}
	c.commitCommand("second")
	c.runFor(tickInterval)
	for index, process := range c.processes {
		process.restartWithDisk(disks[index])
	}
	c.runFor(3 * time.Second)
	if err := c.processes[0].member.CheckReady(); !errors.Is(err, ErrRebuildRequired) {
		t.Fatalf("readiness is %v, expected %v", err, ErrRebuildRequired)
	}
}

func TestRebuildIsRefusedWhileStateMayExist(t *testing.T) {
	c := startCluster(t, 3)
	if err := c.rebuildGroup(); err == nil {
		t.Fatal("a healthy manager was rebuilt")
	}
	c.processes[0].restartWithDisk(testDisk{})
	c.processes[1].killMember()
	c.runFor(3 * time.Second)
	if err := c.rebuildGroup(); err == nil || !strings.Contains(err.Error(), c.processes[1].address) {
		t.Fatalf("rebuild returned %v, expected an error that names the unreachable member", err)
	}
	c.processes[1].startMember()
	c.waitUntilConverged()
}

func TestRebuildWaitsForMemberThatIsJoining(t *testing.T) {
	c := startCluster(t, 3)
	for _, process := range c.processes {
		process.restartWithDisk(testDisk{})
	}
	c.runFor(3 * time.Second)
	// The peer has heard from the leader of a new group, and has not received its snapshot.
	joining := &peer{address: "joining:1", status: &wire.MemberStatus{HasLeader: true}}
	if _, err := c.processes[0].member.checkRebuild(c.nodeGroup.ClusterId, []*peer{joining}); !errors.Is(err, ErrInProgress) {
		t.Fatalf("checkRebuild returned %v, expected %v", err, ErrInProgress)
	}
}

func TestMembershipChangesSurviveRestarts(t *testing.T) {
	c := startCluster(t, 3)
	added := c.addProcess("added:1", []string{"added:1", c.processes[1].address})
	c.runFor(time.Second)
	if err := added.member.CheckReady(); err == nil || added.group != nil {
		t.Fatalf("before AddMember: readiness %v, group %v", err, added.group)
	}
	if err := c.repeatCall(func(m *Member) error { return m.AddMember(added.address) }); err != nil {
		t.Fatal(err)
	}
	c.waitUntilConverged()
	removed := c.findLeader()
	if err := c.repeatCall(func(m *Member) error { return m.RemoveMember(removed.address) }); err != nil {
		t.Fatal(err)
	}
	c.runUntil(time.Second, "the exit of the removed member", func() bool { return removed.removed })
	for _, process := range c.processes {
		process.restartWithDisk(process.disk)
		c.runFor(time.Second)
	}
	c.waitUntilConverged()
	if addresses := c.findLeader().member.ListAddresses(); len(addresses) != 3 || removed.member != nil {
		t.Fatalf("members are %v, and the removed one runs: %v", addresses, removed.member != nil)
	}
}

func TestRemovalThatBreaksTheQuorumIsRefused(t *testing.T) {
	c := startCluster(t, 3)
	followers := c.listFollowers()
	followers[0].killMember()
	if err := c.repeatCall(func(m *Member) error { return m.RemoveMember(followers[1].address) }); err == nil {
		t.Fatal("the removal succeeded")
	}
}

func TestNewLeaderAwaitsSilentMemberBeforeItRefusesRemoval(t *testing.T) {
	c := startCluster(t, 4)
	c.runFor(2 * reachableTimeout)
	removed := c.findLeader()
	if err := removed.member.RemoveMember(removed.address); !errors.Is(err, ErrInProgress) {
		t.Fatalf("the first leader returned %v, expected %v", err, ErrInProgress)
	}
	followers := c.listFollowers()
	slow := followers[slices.IndexFunc(followers, func(p *testProcess) bool { return p.member.id != removed.member.raft.BasicStatus().LeadTransferee })]
	slow.paused = true
	c.runUntil(time.Second, "the transfer", func() bool { return c.findLeader() != nil && c.findLeader() != removed })
	if err := c.findLeader().member.RemoveMember(removed.address); !errors.Is(err, ErrInProgress) {
		t.Fatalf("the second leader returned %v, expected %v", err, ErrInProgress)
	}
	if err := c.repeatCall(func(m *Member) error { return m.RemoveMember(removed.address) }); err == nil {
		t.Fatal("the removal succeeded although a member stayed silent")
	}
}

func TestRemovalCountsNoContactFromEarlierTerm(t *testing.T) {
	c := startCluster(t, 3)
	c.runFor(2 * reachableTimeout)
	silent, followers := c.findLeader(), c.listFollowers()
	silent.paused = true
	isLeading := func(p *testProcess) bool { return p.leading }
	c.runUntil(reachableTimeout, "the election", func() bool { return slices.ContainsFunc(followers, isLeading) })
	index := slices.IndexFunc(followers, isLeading)
	leader, err := followers[index].member, ErrInProgress
	c.runUntil(2*reachableTimeout, "the refusal", func() bool {
		err = leader.RemoveMember(followers[1-index].address)
		return !errors.Is(err, ErrInProgress)
	})
	if addresses := leader.ListAddresses(); err == nil || len(addresses) != 3 {
		t.Fatalf("the removal returned %v, and left the members %v", err, addresses)
	}
}

func TestRandomFaults(t *testing.T) {
	for seed := range testutil.ScaleCount[uint64](40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, seed, 3+2*int(seed%2))
			c.lossRate = 0.05
			c.waitForLeader(10 * time.Second)
			for range 3 {
				c.waitUntilConverged()
				runFaultRound(c)
			}
			c.lossRate = 0
			c.runFor(5 * time.Second)
			c.commitCommand("last")
			c.waitUntilConverged()
		})
	}
}

// runFaultRound damages the disk of one process only, so that a quorum of disks survives the round.
func runFaultRound(c *testCluster) {
	damaged := c.processes[c.random.IntN(len(c.processes))]
	oldDisk := damaged.copyDisk()
	for range 30 {
		process := c.processes[c.random.IntN(len(c.processes))]
		switch c.random.IntN(9) {
		case 0:
			process.restartWithDisk(process.disk)
		case 1:
			process.paused = true
		case 2:
			process.isolated = true
		case 3:
			process.stalled = true
		case 4:
			damaged.restartWithDisk(testDisk{})
		case 5:
			// A rollback is detectable only while its holders are reachable.
			for _, holder := range c.processes {
				holder.paused, holder.isolated = false, false
			}
			damaged.restartWithDisk(oldDisk)
			oldDisk.records = slices.Clone(oldDisk.records)
			c.runFor(nodeAnswerDelay)
		default:
			process.paused, process.isolated, process.stalled = false, false, false
		}
		for range c.random.IntN(20) {
			if leader := c.findLeader(); leader != nil {
				leader.member.Propose(fmt.Append(nil, c.now))
			}
			c.runFor(20 * time.Millisecond)
		}
	}
	for _, process := range c.processes {
		process.paused, process.isolated, process.stalled = false, false, false
	}
}

// The first member has not applied the promotion of voter 4, whose log is lost, as is that of voter 3.
func TestRebuildIgnoresMembershipOfUnelectableMember(t *testing.T) {
	c := startCluster(t, 3)
	for _, process := range c.processes {
		process.restartWithDisk(testDisk{})
	}
	c.runFor(3 * time.Second)
	newPeer := func(memberID, lastIndex, voterCount uint64) *peer {
		membership := &wire.Membership{}
		for index := range voterCount {
			membership.Slots = append(membership.Slots, &wire.ManagerSlot{Address: fmt.Sprint(index + 1), MemberId: index + 1, Voter: true})
		}
		return &peer{
			address: fmt.Sprint(memberID), memberID: memberID, group: &wire.Group{ClusterId: c.nodeGroup.ClusterId, Generation: 1},
			status: &wire.MemberStatus{Membership: membership, LastTerm: min(lastIndex, 3), LastIndex: lastIndex},
		}
	}
	for _, test := range []struct {
		name      string
		peers     []*peer
		isRefused bool
	}{
		{"the most advanced member has no quorum", []*peer{newPeer(1, 55, 3), newPeer(2, 59, 4)}, false},
		{"the most advanced member has a quorum", []*peer{newPeer(1, 55, 3), newPeer(2, 59, 3)}, true},
		{"the logs are equal", []*peer{newPeer(1, 59, 3), newPeer(2, 59, 4)}, true},
	} {
		if _, err := c.processes[0].member.checkRebuild(c.nodeGroup.ClusterId, test.peers); (err != nil) != test.isRefused {
			t.Errorf("%s: checkRebuild returned %v, expected refusal: %t", test.name, err, test.isRefused)
		}
	}
}
