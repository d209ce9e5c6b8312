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
	*memberState
	sender *sender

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
	r := &m.round
	r.number++
	r.context = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, m.incarnation), r.number)
	r.term, r.confirmers, r.done = m.leaderTerm, []uint64{m.id}, done
	r.sendRound()
}

func (r *leadershipRound) isRoundOpen() bool {
	return r.done != nil && r.err == nil && r.leaderTerm != 0 && r.term == r.leaderTerm
}

// sendRound also follows each tick, because messages can be lost.
func (r *leadershipRound) sendRound() {
	if !r.isRoundOpen() {
		return
	}
	for _, slot := range r.membership.Slots {
		if slot.Voter && !slices.Contains(r.confirmers, slot.MemberId) {
			// As in Raft's own heartbeats, the commit index exposes a voter that has lost an acknowledged entry.
			commitIndex := min(r.getMatchIndex(slot.MemberId), r.raft.BasicStatus().GetCommit())
			r.sender.sendRaftMessage(&raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), From: &r.id, To: &slot.MemberId, Term: &r.term, Commit: &commitIndex, Context: r.context,
			})
		}
	}
}

// recordConfirmation takes a heartbeat's response with a context. A voter in a later term sends another type of message.
func (r *leadershipRound) recordConfirmation(message *raftpb.Message) {
	if message.GetTerm() == r.term && bytes.Equal(message.Context, r.context) && !slices.Contains(r.confirmers, message.GetFrom()) {
		r.confirmers = append(r.confirmers, message.GetFrom())
	}
}

func (r *leadershipRound) maybeFinishRound() {
	if !r.isRoundOpen() {
		return
	}
	voterCount, confirmerCount := 0, 0
	for _, slot := range r.membership.Slots {
		if slot.Voter {
			voterCount++
			if slices.Contains(r.confirmers, slot.MemberId) {
				confirmerCount++
			}
		}
	}
	if done := r.done; 2*confirmerCount > voterCount {
		r.done = nil
		done()
	}
}
