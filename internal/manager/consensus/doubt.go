package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilworth-freight/keelson/internal/cluster/highwater"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// logEnd is the last entry of a Raft log.
type logEnd struct{ term, index uint64 }

func (e logEnd) isBefore(other logEnd) bool {
	return e.term < other.term || e.term == other.term && e.index < other.index
}

// RestartEvidence is the local evidence about the member's log. See restart.Evidence. A call that changes what the disk
// records blocks, which happens at most twice in a process.
type RestartEvidence interface {
	GetDoubtLevel() wire.DoubtLevel
	RaiseDoubtLevel(level wire.DoubtLevel) error
	AddIncarnation(incarnation uint64) (marked []uint64)
	ClearDoubt() (isFinal bool, err error)
}

// logDoubt protects the entries that a rollback has removed although no high-water mark shows it: a holder that has
// restarted knows only the marks in its last record. A restarted member therefore votes as if it had the most advanced
// log of any member that has answered. The doubt ends when that member has been silent for holderTimeout, and at the
// latest holderTimeout after the diskCheck. An exact restart causes no doubt, and a suspected one has no timeout.
type logDoubt struct {
	*memberState
	peers *peerTable
	log   *raftLog

	// level is that of the restart, until the log has continued that of a leader.
	level wire.DoubtLevel
	// isCleared is true once the RestartEvidence needs no further call.
	isCleared    bool
	mostAdvanced logEnd
	// endTick is the value of tickCount at which the doubt ends.
	endTick int
	// silenceTick is the value at which the holder of mostAdvanced counts as gone.
	silenceTick int
}

// judgeRestart takes the processes that have written the recovered log.
func (d *logDoubt) judgeRestart(history highwater.History) error {
	evidence := d.config.Restart
	marked := evidence.AddIncarnation(d.incarnation)
	if len(history) == 0 {
		return nil // The member takes a new ID, which has acknowledged nothing.
	}
	if !slices.Contains(marked, history[len(history)-1].Incarnation) {
		// The last writer ran on another machine or an earlier release, so the memory mark is outdated.
		if err := evidence.RaiseDoubtLevel(wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN); err != nil {
			return err
		}
	}
	d.level = evidence.GetDoubtLevel()
	return nil
}

// resolveDoubt ends the doubt once the member has applied an entry of its leader. Its log then holds all that was committed.
func (d *logDoubt) resolveDoubt() {
	if d.isCleared || d.err != nil {
		return
	}
	if d.level != wire.DoubtLevel_DOUBT_LEVEL_NONE {
		if status := d.raft.BasicStatus(); status.Lead == raft.None || mustGet(d.log.Term(d.applied)) != status.GetTerm() {
			return
		}
		d.level = wire.DoubtLevel_DOUBT_LEVEL_NONE
	}
	d.isCleared, d.err = d.config.Restart.ClearDoubt()
}

// findAwaitedVoter returns the address of a voter that keeps a suspected member from electing a log that has the given end,
// or "". Such a voter has not answered, or has a more advanced log.
func (d *logDoubt) findAwaitedVoter(end logEnd) string {
	if d.level != wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED {
		return ""
	}
	for _, slot := range d.membership.Slots {
		if !slot.Voter || slot.Address == d.config.Address {
			continue
		}
		other := d.peers.ensurePeer(slot.Address)
		if other.status == nil || isSameGroup(d.group, other.group) && end.isBefore(logEnd{other.status.LastTerm, other.status.LastIndex}) {
			return slot.Address
		}
	}
	return ""
}

func (d *logDoubt) isInDoubt() bool { return d.check != nil || d.tickCount < d.endTick }

func (d *logDoubt) recordLogEnd(from *peer, status *wire.MemberStatus) {
	end := logEnd{status.LastTerm, status.LastIndex}
	if d.isInDoubt() && !d.hasJoinedLeader && isSameGroup(d.group, from.group) && !end.isBefore(d.getRequiredEnd()) {
		d.mostAdvanced = end
		d.silenceTick = d.tickCount + int(holderTimeout/tickInterval)
	}
}

func (d *logDoubt) getRequiredEnd() logEnd {
	if d.tickCount >= d.silenceTick {
		return logEnd{}
	}
	return d.mostAdvanced
}

// mayElect reports whether this member may help a log that has the given end to win.
func (d *logDoubt) mayElect(end logEnd) bool {
	return d.findAwaitedVoter(end) == "" && (!d.isInDoubt() || !end.isBefore(d.getRequiredEnd()))
}

// refusesCandidate reports whether message asks for a vote that mayElect forbids.
func (d *logDoubt) refusesCandidate(message *raftpb.Message) bool {
	isVoteRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	return isVoteRequest && !d.mayElect(logEnd{message.GetLogTerm(), message.GetIndex()})
}
