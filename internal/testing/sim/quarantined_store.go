package sim

import (
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/node/quarantinedstore"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// storeFiles is the content of a quarantined store. Nothing modifies it, so copies of a directory share it.
type storeFiles struct {
	id           id.Store
	files        *memdisk.Disk
	data         *memoryStore
	incarnations []uint64
}

// keepStoreFiles moves the current store to the quarantined ones. The process is about to exit.
func (n *node) keepStoreFiles() {
	n.data.loseUnflushedCalls(n.world.random)
	n.device.files.FailOperation(0)
	n.quarantinedFiles = append(slices.Clip(n.quarantinedFiles), storeFiles{n.storeID, n.device.files, n.data, n.incarnations})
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
		return kept.data.EstimateSize(0, keys.MakeFullRange())
	}
	return 0
}

func (d nodeDirectory) ScanQuarantinedLog(store id.Store, visit func(record []byte), visitGap func()) (id.Position, error) {
	kept, err := d.findStoreFiles(store)
	if err != nil {
		return 0, err
	}
	return wal.Scan(walDirectory, kept.files, visit, visitGap)
}

func (d nodeDirectory) OpenQuarantinedData(store id.Store) (quarantinedstore.Data, error) {
	return d.findStoreFiles(store)
}

func (s storeFiles) LoadProgress(partition id.Partition) (*wire.Progress, error) {
	return s.data.LoadProgress(partition), s.checkDamage(keys.MakeKeyRange(keys.MakeProgressKey(partition)))
}

func (s storeFiles) ScanRows(_ id.Partition, keyRange keys.Range, visit func(key, value []byte) bool) error {
	s.data.Scan(keyRange.Start, keyRange.End, false, visit)
	return s.checkDamage(keyRange)
}

// checkDamage fails for a lost range that the store's replicas had not saved, as the server does.
func (s storeFiles) checkDamage(keyRange keys.Range) error {
	if overlap, found := s.data.damage.lost.FindOverlap(keyRange); found {
		return fmt.Errorf("the key range %v is damaged", overlap)
	}
	return nil
}

func (s storeFiles) Close() error { return nil }
