package nodeserver

import (
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// peerBatch holds the decoded messages of one read, by shard. Its messages are reused.
type peerBatch struct {
	byShard [maxShardCount][]*wire.PeerMessage
	unused  []*wire.PeerMessage
	peer    partition.Peer
	// entries holds the messages' entries, and encoded their small payloads.
	entries []wire.Entry
	encoded []byte
	// byteCounts has the memory of each shard's messages.
	byteCounts [maxShardCount]int
	// deliver is the method deliverToShard.
	deliver shardEvent
	// referenceCount counts the reader and the shards that have yet to handle their messages.
	referenceCount atomic.Int32
}

const (
	// messageOverheadBytes approximates the memory of a decoded message apart from its payload.
	messageOverheadBytes = 256
	// maxEncodedBytes bounds peerBatch.encoded. A message below minEncodedBytes rarely has an entry.
	minEncodedBytes, maxEncodedBytes = 128, 64 << 10
)

var peerBatchPool sync.Pool

func acquirePeerBatch() *peerBatch {
	b, found := peerBatchPool.Get().(*peerBatch)
	if !found {
		b = &peerBatch{}
		b.deliver = b.deliverToShard
	}
	b.referenceCount.Store(1)
	clear(b.byteCounts[:])
	b.encoded = b.encoded[:0]
	return b
}

func (b *peerBatch) takeMessage() *wire.PeerMessage {
	if len(b.unused) == 0 {
		return &wire.PeerMessage{}
	}
	message := b.unused[len(b.unused)-1]
	b.unused = b.unused[:len(b.unused)-1]
	return message
}

// decodeMessage allocates only the bytes that a shard retains.
func (b *peerBatch) decodeMessage(message *wire.PeerMessage, encoded []byte) error {
	start := len(b.encoded)
	if len(encoded) < minEncodedBytes || start+len(encoded) > maxEncodedBytes {
		return message.UnmarshalVT(encoded)
	}
	b.encoded = append(b.encoded, encoded...)
	err := decodeExcept(message, b.encoded[start:], entriesField, func(encodedEntry []byte) error {
		b.entries = append(b.entries, wire.Entry{})
		entry := &b.entries[len(b.entries)-1]
		message.Entries = append(message.Entries, entry)
		return entry.UnmarshalVTUnsafe(encodedEntry)
	})
	if err != nil {
		return err
	}
	if message.Chunk != nil || message.Base != nil {
		message.Reset()
		return message.UnmarshalVT(encoded)
	}
	for _, entry := range message.Entries {
		if len(entry.Payload) > entrylog.MaxCopiedPayloadBytes {
			entry.Payload = slices.Clone(entry.Payload)
		}
	}
	return nil
}

func (b *peerBatch) deliverToShard(runner *shardRunner) {
	for _, message := range b.byShard[runner.index] {
		runner.recordReplication(message)
		runner.shard.HandleMessage(b.peer, message)
	}
	b.releaseReference()
}

func (b *peerBatch) releaseReference() {
	if b.referenceCount.Add(-1) > 0 {
		return
	}
	for index, messages := range b.byShard {
		for _, message := range messages {
			clear(message.Entries)
			*message = wire.PeerMessage{Entries: message.Entries[:0]}
		}
		b.unused = append(b.unused, messages...)
		b.byShard[index] = messages[:0]
	}
	clear(b.entries)
	b.entries = b.entries[:0]
	peerBatchPool.Put(b)
}

// handlePeerFrames handles the frames of one read from a node or a manager member.
func (n *node) handlePeerFrames(conn *transport.Conn, frames []transport.Frame) {
	batch := acquirePeerBatch()
	defer batch.releaseReference()
	var shards shardSet
	isSuperseded := n.control.IsSuperseded(conn.GetRemoteHello())
	for _, frame := range frames {
		var err error
		switch {
		case frame.Type == wire.FrameType_FRAME_TYPE_CONTROL:
			err = n.control.HandleFrame(frame.Payload)
		case frame.Type == wire.FrameType_FRAME_TYPE_WORKER:
			err = n.hub.HandleDiscoveryRequest(frame.Payload)
		case frame.Type != wire.FrameType_FRAME_TYPE_PEER:
			err = transport.ErrProtocol
		case n.core.IsActive() && !isSuperseded:
			message := batch.takeMessage()
			if conn.GetRemoteHello().TrafficClass == wire.TrafficClass_TRAFFIC_CLASS_COPY {
				err = decodeLarge(message, frame.Payload, conn.TakeExtent())
			} else {
				err = batch.decodeMessage(message, frame.Payload)
			}
			index := n.findShard(message.Partition).index
			batch.byShard[index] = append(batch.byShard[index], message)
			batch.byteCounts[index] += len(frame.Payload) + messageOverheadBytes
			shards |= 1 << index
		}
		if err != nil {
			conn.CloseWithError(fmt.Errorf("frame of type %v: %w", frame.Type, err))
			return
		}
	}
	batch.peer = partition.Peer{Node: id.Node(conn.GetRemoteHello().NodeId), Store: id.Store(conn.GetRemoteHello().StoreId)}
	batch.referenceCount.Add(int32(bits.OnesCount64(uint64(shards))))
	var full shardSet
	for index, runner := range n.shards {
		if shards&(1<<index) != 0 && runner.lock.inbox.addEvent(batch.deliver, batch.byteCounts[index]) {
			full |= 1 << index
		}
	}
	n.loop.scheduleShards(shards &^ full)
	if full != 0 {
		n.enterShards(full, nil)
	}
}

func (n *node) handleDisconnect(peer transport.Peer, reason error) {
	n.control.HandleDisconnect(peer, reason)
	if peer.Node != 0 {
		n.core.DisconnectShards(peer.Node)
	}
}
