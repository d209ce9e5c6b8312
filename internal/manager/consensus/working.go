package consensus

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A member that answers may still be of no use to a quorum. This file decides which members work. Its durations count
// ticks, so that a pause of this process is no evidence.
const (
	// logStallTickCount is the age of a write from which the member reports that it cannot write.
	logStallTickCount = int(3 * time.Second / tickInterval)
	// Followers send each other a message every greetingTickCount, and report one that is silent for silenceTickCount.
	greetingTickCount = int(time.Second / tickInterval)
	silenceTickCount  = 5 * greetingTickCount
	// learnerTickCount is the time from which the status names a member that does not vote.
	learnerTickCount = int(10 * time.Second / tickInterval)
)

// isStalled reports whether the disk is full or does not complete its syncs.
func (l *raftLog) isStalled() bool {
	return len(l.writes) > 0 && l.tickCount-l.writes[0].startTick >= logStallTickCount
}

// monitorPeers follows each tick of a member that has a leader.
func (m *Member) monitorPeers() {
	// A follower of an earlier release sends nothing to another follower.
	monitorsLinks := m.GetClusterVersion() >= id.ClusterVersion6
	// Only voters get the followers' messages, so silence is no evidence for a learner.
	isVoter := findSlot(m.membership, m.config.Address).GetVoter()
	m.peers.silentAddresses = nil
	if m.tickCount%roundTripTickCount == 0 {
		m.peers.updateRoundTrips()
	}
	for _, slot := range m.membership.Slots {
		if slot.Address == m.config.Address {
			continue
		}
		other := m.peers.ensurePeer(slot.Address)
		if other.learnerTickCount++; slot.Voter {
			other.learnerTickCount = 0
		}
		if !monitorsLinks || !slot.Voter {
			continue
		}
		if other.silentTickCount++; !isVoter {
			other.silentTickCount = 0
		} else if other.silentTickCount >= silenceTickCount {
			m.peers.silentAddresses = append(m.peers.silentAddresses, slot.Address)
		}
		if m.tickCount%greetingTickCount == 0 && m.leaderTerm == 0 && slot.MemberId != m.raft.BasicStatus().Lead {
			m.config.Network.SendConsensus(slot.Address, m.sender.newTimedMessage(other))
		}
	}
}

// isLogStalled takes a reachable member.
func (m *Member) isLogStalled(slot *wire.ManagerSlot) bool {
	if slot.MemberId == m.id {
		return m.log.isStalled()
	}
	return m.peers.ensurePeer(slot.Address).isLogStalled
}

// isLinkCut takes two reachable members.
func (t *peerTable) isLinkCut(a, b *wire.ManagerSlot) bool {
	return a.MemberId != t.id && b.MemberId != t.id && (slices.Contains(t.ensurePeer(a.Address).silentAddresses, b.Address) ||
		slices.Contains(t.ensurePeer(b.Address).silentAddresses, a.Address))
}

// listWorkingVoters returns reachable voters other than excluded that can write, and that all reach each other.
func (m *Member) listWorkingVoters(excluded *wire.ManagerSlot) []*wire.ManagerSlot {
	candidates := slices.DeleteFunc(slices.Clone(m.membership.Slots), func(slot *wire.ManagerSlot) bool {
		return slot == excluded || !slot.Voter || !m.peers.isReachable(slot) || m.isLogStalled(slot)
	})
	for {
		worstIndex, worstCount := -1, 0
		for index, slot := range candidates {
			cutCount := 0
			for _, other := range candidates {
				if m.peers.isLinkCut(slot, other) {
					cutCount++
				}
			}
			if cutCount > worstCount {
				worstIndex, worstCount = index, cutCount
			}
		}
		if worstIndex < 0 {
			return candidates
		}
		candidates = slices.Delete(candidates, worstIndex, worstIndex+1)
	}
}

// hasQuorumWithout reports whether the working voters can commit a change without the member of slot. Otherwise its
// retirement would commit only when a directory returns, which may be the member's own and intact.
func (m *Member) hasQuorumWithout(slot *wire.ManagerSlot) bool {
	return 2*len(m.listWorkingVoters(slot)) > len(buildConfState(m.membership).Voters)
}

// explainFault returns a clause that says why a reachable member does not work, or "".
func (m *Member) explainFault(slot *wire.ManagerSlot) string {
	cutIndex := slices.IndexFunc(m.membership.Slots,
		func(other *wire.ManagerSlot) bool {
			return m.peers.isReachable(other) && m.peers.isLinkCut(slot, other)
		})
	switch {
	case m.isLogStalled(slot):
		return "cannot write its log, because its disk is full or stalled"
	case cutIndex >= 0:
		return "exchanges no messages with member " + m.membership.Slots[cutIndex].Address
	case !slot.Voter && m.peers.ensurePeer(slot.Address).learnerTickCount >= learnerTickCount:
		return "does not vote, because it has not caught up"
	default:
		return ""
	}
}
