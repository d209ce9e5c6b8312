// Package quota lets bulk transfers proceed at the rate of a table's quota, however long one request has to wait for it.
package quota

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// minRetryDelay is half of the time for which a node queues requests, so that the quota stays in use.
const minRetryDelay = 500 * time.Millisecond

type contextKey struct{}

// RetryWhileExceeded repeats operation while it is shed for the quota. It must fail otherwise once ctx has ended.
func RetryWhileExceeded(ctx context.Context, operation func(context.Context) error) error {
	ctx = context.WithValue(ctx, contextKey{}, true)
	for {
		if err := operation(ctx); !errors.Is(err, wire.ReasonError(wire.Reason_REASON_QUOTA)) {
			return err
		}
		WaitForRetry(ctx)
	}
}

// WaitForRetry waits until a request that was shed for the quota is due again, or ctx has ended.
func WaitForRetry(ctx context.Context) { wait.Sleep(ctx, minRetryDelay+rand.N(minRetryDelay)) }

// IsRetriedByCaller reports whether an operation with ctx runs in RetryWhileExceeded. If it is shed for the quota, it must
// then fail at once: an own retry just before its deadline could end with an unknown outcome. One whose outcome is unknown
// already must continue, with a new timeout.
func IsRetriedByCaller(ctx context.Context) bool { return ctx.Value(contextKey{}) != nil }
