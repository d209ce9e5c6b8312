package nodeserver

import (
	"maps"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Large chunks travel on links of their own, whose packets TCP spaces out. Sent at the network's speed, each chunk would
// queue in front of requests. journal/repair-pacing.md has the measurements.

const (
	// The active links of one direction share linkRateFactor times the node's copy rate, because each pauses between two
	// chunks. minLinkRate keeps a chunk within its timeout.
	linkRateFactor, minLinkRate = 1.5, 8 << 20
	// A link is active for activeLinkDuration after a chunk.
	activeLinkDuration = time.Second
)

// activeLinks holds the time of the last chunk of each peer, for one direction.
type activeLinks struct {
	mutex      sync.Mutex
	chunkTimes map[id.Node]time.Time
}

// computeShare activates the link of peer, and returns its bytes a second.
func (l *activeLinks) computeShare(peer id.Node, now time.Time, copyRate float64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.chunkTimes == nil {
		l.chunkTimes = map[id.Node]time.Time{}
	}
	l.chunkTimes[peer] = now
	maps.DeleteFunc(l.chunkTimes, func(_ id.Node, last time.Time) bool { return now.Sub(last) > activeLinkDuration })
	return uint64(max(linkRateFactor*copyRate/float64(len(l.chunkTimes)), minLinkRate))
}

// computeReceiveRate is replica.Config.ComputeReceiveRate.
func (n *node) computeReceiveRate(source id.Node) uint64 {
	return n.receivingLinks.computeShare(source, time.Now(), n.core.GetCopyRate())
}

// sendLarge is replica.Config.SendLarge.
func (n *node) sendLarge(to id.Node, announcement, message *wire.PeerMessage, done func()) bool {
	link := n.mesh.GetNodeLink(to, wire.TrafficClass_TRAFFIC_CLASS_COPY)
	if announcement != nil {
		link.Enqueue(wire.FrameType_FRAME_TYPE_PEER, announcement)
	}
	byteCount, receiveRate := int64(len(message.Chunk.Extent)), max(message.Chunk.BytesPerSecond, minLinkRate)
	release := func() {
		n.unsentChunkBytes.Add(-byteCount)
		done()
	}
	n.unsentChunkBytes.Add(byteCount)
	isQueued := link.EnqueueExtent(message, release)
	if !isQueued {
		release()
	}
	go func() {
		if conn := link.GetConn(); conn != nil {
			conn.SetPacingRate(min(n.sendingLinks.computeShare(to, time.Now(), n.core.GetCopyRate()), receiveRate))
		}
		link.Flush()
	}()
	return isQueued
}

// decodeLarge decodes a message of sendLarge. The store releases the memory of its extent.
func decodeLarge(message *wire.PeerMessage, encoded, extent []byte) error {
	if extent == nil {
		// Up to release 0.5.0, the extent is in the middle of the message.
		extent = store.AcquireExtentBuffer(len(encoded))
	}
	message.Chunk = &wire.Chunk{Extent: extent}
	return message.UnmarshalVT(encoded)
}

// awaitCopyStep separates the steps of a copy. Only the loop of a node with one core has a gate.
func (n *node) awaitCopyStep() {
	if copies := &n.loop.pacer.Copies; n.coreCount > 1 {
		copies.YieldCore()
	} else {
		n.loop.gate.AwaitSlot()
		copies.RecordStep()
	}
}
