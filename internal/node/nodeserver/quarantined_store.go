package nodeserver

import (
	"fmt"
	"runtime"
	"sync"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/node/quarantinedstore"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// quarantinedMemoryBytes suffices for one sequential scan.
const quarantinedMemoryBytes = 16 << 20

func (d *nodeDirectory) ScanQuarantinedLog(storeID id.Store, visit func(record []byte), visitGap func()) (id.Position, error) {
	return wal.Scan(d.GetWALPathOf(storeID), nil, visit, visitGap)
}

func (d *nodeDirectory) OpenQuarantinedData(storeID id.Store) (quarantinedstore.Data, error) {
	if err := d.CheckStoreFormat(storeID); err != nil {
		return nil, err
	}
	data := &quarantinedData{failed: make(chan struct{})}
	err := data.runCall(func() (err error) {
		data.database, _, err = openStore(d.GetPathOfStore(storeID), store.Options{Options: engine.Options{
			MemoryBytes: quarantinedMemoryBytes, IsReadOnly: true, OnFailure: data.handleFailure, Logger: d.node.logger,
		}}, runengine.Options{})
		if err == nil {
			data.shard = data.database.NewShard()
		}
		return err
	})
	return data, err
}

// quarantinedData is a store.DB as a quarantinedstore.Data. Its failure must not stop the node.
type quarantinedData struct {
	database *store.DB
	shard    *store.Shard

	failOnce sync.Once
	// failure is set before failed is closed.
	failure error
	failed  chan struct{}
}

// handleFailure ends the calling goroutine, because store.Options.OnFailure must not return.
func (d *quarantinedData) handleFailure(err error) {
	d.failOnce.Do(func() {
		d.failure = err
		close(d.failed)
	})
	runtime.Goexit()
}

// runCall returns the result of call, or the store's failure.
func (d *quarantinedData) runCall(call func() error) error {
	result := make(chan error, 1)
	select {
	case <-d.failed:
		return d.failure
	default:
		go func() { result <- call() }()
	}
	select {
	case err := <-result:
		return err
	case <-d.failed:
		return d.failure
	}
}

// checkDamage follows a read of keyRange, which may have returned arbitrary rows.
func (d *quarantinedData) checkDamage(keyRange keys.Range) error {
	damage, _ := d.shard.GetDamage(0)
	if overlap, found := damage.FindOverlap(keyRange); found {
		return fmt.Errorf("the key range %v is damaged", overlap)
	}
	return nil
}

func (d *quarantinedData) LoadProgress(partition id.Partition) (*wire.Progress, error) {
	var progress *wire.Progress
	err := d.runCall(func() error {
		progress = d.shard.LoadProgress(partition)
		return d.checkDamage(keys.MakeKeyRange(keys.MakeProgressKey(partition)))
	})
	if err != nil {
		return nil, err
	}
	return progress, nil
}

func (d *quarantinedData) ScanRows(partition id.Partition, keyRange keys.Range, visit func(key, value []byte) bool) error {
	return d.runCall(func() error {
		d.shard.ScanOffline(partition, keyRange, visit)
		return d.checkDamage(keyRange)
	})
}

// Close also follows a failure, so that the next attempt can lock the store.
func (d *quarantinedData) Close() error { return d.database.Close() }
