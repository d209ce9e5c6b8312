package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// fakeDisk is a node's file system, of which other programs take otherBytes.
type fakeDisk struct{ totalBytes, otherBytes uint64 }

func (c *fakeCluster) countReplicas(nodeIndex int) int {
	return len(c.leader.nodes.GetNode(c.nodes[nodeIndex].getID()).Partitions)
}

// reportDisk prepares the next heartbeat of a node. getBytes returns the size of a partition.
func (c *fakeCluster) reportDisk(nodeIndex int, disk fakeDisk, getBytes func(index uint32) uint64) {
	n := c.nodes[nodeIndex]
	usedBytes := uint64(0)
	for _, p := range c.leader.nodes.GetNode(n.getID()).Partitions {
		usedBytes += getBytes(p.ID.GetIndex())
	}
	n.heartbeat.UsedBytes, n.heartbeat.DiskTotalBytes = usedBytes, disk.totalBytes
	n.heartbeat.DiskFreeBytes = disk.totalBytes - min(disk.totalBytes, disk.otherBytes+usedBytes)
}

// runWithDisks reports disks every 3 s, as if deletions took that long.
func (c *fakeCluster) runWithDisks(duration time.Duration, disks []fakeDisk, getBytes func(uint32) uint64) {
	for end := c.now + duration; c.now < end; c.runFor(3 * time.Second) {
		for index, disk := range disks {
			c.reportDisk(index, disk, getBytes)
		}
	}
}

// requireQuietWithDisks is requireQuiet for runWithDisks.
func (c *fakeCluster) requireQuietWithDisks(disks []fakeDisk, getBytes func(uint32) uint64) {
	c.t.Helper()
	total := c.getStatus().ReconfigurationsTotal
	c.runWithDisks(10*time.Minute, disks, getBytes)
	testutil.RequireValue(c.t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, total)
}

func (c *fakeCluster) requireReplicaCount(nodeIndex, lowest, highest int) {
	c.t.Helper()
	if count := c.countReplicas(nodeIndex); count < lowest || count > highest {
		c.t.Errorf("node %d has %d replicas, expected %d to %d", nodeIndex, count, lowest, highest)
	}
}

func getOneByte(uint32) uint64 { return 1 }

func TestReplicasFollowCapacity(t *testing.T) {
	c := startCluster(t, 6, 6, 140, view.Options{})
	disks := []fakeDisk{{100, 0}, {100, 0}, {300, 0}, {300, 0}, {300, 0}, {300, 0}}
	c.runWithDisks(time.Minute, disks, getOneByte)
	c.requireReplicaCount(0, 28, 32)
	c.requireReplicaCount(5, 87, 93)
	copyCount := c.getStatus().CopiesTotal
	c.replaceLeader()
	c.runWithDisks(10*time.Minute, disks, getOneByte)
	testutil.RequireValue(t, "the copy count under a new leader", c.getStatus().CopiesTotal, copyCount)
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "other", PartitionCount: 140}, &keelsonv1.CreateTableResponse{})
	c.requireReplicaCount(0, 58, 62)
}

func TestReplicasLeaveDiskAboveHighWatermark(t *testing.T) {
	c := startCluster(t, 5, 5, 100, view.Options{})
	disks := []fakeDisk{{200, 118}, {200, 0}, {200, 0}, {200, 0}, {200, 0}}
	c.runWithDisks(time.Minute, disks, getOneByte)
	c.requireReplicaCount(0, 60, 60)
	disks[0].otherBytes = 130
	c.runWithDisks(time.Minute, disks, getOneByte)
	c.requireReplicaCount(0, 39, 40)
	c.requireQuietWithDisks(disks, getOneByte)
	disks[0].otherBytes = 0
	c.runWithDisks(time.Minute, disks, getOneByte)
	c.requireReplicaCount(0, 58, 60)
}

func TestDiskAboveLowWatermarkGetsNoReplica(t *testing.T) {
	c := startCluster(t, 6, 6, 60, view.Options{})
	disks := []fakeDisk{{1000, 840}, {1000, 0}, {1000, 0}, {1000, 0}, {1000, 0}, {1000, 0}}
	c.runWithDisks(time.Minute, disks, getOneByte)
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "other", PartitionCount: 60}, &keelsonv1.CreateTableResponse{})
	c.killNodes(c.nodes[5])
	c.runWithDisks(10*time.Minute, disks, getOneByte)
	testutil.RequireValue(t, "the under-replicated partitions", c.getStatus().PartitionsUnderReplicated, 0)
	c.requireReplicaCount(0, 30, 30)
}

// Every tenth partition takes 8% of a disk, and the others nothing.
func TestLargeReplicasDoNotMoveBackAndForth(t *testing.T) {
	c := startCluster(t, 5, 5, 100, view.Options{})
	disks := []fakeDisk{{1000, 760}, {1000, 0}, {1000, 0}, {1000, 0}, {1000, 0}}
	getBytes := func(index uint32) uint64 { return 80 * uint64(1-min(index%10, 1)) }
	c.runWithDisks(10*time.Minute, disks, getBytes)
	if free := c.nodes[0].heartbeat.DiskFreeBytes; free < 100 {
		t.Errorf("the disk has %d free bytes, expected at least 100", free)
	}
	c.requireQuietWithDisks(disks, getBytes)
}

// The nodes measure one file system at different times, while its usage and its size vary.
func TestNodesOnOneFileSystemBehaveAsWithoutDisks(t *testing.T) {
	for _, usedBytes := range []uint64{8500, 9000, 9800} {
		c := startCluster(t, 4, 4, 50, view.Options{})
		runOnFileSystem := func(duration time.Duration) {
			for end := c.now + duration; c.now < end; c.runFor(time.Second) {
				for _, n := range c.nodes {
					n.heartbeat.DiskTotalBytes = 10_000 + c.random.Uint64N(50)
					n.heartbeat.DiskFreeBytes = n.heartbeat.DiskTotalBytes - (usedBytes - 50 + c.random.Uint64N(150))
				}
			}
		}
		runOnFileSystem(5 * time.Second)
		c.addNodes(1, 5)
		runOnFileSystem(time.Minute)
		c.requireReplicaCount(4, 29, 31)
		c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "other", PartitionCount: 50}, &keelsonv1.CreateTableResponse{})
		c.requireReplicaCount(4, 59, 61)
		c.killNodes(c.nodes[0])
		runOnFileSystem(7 * time.Minute)
		testutil.RequireValue(t, "the under-replicated partitions", c.getStatus().PartitionsUnderReplicated, 0)
		total := c.getStatus().ReconfigurationsTotal
		runOnFileSystem(10 * time.Minute)
		testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, total)
	}
}

// The replicas of the lost zone would take the other disks to 108%.
func TestRepairOfLostZoneLeavesDisksWritable(t *testing.T) {
	c := startCluster(t, 6, 6, 360, view.Options{CopiesPerNode: 1})
	c.assignZones(3)
	disks := slices.Repeat([]fakeDisk{{250, 0}}, 6)
	c.runWithDisks(time.Minute, disks, getOneByte)
	c.killNodes(c.nodes[:2]...)
	for end := c.now + 6*time.Minute; c.now < end; c.runFor(20 * time.Millisecond) {
		for index, n := range c.nodes {
			c.reportDisk(index, disks[index], getOneByte)
			c.sendHeartbeat(n)
		}
	}
	for index := 2; index < len(disks); index++ {
		c.requireReplicaCount(index, 225, 225)
	}
	c.startNodes(c.nodes[:2]...)
	c.runWithDisks(2*time.Minute, disks, getOneByte)
	testutil.RequireValue(t, "the under-replicated partitions", c.getStatus().PartitionsUnderReplicated, 0)
	c.requireZoneLimit(1)
}

func TestReplacementInheritsCell(t *testing.T) {
	c := startCluster(t, 32, 8, 1000, view.Options{})
	c.killNodes(c.nodes[0])
	c.runUntilIdle()
	c.addNodes(1, 8)
	c.runUntilIdle()
	var peerCounts []int
	for _, n := range c.nodes[1:] {
		peerCounts = append(peerCounts, c.leader.nodes.GetNode(n.getID()).CountPeers())
	}
	if slices.Max(peerCounts) > 14 {
		t.Errorf("the peer counts are %v, expected at most 14", peerCounts)
	}
}

func TestEvictionKeepsSpread(t *testing.T) {
	c := startCluster(t, 5, 5, 20, view.Options{})
	c.assignZones(3)
	copyCount := c.getStatus().CopiesTotal
	// The last node is the only one of its zone.
	c.runWithDisks(time.Minute, []fakeDisk{{1000, 0}, {1000, 0}, {1000, 0}, {1000, 0}, {1000, 930}}, getOneByte)
	testutil.RequireValue(t, "the copy count", c.getStatus().CopiesTotal, copyCount)
}

// A lack of inodes, or a quota that statfs does not report, makes a disk full although it has free blocks.
func TestReplicasLeaveFullDiskWithFreeBlocks(t *testing.T) {
	c := startCluster(t, 4, 4, 40, view.Options{})
	disks := slices.Repeat([]fakeDisk{{1000, 0}}, 4)
	// The quota holds 20 of the node's 30 replicas.
	for end := c.now + 2*time.Minute; c.now < end; c.runWithDisks(time.Second, disks, getOneByte) {
		c.nodes[0].heartbeat.DiskFull = c.countReplicas(0) > 20
	}
	c.requireReplicaCount(0, 17, 20)
	c.runWithDisks(time.Minute, disks, getOneByte)
	c.requireQuietWithDisks(disks, getOneByte)
	c.runWithDisks(time.Hour, disks, getOneByte)
	c.requireReplicaCount(0, 29, 31)
}
