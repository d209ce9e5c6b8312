package recovery

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// dropNumber marks the answers to the DROP commands of a TableDrop, which a node sends only for a durable
	// tombstone. No configuration has it.
	dropNumber id.ConfigurationNumber = math.MaxUint64
	// dropBatchSize bounds the partitions with DROP commands in flight.
	dropBatchSize = 4096
	// dropRetryInterval is the time after which unanswered commands are repeated. It also bounds the wait for reachable
	// replicas beyond a quorum, which spares clients a write to a primary that can no longer commit.
	dropRetryInterval = 500 * time.Millisecond
)

// Dropper fences dropped tables, and then frees their names.
type Dropper struct {
	term     *view.Term
	nodes    *view.NodeSet
	tables   *view.TableSet
	sender   *view.Sender
	registry *nodes.Registry

	Drops []*TableDrop
}

func NewDropper(
	term *view.Term, nodeSet *view.NodeSet, tables *view.TableSet, sender *view.Sender, registry *nodes.Registry,
) *Dropper {
	return &Dropper{term: term, nodes: nodeSet, tables: tables, sender: sender, registry: registry}
}

// TableDrop fences a table before its name is freed: a quorum of each partition stores a tombstone, so no primary can
// commit or confirm anything. Until then the table exists and is unavailable. Its records no longer change, so the
// quorums are those of the last configurations.
type TableDrop struct {
	Table *view.Table
	// isCommitted is true once the records and the start of the drop are. No command leaves earlier.
	isCommitted, IsForced bool
	// The first fencedCount partitions are fenced. Those before batchEnd have had their commands since batchTime.
	fencedCount, batchEnd int
	batchTime, retryTime  time.Duration
	tombstones            map[id.Partition][]id.Store
}

func (dr *Dropper) FindDrop(name string) *TableDrop {
	name = routing.ResolveTableName(name)
	if index := slices.IndexFunc(dr.Drops, func(d *TableDrop) bool { return d.Table.Info.Name == name }); index >= 0 {
		return dr.Drops[index]
	}
	return nil
}

func (dr *Dropper) FindDropByID(tableID id.Table) *TableDrop {
	if index := slices.IndexFunc(dr.Drops, func(d *TableDrop) bool { return id.Table(d.Table.Info.Id) == tableID }); index >= 0 {
		return dr.Drops[index]
	}
	return nil
}

// CanFence reports whether a quorum of p is reachable, or p has never had a replica.
func (dr *Dropper) CanFence(p *view.Partition) bool {
	if len(p.Voters) == 0 {
		return !p.Table.IsDiscovered
	}
	return p.HasQuorum(dr.nodes.IsReachable)
}

func (dr *Dropper) DescribeUnfenceable(p *view.Partition) string {
	return fmt.Sprintf("partition %s has no reachable quorum, so it may still serve behind a network partition. "+
		"Start its nodes or, if they are stopped for good, run `keelson table drop --force`", p.GetName())
}

// DescribeBlockedDrop returns why a drop cannot advance, or "".
func (dr *Dropper) DescribeBlockedDrop(d *TableDrop) string {
	if d.IsForced || d.fencedCount == len(d.Table.Partitions) {
		return ""
	}
	p := d.Table.Partitions[d.fencedCount]
	if dr.CanFence(p) || d.hasTombstoneQuorum(p) {
		return ""
	}
	return fmt.Sprintf("the drop of table %q has begun and waits: %s", d.Table.Info.Name, dr.DescribeUnfenceable(p))
}

func (dr *Dropper) ListDropWarnings() []string {
	var warnings []string
	for _, d := range dr.Drops {
		if problem := dr.DescribeBlockedDrop(d); problem != "" {
			warnings = append(warnings, strings.ToUpper(problem[:1])+problem[1:]+".")
		}
	}
	return warnings
}

func (dr *Dropper) BeginDrop(t *view.Table) {
	dr.term.Options.Logger.Info("table drop started", "table", t.Info.Name)
	dr.tables.Dropped[id.Table(t.Info.Id)] = true
	dr.tables.ForgetTable(t)
	drop := &TableDrop{Table: t, tombstones: map[id.Partition][]id.Store{}}
	dr.Drops = append(dr.Drops, drop)
	message := dr.term.Commands.GetOpen().Message
	message.Tables = append(message.Tables,
		&wire.TableRecord{Table: t.Info, Discovered: t.IsDiscovered, Dropping: true})
	dr.term.Commands.RunAfterCommit(func() { drop.isCommitted = true })
}

// ResumeRecordedDrops continues the drops that an earlier Leader has committed.
func (dr *Dropper) ResumeRecordedDrops() {
	for _, tableID := range slices.Sorted(maps.Keys(dr.term.State.Tables)) {
		if t := dr.tables.ByID[tableID]; t != nil && dr.term.State.Tables[tableID].Dropping {
			dr.BeginDrop(t)
		}
	}
}

// HandleDropEvidence records the tombstones of dropped tables in responses. One of a table that still exists proves
// that an earlier Leader has begun to drop it.
func (dr *Dropper) HandleDropEvidence(n *view.Node, responses []*wire.ReplicaResponse) {
	for _, response := range responses {
		if !response.TableDropped {
			continue
		}
		partition := id.Partition(response.Partition)
		if t := dr.tables.ByID[partition.GetTable()]; t != nil && !dr.term.IsRebuildStarting() {
			dr.BeginDrop(t)
		}
		drop := dr.FindDropByID(partition.GetTable())
		if drop != nil && id.ConfigurationNumber(response.Number) == dropNumber &&
			!slices.Contains(drop.tombstones[partition], n.Condition.Store) {
			drop.tombstones[partition] = append(drop.tombstones[partition], n.Condition.Store)
		}
	}
}

func (d *TableDrop) hasTombstone(p *view.Partition, m state.Member) bool {
	return slices.Contains(d.tombstones[p.ID], m.Store)
}

func (d *TableDrop) hasTombstoneQuorum(p *view.Partition) bool {
	return len(p.Voters) > 0 && p.HasQuorum(func(m state.Member) bool { return d.hasTombstone(p, m) })
}

// isFenced reports whether the drop needs nothing more from p.
func (dr *Dropper) isFenced(d *TableDrop, p *view.Partition) bool {
	isAwaited := slices.ContainsFunc(p.ListMembers(),
		func(m state.Member) bool { return dr.nodes.IsReachable(m) && !d.hasTombstone(p, m) })
	switch {
	case len(p.Voters) == 0:
		return d.IsForced || !p.Table.IsDiscovered
	case d.hasTombstoneQuorum(p):
		return !isAwaited || dr.term.Now >= d.batchTime+dropRetryInterval
	default:
		return d.IsForced && !isAwaited
	}
}

func (dr *Dropper) AdvanceDrops() {
	for _, d := range slices.Clone(dr.Drops) {
		if d.isCommitted {
			dr.advanceDrop(d)
		}
	}
}

func (dr *Dropper) advanceDrop(d *TableDrop) {
	partitions := d.Table.Partitions
	for d.fencedCount < d.batchEnd && dr.isFenced(d, partitions[d.fencedCount]) {
		delete(d.tombstones, partitions[d.fencedCount].ID)
		d.fencedCount++
	}
	if d.fencedCount == len(partitions) {
		dr.Drops = slices.DeleteFunc(dr.Drops, func(other *TableDrop) bool { return other == d })
		dr.term.Options.Logger.Info("table dropped", "table", d.Table.Info.Name)
		// No disk that is rolled back to before its tombstone may be admitted once the name is free.
		dr.registry.CommitAllHighWaterMarks()
		dr.tables.DropTable(id.Table(d.Table.Info.Id))
		return
	}
	if d.fencedCount == d.batchEnd {
		d.batchEnd = min(d.batchEnd+dropBatchSize, len(partitions))
		d.batchTime = dr.term.Now
	} else if dr.term.Now < d.retryTime {
		return
	}
	d.retryTime = dr.term.Now + dropRetryInterval
	for index := d.fencedCount; index < d.batchEnd; index++ {
		p := partitions[index]
		for _, m := range p.ListMembers() {
			if dr.nodes.IsReachable(m) && !d.hasTombstone(p, m) {
				dr.sender.SendCommand(p, m,
					&wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_DROP, Number: uint64(dropNumber)})
			}
		}
	}
}
