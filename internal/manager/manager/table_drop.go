package manager

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// dropNumber marks the answers to the DROP commands of a tableDrop, which a node sends only for a durable tombstone.
	// No configuration has it.
	dropNumber id.ConfigurationNumber = math.MaxUint64
	// dropBatchSize bounds the partitions with DROP commands in flight.
	dropBatchSize = 4096
	// dropRetryInterval is the time after which unanswered commands are repeated. It also bounds the wait for reachable
	// replicas beyond a quorum, which spares clients a write to a primary that can no longer commit.
	dropRetryInterval = 500 * time.Millisecond
)

// tableDrop fences a table before its name is freed: a quorum of each partition stores a tombstone, so no primary can
// commit or confirm anything. Until then the table exists and is unavailable. Its records no longer change, so the
// quorums are those of the last configurations.
type tableDrop struct {
	table *table
	// isCommitted is true once the records and the start of the drop are. No command leaves earlier.
	isCommitted, isForced bool
	// The first fencedCount partitions are fenced. Those before batchEnd have had their commands since batchTime.
	fencedCount, batchEnd int
	batchTime, retryTime  time.Duration
	tombstones            map[id.Partition][]id.Store
}

func (l *Leader) findDrop(name string) *tableDrop {
	name = routing.ResolveTableName(name)
	if index := slices.IndexFunc(l.drops, func(d *tableDrop) bool { return d.table.info.Name == name }); index >= 0 {
		return l.drops[index]
	}
	return nil
}

func (l *Leader) findDropByID(tableID id.Table) *tableDrop {
	if index := slices.IndexFunc(l.drops, func(d *tableDrop) bool { return id.Table(d.table.info.Id) == tableID }); index >= 0 {
		return l.drops[index]
	}
	return nil
}

func (l *Leader) handleDropTable(call *adminCall, request *keelsonv1.DropTableRequest) {
	if request.Table == "" {
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "the name of the table to drop is empty")
		return
	}
	// An earlier attempt has resolved the name, which may belong to another table by now.
	tableID := id.Table(l.adminCalls.findRecord(call.session).GetTableId())
	if tableID == 0 {
		t := l.resolveDropTarget(call, request)
		if t == nil {
			return
		}
		tableID = id.Table(t.info.Id)
		l.recordCall(call, &wire.AdminCallRecord{TableId: t.info.Id})
		if !t.isDropped {
			l.beginDrop(t)
		}
	}
	call.poll = func() {
		drop := l.findDropByID(tableID)
		if drop == nil {
			if l.isDropListed(tableID) {
				call.respondWithResult(&keelsonv1.DropTableResponse{})
			}
			return
		}
		drop.isForced = drop.isForced || request.Force
		if problem := l.describeBlockedDrop(drop); problem != "" {
			call.respondWithError(wire.Code_CODE_INTERRUPTED, "%s", problem)
		}
	}
}

// resolveDropTarget returns the table that request may drop, or fails the call and returns nil.
func (l *Leader) resolveDropTarget(call *adminCall, request *keelsonv1.DropTableRequest) *table {
	if l.isRebuildStarting() {
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
		return nil
	}
	var t *table
	if drop := l.findDrop(request.Table); drop != nil {
		t = drop.table
	} else {
		t = call.requireTable(request.Table)
	}
	if t == nil || !call.requireTableID(t, request.TableId) {
		return nil
	}
	if t.isDropped || request.Force {
		return t
	}
	for index := range t.partitions {
		if p := &t.partitions[index]; !l.canFence(p) {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "table %q was not dropped: %s", t.info.Name, l.describeUnfenceable(p))
			return nil
		}
	}
	return t
}

// canFence reports whether a quorum of p is reachable, or p has never had a replica.
func (l *Leader) canFence(p *partitionState) bool {
	if len(p.voters) == 0 {
		return !p.table.isDiscovered
	}
	return p.hasQuorum(l.isReachable)
}

func (l *Leader) describeUnfenceable(p *partitionState) string {
	return fmt.Sprintf("partition %s has no reachable quorum, so it may still serve behind a network partition. "+
		"Start its nodes or, if they are stopped for good, run `keelson table drop --force`", p.getName())
}

// describeBlockedDrop returns why a drop cannot advance, or "".
func (l *Leader) describeBlockedDrop(d *tableDrop) string {
	if d.isForced || d.fencedCount == len(d.table.partitions) {
		return ""
	}
	p := &d.table.partitions[d.fencedCount]
	if l.canFence(p) || d.hasTombstoneQuorum(p) {
		return ""
	}
	return fmt.Sprintf("the drop of table %q has begun and waits: %s", d.table.info.Name, l.describeUnfenceable(p))
}

func (l *Leader) listDropWarnings() []string {
	var warnings []string
	for _, d := range l.drops {
		if problem := l.describeBlockedDrop(d); problem != "" {
			warnings = append(warnings, "T"+problem[1:]+".")
		}
	}
	return warnings
}

func (l *Leader) beginDrop(t *table) {
	l.options.Logger.Info("table drop started", "table", t.info.Name)
	l.droppedTables[id.Table(t.info.Id)] = true
	l.forgetTable(t)
	drop := &tableDrop{table: t, tombstones: map[id.Partition][]id.Store{}}
	l.drops = append(l.drops, drop)
	// At version 1 only the tombstones tell a later Leader of the drop.
	message := l.commands.getOpen().message
	if l.state.GetClusterVersion() >= id.ClusterVersion2 {
		message.Tables = append(message.Tables, &wire.TableRecord{Table: t.info, Discovered: t.isDiscovered, Dropping: true})
	}
	l.commands.runAfterCommit(func() { drop.isCommitted = true })
}

// resumeRecordedDrops continues the drops that an earlier Leader has committed.
func (l *Leader) resumeRecordedDrops() {
	for _, tableID := range slices.Sorted(maps.Keys(l.state.tables)) {
		if t := l.tablesByID[tableID]; t != nil && l.state.tables[tableID].Dropping {
			l.beginDrop(t)
		}
	}
}

// handleDropEvidence records the tombstones of dropped tables in responses. One of a table that still exists proves
// that an earlier Leader has begun to drop it.
func (l *Leader) handleDropEvidence(n *node, responses []*wire.ReplicaResponse) {
	for _, response := range responses {
		if !response.TableDropped {
			continue
		}
		partition := id.Partition(response.Partition)
		if t := l.tablesByID[partition.GetTable()]; t != nil && !l.isRebuildStarting() {
			l.beginDrop(t)
		}
		drop := l.findDropByID(partition.GetTable())
		if drop != nil && id.ConfigurationNumber(response.Number) == dropNumber && !slices.Contains(drop.tombstones[partition], n.condition.store) {
			drop.tombstones[partition] = append(drop.tombstones[partition], n.condition.store)
		}
	}
}

func (d *tableDrop) hasTombstone(p *partitionState, m replicaMember) bool {
	return slices.Contains(d.tombstones[p.id], m.store)
}

func (d *tableDrop) hasTombstoneQuorum(p *partitionState) bool {
	return len(p.voters) > 0 && p.hasQuorum(func(m replicaMember) bool { return d.hasTombstone(p, m) })
}

// isFenced reports whether the drop needs nothing more from p.
func (l *Leader) isFenced(d *tableDrop, p *partitionState) bool {
	isAwaited := slices.ContainsFunc(p.listMembers(), func(m replicaMember) bool { return l.isReachable(m) && !d.hasTombstone(p, m) })
	switch {
	case len(p.voters) == 0:
		return d.isForced || !p.table.isDiscovered
	case d.hasTombstoneQuorum(p):
		return !isAwaited || l.now >= d.batchTime+dropRetryInterval
	default:
		return d.isForced && !isAwaited
	}
}

func (l *Leader) advanceDrops() {
	for _, d := range slices.Clone(l.drops) {
		if d.isCommitted {
			l.advanceDrop(d)
		}
	}
}

func (l *Leader) advanceDrop(d *tableDrop) {
	partitions := d.table.partitions
	for d.fencedCount < d.batchEnd && l.isFenced(d, &partitions[d.fencedCount]) {
		delete(d.tombstones, partitions[d.fencedCount].id)
		d.fencedCount++
	}
	if d.fencedCount == len(partitions) {
		l.drops = slices.DeleteFunc(l.drops, func(other *tableDrop) bool { return other == d })
		l.options.Logger.Info("table dropped", "table", d.table.info.Name)
		// No disk that is rolled back to before its tombstone may be admitted once the name is free.
		l.commitAllHighWaterMarks()
		l.dropTable(id.Table(d.table.info.Id))
		return
	}
	if d.fencedCount == d.batchEnd {
		d.batchEnd = min(d.batchEnd+dropBatchSize, len(partitions))
		d.batchTime = l.now
	} else if l.now < d.retryTime {
		return
	}
	d.retryTime = l.now + dropRetryInterval
	for index := d.fencedCount; index < d.batchEnd; index++ {
		p := &partitions[index]
		for _, m := range p.listMembers() {
			if l.isReachable(m) && !d.hasTombstone(p, m) {
				l.sendCommand(p, m, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_DROP, Number: uint64(dropNumber)})
			}
		}
	}
}
