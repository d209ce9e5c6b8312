package nodeserver

import (
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// A store whose WAL is unreadable at a start is quarantined, so that a bad sector needs no operator. If the error ends, and no
// replica has been placed on the new store, the node returns to the former one. The manager judges that like any directory that returns.

// The time between two scans of that WAL doubles within these limits.
const minRescanDelay, maxRescanDelay = time.Second, 10 * time.Second

// restorableStoreError is an agent.ErrRestartRequired that asks for a restart on store.
type restorableStoreError struct{ store id.Store }

func (e restorableStoreError) Error() string {
	return fmt.Sprintf("the WAL of the quarantined store %016x is readable again", uint64(e.store))
}

func (restorableStoreError) Unwrap() error { return agent.ErrRestartRequired }

// recordStopCause precedes nodecore.Node.HandleStop.
func (n *node) recordStopCause(cause error) error {
	if restorable, isRestorable := errors.AsType[restorableStoreError](cause); isRestorable {
		return n.directory.RestoreStore(restorable.store)
	}
	if errors.Is(cause, wal.ErrCorrupt) && errors.Is(cause, medium.ErrUnreadable) {
		if err := n.directory.MarkStoreAsUnreadable(); err != nil {
			n.logger.Warn("the store will stay quarantined even if its WAL reads again", "error", err)
		}
	}
	return nil
}

// scheduleRescan uses the queue that also deletes quarantined stores.
func (n *node) scheduleRescan(delay time.Duration) {
	driver := coreDriver{n}
	driver.ScheduleTask(nodecore.QueueCleanup, delay, func() error {
		store := n.directory.FindUnreadableStore()
		if store == 0 || n.hasReplicas() {
			return nil
		}
		if n.core.IsActive() && isLogComplete(n.directory.GetWALPathOf(store)) && !n.hasReplicas() {
			n.failProcess(restorableStoreError{store})
		}
		n.scheduleRescan(min(2*delay, maxRescanDelay))
		return nil
	})
}

func (n *node) hasReplicas() (hasReplicas bool) {
	coreDriver{n}.RunOnShards(nodecore.AllShards, func(s *nodecore.Shard) { hasReplicas = hasReplicas || len(s.ListReplicas()) > 0 })
	return hasReplicas
}

func isLogComplete(directory string) bool {
	hasGap := false
	end, err := wal.Scan(directory, nil, func([]byte) {}, func() { hasGap = true })
	return err == nil && !hasGap && end != 0
}
