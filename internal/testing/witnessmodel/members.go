package witnessmodel

import "slices"

// The model of the partition takes the manager's admissions for the latest ones. This one searches the schedules of the three
// members for a leader that is confirmed by a round of heartbeats, although it lacks an entry that was committed before that round.

// MemberRules selects the faults of the members. The zero value has none.
type MemberRules struct {
	// RestoresMember restores the disk of one member, and ClonesMember starts a copy beside it. Its high-water mark exposes a
	// disk that lacks an entry or a term, unless LosesMarks is set.
	RestoresMember, ClonesMember, LosesMarks bool
	// AcceptsEqualAnswer ignores a stale answer if the same members would have committed an entry for it, or if a leader
	// that lacks a committed entry has committed its own.
	AcceptsEqualAnswer bool

	// The next fields each remove one rule.
	NeedsNoQuorum, IgnoresTerm, CountsEarlierAnswer bool
}

// StaleAnswer is the violation of FindStaleAnswer.
const StaleAnswer Violation = "a leader answers without an entry that was committed before the request"

// memberDisk has the term of each entry, and the highest term that the member has joined.
type memberDisk struct {
	exists bool
	log    entryLog
	term   int8
}

type member struct {
	memberDisk
	// applied is the prefix of log that the member knows to be committed.
	applied entryLog
	leads   bool
	// required is what was committed at the start of the leader's round. hasAnswer is true once another member has confirmed a
	// round, and wouldCommit if that member would have taken an entry too.
	required                         entryLog
	hasRound, hasAnswer, wouldCommit bool
}

type groupState struct {
	members  [voterCount + 1]member
	snapshot memberDisk
	// committed is the longest committed log. hasLostEntry is true once a commit has replaced a part of it.
	committed                entryLog
	hasRestore, hasLostEntry bool
}

type groupSearch struct {
	MemberRules
	visited   map[groupState]struct{}
	queue     []groupState
	violation Violation
}

// FindStaleAnswer is FindViolation for the members, with up to maxLogLength terms of one entry each.
func FindStaleAnswer(rules MemberRules) (violation Violation, stateCount int) {
	s := &groupSearch{MemberRules: rules, visited: map[groupState]struct{}{}}
	var initial groupState
	for index := range voterCount {
		initial.members[index].exists = true
	}
	for s.visitState(initial); len(s.queue) > 0 && s.violation == ""; s.queue = s.queue[1:] {
		current := s.queue[0]
		for index, m := range current.members {
			for otherIndex, other := range current.members {
				if m.exists && other.exists && getVoter(index) != getVoter(otherIndex) {
					s.electLeader(current, index, otherIndex)
					s.commitEntry(current, index, otherIndex)
					s.confirmRound(current, index, otherIndex)
				}
			}
			s.startRound(current, index)
			s.answerRequest(current, index)
		}
		s.restoreMember(current)
	}
	return s.violation, len(s.visited)
}

func (s *groupSearch) visitState(next groupState) {
	if _, found := s.visited[next]; !found {
		s.visited[next] = struct{}{}
		s.queue = append(s.queue, next)
	}
}

func (m *member) joinTerm(term int8) {
	if term > m.term {
		*m = member{memberDisk: memberDisk{true, m.log, term}, applied: m.applied}
	}
}

// electLeader uses no term twice, because a member that may have lost a vote skips terms.
func (s *groupSearch) electLeader(next groupState, index, voterIndex int) {
	var term int8
	for _, m := range next.members {
		term = max(term, m.term+1)
	}
	leader, voter := &next.members[index], &next.members[voterIndex]
	if term > maxLogLength || voter.log.getRank() > leader.log.getRank() || leader.log.getLength() == maxLogLength {
		return
	}
	leader.joinTerm(term)
	voter.joinTerm(term)
	leader.leads, leader.log[leader.log.getLength()] = true, term
	s.visitState(next)
}

func (m *member) acceptsEntries(leader *member) bool {
	return m.term <= leader.term && leader.log.hasPrefix(m.applied)
}

func (s *groupSearch) commitEntry(next groupState, index, followerIndex int) {
	leader, follower := &next.members[index], &next.members[followerIndex]
	if !leader.leads || !follower.acceptsEntries(leader) {
		return
	}
	follower.joinTerm(leader.term)
	follower.log, follower.applied, leader.applied = leader.log, leader.log, leader.log
	if leader.log.hasPrefix(next.committed) {
		next.committed = leader.log
	} else if !next.committed.hasPrefix(leader.log) {
		next.hasLostEntry = true
	}
	s.visitState(next)
}

// startRound needs a committed entry of the leader's term.
func (s *groupSearch) startRound(next groupState, index int) {
	if leader := &next.members[index]; leader.leads && slices.Contains(leader.applied[:], leader.term) {
		leader.hasRound, leader.required = true, next.committed
		leader.hasAnswer, leader.wouldCommit = leader.hasAnswer && s.CountsEarlierAnswer, false
		s.visitState(next)
	}
}

// confirmRound changes no disk: the follower's term may stay in its memory.
func (s *groupSearch) confirmRound(next groupState, index, followerIndex int) {
	if leader, follower := &next.members[index], &next.members[followerIndex]; leader.hasRound && (follower.term <= leader.term || s.IgnoresTerm) {
		leader.hasAnswer, leader.wouldCommit = true, follower.acceptsEntries(leader)
		s.visitState(next)
	}
}

func (s *groupSearch) answerRequest(current groupState, index int) {
	leader := current.members[index]
	if leader.hasRound && (leader.hasAnswer || s.NeedsNoQuorum) && !leader.log.hasPrefix(leader.required) &&
		(!s.AcceptsEqualAnswer || !leader.wouldCommit && !current.hasLostEntry) {
		s.violation = StaleAnswer
	}
}

// restoreMember takes the only snapshot, or starts a member from it.
func (s *groupSearch) restoreMember(next groupState) {
	original := next.members[restoredIndex].memberDisk
	switch {
	case next.hasRestore || !s.RestoresMember && !s.ClonesMember:
		return
	case !next.snapshot.exists:
		next.snapshot = original
	default:
		index, restored := restoredIndex, member{memberDisk: next.snapshot}
		if s.ClonesMember {
			index = cloneIndex
		}
		// An exposed member takes a new ID, which is no voter.
		restored.exists = s.LosesMarks || next.snapshot == original
		next.members[index], next.snapshot, next.hasRestore = restored, memberDisk{}, true
	}
	s.visitState(next)
}
