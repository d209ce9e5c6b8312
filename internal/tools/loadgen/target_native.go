package loadgen

import (
	"context"
	"fmt"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// nativeTarget uses the Go client.
type nativeTarget struct {
	client *client.Client
}

// NewNativeTarget returns a Target that takes ownership of c.
func NewNativeTarget(c *client.Client) Target {
	return nativeTarget{c}
}

func (t nativeTarget) Get(ctx context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	response, err := t.client.Do(ctx, &wire.Request{Get: request})
	return response.GetGet(), err
}

func (t nativeTarget) Scan(ctx context.Context, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	response, err := t.client.Do(ctx, &wire.Request{Scan: request})
	return response.GetScan(), err
}

func (t nativeTarget) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	response, err := t.client.Do(ctx, &wire.Request{Write: request})
	return response.GetWrite(), err
}

func (t nativeTarget) Call(ctx context.Context, request *keelsonv1.CallRequest) (*keelsonv1.CallResponse, error) {
	response, err := t.client.Do(ctx, &wire.Request{Call: request})
	return response.GetCall(), err
}

func (t nativeTarget) Send(ctx context.Context, request *keelsonv1.SendRequest) (*keelsonv1.SendResponse, error) {
	_, err := t.client.Do(ctx, &wire.Request{Send: request})
	return nil, err
}

func (t nativeTarget) Close() error {
	return t.client.Close()
}

// connectPrimaries reads one absent item from each node that holds a primary of table, which opens the connections.
func (t nativeTarget) connectPrimaries(ctx context.Context, table string) error {
	const keysPerPartition = 8
	c := t.client.SelectTable(table)
	layout, err := c.GetLayout(ctx)
	if err != nil {
		return err
	}
	isConnected := map[string]bool{"": true}
	for index := range keysPerPartition * len(layout.Routes) {
		key := "bench-connect-" + strconv.Itoa(index)
		if primary := layout.FindRoute(key).Primary; !isConnected[primary] {
			isConnected[primary] = true
			if _, err := c.Get(ctx, key, ""); err != nil {
				return err
			}
		}
	}
	return nil
}

// ConnectTargets opens the connections of native targets, a few at a time. Otherwise an open loop would start with a
// backlog while all clients dial at once.
func ConnectTargets(ctx context.Context, targets []Target, table string) error {
	const concurrency = 16
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, target := range targets {
		if native, isNative := target.(nativeTarget); isNative {
			group.Go(func() error { return native.connectPrimaries(ctx, table) })
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("connect to the primaries of table %q: %w", table, err)
	}
	return nil
}
