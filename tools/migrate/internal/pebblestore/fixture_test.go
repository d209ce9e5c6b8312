package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const (
	damagedDirectory = "store/pebble"
	damageItemCount  = 1500
	testTable        = 7
	blockSize        = 8 << 10
)

// damageFixture is a closed store with three overlapping tables, as release 0.2.0 writes it, and its rows.
type damageFixture struct {
	disk *vfs.MemFS
	rows map[string]string
}

func newDamageFixture(t *testing.T) *damageFixture {
	t.Helper()
	f, random := &damageFixture{disk: vfs.NewCrashableMem(), rows: map[string]string{}}, rand.New(rand.NewPCG(1, 1))
	options := &pebble.Options{
		FS: f.disk, DisableWAL: true, DisableAutomaticCompactions: true, FormatMajorVersion: pebbleFormat,
		Logger: quietLogger{pebble.DefaultLogger},
	}
	options.Levels[0] = pebble.LevelOptions{
		BlockSize: blockSize, FilterPolicy: bloom.FilterPolicy(10),
		Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	instance, err := pebble.Open(damagedDirectory, options)
	testutil.RequireNoError(t, err)
	for layer := range 3 {
		batch := instance.NewBatch()
		testutil.RequireNoError(t, errors.Join(f.addLayer(batch, layer, random), batch.Commit(pebble.NoSync), instance.Flush()))
	}
	testutil.RequireNoError(t, instance.Close())
	path := findManifest(t, f.disk)
	size := binary.BigEndian.AppendUint64(nil, uint64(len(readWholeFile(t, f.disk, path))))
	writeCheckedFile(t, f.disk, damagedDirectory+manifestSizeSuffix, append(size, f.disk.PathBase(path)...))
	return f
}

func (f *damageFixture) addLayer(batch *pebble.Batch, layer int, random *rand.Rand) (err error) {
	partitionID := id.MakePartition(testTable, 0)
	sessionPrefix := keys.AppendPartitionPrefix(nil, keys.MakeOwnArea(partitionID, layout.New(1)), keys.KindSession)
	for index := range damageItemCount {
		key := keys.AppendKeyPrefix(nil, testTable, fmt.Sprint("item", index), keys.KindItem)
		bucketKey := append(bytes.Clone(sessionPrefix), 0, 0, 0, 0, 0, byte(index))
		var bucket partition.Batch
		switch choice := random.IntN(5); {
		case layer == 0 || choice == 0:
			f.rows[string(key)] = fmt.Sprintf("%0100x", random.Uint64())
			err = errors.Join(err, batch.Set(key, []byte(f.rows[string(key)]), nil))
		case choice == 1:
			delete(f.rows, string(key))
			err = errors.Join(err, batch.Delete(key, nil))
		case choice == 2 && index%2 == 0:
			bucket.Delete([]byte{1, byte(index >> 8)})
			delete(f.rows, string(append(bucketKey, 1, byte(index>>8))))
		case choice == 2:
			bucket.DeleteRange([]byte{1}, []byte{2})
			maps.DeleteFunc(f.rows, func(key, _ string) bool { return strings.HasPrefix(key, string(bucketKey)+"\x01") })
		default:
			suffix, value := []byte{byte(layer), byte(index >> 8)}, fmt.Sprintf("%030d", index)
			bucket.Put(suffix, []byte(value))
			f.rows[string(bucketKey)+string(suffix)] = value
		}
		if len(bucket) > 0 {
			err = errors.Join(err, batch.Merge(bucketKey, bucket, nil))
		}
	}
	if layer == 1 {
		deleted := keys.MakePartitionRange(id.MakePartition(testTable, 5), layout.New(8))
		maps.DeleteFunc(f.rows, func(key, _ string) bool { return deleted.Contains([]byte(key)) })
		err = errors.Join(err, batch.DeleteRange(deleted.Start, deleted.End, nil))
	}
	progressKey, progress := keys.MakeProgressKey(partitionID), []byte{0x10, byte(layer + 2)}
	f.rows[string(progressKey)] = string(progress)
	return errors.Join(err, batch.Set(progressKey, progress, nil))
}

func findManifest(t *testing.T, disk vfs.FS) string {
	paths := listFiles(t, disk, damagedDirectory)
	return paths[slices.IndexFunc(paths, func(path string) bool { return strings.Contains(path, "/"+manifestPrefix) })]
}

func writeCheckedFile(t *testing.T, disk vfs.FS, path string, data []byte) {
	writeWholeFile(t, disk, path, binary.BigEndian.AppendUint64(data, xxh3.Hash(data)))
}

// readStore fails the test if the store tries to change a file.
func readStore(t *testing.T, disk vfs.FS) (store *Store, rows map[string]string, err error) {
	readOnlyDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			t.Errorf("operation %+v changes a file, expected only reads", operation)
		}
		return nil
	}))
	store, err = Open(damagedDirectory, Options{
		FileSystem: readOnlyDisk, ReadRetryTime: 10 * time.Millisecond, Logger: slog.New(slog.DiscardHandler),
		OnTableChecked: func(int, int) {},
	})
	if err != nil {
		return nil, nil, err
	}
	rows = map[string]string{}
	err = store.ScanRows(keys.MakeFullRange(), func(key, value []byte) error {
		rows[string(key)] = string(value)
		return nil
	})
	return store, rows, errors.Join(err, store.Close())
}

// requireContainedDamage requires that every key outside the reported damage has its expected row. It returns the number
// of items inside the damage.
func (f *damageFixture) requireContainedDamage(t *testing.T, disk vfs.FS, fault string) (lostCount int) {
	t.Helper()
	store, rows, err := readStore(t, disk)
	if err != nil {
		t.Fatalf("%s: %v", fault, err)
	}
	expected := maps.Clone(f.rows)
	isLost := func(key, _ string) bool { return store.LostRanges.Contains([]byte(key)) }
	maps.DeleteFunc(rows, isLost)
	maps.DeleteFunc(expected, isLost)
	if !maps.Equal(rows, expected) {
		t.Fatalf("%s: the %d rows outside the damage %v differ from the %d expected ones", fault, len(rows), store.LostRanges, len(expected))
	}
	return countItems(f.rows) - countItems(expected)
}
