package consensus

import (
	"errors"
	"slices"
	"time"
)

// quorumLossDelay tells a lost quorum from an election, and a voter that is down from one whose answer is late.
const quorumLossDelay = 3 * time.Second

// CheckVoter returns an error while the member belongs to a group in which it does not vote yet, or cannot write its
// log. Another member must not stop meanwhile.
func (m *Member) CheckVoter() error {
	slot := findSlot(m.membership, m.config.Address)
	if m.group != nil && (slot.GetMemberId() != m.id || !slot.GetVoter()) {
		return errors.New("the member is a learner until it has caught up")
	}
	if m.log.isStalled() {
		return errors.New("the member cannot write its log, because its disk is full or stalled")
	}
	return nil
}

// PollOtherVoters asks the other members for their status, and reports whether their recent answers show that the
// group would keep its quorum without this member. A group without a leader, or with too few voters, has none to keep, and
// neither has one whose running voters are all stopping.
//
// A member announces that it is stopping before it asks, and counts no voter that does, so two members never count each
// other. If they block each other, the one with the higher ID withdraws its announcement until the other has exited.
func (m *Member) PollOtherVoters(now time.Duration) (mayStop bool) {
	m.now = now
	if m.stopTime == 0 {
		m.isStopping, m.stopTime = true, now
	}
	voterCount := 0
	otherCount, stoppingCount := 0, 0
	hasPrecedingVoter := false
	working := m.listWorkingVoters(findSlot(m.membership, m.config.Address))
	for _, slot := range m.membership.Slots {
		if slot.Voter {
			voterCount++
		}
		if slot.Address == m.config.Address {
			continue
		}
		m.sender.requestStatus(slot.Address)
		other := m.peers.ensurePeer(slot.Address)
		// An answer to a request from before the stop may come from a member that has died since.
		isRecent := now < other.statusUntil && other.statusUntil-reachableTimeout >= m.stopTime
		// While this member cannot write, any running voter is as useful as it is.
		isUseful := slices.Contains(working, slot) || slot.Voter && other.memberID == slot.MemberId && m.log.isStalled()
		if isUseful && isRecent && other.status.HasLeader {
			otherCount++
			if other.status.Stopping {
				stoppingCount++
				hasPrecedingVoter = hasPrecedingVoter || slot.MemberId < m.id
			}
		}
	}
	areAllStopping := stoppingCount == otherCount && 2*(otherCount+1) > voterCount
	if m.hasLeader() && !areAllStopping || m.quorumTime == 0 {
		m.quorumTime = now
	}
	hasNoQuorumToKeep := len(m.membership.Slots) < 3 || stoppingCount == voterCount-1 || now-m.quorumTime >= quorumLossDelay
	if hasNoQuorumToKeep || m.isStopping && 2*(otherCount-stoppingCount) > voterCount {
		return true
	}
	if hasPrecedingVoter && 2*otherCount > voterCount {
		m.isStopping = false
	} else if !m.isStopping {
		m.isStopping, m.stopTime = true, now
	}
	return false
}
