package maintenance

import (
	"bytes"
	"fmt"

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

// makeListRange returns the part of the listing of workflowType, which may be empty, that remains after token.
func makeListRange(prefix []byte, workflowType string, token pageToken) (keys.Range, error) {
	start := bytes.Clone(prefix)
	if workflowType != "" {
		if err := record.ValidateName("workflow type", workflowType); err != nil {
			return keys.Range{}, err
		}
		start = record.AppendName(start, workflowType)
	}
	bounds := keys.Range{Start: start, End: keys.MakePrefixEnd(start)}
	if position := token.getPosition(); len(position) > 0 {
		if bounds.Start = append(bytes.Clone(prefix), position...); !bytes.HasPrefix(bounds.Start, start) {
			return keys.Range{}, makeTokenError(token.encodeToken())
		}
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
	token, err := parsePageToken(request.PageToken, primary.GetTable().GetLayout(), primary.GetID().GetIndex())
	if err != nil {
		return err
	}
	page := &keelsonv1.ListResponse{NextPageToken: token.encodeNextPartition()}
	fillPage := i.listWorkflows
	if request.Stuck {
		fillPage = i.listStuckWorkflows
	}
	if err := fillPage(request, token, limit, page); err != nil {
		return err
	}
	respondAfterBarrier(primary, record.MakeBodyResponse(page), respond)
	return nil
}

func (i *Inspector) listWorkflows(request *keelsonv1.ListRequest, token pageToken, limit int, page *keelsonv1.ListResponse) error {
	primary := i.records
	prefix := primary.MakePrefix(record.KindListing)
	bounds, err := makeListRange(prefix, request.Type, token)
	if err != nil {
		return err
	}
	visitedCount := 0
	size := 0
	isLoaded := primary.GetCommitted().TryScan(partition.Query{Range: bounds, RowLimit: limit + 1}, func(key, value []byte) bool {
		if len(page.Workflows) == limit || visitedCount == maxListedEntries || size >= maxListBytes {
			page.NextPageToken = token.encodePosition(key[len(prefix):])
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
