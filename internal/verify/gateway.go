package verify

import (
	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
)

// NewGatewayClient returns a Client that calls the HTTP gateway at baseURL.
func NewGatewayClient(httpClient connect.HTTPClient, baseURL string) Client {
	return struct {
		keelsonv1connect.StoreServiceClient
		keelsonv1connect.WorkflowServiceClient
	}{keelsonv1connect.NewStoreServiceClient(httpClient, baseURL), keelsonv1connect.NewWorkflowServiceClient(httpClient, baseURL)}
}
