package consensus

import "time"

// A leader applies an entry only after its own sync, so its slow disk delays every call that needs the witness. This file
// compares that sync with the time in which the followers commit the same entry without the leader.
const (
	// A write is slow if it takes minSlowWriteDuration, and slowWriteFactor times as long as its commit.
	minSlowWriteDuration = 15 * time.Millisecond
	slowWriteFactor      = 4
	// The disk is slow after minSlowWriteCount consecutive slow writes that end over at least slowDiskTimeout.
	minSlowWriteCount = 8
	slowDiskTimeout   = 2 * time.Second
)

// slowWriteSeries describes the leader's latest consecutive slow writes.
type slowWriteSeries struct {
	count               int
	firstTime, lastTime time.Duration
	// successor is raft.None until the disk is slow.
	successor uint64
}

// getWriteDuration returns the value of ConsensusMessage.WriteDuration.
func (l *raftLog) getWriteDuration() time.Duration {
	if len(l.writes) == 0 {
		return l.lastWriteDuration
	}
	return max(l.lastWriteDuration, l.now-l.writes[0].startTime)
}

func isSlowWrite(duration, referenceDuration time.Duration) bool {
	return duration >= max(minSlowWriteDuration, slowWriteFactor*referenceDuration)
}

// recordCommit follows each rise of the leader's commit index. Only at that time do the match indexes tell which followers are fast.
func (e *election) recordCommit(commitIndex uint64) {
	for index := range e.log.writes {
		if write := &e.log.writes[index]; write.commitTime == 0 && write.lastIndex <= commitIndex {
			write.commitTime = e.now
		}
	}
	if e.isDiskSlow() {
		e.slowWrites.successor = e.chooseSuccessor(func(candidate *peer, matchIndex uint64) bool {
			return matchIndex >= commitIndex && candidate.isHealthySuccessor()
		})
	}
}

// addWrite takes a write with entries that has become durable at now.
func (s *slowWriteSeries) addWrite(now time.Duration, write pendingWrite) {
	if write.commitTime == 0 || !isSlowWrite(now-write.startTime, write.commitTime-write.startTime) {
		*s = slowWriteSeries{}
		return
	}
	if s.count == 0 {
		s.firstTime = now
	}
	s.count++
	s.lastTime = now
}

func (e *election) isDiskSlow() bool {
	timeout := slowDiskTimeout
	if e.now < e.successorUntil {
		timeout = successorStallTimeout
	}
	return e.slowWrites.count >= minSlowWriteCount && e.slowWrites.lastTime-e.slowWrites.firstTime >= timeout
}
