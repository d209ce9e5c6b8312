package replica

import (
	"cmp"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file gives backups a primary's snapshots and its log. See docs/internals/backup.md.

const (
	// LogHoldDuration frees the WAL of a table that is rarely backed up. Its next backup compares rows instead.
	LogHoldDuration = id.Time(time.Hour / time.Microsecond)
	// Bounds on one result of ReadLog.
	maxLogReadEntries, maxLogReadBytes = 4096, 1 << 20
)

// HoldLog makes every replica keep the entries from firstIndex on, in place of those that holderID held before. A
// firstIndex of 0 stands for the entry of the hold itself, which done receives, or nil if the primary has stopped. The
// hold ends after LogHoldDuration, and when the WAL reaches its retention limit.
func (p *Primary) HoldLog(holderID uint64, firstIndex id.Index, done func(*wire.EntryIdentity)) {
	if firstIndex == 0 {
		firstIndex = p.replica.log.GetLastIndex() + 1
	}
	hold := &wire.LogHold{
		ReaderKind: entrylog.ReaderBackup, HolderId: holderID, FirstIndex: uint64(firstIndex),
		EndAge: int64(p.GetAge() + LogHoldDuration),
	}
	index := p.appendEntry(wire.EntryKind_ENTRY_KIND_HOLD, mustMarshal(hold))
	identity := &wire.EntryIdentity{Index: uint64(index), Number: p.configuration.Number, Age: int64(p.GetAge())}
	p.completions = append(p.completions, indexedCompletion{index, func(succeeded bool) {
		if !succeeded {
			identity = nil
		}
		done(identity)
	}})
}

// getUnheldIndex returns the highest index up to limit that no backup needs. It forgets the holds that have ended.
// A full disk ends all of them, because the next backup can do without the log.
func (r *replica) getUnheldIndex(limit id.Index) id.Index {
	if r.role == roleQuarantined || r.host.environment.GetDiskState() >= partition.DiskFull {
		return limit
	}
	// The last entry of a recovered log precedes the start of the process.
	age := r.log.GetAge() + clustertime.ConvertDuration(r.host.now-cmp.Or(r.log.GetAppendTime(), r.host.startTime))
	return entrylog.FindUnheldIndex(r.data.ListActiveHolds(age), limit)
}

// GetAppliedIndex returns the index of the state that ReadSnapshot reads.
func (p *Primary) GetAppliedIndex() id.Index { return p.replica.getApplied() }

// ReadLog passes a prefix of the applied entries [first, last] to done. The prefix is empty if a checkpoint has moved
// them meanwhile. ReadLog returns false, and never calls done, if the log lacks one of them.
func (p *Primary) ReadLog(first, last id.Index, done func([]*wire.Entry)) (isRetained bool) {
	r := p.replica
	if first <= r.log.GetBaseIndex() || last > r.getApplied() {
		return false
	}
	count := int(min(last+1-first, maxLogReadEntries))
	read := r.log.PrepareRead(p.host.environment, r.partition, first, count, maxLogReadBytes)
	p.host.environment.StartLoad(partition.FunctionLoad{
		Class: partition.LoadSnapshot, OnRead: read.Execute, OnFinish: func() { done(read.Entries) },
	})
	return true
}

// ReadSnapshot reads the rows of query at the applied index. They are arbitrary unless isIntact is true.
func (p *Primary) ReadSnapshot(query *partition.Query, done func(rows *partition.Rows, isIntact bool)) {
	p.replica.data.LoadSnapshot(query, func(*partition.Rows) {}, done)
}

// RaiseAge makes a partition that is being restored continue the age of its backup, from its next entry on.
func (p *Primary) RaiseAge(age id.Time) { p.clock.ageOffset += max(age-p.GetAge(), 0) }

// markBackupControlLost extends batch, which deletes discarded. An absent record would mean that there is no schedule.
func (p *Primary) markBackupControlLost(discarded keys.RangeSet, batch *partition.Batch) {
	key := keys.AppendPartitionPrefix(nil, p.GetOwnArea(), keys.KindBackupControl)
	_, isDiscarded := discarded.FindOverlap(keys.Range{Start: key, End: keys.MakeSuccessor(key)})
	if isDiscarded && keys.GetHash(p.GetRange().Start) == 0 {
		batch.Put(key, mustMarshal(&wire.BackupControl{IsScheduleLost: true}))
	}
}
