package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	chunkTimeout = 3 * time.Second
	// chunkRetryDelay follows a refusal. The source usually lacks only the latest commit index.
	chunkRetryDelay = 10 * time.Millisecond
	// failedSourceDelay is the time for which other sources take precedence over one that did not answer.
	failedSourceDelay = 30 * time.Second
	// maxChunkBytes bounds the size that a source accepts in a request.
	maxChunkBytes = 4 << 20
	// maxChunkLoads bounds the chunks that one replica reads at a time.
	maxChunkLoads = 4
	// MaxChunkGrowth is the ratio of the largest chunk of a copy to Config.ChunkBytes.
	MaxChunkGrowth = 8
)

// copier pulls a replica's data in chunks, in key order, while the replica applies the live log. Its cursor is
// replica.progress.CopyCursor. It exists until the data is complete and durable.
//
// A chunk may be newer than the applied index, because the entries in between are idempotent. It must not be older,
// so the applied index stays at or below requestIndex while a request is outstanding.
type copier struct {
	replica *replica
	// requestID is 0 while no request is outstanding.
	requestID    uint64
	requestIndex id.Index
	source       address
	// deadline is the timeout of the outstanding request, or the time of the next one.
	deadline   time.Duration
	avoidUntil map[id.Replica]time.Duration
	// refusalCount is the number of refusals since the last chunk.
	refusalCount int
	// copyingSources have refused since the last chunk because their own copy is incomplete.
	copyingSources []id.Replica
	totalBytes     uint64
	// chunkBytes is as small as the round trip allows, because the source encodes a chunk in its shard.
	chunkBytes int
}

func (r *replica) startCopy() {
	r.copy = &copier{replica: r, avoidUntil: map[id.Replica]time.Duration{}, chunkBytes: r.host.config.ChunkBytes}
	r.copy.delayRequest(0)
}

// hasAllData reports whether the store holds the complete state at the applied index.
func (r *replica) hasAllData() bool {
	return len(r.progress.CopyCursor) == 0 && r.progress.AppliedIndex >= r.progress.CopyIndex
}

func (c *copier) limitApply(limit id.Index) id.Index {
	if c.requestID == 0 {
		return limit
	}
	return min(limit, c.requestIndex)
}

func (c *copier) delayRequest(delay time.Duration) {
	c.deadline = c.replica.host.now + delay
	c.replica.scheduleTick(c.deadline)
}

func (c *copier) handleTick() {
	r := c.replica
	h := c.replica.host
	switch {
	case len(r.progress.CopyCursor) == 0:
	case h.now < c.deadline:
		r.scheduleTick(c.deadline)
	case c.requestID != 0:
		c.abandonRequest(failedSourceDelay)
	case r.resetEnd > h.durable || h.environment.GetDiskState() != DiskReady:
		c.delayRequest(chunkRetryDelay)
	default:
		// Entries that were held back for a refused request stay unapplied, so that a slower source can reach them.
		c.sendRequest(r.progress.CopyCursor, r.getApplied())
	}
}

func (c *copier) abandonRequest(avoidFor time.Duration) {
	c.requestID = 0
	c.avoidUntil[c.source.replica] = c.replica.host.now + avoidFor
	c.delayRequest(chunkRetryDelay)
}

func (c *copier) handleDisconnect(node id.Node) {
	if c.requestID != 0 && c.source.Node == node {
		c.abandonRequest(failedSourceDelay)
	}
}

// selectSource prefers secondaries to the primary, the primary to a voter of Old only, and otherwise the voter whose
// failure is the oldest. Without a primary, a voter of Old can be the only reachable one that has applied enough entries.
func (c *copier) selectSource() (source address, found bool) {
	r := c.replica
	configuration := r.getConfiguration()
	voters := configuration.NewVoters
	// The rotation spreads the copies of many partitions over their secondaries.
	firstIndex := int(r.partition.GetIndex()) % max(len(voters), 1)
	var bestRank time.Duration
	for _, member := range slices.Concat(voters[firstIndex:], voters[:firstIndex], configuration.OldVoters) {
		candidate := getAddress(member)
		var rank time.Duration
		if avoidUntil := c.avoidUntil[candidate.replica]; avoidUntil > r.host.now {
			rank = avoidUntil
		} else if !listsReplica(voters, candidate.replica) {
			rank = 2
		} else if candidate.Node == id.Node(configuration.PrimaryNodeId) {
			rank = 1
		}
		if candidate.replica != r.id && (!found || rank < bestRank) {
			source = candidate
			bestRank = rank
			found = true
		}
	}
	return source, found
}

func (c *copier) sendRequest(startKey []byte, minimumIndex id.Index) {
	r := c.replica
	h := c.replica.host
	source, found := c.selectSource()
	if c.areAllSourcesCopying() {
		c.inheritDamage(keys.Range{Start: startKey, End: r.keyRange.End})
		return
	}
	if !found {
		c.delayRequest(chunkTimeout)
		return
	}
	h.nextRequestID++
	c.requestID = h.nextRequestID
	c.requestIndex = minimumIndex
	c.source = source
	message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST, source, 0)
	message.Round = c.requestID
	message.Index = uint64(minimumIndex)
	message.Chunk = &wire.Chunk{StartKey: startKey, MaxBytes: uint32(c.chunkBytes), TotalBytes: c.totalBytes}
	h.environment.Send(source.Node, wire.TrafficClass_TRAFFIC_CLASS_BULK, message)
	c.delayRequest(chunkTimeout)
}

func (c *copier) handleResponse(from address, message *wire.PeerMessage) {
	if c.requestID == 0 || message.Round != c.requestID || from != c.source {
		return
	}
	if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK && !c.isFromOwnHistory(message) {
		message.Type = wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REFUSED
	}
	c.recordSourceState(message)
	if message.Damaged {
		c.inheritDamage(keys.Range{Start: message.Chunk.GetStartKey(), End: message.Chunk.GetEndKey()})
		return
	}
	switch message.Type {
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK:
		c.adoptCommitIndex(message)
		c.installChunk(message.Chunk, id.Index(message.Index))
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REFUSED:
		// The delay grows, so that two sources that keep refusing cannot hide a third.
		c.refusalCount++
		c.abandonRequest(min(chunkRetryDelay<<min(c.refusalCount, 16), failedSourceDelay))
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_MISSING:
		c.abandonRequest(failedSourceDelay)
	default:
	}
}

// isFromOwnHistory reports whether the source's applied entry is in the log, or is one that the primary will send. A
// voter that has yet to learn of a fork has other entries at the same indexes. Release 0.1.0 names no number.
func (c *copier) isFromOwnHistory(response *wire.PeerMessage) bool {
	number := id.ConfigurationNumber(response.IndexNumber)
	return number == 0 || number == c.replica.promised || c.replica.log.containsEntry(number, id.Index(response.Index))
}

// adoptCommitIndex raises the commit index to the source's applied entry if the log contains that entry. The copy ends
// only after the entry is applied, and the partition may have no primary that announces its commit.
func (c *copier) adoptCommitIndex(response *wire.PeerMessage) {
	r := c.replica
	if index := id.Index(response.Index); r.log.containsEntry(id.ConfigurationNumber(response.IndexNumber), index) {
		r.commit = max(r.commit, index)
	}
}

func (c *copier) installChunk(chunk *wire.Chunk, chunkIndex id.Index) {
	r := c.replica
	h := c.replica.host
	progress := &r.progress
	// Request IDs restart with the process, so a response can belong to a request of an earlier one.
	if chunkIndex < r.getApplied() || !bytes.Equal(chunk.StartKey, progress.CopyCursor) {
		return
	}
	c.requestID = 0
	c.refusalCount = 0
	c.totalBytes = chunk.TotalBytes
	progress.CopyCursor = chunk.EndKey
	progress.CopyIndex = max(progress.CopyIndex, uint64(chunkIndex))
	progress.CopiedBytes += uint64(len(chunk.Data))
	h.statistics.CopiedBytes += uint64(len(chunk.Data))
	delay := h.environment.ReserveCopyBandwidth(len(chunk.Data))
	if delay == 0 {
		c.chunkBytes = min(c.chunkBytes*17/16, MaxChunkGrowth*h.config.ChunkBytes)
	} else {
		c.chunkBytes = max(c.chunkBytes*7/8, h.config.ChunkBytes)
	}
	switch {
	case bytes.Equal(chunk.EndKey, r.keyRange.End):
		progress.CopyCursor = nil
	case delay == 0 && h.environment.GetDiskState() == DiskReady:
		// The source reads the next chunk while this one is stored.
		c.sendRequest(chunk.EndKey, min(r.commit, r.durableIndex))
	default:
		c.delayRequest(delay)
	}
	h.config.Store.ReplaceRange(r.partition, keys.Range{Start: chunk.StartKey, End: chunk.EndKey}, chunk.Data, r.getSavedProgress())
	r.applyCommitted()
}

func (r *replica) handleChunkRequest(from address, request *wire.PeerMessage) {
	refusal := r.makeChunkRefusal(from, request.Round)
	keyRange := r.clipChunk(request.Chunk, refusal)
	if !keyRange.IsEmpty() && r.getApplied() >= id.Index(request.Index) && r.chunkLoadCount < maxChunkLoads {
		r.loadChunk(from, request.Round, request.Chunk, keyRange)
		return
	}
	r.host.environment.Send(from.Node, wire.TrafficClass_TRAFFIC_CLASS_BULK, refusal)
	if r.copy == nil && r.commit < id.Index(request.Index) {
		// An idle primary does not repeat a commit index that was lost.
		r.requestCommit()
	}
}

func (r *replica) makeChunkRefusal(to address, requestID uint64) *wire.PeerMessage {
	refusal := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REFUSED, to, 0)
	refusal.Round = requestID
	return refusal
}

// loadChunk completes chunk from a snapshot of keyRange at the present applied index, and sends it.
func (r *replica) loadChunk(to address, requestID uint64, chunk *wire.Chunk, keyRange keys.Range) {
	store := r.host.config.Store
	partitionID, partitionRange := r.partition, r.keyRange
	replicaID := r.id
	index := r.getApplied()
	number := r.log.findRun(index).number
	estimateSize := func(*partition.Rows) {
		if chunk.TotalBytes == 0 {
			chunk.TotalBytes = max(1, store.EstimateSize(partitionID, partitionRange))
		}
	}
	r.chunkLoadCount++
	r.loadSnapshot(keyRange, min(max(int(chunk.MaxBytes), 1), maxChunkBytes), estimateSize, func(rows *partition.Rows, isIntact bool) {
		r.chunkLoadCount--
		if !r.canAnswerAs(replicaID) {
			return
		}
		response := r.makeChunkRefusal(to, requestID)
		if isIntact {
			chunk.EndKey = rows.Covered.End
			chunk.Data = rows.Puts
			response.Type = wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK
			response.Index = uint64(index)
			response.IndexNumber = uint64(number)
			response.Chunk = chunk
		}
		r.host.environment.Send(to.Node, wire.TrafficClass_TRAFFIC_CLASS_BULK, response)
	})
}
