package itemfile

import (
	"context"
	"errors"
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
	// After maxConflictCount conflicts with other writers of its items, a write has no condition, so that it cannot starve.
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

// writeItems applies pending. It requires the state of one of its items, or the absence of all.
func (w *guardedWriter) writeItems(ctx context.Context, pending *pendingWrite) error {
	write, minExpireTime := pending.Write, time.Now().Add(minGuardLifetime)
	guardKeys := pending.selectGuardKeys(minExpireTime)
	var readKeys []string
	if w.readsFirst.Load() {
		readKeys = guardKeys[:1]
	}
	for conflictCount := 0; ; conflictCount++ {
		guard, isFound, err := w.findGuard(ctx, pending, readKeys, minExpireTime)
		switch {
		case err != nil:
			return err
		case conflictCount == maxConflictCount:
			write.Conditions = nil
		case isFound:
			write.Conditions = []client.Condition{guard}
		default:
			write.Conditions = make([]client.Condition, len(guardKeys))
			for index, sortKey := range guardKeys {
				write.Conditions[index].SortKey = sortKey
			}
		}
		err = retryPuts(ctx, func(ctx context.Context) error {
			_, err := w.store.Write(ctx, write)
			return err
		})
		if !errors.Is(err, client.ErrConditionFailed) || write.Conditions == nil {
			return err
		}
		if readKeys = guardKeys; !isFound {
			continue
		}
		readKeys = pending.shuffleKeys(guard.SortKey)
		if version, err := w.readVersion(ctx, write.PartitionKey, guard.SortKey); err != nil {
			return err
		} else if version == 0 && guard.Version != 0 {
			conflictCount-- // Each version expires only once, so these conflicts end.
		}
	}
}

// findGuard returns a condition on the first item of sortKeys that exists, or whose line outlasts minExpireTime. A version
// suffices even if the item expires: unlike its absence, it never recurs.
func (w *guardedWriter) findGuard(
	ctx context.Context, pending *pendingWrite, sortKeys []string, minExpireTime time.Time,
) (guard client.Condition, isFound bool, err error) {
	for _, sortKey := range sortKeys {
		version, err := w.readVersion(ctx, pending.PartitionKey, sortKey)
		if err != nil || version != 0 || !expiresBefore(pending.expireTimes[sortKey], minExpireTime) {
			return client.Condition{SortKey: sortKey, Version: version}, true, err
		}
	}
	return client.Condition{}, false, nil
}

// readVersion returns 0 for an absent item.
func (w *guardedWriter) readVersion(ctx context.Context, partitionKey, sortKey string) (uint64, error) {
	var item client.Item
	err := quota.RetryWhileExceeded(ctx, func(ctx context.Context) (err error) {
		item, err = w.store.Get(ctx, partitionKey, sortKey)
		return err
	})
	w.readsFirst.Store(item.Version != 0)
	return item.Version, err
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
