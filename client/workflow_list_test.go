package client_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/fakecluster"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestPrefetchedListHasEachWorkflowOnceAndInOrder(t *testing.T) {
	workflowCounts := [fakecluster.PartitionCount]int{0, 3, 200, 0, 5, 130}
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		body, page := &keelsonv1.ListRequest{}, &keelsonv1.ListResponse{}
		_ = body.UnmarshalVT(request.Workflow.Body)
		index := id.Partition(request.Partition).GetIndex()
		_, suffix, _ := strings.Cut(body.PageToken, ".")
		position, _ := strconv.Atoi(suffix)
		for ; position < workflowCounts[index] && len(page.Workflows) < int(body.Limit); position++ {
			page.Workflows = append(page.Workflows, &keelsonv1.WorkflowSummary{Id: fmt.Sprint(index, position)})
		}
		if position < workflowCounts[index] {
			page.NextPageToken = fmt.Sprintf("%d.%d", index, position)
		} else if index+1 < fakecluster.PartitionCount {
			page.NextPageToken = fmt.Sprintf("%d.", index+1)
		}
		encoded, _ := page.MarshalVT()
		return &wire.Response{Body: encoded}
	})
	var expected []string
	for index, count := range workflowCounts {
		for position := range count {
			expected = append(expected, fmt.Sprint(index, position))
		}
	}
	for _, limit := range []uint32{4, 7, 150, 1000} {
		var listed []string
		request := &keelsonv1.ListRequest{Limit: limit}
		for hasMore := true; hasMore; hasMore = request.PageToken != "" {
			page, err := c.ListWorkflows(t.Context(), request)
			testutil.RequireNoError(t, err)
			testutil.RequireValue(t, "whether the page is within its limit", len(page.Workflows) <= int(limit), true)
			for _, workflow := range page.Workflows {
				listed = append(listed, workflow.Id)
			}
			request.PageToken = page.NextPageToken
		}
		if !slices.Equal(listed, expected) {
			t.Fatalf("the list with limit %d is %q, expected %q", limit, listed, expected)
		}
	}
}
