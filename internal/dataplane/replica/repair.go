package replica

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// minRepairTimeout doubles with each pass that repairs nothing, up to maxRepairTimeout.
	minRepairTimeout, maxRepairTimeout = 500 * time.Millisecond, 8 * time.Second
	// maxPassDelay bounds the time between two passes over the damaged ranges.
	maxPassDelay = time.Second
	// maxRefusalCount is the number of requests to a source that has not applied enough, before the next one is asked.
	maxRefusalCount = 4
	// maxRecordedBytes bounds the mutations that wait for one chunk.
	maxRecordedBytes = 16 << 20
)

// repairer fetches a replica's damaged ranges in chunks. It passes over them in key order, asks each other voter in turn
// for each, and skips what none can send.
//
// A copier holds its applied index back, so that no chunk is older. That would stall the writes of a primary, so a
// repairer instead records the mutations that it applies meanwhile, and replays them on the chunk.
type repairer struct {
	replica *replica
	// cursor is the key from which the pass continues.
	cursor []byte
	// idlePassCount is the number of passes since the last chunk.
	idlePassCount int
	// deadline is the timeout of the attempt's request or chunk, or the time of the next request.
	deadline time.Duration
	attempt  *repairAttempt
	// silentSource is the latest source that did not answer. It is asked last.
	silentSource address
	// lost is the damage that all other voters have too, as of the latest pass.
	lost keys.RangeSet
}

// repairAttempt is the search for one chunk.
type repairAttempt struct {
	target keys.Range
	// number is that of the configuration that listed the sources.
	number uint64
	// sources are yet to be asked, the current one first.
	sources      []address
	refusalCount int
	// requestID is 0 while no request is outstanding.
	requestID uint64
	// mutations are those that touch target, in the entries after firstIndex that the replica has applied.
	firstIndex id.Index
	mutations  partition.Batch
	// unavailableEnd is the lowest end of the ranges that the sources have reported as damaged, and isLost is true if all
	// of them did.
	unavailableEnd []byte
	isLost         bool
	// response holds a chunk until the replica has applied its index.
	response *wire.PeerMessage
}

func (p *repairer) delayRequest(delay time.Duration) {
	p.deadline = p.replica.host.now + delay
	p.replica.scheduleTick(p.deadline)
}

func (p *repairer) handleTick() {
	r := p.replica
	h := p.replica.host
	switch {
	case r.copy != nil || r.quarantine != nil || h.environment.GetDiskState() == DiskFull:
		p.attempt = nil
		p.delayRequest(maxPassDelay / 4)
	case h.now < p.deadline:
		r.scheduleTick(p.deadline)
	case p.attempt == nil:
		p.beginAttempt()
	case p.attempt.requestID != 0 || p.attempt.response != nil:
		p.silentSource = p.attempt.sources[0]
		p.skipSource(nil)
	default:
		p.sendRequest()
	}
}

func (p *repairer) beginAttempt() {
	r := p.replica
	if p.cursor == nil {
		r.announceDamage()
	}
	target, found := r.damage.ranges.FindOverlap(keys.Range{Start: p.cursor, End: r.keyRange.End})
	if !found {
		p.cursor = nil
		p.idlePassCount++
		p.delayRequest(retry.DoubleDelay(chunkRetryDelay, p.idlePassCount, maxPassDelay))
		return
	}
	p.attempt = &repairAttempt{
		target: target, number: r.getConfiguration().Number, sources: p.listSources(), firstIndex: r.getApplied(),
		unavailableEnd: target.End, isLost: true,
	}
	p.sendRequest()
}

// resetBackoff follows the application of a configuration change, which may have made a source available: without a
// primary, a voter cannot learn the commit index that a request needs. It cancels an attempt that has no chunk, because
// that may be waiting up to maxRepairTimeout for a silent source. p may be nil.
func (p *repairer) resetBackoff() {
	if p == nil {
		return
	}
	p.idlePassCount = 0
	if p.attempt != nil && p.attempt.response == nil {
		p.attempt = nil
		p.delayRequest(0)
	}
}

// listSources returns the other voters, those of Old included: secondaries, then the primary, then the silent source.
func (p *repairer) listSources() (sources []address) {
	r := p.replica
	configuration := r.getConfiguration()
	for _, member := range slices.Concat(configuration.NewVoters, configuration.OldVoters) {
		if source := getAddress(member); source.replica != r.id && !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	getRank := func(source address) int {
		switch {
		case source == p.silentSource:
			return 2
		case source.Node == id.Node(configuration.PrimaryNodeId):
			return 1
		default:
			return 0
		}
	}
	slices.SortStableFunc(sources, func(a, b address) int { return getRank(a) - getRank(b) })
	return sources
}

func (p *repairer) sendRequest() {
	r := p.replica
	h := p.replica.host
	attempt := p.attempt
	if len(attempt.sources) == 0 {
		p.skipRange()
		return
	}
	h.nextRequestID++
	attempt.requestID = h.nextRequestID
	message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST, attempt.sources[0], 0)
	message.Round = attempt.requestID
	message.Index = uint64(attempt.firstIndex)
	// TotalBytes spares the source an estimate.
	message.Chunk = &wire.Chunk{StartKey: attempt.target.Start, EndKey: attempt.target.End, MaxBytes: uint32(h.config.ChunkBytes), TotalBytes: 1}
	h.environment.Send(attempt.sources[0].Node, wire.TrafficClass_TRAFFIC_CLASS_BULK, message)
	p.delayRequest(retry.DoubleDelay(minRepairTimeout, p.idlePassCount, maxRepairTimeout))
}

// skipSource asks the next source. damagedEnd is the end of the current one's damage at the target, if it has any.
func (p *repairer) skipSource(damagedEnd []byte) {
	attempt := p.attempt
	if damagedEnd == nil {
		attempt.isLost = false
	} else if bytes.Compare(damagedEnd, attempt.unavailableEnd) < 0 {
		attempt.unavailableEnd = damagedEnd
	}
	attempt.sources = attempt.sources[1:]
	attempt.refusalCount = 0
	attempt.response = nil
	p.sendRequest()
}

// skipRange continues the pass at the first key that a source may have.
func (p *repairer) skipRange() {
	r := p.replica
	attempt := p.attempt
	skipped := keys.Range{Start: attempt.target.Start, End: attempt.unavailableEnd}
	switch _, wasLost := p.lost.FindOverlap(skipped); {
	case attempt.isLost && !p.lost.Covers(skipped) && r.damage.ranges.Covers(skipped):
		p.lost = p.lost.Add(skipped)
		r.reportDamage()
	case !attempt.isLost && wasLost:
		p.lost = p.lost.Remove(skipped)
		r.reportDamage()
	}
	p.cursor = skipped.End
	p.attempt = nil
	p.delayRequest(0)
}

// isResponse reports whether message answers the outstanding request. p may be nil.
func (p *repairer) isResponse(from address, message *wire.PeerMessage) bool {
	isChunkResponse := message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK ||
		message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REFUSED || message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_MISSING
	return p != nil && isChunkResponse && p.attempt != nil && message.Round != 0 && message.Round == p.attempt.requestID && from == p.attempt.sources[0]
}

func (p *repairer) handleResponse(message *wire.PeerMessage) {
	r := p.replica
	attempt := p.attempt
	attempt.requestID = 0
	// Request IDs restart with the process, so a response can belong to a request of an earlier one.
	isAtTarget := bytes.Equal(message.Chunk.GetStartKey(), attempt.target.Start) && bytes.Compare(message.Chunk.GetEndKey(), attempt.target.Start) > 0
	switch {
	case message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK && isAtTarget && id.Index(message.Index) >= attempt.firstIndex:
		attempt.response = &wire.PeerMessage{Index: message.Index, IndexNumber: message.IndexNumber, Chunk: message.Chunk}
		if r.commit < id.Index(message.Index) {
			r.requestCommit()
		}
		p.maybeInstallChunk()
	case message.Damaged && isAtTarget:
		p.skipSource(message.Chunk.EndKey)
	case message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_MISSING || message.Copying || attempt.refusalCount == maxRefusalCount:
		p.skipSource(nil)
	default:
		p.delayRequest(chunkRetryDelay << attempt.refusalCount)
		attempt.refusalCount++
	}
}

// recordMutations takes the batch of the next applied entry.
func (p *repairer) recordMutations(batch partition.Batch) {
	attempt := p.attempt
	if attempt == nil {
		return
	}
	for mutation := range batch.IterateMutations() {
		switch {
		case mutation.Operation == partition.OperationDeleteRange:
			attempt.mutations.DeleteRange(mutation.Key, mutation.Value)
		case !attempt.target.Contains(mutation.Key):
		case mutation.Operation == partition.OperationDelete:
			attempt.mutations.Delete(mutation.Key)
		default:
			attempt.mutations.Put(mutation.Key, mutation.Value)
		}
	}
	if len(attempt.mutations) > maxRecordedBytes {
		p.attempt = nil
		p.delayRequest(0)
	}
}

// maybeInstallChunk replaces a range once the replica has applied the index of its chunk. p may be nil.
func (p *repairer) maybeInstallChunk() {
	if p == nil || p.attempt == nil || p.attempt.response == nil || p.replica.getApplied() < id.Index(p.attempt.response.Index) {
		return
	}
	r := p.replica
	h := p.replica.host
	attempt := p.attempt
	p.attempt = nil
	if r.quarantine != nil || !r.sharesHistory(attempt) {
		p.silentSource = attempt.sources[0]
		p.delayRequest(chunkRetryDelay)
		return
	}
	chunk := attempt.response.Chunk
	// A source of release 0.1.0 ignores the end of the request.
	repaired := attempt.target.Intersect(keys.Range{Start: chunk.StartKey, End: chunk.EndKey})
	rows := replayMutations(repaired, chunk.Data, attempt.mutations)
	p.cursor = repaired.End
	p.idlePassCount = 0
	p.delayRequest(h.environment.ReserveCopyBandwidth(len(chunk.Data)))
	h.statistics.RepairedBytes += uint64(len(rows))
	r.removeDamage(repaired)
	r.replaceRange(repaired, rows)
}

// sharesHistory reports whether the chunk of attempt reflects entries of this replica's log. After a forced recovery, an
// abandoned source has other entries at the same indexes. A source of release 0.1.0 does not name its entry's number.
func (r *replica) sharesHistory(attempt *repairAttempt) bool {
	index := id.Index(attempt.response.Index)
	number := id.ConfigurationNumber(attempt.response.IndexNumber)
	if number == 0 {
		return attempt.number == r.getConfiguration().Number
	}
	return index >= r.log.getBaseIndex() && r.log.containsEntry(number, index)
}

// replayMutations returns the puts, in key order, that keyRange holds after puts and then mutations. It does not matter
// if puts already reflects some of the mutations.
func replayMutations(keyRange keys.Range, puts, mutations partition.Batch) (rows partition.Batch) {
	values := map[string][]byte{}
	for _, batch := range []partition.Batch{puts, mutations} {
		for mutation := range batch.IterateMutations() {
			switch {
			case mutation.Operation == partition.OperationDeleteRange:
				maps.DeleteFunc(values, func(key string, _ []byte) bool { return key >= string(mutation.Key) && key < string(mutation.Value) })
			case mutation.Operation == partition.OperationDelete:
				delete(values, string(mutation.Key))
			case keyRange.Contains(mutation.Key):
				values[string(mutation.Key)] = mutation.Value
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		rows.Put([]byte(key), values[key])
	}
	return rows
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

// inheritDamage lets a copy skip a range that no source has offered, so that one lost range cannot keep the replica from
// the others. It keeps the rows that it has there, and repairs the range afterwards.
func (c *copier) inheritDamage(skipped keys.Range) {
	r := c.replica
	c.requestID = 0
	if !bytes.Equal(skipped.Start, r.progress.CopyCursor) || skipped.IsEmpty() {
		c.delayRequest(chunkRetryDelay)
		return
	}
	r.progress.CopyCursor = skipped.End
	if bytes.Compare(skipped.End, r.keyRange.End) >= 0 {
		r.progress.CopyCursor = nil
	}
	r.addDamage(skipped)
	c.delayRequest(0)
	r.applyCommitted()
}

func (c *copier) recordSourceState(response *wire.PeerMessage) {
	c.copyingSources = slices.DeleteFunc(c.copyingSources, func(source id.Replica) bool {
		return source == c.source.replica || response.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK
	})
	if response.Copying {
		c.copyingSources = append(c.copyingSources, c.source.replica)
	}
}

// areAllSourcesCopying reports whether every other voter has refused the chunk because its own copy is incomplete. Only
// damage causes that, and no copy would ever end.
func (c *copier) areAllSourcesCopying() bool {
	r := c.replica
	configuration := r.getConfiguration()
	return r.quarantine == nil && listsReplica(configuration.NewVoters, r.id) &&
		!slices.ContainsFunc(slices.Concat(configuration.NewVoters, configuration.OldVoters), func(member *wire.Member) bool {
			replicaID := id.Replica(member.ReplicaId)
			return replicaID != r.id && !slices.Contains(c.copyingSources, replicaID)
		})
}
