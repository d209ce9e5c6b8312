package manager

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// GetClusterVersion returns the committed cluster version.
func (s *State) GetClusterVersion() id.ClusterVersion { return s.clusterVersion }

// RaiseClusterVersion commits version, which the member's directory has stored, if it is higher than the last one.
func (l *Leader) RaiseClusterVersion(version id.ClusterVersion) { l.proposeClusterVersion(version) }

// proposeClusterVersion adds version to the open command if it is higher than the last one.
func (l *Leader) proposeClusterVersion(version id.ClusterVersion) {
	if version > l.proposedClusterVersion {
		l.proposedClusterVersion = version
		l.commands.getOpen().message.ClusterVersion = version.EncodeField()
	}
}

// ListNodesBelow returns the names of the running nodes that do not support version. isKnown is false until each
// running node has sent a heartbeat to this Leader.
func (l *Leader) ListNodesBelow(version id.ClusterVersion) (names []string, isKnown bool) {
	names, isKnown = l.listRunningNodesBelow(version)
	return names, isKnown && l.isLoaded
}

// listRunningNodesBelow is Leader.ListNodesBelow once the records are loaded.
func (l *Leader) listRunningNodesBelow(version id.ClusterVersion) (names []string, isKnown bool) {
	for _, n := range l.nodes {
		switch {
		case !n.isRegistered() || n.record.Down:
		case !n.hasHeartbeat:
			return nil, false
		case n.maxClusterVersion < version:
			names = append(names, n.getName())
		}
	}
	slices.Sort(names)
	return names, !l.isRebuildStarting()
}

// ListNeededNodesBelow returns the names of the nodes that are not known to support version, and that are voters of a
// partition whose other voters cannot form a quorum now. A raise of the version would keep those partitions down.
func (l *Leader) ListNeededNodesBelow(version id.ClusterVersion) (names []string) {
	return l.listNeededVotersBelow(version)
}

// listNeededVotersBelow implements Leader.ListNeededNodesBelow.
func (l *Leader) listNeededVotersBelow(version id.ClusterVersion) []string {
	isBelow := func(m replicaMember) bool { return l.getNode(m.node).maxClusterVersion < version }
	needed := map[string]bool{}
	for _, t := range l.tables {
		for index := range t.partitions {
			p := &t.partitions[index]
			if p.hasQuorum(func(m replicaMember) bool { return l.canVote(p, m) && !isBelow(m) }) {
				continue
			}
			for _, m := range slices.Concat(p.voters, p.pendingVoters) {
				if n := l.getNode(m.node); isBelow(m) && !n.condition.isRemoved {
					needed[n.getName()] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(needed))
}

func (l *Leader) listUpgradeWarnings() []string {
	if l.state.GetClusterVersion() >= id.NewestClusterVersion {
		return nil
	}
	return []string{fmt.Sprintf("The upgrade is not finalized: the cluster has version %d, and lacks the protections that need version %d. "+
		"Run `keelson cluster finalize-upgrade` once every server runs this release.", l.state.GetClusterVersion(), id.NewestClusterVersion)}
}
