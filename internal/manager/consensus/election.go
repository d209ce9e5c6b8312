package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Only a leader ticks Raft, because a follower's ticks would use Raft's global random source. A follower therefore
// refuses votes until it calls ForgetLeader, and campaigns by the timer below.
const (
	// tickInterval is the leader's heartbeat interval, and the interval of status requests without a leader.
	tickInterval = 50 * time.Millisecond
	// leaderTimeout of silence makes a follower grant votes. It campaigns silentCampaignDelay later, when the other
	// followers, which heard the same last heartbeat, grant them too.
	leaderTimeout       = 220 * time.Millisecond
	silentCampaignDelay = 10 * time.Millisecond
	lagMultiplier       = 3
	resetCampaignDelay  = time.Millisecond
	// campaignStagger separates the campaigns of the voters, in slot order, to avoid split votes.
	campaignStagger = 20 * time.Millisecond
	preVoteTimeout  = 100 * time.Millisecond
	// voteTimeout allows for a sync on the voters. It doubles with each failed campaign, up to maxVoteTimeout.
	voteTimeout    = 200 * time.Millisecond
	maxVoteTimeout = 3 * time.Second
	// quorumTimeout without answers from a quorum ends a leadership.
	quorumTimeout    = time.Second
	diskStallTimeout = 500 * time.Millisecond
	// successorStallTimeout applies for successorDuration after a transfer, so that the leadership does not circulate
	// among disks that are all slow. Each new leader restarts the reconfigurations in progress.
	successorStallTimeout = 5 * time.Second
	successorDuration     = 30 * time.Second
	// isolatedLeaderTimeout is how long a leader that hears no node stays while another voter hears some.
	isolatedLeaderTimeout = time.Second
	// pauseThreshold is the delay of a Tick above which the process may have unread messages.
	pauseThreshold = 50 * time.Millisecond
)

type election struct {
	tickAt     time.Duration
	tickCount  int
	campaignAt time.Duration
	// forgetAt is when a follower forgets its leader.
	forgetAt time.Duration
	// lag measures late heartbeats. An election does not cure overload, and makes the new leader repeat work.
	lag         liveness.LagMeter
	contactTime time.Duration
	// lastLeader is the most recent leader. It is left out of the campaign order.
	lastLeader  uint64
	role        raft.StateType
	term        uint64
	voteTimeout time.Duration

	successorUntil time.Duration
	resigning      bool
	nodesReachable bool
	isolatedAt     time.Duration
}

// GetDeadline returns the time of the next Tick.
func (m *Member) GetDeadline() time.Duration {
	switch status := m.raft.BasicStatus(); {
	case status.RaftState == raft.StateLeader:
		return m.election.tickAt
	case status.Lead != raft.None:
		return min(m.election.tickAt, m.election.forgetAt)
	default:
		return min(m.election.tickAt, m.election.campaignAt)
	}
}

// Tick performs the work that is due.
func (m *Member) Tick(now time.Duration) {
	delay := now - m.GetDeadline()
	m.now = now
	if m.err != nil || delay < 0 {
		return
	}
	status := m.raft.BasicStatus()
	switch {
	case status.RaftState == raft.StateLeader:
	case status.Lead == raft.None:
		m.maybeCampaign()
	case delay > pauseThreshold:
		m.election.forgetAt = max(m.election.forgetAt, now+2*tickInterval)
	case now >= m.election.forgetAt:
		m.forgetLeader(silentCampaignDelay)
	}
	if now < m.election.tickAt {
		return
	}
	m.election.tickAt = now + tickInterval
	m.election.tickCount++
	if status.RaftState == raft.StateLeader {
		m.raft.Tick()
		m.continueTransfers()
		m.repairMembership()
		m.maybeTransferLeadership()
	} else if (m.group == nil || !m.hasLeader()) && m.log.durable >= m.log.identityEnd {
		for _, address := range m.listKnownAddresses() {
			m.requestStatus(address)
		}
		m.maybeFinishCheck()
	}
}

// HandleDisconnect reports a broken connection or a failed dial. If the leader is in fact alive, the other followers
// refuse the pre-vote that follows.
func (m *Member) HandleDisconnect(now time.Duration, address string) {
	m.now = now
	from := m.ensurePeer(address)
	from.queue = nil
	from.contactUntil = now
	if lead := m.raft.BasicStatus().Lead; lead != raft.None && lead == from.memberID {
		m.forgetLeader(resetCampaignDelay)
	}
	m.raft.ReportUnreachable(from.memberID)
}

// SetNodesReachable tells whether the member has heard from any node recently.
func (m *Member) SetNodesReachable(now time.Duration, reachable bool) {
	if m.election.nodesReachable && !reachable {
		m.election.isolatedAt = now
	}
	m.election.nodesReachable = reachable
}

// Resign makes the member transfer its leadership, if it has it, and never campaign again.
func (m *Member) Resign(now time.Duration) {
	m.now = now
	m.election.resigning = true
	m.maybeTransferLeadership()
}

// CanTransferLeadership reports whether the member is the leader and another voter is reachable.
func (m *Member) CanTransferLeadership() bool {
	return m.chooseSuccessor(func(*peer, uint64) bool { return true }) != raft.None
}

func (m *Member) hasLeader() bool { return m.raft.BasicStatus().Lead != raft.None }

func (m *Member) canLead() bool {
	slot := findSlot(m.membership, m.config.Address)
	return slot != nil && slot.MemberId == m.id && slot.Voter && m.check == nil && !m.isDiskStalled() && m.mayElect(m.getLogEnd())
}

func (m *Member) handleLeaderContact(message *wire.ConsensusMessage) {
	if status := m.raft.BasicStatus(); status.Lead == message.MemberId && status.GetTerm() == message.LeaderTerm {
		e := &m.election
		if e.lastLeader == status.Lead {
			e.lag.Observe(m.now, m.now-e.contactTime-tickInterval)
		}
		e.contactTime = m.now
		e.lastLeader = status.Lead
		e.voteTimeout = 0
		e.forgetAt = m.now + leaderTimeout + lagMultiplier*e.lag.GetLag(m.now)
	}
}

func (m *Member) forgetLeader(campaignDelay time.Duration) {
	mustSucceed(m.raft.ForgetLeader())
	m.scheduleCampaign(campaignDelay)
}

func (m *Member) scheduleCampaign(delay time.Duration) {
	m.election.campaignAt = m.now + delay
	for _, slot := range m.membership.Slots {
		if slot.MemberId == m.id {
			return
		}
		if slot.Voter && slot.MemberId != m.election.lastLeader {
			m.election.campaignAt += campaignStagger
		}
	}
}

func (m *Member) postponeCampaign(timeout time.Duration) {
	m.election.campaignAt = m.now + timeout + time.Duration(m.config.Random.Int64N(int64(timeout)))
}

func (m *Member) maybeCampaign() {
	if m.now < m.election.campaignAt {
		return
	}
	m.postponeCampaign(preVoteTimeout)
	// A pending write may be this member's own vote, which a new campaign would void.
	if m.canLead() && !m.election.resigning && len(m.log.writes) == 0 {
		mustSucceed(m.raft.Campaign())
	}
}

func (m *Member) handleRoleChange() {
	status := m.raft.BasicStatus()
	if m.leaderTerm != 0 && (status.RaftState != raft.StateLeader || status.GetTerm() != m.leaderTerm) {
		m.config.Logger.Info("no longer the manager leader", "term", m.leaderTerm)
		m.leaderTerm = 0
		m.config.Application.StopLeading()
	}
	if status.GetTerm() != m.election.term && status.Lead == raft.None && m.election.term != 0 ||
		m.election.role == raft.StateLeader && status.RaftState != raft.StateLeader {
		m.election.voteTimeout = min(max(voteTimeout, 2*m.election.voteTimeout), maxVoteTimeout)
		m.postponeCampaign(m.election.voteTimeout)
	}
	if status.RaftState == raft.StateLeader && m.election.role != raft.StateLeader {
		m.election.voteTimeout = 0
		m.election.isolatedAt = m.now
		for _, other := range m.peers {
			other.discardStatus(m.now)
		}
	}
	m.election.role = status.RaftState
	m.election.term = status.GetTerm()
}

func (m *Member) maybeTransferLeadership() {
	var reason string
	var isEligible func(candidate *peer, matchIndex uint64) bool
	switch {
	case m.election.resigning:
		reason = "the member is stopping"
		isEligible = func(*peer, uint64) bool { return true }
	case m.isDiskStalled():
		// If every disk is slow, no follower is ahead and the leadership stays.
		ownIndex := m.getMatchIndex(m.id)
		reason = "the disk is stalled"
		isEligible = func(_ *peer, matchIndex uint64) bool { return matchIndex > ownIndex }
	case !m.election.nodesReachable && m.now >= m.election.isolatedAt+isolatedLeaderTimeout:
		reason = "no node is reachable"
		isEligible = func(candidate *peer, _ uint64) bool { return candidate.nodesReachable }
	default:
		return
	}
	m.transferLeadership(reason, isEligible)
}

func (m *Member) transferLeadership(reason string, isEligible func(candidate *peer, matchIndex uint64) bool) {
	if successor := m.chooseSuccessor(isEligible); successor != raft.None && m.raft.BasicStatus().LeadTransferee == raft.None {
		m.config.Logger.Info("transferring the leadership", "reason", reason, "successor", m.findPeer(successor).address)
		m.raft.TransferLeader(successor)
	}
}

// chooseSuccessor returns the eligible reachable voter with the longest log, or raft.None.
func (m *Member) chooseSuccessor(isEligible func(candidate *peer, matchIndex uint64) bool) uint64 {
	if m.raft.BasicStatus().RaftState != raft.StateLeader {
		return raft.None
	}
	var successor, successorIndex uint64
	for _, slot := range m.membership.Slots {
		if !slot.Voter || slot.MemberId == m.id || !m.isReachable(slot) {
			continue
		}
		if index := m.getMatchIndex(slot.MemberId); index > successorIndex && isEligible(m.ensurePeer(slot.Address), index) {
			successor = slot.MemberId
			successorIndex = index
		}
	}
	return successor
}

func (m *Member) getMatchIndex(memberID uint64) (index uint64) {
	m.raft.WithProgress(func(visited uint64, _ raft.ProgressType, progress tracker.Progress) {
		if visited == memberID {
			index = progress.Match
		}
	})
	return index
}
