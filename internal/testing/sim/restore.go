package sim

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// restoreMethod is the way in which an old image replaces a disk.
type restoreMethod struct {
	// copiesFiles gives the files another identity. Otherwise the blocks or the files' contents are overwritten.
	copiesFiles bool
	reboots     bool
}

var (
	// restoreBlocks is the only method that leaves no local evidence.
	restoreBlocks  = restoreMethod{reboots: true}
	restoreInPlace = restoreMethod{}
	restoreFiles   = restoreMethod{copiesFiles: true, reboots: true}
)

func (w *world) drawRestoreMethod() restoreMethod {
	return chooseValue(w.random, restoreBlocks, restoreBlocks, restoreInPlace, restoreFiles, restoreMethod{copiesFiles: true})
}

// restoreLog stops the machine and replaces its log.
func (d *logDevice) restoreLog(image *memdisk.Disk, method restoreMethod) {
	d.machine.world.writeTrace("the log of %s is restored with %+v", d.machine.name, method)
	d.machine.stopProcess(method.reboots)
	if method.copiesFiles {
		image.CopyCount++
	}
	d.files = image
}

// rollbackRecord is what the oracle knows about the rollback of a store.
type rollbackRecord struct {
	owner *node
	time  time.Duration
	// isRecorded is true if the disk shows the rollback, and hasMark if memory does until the power loss after powerLossCount.
	isRecorded, hasMark bool
	powerLossCount      uint64
}

// recordRollback follows the restore of n's disk.
func (n *node) recordRollback(method restoreMethod) *rollbackRecord {
	return &rollbackRecord{
		owner: n, time: n.world.now, isRecorded: n.device.assumesRollback || method.copiesFiles && hasFileIdentity(n.device.files),
		hasMark: n.device.marks[n.getStorePath()] != nil, powerLossCount: n.powerLossCount,
	}
}

// hasFileIdentity is false for an image from before the first activation at cluster version 5.
func hasFileIdentity(image *memdisk.Disk) bool {
	probe := image.Clone()
	probe.CopyCount++
	log, err := wal.Open(walDirectory, wal.Options{FS: probe, SegmentSize: segmentSize}, func(id.Position, []byte) error { return nil })
	return err == nil && log.IsCopy()
}

func (r *rollbackRecord) isShownByMark() bool {
	return r.hasMark && r.owner.powerLossCount == r.powerLossCount
}

// observeStart requires that a process at cluster version 5 records what the mark shows.
func (r *rollbackRecord) observeStart() {
	r.isRecorded = r.isRecorded || r.isShownByMark() && r.owner.clusterVersion >= id.ClusterVersion5
}

// permitsLoss is the assumption of the guarantees: the rollback has left no evidence, the manager is no witness of the
// writes, and the whole wait has passed.
func (r *rollbackRecord) permitsLoss() bool {
	return r != nil && !r.isRecorded && !r.isShownByMark() && r.owner.world.mayLackWitness() && r.owner.world.now >= r.time+minRestartWait
}

// mayLackWitness reports whether the manager may lack the marks of an entry that only a quorum holds.
func (w *world) mayLackWitness() bool {
	return w.creationVersion != 0 && w.creationVersion < id.ClusterVersion6 || w.injector.hasLostManager || w.injector.hasLostMarks
}

func (n *node) countDoubts() (count int) {
	for _, s := range n.shards {
		count += s.GetStatistics().InDoubt
	}
	return count
}

// recordProof precedes the end of n's process.
func (n *node) recordProof(losesPower bool) {
	if n.isActive && n.device.log != nil {
		n.provenFiles = nil
		if log := n.device.log; n.countDoubts() == 0 && log.GetDurable() == log.GetEnd() && n.evidence.GetDoubtLevel() == 0 {
			n.provenFiles, n.provenGeneration = n.device.files, n.recordedGeneration
			n.provenPartitions = n.listHeldPartitions()
		}
	}
	if losesPower {
		n.provenFiles = nil
	}
}

// processBoots holds the powerLossCount of the machine of each incarnation.
type processBoots struct{ powerLossCounts map[uint64]uint64 }

func (b *processBoots) recordProcess(n *node, incarnation uint64) {
	if b.powerLossCounts == nil {
		b.powerLossCounts = map[uint64]uint64{}
	}
	b.powerLossCounts[incarnation] = n.powerLossCount
}

// observeResponse voids n's proof if a delayed heartbeat from before a reboot is admitted. The memory mark does not list that
// process, so the manager must take it for a copy that may have run.
func (b *processBoots) observeResponse(n *node, response *wire.HeartbeatResponse) {
	if response.GetReplicaAdmission() == nil {
		return
	}
	if count, isKnown := b.powerLossCounts[response.Incarnation]; isKnown && count != n.powerLossCount {
		n.world.counters["path: process admitted after its machine's reboot"]++
		n.recordedGeneration, n.provenFiles = 0, nil
	}
}

// listHeldPartitions returns the partitions of which n's store has a replica.
func (n *node) listHeldPartitions() (partitions []id.Partition) {
	for _, record := range n.world.oracle.allPartitions {
		held := getState[deletionOracle](n.world).copies[copyKey{n.storeID, record.id}]
		if held != nil && !held.isTombstone && !held.isRolledBack {
			partitions = append(partitions, record.id)
		}
	}
	return partitions
}

// checkDoubts requires that a crash of the process alone makes no failover wait, unless a rebuild has lost the
// manager's record of that process.
func (n *node) checkDoubts(responses []*wire.ReplicaResponse) {
	identity := getState[identityFaults](n.world)
	if n.provenFiles != n.device.files || identity.hasSwapped || identity.clone != nil || n.provenGeneration != n.generation {
		return
	}
	for _, response := range responses {
		// The lost manager may have created the child of its split, and the rebuilt one cannot list that replica. It
		// is therefore created in doubt, but a later crash must not renew that.
		origin := n.world.oracle.getPartition(id.Partition(response.Partition)).origin
		isChildOfLostManager := origin != nil && id.ConfigurationNumber(origin.Number).GetGeneration() != n.generation &&
			id.Replica(response.ReplicaId).IsInitial() && !slices.Contains(n.provenPartitions, id.Partition(response.Partition))
		if response.InDoubt && !isChildOfLostManager {
			n.world.reportViolation("needless doubt: the replica of partition %v on %s is in doubt after a crash of its process",
				id.Partition(response.Partition), n.name)
		}
	}
}
