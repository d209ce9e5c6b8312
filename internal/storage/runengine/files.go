package runengine

import (
	"container/list"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

const (
	dataSuffix = ".run"
	// quarantineSuffix is appended to the name of a file that damage has set aside.
	quarantineSuffix = ".damaged"
	// reclaimDelay is the time for which a file that only the durable versions need may keep its space. It lets one sync
	// serve many merges.
	reclaimDelay = 2 * time.Second
)

// dataFile is a sequence of extents. Writes only append whole pages to it.
type dataFile struct {
	number uint64
	// isUnsynced is set after a write, before any version refers to that.
	isUnsynced, isDamaged atomic.Bool

	// Engine.mutex guards the following fields.

	// referenceCount counts segments of versions, and a writer. A file is obsolete once it has fallen to 0.
	referenceCount int
	// sizeBytes includes the padding, usedBytes all extents, and liveBytes the segments of current versions.
	sizeBytes, usedBytes, liveBytes int64
	// liveExtentBytes is the whole size of the extents of those segments.
	liveExtentBytes int64
	// holeCount counts the erased ranges that have clipped them.
	holeCount int
	// erasedBytes is the size of the blocks in those ranges. They stay part of liveBytes while any segment overlaps them.
	erasedBytes int64
	// toleratedBytes is the file's part of fileTable.toleratedBytes.
	toleratedBytes int64
	// isSparse files get no further extent, and their segments are rewritten.
	isSparse bool
	// isHeld is true during a writer's batch, whose extents count as used before they are live.
	isHeld bool
	// owners has every partition with a segment in the file.
	owners []*partitionState

	// fileTable.mutex guards the following fields.

	handle    wal.File
	userCount int
	// isRecent is true if the file was used since it last moved to the front of fileTable.open.
	isRecent bool
	element  *list.Element
}

func formatFileName(number uint64) string { return fmt.Sprintf("%012d%s", number, dataSuffix) }

// parseFileName also accepts the name of a quarantined file.
func parseFileName(name string) (number uint64, isValid bool) {
	digits, isData := strings.CutSuffix(strings.TrimSuffix(name, quarantineSuffix), dataSuffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, isData && err == nil
}

// classifyWriteError marks a lack of space or of descriptors, after which the write can be repeated.
func classifyWriteError(err error) error {
	if medium.IsFull(err) || isResourceError(err) {
		return fmt.Errorf("%w: %w", engine.ErrDiskFull, err)
	}
	return err
}

func isResourceError(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// fileTable keeps the recently used files open, by the CLOCK algorithm.
type fileTable struct {
	// toleratedBytes is the sum over all files. Engine.mutex guards it.
	toleratedBytes int64

	fileSystem   wal.FS
	directory    string
	maxOpenCount int

	// mutex is never held during I/O.
	mutex sync.Mutex
	// open holds each open *dataFile, the next to be closed last.
	open list.List
}

func (t *fileTable) getPath(number uint64) string {
	return filepath.Join(t.directory, formatFileName(number))
}

// tryAcquireHandle returns nil if file is not open. Otherwise releaseHandle must follow.
func (t *fileTable) tryAcquireHandle(file *dataFile) wal.File {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if file.handle != nil {
		file.userCount++
		file.isRecent = true
	}
	return file.handle
}

func (t *fileTable) releaseHandle(file *dataFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	file.userCount--
}

// useHandle runs action on the open file, which it creates if necessary.
func (t *fileTable) useHandle(file *dataFile, action func(wal.File) error) error {
	handle := t.tryAcquireHandle(file)
	if handle == nil {
		opened, _, err := t.fileSystem.OpenFile(t.getPath(file.number))
		if err != nil {
			return err
		}
		handle = t.addHandle(file, opened)
	}
	defer t.releaseHandle(file)
	return action(handle)
}

// addHandle acquires and returns the handle of file, which is opened unless another caller was faster.
func (t *fileTable) addHandle(file *dataFile, opened wal.File) wal.File {
	var surplus []wal.File
	t.mutex.Lock()
	if file.handle == nil {
		file.handle, file.element = opened, t.open.PushFront(file)
	} else {
		surplus = append(surplus, opened)
	}
	file.userCount++
	handle := file.handle
	for element := t.open.Back(); element != nil && t.open.Len() > t.maxOpenCount; {
		candidate := element.Value.(*dataFile)
		element = element.Prev()
		if candidate.isRecent {
			candidate.isRecent = false
			t.open.MoveToFront(candidate.element)
			element = t.open.Back()
		} else if candidate.userCount == 0 {
			surplus = append(surplus, t.detachHandleLocked(candidate))
		}
	}
	t.mutex.Unlock()
	for _, closed := range surplus {
		// A sync through a later descriptor reports an error of an earlier write.
		_ = closed.Close()
	}
	return handle
}

func (t *fileTable) detachHandleLocked(file *dataFile) wal.File {
	handle := file.handle
	t.open.Remove(file.element)
	file.handle, file.element = nil, nil
	return handle
}

// closeHandle takes a file that nobody uses.
func (t *fileTable) closeHandle(file *dataFile) error {
	t.mutex.Lock()
	if file.handle == nil {
		t.mutex.Unlock()
		return nil
	}
	handle := t.detachHandleLocked(file)
	t.mutex.Unlock()
	return handle.Close()
}

func (t *fileTable) closeAll() (err error) {
	for t.open.Len() > 0 {
		err = errors.Join(err, t.closeHandle(t.open.Front().Value.(*dataFile)))
	}
	return err
}

// newFileLocked returns a file with one reference. Its first write creates it.
func (e *Engine) newFileLocked() *dataFile {
	e.lastFileNumber++
	e.statistics.fileCount.Add(1)
	file := &dataFile{number: e.lastFileNumber, referenceCount: 1}
	e.erasure.existingFiles[file.number] = file
	return file
}

func (e *Engine) releaseFileLocked(file *dataFile) {
	file.referenceCount--
	if file.referenceCount == 0 {
		file.owners = nil
		e.obsoleteFiles = append(e.obsoleteFiles, file)
		e.common.OnWork()
	}
}

// The small runs in a shared file soon merge, which frees it at no cost. So its rewrite waits until only one part in
// toleratedDivisor is live, while the dead bytes of all such files are below the store's size over maxToleratedDivisor.
const toleratedDivisor, maxToleratedDivisor = 8, 16

// tolerateDeadBytesLocked reports whether the rewrite of file can wait.
func (t *fileTable) tolerateDeadBytesLocked(file *dataFile, needsRewrite bool, diskBytes int64) (isTolerated bool) {
	t.toleratedBytes -= file.toleratedBytes
	file.toleratedBytes = 0
	deadBytes := file.usedBytes - file.liveBytes
	isTolerated = needsRewrite && !file.isSparse && len(file.owners) > 1 && file.erasedBytes == 0 &&
		file.liveBytes > file.usedBytes/toleratedDivisor && t.toleratedBytes+deadBytes <= diskBytes/maxToleratedDivisor
	if isTolerated {
		file.toleratedBytes = deadBytes
		t.toleratedBytes += deadBytes
	}
	return isTolerated
}

// reviewFileLocked follows a decrease of the file's live bytes.
func (e *Engine) reviewFileLocked(file *dataFile) {
	if file.liveBytes == 0 {
		e.requestSyncLocked(reclaimDelay)
	}
	maxDeadBytes := file.liveBytes
	if e.erasure.files[file.number] != nil {
		// Range deletions free space at the same ratio as point deletes.
		maxDeadBytes = int64(deletedRatio * float64(file.usedBytes))
	}
	needsRewrite := !file.isHeld && max(file.usedBytes-file.liveBytes, file.erasedBytes) >= max(maxDeadBytes, e.options.Tuning.MinDeadBytes)
	if e.files.tolerateDeadBytesLocked(file, needsRewrite && e.erasure.files[file.number] == nil, e.diskBytes) {
		needsRewrite = false
	}
	// The rewrite of a damaged file verifies the rest of it. Otherwise a lost index would cost its extent at the next start.
	if file.isSparse || !needsRewrite && !file.isDamaged.Load() {
		return
	}
	e.markSparseLocked(file)
}

func (e *Engine) markSparseLocked(file *dataFile) {
	file.isSparse = true
	for _, owner := range file.owners {
		e.merges.requestReviewLocked(owner)
	}
}

// deleteFiles removes the obsolete files, and the quarantined ones if that is due.
func (e *Engine) deleteFiles() (hasDeleted bool, err error) {
	e.mutex.Lock()
	obsolete := e.obsoleteFiles
	e.obsoleteFiles = nil
	if len(e.unlistedFiles) > 0 && e.options.IsConfirmed() {
		obsolete, e.unlistedFiles = append(obsolete, e.unlistedFiles...), nil
	}
	e.mutex.Unlock()
	for _, file := range obsolete {
		err = errors.Join(err, e.files.closeHandle(file))
		if file.isDamaged.Load() {
			e.quarantineFile(formatFileName(file.number), file.sizeBytes)
		} else {
			err = errors.Join(err, ignoreAbsence(e.files.removeFile(file, &e.options)))
		}
		e.statistics.fileCount.Add(-1)
		e.mutex.Lock()
		e.diskBytes -= file.sizeBytes
		delete(e.erasure.files, file.number)
		delete(e.erasure.existingFiles, file.number)
		e.mutex.Unlock()
	}
	return len(obsolete) > 0, errors.Join(err, e.deleteQuarantinedFiles())
}

// removeFile leaves the disk to other work for about two thirds of the time that it takes to free a large file.
func (t *fileTable) removeFile(file *dataFile, options *Options) error {
	const minGradualBytes, maxPause = 4 << 20, 5 * time.Millisecond
	remover, isGradual := t.fileSystem.(wal.GradualRemover)
	if !isGradual || file.sizeBytes < minGradualBytes {
		return t.fileSystem.Remove(t.getPath(file.number))
	}
	start := options.GetTime()
	return remover.RemoveGradually(t.getPath(file.number), func() {
		options.Sleep(min(2*(options.GetTime()-start), maxPause))
		start = options.GetTime()
	})
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
