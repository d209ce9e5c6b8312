package maintenance

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

// A purge stores a job for each record.KindSender record of its key, which asks that sender to erase the messages that
// it has delivered. The purge does not wait for these jobs, because a sender's partition can be unavailable.

const (
	// MaxListedSenders bounds the jobs that one log entry stores, and maxErasureRequests a primary's requests in transit.
	MaxListedSenders, maxErasureRequests = 256, 64
	// ErasureRetryDelay follows a pass over the jobs in which a request has failed.
	ErasureRetryDelay = time.Second
	versionBytes      = 8
)

// makeSenderJobs returns a batch that stores the jobs for one page of the record.KindSender records of partitionKey, from
// firstSuffix on. nextSuffix is empty after the last page.
func makeSenderJobs(
	primary *record.Partition, partitionKey, firstSuffix string,
) (batch partition.Batch, nextSuffix string, isLoaded bool) {
	// With the version, the success of an earlier purge's request deletes no job of a later purge.
	jobPrefix := record.AppendID(binary.BigEndian.AppendUint64(makeJobPrefix(primary, record.JobOfSender), primary.GetNextVersion()), partitionKey)
	prefix := primary.MakeIDPrefix(partitionKey, record.KindSender)
	query := partition.Query{RowLimit: MaxListedSenders}
	query.Range = keys.Range{Start: append(slices.Clip(prefix), firstSuffix...), End: keys.MakePrefixEnd(prefix)}
	senderCount := 0
	isLoaded = primary.TryScan(query, func(key, _ []byte) bool {
		batch.Put(slices.Concat(jobPrefix, key[len(prefix):]))
		if senderCount++; senderCount == MaxListedSenders {
			nextSuffix = string(keys.MakeSuccessor(key[len(prefix):]))
		}
		return nextSuffix == ""
	})
	return batch, nextSuffix, isLoaded
}

// senderErasure passes over the jobs of senders until none is left.
type senderErasure struct {
	records  *record.Partition
	jobs     *job.Scope
	outboxes *outbox.Sender
	scan     *job.Scan
	// cursor is the key at which the pass continues. hasFailed means that the pass has left a job.
	cursor    []byte
	hasFailed bool
}

func newSenderErasure(p Partition) *senderErasure {
	e := &senderErasure{records: p.Records, jobs: p.Jobs, outboxes: p.Outboxes}
	e.scan = p.Jobs.NewScan(job.NoSpace, e.runSlice)
	return e
}

func (e *senderErasure) startPass() {
	if !e.scan.IsRunning() {
		e.cursor = makeJobPrefix(e.records, record.JobOfSender)
		e.scan.Start()
	}
}

func (e *senderErasure) runSlice() job.Result {
	prefix := makeJobPrefix(e.records, record.JobOfSender)
	var jobKeys [][]byte
	query := partition.Query{Range: keys.Range{Start: e.cursor, End: keys.MakePrefixEnd(prefix)}, RowLimit: maxErasureRequests}
	isLoaded := e.records.TryScan(query, func(key, _ []byte) bool {
		jobKeys = append(jobKeys, bytes.Clone(key))
		return len(jobKeys) < maxErasureRequests
	})
	switch {
	case !isLoaded:
		return job.Load()
	case len(jobKeys) > 0:
		e.cursor = keys.MakeSuccessor(jobKeys[len(jobKeys)-1])
		e.sendRequests(jobKeys, len(prefix))
		return job.Suspend()
	case e.hasFailed:
		e.cursor, e.hasFailed = prefix, false
		return job.Continue(ErasureRetryDelay)
	default:
		return job.Finish()
	}
}

// sendRequests ends the slice once each request has a result, and deletes the jobs whose requests have succeeded.
func (e *senderErasure) sendRequests(jobKeys [][]byte, prefixLength int) {
	var batch partition.Batch
	finishSlice := func() {
		if !job.DeleteSpace.IsAvailable(e.records) {
			batch, e.hasFailed = nil, true
		}
		e.scan.FinishSlice(job.Propose(batch))
	}
	pendingCount := len(jobKeys)
	for _, jobKey := range jobKeys {
		purgedID, rest := record.SplitID(jobKey[prefixLength+versionBytes:])
		purgedType, rest := record.SplitName(rest)
		senderType, senderID := record.SplitName(rest)
		sender, purged := record.Key{Type: senderType, ID: string(senderID)}, record.Key{Type: purgedType, ID: purgedID}
		e.outboxes.RequestErasure(sender, purged, func(succeeded bool) {
			if succeeded {
				batch.Delete(jobKey)
			}
			e.hasFailed = e.hasFailed || !succeeded
			if pendingCount--; pendingCount == 0 {
				e.jobs.DeferWork(0, finishSlice)
			}
		})
	}
}
