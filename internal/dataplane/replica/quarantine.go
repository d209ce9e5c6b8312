package replica

import (
	"bytes"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A quarantined replica stays in place, with its log and its key range, so its node takes no other replica of the
// partition. It sends no message, counts in no quorum and changes no data. Only three commands end that state, each on
// behalf of the operator: DELETE_QUARANTINED, DROP, and the SEAL of a later forced recovery. journal/quarantine.md has
// the reasoning.

// enterQuarantine takes the replica out of its partition. recoveryCount is that of the winning history, if known.
func (r *replica) enterQuarantine(reason wire.QuarantineReason, recoveryCount uint32) {
	r.leaveTerm()
	r.restart.doubt = nil
	r.data.CancelRequests()
	r.history.releasedQuarantine = nil
	r.setRole(roleQuarantined)
	r.quarantine = &wire.Quarantine{
		Reason: reason, RecoveryCount: max(recoveryCount, r.getConfiguration().GetRecoveryCount()),
		HasEvidence: reason == wire.QuarantineReason_QUARANTINE_REASON_CONFLICT,
	}
	r.writeState(false)
	r.responder.respondWhenDurable(wire.ResponseType_RESPONSE_TYPE_ABSENT, r.promised)
	r.reportQuarantinedSize()
}

func (r *replica) quarantineForConflict(lineage *wire.Lineage) {
	r.enterQuarantine(wire.QuarantineReason_QUARANTINE_REASON_CONFLICT, lineage.GetRecoveryCount())
}

// isQuarantinedWithoutEvidence reports whether release 0.2.0 may have quarantined the replica only for entries
// that were in flight. Such a replica rejoins like a voter that was down, and is checked against the forks again.
func (r *replica) isQuarantinedWithoutEvidence() bool {
	return r.quarantine.GetReason() == wire.QuarantineReason_QUARANTINE_REASON_CONFLICT && !r.quarantine.HasEvidence &&
		r.quarantine.RecoveryCount == r.getConfiguration().GetRecoveryCount()
}

// handleQuarantinedCommand handles every command but DROP.
func (r *replica) handleQuarantinedCommand(command *wire.ReplicaCommand) {
	number := id.ConfigurationNumber(command.Number)
	isAddressed := id.Replica(command.ReplicaId) == r.id
	isRelease := command.Type == wire.CommandType_COMMAND_TYPE_SEAL && !command.Abandon &&
		command.RecoveryCount > r.quarantine.RecoveryCount
	switch {
	case isAddressed && isRelease && number > r.promised && !r.data.IsCopying():
		r.setRole(roleSecondary)
		r.stable = r.log.GetBaseIndex()
		r.handleSeal(number)
		return
	case isAddressed && command.Type == wire.CommandType_COMMAND_TYPE_DELETE_QUARANTINED && number == r.promised:
		// A release raises the promised number, so a delayed command cannot delete a later quarantine of this replica.
		r.becomeTombstone(omitSplits(r.getConfiguration()))
	}
	r.responder.respondWhenDurable(wire.ResponseType_RESPONSE_TYPE_ABSENT, number)
}

// handleAbandon quarantines a replica that a forced recovery has left out, unless a later one has sealed it.
func (r *replica) handleAbandon(command *wire.ReplicaCommand) {
	number := id.ConfigurationNumber(command.Number)
	if number < r.promised {
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_REFUSED, number)
		return
	}
	r.promised = number
	r.enterQuarantine(wire.QuarantineReason_QUARANTINE_REASON_ABANDONED, command.RecoveryCount)
}

// ImportedChunk is a key range of a partition in a quarantined store.
type ImportedChunk struct {
	Partition id.Partition
	ReplicaID id.Replica
	// Base is the last entry that the data reflects.
	Base  *wire.LogBase
	Range keys.Range
	// Data holds the puts of Range in key order.
	Data partition.Batch
}

// ImportResult tells the driver how to continue an import.
type ImportResult int

// The results of ImportChunk.
const (
	// ImportAccepted asks for the next chunk, if there is one.
	ImportAccepted ImportResult = iota
	// ImportPostponed asks for the same chunk again after a short delay.
	ImportPostponed
	// ImportRefused ends the import: the store holds other data of the partition, or the import was deleted.
	ImportRefused
)

// ImportChunk builds a quarantined replica from chunks that cover the partition in key order. An import that was
// interrupted starts again with its first chunk. The replica is consistent after its flush.
func (h *Host) ImportChunk(chunk *ImportedChunk) ImportResult {
	r := h.findReplica(chunk.Partition)
	keyRange := keys.MakePartitionRange(chunk.Partition, chunk.Base.Configuration.Table.GetLayout())
	if bytes.Equal(chunk.Range.Start, keyRange.Start) && (r == nil || r.canRestartImport()) {
		if r == nil {
			r = h.addReplica(chunk.Partition)
		}
		r.startImport(chunk)
	}
	switch {
	case r == nil || !r.isImporting() || r.id != chunk.ReplicaID || !bytes.Equal(chunk.Range.Start, r.data.GetCopyCursor()):
		return ImportRefused
	case r.resetEnd > h.durable || !h.transfers.CanStoreChunk():
		return ImportPostponed
	}
	r.data.ImportChunk(chunk.Range, chunk.Data)
	r.applyCommitted()
	return ImportAccepted
}

func (r *replica) isImporting() bool {
	return r.quarantine.GetReason() == wire.QuarantineReason_QUARANTINE_REASON_IMPORTED && !r.data.HasAllRows()
}

func (r *replica) canRestartImport() bool {
	return r.role == roleTombstone && !r.isTableDropped ||
		r.isImporting() && !bytes.Equal(r.data.GetCopyCursor(), r.data.GetRange().Start)
}

// startImport makes r an empty quarantined replica.
func (r *replica) startImport(chunk *ImportedChunk) {
	r.id = chunk.ReplicaID
	r.promised = max(r.promised, id.ConfigurationNumber(chunk.Base.Number))
	r.setRole(roleQuarantined)
	r.needsDrop = false
	r.quarantine = &wire.Quarantine{
		Reason: wire.QuarantineReason_QUARANTINE_REASON_IMPORTED, RecoveryCount: chunk.Base.Configuration.RecoveryCount,
	}
	r.copyEpoch++
	r.replaceLog(chunk.Base)
	r.data.StartCopy()
}

// DescribeQuarantinedData returns the entries that continue the rows of a quarantined replica, if they are in memory, and
// the last entry that both reflect. base is nil unless the rows are complete.
func (h *Host) DescribeQuarantinedData(partitionID id.Partition) (base *wire.LogBase, unapplied []*wire.Entry) {
	h.PollDamage()
	r := h.replicas[partitionID]
	switch {
	case r == nil || r.role != roleQuarantined || !r.data.IsCompleteAtAppliedIndex() || len(r.data.Damage.GetRanges()) > 0 ||
		r.getApplied() < r.log.GetBaseIndex():
		return nil, nil
	case r.getApplied() == r.log.GetLastIndex() || r.log.GetFirstCachedIndex() > r.getApplied()+1:
		return r.log.MakeBase(r.getApplied()), nil
	default:
		return r.log.MakeBase(r.log.GetLastIndex()), slices.Clone(r.log.ListCachedEntries(r.getApplied() + 1))
	}
}
