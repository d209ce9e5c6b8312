// Package witnessmodel searches all schedules of one partition whose commits need a witness. docs/internals/witness.md
// has the protocol, and journal/witness.md the results.
//
// There are three voters. The disk of one can be rolled back or cloned below the file system, which leaves no local evidence.
// No failover waits for a silent voter.
package witnessmodel

import "slices"

// Rules selects the design and the faults. The zero value is a quorum without any witness.
type Rules struct {
	// WitnessesCommits makes a commit need all voters, or a quorum whose positions the manager has committed.
	WitnessesCommits bool
	// WitnessesReads makes a read need all voters, or a quorum of processes that the manager has admitted last.
	WitnessesReads bool

	// The next fields each remove one rule.
	AcceptsSupersededMark, IgnoresMark, KeepsPromise, ReadsUnwitnessedEntries, WitnessesOnlySecondary bool

	// The next fields each add one fault to the rollback of one voter.
	ClonesVoter, RollsBackTwoVoters, LosesMarks bool

	// MaxNumber bounds the configuration numbers, and MaxStartCount the restarts of all voters together.
	MaxNumber, MaxStartCount int8
}

// Violation is a broken promise.
type Violation string

// The violations.
const (
	LostWrite       Violation = "a commit replaces an acknowledged write"
	StaleRead       Violation = "a read misses a write that was acknowledged or read"
	RefusedOriginal Violation = "an intact directory is refused"
)

const (
	voterCount, maxLogLength = 3, 3
	// The process at cloneIndex is a clone of the voter at restoredIndex.
	restoredIndex, cloneIndex = 1, voterCount
)

// entryLog holds the configuration number of each entry, followed by zeroes.
type entryLog [maxLogLength]int8

func (l entryLog) getLength() int8 {
	if index := slices.Index(l[:], 0); index >= 0 {
		return int8(index)
	}
	return maxLogLength
}

// getRank orders logs by the number and then the index of their last entry.
func (l entryLog) getRank() int8 { return slices.Max(l[:])*(maxLogLength+1) + l.getLength() }

func (l entryLog) truncateAt(length int8) entryLog {
	clear(l[length:])
	return l
}

func (l entryLog) hasPrefix(prefix entryLog) bool { return l.truncateAt(prefix.getLength()) == prefix }

// directory is what a snapshot holds. position counts the changes of log, and admission names the last process.
type directory struct {
	exists                        bool
	log                           entryLog
	promised, position, admission int8
}

// primaryState has the lengths that each voter has acknowledged, and those that the manager's marks cover.
type primaryState struct {
	number, commitLength int8
	matched, witnessed   [voterCount]int8
}

type process struct {
	directory
	isRunning bool
	primary   primaryState
}

// markRequest is a voter's position on its way to the manager. It covers length entries of the primary of number.
type markRequest struct{ voter, admission, position, number, length int8 }

type state struct {
	processes [voterCount + 1]process
	snapshots [2]directory
	request   markRequest
	// The manager's state.
	number            int8
	admissions, marks [voterCount]int8
	// acknowledged is the longest log that a client has seen.
	acknowledged entryLog
	startCount   int8
	hasRestore   bool
}

func getVoter(index int) int {
	if index == cloneIndex {
		return restoredIndex
	}
	return index
}

type search struct {
	Rules
	visited   map[state]struct{}
	queue     []state
	violation Violation
}

// FindViolation returns the first violation in a breadth-first search, or "", and the number of states that it has seen.
func FindViolation(rules Rules) (violation Violation, stateCount int) {
	initial := state{number: 1}
	for index := range voterCount {
		initial.processes[index] = process{directory: directory{exists: true, promised: 1}, isRunning: true}
	}
	s := &search{Rules: rules, visited: map[state]struct{}{}}
	for _, index := range []int{0, restoredIndex} {
		next := initial
		next.processes[index].primary.number = 1
		s.visitState(next)
	}
	for ; len(s.queue) > 0 && s.violation == ""; s.queue = s.queue[1:] {
		current := s.queue[0]
		for index, p := range current.processes {
			if p.exists {
				s.restartProcess(current, index)
			}
			if p.primary.number != 0 {
				s.appendEntry(current, index)
				s.replicateLog(current, index)
				s.commitEntries(current, index)
				s.readEntries(current, index)
			}
		}
		s.commitMark(current)
		s.promoteVoter(current)
		s.restoreSnapshot(current)
	}
	return s.violation, len(s.visited)
}

func (s *search) visitState(next state) {
	if _, found := s.visited[next]; !found {
		s.visited[next] = struct{}{}
		s.queue = append(s.queue, next)
	}
}

// restartProcess admits a directory that meets the manager's mark. A process that stays down equals one that takes no step.
func (s *search) restartProcess(next state, index int) {
	p, voter := &next.processes[index], getVoter(index)
	if p.position < next.marks[voter] && !s.IgnoresMark || p.admission != next.admissions[voter] {
		if !next.hasRestore {
			s.violation = RefusedOriginal
		}
		return
	}
	if next.startCount++; next.startCount > s.MaxStartCount {
		return
	}
	next.admissions[voter]++
	p.isRunning, p.primary, p.admission = true, primaryState{}, next.admissions[voter]
	if !s.KeepsPromise {
		p.promised = next.number
	}
	s.visitState(next)
}

// appendEntry gives each configuration one entry.
func (s *search) appendEntry(next state, index int) {
	if p := &next.processes[index]; !slices.Contains(p.log[:], p.primary.number) {
		p.log[p.log.getLength()] = p.primary.number
		p.position++
		s.visitState(next)
	}
}

func canFollow(follower process, number int8) bool {
	return follower.isRunning && follower.promised <= number
}

// replicateLog includes the primary's own sync. Its acknowledgement stays with the primary whatever then happens to the voter.
func (s *search) replicateLog(current state, index int) {
	source := current.processes[index]
	for followerIndex, follower := range current.processes {
		voter := getVoter(followerIndex)
		if !canFollow(follower, source.primary.number) || voter == getVoter(index) && followerIndex != index ||
			!slices.Contains(source.log[:], source.primary.number) {
			continue
		}
		next := current
		target := &next.processes[followerIndex]
		if target.log != source.log {
			target.log, target.promised, target.primary = source.log, source.primary.number, primaryState{}
			target.position++
		}
		next.processes[index].primary.matched[voter] = source.log.getLength()
		s.visitState(next)
		if s.WitnessesCommits {
			next.request = markRequest{int8(voter), target.admission, target.position, source.primary.number, source.log.getLength()}
			s.visitState(next)
		}
	}
}

// commitMark commits a request, which may have been delayed for any time, and tells the primary.
func (s *search) commitMark(next state) {
	r := next.request
	if r.number == 0 || r.admission != next.admissions[r.voter] && !s.AcceptsSupersededMark {
		return
	}
	next.request, next.marks[r.voter] = markRequest{}, max(next.marks[r.voter], r.position)
	for index := range next.processes {
		if primary := &next.processes[index].primary; primary.number == r.number {
			primary.witnessed[r.voter] = r.length
		}
	}
	s.visitState(next)
}

func countEqual(lengths [voterCount]int8, expected int8) (count int) {
	for _, length := range lengths {
		if length == expected {
			count++
		}
	}
	return count
}

func (s *search) commitEntries(next state, index int) {
	p := &next.processes[index]
	length, witnessed := p.log.getLength(), p.primary.witnessed
	if length == 0 || countEqual(p.primary.matched, length) < 2 {
		return
	}
	if s.WitnessesOnlySecondary {
		witnessed[getVoter(index)] = p.primary.matched[getVoter(index)]
	}
	if s.WitnessesCommits && countEqual(p.primary.matched, length) < voterCount && countEqual(witnessed, length) < 2 {
		if s.ReadsUnwitnessedEntries {
			p.primary.commitLength = length
			s.readEntries(next, index)
		}
		return
	}
	p.primary.commitLength = length
	if p.log.hasPrefix(next.acknowledged) {
		next.acknowledged = p.log
	} else if !next.acknowledged.hasPrefix(p.log) {
		s.violation = LostWrite
	}
	s.visitState(next)
}

// readEntries needs a committed entry of the primary's configuration, except in the first one.
func (s *search) readEntries(next state, index int) {
	p := next.processes[index]
	var confirmations, admitted [voterCount]int8
	for followerIndex, follower := range next.processes {
		if voter := getVoter(followerIndex); canFollow(follower, p.primary.number) && (voter != getVoter(index) || followerIndex == index) {
			if confirmations[voter] = 1; follower.admission == next.admissions[voter] {
				admitted[voter] = 1
			}
		}
	}
	count := countEqual(confirmations, 1)
	if p.primary.number > 1 && p.primary.commitLength == 0 || count < 2 || s.WitnessesReads && count < voterCount && countEqual(admitted, 1) < 2 {
		return
	}
	result := p.log.truncateAt(p.primary.commitLength)
	if !result.hasPrefix(next.acknowledged) {
		s.violation = StaleRead
	}
	next.acknowledged = result
	s.visitState(next)
}

// promoteVoter seals any two admitted processes, and gives the more advanced log to either one.
func (s *search) promoteVoter(current state) {
	isAdmitted := func(index int) bool {
		return current.processes[index].isRunning && current.processes[index].admission == current.admissions[getVoter(index)]
	}
	for index := range current.processes {
		for otherIndex := range current.processes {
			if current.number == s.MaxNumber || index == otherIndex || !isAdmitted(index) || !isAdmitted(otherIndex) {
				continue
			}
			next := current
			next.number++
			p, other := &next.processes[index], &next.processes[otherIndex]
			p.promised, p.primary, other.promised, other.primary = next.number, primaryState{number: next.number}, next.number, primaryState{}
			if other.log.getRank() > p.log.getRank() {
				p.log = other.log
				p.position++
			}
			s.visitState(next)
		}
	}
}

// restoreSnapshot takes the only snapshot, or restores it.
func (s *search) restoreSnapshot(next state) {
	if next.hasRestore {
		return
	}
	if !next.snapshots[0].exists {
		next.snapshots[0] = next.processes[restoredIndex].directory
		if s.RollsBackTwoVoters {
			next.snapshots[1] = next.processes[restoredIndex+1].directory
		}
		s.visitState(next)
		return
	}
	snapshots := next.snapshots
	next.snapshots, next.hasRestore = [2]directory{}, true
	if s.LosesMarks {
		next.marks = [voterCount]int8{}
	}
	if s.ClonesVoter {
		cloned := next
		cloned.processes[cloneIndex].directory = snapshots[0]
		s.visitState(cloned)
	}
	for offset, snapshot := range snapshots {
		if snapshot.exists {
			next.processes[restoredIndex+offset] = process{directory: snapshot}
		}
	}
	s.visitState(next)
}
