package sim

import (
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/node/quarantinedstore"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// storeFiles is the content of a quarantined store. Nothing modifies it, so copies of a directory share it.
type storeFiles struct {
	id           id.Store
	files        *memdisk.Disk
	data         *memdisk.Disk
	incarnations []uint64
}

// keepStoreFiles moves the current store to the quarantined ones. The process is about to exit.
func (n *node) keepStoreFiles() {
	n.data.clearTransientFaults()
	n.recoverModel(n.data)
	n.device.files.FailOperation(0)
	n.quarantinedFiles = append(slices.Clip(n.quarantinedFiles), storeFiles{n.storeID, n.device.files, n.data.files, n.incarnations})
}

func (d nodeDirectory) findStoreFiles(store id.Store) (storeFiles, error) {
	index := slices.IndexFunc(d.quarantinedFiles, func(kept storeFiles) bool { return kept.id == store })
	if index < 0 || !slices.Contains(d.quarantinedStoreIDs, store) {
		return storeFiles{}, fmt.Errorf("%s has no quarantined store %d", d.name, store)
	}
	return d.quarantinedFiles[index], nil
}

func (d nodeDirectory) LoadIncarnations(store id.Store) ([]uint64, string, error) {
	if store == d.storeID {
		return slices.Clone(d.incarnations), d.activeAddress, nil
	}
	kept, err := d.findStoreFiles(store)
	return kept.incarnations, "", err
}

func (d nodeDirectory) SaveIncarnations(incarnations []uint64, address string) error {
	d.activeAddress = address
	d.incarnations = slices.Clone(incarnations)
	return nil
}

func (d nodeDirectory) MeasureStore(store id.Store) (sizeBytes uint64) {
	if kept, err := d.findStoreFiles(store); err == nil {
		for _, path := range kept.data.ListPaths() {
			sizeBytes += uint64(len(kept.data.GetContent(path)))
		}
	}
	return sizeBytes
}

func (d nodeDirectory) ScanQuarantinedLog(store id.Store, visit func(record []byte), visitGap func()) (id.Position, error) {
	kept, err := d.findStoreFiles(store)
	if err != nil {
		return 0, err
	}
	return wal.Scan(walDirectory, kept.files, visit, visitGap)
}

func (d nodeDirectory) OpenQuarantinedData(store id.Store) (quarantinedstore.Data, error) {
	kept, err := d.findStoreFiles(store)
	if err != nil {
		return nil, err
	}
	opened := openOfflineStore(kept.data, true)
	return quarantinedData{opened.DB, opened.NewShard()}, nil
}

// quarantinedData is a store as a quarantinedstore.Data.
type quarantinedData struct {
	*store.DB
	shard *store.Shard
}

func (d quarantinedData) LoadProgress(partition id.Partition) (*wire.Progress, error) {
	return d.shard.LoadProgress(partition), d.checkDamage(keys.MakeKeyRange(keys.MakeProgressKey(partition)))
}

func (d quarantinedData) ScanRows(partition id.Partition, keyRange keys.Range, visit func(key, value []byte) bool) error {
	d.shard.ScanOffline(partition, keyRange, visit)
	return d.checkDamage(keyRange)
}

// checkDamage fails for a lost range that the store's replicas had not saved, as the server does.
func (d quarantinedData) checkDamage(keyRange keys.Range) error {
	lost, _ := d.shard.GetDamage(0)
	if overlap, found := lost.FindOverlap(keyRange); found {
		return fmt.Errorf("the key range %v is damaged", overlap)
	}
	return nil
}
