package maintenance

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	defaultListLimit = 1000
	// maxListedEntries bounds the entries that one page visits, whether or not they match the filter.
	maxListedEntries = 10_000
	maxListBytes     = 1 << 20
)

func makePageToken(primary partition.Primary, position []byte) string {
	return fmt.Sprintf("%d.%s", primary.GetID().GetIndex(), base64.RawURLEncoding.EncodeToString(position))
}

// makeListRange returns the part of the listing that remains after the request's page token.
func makeListRange(primary partition.Primary, prefix []byte, request *keelsonv1.ListRequest) (keys.Range, error) {
	start := bytes.Clone(prefix)
	if request.Type != "" {
		if err := record.ValidateName("workflow type", request.Type); err != nil {
			return keys.Range{}, err
		}
		start = record.AppendName(start, request.Type)
	}
	bounds := keys.Range{Start: start, End: keys.MakePrefixEnd(start)}
	if request.PageToken == "" {
		return bounds, nil
	}
	index, position, found := strings.Cut(request.PageToken, ".")
	suffix, err := base64.RawURLEncoding.DecodeString(position)
	first := append(bytes.Clone(prefix), suffix...)
	if !found || err != nil || index != strconv.Itoa(int(primary.GetID().GetIndex())) || len(suffix) > 0 && !bytes.HasPrefix(first, start) {
		return keys.Range{}, fmt.Errorf("page token %.64q did not come from a list response with the same filter",
			request.PageToken)
	}
	if len(suffix) > 0 {
		bounds.Start = first
	}
	return bounds, nil
}

// HandleList answers with one page of the partition's workflows.
func (i *Inspector) HandleList(request *keelsonv1.ListRequest, respond partition.Responder) error {
	primary, limit := i.records, int(request.Limit)
	if limit == 0 {
		limit = defaultListLimit
	} else if limit > maxListedEntries {
		return fmt.Errorf("list limit is %d workflows; the limit is %d workflows", limit, maxListedEntries)
	}
	page := &keelsonv1.ListResponse{}
	if nextIndex, exists := primary.GetTable().GetLayout().FindNextLeaf(primary.GetID().GetIndex()); exists {
		page.NextPageToken = fmt.Sprintf("%d.", nextIndex)
	}
	fillPage := i.listWorkflows
	if request.Stuck {
		fillPage = i.listStuckWorkflows
	}
	if err := fillPage(request, limit, page); err != nil {
		return err
	}
	respondAfterBarrier(primary, record.MakeBodyResponse(page), respond)
	return nil
}

func (i *Inspector) listWorkflows(request *keelsonv1.ListRequest, limit int, page *keelsonv1.ListResponse) error {
	primary := i.records
	prefix := primary.MakePrefix(record.KindListing)
	bounds, err := makeListRange(primary, prefix, request)
	if err != nil {
		return err
	}
	visitedCount := 0
	size := 0
	isLoaded := primary.GetCommitted().TryScan(partition.Query{Range: bounds, RowLimit: limit + 1}, func(key, value []byte) bool {
		if len(page.Workflows) == limit || visitedCount == maxListedEntries || size >= maxListBytes {
			page.NextPageToken = makePageToken(primary, key[len(prefix):])
			return false
		}
		visitedCount++
		if listed := record.DecodeListingValue(value); request.Status == 0 || request.Status == listed.Status {
			page.Workflows = append(page.Workflows, makeSummary(record.DecodeListingKey(key), listed.Status))
			size += len(key)
		}
		return true
	})
	if !isLoaded {
		return record.ErrNotLoaded
	}
	return nil
}

func makeSummary(key record.Key, status keelsonv1.WorkflowStatus) *keelsonv1.WorkflowSummary {
	return &keelsonv1.WorkflowSummary{Type: key.Type, Id: key.ID, Status: status}
}
