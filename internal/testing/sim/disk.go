package sim

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/restart"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
)

const (
	walDirectory       = "wal"
	segmentSize        = 8 * wal.PageSize
	diskFullRetryDelay = 100 * time.Millisecond
)

// logDevice runs the production WAL of a node or a manager member on a simulated disk, with its sync loop.
type logDevice struct {
	machine *machine
	files   *memdisk.Disk
	// log is nil while the machine is down.
	log *wal.Log
	// onSynced, which only a manager member has, runs in the process at or after the end of a sync.
	onSynced func(durable id.Position)
	// marks holds the memory marks by the path of their store. A reboot discards them.
	marks map[string]*restart.Mark
	// assumesRollback is --assume-disk-rollback.
	assumesRollback bool
	// syncStart is the simulated time at which the running sync was requested, or 0.
	syncStart time.Duration
	// Faults last until these simulated times.
	stalledUntil, fullUntil time.Duration
}

// openLog returns an error that wraps wal.ErrCorrupt, or ends the process if the disk fails.
func (d *logDevice) openLog(visit func(start id.Position, record []byte) error) (err error) {
	d.syncStart = 0
	d.log, err = wal.Open(walDirectory, wal.Options{FS: d.files, SegmentSize: segmentSize}, visit)
	if err != nil && !errors.Is(err, wal.ErrCorrupt) {
		d.exitOnError(err)
	}
	return err
}

// judgeLog follows openLog.
func (d *logDevice) judgeLog(storePath string, getClusterVersion func() id.ClusterVersion) (*restart.Evidence, error) {
	if d.marks == nil {
		d.marks = map[string]*restart.Mark{}
	}
	if d.marks[storePath] == nil {
		d.marks[storePath] = &restart.Mark{}
	}
	options := restart.Options{AssumesRollback: d.assumesRollback, GetClusterVersion: getClusterVersion}
	evidence, err := restart.JudgeLog(d.log, d.marks[storePath], options)
	if err == nil {
		d.machine.world.counters["path: restart with "+evidence.GetDoubtLevel().String()]++
	}
	return evidence, err
}

// exitOnError ends the process after an I/O error.
func (d *logDevice) exitOnError(err error) {
	if err != nil {
		d.machine.world.writeTrace("%s exits: %v", d.machine.name, err)
		d.machine.world.counters["path: exit after an I/O error"]++
		d.machine.process.exitAndRestart()
	}
}

func (d *logDevice) isFull() bool { return d.machine.world.now < d.fullUntil }

func (d *logDevice) wasFullSince(start time.Duration) bool {
	return d.fullUntil != 0 && d.fullUntil >= start
}

// drawAllocationFailure is true only sometimes on a full disk, which usually has its reserve left.
func (d *logDevice) drawAllocationFailure() bool {
	return d.isFull() && d.machine.world.drawChance(0.5)
}

// runAfterIO schedules action for the end of an operation that normally takes about mean.
func (d *logDevice) runAfterIO(mean time.Duration, action func()) {
	w := d.machine.world
	owner := d.machine.process
	owner.runAfter(w.drawDelay(mean), func() {
		if w.now < d.stalledUntil {
			d.runAfterIO(max(mean, 20*time.Millisecond), action)
		} else {
			action()
		}
	})
}

// requestSync makes, for a manager member, every appended record durable after a delay.
func (d *logDevice) requestSync() {
	if d.syncStart == 0 {
		d.syncStart = d.machine.world.now + 1
		d.runAfterIO(d.machine.world.syncDelay, d.finishSync)
	}
}

// runSync calls sync, a method of the log, under the disk's present faults.
func (d *logDevice) runSync(sync func() (id.Position, error)) (id.Position, error) {
	w := d.machine.world
	d.files.Full = d.drawAllocationFailure()
	durable, err := sync()
	d.syncStart = 0
	d.files.Full = false
	if errors.Is(err, wal.ErrDiskFull) {
		w.counters["path: sync retried on a full disk"]++
	}
	return durable, err
}

func (d *logDevice) finishSync() {
	w := d.machine.world
	owner := d.machine.process
	previous := d.log.GetDurable()
	durable, err := d.runSync(d.log.Sync)
	if errors.Is(err, wal.ErrDiskFull) {
		owner.runAfter(diskFullRetryDelay, d.requestSync)
	} else {
		d.exitOnError(err)
	}
	if durable == previous {
		return
	}
	if w.drawChance(0.2) {
		owner.runAfter(w.drawDelay(w.syncDelay/4), func() { d.onSynced(durable) })
	} else {
		d.onSynced(durable)
	}
}

// handleStop may stop in the middle of a sync.
func (d *logDevice) handleStop(losesPower bool) {
	w := d.machine.world
	if d.log != nil && d.syncStart != 0 && w.drawChance(0.5) {
		d.files.FailOperation(1 + w.random.IntN(6))
		_, _ = d.log.Sync() // The process does not live to see the result.
	}
	d.files.FailOperation(0)
	if losesPower && d.files.LosePower(w.random) {
		w.counters["path: power loss during a WAL write"]++
	}
	if losesPower {
		d.marks = nil
	}
	d.log = nil
}

// corruptSyncedBatch flips a bit in the first record or the header of a segment.
func (d *logDevice) corruptSyncedBatch() bool {
	w := d.machine.world
	if d.log == nil {
		return false
	}
	for _, path := range d.files.ListPaths() {
		var start id.Position
		_, err := fmt.Sscanf(filepath.Base(path), "%016x", &start)
		if err == nil && start >= d.log.GetFirst() && start < d.log.GetDurable() && w.drawChance(0.5) {
			const damagedPrefixLength = 30
			d.files.GetContent(path)[w.random.IntN(damagedPrefixLength)] ^= 1 << w.random.IntN(8)
			return true
		}
	}
	return false
}
