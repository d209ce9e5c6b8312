package transfer

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A replica's missing ranges are the keys from its copy cursor on, and its damaged ranges. The fetcher gets them in
// that order, in chunks. An attempt asks each other voter in turn for the first missing key, and a source answers with
// the rows from there on, from one snapshot and with its applied index (source.go). A copy reads ahead (readahead.go).
// A range that has only been unreadable comes from the replica's own store, if that can read it again (repair.go).
//
// The invariants:
//  1. A range stops being missing in the store call that replaces its rows. The progress record holds the missing ranges,
//     so a fetch resumes after any restart, from any source.
//  2. No applied entry is lost. A chunk reflects at least the entries up to its attempt's firstIndex. A copy applies no
//     later ones while that attempt is the current one (copy.go); a repair replays them on the chunk (repair.go).
//  3. No client sees an entry early. A repair holds a newer chunk until its index is applied. A copy installs it, and the
//     replica is not consistent before it has applied that index. If it has another entry there, the copy starts again.
//  4. A chunk is installed only if its index belongs to this replica's history, and an extent only after all its
//     checksums have been verified, outside the shard.
//  5. A range that no source has keeps no other range from being fetched.
//
// journal/fetcher.md has the alternatives and the measurements.

const (
	// ChunkTimeout is that of a copy's request. A client may be waiting for a repair, whose chunks are small, so its timeout
	// begins at minRepairTimeout, and doubles with each pass that repairs nothing.
	ChunkTimeout                       = 3 * time.Second
	minRepairTimeout, MaxRepairTimeout = 500 * time.Millisecond, 8 * time.Second
	// ChunkRetryDelay follows a refusal. The source usually lacks only the latest commit index.
	ChunkRetryDelay = 10 * time.Millisecond
	// maxPassDelay bounds the time between two passes over the missing ranges.
	maxPassDelay = time.Second
	// maxRefusalCount is the number of requests to a source that has not applied enough, before the next one is asked.
	maxRefusalCount = 4
	// silentSourceDelay is the time for which a node that has not answered is asked last.
	silentSourceDelay = 5 * time.Minute
	// disconnectedSourceDelay is the same after a lost connection. Each failed dial renews it.
	disconnectedSourceDelay = 2 * MaxSourceDelay
	// A copy stays with its source unless that asks for more than maxLastSourceDelay. Another one's extents begin at other
	// keys, so it would have to encode the next chunk.
	maxLastSourceDelay = 500 * time.Millisecond
	// maxLargeChunks bounds the memory of a Host's attempts whose chunks exceed Config.ChunkBytes.
	maxLargeChunks = 2
)

// rangeFetcher passes over a replica's missing ranges in key order.
type rangeFetcher struct {
	data *Data
	// cursor is the key from which the pass over the damaged ranges continues.
	cursor []byte
	// idlePassCount is the number of passes since the last chunk.
	idlePassCount int
	// failureDuration is the time that those passes of a copy have taken.
	failureDuration time.Duration
	// deadline is the timeout of the attempt's request or chunk, or the time of the next request.
	deadline time.Duration
	// chunkBytes is the size of the next request.
	chunkBytes int
	// A copy sends no request before pacedUntil, and none to a source before its time in delayedUntil.
	pacedUntil   time.Duration
	delayedUntil map[id.Node]time.Duration
	// nextApplyTime is the earliest at which a read-ahead attempt gets a higher firstIndex than its predecessor.
	nextApplyTime time.Duration
	// isFast is true if the last chunk has permitted maxChunkGrowth.
	isFast bool
	// hasWaited is true once a copy has asked for the delay of its first request.
	hasWaited bool
	// lastSource has sent the latest chunk of a copy.
	lastSource partition.Address
	// attempt is the current one. readAhead holds those for the following ranges, in key order.
	attempt   *fetchAttempt
	readAhead []*fetchAttempt
}

// fetchAttempt is the search for one chunk.
type fetchAttempt struct {
	target              keys.Range
	isCopy, isReadAhead bool
	startTime           time.Duration
	// successor is a read-ahead attempt that has not sent its request.
	successor *fetchAttempt
	// number is that of the configuration that listed the sources.
	number uint64
	// sources are yet to be asked, the current one first.
	sources []partition.Address
	// Of all sourceCount sources, damagedCount have reported damage at the target, and copyingCount an incomplete copy.
	sourceCount, damagedCount, copyingCount int
	// unavailableEnd is the lowest end of the reported damage.
	unavailableEnd []byte
	refusalCount   int
	// olderIndex is the highest applied index of the sources that were behind firstIndex, or 0.
	olderIndex id.Index
	// requestID is 0 while no request is outstanding.
	requestID   uint64
	requestTime time.Duration
	// firstIndex is at least the applied index at the start. mutations are those of later applied entries that touch target.
	firstIndex id.Index
	mutations  partition.Batch
	// response holds a chunk until it is verified and can be installed.
	response   *wire.PeerMessage
	isVerified bool
}

// startFetcher follows the addition of a missing range.
func (d *Data) startFetcher() {
	if d.fetcher == nil {
		d.fetcher = &rangeFetcher{data: d, chunkBytes: d.host.config.ChunkBytes, delayedUntil: map[id.Node]time.Duration{}}
		d.fetcher.delayRequest(0)
	}
}

func (d *Data) stopFetcher() {
	if d.fetcher != nil {
		d.fetcher.releaseAttempt()
		d.fetcher = nil
	}
}

// getAttempt accepts a nil f.
func (f *rangeFetcher) getAttempt() *fetchAttempt {
	if f == nil {
		return nil
	}
	return f.attempt
}

func (f *rangeFetcher) delayRequest(delay time.Duration) {
	f.deadline = f.data.host.now + delay
	f.data.replica.ScheduleTick(f.deadline)
}

// endAttempt begins the next one after delay.
func (f *rangeFetcher) endAttempt(delay time.Duration) {
	f.releaseAttempt()
	f.delayRequest(delay)
}

func (f *rangeFetcher) releaseAttempt() {
	f.attempt, f.readAhead = nil, nil
	queue := &f.data.host.largeQueue
	if index := slices.Index(*queue, f); index >= 0 {
		*queue = slices.Delete(*queue, index, index+1)
		if index < maxLargeChunks && len(*queue) >= maxLargeChunks {
			(*queue)[maxLargeChunks-1].delayRequest(0)
		}
	}
}

// acquireMemory reports whether an attempt may begin. Otherwise releaseAttempt of another fetcher causes a tick.
func (f *rangeFetcher) acquireMemory() bool {
	h := f.data.host
	queue := &h.largeQueue
	if f.chunkBytes > h.config.ChunkBytes && !slices.Contains(*queue, f) {
		*queue = append(*queue, f)
	}
	return slices.Index(*queue, f) < maxLargeChunks
}

func (f *rangeFetcher) handleTick() {
	d := f.data
	h := d.host
	isCopy := len(d.progress.CopyCursor) > 0
	switch {
	case !isCopy && d.copy != nil:
		d.stopFetcher() // The end of the copy starts the repair.
	case d.awaitsClone():
		d.requestClone()
	case d.replica.GetStatus().IsQuarantined || h.environment.GetDiskState() >= partition.DiskFull:
		f.endAttempt(maxPassDelay / 4)
	case h.now < f.deadline:
		d.replica.ScheduleTick(f.deadline)
	case f.attempt != nil && (f.attempt.requestID != 0 || f.attempt.response != nil):
		f.skipSilentSource()
	case f.attempt != nil:
		f.sendRequest()
	case h.config.Store.HasChunkBacklog() || isCopy && (!d.replica.GetStatus().IsLogDurable || !h.CanStoreChunk()):
		f.delayRequest(ChunkRetryDelay)
	case !isCopy:
		f.continuePass()
	case !f.hasWaited:
		// The first chunk is small, but a node that pauses its copies must not start thousands of them.
		f.hasWaited = true
		f.deadline = h.now + h.environment.ReserveCopyBandwidth(CopyReceived, 0)
		f.handleTick()
	case f.acquireMemory():
		f.beginAttempt(keys.Range{Start: d.progress.CopyCursor, End: d.keyRange.End}, true)
	}
}

func (f *rangeFetcher) continuePass() {
	d := f.data
	if f.cursor == nil {
		d.replica.AnnounceStatus()
	}
	if target, found := d.Damage.ranges.FindOverlap(keys.Range{Start: f.cursor, End: d.keyRange.End}); found {
		f.chunkBytes = d.host.config.ChunkBytes
		f.beginAttempt(target, false)
	} else {
		f.endPass()
	}
}

func (f *rangeFetcher) endPass() {
	f.cursor = nil
	f.idlePassCount++
	f.endAttempt(retry.DoubleDelay(ChunkRetryDelay, f.idlePassCount, maxPassDelay))
}

func (f *rangeFetcher) beginAttempt(target keys.Range, isCopy bool) {
	d := f.data
	sources, firstIndex := d.listSources(), d.GetApplied()
	if isCopy && d.isBehindCache() {
		// The entries are read from the disk, which takes longer than the time between two attempts.
		firstIndex = max(firstIndex, d.copy.sourceIndex)
	}
	f.attempt = &fetchAttempt{
		target: target, isCopy: isCopy, number: d.log.GetConfiguration().Number, sources: sources, sourceCount: len(sources),
		firstIndex: firstIndex, unavailableEnd: target.End, startTime: d.host.now,
	}
	if isCopy || !f.loadOwnChunk() {
		f.sendRequest()
	}
}

// resetBackoff follows the application of a configuration change, which may have made a source available: without a
// primary, a voter cannot learn the commit index that a request needs. It cancels an attempt that has no chunk, because
// that may be waiting up to MaxRepairTimeout for a silent source. f may be nil.
func (f *rangeFetcher) resetBackoff() {
	if f == nil {
		return
	}
	f.idlePassCount = 0
	if f.attempt != nil && f.attempt.response == nil {
		f.endAttempt(0)
	}
}

// listSources returns the other voters: the last source, secondaries, the primary, voters of Old only, those that have asked for a delay,
// and then the silent ones, the latest last. A busy source therefore sends fewer chunks than the others. Without a primary,
// a voter of Old can be the only reachable one that has applied enough entries.
func (d *Data) listSources() (sources []partition.Address) {
	h := d.host
	configuration := d.log.GetConfiguration()
	voters := configuration.NewVoters
	// The rotation spreads the copies of many partitions over their secondaries.
	firstIndex := int(d.partition.GetIndex()) % max(len(voters), 1)
	for _, member := range slices.Concat(voters[firstIndex:], voters[:firstIndex], configuration.OldVoters) {
		if source := partition.GetAddress(member); source.Replica != d.replica.GetStatus().ID &&
			!slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	getRank := func(source partition.Address) time.Duration {
		switch silentUntil := h.silentUntil[source.Node]; {
		case silentUntil > h.now:
			return silentUntil
		case source == d.fetcher.lastSource && d.fetcher.delayedUntil[source.Node] <= h.now+maxLastSourceDelay:
			return -1
		case d.fetcher.delayedUntil[source.Node] > h.now:
			return d.fetcher.delayedUntil[source.Node]
		case !partition.ListsReplica(voters, source.Replica):
			return 2
		case source.Node == id.Node(configuration.PrimaryNodeId):
			return 1
		default:
			return 0
		}
	}
	slices.SortStableFunc(sources, func(a, b partition.Address) int { return cmp.Compare(getRank(a), getRank(b)) })
	return sources
}

// sendRequest continues the current attempt with its first source.
func (f *rangeFetcher) sendRequest() {
	attempt := f.attempt
	attempt.successor, f.readAhead = nil, nil
	if len(attempt.sources) == 0 {
		f.skipRange()
		return
	}
	if delay := f.getSourceDelay(attempt); delay > 0 {
		attempt.requestID = 0
		f.delayRequest(delay)
		return
	}
	timeout := ChunkTimeout
	if !attempt.isCopy {
		timeout = retry.DoubleDelay(minRepairTimeout, f.idlePassCount, MaxRepairTimeout)
	}
	f.requestChunk(attempt)
	f.delayRequest(timeout)
}

func (f *rangeFetcher) getSourceDelay(attempt *fetchAttempt) time.Duration {
	return f.delayedUntil[attempt.sources[0].Node] - f.data.host.now
}

func (f *rangeFetcher) requestChunk(attempt *fetchAttempt) {
	d := f.data
	h := d.host
	h.nextRequestID++
	attempt.requestID, attempt.requestTime = h.nextRequestID, h.now
	message := d.replica.MakeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST, attempt.sources[0])
	message.Round = attempt.requestID
	message.Index = uint64(attempt.firstIndex)
	// A TotalBytes of 1 spares the source an estimate.
	message.Chunk = &wire.Chunk{StartKey: attempt.target.Start, EndKey: attempt.target.End, MaxBytes: uint32(f.chunkBytes), TotalBytes: 1}
	if attempt.isCopy {
		message.HintIndex, message.IndexNumber = d.log.GetBase().Index, d.log.GetBase().Number
		message.Chunk.TotalBytes, message.Chunk.AcceptsExtent, message.Chunk.AcceptsStack = d.copy.totalBytes, true, true
		if h.config.ComputeReceiveRate != nil {
			message.Chunk.BytesPerSecond = h.config.ComputeReceiveRate(attempt.sources[0].Node)
		}
	}
	h.environment.Send(attempt.sources[0].Node, wire.TrafficClass_TRAFFIC_CLASS_BULK, message)
}

func (f *rangeFetcher) skipSilentSource() {
	h := f.data.host
	h.silentUntil[f.attempt.sources[0].Node] = h.now + silentSourceDelay
	f.chunkBytes, h.provenChunkBytes = h.config.ChunkBytes, 0
	f.skipSource()
}

func (f *rangeFetcher) skipSource() {
	attempt := f.attempt
	if attempt.isReadAhead {
		f.endAttempt(0)
		return
	}
	attempt.sources = attempt.sources[1:]
	attempt.refusalCount = 0
	attempt.response = nil
	f.sendRequest()
}

// skipRange ends an attempt that has asked all sources, and continues at the first key that one of them may have.
func (f *rangeFetcher) skipRange() {
	d := f.data
	attempt := f.attempt
	skipped := keys.Range{Start: attempt.target.Start, End: attempt.unavailableEnd}
	switch {
	case !attempt.isCopy:
		f.cursor = skipped.End
		f.endAttempt(0)
		d.Damage.updateLoss(skipped, attempt.damagedCount == attempt.sourceCount)
		return
	case attempt.olderIndex >= d.log.GetBaseIndex():
		f.endAttempt(ChunkRetryDelay)
		d.rewindCopy(attempt.olderIndex)
	case attempt.damagedCount > 0 || d.areAllVotersCopying(attempt):
		f.endAttempt(0)
		d.inheritDamage(skipped)
	default:
		f.endPass()
		f.failureDuration += f.deadline - attempt.startTime
	}
	d.replica.ApplyCommitted()
}

// findAttempt returns the attempt whose outstanding request has requestID, or nil. f may be nil.
func (f *rangeFetcher) findAttempt(requestID uint64) *fetchAttempt {
	if requestID == 0 || f.getAttempt() == nil {
		return nil
	}
	for _, attempt := range append([]*fetchAttempt{f.attempt}, f.readAhead...) {
		if attempt.requestID == requestID {
			return attempt
		}
	}
	return nil
}

// isResponse reports whether message answers an outstanding request. f may be nil.
func (f *rangeFetcher) isResponse(from partition.Address, message *wire.PeerMessage) bool {
	if attempt := f.findAttempt(message.Round); attempt == nil || from != attempt.sources[0] {
		return false
	}
	return message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK ||
		message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REFUSED ||
		message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_MISSING ||
		message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_ANNOUNCED
}

func (f *rangeFetcher) handleResponse(message *wire.PeerMessage) {
	attempt := f.findAttempt(message.Round)
	if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_ANNOUNCED {
		f.handleAnnouncement(attempt, message)
		return
	}
	attempt.requestID = 0
	chunk := message.Chunk
	// Request IDs restart with the process, so a response can belong to a request of an earlier one.
	isAtTarget := bytes.Equal(chunk.GetStartKey(), attempt.target.Start) &&
		bytes.Compare(chunk.GetEndKey(), attempt.target.Start) > 0
	switch {
	case message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK && isAtTarget &&
		id.Index(message.Index) >= attempt.firstIndex &&
		(attempt.isCopy || len(chunk.Extent) == 0):
		f.handleChunk(attempt, &wire.PeerMessage{Index: message.Index, IndexNumber: message.IndexNumber, Chunk: chunk})
	case f.discardReadAhead(attempt):
	case message.Damaged && isAtTarget:
		attempt.damagedCount++
		if bytes.Compare(chunk.EndKey, attempt.unavailableEnd) < 0 {
			attempt.unavailableEnd = chunk.EndKey
		}
		f.skipSource()
	case message.Copying:
		attempt.copyingCount++
		f.skipSource()
	case message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_MISSING || attempt.refusalCount == maxRefusalCount:
		index := id.Index(message.Index)
		if index < attempt.firstIndex && f.data.log.ContainsEntry(id.ConfigurationNumber(message.IndexNumber), index) {
			attempt.olderIndex = max(attempt.olderIndex, index)
		}
		f.skipSource()
	default:
		f.delayRequest(ChunkRetryDelay << attempt.refusalCount)
		attempt.refusalCount++
	}
}

func (f *rangeFetcher) handleChunk(attempt *fetchAttempt, response *wire.PeerMessage) {
	d := f.data
	h := d.host
	attempt.response = response
	attempt.isVerified = len(response.Chunk.Extent) == 0 && verifyChunk(response, keys.Range{}, nil) == nil
	delete(h.silentUntil, attempt.sources[0].Node)
	if !attempt.isCopy && d.replica.GetStatus().Commit < id.Index(response.Index) {
		d.replica.RequestCommit()
	}
	if attempt.isVerified {
		f.maybeInstallChunk()
		return
	}
	var err error
	keyRange := attempt.getChunkRange()
	h.environment.StartLoad(partition.FunctionLoad{
		Class:  h.selectSnapshotClass(len(response.Chunk.Extent)),
		OnRead: func() { err = verifyChunk(response, keyRange, h.config.AwaitCore) },
		OnFinish: func() {
			switch {
			case f.attempt != attempt && !slices.Contains(f.readAhead, attempt) || attempt.response != response ||
				d.replica.GetStatus().IsStopped:
			case err != nil:
				h.statistics.InvalidChunks++
				f.skipSilentSource()
			default:
				attempt.isVerified = true
				f.maybeInstallChunk()
			}
		},
	})
}

// getChunkRange clips the response, which can belong to a request of an earlier process.
func (a *fetchAttempt) getChunkRange() keys.Range {
	return a.target.Intersect(keys.Range{Start: a.response.Chunk.StartKey, End: a.response.Chunk.EndKey})
}

// maybeInstallChunk replaces a range if the attempt's chunk is ready. f may be nil.
func (f *rangeFetcher) maybeInstallChunk() {
	attempt := f.getAttempt()
	if attempt == nil || attempt.response == nil || !attempt.isVerified {
		return
	}
	d := f.data
	chunk, keyRange := attempt.response.Chunk, attempt.getChunkRange()
	switch {
	case !attempt.isCopy && d.GetApplied() < id.Index(attempt.response.Index):
		return
	case attempt.isCopy && !d.isFromOwnHistory(attempt.response), attempt.isCopy &&
		!d.continuesInstalledChunks(attempt.response),
		!attempt.isCopy && !d.sharesHistory(attempt):
		f.skipSource()
		return
	}
	f.idlePassCount, f.failureDuration = 0, 0
	delay := d.host.environment.ReserveCopyBandwidth(CopyReceived, measureChunk(chunk))
	if attempt.isCopy {
		f.resizeChunk(d.host.now - attempt.requestTime)
		sourceDelay := min(time.Duration(chunk.DelayMicros)*time.Microsecond, MaxSourceDelay)
		f.pacedUntil, f.delayedUntil[attempt.sources[0].Node] = d.host.now+delay, d.host.now+sourceDelay
		f.lastSource = attempt.sources[0]
		f.advanceAttempt(keyRange.End)
		d.installCopy(keyRange, attempt.response)
	} else {
		f.cursor = keyRange.End
		f.endAttempt(delay)
		d.installRepair(keyRange, chunk.Data, attempt)
	}
}
