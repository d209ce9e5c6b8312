package kv

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// ReadSet holds the items that a workflow step has read, and notices writes to them. Repeating the reads at the end of
// the step instead would need all their rows in memory at once.
type ReadSet struct {
	owner   readSetOwner
	ranges  []keys.Range
	isStale bool
	// firstExpiring has the earliest expiry time that was read, and the partition's version at that read.
	// So no earlier bound covers it, and a later one does if it covers any item of the set.
	firstExpiring partition.ItemHeader
	// lateWrites has the keys that were written after the expiry of firstExpiring.
	lateWrites keys.RangeSet
	refusal    *partition.LoadError
	lookahead  lookahead
	// hold is nil without HoldWrites.
	hold *WriteHold
}

type readSetOwner struct {
	table        id.Table
	partitionKey string
}

// OpenReadSet returns an empty set for the items of partitionKey. The caller must pass it to CloseReadSet.
func (s *Service) OpenReadSet(table id.Table, partitionKey string) *ReadSet {
	set := &ReadSet{owner: readSetOwner{table, partitionKey}}
	s.readSets[set.owner] = append(s.readSets[set.owner], set)
	return set
}

// CloseReadSet ends the tracking of writes for set. It may be repeated.
func (s *Service) CloseReadSet(set *ReadSet) {
	s.readSets[set.owner] = slices.DeleteFunc(s.readSets[set.owner], func(open *ReadSet) bool { return open == set })
	if len(s.readSets[set.owner]) == 0 {
		delete(s.readSets, set.owner)
	}
}

// CountReads returns the number of gets and scans in the set.
func (r *ReadSet) CountReads() int { return len(r.ranges) }

// IsStale reports whether a write has been evaluated for a key after a read of the set covered that key, or an item that
// was read has expired by evaluationTime. The step's EvaluateChanges must get the same time.
func (r *ReadSet) IsStale(primary partition.Primary, evaluationTime id.Time) bool {
	return r.isStale || r.HasExpiredItem(primary, evaluationTime)
}

// HasExpiredItem reports whether an item that was read has expired by evaluationTime, or the node cannot tell.
func (r *ReadSet) HasExpiredItem(primary partition.Primary, evaluationTime id.Time) bool {
	return r.firstExpiring.ExpireTime != 0 &&
		(r.firstExpiring.IsDue(evaluationTime) || !primary.ReadClock().IsKnown || primary.GetHorizon().CoversItem(r.firstExpiring))
}

// HasConflict reports whether a read has been overwritten, or the results of the reads were valid at no single time.
func (r *ReadSet) HasConflict() bool { return r.isStale }

// recordRead follows each read of covered. Its result can reflect an expiry entry or a write that followed the expiry of
// an item of an earlier read.
func (r *ReadSet) recordRead(primary partition.Primary, covered keys.Range) {
	r.ranges = append(r.ranges, covered)
	_, hasLateWrite := r.lateWrites.FindOverlap(covered)
	r.isStale = r.isStale || hasLateWrite || primary.GetHorizon().CoversItem(r.firstExpiring)
}

// recordLateWrite adds key to lateWrites, or all keys if that has become large.
func (r *ReadSet) recordLateWrite(key []byte) {
	const maxRangeCount = 64
	if len(r.lateWrites) < maxRangeCount {
		r.lateWrites = r.lateWrites.Add(keys.Range{Start: key, End: keys.MakeSuccessor(key)})
	} else {
		r.lateWrites = keys.RangeSet{keys.MakeFullRange()}
	}
}

// GetRefusal returns nil unless a read has had no valid answer. The step's result must then be discarded.
func (r *ReadSet) GetRefusal() *partition.LoadError { return r.refusal }

func (r *ReadSet) addItem(primary partition.Primary, item *keelsonv1.Item) {
	added := partition.ItemHeader{Version: primary.GetNextVersion() - 1, ExpireTime: decodeExpireTime(item.ExpireTime)}
	if added.ExpireTime == 0 || r.firstExpiring.IsDue(added.ExpireTime) {
		return
	}
	// A later bound that covers any item of the set covers added. After a step back of the time, an earlier one need not.
	r.isStale = r.isStale || primary.GetHorizon().CoversItem(r.firstExpiring)
	r.firstExpiring = added
}

// ReadItem returns a copy of an item, or nil if it is absent, and adds the read to set.
func (s *Service) ReadItem(primary partition.Primary, set *ReadSet, sortKey string) (item *keelsonv1.Item, isLoaded bool) {
	key := s.makeItemKey(set.owner.table, set.owner.partitionKey, sortKey)
	stored, found, isLoaded := primary.TryGet(key, nil)
	if isLoaded {
		defer set.recordRead(primary, keys.Range{Start: bytes.Clone(key), End: keys.MakeSuccessor(key)})
	}
	if !found {
		return nil, isLoaded
	}
	header, value := partition.DecodeItem(stored)
	expiry := set.makeExpiryCheck(primary)
	isExpired := expiry.expireItem(header)
	if set.refusal = cmp.Or(set.refusal, expiry.refusal); isExpired {
		return nil, true
	}
	item = &keelsonv1.Item{SortKey: sortKey, Value: bytes.Clone(value), Version: header.Version, ExpireTime: EncodeExpireTime(header)}
	set.addItem(primary, item)
	return item, true
}

// ScanItems returns one page for a validated request, and adds the read to set. An error is a malformed page token.
// The page is valid until ReleasePage.
func (s *Service) ScanItems(primary partition.Primary, set *ReadSet, request *keelsonv1.ScanRequest) (response *keelsonv1.ScanResponse, isLoaded bool, err error) {
	expiry := set.makeExpiryCheck(primary)
	page := &pageBuffer{spare: &s.spareValues, expiry: &expiry}
	isLoaded, err = page.readPage(primary, set.owner.table, request)
	s.lentValues = page.values
	if err != nil || !isLoaded {
		s.ReleasePage()
		return nil, isLoaded, err
	}
	set.refusal = cmp.Or(set.refusal, expiry.refusal)
	covered := page.bounds
	if page.response.NextPageToken != "" {
		covered = partition.ClipAfter(covered, page.nextKey, request.Reverse)
	}
	for _, item := range page.response.Items {
		set.addItem(primary, item)
	}
	set.recordRead(primary, covered)
	return &page.response, true, nil
}

// ReleasePage lets a later scan reuse the memory of the last result of ScanItems.
func (s *Service) ReleasePage() {
	s.spareValues.KeepBuffer(s.lentValues)
	s.lentValues = nil
}

func (r *ReadSet) coversKey(key []byte) bool {
	return slices.ContainsFunc(r.ranges, func(read keys.Range) bool { return read.Contains(key) })
}

func (s *Service) markStaleReads(primary partition.Primary, partitionKey string, mutations []*keelsonv1.Mutation) {
	table := primary.GetID().GetTable()
	for _, set := range s.readSets[readSetOwner{table, partitionKey}] {
		clock := primary.ReadClock()
		isLate := set.firstExpiring.IsDue(clock.ExpiryTime) || !clock.IsKnown
		for index := 0; index < len(mutations) && !set.isStale; index++ {
			key := s.makeItemKey(table, partitionKey, limits.GetSortKey(mutations[index]))
			set.isStale = set.coversKey(key)
			if isLate {
				set.recordLateWrite(key)
			}
		}
	}
}

// markDiscardedReads is markStaleReads for the deletion of key ranges.
func (s *Service) markDiscardedReads(discarded keys.RangeSet) {
	for _, sets := range s.readSets {
		for _, set := range sets {
			set.isStale = set.isStale || slices.ContainsFunc(set.ranges, func(read keys.Range) bool {
				_, hasOverlap := discarded.FindOverlap(read)
				return hasOverlap
			})
		}
	}
}
