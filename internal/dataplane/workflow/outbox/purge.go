package outbox

import (
	"bytes"
	"math"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A purge reads the outboxes of its key in pages, and its log entry follows the last page. It changes nothing before that.
// The entry deletes the schedule entries of the last page and of sinks. Each other one is deleted when it is due.

// PurgeScan holds what a purge has found in the outboxes below nextKey.
type PurgeScan struct {
	sender       *Sender
	partitionKey string
	// nextKey is nil before the first page.
	nextKey []byte
	// effectCount follows the changes to those outboxes while link is in Sender.purgeScans.
	effectCount int64
	link        intrusive.Link[*PurgeScan]
	// sinkOutboxes has at most record.OutboxPageRows elements. Their schedule entries would otherwise request a worker.
	sinkOutboxes []record.Outbox
}

// StartPurgeScan returns a scan that the caller must close.
func (s *Sender) StartPurgeScan(partitionKey string) *PurgeScan {
	return &PurgeScan{sender: s, partitionKey: partitionKey}
}

// Close ends the scan.
func (p *PurgeScan) Close() { p.link.Unlink() }

// ReadPage reads the page that follows those of AddPage.
func (p *PurgeScan) ReadPage() (page record.OutboxPage, isLoaded bool) {
	return p.sender.records.ReadOutboxPage(record.Key{ID: p.partitionKey}, p.nextKey)
}

// AddPage takes a page that is not the last.
func (p *PurgeScan) AddPage(page record.OutboxPage) {
	p.effectCount += int64(page.CountEffects())
	for _, stored := range page.Outboxes {
		if stored.Key.Destination.Kind == record.PoolOfSink && len(p.sinkOutboxes) < record.OutboxPageRows {
			p.sinkOutboxes = append(p.sinkOutboxes, stored)
		}
	}
	p.nextKey = page.NextKey
	p.sender.purgeScans.PushLink(&p.link, p)
}

// RemoveOutboxes returns the undelivered effects of the key. The caller deletes the key's records in batch. It may
// propose the deletes of schedule entries, which are in indexDeletes, later.
func (p *PurgeScan) RemoveOutboxes(lastPage record.OutboxPage, batch, indexDeletes *partition.Batch) (effectCount uint64) {
	s := p.sender
	effectCount = uint64(max(p.effectCount, 0)) + lastPage.CountEffects()
	for _, stored := range slices.Concat(lastPage.Outboxes, p.sinkOutboxes) {
		indexDeletes.Delete(s.records.MakeOutboxEntry(stored))
		s.schedule.RecheckQueues(stored.Key.Destination)
		if loaded := s.outboxes[stored.Key]; loaded != nil && loaded.pool.IsWaitingForWorker(&loaded.waitLink) {
			loaded.unload()
		}
	}
	for scan := range s.purgeScans.IterateValues() {
		if scan.partitionKey == p.partitionKey {
			scan.effectCount = 0
		}
	}
	if effectCount > 0 {
		s.addEffectCount(batch, -int64(effectCount))
		s.audit.subtractPurgedEffects(p.partitionKey, effectCount)
	}
	return effectCount
}

// updateScans follows a change of the number of effects in an outbox.
func (s *Sender) updateScans(key record.OutboxKey, delta int64) {
	s.audit.updateRecount(key, delta)
	for scan := range s.purgeScans.IterateValues() {
		if scan.partitionKey == key.Sender.ID && bytes.Compare(s.records.MakeOutboxKey(key, record.KindOutbox), scan.nextKey) < 0 {
			scan.effectCount += delta
		}
	}
}

// A delivery deletes a message from its sender's outbox, but only a range deletion makes the store erase its bytes.
// After the purge of a receiver, its partition therefore asks each sender for such a deletion.

// erasureRequest is such a request in transit.
type erasureRequest struct {
	dispatch.Task
	done partition.Completion
}

func (r *erasureRequest) AbortTask(dispatch.Reason, string) { r.finishRequest(false) }

func (r *erasureRequest) finishRequest(succeeded bool) {
	r.Finish()
	r.done(succeeded)
}

// RequestErasure asks sender to erase the messages that it has delivered to purged. done runs in a later event.
func (s *Sender) RequestErasure(sender, purged record.Key, done func(succeeded bool)) {
	request := &erasureRequest{done: done}
	request.Owner, request.Timeout = request, TransferTimeout
	s.engine.dispatcher.StartTask(&request.Task)
	s.engine.transport.SendTransfer(request.ID, s.records.GetTable(), &wire.TransferRequest{
		Type: sender.Type, Id: sender.ID, SenderType: purged.Type, SenderId: purged.ID,
		TableId: uint64(s.records.GetID().GetTable()), IsErasure: true,
	}, false)
}

// HandleErasure handles a valid request of RequestErasure. A message that is still in the outbox may have arrived, so its
// delivery erases it.
func (s *Sender) HandleErasure(request *wire.TransferRequest, respond partition.Responder) error {
	if code, message := s.records.CheckDeleteCapacity(); code != wire.Code_CODE_OK {
		respond(kv.MakeError(code, message))
		return nil
	}
	key := record.OutboxKey{Sender: record.Key{Type: request.Type, ID: request.Id}, DestinationID: request.SenderId}
	key.Destination = record.PoolKey{Kind: record.PoolOfTransfers, Name: request.SenderType}
	if !s.records.TryReadOutbox(key) {
		return record.ErrNotLoaded
	}
	stored := s.records.GetOutbox(key)
	var batch partition.Batch
	s.eraseEffects(&batch, key, 0, stored.Control.Head)
	// The sequence numbers restart whenever the outbox is empty, so delivered messages also had those above the tail.
	s.eraseEffects(&batch, key, stored.Control.Tail, math.MaxUint64)
	if stored.Control.Tail > 0 {
		stored.Control.ErasureTail = stored.Control.Tail
		s.records.PutOutbox(&batch, stored)
	}
	s.records.Propose(batch, kv.RespondAfter(record.MakeBodyResponse(&wire.TransferResponse{}), respond))
	return nil
}

// eraseEffects deletes the sequence numbers in [start, end) as a range.
func (s *Sender) eraseEffects(batch *partition.Batch, key record.OutboxKey, start, end uint64) {
	if start < end {
		batch.DeleteRange(bytes.Clone(s.records.MakeEffectKey(key, start)), s.records.MakeEffectKey(key, end))
	}
}
