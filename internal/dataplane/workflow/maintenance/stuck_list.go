package maintenance

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// A list of stuck workflows scans the schedule and then the listing, so it needs no index of its own. The position in its
// page token starts with the kind of the record.

const (
	// MissingWorkerDelay is the wait for a worker after which work counts as stuck. It covers the discovery of a worker.
	MissingWorkerDelay = 3 * time.Second
	// maxStuckCandidates bounds the schedule entries for which one page reads further rows.
	maxStuckCandidates = 256
)

// stuckPage collects one page.
type stuckPage struct {
	*Inspector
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

func (i *Inspector) listStuckWorkflows(request *keelsonv1.ListRequest, token pageToken, limit int, page *keelsonv1.ListResponse) error {
	schedulePrefix := i.records.MakePrefix(record.KindSchedule)
	prefix := slices.Clip(schedulePrefix[:len(schedulePrefix)-1])
	bounds, err := makeListRange(prefix, "", token)
	if err == nil && request.Type != "" {
		err = record.ValidateName("workflow type", request.Type)
	}
	if err != nil {
		return err
	}
	makeQuery := func(whole keys.Range) (query partition.Query, isEmpty bool) {
		whole.Start = slices.MaxFunc([][]byte{whole.Start, bounds.Start}, bytes.Compare)
		return partition.Query{Range: whole, RowLimit: defaultListLimit + 1}, bytes.Compare(whole.Start, whole.End) >= 0
	}
	collected := &stuckPage{Inspector: i, request: request, limit: limit}
	isLoaded := true
	if query, isEmpty := makeQuery(keys.Range{Start: schedulePrefix, End: i.records.MakeSchedulePrefix(record.PoolOfType + 1)}); !isEmpty {
		isLoaded = collected.collectFromSchedule(query)
	}
	if query, isEmpty := makeQuery(record.MakePrefixRange(i.records.MakePrefix(record.KindListing))); !isEmpty && collected.nextKey == nil {
		isLoaded = collected.collectFromListing(query) && isLoaded
	}
	if !isLoaded {
		return record.ErrNotLoaded
	}
	page.Workflows = collected.summaries
	if collected.nextKey != nil {
		page.NextPageToken = token.encodePosition(collected.nextKey[len(prefix):])
	}
	return nil
}

// collectFromListing reads the control record only of a workflow that may be stuck.
func (p *stuckPage) collectFromListing(query partition.Query) (isLoaded bool) {
	var listingKeys [][]byte
	isLoaded = p.records.TryScan(query, func(key, value []byte) bool {
		if p.admitKey(key, len(listingKeys) == defaultListLimit) && p.mayBeStuck(key, value) {
			listingKeys = append(listingKeys, bytes.Clone(key))
		}
		return p.nextKey == nil
	})
	for _, key := range listingKeys {
		if len(p.summaries) == p.limit || p.byteCount >= maxListBytes {
			p.nextKey = key
			break
		}
		isLoaded = p.collectListedWorkflow(record.DecodeListingKey(key)) && isLoaded
	}
	return isLoaded
}

// mayBeStuck takes a listing entry.
func (p *stuckPage) mayBeStuck(key, value []byte) bool {
	return record.MayHaveDeadLetters(value) || record.DecodeListingValue(value).Status == record.StatusParked ||
		p.instances.FindInstance(record.DecodeListingKey(key)) != nil
}

func (p *stuckPage) collectListedWorkflow(key record.Key) (isLoaded bool) {
	summary := makeSummary(key, record.StatusRunning)
	if loaded := p.instances.FindInstance(key); loaded != nil && loaded.GetStuckReason() != 0 && loaded.Control.Status != record.StatusParked {
		summary.StuckReason = loaded.GetStuckReason()
		p.addSummary(summary)
		return true
	}
	data, _, isLoaded := p.records.TryGet(p.records.MakeKey(key, record.KindControl), nil)
	if stored := record.DecodeControl(data); stored.Status != record.StatusParked && stored.DeadLetterCount == 0 {
		return isLoaded
	}
	workflow := p.records.ReadWorkflow(key)
	if workflow == nil {
		return false
	}
	summary.Status, summary.StuckReason = workflow.Control.GetVisibleStatus(), keelsonv1.StuckReason_STUCK_REASON_DEAD_LETTERS
	if summary.Status == record.StatusParked {
		summary.StuckReason = keelsonv1.StuckReason_STUCK_REASON_PARKED
	}
	p.addSummary(summary)
	return true
}

// awaitsMissingWorker reports whether entry has been due for MissingWorkerDelay, and has no worker.
func (i *Inspector) awaitsMissingWorker(entry record.Entry) bool {
	now := i.records.GetAge()
	if entry.Pool.Kind == record.PoolOfType && len(entry.Rest) > 0 {
		now = i.records.GetTimerTime()
	}
	if entry.DueTime > now-clustertime.ConvertDuration(MissingWorkerDelay) || i.records.IsPaused {
		return false
	}
	if entry.Pool.Kind == record.PoolOfType && len(entry.Rest) == 0 {
		if workflow := i.instances.FindInstance(entry.GetWorkflowKey()); workflow != nil && workflow.LacksRunFunction() {
			return true
		}
	}
	pool := cmp.Or(i.dispatcher.FindPool(i.records, entry.Pool, false), i.dispatcher.FindPool(i.records, entry.Pool, true))
	return pool != nil && pool.LacksWorker()
}

func (p *stuckPage) collectFromSchedule(query partition.Query) (isLoaded bool) {
	var candidates []record.Entry
	isLoaded = p.records.TryScan(query, func(key, _ []byte) bool {
		if !p.admitKey(key, len(candidates) == min(p.limit, maxStuckCandidates)) {
			return false
		}
		if entry := record.DecodeEntry(key); entry.Pool.Kind != record.PoolOfType || p.awaitsMissingWorker(entry) {
			entry.Rest = bytes.Clone(entry.Rest)
			candidates = append(candidates, entry)
		}
		return true
	})
	for _, entry := range candidates {
		isLoaded = p.collectEntry(entry) && isLoaded
	}
	return isLoaded
}

func (p *stuckPage) collectEntry(entry record.Entry) (isLoaded bool) {
	summary := makeSummary(entry.GetWorkflowKey(), record.StatusDeleted)
	summary.StuckReason = keelsonv1.StuckReason_STUCK_REASON_NO_WORKER
	if entry.Pool.Kind != record.PoolOfType {
		key := entry.GetOutboxKey()
		summary.Type, summary.Destination = key.Sender.Type, entry.Pool.Name
		switch {
		case p.awaitsMissingWorker(entry):
		case !p.records.TryReadOutbox(key):
			return false
		case stuck.IsOutboxStuck(p.records.GetOutbox(key).Control):
			summary.StuckReason = keelsonv1.StuckReason_STUCK_REASON_FAILING_EFFECTS
		default:
			return true
		}
	}
	encoded, found, isLoaded := p.records.TryGet(p.records.MakeListingKey(record.Key{Type: summary.Type, ID: summary.Id}), nil)
	if found {
		summary.Status = record.DecodeListingValue(encoded).Status
	}
	p.addSummary(summary)
	return isLoaded
}
