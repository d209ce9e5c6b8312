package feed

import (
	"bytes"
	"cmp"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// Bounds on a delivery. A larger change is delivered alone.
	maxDeliveryChanges, maxDeliveryBytes = 1024, 1 << 20
	// DeliveryTimeout is the time after which a delivery without a result has failed.
	DeliveryTimeout = 30 * time.Second
	// StartTimeout is the time within which a worker must start a delivery, or DeliveryTimeout if the previous one has failed
	// or has taken over slowDeliveryDuration.
	// A delivery that the node has given up may hold changes that a purge has hidden since, so that purge waits until then.
	StartTimeout, slowDeliveryDuration = 5 * time.Second, time.Second
	// deliveryInterval separates the starts of two attempts unless the first was full, so that a busy partition sends batches.
	deliveryInterval = 20 * time.Millisecond
	// maxBackoff bounds the wait after failed deliveries, and maxLossBackoff that after deliveries that lost their workers.
	maxBackoff, maxLossBackoff = 10 * time.Second, time.Minute
	// A delivery that has timed out twice is repeated for the same worker only after its answer, which is polled at
	// answerPollInterval, or after a wait that doubles from DeliveryTimeout to maxAnswerWait.
	answerPollInterval, maxAnswerWait = time.Second, 16 * DeliveryTimeout
	// gapInterval separates two notices of a gap.
	gapInterval = 5 * time.Second
	// maxConfirmationAge bounds the wait for a worker after which a quorum must confirm the primary again. A primary that is
	// cut off does not learn of a purge, or of the deletion of a subscription.
	maxConfirmationAge = 500 * time.Millisecond
	// maxStartDelay bounds the time from the start of a confirmation to the start of its delivery on the worker. It is
	// therefore the time for which a new primary must expect the deliveries of earlier ones to start.
	maxStartDelay = maxConfirmationAge + DeliveryTimeout
	// stuckFailureCount consecutive failures are reported. They take 1.5 s.
	stuckFailureCount = 5
	maxFailureBytes   = 256
)

// reader delivers the changes of one partition to one subscription.
type reader struct {
	feed         *Feed
	subscription *keelsonv1.Subscription

	// cursor is the version up to which the changes are acknowledged, hidden or older than the subscription.
	cursor uint64
	// gap is the reason why the subscription has failed, or empty.
	gap               string
	isUnsaved, hasRow bool
	// oldestAge is the partition's age at the first change above cursor, if hasOldestAge is true. oldestKeyHash is that of its
	// partition key.
	oldestAge     id.Time
	oldestKeyHash uint64
	hasOldestAge  bool
	// isBehind is true if the last delivery left committed changes. The lag then uses oldestAge until the next is known.
	isBehind bool
	// isSlow is true if the last answer has taken over slowDeliveryDuration, as it does behind a queue in the worker.
	isSlow bool

	// attempt is nil while the reader has nothing to deliver.
	attempt      *attempt
	earliestTime time.Duration
	// earliestPurgeTime is the time from which no delivery without a result can start, including those of earlier primaries.
	// The purges up to uncertainVersion may hide a change of such a delivery, and wait until then.
	earliestPurgeTime time.Duration
	uncertainVersion  uint64
	// overdue is the last attempt that has timed out, or nil after any answer. It is awaited until answerDeadline, and the
	// next one for answerWait.
	overdue                    *attempt
	answerWait, answerDeadline time.Duration
	// changeLimit halves after a failure, so that a slow handler progresses and a change that fails blocks no earlier one.
	// A success doubles it, and raises it to twice the changes that were recorded during that attempt. Behind a queue in the
	// worker, attempts take as long at any size, and smaller ones would only increase the lag.
	changeLimit int
	// hasHandlerFailed is true if the previous answer was a handler's error. The next success then only doubles changeLimit.
	hasHandlerFailed bool
	failureCount     uint32
	failure          string
	losses           dispatch.LossCounts
	reported         Status
}

func (r *reader) getStatus() Status {
	status := Status{Gap: r.gap}
	if r.hasOldestAge || r.isBehind && r.attempt != nil && r.gap == "" {
		status.Lag = time.Duration(r.feed.records.GetAge()-r.oldestAge) * time.Microsecond
	}
	if r.failureCount >= stuckFailureCount && r.gap == "" {
		status.Failure = r.failure
	}
	return status
}

func (r *reader) reportStatus(status Status) {
	if f := r.feed; status != r.reported && f.engine.report != nil {
		r.reported = status
		f.engine.report(f.records.GetTable().GetName(), r.subscription.Name, f.records.GetID(), status)
	}
}

func (r *reader) failWithGap(reason string) {
	r.endAttempt()
	r.gap, r.isUnsaved, r.hasOldestAge = cmp.Or(r.gap, reason), true, false
	r.scheduleAttempt(0)
}

// scheduleAttempt does nothing while an attempt exists, or nothing is pending.
func (r *reader) scheduleAttempt(delay time.Duration) {
	if f := r.feed; r.attempt == nil && (r.cursor < f.lastVersion || r.gap != "") {
		key := record.PoolKey{Kind: record.PoolOfSubscription, Name: r.subscription.Name}
		r.attempt = &attempt{reader: r, pool: f.engine.dispatcher.AcquirePool(f.records, key, false), initialChangeCount: f.changeCount}
		f.jobs.DeferWork(max(delay, r.earliestTime-f.jobs.GetTime()), r.attempt.confirmPrimary)
	}
}

// endAttempt cancels whatever the attempt waits for.
func (r *reader) endAttempt() {
	a := r.attempt
	if a == nil {
		return
	}
	r.attempt = nil
	a.waitLink.Unlink()
	a.reservation.Release()
	a.pool.Release()
	if a.member != nil {
		a.member.AddLoad(-1)
	}
	if a.isInFlight {
		a.Cancel()
		r.earliestPurgeTime, r.uncertainVersion = max(r.earliestPurgeTime, a.startDeadline), r.feed.lastVersion
	}
}

// advanceCursor ends the attempt, and schedules the next one.
func (r *reader) advanceCursor(version uint64, delay time.Duration) {
	r.endAttempt()
	if version > r.cursor {
		r.cursor, r.isUnsaved, r.hasOldestAge = version, true, false
		r.feed.forgetRecentChanges(r.feed.findAcknowledgedVersion())
	}
	r.scheduleAttempt(delay)
}

// computePurgeDelay returns a positive duration if change is a purge that must wait for that long. A delivery of a change that it
// hides was confirmed before the purge's age, so no further change of the primary prolongs the wait.
func (r *reader) computePurgeDelay(change *keelsonv1.Change, age id.Time) time.Duration {
	if !change.Purged || change.Version > r.uncertainVersion {
		return 0
	}
	elapsed := time.Duration(r.feed.records.GetAge()-age) * time.Microsecond
	return min(r.earliestPurgeTime-r.feed.jobs.GetTime(), maxStartDelay-elapsed)
}

// selection holds the changes that follow a cursor.
type selection struct {
	changes  []*keelsonv1.Change
	firstAge id.Time
	// endVersion is the cursor after the acknowledgement of all changes.
	endVersion uint64
	byteCount  int
}

// selectChanges returns up to changeLimit changes that the subscription needs, with versions up to committedVersion.
func (r *reader) selectChanges(committedVersion uint64, changeLimit int) (selected selection, isLoaded bool) {
	f := r.feed
	isStored := r.cursor < f.recent.startVersion
	selected.endVersion = committedVersion
	if isStored {
		selected.endVersion = min(committedVersion, f.recent.startVersion)
	}
	rowCount, scannedBytes := 0, 0
	visit := func(version uint64, value []byte) bool {
		if scannedBytes += len(value); rowCount > 0 && scannedBytes > maxDeliveryBytes {
			selected.endVersion = version - 1
			return false
		}
		if header, encoded := splitChange(value); header.subscriptionID >= r.subscription.Id {
			if isStored {
				encoded = bytes.Clone(encoded)
			}
			if change := decodeChange(encoded); !f.purges.hidesChange(change) {
				if len(selected.changes) > 0 && r.computePurgeDelay(change, header.age) > 0 {
					selected.endVersion = version - 1
					return false
				}
				if selected.changes = append(selected.changes, change); len(selected.changes) == 1 {
					selected.firstAge = header.age
				}
				selected.byteCount += len(encoded)
			}
		}
		if rowCount++; rowCount < maxDeliveryChanges && len(selected.changes) < changeLimit {
			return true
		}
		selected.endVersion = version
		return false
	}
	if !isStored {
		for _, change := range f.recent.changes[f.recent.findChangeAfter(r.cursor):f.recent.findChangeAfter(committedVersion)] {
			if !visit(change.version, change.value) {
				break
			}
		}
		return selected, true
	}
	query := partition.Query{RowLimit: changeLimit, ByteLimit: maxDeliveryBytes}
	query.Range = keys.Range{Start: f.makeChangeBound(r.cursor), End: f.makeChangeBound(selected.endVersion)}
	isLoaded = f.records.GetCommitted().TryScan(query, func(key, value []byte) bool { return visit(decodeVersion(key), value) })
	return selected, isLoaded
}

// attempt is one delivery, from its scheduling to its result. Each of its events first checks that it is still current.
type attempt struct {
	dispatch.Task
	reader      *reader
	pool        *dispatch.Pool
	waitLink    intrusive.Link[dispatch.Waiter]
	reservation dispatch.Reservation
	// initialChangeCount is Feed.changeCount at the scheduling.
	initialChangeCount int

	// The changes up to committedVersion had committed at confirmationTime.
	committedVersion uint64
	confirmationTime time.Duration
	// latestStartTime is maxStartDelay after the start of that confirmation.
	latestStartTime time.Duration

	member     *dispatch.Member
	isInFlight bool
	// startDeadline is the time from which the worker does not start the delivery. hasShortDeadline is true for StartTimeout.
	startDeadline    time.Duration
	hasShortDeadline bool
	// workerDeadlineUs is the deadline on the worker's clock, or 0. It precedes startDeadline by the delay of that clock's reading.
	workerDeadlineUs int64
	// versions holds those of the sent changes, except that the last one is selection.endVersion.
	versions []uint64
}

func (a *attempt) confirmPrimary() {
	r, f := a.reader, a.reader.feed
	if r.attempt != a {
		return
	}
	r.earliestTime = f.jobs.GetTime() + deliveryInterval
	version, latestStartTime := f.lastVersion, f.jobs.GetTime()+maxStartDelay
	f.records.AddBarrier(func(succeeded bool) {
		if succeeded {
			a.committedVersion, a.confirmationTime = version, f.jobs.GetTime()
			a.latestStartTime = latestStartTime
			a.prepareDelivery()
		}
	})
}

// ResumeWork implements dispatch.Waiter.
func (a *attempt) ResumeWork() {
	jobs, confirmationTime := a.reader.feed.jobs, a.confirmationTime
	if jobs.GetTime()-confirmationTime <= maxConfirmationAge {
		a.prepareDelivery()
	} else if a.reserveBudget() != nil {
		// The reservation keeps the attempt's turn, unless a partition without a quorum would keep it from the others.
		jobs.DeferWork(maxConfirmationAge, func() {
			if a.confirmationTime == confirmationTime {
				a.reservation.Release()
			}
		})
		a.confirmPrimary()
	}
}

// reserveBudget returns the member whose budget the attempt holds, or nil if the attempt waits.
func (a *attempt) reserveBudget() *dispatch.Member {
	r, member := a.reader, a.reservation.GetMember()
	if member == nil || member.IsRemoved() {
		member = a.pool.ChooseMember(r.feed.records.GetID().String(), dispatch.Requirement{FailureCount: r.failureCount})
	}
	if member == nil {
		a.reservation.Release()
		a.pool.WaitForWorker(&a.waitLink, a)
		return nil
	}
	if !member.Messages.Reserve(&a.reservation, &a.waitLink, a) {
		return nil
	}
	return member
}

func (a *attempt) prepareDelivery() {
	r := a.reader
	if r.attempt != a {
		return
	}
	if a.latestStartTime-r.feed.jobs.GetTime() < StartTimeout {
		r.advanceCursor(r.cursor, 0)
		return
	}
	// The lag and the retention need the oldest change, also without a worker.
	if r.gap == "" && !r.hasOldestAge {
		first, isUsable := a.selectOrSkip(1)
		if !isUsable {
			return
		}
		r.oldestAge, r.oldestKeyHash, r.hasOldestAge = first.firstAge, layout.HashKey(first.changes[0].PartitionKey), true
	}
	member := a.reserveBudget()
	if member == nil {
		return
	}
	if r.gap != "" {
		a.sendDelivery(member, selection{})
		return
	}
	isOverdue := r.overdue != nil && r.overdue.Worker == member.Worker && r.feed.jobs.GetTime() < r.answerDeadline
	if isOverdue || r.losses.ComputeUptimeDelay(a.pool) > 0 {
		r.advanceCursor(r.cursor, answerPollInterval)
		return
	}
	selected, isUsable := a.selectOrSkip(r.changeLimit)
	if !isUsable {
		return
	}
	if delay := r.computePurgeDelay(selected.changes[0], selected.firstAge); delay > 0 {
		r.advanceCursor(r.cursor, delay)
	} else {
		a.sendDelivery(member, selected)
	}
}

// selectOrSkip returns false if it has started a load, or has passed rows that have nothing to deliver.
func (a *attempt) selectOrSkip(changeLimit int) (_ selection, isUsable bool) {
	r, f := a.reader, a.reader.feed
	selected, isLoaded := r.selectChanges(a.committedVersion, changeLimit)
	switch {
	case !isLoaded:
		a.reservation.LoadAndRetry(f.records, f.jobs, a.prepareDelivery)
	case len(selected.changes) == 0:
		r.earliestTime, r.hasOldestAge = 0, false
		r.advanceCursor(selected.endVersion, 0)
	default:
		return selected, true
	}
	return selection{}, false
}

func (a *attempt) sendDelivery(member *dispatch.Member, selected selection) {
	r, f := a.reader, a.reader.feed
	a.versions = make([]uint64, len(selected.changes))
	for index, change := range selected.changes {
		a.versions[index] = change.Version
	}
	if len(a.versions) > 0 {
		a.versions[len(a.versions)-1] = selected.endVersion
	}
	if r.isBehind = selected.endVersion < a.committedVersion; r.isBehind {
		r.earliestTime = 0
	}
	a.Owner, a.Timeout, a.member, a.isInFlight = a, DeliveryTimeout, member, true
	member.AddLoad(1)
	a.ChargeBudget(&a.reservation, selected.byteCount)
	a.SetWorker(member.Worker, r.losses.Early)
	f.engine.dispatcher.StartTask(&a.Task)
	if len(selected.changes) > 0 {
		timeout := StartTimeout
		if a.hasShortDeadline = r.failureCount == 0 && !r.isSlow; !a.hasShortDeadline {
			timeout = min(DeliveryTimeout, a.latestStartTime-f.jobs.GetTime())
		}
		a.startDeadline, a.workerDeadlineUs = f.jobs.GetTime()+timeout, a.Worker.ComputeDeadline(timeout)
	}
	a.Worker.SendBatch(&keelsonv1.NodeBatch{Deliveries: []*keelsonv1.Delivery{{
		Id: a.ID, Table: f.records.GetTable().GetName(), Subscription: r.subscription.Name, SubscriptionId: r.subscription.Id,
		Changes: selected.changes, Gap: r.gap, ConcurrencyLimit: a.ConcurrencyLimit, RequestDeadlineUs: a.workerDeadlineUs,
	}}})
}

// HandleStartRequest implements dispatch.LimitedOwner.
func (a *attempt) HandleStartRequest(requestID uint64) {
	r := a.reader
	a.ConfirmStart(r.feed.records, r.feed.jobs, func(isConfirmed bool) {
		if isConfirmed {
			a.GrantStart(requestID)
		} else {
			r.advanceCursor(r.cursor, 0)
		}
	})
}

// AbortTask implements dispatch.Owner.
func (a *attempt) AbortTask(reason dispatch.Reason, message string) {
	if r := a.reader; reason != dispatch.ReasonWorkerLost {
		r.losses = dispatch.LossCounts{}
		r.overdue, r.answerDeadline = a, r.feed.jobs.GetTime()+r.answerWait
		r.answerWait = min(max(2*r.answerWait, DeliveryTimeout), maxAnswerWait)
	} else if a.MayHaveEndedWorker() {
		r.losses = r.losses.AddLoss(a.GetRunTime())
	}
	a.finishDelivery(0, message)
}

func (a *attempt) hasStartDeadlinePassed() bool {
	return a.reader.feed.jobs.GetTime() >= a.startDeadline || a.workerDeadlineUs != 0 && a.Worker.ComputeDeadline(0) >= a.workerDeadlineUs
}

func (a *attempt) handleResult(result *keelsonv1.DeliveryResult) {
	a.RecordAnswer()
	a.Finish()
	r, deliveredCount := a.reader, min(int(result.DeliveredCount), len(a.versions))
	a.isInFlight, r.overdue, r.answerWait = false, nil, 0
	r.isSlow = r.attempt != a || a.GetRunTime() > slowDeliveryDuration
	if r.attempt == a && a.hasShortDeadline && deliveredCount == 0 && a.hasStartDeadlinePassed() {
		r.advanceCursor(r.cursor, 0) // The worker may have refused the start, which is no failure of its handler.
		return
	}
	// A late success counts too, or a consumer that is slower than the timeout would get the same changes for ever.
	isLateSuccess := result.CountsAfterCancellation && deliveredCount > 0 && a.versions[deliveredCount-1] > r.cursor
	if r.attempt == a || isLateSuccess && r.gap == "" && !r.feed.isStopped {
		r.losses = dispatch.LossCounts{}
		isTimely := r.attempt == a
		a.finishDelivery(deliveredCount, result.Error)
		r.hasHandlerFailed = isTimely && result.Error != "" && r.failureCount > 0
	}
}

func (a *attempt) finishDelivery(deliveredCount int, failure string) {
	r, stats := a.reader, &a.reader.feed.engine.Stats
	if r.gap != "" {
		r.advanceCursor(r.cursor, gapInterval)
		return
	}
	version, delay := r.cursor, time.Duration(0)
	if deliveredCount > 0 {
		stats.DeliveredChanges += uint64(deliveredCount)
		version, r.failureCount = a.versions[deliveredCount-1], 0
	}
	if deliveredCount == len(a.versions) {
		if !r.hasHandlerFailed {
			r.changeLimit = max(r.changeLimit, r.feed.changeCount-a.initialChangeCount)
		}
		r.changeLimit = min(2*r.changeLimit, maxDeliveryChanges)
	} else if failure != "" || deliveredCount == 0 {
		stats.FailedChangeDeliveries++
		r.failureCount++
		r.failure = string(bytes.ToValidUTF8([]byte(failure[:min(len(failure), maxFailureBytes)]), nil))
		r.failure = cmp.Or(r.failure, "the worker accepted no change")
		r.changeLimit = max(len(a.versions)/2, 1)
		delay = dispatch.ComputeBackoff(r.failureCount, maxBackoff)
		if count := r.losses.CountBackoffs(); count > 0 {
			delay = min(dispatch.ComputeLossBackoff(min(count, stuckFailureCount+1), byte(a.ID>>8)), maxLossBackoff)
		}
	}
	r.advanceCursor(version, delay)
}
