package loadgen

import (
	"context"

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
