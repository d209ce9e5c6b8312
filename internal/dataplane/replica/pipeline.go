package replica

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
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

func (p *Primary) makeAppend(f *follower) *wire.PeerMessage {
	r := p.replica
	message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND, f.Address, r.promised)
	message.Index = uint64(f.next - 1)
	message.IndexNumber = uint64(r.log.FindNumber(f.next - 1))
	message.CommitIndex = uint64(r.commit)
	message.StableIndex = uint64(r.stable)
	message.RetainIndex = uint64(r.retain)
	// A primary acknowledges nothing to its followers, so only this makes them holders of its high-water mark.
	message.DurablePosition = uint64(p.host.durable)
	message.Lineage = p.getLineage(f)
	f.sentCommit = r.commit
	f.sentStable = r.stable
	f.sentRetain = r.retain
	f.lastSendTime = p.host.now
	return message
}

func (p *Primary) acceptsEntries(f *follower) bool {
	return f.isReplicating() && f.next <= p.replica.log.GetLastIndex() && !p.withholdsEntries(f)
}

// sendEntries pipelines entries to f, including those that the primary has not synced yet.
func (p *Primary) sendEntries(f *follower) {
	log := &p.replica.log
	switch {
	case !p.acceptsEntries(f):
	case f.next <= log.GetBaseIndex():
		p.startProbing(f, f.next-1)
	case f.next < log.GetFirstCachedIndex():
		p.loadEntries(f)
	default:
		for isSent := true; isSent && f.next <= log.GetLastIndex() && f.inflightBytes < maxInflightBytes; {
			entries, byteCount := log.GetCachedEntries(f.next, maxAppendBytes)
			isSent = p.sendAppend(f, entries, byteCount)
		}
	}
}

// loadEntries reads the next message for f from the WAL, and sends it.
func (p *Primary) loadEntries(f *follower) {
	if f.isLoading || f.inflightBytes >= maxCatchUpInflightBytes || p.host.congested[f.Node] {
		return
	}
	first := f.next
	f.isLoading = true
	p.replica.loadMessageEntries(first, p.selectLoadClass(), func(entries []*wire.Entry, byteCount int) {
		f.isLoading = false
		if p.state == primaryStopped || !slices.Contains(p.followers, f) {
			return
		}
		if len(entries) > 0 && f.next == first && p.acceptsEntries(f) {
			p.sendAppend(f, entries, byteCount)
		}
		p.replica.markDirty()
	})
}

// selectLoadClass gives priority to the followers of a partition that cannot commit without one that is catching up.
func (p *Primary) selectLoadClass() partition.LoadClass {
	firstCached := p.replica.log.GetFirstCachedIndex()
	if p.quorum.IsMetBy(p.selectMembers(func(f *follower) bool { return f.isReplicating() && f.next >= firstCached })) {
		return partition.LoadBackground
	}
	return partition.LoadForeground
}

// sendAppend sends the entries from f.next on. It returns false if the follower's queue or disk is full.
func (p *Primary) sendAppend(f *follower, entries []*wire.Entry, byteCount int) bool {
	h := p.host
	if p.resetIfOutOfSpace(f, uint64(byteCount)) {
		return false
	}
	lastIndex := f.next - 1 + id.Index(len(entries))
	message := p.makeAppend(f)
	message.Entries = entries
	if len(f.inflight) == 0 {
		f.deadline = h.now + appendTimeout
	}
	p.startWaiting(f)
	if !h.environment.Send(f.Node, f.selectTrafficClass(byteCount), message) {
		h.congested[f.Node] = true
		return false
	}
	if selectTrafficClass(byteCount) == wire.TrafficClass_TRAFFIC_CLASS_BULK {
		f.bulkIndex = lastIndex
	}
	f.next = lastIndex + 1
	f.inflightBytes += byteCount
	f.inflight = append(f.inflight, inflightAppend{lastIndex, byteCount})
	return true
}

func (p *Primary) startWaiting(f *follower) {
	if f.waitStart == 0 {
		f.waitStart = p.host.now
	}
	p.replica.scheduleMaintenance()
}

// sendIndexes sends an APPEND without entries.
func (p *Primary) sendIndexes(f *follower, isProbe bool) {
	f.next = max(f.next, p.replica.log.GetBaseIndex()+1)
	message := p.makeAppend(f)
	message.Probe = isProbe
	p.host.environment.Send(f.Node, f.selectTrafficClass(0), message)
	if isProbe {
		f.probeInterval = min(max(2*f.probeInterval, maintenanceInterval), maxProbeInterval)
		f.deadline = p.host.now + f.probeInterval
		p.startWaiting(f)
	}
}
