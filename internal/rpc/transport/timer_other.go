//go:build !linux

package transport

import (
	"context"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
)

// RunTimer calls tick at once, and again after each delay that it returns, until ctx ends.
func RunTimer(ctx context.Context, tick func() (delay time.Duration)) error {
	for wait.Sleep(ctx, tick()) {
	}
	return nil
}
