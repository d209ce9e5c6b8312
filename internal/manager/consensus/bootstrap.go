package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// newClusterDelay exceeds the interval at which a node without a leader contacts every member, so that a running
	// node of an existing cluster is heard before a new cluster is created.
	newClusterDelay = 300 * time.Millisecond
	// rebuildDelay gives every reachable node time to report its generation.
	rebuildDelay = time.Second
	// rebuildRetryWindow is the time after a rebuild in which a repeated request succeeds without a second rebuild.
	rebuildRetryWindow = 30 * time.Second
)

// ErrRebuildRequired means that the manager cannot recover by itself.
var ErrRebuildRequired = errors.New("the manager's state is lost; run 'keelson manager rebuild'")

// ErrHasLeader is a reason for the refusal of a rebuild.
var ErrHasLeader = errors.New("the manager has a leader, so its state is not lost")

// creation is the state from which a group is created. Only the peer with the lowest address creates one, and only while
// every configured peer is reachable and has no group: any of them could otherwise be part of a live quorum.
type creation struct {
	// lostGroup holds the cluster and the highest generation that nodes have reported.
	lostGroup *wire.Group
	// joined is true if this process went from no group to a group, at joinTime.
	joined   bool
	joinTime time.Duration
}

// ObserveNode records the cluster of a node that has contacted the member. For members with empty disks, a node of an
// existing cluster proves that the manager's state was lost.
func (m *Member) ObserveNode(clusterID uint64, generation id.Generation) {
	if clusterID != 0 && (m.creation.lostGroup == nil || uint64(generation) > m.creation.lostGroup.Generation) {
		m.creation.lostGroup = &wire.Group{ClusterId: clusterID, Generation: uint64(generation)}
	}
}

func (m *Member) isStateLost() bool {
	return m.creation.lostGroup != nil ||
		slices.ContainsFunc(m.peers.known, func(other *peer) bool { return other.status.GetLostGroup() != nil })
}

// createGroup writes the first snapshot. The other members receive it from this one after they have elected it.
func (m *Member) createGroup(group *wire.Group, peers []*peer) {
	membership := &wire.Membership{Slots: []*wire.ManagerSlot{{Address: m.config.Address, MemberId: m.id, Voter: true}}}
	for _, other := range peers {
		membership.Slots = append(membership.Slots, &wire.ManagerSlot{Address: other.address, MemberId: other.memberID, Voter: true})
	}
	m.config.Logger.Info("creating the manager group", "cluster_id", fmt.Sprintf("%016x", group.ClusterId),
		"generation", fmt.Sprintf("%x", group.Generation), "rebuilt", group.Rebuilt)
	snapshot := encodeSnapshot(&wire.ConsensusSnapshot{Group: group, Membership: membership}, 1, 1)
	mustSucceed(m.log.installSnapshot(snapshot))
	m.log.hardState = &raftpb.HardState{Term: new(max(1, m.log.hardState.GetTerm())), Vote: m.log.hardState.Vote, Commit: new(uint64(1))}
	mustSucceed(m.log.SetHardState(m.log.hardState))
	m.log.writeCheckpoint(snapshot)
	mustSucceed(m.startRaft())
	m.creation.joinTime = m.now
	m.creation.joined = true
	mustSucceed(m.raft.Campaign())
	m.election.postponeCampaign(preVoteTimeout)
}

// Rebuild replaces a group that has no quorum with an empty one of a higher generation. It needs every configured
// peer, and discards the logs that remain. clusterID is that of the calling node, or 0.
// Every member may be asked; all but the coordinator only check.
func (m *Member) Rebuild(clusterID uint64) error {
	if lost := m.creation.lostGroup; m.group != nil && lost.GetClusterId() == m.group.ClusterId && lost.Generation > m.group.Generation {
		m.discardDisk("it has generation %x, but a node has seen generation %x", m.group.Generation, lost.Generation)
		return ErrInProgress
	}
	if m.group.GetRebuilt() && m.creation.joined && m.now < m.creation.joinTime+rebuildRetryWindow && !m.peers.isQuorumLost() {
		if !m.hasLeader() {
			return ErrInProgress
		}
		return nil
	}
	if m.hasLeader() && m.group != nil {
		return ErrHasLeader
	}
	if m.hasLeader() || m.now < m.startTime+rebuildDelay {
		return ErrInProgress
	}
	peers, err := m.peers.listConfiguredPeers()
	if err != nil {
		return fmt.Errorf("a rebuild %w: %w", ErrMembersMissing, err)
	}
	clusterID = cmp.Or(clusterID, m.group.GetClusterId(), m.creation.lostGroup.GetClusterId())
	if expected := m.config.ClusterID; expected != 0 && clusterID != 0 && clusterID != expected {
		return fmt.Errorf("the nodes belong to cluster %016x, but member %s has --cluster-id %016x", clusterID, m.config.Address, expected)
	}
	highest, err := m.checkRebuild(clusterID, peers)
	if err != nil {
		return err
	}
	if m.isCoordinator() && m.check == nil && !m.discardGroups(peers) {
		generation := highest.MakeNext(m.config.Random.Uint64())
		m.createGroup(&wire.Group{ClusterId: clusterID, Generation: uint64(generation), Rebuilt: true}, peers)
	}
	return ErrInProgress
}

// checkRebuild returns the highest known generation of the cluster, or the reason why a rebuild is refused.
func (m *Member) checkRebuild(clusterID uint64, peers []*peer) (id.Generation, error) {
	end := m.log.getLogEnd()
	self := &peer{
		address: m.config.Address, memberID: m.id, group: m.group,
		status: &wire.MemberStatus{Membership: m.membership, LostGroup: m.creation.lostGroup, LastTerm: end.term, LastIndex: end.index},
	}
	peers = append(slices.Clone(peers), self)
	var highest uint64
	for _, other := range peers {
		if other.group.GetRebuilt() && m.group == nil && findSlot(other.status.Membership, m.config.Address).GetMemberId() == m.id &&
			hasVoterQuorum(other.status.Membership, peers) {
			return 0, ErrInProgress
		}
		if other.group != nil && other.group.ClusterId != clusterID {
			return 0, fmt.Errorf("member %s holds the state of cluster %016x, not of cluster %016x", other.address, other.group.ClusterId, clusterID)
		}
		if other.status.HasLeader && len(other.status.Membership.GetSlots()) == 0 {
			// The peer waits for its leader's snapshot, which may be that of this rebuild.
			return 0, ErrInProgress
		}
		if other.status.HasLeader || other.group != nil && hasElectionQuorum(other, peers) {
			return 0, fmt.Errorf("member %s belongs to a quorum that still has the manager's state", other.address)
		}
		highest = max(highest, other.group.GetGeneration())
		if other.status.LostGroup.GetClusterId() == clusterID {
			highest = max(highest, other.status.LostGroup.GetGeneration())
		}
	}
	if clusterID == 0 || highest == 0 {
		return 0, errors.New("no node of an existing cluster has contacted the manager, so there is nothing to rebuild")
	}
	return id.Generation(highest), nil
}

// hasElectionQuorum reports whether a majority of the voters in candidate's membership is among peers and could vote for it.
// That membership may be outdated, and a voter with a more advanced log refuses the vote.
func hasElectionQuorum(candidate *peer, peers []*peer) bool {
	end := logEnd{candidate.status.LastTerm, candidate.status.LastIndex}
	eligibleVoters := slices.DeleteFunc(slices.Clone(peers), func(voter *peer) bool {
		return end.isBefore(logEnd{voter.status.LastTerm, voter.status.LastIndex})
	})
	return hasVoterQuorum(candidate.status.Membership, eligibleVoters)
}

func hasVoterQuorum(membership *wire.Membership, peers []*peer) bool {
	voters := buildConfState(membership).Voters
	presentCount := 0
	for _, other := range peers {
		if slices.Contains(voters, other.memberID) {
			presentCount++
		}
	}
	return presentCount >= quorum.CountMajority(len(voters))
}

// discardGroups reports whether any member, including this one, still had a group.
func (m *Member) discardGroups(peers []*peer) bool {
	found := m.group != nil
	for _, other := range peers {
		if other.group != nil {
			found = true
			message := m.sender.newMessage()
			message.DiscardMemberId = other.memberID
			m.config.Network.SendConsensus(other.address, message)
		}
	}
	if m.group != nil {
		m.discardDisk("the manager is being rebuilt")
	}
	return found
}

// CheckReady returns nil if the member has a leader or waits only for CreateCluster.
func (m *Member) CheckReady() error {
	switch {
	case m.check != nil:
		return errors.New("the log is being compared with the marks of the other members and the nodes")
	case m.group != nil && m.hasLeader():
		return nil
	case m.group != nil && m.peers.isQuorumLost():
		return fmt.Errorf("%w: a majority of the members has lost its log", ErrRebuildRequired)
	case m.group != nil:
		if address := m.doubt.findAwaitedVoter(m.log.getLogEnd()); address != "" && m.now >= m.peers.ensurePeer(address).statusUntil {
			return fmt.Errorf("the data directory may be an outdated copy, so the member casts no vote until member %s answers; "+
				"start that member, on an empty directory if its own is lost", address)
		}
		return errors.New("no leader is known")
	}
	for _, other := range m.peers.known {
		if other.group == nil || m.now >= other.statusUntil {
			continue
		}
		if findSlot(other.status.Membership, m.config.Address) == nil {
			return fmt.Errorf("%s is not a member; run 'keelson manager add %[1]s'", m.config.Address)
		}
		return errors.New("the log is empty, and the member waits for a leader to admit it")
	}
	if _, err := m.peers.listConfiguredPeers(); err != nil {
		return fmt.Errorf("the log is empty, and %w", err)
	}
	if m.isStateLost() {
		return fmt.Errorf("%w: every member's log is empty, but nodes belong to an existing cluster", ErrRebuildRequired)
	}
	return nil
}
