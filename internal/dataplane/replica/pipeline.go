package replica

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func selectTrafficClass(byteCount int) wire.TrafficClass {
	if byteCount >= bulkThresholdBytes {
		return wire.TrafficClass_TRAFFIC_CLASS_BULK
	}
	return wire.TrafficClass_TRAFFIC_CLASS_DEFAULT
}

func (f *follower) selectTrafficClass(byteCount int) wire.TrafficClass {
	if f.bulkIndex > f.match {
		return wire.TrafficClass_TRAFFIC_CLASS_BULK
	}
	return selectTrafficClass(byteCount)
}

func (f *follower) makeAppend() *wire.PeerMessage {
	p := f.primary
	r := p.replica
	message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND, f.Address, r.promised)
	message.Index = uint64(f.next - 1)
	message.IndexNumber = uint64(r.log.FindNumber(f.next - 1))
	message.CommitIndex = uint64(r.commit)
	message.StableIndex = uint64(r.stable)
	message.RetainIndex = uint64(r.retain)
	// A primary acknowledges nothing to its followers, so only this makes them holders of its high-water mark.
	message.DurablePosition = uint64(p.host.durable)
	message.Lineage = f.getLineage()
	f.sentCommit = r.commit
	f.sentStable = r.stable
	f.sentRetain = r.retain
	f.lastSendTime = p.host.now
	return message
}

func (f *follower) acceptsEntries() bool {
	return f.isReplicating() && f.next <= f.primary.replica.log.GetLastIndex() && !f.keepsLag()
}

// sendEntries pipelines entries to f, including those that the primary has not synced yet.
func (f *follower) sendEntries() {
	log := &f.primary.replica.log
	switch {
	case !f.acceptsEntries():
	case f.next <= log.GetBaseIndex():
		f.startProbing(f.next - 1)
	case f.next < log.GetFirstCachedIndex():
		f.loadEntries()
	default:
		for isSent := true; isSent && f.next <= log.GetLastIndex() && f.inflightBytes < maxInflightBytes; {
			entries, byteCount := log.GetCachedEntries(f.next, maxAppendBytes)
			isSent = f.sendAppend(entries, byteCount)
		}
	}
}

// loadEntries reads the next message for f from the WAL, and sends it.
func (f *follower) loadEntries() {
	p := f.primary
	windowBytes := minCatchUpWindowBytes + f.catchUpBytes
	if f.isLoading || f.inflightBytes >= windowBytes || p.host.congested[f.Node] {
		return
	}
	first := f.next
	f.isLoading = true
	class := p.members.selectLoadClass(&p.replica.log)
	// Each load takes a few cycles of the driver, so a large window needs large messages.
	maxBytes := max(windowBytes/4, maxAppendBytes)
	log := &p.replica.log
	adjacentCount := int(log.FindLastIndexBefore(log.GetPosition(first)+id.Position(maxBytes)) + 1 - first)
	maxCount := max(min(adjacentCount, maxAdjacentEntries), maxLoadedEntries)
	p.replica.logSource.loadEntries(first, maxCount, maxBytes, class, func(entries []*wire.Entry, byteCount int) {
		f.isLoading = false
		if p.state == primaryStopped || !slices.Contains(p.members.followers, f) {
			return
		}
		if len(entries) > 0 && f.next == first && f.acceptsEntries() {
			f.sendAppend(entries, byteCount)
		}
		p.replica.markDirty()
	})
}

func (f *follower) resizeCatchUpWindow(acknowledged inflightAppend) {
	if f.primary.host.now-acknowledged.sendTime <= maxCatchUpDelay {
		f.catchUpBytes = min(f.catchUpBytes+acknowledged.byteCount, maxCatchUpWindowBytes-minCatchUpWindowBytes)
	} else {
		f.catchUpBytes = max(f.catchUpBytes-acknowledged.byteCount, 0)
	}
}

// sendAppend sends the entries from f.next on. It returns false if the follower's queue or disk is full.
func (f *follower) sendAppend(entries []*wire.Entry, byteCount int) bool {
	h := f.primary.host
	if f.skipMissedEntries(uint64(byteCount)) {
		return false
	}
	lastIndex := f.next - 1 + id.Index(len(entries))
	message := f.makeAppend()
	message.Entries = entries
	if len(f.inflight) == 0 {
		f.deadline = h.now + appendTimeout
	}
	f.startWaiting()
	if !h.environment.Send(f.Node, f.selectTrafficClass(byteCount), message) {
		h.congested[f.Node] = true
		return false
	}
	if selectTrafficClass(byteCount) == wire.TrafficClass_TRAFFIC_CLASS_BULK {
		f.bulkIndex = lastIndex
	}
	f.next = lastIndex + 1
	f.inflightBytes += byteCount
	f.inflight = append(f.inflight, inflightAppend{lastIndex, byteCount, h.now})
	return true
}

func (f *follower) startWaiting() {
	p := f.primary
	if f.waitStart == 0 {
		f.waitStart = p.host.now
	}
	p.replica.scheduleMaintenance()
}

// sendIndexes sends an APPEND without entries.
func (f *follower) sendIndexes(isProbe bool) {
	p := f.primary
	f.next = max(f.next, p.replica.log.GetBaseIndex()+1)
	message := f.makeAppend()
	message.Probe = isProbe
	p.host.environment.Send(f.Node, f.selectTrafficClass(0), message)
	if isProbe {
		f.probeInterval = min(max(2*f.probeInterval, maintenanceInterval), maxProbeInterval)
		f.deadline = p.host.now + f.probeInterval
		f.startWaiting()
	}
}
