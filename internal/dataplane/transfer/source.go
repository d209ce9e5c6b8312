package transfer

import (
	"bytes"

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
	// From busyChunkCount unsent chunks on, a node invites the next request only when the transmission of a chunk begins. From
	// maxUnsentChunkCount on, further ones have the smallest size.
	busyChunkCount, maxUnsentChunkCount = 1, 8
	// rowBytesPerStep is the size of the rows that are encoded between two calls of Config.AwaitCore.
	rowBytesPerStep = 16 << 10
)

// Source serves the chunks of a replica.
type Source struct {
	data *Data
	// loadCount is the number of chunks that it is reading.
	loadCount int
}

// Pool is the interface of a sync.Pool.
type Pool interface {
	Get() any
	Put(value any)
}

type emptyPool struct{}

func (emptyPool) Get() any { return nil }
func (emptyPool) Put(any)  {}

// HandleRequest answers a CHUNK_REQUEST.
func (s *Source) HandleRequest(from partition.Address, request *wire.PeerMessage) {
	d := s.data
	base := id.Index(request.HintIndex)
	if base > d.replica.GetStatus().Commit && d.log.ContainsEntry(id.ConfigurationNumber(request.IndexNumber), base) {
		// A chunk must reach the requester's base, and there may be no primary that announces its commit.
		d.replica.RaiseCommit(base)
		d.replica.ApplyCommitted()
	}
	refusal := s.makeChunkRefusal(from, request.Round)
	keyRange := s.clipChunk(request.Chunk, refusal)
	if !keyRange.IsEmpty() && d.GetApplied() >= id.Index(request.Index) && s.loadCount < maxChunkLoads {
		s.loadChunk(from, request.Round, request.Chunk, keyRange)
		return
	}
	if applied := d.GetApplied(); !keyRange.IsEmpty() && applied < id.Index(request.Index) {
		refusal.Index, refusal.IndexNumber = uint64(applied), uint64(d.log.FindNumber(applied))
	}
	d.host.environment.Send(from.Node, wire.TrafficClass_TRAFFIC_CLASS_BULK, refusal)
	if d.copy == nil && d.replica.GetStatus().Commit < id.Index(request.Index) {
		// An idle primary does not repeat a commit index that was lost.
		d.replica.RequestCommit()
	}
}

func (s *Source) makeChunkRefusal(to partition.Address, requestID uint64) *wire.PeerMessage {
	refusal := s.data.replica.MakeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REFUSED, to)
	refusal.Round = requestID
	return refusal
}

// clipChunk returns the part of a requested chunk that this replica can send. If it is empty, it fills in refusal.
func (s *Source) clipChunk(request *wire.Chunk, refusal *wire.PeerMessage) keys.Range {
	d := s.data
	keyRange := keys.Range{Start: request.StartKey, End: d.keyRange.End}
	if len(request.EndKey) > 0 {
		keyRange = keyRange.Intersect(keys.Range{Start: request.StartKey, End: request.EndKey})
	}
	if d.copy != nil {
		refusal.Copying = !d.IsCloning() // A requester gives its data up if all voters are copying.
		return keys.Range{}
	}
	damaged, found := d.Damage.findOverlap(keyRange)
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
func (s *Source) loadChunk(to partition.Address, requestID uint64, chunk *wire.Chunk, keyRange keys.Range) {
	d := s.data
	h := d.host
	partitionID, partitionRange := d.partition, d.keyRange
	replicaID := d.replica.GetStatus().ID
	index := d.GetApplied()
	number := d.log.FindNumber(index)
	query := &partition.Query{Range: keyRange, ByteLimit: h.selectChunkBytes(int(chunk.MaxBytes))}
	encoder, isPooled := h.config.EncoderPool.Get().(*run.PortableEncoder)
	if !isPooled {
		encoder = &run.PortableEncoder{}
	}
	// Two extents with this salt begin with the same rows.
	encoder.Reset(xxh3.HashSeed(keyRange.Start, uint64(index)), query.ByteLimit)
	var puts partition.Batch
	checksum, stepBytes := chunkChecksum(index), 0
	query.VisitRow = func(key, value []byte) {
		if stepBytes += len(key) + len(value); stepBytes >= rowBytesPerStep {
			stepBytes = 0
			h.config.AwaitCore()
		}
		if checksum.addRow(key, value); chunk.AcceptsExtent {
			encoder.AddPut(key, value)
		} else {
			puts.Put(key, value)
		}
	}
	stack := &stackEncoder{PortableEncoder: encoder, checksum: &checksum, maxLayerCount: h.getMaxLayerCount()}
	if chunk.AcceptsStack {
		query.Base = stack
	}
	isAnnounced := false
	makeAnnouncement := func(end []byte) *wire.PeerMessage {
		if isAnnounced || !chunk.AcceptsExtent || bytes.Equal(end, partitionRange.End) {
			return nil
		}
		isAnnounced = true
		return s.makeAnnouncement(to, requestID, index, end)
	}
	completeChunk := func(rows *partition.Rows) {
		chunk.EndKey, chunk.Data, chunk.Extent = rows.Covered.End, puts, encoder.Finish()
		chunk.Checksum = checksum.computeResult(chunk)
		if chunk.TotalBytes == 0 {
			chunk.TotalBytes = max(1, h.config.Store.EstimateSize(partitionID, partitionRange))
		}
	}
	s.loadCount++
	h.chunkLoadCount++
	d.LoadSnapshot(query, completeChunk, func(_ *partition.Rows, isIntact bool) {
		s.loadCount--
		h.chunkLoadCount--
		if !d.replica.GetStatus().CanAnswerAs(replicaID) {
			return
		}
		response := proto.CloneOf(s.makeChunkRefusal(to, requestID))
		var announcement *wire.PeerMessage
		if isIntact {
			chunk.DelayMicros = uint64(h.environment.ReserveCopyBandwidth(CopySent, measureChunk(chunk)).Microseconds())
			response.Type = wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK
			response.Index = uint64(index)
			response.IndexNumber = uint64(number)
			response.Chunk = chunk
			if chunk.DelayMicros == 0 {
				announcement = makeAnnouncement(chunk.EndKey)
			}
		}
		s.sendChunk(to, announcement, response, encoder)
	})
	// The next request then arrives during this read. A source that is busy, or is at its rate, invites none.
	if stack.expectedEnd != nil && h.chunkLoadCount <= maxLargeChunkLoads/2 && h.countUnsentChunks() < busyChunkCount &&
		h.environment.ReserveCopyBandwidth(CopySent, 0) == 0 {
		s.sendAnnouncement(to, makeAnnouncement(stack.expectedEnd))
	}
}

func (h *Host) selectChunkBytes(requestedBytes int) int {
	if h.chunkLoadCount >= maxLargeChunkLoads || h.countUnsentChunks() >= maxUnsentChunkCount {
		requestedBytes = min(requestedBytes, h.config.ChunkBytes)
	}
	return min(max(requestedBytes, 1), h.config.MaxChunkBytes)
}

func (h *Host) getMaxLayerCount() int {
	if h.environment.GetClusterVersion() < id.ClusterVersion6 {
		return 1
	}
	return run.MaxBaseLayerCount
}

func (h *Host) countUnsentChunks() int {
	return int(h.config.GetUnsentBytes()) / h.config.MaxChunkBytes
}

// stackEncoder implements partition.BaseVisitor.
type stackEncoder struct {
	*run.PortableEncoder
	checksum      *chunkChecksum
	expectedEnd   []byte
	maxLayerCount int
}

func (e *stackEncoder) GetMaxLayerCount() int     { return e.maxLayerCount }
func (e *stackEncoder) SetExpectedEnd(end []byte) { e.expectedEnd = end }

func (e *stackEncoder) SetBase(base []byte) {
	e.checksum.addBase(base)
	e.PortableEncoder.SetBase(base)
}

func (e *stackEncoder) AddDelete(key []byte, hiddenBytes int64) {
	e.checksum.addDelete(key)
	e.PortableEncoder.AddDelete(key, hiddenBytes)
}

// sendChunk takes ownership of response, and of encoder, to whose memory that may refer. announcement may be nil.
func (s *Source) sendChunk(to partition.Address, announcement, response *wire.PeerMessage, encoder *run.PortableEncoder) {
	h := s.data.host
	pool := h.config.EncoderPool
	var isQueued bool
	if h.config.SendLarge != nil && len(response.Chunk.GetExtent()) > h.config.ChunkBytes/2 {
		isQueued = h.config.SendLarge(to.Node, announcement, response, func() { pool.Put(encoder) })
	} else {
		s.sendAnnouncement(to, announcement)
		isQueued = h.environment.Send(to.Node, wire.TrafficClass_TRAFFIC_CLASS_BULK, response)
		pool.Put(encoder)
	}
	if !isQueued {
		h.environment.Send(to.Node, wire.TrafficClass_TRAFFIC_CLASS_DEFAULT, s.makeChunkRefusal(to, response.Round))
	}
}

func measureChunk(chunk *wire.Chunk) int { return len(chunk.Data) + len(chunk.Extent) }

// makeAnnouncement returns what precedes the response to requestID, which reflects index and probably ends at end.
func (s *Source) makeAnnouncement(to partition.Address, requestID uint64, index id.Index, end []byte) *wire.PeerMessage {
	announcement := s.data.replica.MakeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_ANNOUNCED, to)
	announcement.Round, announcement.Index = requestID, uint64(index)
	announcement.Chunk = &wire.Chunk{EndKey: end}
	return announcement
}

// sendAnnouncement accepts nil.
func (s *Source) sendAnnouncement(to partition.Address, announcement *wire.PeerMessage) {
	if announcement != nil {
		s.data.host.environment.Send(to.Node, wire.TrafficClass_TRAFFIC_CLASS_DEFAULT, announcement)
	}
}
