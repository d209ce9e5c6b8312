package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/highwater"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// rollBackWithoutHolders commits a command on two members, stops one, and rolls the other back. The nodes restart.
func (c *testCluster) rollBackWithoutHolders() (holder, rolledBack *testProcess) {
	holder = c.findLeader()
	followers := c.listFollowers()
	rolledBack = followers[0]
	disk := rolledBack.copyDisk()
	followers[1].isolated = true
	c.commitCommand("second")
	c.runFor(tickInterval)
	holder.killMember()
	c.runFor(tickInterval) // Its last messages are lost.
	c.nodeHighWaterMarks = highwater.Set{}
	rolledBack.restartWithDisk(disk)
	followers[1].isolated = false
	return holder, rolledBack
}

// The holder has restarted too, so its mark is as old as its last record and does not show the rollback.
func TestMemberWaitsForHolderIfNodesHaveRestarted(t *testing.T) {
	c := startCluster(t, 3)
	holder, rolledBack := c.rollBackWithoutHolders()
	c.runFor(5 * time.Second)
	if c.findLeader() != nil {
		t.Fatal("a member voted on the answers of nodes that hold no high-water mark")
	}
	holder.startMember()
	c.waitUntilConverged()
	if holder.discardCount != 0 || !slices.Contains(rolledBack.commands, "second") {
		t.Fatalf("the holder discarded %d logs and the rolled-back member has %q, expected 0 and the committed command", holder.discardCount, rolledBack.commands)
	}
}

func TestLateHolderCostsAtMostOneLog(t *testing.T) {
	c := startCluster(t, 3)
	holder := c.findLeader()
	followers := c.listFollowers()
	disk := followers[0].copyDisk()
	followers[1].isolated = true
	// The lost suffix is longer than what the rolled-back member writes before the holder returns.
	generation := holder.group.Generation
	keptCount := len(c.histories[generation])
	for index := range 20 {
		c.commitCommand(fmt.Sprint("lost-", index))
	}
	holder.killMember()
	c.runFor(tickInterval) // Its last messages are lost.
	c.nodeHighWaterMarks = highwater.Set{}
	followers[0].restartWithDisk(disk)
	followers[1].isolated = false
	// The holder stays silent beyond holderTimeout, so these commands are lost.
	c.histories[generation] = c.histories[generation][:keptCount]
	c.waitForLeader(holderTimeout + 2*time.Second)
	c.commitCommand("third")
	// It applies its own log until it hears from the leader.
	holder.isUnchecked = true
	holder.startMember()
	c.waitUntilConverged()
	if discardCount := followers[0].discardCount + followers[1].discardCount; discardCount != 0 {
		t.Fatalf("the members of the serving quorum discarded %d logs, expected 0", discardCount)
	}
}

// Two copies of one log grow apart. The copy that returns is longer than the high-water mark, but lacks its incarnation.
func TestLongerLogOfAnotherIncarnationIsDiscarded(t *testing.T) {
	c := startCluster(t, 3)
	member := c.listFollowers()[0]
	member.killMember()
	original := member.copyDisk()
	member.startMember()
	c.commitCommand("second")
	c.waitUntilConverged()
	c.commitCommand("third")
	c.waitUntilConverged()
	// Only the marks in the logs of the others remain, so Raft itself has nothing to compare.
	for _, process := range c.processes {
		process.killMember()
	}
	// The first copy receives records that no other process learns of.
	other := original
	for len(other.records) < len(member.disk.records)+10 {
		other.records = append(other.records, original.records[len(original.records)-1])
	}
	other.durable = len(other.records)
	member.disk = other
	for _, process := range c.processes {
		process.startMember()
	}
	c.waitUntilConverged()
	if member.discardCount != 1 {
		t.Fatalf("the member discarded %d logs, expected 1", member.discardCount)
	}
}

// The other nodes still run, but only the one that has restarted had heard from the leader since the snapshot.
func TestMemberWaitsForHolderIfOneNodeHasRestarted(t *testing.T) {
	c := startCluster(t, 3)
	staleMarks := c.nodeHighWaterMarks.List()
	holder, rolledBack := c.rollBackWithoutHolders()
	c.nodeHighWaterMarks.Merge(staleMarks...)
	c.hasFirstNodeRestarted = true
	c.runFor(5 * time.Second)
	if c.findLeader() != nil || rolledBack.discardCount != 0 {
		t.Fatalf("the leader is %v after %d discards, expected none after 0", c.findLeader(), rolledBack.discardCount)
	}
	holder.startMember()
	c.waitUntilConverged()
}

func TestSuspectedMemberWaitsForHolderWithoutTimeout(t *testing.T) {
	c := startCluster(t, 3)
	holder, rolledBack := c.rollBackWithoutHolders()
	rolledBack.killMember()
	rolledBack.evidence.level = wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED
	rolledBack.startMember()
	c.runFor(2 * time.Minute)
	if err := rolledBack.member.CheckReady(); c.findLeader() != nil || err == nil || !strings.Contains(err.Error(), holder.address) {
		t.Fatalf("the leader is %v and the readiness %v, expected none and an error that names %s", c.findLeader(), err, holder.address)
	}
	holder.startMember()
	c.waitUntilConverged()
	if holder.discardCount != 0 || !slices.Contains(rolledBack.commands, "second") {
		t.Fatalf("the holder discarded %d logs and the suspected member has %q, expected 0 and the committed command",
			holder.discardCount, rolledBack.commands)
	}
	testutil.RequireValue(t, "the level under a leader", rolledBack.evidence.level, wire.DoubtLevel_DOUBT_LEVEL_NONE)
}

func TestMembersThatAreAllSuspectedElectLeader(t *testing.T) {
	c := startCluster(t, 3)
	c.commitCommand("second")
	for _, process := range c.processes {
		process.killMember()
	}
	c.nodeHighWaterMarks = highwater.Set{}
	for _, process := range c.processes {
		process.evidence.level = wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED
		process.startMember()
	}
	c.waitForLeader(2 * time.Second)
	c.commitCommand("third")
}

// One member stays down, and the nodes have lost their marks.
func TestExactMembersElectLeaderWithoutWait(t *testing.T) {
	c := startCluster(t, 3)
	for _, process := range c.processes {
		process.killMember()
	}
	c.nodeHighWaterMarks = highwater.Set{}
	c.hasFirstNodeRestarted = true
	for _, process := range c.processes[1:] {
		process.evidence.isExact = true
		process.startMember()
	}
	c.waitForLeader(2 * time.Second)
}
