package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The backup family makes the calls of internal/backup/backupserver on the primaries of the default table, superseded ones
// included. Each backup must equal its partition at the cut. oracle_cut.go checks the cuts, and oracle_hold.go the holds.
var _ = registerFamily(family{name: "backup", setUp: setUpBackups, faults: []fault{{"extents logged", 2, injectExtents}}})

const backupStepTimeout = 500 * time.Millisecond

// backupState holds the epoch of the latest cut.
type backupState struct{ epoch uint64 }

func setUpBackups(w *world) {
	setUpCutOracle(w)
	setUpHoldOracle(w)
	isFocused := slices.Contains(w.selection.Focus, "backup")
	if isFocused {
		w.workerCount = max(w.workerCount, 1)
	}
	if isFocused || w.isSelected("backup") && w.drawChance(0.3) {
		startBackup := func(record *partitionRecord) {
			backup := &partitionBackup{world: w, record: record, stepDelay: w.drawTailDelay(100*time.Millisecond) + 10*time.Millisecond}
			backup.runStep()
		}
		w.hooks.onFaultsStart.subscribe(func(*world) {
			for _, record := range w.oracle.partitions {
				startBackup(record)
			}
			w.hooks.onChild.subscribe(func(child *partitionRecord) { w.runAfter(0, func() { startBackup(child) }) })
		})
	}
}

// runOnPrimary runs action on one of the nodes that act as the partition's primary.
func (w *world) runOnPrimary(partitionID id.Partition, action func(*nodecore.Shard, *replica.Primary)) {
	for _, index := range w.random.Perm(len(w.nodes)) {
		n := w.nodes[index]
		if !n.isRunning() || !n.isActive {
			continue
		}
		if primary, _ := n.core.FindShard(partitionID).FindPrimary(partitionID); primary != nil {
			n.process.runAction(func() { action(n.findShard(uint64(partitionID)), primary) })
			return
		}
	}
}

// injectExtents logs extents for a while, so that they meet the following faults.
func injectExtents(i *injector) bool {
	const extentCount = 20
	w := i.world
	if len(w.oracle.partitions) == 0 {
		return false
	}
	for range extentCount {
		w.runAfter(w.drawDelay(time.Second), func() {
			if i.isEnabled {
				proposeExtent(w, w.oracle.partitions[0].id.GetTable(), uint32(w.partitionCount))
			}
		})
	}
	return true
}

// continueRestore logs extents in a table of the table family, and then lets it serve.
func continueRestore(w *world, t *extraTable) {
	const finishAttemptCount = 4
	if t.isRestoring = w.injector.isEnabled && !w.drawChance(0.02); t.isRestoring {
		proposeExtent(w, t.id, extraPartitionCount)
		w.runAfter(w.drawDelay(30*time.Millisecond), func() { continueRestore(w, t) })
		return
	}
	for range finishAttemptCount {
		w.runAfter(w.drawDelay(time.Second), func() {
			w.operator.callAdmin("FinishRestore", &wire.Table{Id: uint64(t.id), Name: extraTableName}, nil)
		})
	}
}

// proposeExtent replaces some items. As in a restore, no client reads them.
func proposeExtent(w *world, tableID id.Table, partitionCount uint32) {
	const sortKeyCount, maxValueBytes = 16, 1 << 10
	partitionKey := fmt.Sprint("restored-", w.random.IntN(activeKeyCount))
	partitionID := id.MakePartition(tableID, layout.New(partitionCount).FindKey(partitionKey))
	if tableID == w.oracle.partitions[0].id.GetTable() {
		partitionID = w.findPartition(partitionKey)
	}
	makeKey := func(sortKey int) []byte {
		return append(keys.AppendKeyPrefix(nil, tableID, partitionKey, keys.KindItem), byte('a'+sortKey))
	}
	first := w.random.IntN(sortKeyCount)
	end := first + 1 + w.random.IntN(sortKeyCount-first)
	var encoder run.PortableEncoder
	encoder.Reset(w.random.Uint64(), 0)
	for sortKey := first; sortKey < end; sortKey += 1 + w.random.IntN(2) {
		value := binary.BigEndian.AppendUint64(nil, 0) // The version.
		for range w.random.IntN(maxValueBytes >> w.random.IntN(6)) {
			value = append(value, byte(w.random.Uint32()))
		}
		encoder.AddPut(makeKey(sortKey), value)
	}
	payload := mustMarshal(&wire.Chunk{StartKey: makeKey(first), EndKey: makeKey(end), Extent: encoder.Finish()})
	w.runOnPrimary(partitionID, func(_ *nodecore.Shard, primary *replica.Primary) {
		if code, _ := primary.CheckCapacity(); code == wire.Code_CODE_OK {
			w.counters["path: extent entry proposed"]++
			primary.ProposeExtent(payload, func(bool) {})
		}
	})
}

// partitionBackup backs up one partition repeatedly. Each step may run on another primary.
type partitionBackup struct {
	world     *world
	record    *partitionRecord
	stepDelay time.Duration
	backupProgress
}

type backupProgress struct {
	// lastIndex is that of the last entry that log covers, or 0 before the hold.
	lastIndex   id.Index
	chunks, log partition.Batch
	horizon     partition.Horizon
	// unread is the range that chunks lacks, and endIndex the highest applied index of a snapshot.
	unread   keys.Range
	endIndex id.Index
	// cutIndex is 0 before the mark.
	cutIndex id.Index
}

// stepCompletion takes the change of a backupProgress, which it drops after the step's timeout.
type stepCompletion func(update func())

func (b *partitionBackup) runStep() {
	w := b.world
	if !w.injector.isEnabled {
		return
	}
	isFinished := false
	finish := func(update func()) {
		if !isFinished {
			isFinished = true
			update()
			w.runAfter(w.drawDelay(b.stepDelay), b.runStep)
		}
	}
	w.runAfter(backupStepTimeout, func() { finish(func() {}) })
	w.runOnPrimary(b.record.id, func(owner *nodecore.Shard, primary *replica.Primary) {
		switch {
		case b.lastIndex == 0 || primary.GetAppliedIndex() < b.lastIndex:
			b.holdLog(primary, finish)
		case !b.unread.IsEmpty():
			b.readChunk(primary, finish)
		case b.cutIndex == 0:
			b.markCut(owner.Workflows, primary, finish)
		default:
			b.readLog(primary, finish)
		}
	})
}

func (b *partitionBackup) holdLog(primary *replica.Primary, finish stepCompletion) {
	const holderID = 1
	primary.HoldLog(holderID, 0, func(hold *wire.EntryIdentity) {
		finish(func() {
			b.backupProgress = backupProgress{lastIndex: id.Index(hold.GetIndex()), unread: primary.GetRange()}
		})
	})
}

func (b *partitionBackup) readChunk(primary *replica.Primary, finish stepCompletion) {
	var chunk partition.Batch
	appliedIndex := primary.GetAppliedIndex()
	query := &partition.Query{
		Range: b.unread, ByteLimit: 256 << b.world.random.IntN(8), VisitRow: func(key, value []byte) { chunk.Put(key, value) },
	}
	primary.ReadSnapshot(query, func(rows *partition.Rows, isIntact bool) {
		finish(func() {
			if isIntact {
				b.chunks, b.unread.Start, b.endIndex = append(b.chunks, chunk...), bytes.Clone(rows.Covered.End), max(b.endIndex, appliedIndex)
			}
		})
	})
}

// markCut joins the latest cut, or begins one if that precedes the snapshots.
func (b *partitionBackup) markCut(workflows *workflowcore.Service, primary *replica.Primary, finish stepCompletion) {
	w := b.world
	state := getState[backupState](w)
	workflows.MarkCut(primary, state.epoch+1, func(mark record.CutMark, err error) {
		finish(func() {
			cutIndex, isUsable := coordinator.FindCutIndex(mark.Version, uint64(max(b.endIndex, b.lastIndex)))
			index := id.Index(cutIndex)
			switch {
			case err != nil:
			case !isUsable:
				state.epoch = max(state.epoch, mark.Epoch)
			case getState[cutOracle](w).marks[logPosition{b.record.id, index}] != mark.Epoch && b.record.forks.firstNumber == 0:
				w.reportViolation("wrong cut: entry %d of partition %v is no committed mark of epoch %d", index, b.record.id, mark.Epoch)
			default:
				b.cutIndex = index
			}
		})
	})
}

func (b *partitionBackup) readLog(primary *replica.Primary, finish stepCompletion) {
	isRetained := primary.ReadLog(b.lastIndex+1, b.cutIndex, func(entries []*wire.Entry) {
		finish(func() {
			for _, entry := range entries {
				b.addEntry(entry)
			}
			if b.lastIndex == b.cutIndex {
				b.checkContent()
				b.backupProgress = backupProgress{}
			}
		})
	})
	if !isRetained {
		b.world.counters["path: backup restarted without its log"]++
		finish(func() { b.backupProgress = backupProgress{} })
	}
}

func (b *partitionBackup) addEntry(entry *wire.Entry) {
	b.lastIndex = id.Index(entry.Index)
	content := entrylog.MustDecode(entry)
	b.log = append(b.log, content.ListMutations()...)
	if content.ExpiryBounds != nil {
		b.horizon = b.horizon.AddBounds(content.ExpiryBounds)
	}
}

func (b *partitionBackup) checkContent() {
	expected := b.record.entries[b.cutIndex]
	if !expected.hasDigest || b.record.forks.firstNumber != 0 {
		return
	}
	rows, digest := memstore.NewRows(), uint64(0)
	rows.ApplyBatch(slices.Concat(b.chunks, b.log), func(_, _ memstore.Row) {})
	for _, row := range rows.List(keys.MakeFullRange()) {
		if !b.horizon.CoversRow(row.Key, row.Value) {
			digest += computeRowHash(row)
		}
	}
	b.world.counters["path: backup compared with its partition"]++
	if digest != expected.digest {
		b.world.reportViolation("wrong backup: the chunks and the log of partition %v differ from its data at index %d", b.record.id, b.cutIndex)
	}
}
