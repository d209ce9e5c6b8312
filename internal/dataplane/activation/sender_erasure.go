package activation

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A delivery deletes a message from its sender's outbox, but only a range deletion makes the store erase its bytes. A purge
// therefore stores a job for each kindSender record of its key, which asks that sender for such a deletion. The purge does
// not wait for these jobs, because a sender's partition can be unavailable.

const (
	// maxListedSenders bounds the jobs that one log entry stores, and maxErasureRequests a primary's requests in transit.
	maxListedSenders, maxErasureRequests = 256, 64
	// erasureRetryDelay follows a pass over the jobs in which a request has failed.
	erasureRetryDelay = time.Second
	versionBytes      = 8
)

func makeSenderJobPrefix(primary *primaryState) []byte {
	return append(makeErasurePrefix(primary), jobOfSender)
}

// makeSenderJobs returns a batch that stores the jobs for one page of the kindSender records of partitionKey, from
// firstSuffix on. nextSuffix is empty after the last page.
func makeSenderJobs(primary *primaryState, partitionKey, firstSuffix string) (batch partition.Batch, nextSuffix string, isLoaded bool) {
	// With the version, the success of an earlier purge's request deletes no job of a later purge.
	jobPrefix := appendID(binary.BigEndian.AppendUint64(makeSenderJobPrefix(primary), primary.GetNextVersion()), partitionKey)
	prefix := keys.AppendKeyPrefix(nil, primary.GetID().GetTable(), partitionKey, kindSender)
	query := partition.Query{RowLimit: maxListedSenders}
	query.Range = keys.Range{Start: append(slices.Clip(prefix), firstSuffix...), End: keys.MakePrefixEnd(prefix)}
	senderCount := 0
	isLoaded = primary.TryScan(query, func(key, _ []byte) bool {
		batch.Put(slices.Concat(jobPrefix, key[len(prefix):]))
		if senderCount++; senderCount == maxListedSenders {
			nextSuffix = string(keys.MakeSuccessor(key[len(prefix):]))
		}
		return nextSuffix == ""
	})
	return batch, nextSuffix, isLoaded
}

func makeErasureRequest(primary *primaryState, jobKey []byte) *wire.TransferRequest {
	purgedID, rest := splitID(jobKey[len(makeSenderJobPrefix(primary))+versionBytes:])
	purgedType, rest := splitName(rest)
	senderType, senderID := splitName(rest)
	return &wire.TransferRequest{
		Type: senderType, Id: string(senderID), SenderType: purgedType, SenderId: purgedID,
		TableId: uint64(primary.GetID().GetTable()), IsErasure: true,
	}
}

func (s *Service) startSenderErasure(primary *primaryState) {
	if !primary.erasure.isRequesting {
		primary.erasure.isRequesting = true
		s.deferWork(primary, 0, func() { s.requestSenderErasures(primary, makeSenderJobPrefix(primary), false) })
	}
}

// requestSenderErasures continues a pass over the jobs at startKey. hasFailed means that the pass has left a job.
func (s *Service) requestSenderErasures(primary *primaryState, startKey []byte, hasFailed bool) {
	prefix := makeSenderJobPrefix(primary)
	var jobKeys [][]byte
	query := partition.Query{Range: keys.Range{Start: startKey, End: keys.MakePrefixEnd(prefix)}, RowLimit: maxErasureRequests}
	isLoaded := primary.TryScan(query, func(key, _ []byte) bool {
		jobKeys = append(jobKeys, bytes.Clone(key))
		return len(jobKeys) < maxErasureRequests
	})
	switch {
	case !isLoaded:
		s.loadAndRetry(primary, func() { s.requestSenderErasures(primary, startKey, hasFailed) })
	case len(jobKeys) > 0:
		s.sendErasureRequests(primary, jobKeys, hasFailed)
	case hasFailed:
		s.waitForAge(primary, primary.GetAge()+convertDuration(erasureRetryDelay), func() { s.requestSenderErasures(primary, prefix, false) })
	default:
		primary.erasure.isRequesting = false
	}
}

// sendErasureRequests deletes the jobs whose requests succeed, and then continues the pass.
func (s *Service) sendErasureRequests(primary *primaryState, jobKeys [][]byte, hasFailed bool) {
	var batch partition.Batch
	finishPage := func() {
		continuePass := func() { s.requestSenderErasures(primary, keys.MakeSuccessor(jobKeys[len(jobKeys)-1]), hasFailed) }
		if code, _ := primary.CheckDeleteCapacity(); code == wire.Code_CODE_OK && len(batch) > 0 {
			s.proposeSlice(primary, batch, continuePass)
		} else {
			hasFailed = true
			continuePass()
		}
	}
	pendingCount := len(jobKeys)
	for _, jobKey := range jobKeys {
		request := &task{timeout: TransferTimeout}
		request.finishErasure = func(succeeded bool) {
			s.forgetTask(request)
			if succeeded {
				batch.Delete(jobKey)
			}
			hasFailed = hasFailed || !succeeded
			if pendingCount--; pendingCount == 0 {
				s.deferWork(primary, 0, finishPage)
			}
		}
		s.startTask(request)
		s.config.Output.SendTransfer(request.id, primary.GetTable(), makeErasureRequest(primary, jobKey))
	}
}

// eraseDeliveredMessages handles a request of makeErasureRequest. A message that is still in the outbox may have arrived,
// so its delivery erases it.
func (s *Service) eraseDeliveredMessages(primary *primaryState, request *wire.TransferRequest, respond partition.Responder) error {
	if code, message := primary.CheckDeleteCapacity(); code != wire.Code_CODE_OK {
		respond(kv.MakeError(code, message))
		return nil
	}
	key := outboxKey{instanceKey{request.Type, request.Id}, poolKey{poolOfTransfers, request.SenderType}, request.SenderId}
	if !s.tryReadOutbox(primary, key) {
		return errNotLoaded
	}
	stored := s.readOutbox(primary, key)
	var batch partition.Batch
	s.eraseEffects(primary, &batch, key, 0, stored.Head)
	// The sequence numbers restart whenever the outbox is empty, so delivered messages also had those above the tail.
	s.eraseEffects(primary, &batch, key, stored.Tail, math.MaxUint64)
	if stored.Tail > 0 {
		stored.ErasureTail = stored.Tail
		batch.Put(s.makeOutboxKey(primary, key, kindOutbox), s.encodeRecord(stored))
	}
	primary.Propose(batch, kv.RespondAfter(makeBodyResponse(&wire.TransferResponse{}), respond))
	return nil
}

// eraseEffects deletes the sequence numbers in [start, end) as a range.
func (s *Service) eraseEffects(primary *primaryState, batch *partition.Batch, key outboxKey, start, end uint64) {
	if start < end {
		batch.DeleteRange(bytes.Clone(s.makeEffectKey(primary, key, start)), s.makeEffectKey(primary, key, end))
	}
}
