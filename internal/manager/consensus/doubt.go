package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// logEnd is the last entry of a Raft log.
type logEnd struct{ term, index uint64 }

func (e logEnd) isBefore(other logEnd) bool {
	return e.term < other.term || e.term == other.term && e.index < other.index
}

// logDoubt protects the entries that a rollback has removed although no high-water mark shows it: a holder that has
// restarted knows only the marks in its last record. A restarted member therefore votes as if it had the most advanced
// log of any member that has answered. The doubt ends when that member has been silent for holderTimeout, and at the
// latest holderTimeout after the diskCheck.
type logDoubt struct {
	mostAdvanced logEnd
	// endTick is the value of election.tickCount at which the doubt ends.
	endTick int
	// silenceTick is the value at which the holder of mostAdvanced counts as gone.
	silenceTick int
}

func (m *Member) getLogEnd() logEnd {
	index := mustGet(m.log.LastIndex())
	return logEnd{mustGet(m.log.Term(index)), index}
}

func (m *Member) isInDoubt() bool { return m.check != nil || m.election.tickCount < m.doubt.endTick }

func (m *Member) recordLogEnd(from *peer, status *wire.MemberStatus) {
	end := logEnd{status.LastTerm, status.LastIndex}
	if m.isInDoubt() && !m.hasJoinedLeader && isSameGroup(m.group, from.group) && !end.isBefore(m.getRequiredEnd()) {
		m.doubt.mostAdvanced = end
		m.doubt.silenceTick = m.election.tickCount + int(holderTimeout/tickInterval)
	}
}

func (m *Member) getRequiredEnd() logEnd {
	if m.election.tickCount >= m.doubt.silenceTick {
		return logEnd{}
	}
	return m.doubt.mostAdvanced
}

// mayElect reports whether this member may help a log that has the given end to win.
func (m *Member) mayElect(end logEnd) bool {
	return !m.isInDoubt() || !end.isBefore(m.getRequiredEnd())
}

// refusesCandidate reports whether message asks for a vote that mayElect forbids.
func (m *Member) refusesCandidate(message *raftpb.Message) bool {
	isVoteRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	return isVoteRequest && !m.mayElect(logEnd{message.GetLogTerm(), message.GetIndex()})
}
