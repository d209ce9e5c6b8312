package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// secondary is the state of a replica that follows the primary of its promised number.
type secondary struct {
	replica *replica
	// The primary, once it has sent a message, and the indexes known to match its log and reported to it.
	primaryAddress        partition.Address
	matched, acknowledged id.Index
	isProbed              bool
	// reportedSpareBytes is the SpareBytes of the latest acknowledgement.
	reportedSpareBytes uint64
}

// requestAcknowledgement makes the next Flush send an acknowledgement, even if it has no new index.
func (s *secondary) requestAcknowledgement() {
	s.isProbed = true
	s.replica.markDirty()
}

// followPrimary handles an APPEND or a RESET whose number is at least the promised number.
func (s *secondary) followPrimary(from partition.Address, message *wire.PeerMessage) {
	r := s.replica
	if number := id.ConfigurationNumber(message.Number); number > r.promised {
		r.raisePromise(number)
	}
	// One number has two primaries only after an undetected rollback of the manager.
	if r.hasTerm() || r.history.conflictsWithMessage(message) {
		r.quarantineForConflict(message.Lineage)
		return
	}
	if r.history.deferMessage(from.Peer, message) {
		return
	}
	isNewPrimary := s.primaryAddress.Replica == 0
	s.primaryAddress = from
	if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_RESET {
		s.handleReset(message)
		return
	}
	s.handleAppend(message)
	r.restart.noteCurrentTerm()
	if r.restart.doubt != nil {
		r.restart.doubt.recordIndex(message, isNewPrimary)
		r.restart.resolveDoubt()
	}
}

func (s *secondary) handleAppend(message *wire.PeerMessage) {
	r := s.replica
	previous := id.Index(message.Index)
	if previous >= r.log.GetBaseIndex() && !r.log.ContainsEntry(id.ConfigurationNumber(message.IndexNumber), previous) {
		s.rejectAppend(previous)
		return
	}
	if len(message.Entries) > 0 && r.host.environment.GetDiskState() == partition.DiskBacklogged {
		return // The primary resends after a timeout.
	}
	if len(message.Entries) > 0 && previous >= r.log.GetBaseIndex() && s.needsSpaceReport(message.Entries) {
		// The entries in flight could block the sync that precedes an acknowledgement. The primary's probe gets one at once.
		s.rejectAppend(previous + 1)
		return
	}
	r.mergeEntries(message.Entries)
	s.matched = max(s.matched, r.log.GetBaseIndex(), previous+id.Index(len(message.Entries)))
	r.commit = max(r.commit, min(id.Index(message.CommitIndex), s.matched))
	r.stable = max(r.stable, min(id.Index(message.StableIndex), r.commit))
	r.retain = id.Index(message.RetainIndex)
	s.isProbed = s.isProbed || message.Probe
	if s.isProbed || min(s.matched, r.durableIndex) > s.acknowledged {
		r.markDirty()
	}
	r.applyCommitted()
}

func (s *secondary) rejectAppend(previous id.Index) {
	r := s.replica
	hint := r.log.GetLastIndex()
	if previous <= hint {
		hint = max(r.commit, r.log.FindFirstIndexOfNumber(previous)-1)
	}
	response := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_REJECTED, s.primaryAddress, r.promised)
	response.Index = uint64(previous)
	response.HintIndex = uint64(hint)
	r.sendMessage(s.primaryAddress, response)
}

// sendAcknowledgement reports the entries that match the primary's log and are durable.
func (s *secondary) sendAcknowledgement() {
	r := s.replica
	h := r.host
	index := min(s.matched, r.durableIndex)
	if s.matched == 0 || r.promiseEnd > h.durable || (index <= s.acknowledged && !s.isProbed) {
		return
	}
	s.acknowledged = index
	s.isProbed = false
	message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED, s.primaryAddress, r.promised)
	message.Index = uint64(index)
	message.DurablePosition = uint64(h.durable)
	message.Damaged = r.data.Damage.IsReported()
	if duration := h.environment.GetSyncDuration(); duration > minSlowSyncDuration {
		message.SyncMicros = uint64(duration.Microseconds())
	}
	message.MergeBacklog = uint32(h.config.Store.GetMergeBacklog(r.partition))
	message.Copying = r.data.IsCopying()
	message.HintIndex = uint64(r.backfill.getRetainedIndex())
	diskState := h.environment.GetDiskState()
	message.DiskFull, message.AcceptsDeletes = diskState >= partition.DiskFull, diskState == partition.DiskFull
	message.SpareBytes = h.getSpareBytes()
	s.reportedSpareBytes = message.SpareBytes
	if r.restart.doubt != nil {
		message.DoubtToken = h.doubtToken
	}
	r.sendMessage(s.primaryAddress, message)
}

// handleReset restarts the log at the committed entry reset.Base, unless the log holds that entry.
func (s *secondary) handleReset(reset *wire.PeerMessage) {
	r, base := s.replica, reset.Base
	index := id.Index(base.Index)
	switch {
	case index <= r.commit || r.log.ContainsEntry(id.ConfigurationNumber(base.Number), index):
	case !reset.KeepsRows:
		r.restartAt(base)
	case s.matched >= r.commit:
		r.backfill.skipTo(base)
	default:
		return // Nothing shows yet that the rows belong to the primary's history. It probes again.
	}
	s.matched = max(s.matched, index)
	s.requestAcknowledgement()
}

func (h *Host) createFollower(r *replica, from partition.Address, reset *wire.PeerMessage) {
	if r == nil {
		r = h.addReplica(id.Partition(reset.Partition))
	} else if reason := r.history.findReasonToKeep(reset.Base.Configuration, reset.Lineage); reason !=
		wire.QuarantineReason_QUARANTINE_REASON_UNSPECIFIED {
		r.enterQuarantine(reason, reset.Base.Configuration.RecoveryCount)
		return
	} else if r.history.deferMessage(from.Peer, reset) {
		return
	}
	r.leaveTerm()
	r.id = id.Replica(reset.ToReplica)
	r.promised = id.ConfigurationNumber(reset.Number)
	r.secondary.primaryAddress = from
	r.setRole(roleSecondary)
	r.needsDrop = false
	r.restartAt(reset.Base)
	r.restart.admitCreatedReplica()
	r.secondary.matched = r.commit
	r.secondary.isProbed = true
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
