package sim

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

var manifestNames = []string{"MANIFEST-A", "MANIFEST-B"}

func isRunFile(path string) bool { return strings.HasSuffix(path, ".run") }

// fileDamage changes one file. offset is that of a byte in it.
type fileDamage func(files *memdisk.Disk, path string, offset int)

func flipBit(files *memdisk.Disk, path string, offset int) {
	files.GetContent(path)[offset] ^= 1 << (offset % 8)
}

func markUnreadable(files *memdisk.Disk, path string, offset int) { files.MarkUnreadable(path, offset) }

func removeFile(files *memdisk.Disk, path string, _ int) {
	mustSucceed(files.Remove(path))
	mustSucceed(files.SyncDirectory(engineDirectory))
}

func truncateFile(files *memdisk.Disk, path string, offset int) {
	file, _, err := files.OpenFile(path)
	mustSucceed(err)
	mustSucceed(file.Truncate(int64(offset)))
	mustSucceed(file.Sync())
}

// chooseOffset avoids the zeroes that pad the pages.
func (f *damageFaults) chooseOffset(content []byte) int {
	offset := f.world.random.IntN(len(content))
	for attempt := 0; attempt < 100 && content[offset] == 0; attempt++ {
		offset = f.world.random.IntN(len(content))
	}
	return offset
}

// syncStore makes the current versions durable, so that an inspection of the files shows what damage costs.
func (n *node) syncStore() {
	n.data.clearTransientFaults()
	if n.database != nil {
		mustSucceed(n.database.TryFlush())
		n.data.isLossOutdated = true
	} else {
		n.data.files = n.data.files.Clone()
	}
}

// tryDamage applies damage to a copy of the files first. It changes the real ones if isAdmitted accepts the ranges
// that are then lost. Those include the earlier ones, because the damage can hit rows that have repaired them.
func (n *node) tryDamage(damage func(files *memdisk.Disk), isAdmitted func(lost keys.RangeSet) bool) bool {
	trial := n.data.files.Clone()
	damage(trial)
	lost := inspectFiles(trial).lost
	if !isAdmitted(lost) {
		return false
	}
	n.world.writeTrace("%s has a damaged file, and has now lost %v", n.name, lost)
	getState[splitOracle](n.world).recordDamage(n)
	n.data.lost, n.data.hasFileDamage = addRanges(n.findLostRanges(), lost), true
	damage(n.data.files)
	if n.database == nil {
		n.recoverModel(n.data)
	}
	return true
}

// damageRunFile returns the fault that applies damage to a data file. It prefers a position that holds live rows. A file
// is removed or truncated only while its node is down, because the engine may still append to it.
func damageRunFile(damage fileDamage, stopsNode bool) func(*injector) bool {
	return func(i *injector) bool {
		const attemptCount = 4
		w := i.world
		target := chooseValue(w.random, w.nodes...)
		if stopsNode {
			i.cutPower(target.machine)
		}
		target.syncStore()
		files := target.data.files
		paths := slices.DeleteFunc(files.ListPaths(), func(path string) bool {
			return !isRunFile(path) || len(files.GetContent(path)) == 0
		})
		for attempt := 1; attempt <= attemptCount && len(paths) > 0; attempt++ {
			path := chooseValue(w.random, paths...)
			offset := w.damage.chooseOffset(files.GetContent(path))
			if target.tryDamage(func(files *memdisk.Disk) { damage(files, path, offset) }, func(lost keys.RangeSet) bool {
				isLive := len(removeRanges(lost, target.findLostRanges())) > 0
				// Bytes that hold no live row can be the output of a running merge.
				return (isLive || attempt == attemptCount && len(target.threads) == 0) && w.damage.admitDamage(target, lost)
			}) {
				target.scheduleFullRead()
				return true
			}
		}
		return false
	}
}

// failSectorOfRun makes a sector unreadable, in half of the cases only for some seconds. The replica can then repair the
// range from its own rows.
func failSectorOfRun(i *injector) bool {
	w := i.world
	var failing *memdisk.Disk
	isInjected := damageRunFile(func(files *memdisk.Disk, path string, offset int) {
		failing = files
		markUnreadable(files, path, offset)
	}, false)(i)
	if isInjected && w.drawChance(0.5) {
		w.runAfter(w.drawDelay(8*time.Second), func() {
			// The model of a node that is down already has the ranges that its start will report.
			if slices.ContainsFunc(w.nodes, func(n *node) bool { return n.database != nil && n.data.files == failing }) {
				failing.RestoreSectors()
			}
		})
	}
	return isInjected
}

// scheduleFullRead lets the engine find most damage soon, as a scrub would. The rest waits for a merge, a read or a restart.
func (n *node) scheduleFullRead() {
	w := n.world
	if w.drawChance(0.7) {
		w.runAfter(w.drawTailDelay(2*time.Second), n.readAllBlocks)
	}
}

func (n *node) readAllBlocks() {
	if d := n.database; d != nil {
		n.process.runAction(func() {
			for _, partitionID := range d.engine.ListPartitions() {
				readAllRows(d.engine, partitionID)
			}
		})
	}
}

// damageManifest damages one copy, which costs nothing unless a crash has torn the other, or both. It leaves neither an
// empty directory nor two copies that end after a record: those are a new and an older store, which other faults produce.
func damageManifest(i *injector) bool {
	w := i.world
	target := chooseValue(w.random, w.nodes...)
	i.cutPower(target.machine)
	damage := chooseValue(w.random, flipBit, markUnreadable, removeFile, truncateFile)
	offsets := map[string]int{}
	for _, name := range chooseValue(w.random, manifestNames[:1], manifestNames[1:], manifestNames, manifestNames) {
		path := filepath.Join(engineDirectory, name)
		if !slices.Contains(target.data.files.ListPaths(), path) || len(target.data.files.GetContent(path)) == 0 {
			return false
		}
		content := target.data.files.GetContent(path)
		offsets[path] = min(w.damage.chooseOffset(content)|1, len(content)-1)
	}
	if !slices.ContainsFunc(target.data.files.ListPaths(), isRunFile) {
		return false
	}
	return target.tryDamage(func(files *memdisk.Disk) {
		for _, path := range slices.Sorted(maps.Keys(offsets)) {
			damage(files, path, offsets[path])
		}
		// The node refuses to start, and the operator follows the error's advice.
		if _, err := tryOpenOfflineStore(files, true); errors.Is(err, medium.ErrUnreadable) {
			for _, path := range files.ListPaths() {
				if slices.Contains(manifestNames, filepath.Base(path)) {
					removeFile(files, path, 0)
				}
			}
		}
	}, func(lost keys.RangeSet) bool { return w.damage.admitDamage(target, lost) })
}

// overwriteRange replaces a range and the progress of a partition behind the replica's back, and makes the store report
// the loss of lost, unless that is empty. It stands for keelson-migrate's salvage, after which older rows or an older progress
// record show through, and it lets a script select exact ranges.
func (n *node) overwriteRange(partitionID id.Partition, keyRange keys.Range, rows partition.Batch, progress *wire.Progress, lost keys.Range) {
	getState[splitOracle](n.world).recordDamage(n)
	data, d := n.data, n.database
	data.clearTransientFaults()
	var opened offlineStore
	if d == nil {
		opened = openOfflineStore(data.files, false)
		opened.NewShard().ReplaceRange(partitionID, keyRange, rows, progress)
		data.writeBatches(partitionID, progress, makeRangeDeletion(keyRange), rows)
	} else {
		opened = offlineStore{DB: d.DB, damage: d.damage}
		d.findShard(partitionID).Shard.ReplaceRange(partitionID, keyRange, rows, progress)
		garbled := data.partitions[partitionID].garbled
		d.recordCall(partitionID, progress, makeRangeDeletion(keyRange), rows)
		data.markGarbled(partitionID, garbled...)
	}
	data.markGarbled(partitionID, keyRange)
	if !lost.IsEmpty() {
		data.lost = data.lost.Add(lost)
		opened.damage.AddRanges(keys.RangeSet{lost})
	}
	mustSucceed(opened.TryFlush())
	data.unflushed = slices.DeleteFunc(data.unflushed, func(call modelCall) bool { return call.partition == partitionID })
	if d == nil {
		n.recoverModel(data)
	} else if !lost.IsEmpty() {
		d.handleDamage()
	}
}

func damageProgress(i *injector) bool {
	w := i.world
	target := chooseValue(w.random, w.nodes...)
	partitions := slices.DeleteFunc(target.data.listPartitions(), func(listed id.Partition) bool { return w.findKeyRange(listed).IsEmpty() })
	if len(partitions) == 0 {
		return false
	}
	partitionID := chooseValue(w.random, partitions...)
	if !w.damage.admitDamage(target, keys.RangeSet{keys.MakeKeyRange(keys.MakeProgressKey(partitionID))}) {
		return false
	}
	target.garbleProgress(partitionID, w.random.Uint64N(3))
	if w.drawChance(0.5) {
		i.killProcess(target.machine)
	}
	return true
}

// garbleProgress lets a record show through that is entryCount entries older, and knows of no copy and no damage.
func (n *node) garbleProgress(partitionID id.Partition, entryCount uint64) {
	n.world.writeTrace("%s loses the progress of partition %v", n.name, partitionID)
	getState[splitOracle](n.world).recordLostProgress(n, partitionID)
	progress := n.data.partitions[partitionID].progress
	older := &wire.Progress{CopyEpoch: progress.CopyEpoch, AppliedIndex: max(progress.AppliedIndex, entryCount+1) - entryCount}
	older.ExpiryHorizon = progress.ExpiryHorizon
	n.overwriteRange(partitionID, keys.Range{}, nil, older, keys.MakeKeyRange(keys.MakeProgressKey(partitionID)))
}
