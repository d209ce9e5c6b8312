package loadgen

import (
	"context"
	"errors"
)

// ProbeWorkload is a Workload whose operation is a call of the function. It uses no Target, and counts as a read.
type ProbeWorkload func(context.Context) error

// GetParameters implements Workload.
func (ProbeWorkload) GetParameters() Parameters { return Parameters{Name: "probe"} }

func (ProbeWorkload) preloadKey(context.Context, *worker, uint64) error { return errors.ErrUnsupported }

func (p ProbeWorkload) executeOperation(ctx context.Context, _ *worker) (Class, error) {
	return ClassRead, p(ctx)
}
