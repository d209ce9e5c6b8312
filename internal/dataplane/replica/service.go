package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Limits of admission control. One partition can take only a part of a Host's capacity.
const (
	maxHostUnappliedBytes = 32 << 20
	maxWaitingReads       = 16 << 10
	// A congested disk refuses only the tables that have a large part of the last writeShareBytes.
	writeShareBytes = 4 << 20
	// Above minShedBytes of unapplied entries, a partition sheds writes while its oldest one exceeds maxReplicationDelay.
	minShedBytes        = 256 << 10
	maxReplicationDelay = 200 * time.Millisecond
	// maxAllowedSyncDuration bounds how much a slow disk extends maxReplicationDelay and the stall timeout of writes.
	maxAllowedSyncDuration = 400 * time.Millisecond
)

const stalledWritesMessage = "the partition's primary cannot write to a quorum"

var _ partition.Primary = (*Primary)(nil)

// GetID implements partition.Primary.
func (p *Primary) GetID() id.Partition { return p.replica.partition }

// GetTable implements partition.Primary.
func (p *Primary) GetTable() *wire.Table { return p.configuration.Table }

// GetRange implements partition.Primary.
func (p *Primary) GetRange() keys.Range { return p.replica.data.GetRange() }

// GetOwnArea implements partition.Primary.
func (p *Primary) GetOwnArea() keys.OwnArea { return p.replica.data.GetOwnArea() }

// GetNumber implements partition.Primary.
func (p *Primary) GetNumber() id.ConfigurationNumber {
	return id.ConfigurationNumber(p.configuration.Number)
}

// GetConfiguration returns the term's ConfigChange entry.
func (p *Primary) GetConfiguration() *wire.Configuration { return p.configuration }

// GetNextVersion implements partition.Primary.
func (p *Primary) GetNextVersion() uint64 {
	epoch := p.configuration.RecoveryCount + p.GetTable().GetSettings().GetOrigin().GetVersionEpoch()
	return uint64(epoch)<<partition.VersionIndexBits | uint64(p.replica.log.GetLastIndex()+1)
}

// Propose implements partition.Primary.
func (p *Primary) Propose(batch partition.Batch, done partition.Completion) {
	if p.loader.HasMisses() {
		panic("partition " + p.replica.partition.String() + ": proposal after a read of a row that is not loaded")
	}
	if len(batch) > partition.MaxBatchBytes {
		panic(fmt.Sprintf("partition %v: proposal of %d bytes; the caller must limit it to %d", p.GetID(), len(batch), partition.MaxBatchBytes))
	}
	p.loader.RecordProgress()
	p.host.writeShares.AddUsage(p.GetID().GetTable(), len(batch), writeShareBytes)
	p.throttle.recordWrite(p.host.now, len(batch), findMergeBacklog(p))
	var copies partition.Batch
	if p.splitter.staging != nil {
		batch, copies = p.splitter.mirrorBatch(batch)
	}
	if len(batch) > entrylog.MaxCopiedPayloadBytes {
		batch = slices.Clone(batch)
	}
	index := p.appendEntry(wire.EntryKind_ENTRY_KIND_WRITE, batch)
	if done != nil {
		p.completions = append(p.completions, indexedCompletion{index, done})
	}
	if len(copies) > 0 {
		p.appendEntry(wire.EntryKind_ENTRY_KIND_WRITE, slices.Clone(copies))
	}
}

// AddBarrier implements partition.Primary.
func (p *Primary) AddBarrier(done partition.Completion) {
	p.loader.RecordProgress()
	index := p.replica.log.GetLastIndex()
	p.Confirm(func(succeeded bool) {
		if !succeeded || p.replica.getApplied() >= index {
			done(succeeded)
			return
		}
		position, _ := slices.BinarySearchFunc(p.completions, index, func(completion indexedCompletion, index id.Index) int {
			if completion.index <= index {
				return -1
			}
			return 1
		})
		p.completions = slices.Insert(p.completions, position, indexedCompletion{index, done})
	})
}

// GetClusterVersion implements partition.Primary.
func (p *Primary) GetClusterVersion() id.ClusterVersion {
	return p.host.environment.GetClusterVersion()
}

// CheckCapacity implements partition.Primary.
func (p *Primary) CheckCapacity() (wire.Code, string) { return p.checkWriteCapacity(false) }

// CheckDeleteCapacity implements partition.Primary.
func (p *Primary) CheckDeleteCapacity() (wire.Code, string) { return p.checkWriteCapacity(true) }

// CheckBarrierCapacity implements partition.Primary.
func (p *Primary) CheckBarrierCapacity() (wire.Code, string) {
	if p.areWritesStalled() {
		return wire.Code_CODE_UNAVAILABLE, stalledWritesMessage
	}
	return wire.Code_CODE_OK, ""
}

func (p *Primary) checkWriteCapacity(isDeleteOnly bool) (wire.Code, string) {
	h := p.host
	diskState := h.environment.GetDiskState()
	if isDeleteOnly && diskState == partition.DiskFull ||
		diskState == partition.DiskCongested && h.writeShares.IsLight(p.GetID().GetTable()) {
		diskState = partition.DiskReady
	}
	switch {
	case diskState >= partition.DiskFull:
		return wire.Code_CODE_RESOURCE_EXHAUSTED, "the disk of the partition's primary is full"
	case slices.ContainsFunc(p.members.followers, func(f *follower) bool { return f.isDiskFull }) &&
		!hasQuorumWithSpace(p, isDeleteOnly):
		return wire.Code_CODE_RESOURCE_EXHAUSTED, "too many of the partition's replicas have a full disk, are down or are copying"
	case p.areWritesStalled():
		return wire.Code_CODE_UNAVAILABLE, stalledWritesMessage
	case diskState != partition.DiskReady || p.IsAtMemoryLimit() || p.isBehind():
		return wire.Code_CODE_OVERLOADED, "too many writes wait for replication"
	case slices.ContainsFunc(p.members.followers, func(f *follower) bool { return f.credit == 0 && f.isLagging() }):
		return wire.Code_CODE_OVERLOADED, "a replica cannot keep up with the writes"
	case p.throttle.isExhausted(h.now):
		return wire.Code_CODE_OVERLOADED, "the merges of a replica cannot keep up with the writes"
	default:
		return wire.Code_CODE_OK, ""
	}
}

// IsAtMemoryLimit implements partition.Primary.
func (p *Primary) IsAtMemoryLimit() bool {
	limitBytes := min(cmp.Or(p.host.config.UnappliedBytes, maxHostUnappliedBytes), maxHostUnappliedBytes)
	return p.unappliedBytes > limitBytes/2 || p.host.unappliedBytes > limitBytes && !p.isolation.hasAllowance(limitBytes)
}

// isBehind bounds the backlog in time, so that a slow disk sheds writes before it looks like a stall.
func (p *Primary) isBehind() bool {
	r := p.replica
	return p.host.unappliedBytes > minShedBytes && p.writeWaitStart != 0 &&
		p.GetAge()-id.Time(r.log.GetCachedEntry(r.getApplied()+1).Time) > clustertime.ConvertDuration(maxReplicationDelay+p.host.getSyncAllowance())
}

// getSyncAllowance returns the time that an admitted entry can wait for a slow disk that makes progress: the running
// sync, its own, and that of the directory after a new segment.
func (h *Host) getSyncAllowance() time.Duration {
	return 3 * min(h.environment.GetSyncDuration(), maxAllowedSyncDuration)
}

// CheckReadCapacity is CheckCapacity for a read.
func (p *Primary) CheckReadCapacity() (wire.Code, string) {
	switch {
	case p.AreReadsStalled():
		return wire.Code_CODE_UNAVAILABLE, "the partition's primary cannot reach a quorum"
	case p.host.waitingReadCount > maxWaitingReads:
		return wire.Code_CODE_OVERLOADED, "too many reads wait for a quorum"
	default:
		return wire.Code_CODE_OK, ""
	}
}
