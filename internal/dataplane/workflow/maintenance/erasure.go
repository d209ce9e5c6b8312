package maintenance

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

// A purge leaves jobs for stored replies, and for the senders of its messages. Their keys start with
// record.MarkerOfErasure.

func makeJobPrefix(records *record.Partition, kind record.JobKind) []byte {
	return append(records.MakeSchedulePrefix(record.MarkerOfErasure), byte(kind))
}

// Erasure runs the jobs of one primary.
type Erasure struct {
	items   *kv.Service
	records *record.Partition
	scan    *job.Scan
	senders *senderErasure
	// waiters complete when no job of requests is left.
	waiters []partition.Completion
}

func newErasure(p Partition) *Erasure {
	e := &Erasure{items: p.Items, records: p.Records, senders: newSenderErasure(p)}
	e.scan = p.Jobs.NewScan(job.DeleteSpace, e.runSlice)
	return e
}

// StartJobs runs the stored jobs.
func (e *Erasure) StartJobs() { e.scan.Start() }

// FailWaiters follows the end of the primary.
func (e *Erasure) FailWaiters() { e.takeWaiters()(false) }

// storeJobs takes results of kv.EraseReplies and makeSenderJobs.
func (e *Erasure) storeJobs(batch *partition.Batch, partitionKey, nextRequestID, nextSenderSuffix string) {
	if nextSenderSuffix != "" {
		batch.Put(append(makeJobPrefix(e.records, record.JobOfSenderList), partitionKey...), []byte(nextSenderSuffix))
	}
	if nextRequestID != "" {
		purgeVersion := binary.BigEndian.AppendUint64(nil, e.records.GetNextVersion())
		batch.Put(append(makeJobPrefix(e.records, record.JobOfEarlierRequests), partitionKey...), purgeVersion, []byte(nextRequestID))
	}
	e.storeSessionJobs(batch)
}

func (e *Erasure) storeSessionJobs(batch *partition.Batch) {
	bound := e.items.GetSessionBound(e.records.Primary)
	jobKey := binary.BigEndian.AppendUint64(makeJobPrefix(e.records, record.JobOfSessions), uint64(bound))
	batch.Put(jobKey)
	if e.items.ClaimLaterSessions(e.records.Primary, batch, bound) {
		batch.Put(binary.BigEndian.AppendUint64(jobKey, e.records.GetNextVersion()))
	}
}

func (e *Erasure) waitForReplies(done partition.Completion) {
	e.waiters = append(e.waiters, done)
	e.scan.Start()
}

// takeWaiters returns one completion for all present waiters.
func (e *Erasure) takeWaiters() partition.Completion {
	waiters := e.waiters
	e.waiters = nil
	return func(succeeded bool) {
		for _, done := range waiters {
			done(succeeded)
		}
	}
}

func (e *Erasure) runSlice() job.Result {
	batch, hasJob, isLoaded := e.prepareSlice()
	if !isLoaded {
		return job.Load()
	}
	if batch != nil {
		return job.Propose(batch)
	}
	e.senders.startPass()
	if len(e.waiters) > 0 {
		e.records.AddBarrier(e.takeWaiters())
	}
	if hasJob {
		return job.Repeat(job.MaxWait)
	}
	return job.Finish()
}

// prepareSlice returns the next batch of the first job, or nil if there is none or it is not due.
func (e *Erasure) prepareSlice() (batch partition.Batch, hasJob, isLoaded bool) {
	primary := e.records
	prefix := primary.MakeSchedulePrefix(record.MarkerOfErasure)
	var jobKey []byte
	var cursor string
	query := partition.Query{Range: keys.Range{Start: prefix, End: makeJobPrefix(primary, record.JobOfSender)}, RowLimit: 1}
	isLoaded = primary.TryScan(query, func(key, value []byte) bool {
		jobKey, cursor = bytes.Clone(key), string(value)
		return false
	})
	if !isLoaded || jobKey == nil {
		return nil, false, isLoaded
	}
	var header []byte
	switch subject := jobKey[len(prefix)+1:]; record.JobKind(jobKey[len(prefix)]) {
	case record.JobOfSenderList:
		if batch, cursor, isLoaded = makeSenderJobs(primary, string(subject), cursor); batch == nil {
			batch = partition.Batch{} // The page is empty, and the job ends.
		}
	case record.JobOfEarlierRequests:
		header = []byte(cursor[:8])
		purgeVersion := binary.BigEndian.Uint64(header)
		batch, cursor, isLoaded = kv.EraseReplies(primary.Primary, string(subject), cursor[8:], purgeVersion)
	case record.JobOfRequests:
		batch, cursor, isLoaded = kv.EraseReplies(primary.Primary, string(subject), cursor, math.MaxUint64)
	default:
		batch, cursor, isLoaded = e.prepareSessionSlice(subject, cursor)
	}
	if cursor != "" {
		batch.Put(jobKey, header, []byte(cursor))
	} else if batch != nil {
		batch.Delete(jobKey)
	}
	return batch, true, isLoaded
}

// prepareSessionSlice takes the key of a record.JobOfSessions without its prefix.
func (e *Erasure) prepareSessionSlice(subject []byte, cursor string) (batch partition.Batch, nextCursor string, isLoaded bool) {
	primary, bound := e.records.Primary, id.Time(binary.BigEndian.Uint64(subject))
	if purgeVersion := subject[8:]; len(purgeVersion) > 0 {
		return kv.EraseLaterSessions(primary, bound, cursor, binary.BigEndian.Uint64(purgeVersion))
	}
	batch, isLoaded = e.items.EraseSessions(primary, bound)
	// If the time has stepped back since the purge, the horizon may never reach bound.
	if isLoaded && (bound == 0 ||
		batch == nil && bound > e.items.GetSessionBound(primary) && primary.GetClusterVersion() >= id.ClusterVersion6) {
		e.storeSessionJobs(&batch)
	}
	return batch, "", isLoaded
}
