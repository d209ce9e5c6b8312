package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// interruptCreation leaves the table "events" with a write in its first partition, and no replica of the other three.
func (c *fakeCluster) interruptCreation() {
	c.dropsCommand = func(_ *fakeNode, command *wire.ReplicaCommand) bool {
		return command.Partition != uint64(c.leader.tables.FindTable("events").Partitions[0].ID)
	}
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: 4}, &keelsonv1.CreateTableResponse{})
	c.runFor(2 * time.Second)
	testutil.RequireValue(c.t, "the acknowledgement of a write", c.writeEntry(c.leader.tables.FindTable("events").Partitions[0].ID), true)
	c.dropsCommand = nil
}

func TestRebuildCompletesInterruptedCreation(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.interruptCreation()
	c.rebuildManager(1)
	c.runUntil(time.Minute, "the rebuild has heard from the nodes", func() bool { return !c.state.IsRebuildWaiting() })
	c.replaceLeader()
	c.runUntilAvailable()
	for index := range 4 {
		testutil.RequireValue(t, "the acknowledgement of a write", c.writeEntry(c.leader.tables.FindTable("events").Partitions[index].ID), true)
	}
}

func TestRebuildCreatesNoPartitionThatMissingStoresMayHold(t *testing.T) {
	c := startCluster(t, 7, 7, 1, view.Options{})
	c.interruptCreation()
	request := &keelsonv1.ContinueRebuildRequest{}
	for _, voter := range c.leader.tables.FindTable("events").Partitions[0].Voters {
		c.nodesByID[voter.Node].isMuted = true
		request.MissingNodes = append(request.MissingNodes, c.nodesByID[voter.Node].heartbeat.Name)
	}
	// The second rebuild no longer waits for the missing stores.
	for nonce := range uint64(2) {
		c.rebuildManager(nonce)
		c.runFor(5 * time.Second)
		request.Generation = c.getStatus().Generation
		c.invokeMethod("ContinueRebuild", request, &keelsonv1.ContinueRebuildResponse{})
		c.runFor(time.Minute)
		testutil.RequireValue(t, "the count of partitions without voters", c.leader.tables.FindTable("events").VoterlessCount, 4)
	}
}

// The primary's entries would reach the slow voter before its SEAL, and the manager could then replace it as missing.
func TestCreationWaitsForSlowVoter(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.dropsCommand = func(n *fakeNode, command *wire.ReplicaCommand) bool {
		return n == c.nodes[0] && command.Type == wire.CommandType_COMMAND_TYPE_SEAL
	}
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: 6}, &keelsonv1.CreateTableResponse{})
	c.runFor(2 * time.Second)
	testutil.RequireValue(t, "the partitions without a primary", c.getStatus().PartitionsWithoutPrimary, 6)
	c.runFor(2 * time.Second)
	testutil.RequireValue(t, "the partitions without a primary after the timeout", c.getStatus().PartitionsWithoutPrimary, 0)
}

// Two nodes take so long to create their replicas that the manager replaces them as missing.
func TestTableOnSlowNodesStaysInItsCells(t *testing.T) {
	c := startCluster(t, 48, 8, 1, view.Options{})
	slow := []*fakeNode{c.nodes[0], c.nodes[9]}
	c.dropsCommand = func(n *fakeNode, command *wire.ReplicaCommand) bool {
		return n.getsNoReset && command.Type == wire.CommandType_COMMAND_TYPE_SEAL
	}
	slow[0].getsNoReset, slow[1].getsNoReset = true, true
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: 480}, &keelsonv1.CreateTableResponse{})
	c.runUntil(time.Minute, "the missing voters are replaced", func() bool { return c.getStatus().CopiesTotal >= 30 })
	slow[0].getsNoReset, slow[1].getsNoReset = false, false
	c.runUntilIdle()
	var peerCounts []int
	for _, n := range c.listOthers(slow...) {
		peerCounts = append(peerCounts, c.leader.nodes.GetNode(n.getID()).CountPeers())
	}
	if slices.Max(peerCounts) > 9 {
		t.Errorf("the peer counts are %v, expected at most 9", peerCounts)
	}
}
