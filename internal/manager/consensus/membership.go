package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	changeRetryInterval = 500 * time.Millisecond
	// A learner becomes a voter once it lacks at most maxLearnerLag entries up to promotionIndex, which follows the applied
	// index every promotionInterval. The witness can commit more than that many entries during one sync of the learner.
	maxLearnerLag     = 16
	promotionInterval = time.Second
	maxSlotCount      = 9
)

// ErrInProgress means that the caller repeats the call after the next event or tick.
var ErrInProgress = errors.New("the operation is in progress")

// NoAnswerError is an ErrInProgress that becomes a refusal if it lasts.
type NoAnswerError struct{ address string }

func (e NoAnswerError) Error() string {
	return fmt.Sprintf("no manager member answers at %s; start it first, with that address in --advertise or --listen", e.address)
}

func (NoAnswerError) Unwrap() error { return ErrInProgress }

// MemberInfo describes a member as the leader sees it.
type MemberInfo struct {
	// Zone is empty if it is unknown.
	Zone                     string
	Address                  string
	MemberID                 uint64
	Voter, Leader, Reachable bool
}

// ListMembers returns the members.
func (m *Member) ListMembers() []MemberInfo {
	lead := m.raft.BasicStatus().Lead
	statuses := make([]MemberInfo, len(m.membership.Slots))
	for index, slot := range m.membership.Slots {
		statuses[index] = MemberInfo{
			Address: slot.Address, Zone: m.peers.getZone(slot), MemberID: slot.MemberId, Voter: slot.Voter,
			Leader: slot.MemberId != 0 && slot.MemberId == lead, Reachable: m.peers.isReachable(slot),
		}
	}
	return statuses
}

// AddMember permits the process at address to join, once it has answered. The quorum changes only after that process has caught up.
func (m *Member) AddMember(address string) error {
	if findSlot(m.membership, address) != nil {
		return nil
	}
	if len(m.membership.Slots) == maxSlotCount {
		return fmt.Errorf("the manager already has the maximum of %d members", maxSlotCount)
	}
	if m.now >= m.peers.ensurePeer(address).statusUntil {
		if m.now >= m.nextProbeTime {
			m.nextProbeTime = m.now + tickInterval
			m.sender.requestStatus(address)
		}
		return NoAnswerError{address}
	}
	m.proposeChange(raftpb.ConfChangeUpdateNode, 0, &wire.ManagerSlot{Address: address})
	return ErrInProgress
}

// RemoveMember removes the member at address, if there is one. A leader that is to be removed transfers its leadership.
func (m *Member) RemoveMember(address string) error {
	slot := findSlot(m.membership, address)
	if slot == nil {
		return nil
	}
	voterCount := 0
	working := m.listWorkingVoters(slot)
	var unusable *wire.ManagerSlot
	for _, other := range m.membership.Slots {
		if other != slot && m.peers.awaitsFirstContact(other) {
			return fmt.Errorf("%w: the new leader waits for member %s", ErrInProgress, other.Address)
		}
		if other != slot && !slices.Contains(working, other) {
			unusable = other
		}
		if other != slot && other.Voter {
			voterCount++
		}
	}
	if 2*len(working) <= voterCount {
		return fmt.Errorf("without member %s, only %d of %d voters are reachable and working, which is not a quorum", address, len(working), voterCount)
	}
	if unusable != nil && slot.Voter && m.peers.isReachable(slot) && m.explainFault(slot) == "" && 2*(len(working)-1) <= voterCount {
		if unusable.Voter && m.peers.isReachable(unusable) {
			return fmt.Errorf("member %s %s, so without member %s the next failure would stop the manager; repair or remove %[1]s first",
				unusable.Address, m.explainFault(unusable), address)
		}
		if m.now < m.peers.ensurePeer(unusable.Address).contactUntil {
			return fmt.Errorf("%w: member %s does not vote yet", ErrInProgress, unusable.Address)
		}
		return fmt.Errorf("member %s is unreachable, so without member %s the next failure would stop the manager; start or remove %[1]s first",
			unusable.Address, address)
	}
	if slot.MemberId == m.id {
		m.election.transferLeadership("the member is being removed", func(*peer, uint64) bool { return true })
	} else {
		m.proposeChange(raftpb.ConfChangeRemoveNode, slot.MemberId, &wire.ManagerSlot{Address: address, MemberId: slot.MemberId})
	}
	return ErrInProgress
}

// repairMembership takes one step towards a voter in every slot: it retires an ID whose process now has an empty disk,
// adds that process as a learner, or promotes the learner.
func (m *Member) repairMembership() {
	if m.leaderTerm != 0 && m.now >= m.promotionIndexExpiry {
		m.promotionIndex, m.promotionIndexExpiry = m.applied, m.now+promotionInterval
	}
	for _, slot := range m.membership.Slots {
		if slot.Address == m.config.Address {
			continue
		}
		other := m.peers.ensurePeer(slot.Address)
		isJoining := m.now < other.statusUntil && other.group == nil && other.memberID != slot.MemberId &&
			!slices.Contains(m.membership.RetiredIds, other.memberID)
		switch {
		case slot.MemberId == 0 && isJoining:
			m.proposeChange(raftpb.ConfChangeAddLearnerNode, other.memberID, &wire.ManagerSlot{Address: slot.Address, MemberId: other.memberID})
		case isJoining && m.hasQuorumWithout(slot):
			m.proposeChange(raftpb.ConfChangeRemoveNode, slot.MemberId, &wire.ManagerSlot{Address: slot.Address})
		case slot.MemberId == 0 || other.memberID != slot.MemberId:
			m.sender.requestStatus(slot.Address)
		case !slot.Voter && m.peers.isReachable(slot):
			if index := m.getMatchIndex(slot.MemberId); index > 0 && index+maxLearnerLag >= m.promotionIndex {
				m.proposeChange(raftpb.ConfChangeAddNode, slot.MemberId, &wire.ManagerSlot{Address: slot.Address, MemberId: slot.MemberId, Voter: true})
			}
		}
	}
}

// proposeChange proposes a Raft change with the membership that results from it. slot replaces the slot with its
// address, except that a removal whose slot still names the member deletes the slot. Raft drops the proposal if an
// earlier change is unapplied, so the membership is never computed from a stale one.
func (m *Member) proposeChange(changeType raftpb.ConfChangeType, memberID uint64, slot *wire.ManagerSlot) {
	if m.leaderTerm == 0 || m.now < m.proposedChangeTime+changeRetryInterval {
		return
	}
	next := &wire.Membership{Slots: slices.Clone(m.membership.Slots), RetiredIds: slices.Clone(m.membership.RetiredIds)}
	switch index := slices.Index(next.Slots, findSlot(next, slot.Address)); {
	case index < 0:
		next.Slots = append(next.Slots, slot)
	case changeType == raftpb.ConfChangeRemoveNode && slot.MemberId == memberID:
		next.Slots = slices.Delete(next.Slots, index, index+1)
	default:
		next.Slots[index] = slot
	}
	if changeType == raftpb.ConfChangeRemoveNode && memberID != 0 {
		next.RetiredIds = append(next.RetiredIds, memberID)
	}
	if m.raft.ProposeConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &memberID, Context: mustGet(next.MarshalVT())}) == nil {
		m.proposedChangeTime = m.now
	}
}

func (m *Member) applyMembershipChange(entry *raftpb.Entry) {
	change := &raftpb.ConfChange{}
	membership := &wire.Membership{}
	mustSucceed(proto.Unmarshal(entry.Data, change))
	mustSucceed(membership.UnmarshalVT(change.Context))
	m.raft.ApplyConfChange(change)
	m.log.setMembership(membership)
	m.proposedChangeTime = m.now - changeRetryInterval
	if m.check == nil {
		// Without the commit index, a restart would go back to the previous quorum.
		m.log.appendRecord(nil, nil)
	}
	if m.leaderTerm != 0 {
		m.config.Logger.Info("manager membership changed", "change", change.GetType().String(),
			"member_id", fmt.Sprintf("%x", change.GetNodeId()), "addresses", m.ListAddresses())
	}
}

func listSlotAddresses(membership *wire.Membership) []string {
	addresses := make([]string, len(membership.GetSlots()))
	for index, slot := range membership.GetSlots() {
		addresses[index] = slot.Address
	}
	return addresses
}

func findSlot(membership *wire.Membership, address string) *wire.ManagerSlot {
	for _, slot := range membership.GetSlots() {
		if slot.Address == address {
			return slot
		}
	}
	return nil
}

func buildConfState(membership *wire.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, slot := range membership.Slots {
		if slot.Voter {
			state.Voters = append(state.Voters, slot.MemberId)
		} else if slot.MemberId != 0 {
			state.Learners = append(state.Learners, slot.MemberId)
		}
	}
	return raftpb.EnsureConfState(state)
}
