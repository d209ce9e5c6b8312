// Package loadgen generates checked load and measures it. It implements `keelson bench`.
//
// A Workload draws operations and checks their answers, a Target is one client of the system under test, and Run
// schedules the operations in a closed or an open loop and returns a Result that can be merged with the results of
// other generators. The benchmarks in bench/ implement Target for other systems, so that every system runs the same
// workload code.
package loadgen

import (
	"context"
	"errors"
	"fmt"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Target is one client instance of the system under test. Its methods are goroutine-safe, retry until the context's
// deadline, and keep no reference to the request after they return. The versions of one item must only rise.
type Target interface {
	Get(ctx context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error)
	Scan(ctx context.Context, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error)
	Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error)
	Call(ctx context.Context, request *keelsonv1.CallRequest) (*keelsonv1.CallResponse, error)
	Send(ctx context.Context, request *keelsonv1.SendRequest) (*keelsonv1.SendResponse, error)
	Close() error
}

// UnsupportedTarget fails every operation with errors.ErrUnsupported. A Target that implements only some operations
// embeds it.
type UnsupportedTarget struct{}

// Get implements Target.
func (UnsupportedTarget) Get(context.Context, *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	return nil, errors.ErrUnsupported
}

// Scan implements Target.
func (UnsupportedTarget) Scan(context.Context, *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	return nil, errors.ErrUnsupported
}

// Write implements Target.
func (UnsupportedTarget) Write(context.Context, *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	return nil, errors.ErrUnsupported
}

// Call implements Target.
func (UnsupportedTarget) Call(context.Context, *keelsonv1.CallRequest) (*keelsonv1.CallResponse, error) {
	return nil, errors.ErrUnsupported
}

// Send implements Target.
func (UnsupportedTarget) Send(context.Context, *keelsonv1.SendRequest) (*keelsonv1.SendResponse, error) {
	return nil, errors.ErrUnsupported
}

// OpenTargets calls open for each index below count. After a failure it closes the targets that it has opened.
func OpenTargets(count int, open func(index int) (Target, error)) ([]Target, error) {
	targets := make([]Target, 0, count)
	for index := range count {
		target, err := open(index)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("open client %d of %d: %w", index+1, count, err), CloseTargets(targets))
		}
		targets = append(targets, target)
	}
	return targets, nil
}

// CloseTargets closes every target.
func CloseTargets(targets []Target) error {
	var errs []error
	for _, target := range targets {
		errs = append(errs, target.Close())
	}
	return errors.Join(errs...)
}
