package client

import (
	"cmp"
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/cluster/quota"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// TableItem is an item with its partition key.
type TableItem struct {
	PartitionKey string
	Item
}

// ScanTablePage reads one page of a segment of a table. A page before the last one may be short or empty. Its token
// stays valid across failovers and restarts. An empty request.Table is the client's table.
func (c *Client) ScanTablePage(ctx context.Context, request *keelsonv1.ScanTableRequest) (*keelsonv1.ScanTableResponse, error) {
	position, err := keys.ParseTablePosition(request.Segment, request.SegmentCount, request.PageToken)
	if err != nil {
		return nil, &Error{Code: ErrInvalidArgument, Message: err.Error()}
	}
	request = proto.CloneOf(request)
	request.Table = cmp.Or(request.Table, c.table)
	o := c.cluster.newOperation(destination{table: request.Table, position: &position})
	defer o.releaseToPool()
	o.request.ScanTable = request
	if err := o.executeAttempts(ctx); err != nil {
		return nil, err
	}
	return cmp.Or(o.response.ScanTable, &keelsonv1.ScanTableResponse{}), nil
}

// ScanTable iterates over one of segmentCount disjoint segments of the table; (0, 1) is the whole table. The items of a
// partition key are adjacent and in sort key order. Each page is its own snapshot, so an item that exists throughout appears
// exactly once. It waits for the table's quota. An error is the last element.
func (c *Client) ScanTable(ctx context.Context, segment, segmentCount uint32) iter.Seq2[TableItem, error] {
	return func(yield func(TableItem, error) bool) {
		request := &keelsonv1.ScanTableRequest{Segment: segment, SegmentCount: segmentCount, Limit: limits.MaxScanItems}
		for {
			var page *keelsonv1.ScanTableResponse
			err := quota.RetryWhileExceeded(ctx, func(ctx context.Context) (err error) {
				page, err = c.ScanTablePage(ctx, request)
				return err
			})
			if err != nil {
				yield(TableItem{}, err)
				return
			}
			for _, group := range page.Groups {
				for _, item := range group.Items {
					if !yield(TableItem{group.PartitionKey, ConvertItem(item)}, nil) {
						return
					}
				}
			}
			if request.PageToken = page.NextPageToken; request.PageToken == "" {
				return
			}
		}
	}
}
