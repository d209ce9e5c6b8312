package activation

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A list of stuck workflows scans the schedule and then the listing, so it needs no index of its own. The position in its
// page token starts with the kind of the record.

const (
	reasonParked         = keelsonv1.StuckReason_STUCK_REASON_PARKED
	reasonFailingEffects = keelsonv1.StuckReason_STUCK_REASON_FAILING_EFFECTS
	reasonNoWorker       = keelsonv1.StuckReason_STUCK_REASON_NO_WORKER
	reasonLostWorkers    = keelsonv1.StuckReason_STUCK_REASON_LOST_WORKERS
	reasonConflicts      = keelsonv1.StuckReason_STUCK_REASON_CONFLICTS
	reasonDeadLetters    = keelsonv1.StuckReason_STUCK_REASON_DEAD_LETTERS

	// MissingWorkerDelay is the wait for a worker after which work counts as stuck. It covers the discovery of a worker.
	MissingWorkerDelay = 3 * time.Second
	// maxStuckCandidates bounds the schedule entries for which one page reads further rows.
	maxStuckCandidates = 256
)

// stuckPage collects one page.
type stuckPage struct {
	primary      *primaryState
	request      *keelsonv1.ListRequest
	limit        int
	summaries    []*keelsonv1.WorkflowSummary
	visitedCount int
	byteCount    int
	// nextKey is nil unless the page has ended before the partition.
	nextKey []byte
}

func (p *stuckPage) addSummary(summary *keelsonv1.WorkflowSummary) {
	if (p.request.Type == "" || p.request.Type == summary.Type) && (p.request.Status == 0 || p.request.Status == summary.Status) {
		p.summaries = append(p.summaries, summary)
		p.byteCount += summary.SizeVT()
	}
}

// admitKey reports whether the page visits key. Otherwise the next page starts there.
func (p *stuckPage) admitKey(key []byte, isFull bool) bool {
	if p.visitedCount++; isFull || p.visitedCount > maxListedEntries {
		p.nextKey = bytes.Clone(key)
	}
	return p.nextKey == nil
}

func (s *Service) listStuckWorkflows(primary *primaryState, request *keelsonv1.ListRequest, limit int, page *keelsonv1.ListResponse) error {
	schedulePrefix := keys.AppendPartitionPrefix(nil, primary.GetRange(), kindSchedule)
	prefix := slices.Clip(schedulePrefix[:len(schedulePrefix)-1])
	bounds, err := makeListRange(primary, prefix, &keelsonv1.ListRequest{PageToken: request.PageToken})
	if err == nil && request.Type != "" {
		err = validateName("workflow type", request.Type)
	}
	if err != nil {
		return err
	}
	makeQuery := func(whole keys.Range) (query partition.Query, isEmpty bool) {
		whole.Start = slices.MaxFunc([][]byte{whole.Start, bounds.Start}, bytes.Compare)
		return partition.Query{Range: whole, RowLimit: defaultListLimit + 1}, bytes.Compare(whole.Start, whole.End) >= 0
	}
	collected := &stuckPage{primary: primary, request: request, limit: limit}
	isLoaded := true
	if query, isEmpty := makeQuery(keys.Range{Start: schedulePrefix, End: makeSchedulePrefix(primary, poolOfType+1)}); !isEmpty {
		isLoaded = s.collectFromSchedule(collected, query)
	}
	if query, isEmpty := makeQuery(makeStuckRange(primary, StuckParked)); !isEmpty && collected.nextKey == nil {
		isLoaded = s.collectFromListing(collected, query) && isLoaded
	}
	if !isLoaded {
		return errNotLoaded
	}
	page.Workflows = collected.summaries
	if collected.nextKey != nil {
		page.NextPageToken = makePageToken(primary, collected.nextKey[len(prefix):])
	}
	return nil
}

func makePageToken(primary *primaryState, position []byte) string {
	return fmt.Sprintf("%d.%s", primary.GetID().GetIndex(), base64.RawURLEncoding.EncodeToString(position))
}

// collectFromListing reads the control records too, because a listing entry from before cluster version 3 does not show
// dead letters, and looks like a later one.
func (s *Service) collectFromListing(page *stuckPage, query partition.Query) (isLoaded bool) {
	var listingKeys [][]byte
	isLoaded = page.primary.TryScan(query, func(key, _ []byte) bool {
		if page.admitKey(key, len(listingKeys) == defaultListLimit) {
			listingKeys = append(listingKeys, bytes.Clone(key))
		}
		return page.nextKey == nil
	})
	for _, key := range listingKeys {
		if len(page.summaries) == page.limit || page.byteCount >= maxListBytes {
			page.nextKey = key
			break
		}
		summary := makeSummary(key[keys.MeasurePrefix(key):], listingValue{})
		isLoaded = s.collectListedWorkflow(page, summary) && isLoaded
	}
	return isLoaded
}

func (s *Service) collectListedWorkflow(page *stuckPage, summary *keelsonv1.WorkflowSummary) (isLoaded bool) {
	key, stored := instanceKey{summary.Type, summary.Id}, &wire.WorkflowControl{}
	if loaded := page.primary.instances[key]; loaded != nil && loaded.stuckLink.owner != nil && loaded.control.status != statusParked {
		summary.Status, summary.StuckReason = statusRunning, loaded.getStuckReason()
		page.addSummary(summary)
		return true
	}
	data, _, isLoaded := page.primary.TryGet(s.makeKey(page.primary, key, kindControl), nil)
	if decodeRecord(data, stored); stored.Status != statusParked && stored.DeadLetterCount == 0 {
		return isLoaded
	}
	workflow := s.readStoredInstance(page.primary, key)
	if workflow == nil {
		return false
	}
	summary.Status = workflow.control.getVisibleStatus()
	if summary.StuckReason = reasonDeadLetters; summary.Status == statusParked {
		summary.StuckReason = reasonParked
	}
	page.addSummary(summary)
	return true
}

// awaitsMissingWorker reports whether entry has been due for MissingWorkerDelay, and has no worker.
func (s *Service) awaitsMissingWorker(primary *primaryState, entry scheduleEntry) bool {
	now := primary.GetAge()
	if entry.pool.kind == poolOfType && len(entry.rest) > 0 {
		now = getTimerTime(primary)
	}
	if entry.dueTime > now-convertDuration(MissingWorkerDelay) || primary.isPaused {
		return false
	}
	table := primary.GetTable().GetName()
	target := cmp.Or(s.pools[poolID{table, entry.pool, false}], s.pools[poolID{table, entry.pool, true}])
	if entry.pool.kind == poolOfType && len(entry.rest) == 0 {
		workflow := primary.instances[instanceKey{entry.pool.name, entry.workflowID}]
		if workflow != nil && workflow.needsRun() && workflow.pool.lacksRunFunction() {
			return true
		}
	}
	return target != nil && target.lacksWorker()
}

func (s *Service) collectFromSchedule(page *stuckPage, query partition.Query) (isLoaded bool) {
	var candidates []scheduleEntry
	isLoaded = page.primary.TryScan(query, func(key, _ []byte) bool {
		if !page.admitKey(key, len(candidates) == min(page.limit, maxStuckCandidates)) {
			return false
		}
		if entry := decodeScheduleEntry(key); entry.pool.kind != poolOfType || s.awaitsMissingWorker(page.primary, entry) {
			entry.rest = bytes.Clone(entry.rest)
			candidates = append(candidates, entry)
		}
		return true
	})
	for _, entry := range candidates {
		isLoaded = s.collectScheduleEntry(page, entry) && isLoaded
	}
	return isLoaded
}

func (s *Service) collectScheduleEntry(page *stuckPage, entry scheduleEntry) (isLoaded bool) {
	primary := page.primary
	summary := &keelsonv1.WorkflowSummary{Type: entry.pool.name, Id: entry.workflowID, Status: statusDeleted, StuckReason: reasonNoWorker}
	if entry.pool.kind != poolOfType {
		key := entry.getOutboxKey()
		summary.Type, summary.Destination = key.sender.workflowType, entry.pool.name
		switch {
		case s.awaitsMissingWorker(primary, entry):
		case !s.tryReadOutbox(primary, key):
			return false
		case isOutboxStuck(s.readOutbox(primary, key)):
			summary.StuckReason = reasonFailingEffects
		default:
			return true
		}
	}
	encoded, found, isLoaded := primary.TryGet(makeListingKey(primary, instanceKey{summary.Type, summary.Id}), nil)
	if found {
		summary.Status = decodeListingValue(encoded).status
	}
	page.addSummary(summary)
	return isLoaded
}
