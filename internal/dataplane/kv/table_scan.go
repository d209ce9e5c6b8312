package kv

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// tablePageBytes bounds the work of a page under the shard's lock. A page ends with the row that reaches it, whether the
// rows are items or other records.
const tablePageBytes = 512 << 10

// tableScan is one page of a table scan. It confirms the primary, and then reads until all its rows are loaded.
type tableScan struct {
	primary partition.Primary
	respond partition.Responder
	limit   int
	// bounds is the part of the segment's remainder that lies in the partition.
	bounds keys.Range
	// isLastPartition is true if the segment ends with bounds.
	isLastPartition bool
	expiry          expiryCheck
}

// HandleScanTable reads one page of the items of all partition keys.
func HandleScanTable(primary partition.Primary, request *keelsonv1.ScanTableRequest, respond partition.Responder) {
	remaining, err := findRemainingRange(primary, request)
	if err != nil {
		respond(MakeError(wire.Code_CODE_INVALID_ARGUMENT, err.Error()))
		return
	}
	s := &tableScan{primary: primary, respond: respond, limit: cmp.Or(int(request.Limit), limits.DefaultScanItems), bounds: remaining}
	if s.isLastPartition = bytes.Compare(remaining.End, primary.GetRange().End) <= 0; !s.isLastPartition {
		s.bounds.End = primary.GetRange().End
	}
	primary.Confirm(convertCompletion(s.continueScan))
}

func findRemainingRange(primary partition.Primary, request *keelsonv1.ScanTableRequest) (keys.Range, error) {
	if err := limits.ValidateScanLimit(request.Limit); err != nil {
		return keys.Range{}, err
	}
	position, err := keys.ParseTablePosition(request.Segment, request.SegmentCount, request.PageToken)
	if err != nil {
		return keys.Range{}, err
	}
	remaining, err := position.MakeRemainingRange(primary.GetID().GetTable())
	if err == nil && !primary.GetRange().Contains(remaining.Start) {
		err = fmt.Errorf("the page does not start in partition %v", primary.GetID())
	}
	return remaining, err
}

func (s *tableScan) continueScan(err *partition.LoadError) {
	if err == nil {
		s.expiry.beginCommittedRead(s.primary)
		switch page, isLoaded := s.readPage(); {
		case s.expiry.refusal != nil:
			err = s.expiry.refusal
		case s.expiry.hasExpiredItem:
			s.expiry.awaitEntry(s.continueScan)
			return
		case isLoaded:
			s.respond(&wire.Response{ScanTable: page})
			return
		default:
			err = s.primary.ShedMisses()
		}
	}
	if err != nil {
		s.respond(MakeError(err.Code, err.Message))
		return
	}
	s.primary.LoadMisses(s.continueScan)
}

func (s *tableScan) readPage() (_ *keelsonv1.ScanTableResponse, isLoaded bool) {
	page := &keelsonv1.ScanTableResponse{}
	if !s.isLastPartition {
		page.NextPageToken = keys.EncodeTableToken(s.bounds.End)
	}
	var group *keelsonv1.ItemGroup
	var groupPrefix []byte
	itemCount, byteCount := 0, 0
	isLoaded = s.primary.GetCommitted().TryScan(partition.Query{Range: s.bounds, RowLimit: s.limit}, func(key, stored []byte) bool {
		if prefix := keys.FindItemPrefix(key); prefix != nil {
			header, value := partition.DecodeItem(stored)
			if s.expiry.expireItem(header) {
				return false
			}
			if !bytes.Equal(prefix, groupPrefix) {
				groupPrefix = append(groupPrefix[:0], prefix...)
				group = &keelsonv1.ItemGroup{}
				group.PartitionKey, _, _ = keys.SplitItemKey(prefix)
				page.Groups = append(page.Groups, group)
			}
			group.Items = append(group.Items, &keelsonv1.Item{
				SortKey: string(key[len(prefix):]), Value: bytes.Clone(value), Version: header.Version, ExpireTime: EncodeExpireTime(header),
			})
			itemCount++
		}
		byteCount += len(key) + len(stored)
		if itemCount == s.limit || byteCount >= tablePageBytes {
			page.NextPageToken = keys.EncodeTableToken(keys.MakeSuccessor(key))
			return false
		}
		return true
	})
	return page, isLoaded
}
