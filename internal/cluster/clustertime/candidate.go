package clustertime

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// candidateCommitInterval bounds the part of the step delay that a leader change repeats.
	candidateCommitInterval = time.Second
	// maxCandidateGap is the longest time without a leader across which a candidate continues. Leaders share no clock,
	// so the candidate's own date measures it.
	maxCandidateGap = id.Time(time.Minute / time.Microsecond)
)

// candidate is a median that the time does not follow until it has persisted.
type candidate struct {
	offset   id.Time
	isSet    bool
	duration time.Duration
}

// confirmCandidate returns the time for which majorities have confirmed median, under this leader and its predecessors.
func (e *Estimator) confirmCandidate(now, elapsed time.Duration, median interval) time.Duration {
	if e.candidate.isSet && median.isNear(e.candidate.offset) {
		e.candidate.duration += elapsed
		return e.candidate.duration
	}
	e.candidate = candidate{offset: median.lower, isSet: true}
	gap := e.getCandidateDate(now) - id.Time(e.inherited.GetCandidateDate())
	if !e.hasOwnCandidate && (interval{0, maxCandidateGap}).isNear(gap) {
		e.candidate.duration, e.hasOwnCandidate = time.Duration(e.inherited.GetCandidateDuration())*time.Microsecond, true
	}
	return e.candidate.duration
}

func (e *Estimator) getCandidateDate(now time.Duration) id.Time {
	return ConvertDuration(now) + e.candidate.offset + e.steps.total
}

// hasLastingCandidate reports whether the leader commits its candidate.
func (e *Estimator) hasLastingCandidate() bool {
	return e.candidate.duration >= candidateCommitInterval && e.config.GetClusterVersion() >= id.ClusterVersion6
}

// addCandidate lets the next leader continue the candidate.
func (e *Estimator) addCandidate(now time.Duration, proposal *wire.ClusterTime) {
	if e.hasLastingCandidate() {
		proposal.CandidateDate, proposal.CandidateDuration = int64(e.getCandidateDate(now)), e.candidate.duration.Microseconds()
	} else if !e.hasOwnCandidate {
		proposal.CandidateDate, proposal.CandidateDuration = e.inherited.GetCandidateDate(), e.inherited.GetCandidateDuration()
	}
}
