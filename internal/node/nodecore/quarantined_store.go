package nodecore

import (
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/node/quarantinedstore"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// StoreDirectory is the part of a Directory that concerns the history of its stores.
type StoreDirectory interface {
	// LoadIncarnations and SaveIncarnations keep the latest processes that were activated on a store, and the
	// address of the last one.
	LoadIncarnations(store id.Store) (incarnations []uint64, address string, err error)
	SaveIncarnations(incarnations []uint64, address string) error
	// The following methods read a quarantined store. They run on QueueCleanup, so they never overlap with its deletion.

	MeasureStore(store id.Store) (sizeBytes uint64)
	ScanQuarantinedLog(store id.Store, visit func(record []byte), visitGap func()) (end id.Position, err error)
	OpenQuarantinedData(store id.Store) (quarantinedstore.Data, error)
}

func (h agentHost) SaveIncarnations(incarnations []uint64) {
	h.scheduleControlTask(func() error { return h.directory.SaveIncarnations(incarnations, h.config.Identity.Address) })
}

func (n *Node) makeLogScanner(store id.Store) quarantinedstore.LogScanner {
	return func(visit func([]byte), visitGap func()) (id.Position, error) {
		return n.directory.ScanQuarantinedLog(store, visit, visitGap)
	}
}

// scheduleStoreScan gives the agent the contents of a quarantined store. The scan reads its whole WAL, so the start of
// the node does not wait for it.
func (n *Node) scheduleStoreScan(store id.Store) {
	n.driver.ScheduleTask(QueueCleanup, 0, func() error {
		summary, scanErr := quarantinedstore.Summarize(store, n.makeLogScanner(store))
		if err := n.inspectStoreData(summary); err != nil {
			n.logger.Warn("the data of a quarantined store is unreadable", "store", fmt.Sprintf("%016x", uint64(store)), "error", err)
		}
		incarnations, _, loadErr := n.directory.LoadIncarnations(store)
		summary.ActivatedIncarnations = incarnations
		if err := errors.Join(scanErr, loadErr); err != nil {
			summary.Incomplete = true
			n.logger.Warn("a quarantined store is not fully readable", "store", fmt.Sprintf("%016x", uint64(store)), "error", err)
		}
		summary.SizeBytes = n.directory.MeasureStore(store)
		n.RunOnAgent(func(a *agent.Agent, _ time.Duration) { a.AddQuarantinedStore(summary) })
		return nil
	})
}

// inspectStoreData completes summary with what only the applied data shows.
func (n *Node) inspectStoreData(summary *wire.QuarantinedStore) error {
	if len(summary.Replicas) == 0 {
		return nil
	}
	store := id.Store(summary.StoreId)
	data, err := n.directory.OpenQuarantinedData(store)
	summary.NeedsMigration = errors.Is(err, datadir.ErrNeedsMigration)
	for _, replica := range summary.Replicas {
		replica.Unreadable = err != nil
	}
	if err != nil {
		return err
	}
	if summary.Incomplete {
		err = quarantinedstore.SetRecoverableIndexes(summary, data, n.makeLogScanner(store))
	}
	return errors.Join(err, data.Close())
}
