// Package memprimary implements partition.Primary in memory, for the handler test harness and for unit tests. It is
// pure logic: its caller decides when batches commit and how time passes.
package memprimary

import (
	"cmp"
	"github.com/google/btree"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

type row struct {
	key   string
	value []byte
}

type rows struct{ tree *btree.BTreeG[row] }

func (r rows) getRow(key []byte) ([]byte, bool) {
	found, exists := r.tree.Get(row{key: string(key)})
	return found.value, exists
}

func (r rows) scanRows(start, end []byte, reverse bool, visit func(key, value []byte) bool) {
	first, limit := row{key: string(start)}, row{key: string(end)}
	if !reverse {
		r.tree.AscendRange(first, limit, func(next row) bool { return visit([]byte(next.key), next.value) })
		return
	}
	r.tree.DescendLessOrEqual(limit, func(next row) bool {
		return next.key == limit.key || next.key >= first.key && visit([]byte(next.key), next.value)
	})
}

func (r rows) applyBatch(batch partition.Batch, includeRanges bool) {
	for mutation := range batch.IterateMutations() {
		switch {
		case mutation.Operation == partition.OperationPut:
			r.tree.ReplaceOrInsert(row{string(mutation.Key), mutation.Value})
		case mutation.Operation == partition.OperationDelete:
			r.tree.Delete(row{key: string(mutation.Key)})
		case includeRanges:
			var deleted []row
			r.scanRows(mutation.Key, mutation.Value, false, func(key, _ []byte) bool {
				deleted = append(deleted, row{key: string(key)})
				return true
			})
			for _, next := range deleted {
				r.tree.Delete(next)
			}
		}
	}
}

// operation is a proposed batch, or a confirmation if batch is nil.
type operation struct {
	batch partition.Batch
	done  partition.Completion
}

// Primary is the primary of a table with one partition.
type Primary struct {
	reader
	loadTracker
	// latest includes uncommitted puts and deletes.
	latest rows
	// Time is the cluster's time, and Time minus TimeStep is the age.
	Time, TimeStep, TimeUncertainty id.Time
	// Capacity is the result of CheckCapacity.
	Capacity wire.Code
	// ClusterVersion is the result of GetClusterVersion. 0 selects the newest.
	ClusterVersion id.ClusterVersion

	table                         *wire.Table
	number                        id.ConfigurationNumber
	committed                     rows
	pending                       []operation
	committedVersion, lastVersion uint64
}

// New returns the first primary of an empty table named "default".
func New(now id.Time) *Primary {
	const degree = 16
	committed := rows{btree.NewG(degree, func(a, b row) bool { return a.key < b.key })}
	return attachReader(&Primary{
		committed: committed, Time: now, number: id.InitialNumber, committedVersion: 1, lastVersion: 1,
		table: &wire.Table{Id: 1, Name: "default", PartitionCount: 1, ReplicaCount: 1},
	})
}

func attachReader(p *Primary) *Primary {
	p.latest = rows{p.committed.tree.Clone()}
	p.reader = reader{&p.latest, &p.loadTracker}
	return p
}

// Commit completes the pending loads and operations, and those that their completions start.
func (p *Primary) Commit() {
	for p.FinishLoads(); len(p.pending) > 0; p.FinishLoads() {
		next := p.pending[0]
		p.pending = p.pending[1:]
		if next.batch != nil {
			p.committed.applyBatch(next.batch, true)
			p.committedVersion++
		}
		if next.done != nil {
			next.done(true)
		}
	}
	p.latest = rows{p.committed.tree.Clone()}
}

// Stop fails the pending operations and returns the next primary. If keepUncommitted is true, their batches commit
// nevertheless.
func (p *Primary) Stop(keepUncommitted bool) *Primary {
	for _, next := range p.pending {
		if keepUncommitted && next.batch != nil {
			p.committed.applyBatch(next.batch, true)
			p.committedVersion++
		}
		if next.done != nil {
			next.done(false)
		}
	}
	p.pending = nil
	for p.CountLoads() > 0 {
		p.FinishLoad(0, partition.ErrPrimaryStopped)
	}
	version := p.committedVersion + 1 // The new primary appends a configuration entry.
	return attachReader(&Primary{
		loadTracker: loadTracker{IsCold: p.IsCold}, committed: p.committed, Time: p.Time, TimeStep: p.TimeStep, table: p.table, number: p.number + 1,
		committedVersion: version, lastVersion: version,
	})
}

// GetCommitted implements partition.Primary.
func (p *Primary) GetCommitted() partition.Reader { return reader{&p.committed, &p.loadTracker} }

// GetID implements partition.Primary.
func (p *Primary) GetID() id.Partition { return id.MakePartition(id.Table(p.table.Id), 0) }

// GetTable implements partition.Primary.
func (p *Primary) GetTable() *wire.Table { return p.table }

// GetRange implements partition.Primary.
func (p *Primary) GetRange() keys.Range { return keys.MakePartitionRange(p.GetID(), 1) }

// GetNumber implements partition.Primary.
func (p *Primary) GetNumber() id.ConfigurationNumber { return p.number }

// GetNextVersion implements partition.Primary.
func (p *Primary) GetNextVersion() uint64 { return p.lastVersion + 1 }

// GetAge implements partition.Primary.
func (p *Primary) GetAge() id.Time { return p.Time - p.TimeStep }

// GetTimeUncertainty implements partition.Primary.
func (p *Primary) GetTimeUncertainty() id.Time { return p.TimeUncertainty }

// GetTime implements partition.Primary.
func (p *Primary) GetTime() id.Time { return p.Time }

// Propose implements partition.Primary.
func (p *Primary) Propose(batch partition.Batch, done partition.Completion) {
	p.assertNoMisses()
	p.latest.applyBatch(batch, false)
	p.lastVersion++
	p.pending = append(p.pending, operation{append(partition.Batch{}, batch...), done})
}

// Confirm implements partition.Primary.
func (p *Primary) Confirm(done partition.Completion) { p.AddBarrier(done) }

// AddBarrier implements partition.Primary.
func (p *Primary) AddBarrier(done partition.Completion) {
	p.pending = append(p.pending, operation{done: done})
}

// CheckCapacity implements partition.Primary.
func (p *Primary) CheckCapacity() (wire.Code, string) { return p.Capacity, "" }

// GetClusterVersion implements partition.Primary.
func (p *Primary) GetClusterVersion() id.ClusterVersion {
	return cmp.Or(p.ClusterVersion, id.NewestClusterVersion)
}
