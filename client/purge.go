package client

import (
	"context"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Purge erases all that is stored under a partition key: its items, the workflows with that ID, their timers, messages,
// undelivered effects and dead letters, and the replies to its request IDs. A repeated request ID still does not execute
// again; if its reply is erased, the error is ErrAlreadyExists. An empty request.Table is the client's table.
func (c *Client) Purge(ctx context.Context, request *keelsonv1.PurgeRequest) (*keelsonv1.PurgeResponse, error) {
	return invokeMethod[keelsonv1.PurgeResponse](ctx, c, c.locateWorkflow(request.Table, request.PartitionKey), "Purge", request)
}
