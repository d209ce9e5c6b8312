package replica

import (
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file answers the requests of other replicas' fetchers. A source keeps no state between two chunks.

const (
	// maxChunkLoads bounds the chunks that one replica reads at a time.
	maxChunkLoads = 4
	// While a Host reads maxLargeChunkLoads chunks, further ones have the smallest size.
	maxLargeChunkLoads = 4
)

// Pool is the interface of a sync.Pool.
type Pool interface {
	Get() any
	Put(value any)
}

type emptyPool struct{}

func (emptyPool) Get() any { return nil }
func (emptyPool) Put(any)  {}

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

// clipChunk returns the part of a requested chunk that this replica can send. If it is empty, it fills in refusal.
func (r *replica) clipChunk(request *wire.Chunk, refusal *wire.PeerMessage) keys.Range {
	keyRange := keys.Range{Start: request.StartKey, End: r.keyRange.End}
	if len(request.EndKey) > 0 {
		keyRange = keyRange.Intersect(keys.Range{Start: request.StartKey, End: request.EndKey})
	}
	if r.copy != nil {
		refusal.Copying = true
		return keys.Range{}
	}
	damaged, found := r.findDamage(keyRange)
	if found {
		keyRange.End = damaged.Start
	}
	if found && keyRange.IsEmpty() {
		refusal.Damaged = true
		refusal.Chunk = &wire.Chunk{StartKey: damaged.Start, EndKey: damaged.End}
	}
	return keyRange
}

// loadChunk completes chunk from a snapshot of keyRange at the present applied index, and sends it.
func (r *replica) loadChunk(to address, requestID uint64, chunk *wire.Chunk, keyRange keys.Range) {
	h := r.host
	partitionID, partitionRange := r.partition, r.keyRange
	replicaID := r.id
	index := r.getApplied()
	number := r.log.FindNumber(index)
	query := &partition.Query{Range: keyRange, ByteLimit: min(max(int(chunk.MaxBytes), 1), h.config.MaxChunkBytes)}
	if h.chunkLoadCount >= maxLargeChunkLoads {
		query.ByteLimit = min(query.ByteLimit, h.config.ChunkBytes)
	}
	encoder, isPooled := h.config.EncoderPool.Get().(*run.PortableEncoder)
	if !isPooled {
		encoder = &run.PortableEncoder{}
	}
	// Two extents with this salt begin with the same rows.
	encoder.Reset(xxh3.HashSeed(keyRange.Start, uint64(index)), query.ByteLimit)
	var puts partition.Batch
	checksum := chunkChecksum(index)
	query.VisitRow = func(key, value []byte) {
		if checksum.addRow(key, value); chunk.AcceptsExtent {
			encoder.AddPut(key, value)
		} else {
			puts.Put(key, value)
		}
	}
	completeChunk := func(rows *partition.Rows) {
		chunk.EndKey, chunk.Data, chunk.Extent = rows.Covered.End, puts, encoder.Finish()
		chunk.Checksum = checksum.computeResult(chunk)
		if chunk.TotalBytes == 0 {
			chunk.TotalBytes = max(1, h.config.Store.EstimateSize(partitionID, partitionRange))
		}
	}
	r.chunkLoadCount++
	h.chunkLoadCount++
	r.loadSnapshot(query, completeChunk, func(_ *partition.Rows, isIntact bool) {
		r.chunkLoadCount--
		h.chunkLoadCount--
		if !r.canAnswerAs(replicaID) {
			return
		}
		response := proto.CloneOf(r.makeChunkRefusal(to, requestID))
		if isIntact {
			chunk.DelayMicros = uint64(h.environment.ReserveCopyBandwidth(CopySent, measureChunk(chunk)).Microseconds())
			response.Type = wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK
			response.Index = uint64(index)
			response.IndexNumber = uint64(number)
			response.Chunk = chunk
			r.announceChunk(to, response)
		}
		r.sendChunk(to, response, encoder)
	})
}

// sendChunk takes ownership of response, and of encoder, to whose memory that may refer.
func (r *replica) sendChunk(to address, response *wire.PeerMessage, encoder *run.PortableEncoder) {
	h := r.host
	pool := h.config.EncoderPool
	if h.config.SendLarge != nil && len(response.Chunk.GetExtent()) > h.config.ChunkBytes/2 {
		h.config.SendLarge(to.Node, response, func() { pool.Put(encoder) })
		return
	}
	if !h.environment.Send(to.Node, wire.TrafficClass_TRAFFIC_CLASS_BULK, response) {
		r.sendMessage(to, r.makeChunkRefusal(to, response.Round))
	}
	pool.Put(encoder)
}

func measureChunk(chunk *wire.Chunk) int { return len(chunk.Data) + len(chunk.Extent) }
