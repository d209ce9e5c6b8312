package manager

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxRebuildStart bounds the time after the wait for nodes in which a manager rebuild publishes no routing table and accepts
// no change to tables, because a partition is not recovered yet.
const maxRebuildStart = 10 * time.Second

func (l *Leader) isRebuildStarting() bool { return l.state.identity.Rebuilt && !l.isBootstrapped }

// isRecoveryComplete reports whether a rebuild has recovered what it can without an operator.
func (l *Leader) isRecoveryComplete() bool {
	if l.isRebuildWaiting() {
		return false
	}
	hasAllInventories := !slices.ContainsFunc(l.nodes, func(n *node) bool { return n.condition.isReachable && !n.inventory.isReceived })
	return hasAllInventories && !slices.ContainsFunc(l.active, l.canRebuild) || l.now >= max(l.loadTime, l.rebuildWait.endTime)+maxRebuildStart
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
func (l *Leader) discoverTables(replicaResponses []*wire.ReplicaResponse) {
	for _, response := range replicaResponses {
		if tableID := id.Partition(response.Partition).GetTable(); response.TableDropped && !l.droppedTables[tableID] {
			l.dropTable(tableID)
		}
	}
	for _, response := range replicaResponses {
		l.discoverTable(response.Configuration.GetTable())
	}
}

func (l *Leader) discoverTable(info *wire.Table) {
	if info.GetPartitionCount() == 0 || l.droppedTables[id.Table(info.Id)] {
		return
	}
	if t := l.tablesByID[id.Table(info.Id)]; t == nil {
		l.addDiscoveredTable(info)
	} else {
		l.adoptTableRevision(t, info)
	}
}

// adoptTableRevision takes the replica count and the settings of a reported table if it is the later revision.
func (l *Leader) adoptTableRevision(t *table, reported *wire.Table) {
	if reported.GetRevision() > t.info.Revision {
		info := proto.CloneOf(reported)
		info.Name = t.info.Name
		l.replaceTableInfo(t, info)
		// Replicas already have this revision, so no command may carry the committed one.
		sequence := l.commands.getOpen().sequence
		for index := range t.partitions {
			t.partitions[index].sequence = sequence
		}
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

func (l *Leader) recordInventoryResponse(p *partitionState, m replicaMember, response *wire.ReplicaResponse) {
	t := l.getTask(p)
	t.inventoryResponses = append(slices.DeleteFunc(t.inventoryResponses, func(s slot) bool { return s.node == m.node }), slot{replicaMember: m, response: response})
	l.markDirty(p)
}

// getRequiredVoters returns the voters whose quorums a log that ends under configuration requires. After a ConfigFinal
// they are its New. After a ConfigChange they are its Old and, as joint, its New, since the lost manager may have
// finalized it.
func getRequiredVoters(configuration *wire.Configuration) (current, joint []replicaMember) {
	oldVoters := decodeMembers(configuration.GetOldVoters())
	newVoters := decodeMembers(configuration.GetNewVoters())
	if oldVoters == nil || slices.Equal(oldVoters, newVoters) {
		return newVoters, nil
	}
	return oldVoters, newVoters
}

func meetsRequirement(configuration *wire.Configuration, matches func(replicaMember) bool) bool {
	current, joint := getRequiredVoters(configuration)
	return hasMajority(current, matches) && (joint == nil || hasMajority(joint, matches))
}

// canRebuild reports whether the configuration of p is unknown and one of its latest history has a reachable quorum.
func (l *Leader) canRebuild(p *partitionState) bool {
	if len(p.voters) > 0 || p.task == nil {
		return false
	}
	history := l.findLatestHistory(p)
	return slices.ContainsFunc(p.task.inventoryResponses, func(s slot) bool {
		return isInHistory(s.response, history) && meetsRequirement(s.response.Configuration, l.isReachable)
	})
}

// discoverConfiguration seals every replica that any response names, until one response's own requirement is met by sealed
// replicas that are not ahead of it. That response's configuration then becomes the record, and the attempt continues
// as any other.
func (l *Leader) discoverConfiguration(p *partitionState, a *attempt) {
	for _, known := range slices.Concat(p.task.inventoryResponses, a.slots) {
		current, joint := getRequiredVoters(known.response.GetConfiguration())
		l.sealReplicas(p, a, current, current)
		l.sealReplicas(p, a, joint, nil)
	}
	var best *slot
	history := l.findLatestHistory(p)
	for index := range a.slots {
		s := &a.slots[index]
		if s.isSealed() && isInHistory(s.response, history) && (best == nil || compareLogs(s.response, best.response) > 0) && meetsRequirement(s.response.Configuration, a.matchCovered(s)) {
			best = s
		}
	}
	if best == nil {
		if !l.isAwaiting(a.slots) && l.canRebuild(p) {
			l.failAttempt(p, 0, "no reported configuration has a sealed quorum")
		}
		return
	}
	if l.awaitDiscoveryVoters(p, a, best) {
		return
	}
	configuration := best.response.Configuration
	next := p.partitionRecord
	l.adoptTableRevision(p.table, configuration.Table)
	c := next.editChange()
	next.voters, c.pendingVoters = getRequiredVoters(configuration)
	next.number = id.ConfigurationNumber(configuration.Number)
	next.recoveryCount = configuration.RecoveryCount
	c.isJoint = c.pendingVoters != nil
	a.preferred = id.Node(configuration.PrimaryNodeId)
	for _, s := range p.task.inventoryResponses {
		if !s.response.Tombstone && !slices.Contains(next.listMembers(), s.replicaMember) {
			p.task.obsoleteReplicas = append(p.task.obsoleteReplicas, s.replicaMember)
		}
	}
	l.writeRecord(p, next)
}
