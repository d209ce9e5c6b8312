package consensus

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// leadershipRound proves without any write that the member still leads: a quorum of the voters answers a heartbeat of its
// term, so no later term had a leader when the round began. Raft's ReadIndex would also repeat the unacknowledged appends
// with each round, and a follower with a full disk keeps the response to each of them.
type leadershipRound struct {
	number uint64
	term   uint64
	// context names the process and the round, and each voter returns it.
	context []byte
	// confirmers holds the IDs of the members that have answered.
	confirmers []uint64
	// done is nil unless the round is open.
	done func()
}

// ConfirmLeadership calls done from a later Flush once a quorum has confirmed the present term, and never after the end of
// that term. It replaces an open round.
func (m *Member) ConfirmLeadership(done func()) {
	number := m.round.number + 1
	context := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, m.incarnation), number)
	m.round = leadershipRound{number: number, term: m.leaderTerm, context: context, confirmers: []uint64{m.id}, done: done}
	m.sendRound()
}

func (m *Member) isRoundOpen() bool {
	return m.round.done != nil && m.err == nil && m.leaderTerm != 0 && m.round.term == m.leaderTerm
}

// sendRound also follows each tick, because messages can be lost.
func (m *Member) sendRound() {
	if !m.isRoundOpen() {
		return
	}
	for _, slot := range m.membership.Slots {
		if slot.Voter && !slices.Contains(m.round.confirmers, slot.MemberId) {
			// As in Raft's own heartbeats, the commit index exposes a voter that has lost an acknowledged entry.
			commitIndex := min(m.getMatchIndex(slot.MemberId), m.raft.BasicStatus().GetCommit())
			m.sender.sendRaftMessage(&raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), From: &m.id, To: &slot.MemberId, Term: &m.round.term, Commit: &commitIndex, Context: m.round.context,
			})
		}
	}
}

// recordConfirmation takes a heartbeat's response with a context. A voter in a later term sends another type of message.
func (m *Member) recordConfirmation(message *raftpb.Message) {
	if message.GetTerm() == m.round.term && bytes.Equal(message.Context, m.round.context) && !slices.Contains(m.round.confirmers, message.GetFrom()) {
		m.round.confirmers = append(m.round.confirmers, message.GetFrom())
	}
}

func (m *Member) maybeFinishRound() {
	if !m.isRoundOpen() {
		return
	}
	voterCount, confirmerCount := 0, 0
	for _, slot := range m.membership.Slots {
		if slot.Voter {
			voterCount++
			if slices.Contains(m.round.confirmers, slot.MemberId) {
				confirmerCount++
			}
		}
	}
	if done := m.round.done; 2*confirmerCount > voterCount {
		m.round.done = nil
		done()
	}
}
