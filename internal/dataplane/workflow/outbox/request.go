package outbox

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// smallOutputBytes bounds a result that is stored on a full disk or at a memory limit. It replaces the request's outbox.
const smallOutputBytes = 1 << 10

// Requesters holds the request records that belong to the outboxes of requests to sinks.
type Requesters interface {
	// FindRequestDeadline returns the steady time from which no attempt may start, or 0 if none may start now or later. The
	// time must be known.
	FindRequestDeadline(requester record.Key, name string) (deadline id.Time, isLoaded bool)
	// TryReadRequester names the rows of ProposeResult.
	TryReadRequester(requester record.Key, name string) (isLoaded bool)
	// ProposeResult adds the result of a request to batch, unless it is too late, and proposes batch. The time must be known.
	ProposeResult(batch *partition.Batch, requester record.Key, name string, result *keelsonv1.Reply, output []byte)
}

// admitAttempt reports whether an attempt of the outbox's request may start. If not, it has suspended or unloaded the outbox.
// The outbox must have reserved a budget.
func (o *outbox) admitAttempt() bool {
	s := o.sender
	if !s.records.ReadClock().IsKnown || s.records.IsDiskFull() {
		o.postponeAttempt()
		return false
	}
	var isLoaded bool
	if o.deadline, isLoaded = s.Requesters.FindRequestDeadline(o.key.Sender, o.key.DestinationID); !isLoaded {
		o.suspendForLoad(o.ResumeWork)
		return false
	}
	if o.deadline == 0 {
		batch := s.records.BeginBatch()
		s.removeRequest(batch, o.key)
		s.records.Propose(*batch, nil)
		o.unload()
		return false
	}
	if worker := o.reservation.GetMember().Worker; !worker.SendsClock() {
		// A failure takes no permit from the sink's other effects, and the status reports it.
		o.reservation.Release()
		o.sentCount = 1
		o.finishDelivery(0, fmt.Sprintf("worker %q sends no clock_us, so it cannot apply the timeout of a request; upgrade its SDK", worker.GetName()))
		return false
	}
	return true
}

// postponeAttempt leaves the outbox, whose row is loaded, to the schedule without a write.
func (o *outbox) postponeAttempt() {
	s := o.sender
	entry := s.records.MakeOutboxEntry(s.records.GetOutbox(o.key))
	s.schedule.RevisitEntry(o.key.Destination, schedule.QueueOfRetries, entry, schedule.TimePollInterval, s.records.IsDiskFull)
	o.unload()
}

// measureRemainingTime returns the time until the timeout of the outbox's request. It is 0 while the time is unknown.
func (o *outbox) measureRemainingTime() time.Duration {
	clocks := o.sender.records.ReadClocks()
	if !clocks.IsKnown {
		return 0
	}
	return time.Duration(o.deadline-clocks.GetSteadyTime()) * time.Microsecond
}

// hasTimedOut reports whether the outbox holds a request to a sink whose attempt must not start.
func (o *outbox) hasTimedOut() bool { return o.key.IsSinkRequest() && o.measureRemainingTime() <= 0 }

// finishAttempt is finishDelivery for a worker's answer to a request.
func (o *outbox) finishAttempt(result *keelsonv1.DeliveryResult) {
	s, key := o.sender, o.key
	failure := result.Error
	if result.DeliveredCount > 0 {
		failure = ""
	} else if !result.IsPermanent || failure == "" {
		o.finishDelivery(0, failure)
		return
	}
	if err := limits.ValidateValue("the sink's output", result.Output); err != nil {
		o.finishDelivery(0, err.Error())
		return
	}
	o.endDelivery()
	hasOutbox := s.records.TryReadOutbox(key)
	switch {
	case !s.Requesters.TryReadRequester(key.Sender, key.DestinationID) || !hasOutbox:
		o.loadForResult(result)
	case o.sentCount == 0:
		o.finishDelivery(0, "")
	case !s.records.ReadClock().IsKnown:
		o.finishDelivery(0, "the result arrived while the node did not have the cluster's time")
	case len(result.Output) > smallOutputBytes && s.records.IsDiskFull():
		o.finishDelivery(0, fmt.Sprintf("the disk is full, and the sink's output has %d bytes", len(result.Output)))
	case len(result.Output) > smallOutputBytes && s.records.IsAtMemoryLimit():
		o.discardOutput(len(result.Output))
	default:
		batch := s.records.BeginBatch()
		stored := s.records.GetOutbox(key)
		o.removeEffects(batch, stored.Control, 1)
		s.deleteOutbox(batch, stored)
		o.unload()
		s.Requesters.ProposeResult(batch, key.Sender, key.DestinationID, record.MakeReply(failure), result.Output)
	}
}

// loadForResult calls finishAttempt again when the primary's misses are loaded.
func (o *outbox) loadForResult(result *keelsonv1.DeliveryResult) {
	s, byteCount := o.sender, len(result.Output)
	if byteCount > smallOutputBytes && !o.pool.HasRoomForResult() {
		s.records.DiscardMisses()
		o.discardOutput(byteCount)
		return
	}
	retained := proto.CloneOf(result)
	o.pool.CountResult(byteCount)
	o.isLoading = true
	s.records.LoadMisses(func(err *partition.LoadError) {
		o.pool.CountResult(-byteCount)
		if job.IsDamage(err) && byteCount > smallOutputBytes {
			o.discardOutput(byteCount)
			return
		}
		s.jobs.RetryAfterLoad(err, func() {
			o.isLoading = false
			o.finishAttempt(retained)
		})
	})
}

// discardOutput repeats the attempt, without a failure, once the primary has memory for an output of byteCount.
func (o *outbox) discardOutput(byteCount int) {
	o.discardedBytes, o.isLoading = byteCount, true
	o.sender.jobs.DeferWork(job.PollInterval, func() {
		if o.sender.records.IsAtMemoryLimit() {
			o.discardOutput(byteCount)
		} else if o.isLoading = false; o.senderLink.IsLinked() {
			o.ResumeWork()
		}
	})
}

// removeRequest deletes the outbox of a request without a delivery. Its row must be loaded.
func (s *Sender) removeRequest(batch *partition.Batch, key record.OutboxKey) {
	if stored := s.records.GetOutbox(key); stored.CountEffects() > 0 {
		batch.Delete(s.records.MakeEffectKey(key, 0))
		s.deleteOutbox(batch, stored)
		s.addEffectCount(batch, -1)
		s.updateScans(key, -1)
	}
}

// CancelAttempt keeps the worker from starting the attempt of a request whose workflow ends. The result of an attempt that has
// started is still accepted. It neither reads nor proposes.
func (s *Sender) CancelAttempt(key record.OutboxKey) {
	loaded := s.outboxes[key]
	if loaded == nil {
		return
	}
	loaded.deadline = 0
	switch sent := loaded.delivery; {
	case sent == nil || sent.Worker == nil:
	case sent.IsWaitingToStart:
		loaded.revokeDelivery()
	default:
		sent.isAttemptCancelled = true
		sent.Worker.SendBatch(&keelsonv1.NodeBatch{CancelledIds: []uint64{sent.ID}})
	}
}

// WithdrawRequest deletes the outbox of a request that has timed out, so that it waits for no worker. Its row must be loaded.
func (s *Sender) WithdrawRequest(batch *partition.Batch, key record.OutboxKey) {
	s.removeRequest(batch, key)
	s.schedule.RecheckQueues(key.Destination)
	if loaded := s.outboxes[key]; loaded != nil {
		if loaded.revokeDelivery(); loaded.pool.IsWaitingForWorker(&loaded.waitLink) {
			loaded.unload()
		}
	}
}
