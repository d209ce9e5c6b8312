package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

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
	// successorStallTimeout applies for successorDuration after a transfer from a member with a slow disk, so that the
	// leadership does not circulate among disks that are all slow. Each new leader restarts the reconfigurations in progress.
	successorStallTimeout = 5 * time.Second
	successorDuration     = 30 * time.Second
	// isolatedLeaderTimeout is how long a leader that hears no node stays while another voter hears some.
	isolatedLeaderTimeout = time.Second
)

// election decides when the member campaigns, and when it transfers its leadership.
type election struct {
	*memberState
	peers *peerTable
	log   *raftLog
	doubt *logDoubt

	tickAt     time.Duration
	campaignAt time.Duration
	// forgetAt is when a follower forgets its leader.
	forgetAt time.Duration
	pauses   liveness.PauseLimiter
	// lag measures late heartbeats. An election does not cure overload, and makes the new leader repeat work.
	lag         liveness.LagMeter
	contactTime time.Duration
	// lastLeader is the most recent leader. It is left out of the campaign order.
	lastLeader  uint64
	role        raft.StateType
	term        uint64
	voteTimeout time.Duration

	successorUntil time.Duration
	slowWrites     slowWriteSeries
	resigning      bool
	nodesReachable bool
	isolatedAt     time.Duration
	// nextDistanceTransferTime limits the attempts of a distant leader, because a pending transfer refuses proposals.
	nextDistanceTransferTime time.Duration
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
		m.election.maybeCampaign()
	case m.election.pauses.TryPostpone(now, delay):
		m.election.forgetAt = max(m.election.forgetAt, now+2*tickInterval)
	case now >= m.election.forgetAt:
		m.election.forgetLeader(silentCampaignDelay)
	}
	if now < m.election.tickAt {
		return
	}
	m.election.tickAt = now + tickInterval
	m.tickCount++
	if m.group != nil && m.hasLeader() {
		m.monitorPeers()
	}
	if status.RaftState == raft.StateLeader {
		m.raft.Tick()
		m.sender.continueTransfers()
		m.round.sendRound()
		m.repairMembership()
		m.election.maybeTransferLeadership()
	} else if (m.group == nil || !m.hasLeader()) && m.log.durable >= m.log.identityEnd {
		for _, address := range m.peers.listKnownAddresses() {
			m.sender.requestStatus(address)
		}
		m.maybeFinishCheck()
	}
}

// HandleDisconnect reports a broken connection or a failed dial. If the leader is in fact alive, the other followers
// refuse the pre-vote that follows.
func (m *Member) HandleDisconnect(now time.Duration, address string) {
	m.now = now
	from := m.peers.ensurePeer(address)
	from.queue = nil
	from.contactUntil = now
	if lead := m.raft.BasicStatus().Lead; lead != raft.None && lead == from.memberID {
		m.election.forgetLeader(resetCampaignDelay)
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
	m.election.maybeTransferLeadership()
}

// CanTransferLeadership reports whether the member is the leader and another voter is reachable.
func (m *Member) CanTransferLeadership() bool {
	return m.election.chooseSuccessor(func(*peer, uint64) bool { return true }) != raft.None
}

func (e *election) canLead() bool {
	slot := findSlot(e.membership, e.config.Address)
	return slot != nil && slot.MemberId == e.id && slot.Voter && e.check == nil && !e.isDiskStalled() && e.doubt.mayElect(e.log.getLogEnd())
}

func (e *election) handleLeaderContact(message *wire.ConsensusMessage) {
	if status := e.raft.BasicStatus(); status.Lead == message.MemberId && status.GetTerm() == message.LeaderTerm {
		if e.lastLeader == status.Lead {
			e.lag.Observe(e.now, e.now-e.contactTime-tickInterval)
		}
		e.contactTime, e.pauses = e.now, liveness.PauseLimiter{}
		e.lastLeader = status.Lead
		e.voteTimeout = 0
		e.forgetAt = e.now + leaderTimeout + lagMultiplier*e.lag.GetLag(e.now)
	}
}

func (e *election) forgetLeader(campaignDelay time.Duration) {
	mustSucceed(e.raft.ForgetLeader())
	e.scheduleCampaign(campaignDelay)
}

func (e *election) scheduleCampaign(delay time.Duration) {
	e.campaignAt = e.now + delay
	for _, slot := range e.membership.Slots {
		if slot.MemberId == e.id {
			return
		}
		if slot.Voter && slot.MemberId != e.lastLeader {
			e.campaignAt += campaignStagger
		}
	}
}

func (e *election) postponeCampaign(timeout time.Duration) {
	e.campaignAt = e.now + timeout + time.Duration(e.config.Random.Int64N(int64(timeout)))
}

func (e *election) maybeCampaign() {
	if e.now < e.campaignAt {
		return
	}
	e.postponeCampaign(preVoteTimeout)
	// A pending write may be this member's own vote, which a new campaign would void.
	if e.canLead() && !e.resigning && len(e.log.writes) == 0 {
		mustSucceed(e.raft.Campaign())
	}
}

func (e *election) handleRoleChange() {
	status := e.raft.BasicStatus()
	if e.leaderTerm != 0 && (status.RaftState != raft.StateLeader || status.GetTerm() != e.leaderTerm) {
		e.config.Logger.Info("no longer the manager leader", "term", e.leaderTerm)
		e.leaderTerm = 0
		e.config.Application.StopLeading()
	}
	if status.GetTerm() != e.term && status.Lead == raft.None && e.term != 0 ||
		e.role == raft.StateLeader && status.RaftState != raft.StateLeader {
		e.voteTimeout = min(max(voteTimeout, 2*e.voteTimeout), maxVoteTimeout)
		e.postponeCampaign(e.voteTimeout)
	}
	if status.RaftState == raft.StateLeader && e.role != raft.StateLeader {
		e.voteTimeout = 0
		e.isolatedAt = e.now
		e.slowWrites = slowWriteSeries{}
		for _, other := range e.peers.known {
			other.discardStatus(e.now)
		}
	}
	e.role = status.RaftState
	e.term = status.GetTerm()
}

func (e *election) maybeTransferLeadership() {
	var reason string
	var isEligible func(candidate *peer, matchIndex uint64) bool
	switch {
	case e.resigning:
		reason = "the member is stopping"
		isEligible = func(*peer, uint64) bool { return true }
	case e.isDiskStalled():
		// If every disk is slow, no follower is ahead and the leadership stays.
		ownIndex := e.getMatchIndex(e.id)
		reason = "the disk is stalled"
		isEligible = func(_ *peer, matchIndex uint64) bool { return matchIndex > ownIndex }
	case !e.nodesReachable && e.now >= e.isolatedAt+isolatedLeaderTimeout:
		reason = "no node is reachable"
		isEligible = func(candidate *peer, _ uint64) bool { return candidate.nodesReachable }
	case e.slowWrites.successor != raft.None:
		successor := e.slowWrites.successor
		// A pending transfer refuses proposals, so each attempt needs a new series.
		e.slowWrites = slowWriteSeries{}
		reason = "the disk is slower than those of the followers"
		isEligible = func(candidate *peer, _ uint64) bool { return candidate.memberID == successor }
	case e.mayBeDistant() && e.chooseSuccessor(e.isNearQuorum) != raft.None:
		e.nextDistanceTransferTime = e.now + successorDuration
		reason = "a member in another zone is nearer to a quorum"
		isEligible = e.isNearQuorum
	default:
		return
	}
	e.transferLeadership(reason, isEligible)
}

func (e *election) transferLeadership(reason string, isEligible func(candidate *peer, matchIndex uint64) bool) {
	if successor := e.chooseSuccessor(isEligible); successor != raft.None && e.raft.BasicStatus().LeadTransferee == raft.None {
		e.config.Logger.Info("transferring the leadership", "reason", reason, "successor", e.peers.findPeer(successor).address)
		e.raft.TransferLeader(successor)
	}
}

// chooseSuccessor returns the eligible reachable voter with the longest log, or raft.None. The logs of an idle group are
// equal, so a much faster disk breaks a tie.
func (e *election) chooseSuccessor(isEligible func(candidate *peer, matchIndex uint64) bool) uint64 {
	if e.raft.BasicStatus().RaftState != raft.StateLeader {
		return raft.None
	}
	var successor, successorIndex uint64
	var successorWriteDuration time.Duration
	for _, slot := range e.membership.Slots {
		if !slot.Voter || slot.MemberId == e.id || !e.peers.isReachable(slot) {
			continue
		}
		candidate, index := e.peers.ensurePeer(slot.Address), e.getMatchIndex(slot.MemberId)
		isBetter := index > successorIndex || index == successorIndex && isSlowWrite(successorWriteDuration, candidate.writeDuration)
		if isBetter && isEligible(candidate, index) {
			successor, successorIndex, successorWriteDuration = slot.MemberId, index, candidate.writeDuration
		}
	}
	return successor
}

// skipTerms moves past every term in which this member may have cast a vote that only an unreachable member has seen.
// A second vote in such a term could elect two leaders, whose different entries Raft could not tell apart.
func (e *election) skipTerms() {
	term := e.raft.BasicStatus().GetTerm() + skippedTermCount + e.config.Random.Uint64N(skippedTermCount)
	// Any message with a higher term raises the term. Raft refuses this one only if the member has no group.
	_ = e.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &e.id, To: &e.id, Term: &term})
	e.handleRoleChange()
}

// isDiskStalled counts ticks, not time, so that a long step of the member itself is not taken for a slow disk.
func (e *election) isDiskStalled() bool {
	timeout := diskStallTimeout
	if e.now < e.successorUntil {
		timeout = successorStallTimeout
	}
	return len(e.log.writes) > 0 && e.tickCount-e.log.writes[0].startTick >= int(timeout/tickInterval)
}
