package verify

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Client is the API under test. Its errors are a *client.Error or a *connect.Error.
type Client interface {
	Get(context.Context, *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error)
	Scan(context.Context, *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error)
	Write(context.Context, *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error)
	Call(context.Context, *keelsonv1.CallRequest) (*keelsonv1.CallResponse, error)
	Send(context.Context, *keelsonv1.SendRequest) (*keelsonv1.SendResponse, error)
}

// NewGatewayClient returns a Client that calls the HTTP gateway at baseURL.
func NewGatewayClient(httpClient connect.HTTPClient, baseURL string) Client {
	return gatewayClient{keelsonv1connect.NewStoreServiceClient(httpClient, baseURL), keelsonv1connect.NewWorkflowServiceClient(httpClient, baseURL)}
}

// gatewayClient gives each change a request ID where the gateway requires one.
type gatewayClient struct {
	keelsonv1connect.StoreServiceClient
	keelsonv1connect.WorkflowServiceClient
}

func (c gatewayClient) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	if slices.ContainsFunc(request.Mutations, func(mutation *keelsonv1.Mutation) bool { return mutation.GetIncrement() != nil }) {
		request.RequestId = cmp.Or(request.RequestId, rand.Text())
	}
	return c.StoreServiceClient.Write(ctx, request)
}

func (c gatewayClient) Call(ctx context.Context, request *keelsonv1.CallRequest) (*keelsonv1.CallResponse, error) {
	if request.Method != queryMethod {
		request.RequestId = cmp.Or(request.RequestId, rand.Text())
	}
	return c.WorkflowServiceClient.Call(ctx, request)
}

func (c gatewayClient) Send(ctx context.Context, request *keelsonv1.SendRequest) (*keelsonv1.SendResponse, error) {
	request.RequestId = cmp.Or(request.RequestId, rand.Text())
	return c.WorkflowServiceClient.Send(ctx, request)
}

// NewNativeClient returns a Client that uses the Go client.
func NewNativeClient(c *client.Client) Client { return nativeClient{c} }

type nativeClient struct{ client *client.Client }

func (c nativeClient) Get(ctx context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	response, err := c.client.Do(ctx, &wire.Request{Get: request})
	return response.GetGet(), err
}

func (c nativeClient) Scan(ctx context.Context, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	response, err := c.client.Do(ctx, &wire.Request{Scan: request})
	return response.GetScan(), err
}

func (c nativeClient) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	response, err := c.client.Do(ctx, &wire.Request{Write: request})
	return response.GetWrite(), err
}

func (c nativeClient) Call(ctx context.Context, request *keelsonv1.CallRequest) (*keelsonv1.CallResponse, error) {
	response, err := c.client.Do(ctx, &wire.Request{Call: request})
	return response.GetCall(), err
}

func (c nativeClient) Send(ctx context.Context, request *keelsonv1.SendRequest) (*keelsonv1.SendResponse, error) {
	_, err := c.client.Do(ctx, &wire.Request{Send: request})
	return &keelsonv1.SendResponse{}, err
}

// FetchTable returns the table with the given name, and the primaries that the routing of c names for it.
func FetchTable(ctx context.Context, c *client.Client, name string) (Table, []checker.Primary, error) {
	routing, err := c.SelectTable(name).GetLayout(ctx)
	if err != nil {
		return Table{}, nil, fmt.Errorf("fetch the routing of table %q: %w", name, err)
	}
	table := Table{Name: name, ID: id.Table(routing.TableID), Leaves: layout.NewLeaves(layout.New(routing.InitialPartitionCount))}
	var primaries []checker.Primary
	for _, route := range routing.Routes {
		if parent, exists := table.Leaves.GetLayout().GetParent(route.Index); exists {
			table.Leaves.MarkSplit(parent)
		}
		if route.Primary != "" {
			primaries = append(primaries, checker.Primary{
				Partition: id.MakePartition(table.ID, route.Index), Number: id.ConfigurationNumber(route.Number), Node: id.HashNodeName(route.Primary),
			})
		}
	}
	return table, primaries, nil
}
