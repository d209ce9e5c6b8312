package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The store family compares what a crash leaves in the engine's files with the model. oracle_read.go compares the reads.
var _ = registerFamily(family{name: "store", setUp: setUpStoreChecks, faults: []fault{
	{"I/O error of the engine", 1, failEngineOperation},
	{"transient read errors", 1, failEngineReads},
}})

// storedRanges holds the key range of each partition, in any table.
type storedRanges map[id.Partition]keys.Range

func setUpStoreChecks(w *world) {
	ranges := storedRanges{}
	*getState[storedRanges](w) = ranges
	w.hooks.onRecord.subscribe(func(event recordEvent) {
		if table := event.record.State.GetBase().GetConfiguration().GetTable(); table != nil {
			partitionID := id.Partition(event.record.Partition)
			ranges[partitionID] = keys.MakePartitionRange(partitionID, table.GetLayout())
		}
	})
	w.hooks.onHeal.subscribe(func(*world) {
		for _, n := range w.nodes {
			n.data.clearTransientFaults()
		}
	})
}

func (w *world) getStoredRange(partitionID id.Partition) keys.Range {
	return (*getState[storedRanges](w))[partitionID]
}

func failEngineOperation(i *injector) bool {
	chooseValue(i.world.random, i.world.nodes...).data.files.FailOperation(1 + i.world.random.IntN(12))
	return true
}

// failEngineReads must cost no key. The engine does not repeat a failed read in a file that it knows to be damaged.
func failEngineReads(i *injector) bool {
	data := chooseValue(i.world.random, i.world.nodes...).data
	if data.hasFileDamage || len(data.lost) > 0 {
		return false
	}
	data.files.FailReads(1 + i.world.random.IntN(8))
	return true
}

func (n *node) checkLossHasCause(data *appliedData, lost keys.RangeSet) {
	if unexplained := removeRanges(lost, data.lost); len(unexplained) > 0 {
		n.world.reportViolation("loss without a cause: the store of %s has lost %v, but faults have damaged only %v",
			n.name, unexplained, data.lost)
	}
}

// recoverModel undoes the calls that the files lack. Each partition must have the state after one of its calls since the
// last flush, apart from the ranges that the files list as lost or that fail a checksum.
func (n *node) recoverModel(data *appliedData) {
	content := inspectFiles(data.files)
	n.checkLossHasCause(data, content.lost)
	for _, partitionID := range slices.Sorted(maps.Keys(data.partitions)) {
		keyRange := n.world.getStoredRange(partitionID)
		if content.recorded.Contains(keys.MakeProgressKey(partitionID)) {
			data.adoptPartition(partitionID, keyRange, content)
			continue
		}
		var mismatch error
		for {
			if err := data.comparePartition(partitionID, keyRange, content); err == nil {
				break
			} else if mismatch == nil || !errors.Is(err, errOtherProgress) {
				mismatch = err
			}
			if !data.undoLastCall(partitionID) {
				n.world.reportViolation("store not durable: partition %v in the files of %s has no state since its last flush: %v",
					partitionID, n.name, mismatch)
			}
		}
		stored := data.partitions[partitionID]
		stored.garbled = findKnownDamage(stored, keyRange, content)
		data.partitions[partitionID] = stored
	}
	data.recoveredSequence, data.isLossOutdated = data.lastSequence, true
}

var errOtherProgress = errors.New("no call has saved its progress record")

func (m *storeModel) comparePartition(partitionID id.Partition, keyRange keys.Range, content fileContent) error {
	stored, encoded := m.partitions[partitionID], content.progress[partitionID]
	if (stored.progress == nil) != (encoded == nil) || !bytes.Equal(mustMarshal(stored.progress), encoded) {
		return errOtherProgress
	}
	arbitrary := addRanges(content.lost, findKnownDamage(stored, keyRange, content))
	isArbitrary := func(row memstore.Row) bool { return arbitrary.Contains(row.Key) || stored.mayShowExpired(row) }
	return compareRows(
		slices.DeleteFunc(listPuts(content.rows[partitionID]), isArbitrary), slices.DeleteFunc(m.getRows(partitionID).List(keyRange), isArbitrary))
}

// findKnownDamage returns the garbled ranges of which the next process learns at its start.
func findKnownDamage(stored storedPartition, keyRange keys.Range, content fileContent) keys.RangeSet {
	if stored.progress == nil {
		return nil
	}
	listed := wire.DecodeKeyRanges(stored.progress.DamagedRanges)
	if cursor := getCopyCursor(stored.progress); len(cursor) > 0 {
		listed = listed.Add(keys.Range{Start: cursor, End: keyRange.End})
	}
	return addRanges(stored.garbled.Intersect(listed), content.recorded.Intersect(keys.RangeSet{keyRange}))
}

// getCopyCursor returns the first key that a copy has yet to replace, or nothing.
func getCopyCursor(saved *wire.Progress) []byte {
	if len(saved.GetDamagedRanges()) > 0 {
		return saved.ActualCopyCursor
	}
	return saved.GetCopyCursor()
}

// adoptPartition takes the state of a partition whose progress is lost from the files.
func (m *storeModel) adoptPartition(partitionID id.Partition, keyRange keys.Range, content fileContent) {
	previous := m.partitions[partitionID]
	var progress *wire.Progress
	if encoded := content.progress[partitionID]; encoded != nil {
		progress = decodeProgress(encoded)
	}
	m.writeBatches(partitionID, progress, makeRangeDeletion(keyRange), content.rows[partitionID])
	m.unflushed = slices.DeleteFunc(m.unflushed, func(call modelCall) bool { return call.partition == partitionID })
	if progress != nil || previous.progress != nil || len(previous.garbled) > 0 {
		m.markGarbled(partitionID, addRanges(previous.garbled, content.recorded.Intersect(keys.RangeSet{keyRange}))...)
	}
}

func listPuts(batch partition.Batch) (rows []memstore.Row) {
	for put := range batch.IterateMutations() {
		rows = append(rows, memstore.Row{Key: put.Key, Value: put.Value})
	}
	return rows
}

// compareRows describes the first difference.
func compareRows(rows, expected []memstore.Row) error {
	for index := range max(len(rows), len(expected)) {
		switch {
		case index == len(rows):
			return fmt.Errorf("the key %x is missing", expected[index].Key)
		case index == len(expected):
			return fmt.Errorf("the key %x is present, expected no further row", rows[index].Key)
		case !bytes.Equal(rows[index].Key, expected[index].Key) || !bytes.Equal(rows[index].Value, expected[index].Value):
			return fmt.Errorf("the key %x has %.80q, expected the key %x with %.80q",
				rows[index].Key, rows[index].Value, expected[index].Key, expected[index].Value)
		}
	}
	return nil
}
