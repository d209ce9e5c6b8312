package client

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	defaultListLimit = 1000
	// maxListedParts bounds the responses of partitions in one page, and maxSerialParts those that were not prefetched.
	maxListedParts, maxSerialParts = 8192, 256
	// maxPrefetchedParts and prefetchedWorkflowLimit bound the memory of a list.
	maxPrefetchedParts, prefetchedWorkflowLimit = 256, 128
)

// listPart is the response of one partition. Its fields are valid once done is closed.
type listPart struct {
	done     chan struct{}
	response *keelsonv1.ListResponse
	err      error
}

// ListWorkflows returns one page of a table's workflows. It visits partitions until the page has request.Limit
// workflows or some thousand partitions are done, so a page before the last one may be short or empty.
func (c *Client) ListWorkflows(ctx context.Context, request *keelsonv1.ListRequest) (*keelsonv1.ListResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request = proto.CloneOf(request) // A cancelled prefetch can outlive the call.
	limit := int(cmp.Or(request.Limit, defaultListLimit))
	page := &keelsonv1.ListResponse{NextPageToken: request.PageToken}
	prefetched := map[string]*listPart{}
	serialCount := 0
	for partCount := 0; partCount < maxListedParts && serialCount < maxSerialParts; partCount++ {
		var current destination
		if err := current.selectPageTokenPartition(page.NextPageToken); err != nil {
			return nil, err
		}
		// The prefetch covers the partitions that will probably fill the page, at the density so far.
		remaining := limit - len(page.Workflows)
		depth := min(maxPrefetchedParts, maxListedParts-1-partCount, 4*partCount, remaining*partCount/max(len(page.Workflows), 1))
		for _, pageToken := range c.predictPageTokens(request.Table, current.index, depth) {
			if prefetched[pageToken] != nil {
				continue
			}
			part := &listPart{done: make(chan struct{})}
			prefetched[pageToken] = part
			go func() {
				defer close(part.done)
				part.response, part.err = c.listPartition(ctx, request, pageToken, min(remaining, prefetchedWorkflowLimit))
			}()
		}
		part := prefetched[page.NextPageToken]
		if part != nil {
			delete(prefetched, page.NextPageToken)
			<-part.done
		}
		if part == nil || len(part.response.GetWorkflows()) > remaining {
			serialCount++
			part = &listPart{}
			part.response, part.err = c.listPartition(ctx, request, page.NextPageToken, remaining)
		}
		if part.err != nil {
			return nil, part.err
		}
		page.Workflows = append(page.Workflows, part.response.Workflows...)
		page.NextPageToken = part.response.NextPageToken
		if page.NextPageToken == "" || len(page.Workflows) >= limit {
			break
		}
	}
	return page, nil
}

// predictPageTokens returns the tokens that start up to maxCount leaves after the first one in the range of index.
func (c *Client) predictPageTokens(table string, index uint32, maxCount int) (pageTokens []string) {
	cache := c.cluster.findTable(c.locateWorkflow(table, "").table)
	if cache == nil {
		return nil
	}
	tree := cache.table.GetLayout()
	for leaf := cache.leaves.FindHash(tree.GetRange(index).First); len(pageTokens) < maxCount; {
		var exists bool
		if leaf, exists = cache.leaves.FindNext(leaf); !exists {
			break
		}
		pageTokens = append(pageTokens, fmt.Sprintf("%d.", tree.FindLargestAtStart(leaf)))
	}
	return pageTokens
}

func (c *Client) listPartition(ctx context.Context, request *keelsonv1.ListRequest, pageToken string, limit int) (*keelsonv1.ListResponse, error) {
	target := c.locateWorkflow(request.Table, "")
	if err := target.selectPageTokenPartition(pageToken); err != nil {
		return nil, err
	}
	return invokeMethod[keelsonv1.ListResponse](ctx, c, target, "List", &keelsonv1.ListRequest{
		Table: target.table, Type: request.Type, Status: request.Status, Stuck: request.Stuck, Limit: uint32(limit), PageToken: pageToken,
	})
}
