package activation

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A purge leaves jobs for stored replies, and for the senders of its messages. They are in the schedule, where every later
// primary finds them without an additional read.

// erasurePoolKind takes the place of a poolKind in the key of a job.
const erasurePoolKind poolKind = 0xfd

// The types of jobs, in the order in which they run.
const (
	// jobOfSenderList + partition key holds the suffix of the first kindSender record that has no jobOfSender.
	jobOfSenderList = 'p'
	// jobOfEarlierRequests + partition key holds the version of the purge, and the first request ID whose reply is not erased.
	jobOfEarlierRequests = 'q'
	// jobOfRequests is the same without the version. Only format 3 has it.
	jobOfRequests = 'r'
	// jobOfSessions + the bound of kv.EraseSessions has no value.
	jobOfSessions = 's'
	// jobOfSender + version + partition key + suffix of a kindSender record has no value. These run beside the others; see
	// sender_erasure.go.
	jobOfSender = 't'
)

// erasureState is a primary's progress on the jobs.
type erasureState struct {
	// isRunning is true while a slice is in progress, and isWaiting while a job of sessions is deferred.
	isRunning, isWaiting bool
	// isRequesting is true while a pass over the jobs of senders runs or waits.
	isRequesting bool
	// waiters complete when no job of requests is left.
	waiters []partition.Completion
}

func makeErasurePrefix(primary *primaryState) []byte {
	return makeSchedulePrefix(primary, erasurePoolKind)
}

// storeErasureJobs takes results of kv.EraseReplies and makeSenderJobs.
func (s *Service) storeErasureJobs(primary *primaryState, batch *partition.Batch, partitionKey, nextRequestID, nextSenderSuffix string) {
	if nextSenderSuffix != "" {
		batch.Put(append(append(makeErasurePrefix(primary), jobOfSenderList), partitionKey...), []byte(nextSenderSuffix))
	}
	if nextRequestID != "" {
		purgeVersion := binary.BigEndian.AppendUint64(nil, primary.GetNextVersion())
		batch.Put(append(append(makeErasurePrefix(primary), jobOfEarlierRequests), partitionKey...), purgeVersion, []byte(nextRequestID))
	}
	bound := s.config.Items.GetSessionBound(primary.Primary)
	batch.Put(binary.BigEndian.AppendUint64(append(makeErasurePrefix(primary), jobOfSessions), uint64(bound)))
}

func (s *Service) awaitReplyErasure(primary *primaryState, done partition.Completion) {
	primary.erasure.waiters = append(primary.erasure.waiters, done)
	s.startErasure(primary)
}

// takeWaiters returns one completion for all present waiters.
func (e *erasureState) takeWaiters() partition.Completion {
	waiters := e.waiters
	e.waiters = nil
	return func(succeeded bool) {
		for _, done := range waiters {
			done(succeeded)
		}
	}
}

func (s *Service) startErasure(primary *primaryState) {
	if !primary.erasure.isRunning {
		primary.erasure.isRunning = true
		s.deferWork(primary, 0, func() { s.runErasureSlice(primary) })
	}
}

func (s *Service) runErasureSlice(primary *primaryState) {
	retry := func() { s.runErasureSlice(primary) }
	if code, _ := primary.CheckDeleteCapacity(); code != wire.Code_CODE_OK {
		s.deferWork(primary, sweepInterval, retry)
		return
	}
	batch, hasJob, isLoaded := s.prepareErasureSlice(primary)
	if !isLoaded {
		s.loadAndRetry(primary, retry)
		return
	}
	if batch != nil {
		s.proposeSlice(primary, batch, retry)
		return
	}
	state := &primary.erasure
	state.isRunning = false
	s.startSenderErasure(primary)
	if len(state.waiters) > 0 {
		primary.AddBarrier(state.takeWaiters())
	}
	if hasJob && !state.isWaiting {
		state.isWaiting = true
		s.waitForAge(primary, primary.GetAge()+convertDuration(maxQueueWait), func() {
			state.isWaiting = false
			s.startErasure(primary)
		})
	}
}

// prepareErasureSlice returns the next batch of the first job, or nil if there is none or it is not due.
func (s *Service) prepareErasureSlice(primary *primaryState) (batch partition.Batch, hasJob, isLoaded bool) {
	prefix := makeErasurePrefix(primary)
	var jobKey []byte
	var cursor string
	query := partition.Query{Range: keys.Range{Start: prefix, End: makeSenderJobPrefix(primary)}, RowLimit: 1}
	isLoaded = primary.TryScan(query, func(key, value []byte) bool {
		jobKey, cursor = bytes.Clone(key), string(value)
		return false
	})
	if !isLoaded || jobKey == nil {
		return nil, false, isLoaded
	}
	var header []byte
	switch subject := jobKey[len(prefix)+1:]; jobKey[len(prefix)] {
	case jobOfSenderList:
		if batch, cursor, isLoaded = makeSenderJobs(primary, string(subject), cursor); batch == nil {
			batch = partition.Batch{} // The page is empty, and the job ends.
		}
	case jobOfEarlierRequests:
		header = []byte(cursor[:8])
		purgeVersion := binary.BigEndian.Uint64(header)
		batch, cursor, isLoaded = kv.EraseReplies(primary.Primary, string(subject), cursor[8:], purgeVersion)
	case jobOfRequests:
		batch, cursor, isLoaded = kv.EraseReplies(primary.Primary, string(subject), cursor, math.MaxUint64)
	default:
		batch, isLoaded = s.config.Items.EraseSessions(primary.Primary, id.Time(binary.BigEndian.Uint64(subject)))
	}
	if cursor != "" {
		batch.Put(jobKey, header, []byte(cursor))
	} else if batch != nil {
		batch.Delete(jobKey)
	}
	return batch, true, isLoaded
}

// proposeSlice proposes one slice of background work, and runs next in a later event once that has committed.
func (s *Service) proposeSlice(primary *primaryState, batch partition.Batch, next func()) {
	primary.Propose(batch, func(succeeded bool) {
		if succeeded {
			s.deferWork(primary, 0, next)
		}
	})
}

// waitForAge is deferWork that never runs work early.
func (s *Service) waitForAge(primary *primaryState, age id.Time, work func()) {
	s.deferWork(primary, computeWait(age-primary.GetAge()), func() {
		if primary.GetAge() < age {
			s.waitForAge(primary, age, work)
		} else {
			work()
		}
	})
}

// computeWait returns the wait for a difference of times, at most maxQueueWait.
func computeWait(difference id.Time) time.Duration {
	return time.Duration(min(max(difference, 0), convertDuration(maxQueueWait))) * time.Microsecond
}
