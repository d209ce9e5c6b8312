package consensus

import (
	"errors"
	"testing"
	"time"
)

func TestInitIsRefusedOnceNodeOfLostClusterIsHeard(t *testing.T) {
	c := startCluster(t, 3)
	for _, process := range c.processes {
		process.restartWithDisk(testDisk{})
	}
	c.runFor(time.Second)
	for _, process := range c.processes {
		if err := process.member.CreateCluster(0); !errors.Is(err, ErrClusterExists) {
			t.Fatalf("CreateCluster on %s returned %v, expected %v", process.address, err, ErrClusterExists)
		}
	}
}

func TestEmptyMembersRefreshEachOthersStatus(t *testing.T) {
	c := startCluster(t, 3)
	for _, process := range c.processes {
		process.restartWithDisk(testDisk{})
	}
	c.runFor(time.Second)
	member := c.processes[0].member
	requestTime := member.now + 1
	if !member.HasStatusOlderThan(requestTime) {
		t.Fatal("statuses from before the request count as new")
	}
	c.runUntil(reachableTimeout/2, "every status is new", func() bool { return !member.HasStatusOlderThan(requestTime) })
}

// The caller takes the first answer, so no member may refuse a call that the coordinator would execute.
func TestInitIsRefusedOnlyOnceCoordinatorRefuses(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.isInitRequested = false
	c.runFor(time.Second)
	coordinator, other := c.processes[0].member, c.processes[1].member
	other.ObserveNode(7, 1)
	if !errors.Is(other.CreateCluster(0), ErrClusterExists) {
		// The next status carries the evidence to the coordinator.
		c.runFor(time.Second)
	}
	if err := coordinator.CreateCluster(0); !errors.Is(err, ErrClusterExists) {
		t.Fatalf("the coordinator returned %v and has the group {%v}, expected %v", err, coordinator.group, ErrClusterExists)
	}
}
