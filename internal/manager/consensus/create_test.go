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
