package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A rollback can remove a whole replica, with its promise and the entries that it has acknowledged. A SEAL or a RESET
// creates an initial member again, and the new replica must then be in doubt like one that was rolled back in part.

// unlistedPartitions is the key of the doubt about the partitions that an incomplete admission may have omitted. No
// table has the ID 0.
const unlistedPartitions id.Partition = 0

// absentReplicas is what the admission implies for the replicas that the store lacks.
type absentReplicas struct {
	doubts map[id.Partition]absentDoubt
	// firstNumber is the lowest number of the manager's generation. A rebuilt manager cannot list the promises of
	// the earlier ones.
	firstNumber id.ConfigurationNumber
	// storeLevel is the doubt about the whole WAL at the admission.
	storeLevel wire.DoubtLevel
}

// absentDoubt belongs to a member that an earlier process may have held.
type absentDoubt struct {
	number id.ConfigurationNumber
	level  wire.DoubtLevel
	// isInitial is true if the member can be created again as a voter.
	isInitial bool
}

// admitAbsentReplicas is the part of AdmitReplicas for the replicas that the store lacks.
func (h *Host) admitAbsentReplicas(
	admission *wire.ReplicaAdmission, isLocal func(id.Partition) bool, getLevel func(id.Partition) wire.DoubtLevel,
) {
	h.absent.firstNumber = id.ConfigurationNumber(admission.GetFirstNumber())
	unlistedLevel := getLevel(unlistedPartitions)
	h.absent.storeLevel = unlistedLevel
	for _, index := range h.listAbsentIndexes(admission, isLocal) {
		partitionID := id.Partition(admission.Partitions[index])
		h.absent.addDoubt(partitionID, absentDoubt{
			id.ConfigurationNumber(admission.Numbers[index]), max(getLevel(partitionID), unlistedLevel),
			isInitialMember(admission, index),
		})
	}
	if admission.GetIsIncomplete() {
		h.absent.addDoubt(unlistedPartitions, absentDoubt{h.absent.firstNumber, unlistedLevel, true})
	}
}

// CompleteAdmission limits the doubt about unlisted partitions to those that admission lists. isLocal is as in
// AdmitReplicas.
func (h *Host) CompleteAdmission(admission *wire.ReplicaAdmission, isLocal func(id.Partition) bool) {
	unlisted := h.absent.doubts[unlistedPartitions]
	delete(h.absent.doubts, unlistedPartitions)
	for _, index := range h.listAbsentIndexes(admission, isLocal) {
		partitionID := id.Partition(admission.Partitions[index])
		if _, isKnown := h.absent.doubts[partitionID]; !isKnown && isInitialMember(admission, index) {
			h.absent.addDoubt(partitionID, unlisted)
		}
	}
}

// listAbsentIndexes returns the indexes in admission.Partitions of the local partitions without a replica.
func (h *Host) listAbsentIndexes(admission *wire.ReplicaAdmission, isLocal func(id.Partition) bool) (indexes []int) {
	for index, encoded := range admission.GetPartitions() {
		partitionID := id.Partition(encoded)
		if r := h.replicas[partitionID]; isLocal(partitionID) && (r == nil || r.role == roleTombstone) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func isInitialMember(admission *wire.ReplicaAdmission, index int) bool {
	return index >= len(admission.ReplicaIds) || id.Replica(admission.ReplicaIds[index]).IsInitial()
}

// hasUnsavedAbsentDoubt reports whether a replica can still be created as a voter in doubt. No state record describes that.
func (h *Host) hasUnsavedAbsentDoubt() bool {
	for partitionID, absent := range h.absent.doubts {
		if _, isDropped := h.dropped[partitionID]; absent.isInitial && !isDropped && h.replicas[partitionID] == nil {
			return true
		}
	}
	return false
}

func (a *absentReplicas) addDoubt(partitionID id.Partition, absent absentDoubt) {
	if absent.level != wire.DoubtLevel_DOUBT_LEVEL_NONE {
		a.doubts[partitionID] = absent
	}
}

// takeDoubt returns the doubt of a replica that has just been created. origin is nil unless it is the child of a split.
func (a *absentReplicas) takeDoubt(partitionID id.Partition, replicaID id.Replica, origin *wire.Split) (absent absentDoubt, isInDoubt bool) {
	absent, isInDoubt = a.doubts[partitionID]
	delete(a.doubts, partitionID)
	if !isInDoubt && replicaID.IsInitial() {
		absent, isInDoubt = a.doubts[unlistedPartitions]
	}
	if !isInDoubt && replicaID.IsInitial() && origin != nil && id.ConfigurationNumber(origin.Number) < a.firstNumber {
		// A rebuilt manager can take its list for complete before it learns of a split, and the evidence is then cleared.
		return absentDoubt{number: a.firstNumber, level: max(a.storeLevel, wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN)}, true
	}
	return absent, isInDoubt
}

// getMinimumNumber returns the lowest number of a primary that may create the partition's replica.
func (a *absentReplicas) getMinimumNumber(partitionID id.Partition) id.ConfigurationNumber {
	return max(a.firstNumber, a.doubts[partitionID].number)
}
