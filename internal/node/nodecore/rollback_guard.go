package nodecore

import (
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Release 0.1.0 deletes quarantined replicas and stores as obsolete. At cluster version 1 it could still open the
// directory, so the node makes it refuse a directory that holds either. journal/quarantine.md has the alternatives.

const rollbackGuardWarning = "The node holds quarantined data, which release 0.1.0 would delete, so that release refuses its directory. " +
	"Run `keelson quarantine delete` before a rollback."

// rollbackGuard tracks what the directory's guard protects.
type rollbackGuard struct {
	// mutex guards partitions, and is never held during I/O.
	mutex sync.Mutex
	// partitions holds those whose latest state record has a quarantine.
	partitions map[id.Partition]bool
	// isOutdated is set by a change of partitions. isEnabled is the state of the directory.
	isOutdated, isEnabled atomic.Bool
	// updateMutex serializes updateRollbackGuard.
	updateMutex sync.Mutex
}

// observeRecord takes each record that is replayed or about to be appended.
func (g *rollbackGuard) observeRecord(record *wire.LogRecord) {
	if record.State == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	partitionID := id.Partition(record.Partition)
	if isQuarantined := record.State.Quarantine != nil; isQuarantined == g.partitions[partitionID] {
		return
	} else if isQuarantined {
		g.partitions[partitionID] = true
	} else {
		delete(g.partitions, partitionID)
	}
	g.isOutdated.Store(true)
}

// updateRollbackGuard blocks. The node continues after a failure, since a full disk must not stop it, and the next
// sync repeats the update.
func (n *Node) updateRollbackGuard() {
	g := &n.rollbackGuard
	g.updateMutex.Lock()
	defer g.updateMutex.Unlock()
	g.isOutdated.Store(false)
	if n.GetClusterVersion() > id.ClusterVersion1 {
		return
	}
	g.mutex.Lock()
	isNeeded := len(g.partitions) > 0
	g.mutex.Unlock()
	stores, err := n.directory.ListQuarantinedStores()
	if err == nil {
		isNeeded = isNeeded || len(stores) > 0
		err = n.directory.SetRollbackGuard(isNeeded)
	}
	if err != nil {
		g.isOutdated.Store(true)
		n.logger.Error("updating the guard against a rollback to release 0.1.0 failed", "error", err)
		return
	}
	g.isEnabled.Store(isNeeded)
}
