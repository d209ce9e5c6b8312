package manager

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A manager rebuild publishes its routing table, and accepts changes to tables, after it has recovered every partition
// that it knows of, but no earlier than minRebuildStart and no later than maxRebuildStart.
const (
	minRebuildStart = 2 * time.Second
	maxRebuildStart = 10 * time.Second
)

func (l *Leader) isRebuildStarting() bool { return l.state.identity.Rebuilt && !l.isBootstrapped }

func (l *Leader) hasHeardFromNodes() bool {
	elapsed := l.now - l.loadTime
	isComplete := l.countRebuilding() == 0 &&
		!slices.ContainsFunc(l.nodes, func(n *node) bool { return n.condition.isReachable && !n.inventory.isReceived })
	hasInventory := slices.ContainsFunc(l.nodes, func(n *node) bool { return n.inventory.isReceived })
	return hasInventory && (elapsed >= maxRebuildStart || elapsed >= minRebuildStart && isComplete)
}

// countRebuilding returns the number of partitions whose configuration is unknown.
func (l *Leader) countRebuilding() int {
	count := 0
	for _, t := range l.tables {
		if t.isDiscovered {
			count += t.voterlessCount
		}
	}
	return count
}

// discoverTables recovers tables, their latest replica counts and their drops from an inventory.
func (l *Leader) discoverTables(reports []*wire.Report) {
	for _, report := range reports {
		if tableID := id.Partition(report.Partition).GetTable(); report.TableDropped && !l.droppedTables[tableID] {
			l.dropTable(tableID)
		}
	}
	for _, report := range reports {
		info := report.Configuration.GetTable()
		if info.GetPartitionCount() == 0 || l.droppedTables[id.Table(info.Id)] {
			continue
		}
		if t := l.tablesByID[id.Table(info.Id)]; t == nil {
			l.addDiscoveredTable(info)
		} else {
			l.adoptReplicaCount(t, info)
		}
	}
}

// adoptReplicaCount takes the replica count of a reported table if it is the later one.
func (l *Leader) adoptReplicaCount(t *table, reported *wire.Table) {
	if reported.GetRevision() > t.info.Revision {
		l.setReplicaCount(t, reported.ReplicaCount, reported.Revision)
	}
}

// addDiscoveredTable resolves a conflict of names in favor of the later table. The earlier one was dropped, but only a
// tombstone proves that, so it keeps its data under another name.
func (l *Leader) addDiscoveredTable(info *wire.Table) {
	older := l.findTable(info.Name)
	t := l.addTable(&wire.TableRecord{Table: info, Discovered: true})
	if older != nil {
		if older.info.Revision > info.Revision {
			older = t
		}
		older.info = proto.CloneOf(older.info)
		older.info.Name = fmt.Sprintf("%s.%010x", info.Name, older.info.Id)
		l.writeTable(older)
	}
	l.options.Logger.Info("table recovered", "table", t.info.Name, "partition_count", info.PartitionCount)
	l.writeTable(t)
}

func (l *Leader) recordInventoryReport(p *partitionState, m member, report *wire.Report) {
	t := l.getTask(p)
	t.inventoryReports = append(slices.DeleteFunc(t.inventoryReports, func(s slot) bool { return s.node == m.node }), slot{member: m, report: report})
	l.markDirty(p)
}

// getRequiredVoters returns the voters whose quorums a log that ends under configuration requires. After a ConfigFinal
// they are its New. After a ConfigChange they are its Old and, as joint, its New, since the lost manager may have
// finalized it.
func getRequiredVoters(configuration *wire.Configuration) (current, joint []member) {
	oldVoters, newVoters := decodeMembers(configuration.GetOldVoters()), decodeMembers(configuration.GetNewVoters())
	if oldVoters == nil || slices.Equal(oldVoters, newVoters) {
		return newVoters, nil
	}
	return oldVoters, newVoters
}

func meetsRequirement(configuration *wire.Configuration, matches func(member) bool) bool {
	current, joint := getRequiredVoters(configuration)
	return hasMajority(current, matches) && (joint == nil || hasMajority(joint, matches))
}

// canRebuild reports whether the configuration of p is unknown and one that a replica has reported has a reachable
// quorum.
func (l *Leader) canRebuild(p *partitionState) bool {
	return len(p.voters) == 0 && p.task != nil && slices.ContainsFunc(p.task.inventoryReports, func(s slot) bool {
		return !s.report.Tombstone && meetsRequirement(s.report.Configuration, l.isReachable)
	})
}

// discoverConfiguration seals every replica that any report names, until one report's own requirement is met by sealed
// replicas that are not ahead of it. That report's configuration then becomes the record, and the attempt continues
// as any other.
func (l *Leader) discoverConfiguration(p *partitionState, a *attempt) {
	for _, known := range slices.Concat(p.task.inventoryReports, a.slots) {
		current, joint := getRequiredVoters(known.report.GetConfiguration())
		l.sealReplicas(p, a, current, current)
		l.sealReplicas(p, a, joint, nil)
	}
	var best *slot
	for index := range a.slots {
		s := &a.slots[index]
		if s.isSealed() && (best == nil || compareLogs(s.report, best.report) > 0) && meetsRequirement(s.report.Configuration, a.matchCovered(s)) {
			best = s
		}
	}
	if best == nil {
		if !l.isAwaiting(a.slots) && l.canRebuild(p) {
			l.failAttempt(p, 0, "no reported configuration has a sealed quorum")
		}
		return
	}
	configuration, next := best.report.Configuration, p.record
	l.adoptReplicaCount(p.table, configuration.Table)
	c := next.editChange()
	next.voters, c.pendingVoters = getRequiredVoters(configuration)
	next.number, next.recoveryCount, c.isJoint = id.Number(configuration.Number), configuration.RecoveryCount, c.pendingVoters != nil
	a.preferred = id.Node(configuration.PrimaryNodeId)
	for _, s := range p.task.inventoryReports {
		if !s.report.Tombstone && !slices.Contains(next.listMembers(), s.member) {
			p.task.garbage = append(p.task.garbage, s.member)
		}
	}
	l.writeRecord(p, next)
}
