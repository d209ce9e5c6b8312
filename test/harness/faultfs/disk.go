// Package faultfs is a FUSE file system that gives an unmodified process a disk that stalls, fills, fails a sync and
// loses unsynced writes. It stores files in a backing directory and never syncs that directory.
package faultfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	pageSize = 4096
	// defaultCapacity is the size in bytes of a disk that has not been filled.
	defaultCapacity = 256 << 30
	// DefaultSyncDelay gives a power loss a realistic chance to interrupt a sync.
	DefaultSyncDelay = 200 * time.Microsecond
)

// Disk is one mounted file system. Its methods are goroutine-safe.
type Disk struct {
	backingDirectory string
	// trashDirectory keeps removed files until their removal is durable.
	trashDirectory string
	server         *fuse.Server
	readDelay      atomic.Int64

	mutex   sync.Mutex
	changed *sync.Cond
	// isDetached fails all modifications, so that a killed process can leave a stalled system call.
	isDetached bool
	isStalled  bool
	syncDelay  time.Duration
	capacity   int64
	// isQuota means that statfs does not report capacity, and that a write beyond it fails with EDQUOT.
	isQuota           bool
	refusesOverwrites bool
	// failingSyncPattern matches the base name of the file whose next sync fails. It is empty if none does.
	failingSyncPattern string
	failedSyncCount    int
	failedSectors      []sector
	// unsyncedFiles is keyed by inode number.
	unsyncedFiles map[uint64]*unsyncedFile
	// directoryUndoLog reverts the directory changes since the last sync of any directory.
	directoryUndoLog []func() error
	trashCount       int
	// scheduledFault, unless it is nil, precedes the modification that finds modificationsBeforeFault at 0.
	scheduledFault           func()
	modificationsBeforeFault int
}

// Mount creates both directories and serves backingDirectory at mountPoint.
func Mount(backingDirectory, mountPoint string) (*Disk, error) {
	disk := &Disk{
		backingDirectory: backingDirectory, trashDirectory: backingDirectory + ".trash",
		syncDelay: DefaultSyncDelay, capacity: defaultCapacity, unsyncedFiles: map[uint64]*unsyncedFile{},
	}
	disk.changed = sync.NewCond(&disk.mutex)
	for _, directory := range []string{backingDirectory, disk.trashDirectory, mountPoint} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
	}
	loopback := &fusefs.LoopbackRoot{Path: backingDirectory}
	root := &node{&fusefs.LoopbackNode{RootData: loopback}, disk}
	loopback.RootNode = root
	// The kernel caches nothing, because the backing directory changes while no process runs.
	var noCaching time.Duration
	// Mount opens descriptors without O_CLOEXEC. A child of another cluster that inherited one would keep the mount busy.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	var err error
	disk.server, err = fusefs.Mount(mountPoint, root, &fusefs.Options{
		EntryTimeout: &noCaching, AttrTimeout: &noCaching, NegativeTimeout: &noCaching,
		MountOptions: fuse.MountOptions{Name: "faultfs", DirectMountStrict: true, DisableXAttrs: true, MaxWrite: 1 << 20},
	})
	if err != nil {
		return nil, fmt.Errorf("mount FUSE at %s: %w", mountPoint, err)
	}
	return disk, nil
}

// Unmount removes the file system, which no process may be using.
func (d *Disk) Unmount() error {
	d.SetDetached(true)
	return errors.Join(d.server.Unmount(), d.SyncAll())
}

func (d *Disk) updateState(update func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update()
	d.changed.Broadcast()
}

// SetStalled blocks or releases every write and sync. Reads continue, as from a page cache.
func (d *Disk) SetStalled(isStalled bool) { d.updateState(func() { d.isStalled = isStalled }) }

// SetDetached makes every write and sync fail without effect, including those that are stalled or delayed.
func (d *Disk) SetDetached(isDetached bool) { d.updateState(func() { d.isDetached = isDetached }) }

// DetachAfter calls SetDetached(true) after count more writes, syncs and changes of a directory.
func (d *Disk) DetachAfter(count int) {
	d.updateState(func() { d.modificationsBeforeFault, d.scheduledFault = count, func() { d.isDetached = true } })
}

// FillAfter is DetachAfter for SetFull(true).
func (d *Disk) FillAfter(count int) {
	d.updateState(func() { d.modificationsBeforeFault, d.scheduledFault = count, func() { d.capacity = d.measureUsage() } })
}

// CancelScheduledFault reports whether the fault of DetachAfter or FillAfter was still pending.
func (d *Disk) CancelScheduledFault() (wasPending bool) {
	d.updateState(func() { wasPending, d.scheduledFault = d.scheduledFault != nil, nil })
	return wasPending
}

// SetSyncDelay sets the duration of each sync.
func (d *Disk) SetSyncDelay(delay time.Duration) { d.updateState(func() { d.syncDelay = delay }) }

// SetReadDelay sets the duration of each read, as on a disk whose data is not in the page cache.
func (d *Disk) SetReadDelay(delay time.Duration) { d.readDelay.Store(int64(delay)) }

// FailNextSync makes the next sync of a modified file whose base name matches pattern fail with EIO. As on Linux, the
// written pages stay readable and later syncs succeed, but a power loss reverts them unless they are written again.
func (d *Disk) FailNextSync(pattern string) { d.updateState(func() { d.failingSyncPattern = pattern }) }

// CountFailedSyncs returns the number of syncs that FailNextSync has failed.
func (d *Disk) CountFailedSyncs() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.failedSyncCount
}

// SetFull reduces the capacity to the current usage, or restores it. Deleting a file frees its space.
func (d *Disk) SetFull(isFull bool) { d.limitCapacity(isFull, false) }

// SetQuotaExceeded is SetFull for a user's quota, which statfs does not report.
func (d *Disk) SetQuotaExceeded(isExceeded bool) { d.limitCapacity(isExceeded, isExceeded) }

// KeepFull is SetFull(true) beside another program that takes every freed block at once. With copiesOnWrite, an overwrite
// lacks space too. SetFull ends it.
func (d *Disk) KeepFull(copiesOnWrite bool) {
	d.updateState(func() { d.capacity, d.refusesOverwrites = 0, copiesOnWrite })
}

func (d *Disk) limitCapacity(isFull, isQuota bool) {
	d.updateState(func() {
		d.capacity, d.isQuota, d.refusesOverwrites = defaultCapacity, isQuota, false
		if isFull {
			d.capacity = d.measureUsage()
		}
	})
}

func (d *Disk) measureUsage() int64 {
	var usage int64
	// The callback skips files that vanish and returns no error.
	_ = filepath.WalkDir(d.backingDirectory, func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
			usage += roundUpToPage(info.Size())
		}
		return nil
	})
	return usage
}

func roundUpToPage(size int64) int64 { return (size + pageSize - 1) / pageSize * pageSize }

// hasSpaceLocked reports whether a file can grow from size to end.
func (d *Disk) hasSpaceLocked(size, end int64) bool {
	growth := roundUpToPage(end) - roundUpToPage(size)
	return growth <= 0 && !d.refusesOverwrites || d.capacity == defaultCapacity || d.measureUsage()+growth <= d.capacity
}

// runModification waits while the disk is stalled, and then runs modify under the mutex.
func (d *Disk) runModification(modify func() syscall.Errno) syscall.Errno {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for d.isStalled && !d.isDetached {
		d.changed.Wait()
	}
	if d.modificationsBeforeFault--; d.scheduledFault != nil && d.modificationsBeforeFault < 0 {
		d.scheduledFault()
		d.scheduledFault = nil
	}
	if d.isDetached {
		return syscall.EIO
	}
	return modify()
}

// runSync is runModification after the sync delay.
func (d *Disk) runSync(commit func() syscall.Errno) syscall.Errno {
	d.mutex.Lock()
	delay := d.syncDelay
	d.mutex.Unlock()
	time.Sleep(delay)
	return d.runModification(commit)
}
