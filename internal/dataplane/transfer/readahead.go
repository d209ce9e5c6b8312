package transfer

import (
	"bytes"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file pipelines a copy. A source announces the end key of a chunk before the transfer, if possible before the read, and the fetcher then requests
// the following chunk in a read-ahead attempt. The source's read, the transfer and the verification therefore overlap.
//
// A read-ahead attempt becomes the current one when its predecessor has been installed up to its first key. It asks only
// one source and decides nothing about damage: any failure discards it and its successors, and an ordinary attempt follows.

// maxReadAheadCount bounds the attempts of a fetcher beyond the current one.
const maxReadAheadCount = 3

// applyInterval is the time between two advances of the applied index. Each costs a run, because the next chunk ends the memtable.
const applyInterval = 100 * time.Millisecond

// handleAnnouncement prepares the successor of attempt.
func (f *rangeFetcher) handleAnnouncement(attempt *fetchAttempt, announcement *wire.PeerMessage) {
	target := keys.Range{Start: announcement.Chunk.GetEndKey(), End: attempt.target.End}
	if !attempt.isCopy || !attempt.target.Contains(target.Start) {
		return
	}
	attempt.successor = &fetchAttempt{
		target: target, isCopy: true, isReadAhead: true, sources: attempt.sources[:1], firstIndex: attempt.firstIndex,
		startTime: f.data.host.now,
	}
	if now := f.data.host.now; now >= f.nextApplyTime {
		// The source has applied the announced index, so it refuses no request for that.
		attempt.successor.firstIndex = max(attempt.firstIndex, id.Index(announcement.Index))
		f.nextApplyTime = now + applyInterval
	}
	f.maybeReadAhead()
}

// canReadAhead is false before the first chunk, which tests the source and sets the size of the next. It leaves the memory
// to the copies of the Host that wait for some. Beside another copy it also needs fast chunks, because a chunk is paid for
// only on its arrival, and many in flight would overshoot a low rate.
func (f *rangeFetcher) canReadAhead() bool {
	h := f.data.host
	isAlone := !slices.ContainsFunc(h.largeQueue, func(other *rangeFetcher) bool { return other != f })
	hasRoom := isAlone || f.isFast && len(h.largeQueue) <= maxLargeChunks
	return f.data.copy.totalBytes != 0 && len(f.readAhead) < maxReadAheadCount && h.now >= f.pacedUntil &&
		h.CanStoreChunk() && hasRoom && f.acquireMemory()
}

func (f *rangeFetcher) maybeReadAhead() {
	last := f.attempt
	if count := len(f.readAhead); count > 0 {
		last = f.readAhead[count-1]
	}
	if last.successor != nil && f.getSourceDelay(last) <= 0 && f.canReadAhead() {
		f.readAhead = append(f.readAhead, last.successor)
		f.requestChunk(last.successor)
		last.successor = nil
	}
}

// discardReadAhead removes attempt and its successors. It returns false if attempt is not in f.readAhead.
func (f *rangeFetcher) discardReadAhead(attempt *fetchAttempt) bool {
	index := slices.Index(f.readAhead, attempt)
	if index >= 0 {
		f.readAhead = slices.Delete(f.readAhead, index, len(f.readAhead))
	}
	return index >= 0
}

// advanceAttempt ends the current attempt of a copy, whose chunk ends at endKey.
func (f *rangeFetcher) advanceAttempt(endKey []byte) {
	// A chunk can end before the announced key, and an announcement can belong to a request of an earlier process.
	if len(f.readAhead) == 0 || !bytes.Equal(f.readAhead[0].target.Start, endKey) {
		f.endAttempt(f.pacedUntil - f.data.host.now)
		return
	}
	f.attempt = f.readAhead[0]
	f.readAhead = slices.Delete(f.readAhead, 0, 1)
	f.delayRequest(ChunkTimeout)
	f.maybeReadAhead()
}
