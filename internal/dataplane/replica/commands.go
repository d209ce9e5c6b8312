package replica

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// HandleCommand executes a command of the manager and takes ownership of it. command.proto defines the commands.
func (h *Host) HandleCommand(command *wire.ReplicaCommand) {
	partitionID := id.Partition(command.Partition)
	replicaID := id.Replica(command.ReplicaId)
	r := h.findReplica(partitionID)
	if h.isStopped {
		return
	}
	if r != nil && r.role == roleQuarantined && command.Type != wire.CommandType_COMMAND_TYPE_DROP {
		r.handleQuarantinedCommand(command)
		return
	}
	if command.Type == wire.CommandType_COMMAND_TYPE_DELETE || command.Type == wire.CommandType_COMMAND_TYPE_DROP {
		if r == nil {
			r = h.addReplica(partitionID)
		}
		r.handleDelete(command)
		return
	}
	// A tombstone that precedes the command's origin belongs to a split that a forced recovery has lost.
	replacesTombstone := r != nil && r.role == roleTombstone && !r.isTableDropped &&
		(command.ReplacesTombstone && id.ConfigurationNumber(command.Number) > r.promised ||
			id.ConfigurationNumber(command.Configuration.GetOrigin().GetNumber()) > r.promised)
	if replacesTombstone && !r.checkpoint.isDropDurable {
		// After a crash, the new replica would find the deleted data. The manager repeats its command.
		h.needsCheckpoint = h.needsCheckpoint || !r.checkpoint.isDropped
		return
	}
	if (r == nil || replacesTombstone) && command.Type == wire.CommandType_COMMAND_TYPE_SEAL && replicaID.IsInitial() &&
		command.Configuration.GetTable() != nil {
		r = h.createInitialMember(r, command)
	}
	switch {
	case r == nil:
		h.environment.SendResponse(&wire.ReplicaResponse{Type: wire.ResponseType_RESPONSE_TYPE_ABSENT, Partition: command.Partition, Number: command.Number})
	case r.role == roleTombstone || r.id != replicaID:
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_ABSENT, id.ConfigurationNumber(command.Number))
	case command.Type == wire.CommandType_COMMAND_TYPE_SEAL && id.ConfigurationNumber(command.Number) >= r.promised &&
		r.hasOtherOrigin(command.Configuration.GetOrigin().GetNumber()):
		r.quarantineForConflict(nil)
		r.responder.respondWhenDurable(wire.ResponseType_RESPONSE_TYPE_ABSENT, id.ConfigurationNumber(command.Number))
	case command.Abandon:
		r.handleAbandon(command)
	case command.Type == wire.CommandType_COMMAND_TYPE_SEAL:
		r.handleSealCommand(command)
	case command.Type == wire.CommandType_COMMAND_TYPE_PROMOTE:
		r.handlePromote(command)
	case command.Type == wire.CommandType_COMMAND_TYPE_INSPECT:
		r.handleInspect(id.ConfigurationNumber(command.Number))
	case command.Type == wire.CommandType_COMMAND_TYPE_DELETE_QUARANTINED:
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, id.ConfigurationNumber(command.Number))
	case r.role != rolePrimary || r.promised != id.ConfigurationNumber(command.Number):
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_REFUSED, id.ConfigurationNumber(command.Number))
	case command.Type == wire.CommandType_COMMAND_TYPE_FINALIZE:
		r.primary.finalizeConfiguration()
		if command.ProbeFollowers {
			r.primary.members.probeFollowers()
		}
		if command.VerifyData && r.primary.isFinalized() {
			r.primary.verification.Start()
		}
	case command.Type == wire.CommandType_COMMAND_TYPE_SET_LEARNERS:
		r.primary.setLearners(command.Learners)
	case command.Type == wire.CommandType_COMMAND_TYPE_DISCARD_RANGES:
		r.primary.discarder.discardRanges(command)
	case command.Type == wire.CommandType_COMMAND_TYPE_PREPARE_SPLIT, command.Type == wire.CommandType_COMMAND_TYPE_SPLIT:
		r.primary.splitter.handleCommand(command)
	}
}

// createInitialMember replaces r, which is nil or a tombstone.
func (h *Host) createInitialMember(r *replica, seal *wire.ReplicaCommand) *replica {
	if r == nil {
		r = h.addReplica(id.Partition(seal.Partition))
	}
	base := makeInitialBase(seal.Configuration)
	r.setRole(roleSecondary)
	r.id, r.promised, r.copyEpoch = id.Replica(seal.ReplicaId), id.ConfigurationNumber(base.Number), 0
	r.restartAt(base)
	r.restart.admitCreatedReplica()
	return r
}

// ListReplicas returns a STATUS response for every replica and an ABSENT response for every tombstone and
// quarantined replica.
func (h *Host) ListReplicas() []*wire.ReplicaResponse {
	replicaResponses := make([]*wire.ReplicaResponse, 0, len(h.replicas)+len(h.dropped))
	for _, r := range append(h.listReplicas(), h.listCompactedTombstones()...) {
		responseType := wire.ResponseType_RESPONSE_TYPE_STATUS
		if r.role == roleTombstone || r.role == roleQuarantined {
			responseType = wire.ResponseType_RESPONSE_TYPE_ABSENT
		}
		replicaResponses = append(replicaResponses, r.responder.makeResponse(responseType, r.promised))
	}
	return replicaResponses
}

func (r *replica) handleSealCommand(command *wire.ReplicaCommand) {
	number := id.ConfigurationNumber(command.Number)
	r.handleSeal(number)
	if command.Source != nil {
		r.startPrefetch(command)
	}
	// Only a forced recovery that the log has not seen accepts the loss of its entries.
	if command.IsSoleVoter && number == r.promised && command.RecoveryCount > r.getConfiguration().GetRecoveryCount() {
		r.backfill.abandonLog()
	}
}

func (r *replica) handleSeal(number id.ConfigurationNumber) {
	if number < r.promised {
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_REFUSED, number)
		return
	}
	if number > r.promised {
		r.raisePromise(number)
		r.promotable = number
	}
	r.restart.noteSeal()
	r.cloneWait.answerSeal()
}

func (r *replica) handlePromote(command *wire.ReplicaCommand) {
	number := id.ConfigurationNumber(command.Number)
	if number == r.promised && r.hasTerm() {
		if r.role == rolePrimary {
			r.primary.respondReady()
		}
		return
	}
	voters := slices.Concat(command.Configuration.GetNewVoters(), command.Configuration.GetOldVoters())
	// A second term under one number could write a different entry at an index that the first term has sent.
	if number != r.promotable || r.data.IsCopying() || !partition.ListsReplica(voters, r.id) {
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_REFUSED, number)
		return
	}
	if r.history.conflictsWith(command.Lineage) {
		r.quarantineForConflict(command.Lineage)
		return
	}
	if r.history.deferCommand(command) {
		return
	}
	r.promotable = 0
	r.setRole(rolePromoted)
	r.fetch = &fetch{replica: r, command: command, cursor: r.commit}
	r.fetch.continueFetch()
}

func (r *replica) handleDelete(command *wire.ReplicaCommand) {
	configuration := command.Configuration
	replicaID := id.Replica(command.ReplicaId)
	isVacant := r.isVacant()
	switch {
	case r.isTableDropped:
	case command.Type == wire.CommandType_COMMAND_TYPE_DROP:
		r.isTableDropped = true
		r.becomeTombstone(omitSplits(r.getConfiguration()))
	case isVacant && replicaID > r.id, !isVacant && replicaID == r.id &&
		r.promised <= id.ConfigurationNumber(configuration.GetNumber()):
		reason := r.history.findReasonToKeep(configuration, command.Lineage)
		if reason == wire.QuarantineReason_QUARANTINE_REASON_UNSPECIFIED && r.history.deferCommand(command) {
			return
		}
		r.id = replicaID
		r.promised = max(r.promised, id.ConfigurationNumber(configuration.GetNumber()))
		if reason != wire.QuarantineReason_QUARANTINE_REASON_UNSPECIFIED {
			r.enterQuarantine(reason, configuration.GetRecoveryCount())
			return
		}
		configuration.Origin = cmp.Or(configuration.Origin, r.getConfiguration().GetOrigin())
		r.becomeTombstone(configuration)
	case !isVacant && replicaID == r.id:
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, id.ConfigurationNumber(command.Number))
		return
	case !isVacant:
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_ABSENT, id.ConfigurationNumber(command.Number))
		return
	}
	r.responder.respondWhenDurable(wire.ResponseType_RESPONSE_TYPE_ABSENT, id.ConfigurationNumber(command.Number))
}

// becomeTombstone deletes the data after the tombstone is durable.
func (r *replica) becomeTombstone(configuration *wire.Configuration) {
	r.leaveTerm()
	if table := r.log.GetBase().Configuration.GetTable(); table != nil {
		// Recovery needs the table to find the data.
		configuration.Table = table
		r.needsDrop = true
	}
	r.setRole(roleTombstone)
	r.restart.doubt = nil
	r.replaceLog(&wire.LogBase{Configuration: configuration})
}
