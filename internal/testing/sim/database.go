package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxStoreWorkerCount is the number of background steps that may overlap, as in a server.
const maxStoreWorkerCount = 2

// storeParameters configures the stores of a run. The zero value selects the defaults of a server.
type storeParameters struct {
	storeMemoryBytes        int64
	loadBytes, maxOpenFiles int
	tuning                  runengine.Tuning
	// mergeDelay is the longest time for which a merge waits after each write.
	mergeDelay time.Duration
}

// drawStoreParameters returns sizes at which some kilobytes cause evictions, flushes, merges and manifest rewrites.
func drawStoreParameters(random *rand.Rand) storeParameters {
	return storeParameters{
		storeMemoryBytes: chooseValue[int64](random, 24<<10, 48<<10, 128<<10, 1<<20),
		loadBytes:        chooseValue(random, 0, 32<<10, 256<<10),
		maxOpenFiles:     1 + random.IntN(8),
		mergeDelay:       chooseValue(random, time.Millisecond, 30*time.Millisecond, 300*time.Millisecond),
		tuning: runengine.Tuning{
			BlockBytes: 32 << random.IntN(7), MaxExtentBytes: 512 << random.IntN(7), MaxFileBytes: 8192 << random.IntN(5),
			MinOwnFileBytes: 128 << random.IntN(8), MaxSharedFileBytes: 8192 << random.IntN(4), MinDeadBytes: 64 << random.IntN(9),
			MinManifestRewriteBytes: 4096 << random.IntN(4), MaxScannedDeletes: 1 + random.IntN(8),
		},
	}
}

// nodeDatabase is the production store on the run engine, as a nodecore.Database. It repeats each write in the model,
// and stands for the goroutines of the store.
type nodeDatabase struct {
	*store.DB
	node   *node
	data   *appliedData
	engine observedEngine
	damage *engine.DamageLog
	shards []*shardStore

	// workerCount counts the background steps that are scheduled or running. isStepScheduled is true if one has not begun.
	workerCount                                  int
	isStepScheduled, isRetryScheduled, needsStep bool
	// isCrashing is true during the work that the end of the process interrupts.
	isCrashing bool

	// The model knows the damage up to markedSequence, and a shard that up to seenSequence. The replicas have reported
	// the repair of that up to repairedSequence.
	markedSequence, seenSequence, repairedSequence uint64
	isDeletionRequested                            bool
	// lastCall is the end of the list that running reads hold.
	lastCall   *callLink
	readBuffer []byte
}

func (d nodeDirectory) OpenDatabase() (nodecore.Database, error) {
	w := d.world
	database := &nodeDatabase{node: d.node, data: d.data, lastCall: &callLink{}}
	// The process starts the work that Open asks for.
	database.workerCount = maxStoreWorkerCount
	options := store.Options{GetTime: d.process.getTime, Sleep: d.suspendThread, Options: engine.Options{
		MemoryBytes: w.storeMemoryBytes, Logger: d.newLogger(), OnWork: database.requestStep, OnDamage: database.handleDamage,
		OnFailure: database.handleFailure, Arena: w.arena,
	}}
	runOptions := runengine.Options{
		FS: observedFiles{d.data.files, database}, GetAvailableBytes: database.getAvailableBytes,
		GetTime: options.GetTime, Sleep: options.Sleep, MaxOpenFiles: w.maxOpenFiles, Tuning: w.tuning,
	}
	runOptions.Tuning.JitterSeed = uint64(d.id)
	d.data.files.Full = d.device.drawAllocationFailure()
	var err error
	database.DB, err = store.Open(options, func(common engine.Options) (engine.Engine, error) {
		opened, err := runengine.Open(engineDirectory, common, runOptions)
		database.engine, database.damage = observedEngine{opened, database}, common.Damage
		return database.engine, err
	})
	d.data.files.Full = false
	if err != nil {
		return nil, err
	}
	d.database, database.workerCount = database, 0
	database.markDamage()
	database.requestStep()
	return database, nil
}

func (d *nodeDatabase) getAvailableBytes() int64 {
	if d.data.files.Full && d.node.world.drawChance(0.5) {
		return 0
	}
	return math.MaxInt64
}

// requestStep schedules a background step that begins after the call.
func (d *nodeDatabase) requestStep() {
	n := d.node
	d.needsStep = true
	if d.isStepScheduled || d.workerCount == maxStoreWorkerCount || n.database != d {
		return
	}
	d.isStepScheduled = true
	d.workerCount++
	n.device.runAfterIO(n.world.syncDelay, func() {
		d.isStepScheduled, d.needsStep = false, false
		var hasWorked, isPending bool
		n.startThread(func() { hasWorked, isPending = d.RunBackgroundStep() }, func() { d.finishStep(hasWorked, isPending) })
	})
}

func (d *nodeDatabase) finishStep(hasWorked, isPending bool) {
	d.workerCount--
	if d.CountDamagedFiles() > 0 && !d.data.hasFileDamage {
		d.node.world.reportViolation("damage without a cause: %s has found a damaged file, but no fault has changed one", d.node.name)
	}
	if hasWorked || d.needsStep {
		d.requestStep()
	} else if isPending && !d.isRetryScheduled {
		d.isRetryScheduled = true
		d.node.process.runAfter(store.PendingWorkDelay, func() {
			d.isRetryScheduled = false
			d.requestStep()
		})
	}
}

func (d *nodeDatabase) handleFailure(err error) {
	if d.isCrashing {
		panic(processExit{})
	}
	d.node.stopOnError(err)
}

// handleDamage can be late in telling the node.
func (d *nodeDatabase) handleDamage() {
	if n := d.node; !d.isCrashing {
		n.world.counters["path: damage found by a running engine"]++
		d.markDamage()
		n.process.runAfter(n.world.drawDelay(20*time.Millisecond), n.core.HandleDamage)
	}
}

// markDamage passes the engine's new losses to the model.
func (d *nodeDatabase) markDamage() {
	var lost keys.RangeSet
	lost, d.markedSequence = d.damage.GetRanges(d.markedSequence)
	d.node.checkLossHasCause(d.data, lost)
	for _, partitionID := range d.data.listPartitions() {
		d.data.markGarbled(partitionID, lost.Intersect(keys.RangeSet{d.node.world.getStoredRange(partitionID)})...)
	}
}

// interruptWork leaves a sync or a background step unfinished, as the end of a process can.
func (d *nodeDatabase) interruptWork() {
	w := d.node.world
	defer func() {
		if cause := recover(); cause != nil && cause != (processExit{}) {
			panic(cause)
		}
	}()
	d.isCrashing = true
	d.data.files.FailOperation(1 + w.random.IntN(12))
	if w.drawChance(0.5) || d.TryFlush() == nil {
		d.RunBackgroundStep()
	}
}

// stopStore applies the loss of the process, or of the power, to the applied data.
func (n *node) stopStore(losesPower bool) {
	w := n.world
	d := n.database
	n.database = nil
	if d != nil {
		// A process that ends itself may hold a lock of the store.
		if n.stopCause == nil && !w.isScripted && w.drawChance(0.5) {
			d.interruptWork()
		}
		d.countWork()
	}
	n.stopThreads()
	n.data.clearTransientFaults()
	if losesPower && n.data.files.LosePower(w.random) {
		w.counters["path: power loss with unsynced runs"]++
	}
	n.recoverModel(n.data)
}

func (d *appliedData) clearTransientFaults() {
	d.files.Full = false
	d.files.FailOperation(0)
	d.files.FailReads(0)
}

func (d *nodeDatabase) countWork() {
	statistics, counters := d.engine.GetStatistics(), d.node.world.counters
	counters["engine: KiB flushed"] += int(statistics.FlushedBytes >> 10)
	counters["engine: KiB merged"] += int(statistics.MergedBytes >> 10)
	counters["engine: disk reads of queries"] += int(statistics.Gets.ReadCount + statistics.Scans.ReadCount)
}

func (d *nodeDatabase) Flush() error {
	err := d.DB.Flush()
	if err == nil {
		d.data.markFlushed()
	}
	return err
}

func (d *nodeDatabase) DeleteQuarantine() {
	d.isDeletionRequested = true
	d.DB.DeleteQuarantine()
}

func (d *nodeDatabase) NewShardStore() nodecore.ShardStore {
	added := &shardStore{Shard: d.NewShard(), database: d}
	d.shards = append(d.shards, added)
	return added
}

// observedEngine and observedFiles show the oracle when the quarantined files are given up, and find the writes of merges.
type observedEngine struct {
	*runengine.Engine
	database *nodeDatabase
}

func (e observedEngine) ReleaseDamage(sequence uint64, isRepaired bool) {
	if d := e.database; isRepaired && sequence > d.repairedSequence && sequence == d.damage.GetSequence() {
		d.repairedSequence = sequence
		d.node.world.counters["path: damage repaired"]++
		d.node.checkQuarantineDeletion()
	}
	e.Engine.ReleaseDamage(sequence, isRepaired)
}

func (e observedEngine) RunMaintenance() (hasWorked, isPending bool, err error) {
	if running := e.database.node.runningThread; running != nil {
		running.isInMaintenance = true
		defer func() { running.isInMaintenance = false }()
	}
	return e.Engine.RunMaintenance()
}

type observedFiles struct {
	*memdisk.Disk
	database *nodeDatabase
}

func (f observedFiles) OpenFile(path string) (wal.File, int64, error) {
	file, size, err := f.Disk.OpenFile(path)
	if err == nil && isRunFile(path) {
		file = runFile{file, f.database.node}
	}
	return file, size, err
}

// runFile suspends a merge after each write, during which the engine holds no lock. Commits, syncs, reads, damage and
// crashes then fall between the start of a merge and its end.
type runFile struct {
	wal.File
	node *node
}

func (f runFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	if n := f.node; err == nil && n.runningThread != nil && n.runningThread.isInMaintenance {
		n.suspendThread(n.world.drawTailDelay(n.world.mergeDelay + time.Millisecond))
	}
	return count, err
}

func (f observedFiles) Remove(path string) error {
	if d := f.database; strings.HasSuffix(path, ".damaged") && !d.isDeletionRequested {
		d.node.world.counters["path: quarantined file deleted"]++
		if d.repairedSequence != d.damage.GetSequence() {
			d.node.world.reportViolation("needed copy deleted: %s deletes %s before its replicas have reported their repair", d.node.name, path)
		}
		// Without a report in this process, the equal sequences may only mean that a restart has forgotten the damage.
		if d.repairedSequence == 0 {
			d.node.checkQuarantineDeletion()
		}
	}
	return f.Disk.Remove(path)
}

func (f observedFiles) Rename(oldPath, newPath string) error {
	if strings.HasSuffix(newPath, manifestNames[0]) {
		f.database.node.world.counters["engine: manifests rewritten"]++
	}
	return f.Disk.Rename(oldPath, newPath)
}

// shardStore is one shard's part of a nodeDatabase.
type shardStore struct {
	*store.Shard
	database *nodeDatabase
	// writeBackSequence is that of the model's latest call at the start of the write-back.
	writeBackSequence int
}

func (d *nodeDatabase) findShard(partitionID id.Partition) *shardStore {
	return d.shards[shard.FindIndex(partitionID, d.node.world.shardCount)]
}

func (d *nodeDatabase) recordCall(partitionID id.Partition, progress *wire.Progress, batches ...partition.Batch) {
	clear(d.readBuffer)
	d.lastCall.next = &callLink{modelCall: d.data.writeExpiring(partitionID, d.node.world.getStoredRange(partitionID), progress, batches)}
	d.lastCall = d.lastCall.next
}

// observeWrite follows each call that saves progress. batch counts only if isEntry is set.
func (d *nodeDatabase) observeWrite(partitionID id.Partition, batch partition.Batch, isEntry bool) {
	w := d.node.world
	w.oracle.checkWrite(d.node, partitionID, d.data.partitions[partitionID], batch, isEntry)
	w.hooks.onStoreWrite.notify(replicaQuery{d.node, partitionID})
}

func (s *shardStore) Apply(partitionID id.Partition, batch partition.Batch, progress *wire.Progress) {
	s.Shard.Apply(partitionID, batch, progress)
	batch = slices.Clone(batch)
	s.database.recordCall(partitionID, progress, batch)
	s.database.observeWrite(partitionID, batch, true)
}

func (s *shardStore) ReplaceRange(partitionID id.Partition, keyRange keys.Range, batch partition.Batch, progress *wire.Progress) {
	s.Shard.ReplaceRange(partitionID, keyRange, batch, progress)
	s.database.recordCall(partitionID, progress, makeRangeDeletion(keyRange), batch)
	s.database.observeWrite(partitionID, nil, false)
}

func (s *shardStore) InstallExtent(partitionID id.Partition, keyRange keys.Range, extent []byte, progress *wire.Progress) {
	s.Shard.InstallExtent(partitionID, keyRange, extent, progress)
	s.database.node.world.counters["path: extent installed"]++
	isEntry := progress.Restoring && progress.AppliedIndex > s.database.data.partitions[partitionID].progress.GetAppliedIndex()
	batch := append(makeRangeDeletion(keyRange), run.DecodePortable(extent)...)
	s.database.recordCall(partitionID, progress, batch)
	s.database.observeWrite(partitionID, batch, isEntry)
}

// pinnedRows is a partition.PinnedRows with the model's rows.
type pinnedRows struct {
	partition.PinnedRows
	rows    memstore.Rows
	garbled keys.RangeSet
	// damageSequence is the latest loss that garbled accounts for.
	damageSequence uint64
}

func (s *shardStore) PinRows(partitionID id.Partition, progress *wire.Progress) partition.PinnedRows {
	d := s.database
	pinned := s.Shard.PinRows(partitionID, progress)
	d.recordCall(partitionID, progress)
	d.observeWrite(partitionID, nil, false)
	return pinnedRows{pinned, d.data.getRows(partitionID).Clone(), d.data.partitions[partitionID].garbled, d.markedSequence}
}

func (s *shardStore) InstallClone(
	partitionID id.Partition, keyRange keys.Range, source partition.PinnedRows, cloned keys.RangeSet, progress *wire.Progress,
) {
	d, pinned := s.database, source.(pinnedRows)
	s.Shard.InstallClone(partitionID, keyRange, pinned.PinnedRows, cloned, progress)
	d.node.world.counters["path: child cloned"]++
	d.node.world.damage.inheritDamage(d.node.world.oracle.getPartition(partitionID))
	d.recordCall(partitionID, progress, makeRangeDeletion(keyRange), pinned.rows.ListPuts(cloned))
	lost, _ := d.damage.GetRanges(pinned.damageSequence)
	d.data.markGarbled(partitionID, addRanges(pinned.garbled, lost).Intersect(cloned)...)
	d.observeWrite(partitionID, nil, false)
}

func (s *shardStore) SaveProgress(partitionID id.Partition, progress *wire.Progress) {
	s.Shard.SaveProgress(partitionID, progress)
	s.database.recordCall(partitionID, progress)
	s.database.observeWrite(partitionID, nil, false)
}

func (s *shardStore) Drop(partitionID id.Partition, keyRange keys.Range) {
	s.Shard.Drop(partitionID, keyRange)
	s.database.recordCall(partitionID, nil, makeRangeDeletion(keyRange))
}

func (s *shardStore) GetDamage(after uint64) (ranges keys.RangeSet, sequence uint64) {
	ranges, s.database.seenSequence = s.Shard.GetDamage(after)
	return ranges, s.database.seenSequence
}

func (s *shardStore) WriteBackPartition(partitionID id.Partition) {
	s.Shard.WriteBackPartition(partitionID)
	s.database.data.markWrittenBack(func(call *modelCall) bool { return call.partition == partitionID })
}

func (s *shardStore) BeginWriteBack() {
	s.writeBackSequence = s.database.data.lastSequence
	s.Shard.BeginWriteBack()
}

func (s *shardStore) ContinueWriteBack() (wait func()) {
	if wait = s.Shard.ContinueWriteBack(); wait == nil {
		s.database.data.markWrittenBack(func(call *modelCall) bool {
			return call.sequence <= s.writeBackSequence && s.database.findShard(call.partition) == s
		})
	}
	return wait
}
