package placement

import (
	"math"
	"slices"
	"time"
)

const (
	// A node whose disk usage is above lowWatermark gets a replica only if no other node gives the same spread.
	// Above highWatermark, replicas leave until the usage is expected to be at lowWatermark.
	lowWatermark, highWatermark = 0.85, 0.90
	// A node that replicas have left is no target of balancing until its usage is below refillWatermark. A replica that
	// is much larger than the mean would otherwise move back and forth.
	refillWatermark = 0.75
	// usageMargin raises lowWatermark to this much above the cluster's usage. Nodes on one file system, which measure it
	// at different times, therefore never differ.
	usageMargin = 0.02
	// capacityTolerance is the relative change of a capacity that is ignored. On ZFS it changes all the time.
	capacityTolerance = 0.05
	// evictionDelay precedes each round of evictions. It lets a node delete the replicas of the last round, and merges end.
	evictionDelay = 10 * time.Second
	// A disk that is full below highWatermark lacks inodes or quota. Each round moves 1/blindEvictionDivisor of its replicas,
	// and balancing returns none for blindRefillDelay.
	blindEvictionDivisor, blindRefillDelay = 8, time.Hour
	// maxFreeShare is the part of the free space that copies may take on a disk that other programs have filled.
	maxFreeShare = 0.25
	// maxEvictionMissCount bounds the partitions of one node for which one call searches a target in vain.
	maxEvictionMissCount = 16
)

// space is what is known about a node's disk. The zero value is an unknown disk, which has the mean capacity and room.
type space struct {
	capacityBytes, dataBytes float64
	usage                    float64
	isFull                   bool
	// usageLimit is lowWatermark, or more in a nearly full cluster.
	usageLimit float64
	// replicaWeight is the capacity relative to the mean. 0 means 1.
	replicaWeight float64

	// evictionCount replicas are still to leave in this round. The next round starts at evictionTime, unless that is 0.
	evictionCount int
	evictionTime  time.Duration
	hasEvicted    bool
	refillTime    time.Duration
}

// RecordSpace takes the size and the free space of the node's file system, and the part of it that is the node's data.
// A totalBytes of 0 means unknown.
func (n *Node) RecordSpace(totalBytes, freeBytes, dataBytes uint64, isFull bool) {
	if totalBytes == 0 {
		n.space = space{}
		return
	}
	total := float64(totalBytes)
	if math.Abs(total-n.capacityBytes) > capacityTolerance*total {
		n.capacityBytes = total
	}
	n.usage, n.dataBytes, n.isFull = 1-float64(freeBytes)/total, float64(dataBytes), isFull
	if n.usage <= lowWatermark && !isFull {
		n.evictionCount = 0
	}
	if !n.isAboveHighWatermark() {
		n.evictionTime = 0
	}
}

// CompareDisks derives each node's weight and usage limit from the disks of the eligible nodes.
func CompareDisks(nodes []*Node) {
	var count, capacityBytes, usedBytes float64
	for _, n := range nodes {
		if n.Eligible && n.capacityBytes > 0 {
			count++
			capacityBytes += n.capacityBytes
			usedBytes += n.usage * n.capacityBytes
		}
	}
	for _, n := range nodes {
		if n.capacityBytes > 0 && count > 0 {
			n.replicaWeight = n.capacityBytes * count / capacityBytes
			n.usageLimit = max(lowWatermark, usedBytes/capacityBytes+usageMargin)
		}
	}
}

// isAboveHighWatermark includes a disk that is full although it has free blocks.
func (n *Node) isAboveHighWatermark() bool { return n.usage > highWatermark || n.isFull }

func (n *Node) isShortOfSpace() bool { return n.usageLimit > 0 && n.usage > n.usageLimit }

// CanHold reports whether n has room for a further replica of replicaBytes, without regard to its copies in progress.
func (n *Node) CanHold(replicaBytes float64) bool { return n.CanHoldAfterDeletion(replicaBytes, 0) }

// CanStartCopy is CanHold once the copies in progress are complete.
func (n *Node) CanStartCopy(replicaBytes float64) bool {
	return n.CanHold(n.IncomingBytes + replicaBytes)
}

// CanHoldAfterDeletion is CanHold without deletedBytes of the node's files. Even a repair stops at highWatermark: the replicas
// of a lost zone would fill the other disks, and stop all writes. On a disk that other programs have filled, a small replica
// changes little.
func (n *Node) CanHoldAfterDeletion(replicaBytes, deletedBytes float64) bool {
	usedBytes := n.usage*n.capacityBytes - deletedBytes
	return n.capacityBytes == 0 || usedBytes+replicaBytes <= highWatermark*n.capacityBytes ||
		n.dataBytes+replicaBytes <= n.capacityBytes/2 && replicaBytes <= maxFreeShare*(n.capacityBytes-usedBytes)
}

// EstimateReplicaBytes returns the mean size of the node's replicas.
func (n *Node) EstimateReplicaBytes() float64 {
	return n.dataBytes / float64(max(n.replicaCount+n.OutgoingCount-n.CopyCount, 1))
}

// hasRoom reports whether n stays within usageLimit with one more copy from source, if its other copies are as large.
func (n *Node) hasRoom(source *Node, usageLimit float64) bool {
	return n.usageLimit == 0 || n.usage+float64(n.CopyCount+1)*source.EstimateReplicaBytes()/n.capacityBytes <= usageLimit
}

// measureDrawback rates n as the location of a replica beside those on kept, by spread, then by links, and then by space.
func measureDrawback(kept []*Node, n *Node) int {
	drawback := 4 * MeasureCrowding(kept, n, nil)
	if n.IsImpaired {
		drawback += 2
	}
	if n.isShortOfSpace() {
		drawback++
	}
	return drawback
}

// omitShortOfSpace returns the nodes that are not short of space, if they give replicaCount replicas the same spread.
// Otherwise it returns nodes.
func omitShortOfSpace(nodes []*Node, replicaCount int) []*Node {
	if !slices.ContainsFunc(nodes, (*Node).isShortOfSpace) {
		return nodes
	}
	others := slices.DeleteFunc(slices.Clone(nodes), (*Node).isShortOfSpace)
	if !MeasureTopology(others, true).IsEquivalent(MeasureTopology(nodes, true), replicaCount) {
		return nodes
	}
	return others
}

// EvictReplicas starts up to moveLimit moves from the nodes above highWatermark to the eligible ones that stay below
// lowWatermark, with at most copyLimit copies from and to each. No move reduces a partition's spread. It returns the
// number of moves.
func EvictReplicas(now time.Duration, nodes []*Node, mover Mover, copyLimit, moveLimit int) (moveCount int) {
	scanCount := 0
	for _, source := range nodes {
		if source.planEvictions(now); source.evictionCount == 0 || scanCount > maxScanCount {
			continue
		}
		listTargets := func() []*Node {
			return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool {
				return n.capacityBytes == 0 || n.hasEvicted || !n.hasRoom(source, lowWatermark)
			})
		}
		candidates, missCount := listTargets(), 0
		scanCount += len(nodes) / 8
		for partition, replicas := range mover.ListMovable(source) {
			if len(candidates) == 0 || moveCount >= moveLimit || missCount == maxEvictionMissCount ||
				source.evictionCount == 0 || source.OutgoingCount >= copyLimit {
				break
			}
			scanCount += len(candidates) / 8
			kept := slices.DeleteFunc(slices.Clone(replicas), func(n *Node) bool { return n == source })
			target := ChooseTarget(candidates, kept, nil, mover.GetReplicaBytes(partition), copyLimit)
			if target == nil || !keepsSpread(replicas, source, target) {
				missCount++
				continue
			}
			mover.MoveReplica(partition, source, target)
			moveCount++
			source.evictionCount--
			source.hasEvicted, source.evictionTime = true, now+evictionDelay
			if source.isFull && source.usage <= highWatermark {
				source.refillTime = now + blindRefillDelay
			}
			candidates = listTargets()
		}
	}
	return moveCount
}

// planEvictions starts a round once n has been above highWatermark, without an outgoing copy, for evictionDelay.
func (n *Node) planEvictions(now time.Duration) {
	n.hasEvicted = n.hasEvicted && (n.usage >= refillWatermark || now < n.refillTime)
	switch {
	case !n.isAboveHighWatermark():
	case n.evictionTime == 0 || n.OutgoingCount > 0:
		n.evictionTime = now + evictionDelay
	case now >= n.evictionTime:
		excessBytes := (n.usage - lowWatermark) * n.capacityBytes
		n.evictionCount = int(min(math.Ceil(excessBytes/max(n.EstimateReplicaBytes(), 1)), float64(n.replicaCount)))
		if n.usage <= highWatermark {
			n.evictionCount = (n.replicaCount + blindEvictionDivisor - 1) / blindEvictionDivisor
		}
	}
}
