package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// followPrimary handles an APPEND or a RESET whose number is at least the promised number.
func (r *replica) followPrimary(from partition.Address, message *wire.PeerMessage) {
	if number := id.ConfigurationNumber(message.Number); number > r.promised {
		r.raisePromise(number)
	}
	// One number has two primaries only after an undetected rollback of the manager.
	if r.primary != nil || r.fetch != nil || r.conflictsWithMessage(message) {
		r.quarantineForConflict(message.Lineage)
		return
	}
	if r.deferMessage(from.Peer, message) {
		return
	}
	isNewPrimary := r.primaryAddress.Replica == 0
	r.primaryAddress = from
	if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_RESET {
		r.handleReset(message.Base)
		return
	}
	r.handleAppend(message)
	if r.doubt != nil {
		r.recordDoubtIndex(message, isNewPrimary)
		r.resolveDoubt()
	}
}

func (r *replica) handleAppend(message *wire.PeerMessage) {
	previous := id.Index(message.Index)
	if previous >= r.log.GetBaseIndex() && !r.log.ContainsEntry(id.ConfigurationNumber(message.IndexNumber), previous) {
		r.rejectAppend(previous)
		return
	}
	if len(message.Entries) > 0 && r.host.environment.GetDiskState() == partition.DiskBacklogged {
		return // The primary resends after a timeout.
	}
	if len(message.Entries) > 0 && previous >= r.log.GetBaseIndex() && r.needsSpaceReport(message.Entries) {
		// The entries in flight could block the sync that precedes an acknowledgement. The primary's probe gets one at once.
		r.rejectAppend(previous + 1)
		return
	}
	r.mergeEntries(message.Entries)
	r.matched = max(r.matched, r.log.GetBaseIndex(), previous+id.Index(len(message.Entries)))
	r.commit = max(r.commit, min(id.Index(message.CommitIndex), r.matched))
	r.stable = max(r.stable, min(id.Index(message.StableIndex), r.commit))
	r.retain = id.Index(message.RetainIndex)
	r.isProbed = r.isProbed || message.Probe
	if r.isProbed || min(r.matched, r.durableIndex) > r.acknowledged {
		r.markDirty()
	}
	r.applyCommitted()
}

func (r *replica) rejectAppend(previous id.Index) {
	hint := r.log.GetLastIndex()
	if previous <= hint {
		hint = max(r.commit, r.log.FindFirstIndexOfNumber(previous)-1)
	}
	response := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_REJECTED, r.primaryAddress, r.promised)
	response.Index = uint64(previous)
	response.HintIndex = uint64(hint)
	r.sendMessage(r.primaryAddress, response)
}

// sendAcknowledgement reports the entries that match the primary's log and are durable.
func (r *replica) sendAcknowledgement() {
	h := r.host
	index := min(r.matched, r.durableIndex)
	if r.matched == 0 || r.promiseEnd > h.durable || (index <= r.acknowledged && !r.isProbed) {
		return
	}
	r.acknowledged = index
	r.isProbed = false
	message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED, r.primaryAddress, r.promised)
	message.Index = uint64(index)
	message.DurablePosition = uint64(h.durable)
	message.Damaged = r.data.Damage.IsReported()
	message.Copying = r.data.IsCopying()
	diskState := h.environment.GetDiskState()
	message.DiskFull, message.AcceptsDeletes = diskState >= partition.DiskFull, diskState == partition.DiskFull
	message.SpareBytes = h.getSpareBytes()
	r.reportedSpareBytes = message.SpareBytes
	if r.doubt != nil {
		message.DoubtToken = h.doubtToken
	}
	r.sendMessage(r.primaryAddress, message)
}

// handleReset restarts the log at the committed entry base and starts a copy, unless the log holds that entry.
func (r *replica) handleReset(base *wire.LogBase) {
	index := id.Index(base.Index)
	if index > r.commit && !r.log.ContainsEntry(id.ConfigurationNumber(base.Number), index) {
		r.restartAt(base)
	}
	r.matched = max(r.matched, index)
	r.isProbed = true
	r.markDirty()
}

func (h *Host) createFollower(r *replica, from partition.Address, reset *wire.PeerMessage) {
	if r == nil {
		r = h.addReplica(id.Partition(reset.Partition))
	} else if reason := r.findReasonToKeep(reset.Base.Configuration, reset.Lineage); reason != wire.QuarantineReason_QUARANTINE_REASON_UNSPECIFIED {
		r.enterQuarantine(reason, reset.Base.Configuration.RecoveryCount)
		return
	} else if r.deferMessage(from.Peer, reset) {
		return
	}
	r.leaveTerm()
	r.id = id.Replica(reset.ToReplica)
	r.promised = id.ConfigurationNumber(reset.Number)
	r.primaryAddress = from
	r.isTombstone = false
	r.needsDrop = false
	r.restartAt(reset.Base)
	r.admitCreatedReplica()
	r.matched = r.commit
	r.isProbed = true
}

// restartAt replaces the log. Only the log's first entry needs no copy, since no data precedes it.
func (r *replica) restartAt(base *wire.LogBase) {
	if base.Index == 1 {
		r.replaceLog(base)
		return
	}
	r.copyEpoch++
	r.replaceLog(base)
	r.data.StartCopy()
}
