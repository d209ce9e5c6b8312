package itemfile

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/cluster/quota"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The network can deliver a write of a failed import after a repeated import has written a later line with the same keys.
// Each write therefore requires the version that one of its items had before it. The repeated import changes that version first.

const (
	// maxWriteDelay is the time after which a primary refuses a write: the retention of sessions, the interval of their removal,
	// and the permitted error of their issue time.
	maxWriteDelay = 3*time.Minute + 30*time.Second
	// minGuardLifetime also allows for the write's retries, and for the importer's clock.
	minGuardLifetime = 2 * maxWriteDelay
	// After maxConflictCount conflicts with other writers of its item, a write has no condition, so that it cannot starve.
	maxConflictCount = 8
)

// itemStore is the part of *client.Client that an import uses.
type itemStore interface {
	Get(ctx context.Context, partitionKey, sortKey string) (client.Item, error)
	Write(ctx context.Context, write client.Write) (client.WriteResult, error)
}

// guardedWriter is safe for concurrent use.
type guardedWriter struct {
	store itemStore
	// readsFirst is true if the latest reads have found an item. Otherwise a write first assumes that its items are absent.
	readsFirst atomic.Bool
}

// writeItems applies write, which puts the items with guardKeys.
func (w *guardedWriter) writeItems(ctx context.Context, write client.Write, guardKeys []string) error {
	for conflictCount := 0; ; conflictCount++ {
		write.Conditions = make([]client.Condition, len(guardKeys))
		for index, sortKey := range guardKeys {
			write.Conditions[index].SortKey = sortKey
		}
		if conflictCount == maxConflictCount {
			write.Conditions = nil
		} else if conflictCount > 0 || w.readsFirst.Load() {
			if err := w.readVersions(ctx, write); err != nil {
				return err
			}
		}
		err := retryPuts(ctx, func(ctx context.Context) error {
			_, err := w.store.Write(ctx, write)
			return err
		})
		if !errors.Is(err, client.ErrConditionFailed) || write.Conditions == nil {
			return err
		}
	}
}

// readVersions sets the version of each condition of write.
func (w *guardedWriter) readVersions(ctx context.Context, write client.Write) error {
	for index := range write.Conditions {
		condition := &write.Conditions[index]
		err := quota.RetryWhileExceeded(ctx, func(ctx context.Context) error {
			item, err := w.store.Get(ctx, write.PartitionKey, condition.SortKey)
			condition.Version = item.Version
			return err
		})
		if err != nil {
			return err
		}
	}
	w.readsFirst.Store(slices.ContainsFunc(write.Conditions, func(condition client.Condition) bool { return condition.Version != 0 }))
	return nil
}

// retryPuts repeats write while it waits for the quota. That can outlast the session of a write with an unknown outcome.
// None of its attempts can then be applied later, and puts may be applied twice, so it is repeated as a new operation.
func retryPuts(ctx context.Context, write func(context.Context) error) error {
	for {
		err := quota.RetryWhileExceeded(ctx, write)
		if !errors.Is(err, wire.ReasonError(wire.Reason_REASON_SESSION_EXPIRED)) {
			return err
		}
	}
}
