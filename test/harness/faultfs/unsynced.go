package faultfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
)

// Loss selects what a power loss does to unsynced writes.
type Loss int

// The kinds of loss.
const (
	// LossTruncate reverts every unsynced page, file size and directory change.
	LossTruncate Loss = iota
	// LossZero reverts every unsynced page but keeps file sizes, so that appended data becomes zeros.
	LossZero
	// LossRandom reverts a random half of the unsynced pages and a random suffix of the directory changes.
	LossRandom
)

// unsyncedFile is the undo log of one file since its last successful sync.
type unsyncedFile struct {
	file       *os.File
	syncedSize int64
	pages      map[int64]*unsyncedPage
}

type unsyncedPage struct {
	// synced is the durable content, or nil for zeros.
	synced []byte
	// hasFailed means that writeback failed, so that later syncs skip the page.
	hasFailed bool
}

var zeroPage = make([]byte, pageSize)

// prepareChangeLocked checks the space for extending the file to end, and starts its undo log.
func (d *Disk) prepareChangeLocked(h *handle, end int64) (*unsyncedFile, error) {
	info, err := h.file.Stat()
	if err != nil {
		return nil, err
	}
	if !d.hasSpaceLocked(info.Size(), end) {
		if d.isQuota {
			return nil, syscall.EDQUOT
		}
		return nil, syscall.ENOSPC
	}
	if d.unsyncedFiles[h.inode] == nil {
		descriptor, err := duplicateDescriptor(h.file)
		if err != nil {
			return nil, err
		}
		d.unsyncedFiles[h.inode] = &unsyncedFile{descriptor, info.Size(), map[int64]*unsyncedPage{}}
	}
	return d.unsyncedFiles[h.inode], nil
}

// savePages records the durable content of the pages in [start, end).
func (u *unsyncedFile) savePages(start, end int64) error {
	for offset := start / pageSize * pageSize; offset < end; offset += pageSize {
		if page := u.pages[offset]; page != nil {
			page.hasFailed = false
			continue
		}
		page := &unsyncedPage{}
		if offset < u.syncedSize {
			content := make([]byte, pageSize)
			if _, err := u.file.ReadAt(content, offset); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			if !bytes.Equal(content, zeroPage) {
				page.synced = content
			}
		}
		u.pages[offset] = page
	}
	return nil
}

func (d *Disk) syncFileLocked(inode uint64, name string) error {
	unsynced := d.unsyncedFiles[inode]
	if unsynced == nil {
		return nil
	}
	if isMatch, _ := filepath.Match(d.failingSyncPattern, name); isMatch {
		d.failingSyncPattern = ""
		d.failedSyncCount++
		for _, page := range unsynced.pages {
			page.hasFailed = true
		}
		return syscall.EIO
	}
	maps.DeleteFunc(unsynced.pages, func(_ int64, page *unsyncedPage) bool { return !page.hasFailed })
	if len(unsynced.pages) == 0 {
		delete(d.unsyncedFiles, inode)
		return unsynced.file.Close()
	}
	info, err := unsynced.file.Stat()
	if err != nil {
		return err
	}
	unsynced.syncedSize = info.Size()
	return nil
}

// keepInTrashLocked links the file at path into the trash, if it exists, and logs the move back.
func (d *Disk) keepInTrashLocked(path string) {
	d.trashCount++
	trashPath := filepath.Join(d.trashDirectory, strconv.Itoa(d.trashCount))
	if os.Link(path, trashPath) == nil {
		d.directoryUndoLog = append(d.directoryUndoLog, func() error { return os.Rename(trashPath, path) })
	}
}

// syncDirectoriesLocked makes all directory changes durable, as a journaling file system does.
func (d *Disk) syncDirectoriesLocked() error {
	d.directoryUndoLog = nil
	if d.trashCount == 0 {
		return nil
	}
	d.trashCount = 0
	return errors.Join(os.RemoveAll(d.trashDirectory), os.Mkdir(d.trashDirectory, 0o700))
}

// SyncAll makes everything durable. It precedes a direct change of the backing directory.
func (d *Disk) SyncAll() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.clearUndoLogsLocked()
}

func (d *Disk) clearUndoLogsLocked() error {
	err := d.syncDirectoriesLocked()
	for inode, unsynced := range d.unsyncedFiles {
		err = errors.Join(err, unsynced.file.Close())
		delete(d.unsyncedFiles, inode)
	}
	return err
}

// LoseUnsyncedWrites applies a power loss and returns the number of reverted pages. No process may be using the disk.
func (d *Disk) LoseUnsyncedWrites(loss Loss, random *rand.Rand) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	pageCount := 0
	for _, inode := range slices.Sorted(maps.Keys(d.unsyncedFiles)) {
		count, err := d.unsyncedFiles[inode].revertPages(loss, random)
		if err != nil {
			return 0, fmt.Errorf("revert unsynced pages: %w", err)
		}
		pageCount += count
	}
	keptCount := 0
	if loss == LossRandom {
		keptCount = random.IntN(len(d.directoryUndoLog) + 1)
	}
	for _, undo := range slices.Backward(d.directoryUndoLog[keptCount:]) {
		if err := undo(); err != nil {
			return 0, fmt.Errorf("revert a directory change: %w", err)
		}
	}
	return pageCount, d.clearUndoLogsLocked()
}

func (u *unsyncedFile) revertPages(loss Loss, random *rand.Rand) (int, error) {
	info, err := u.file.Stat()
	if err != nil {
		return 0, err
	}
	size := info.Size()
	if loss == LossTruncate {
		size = min(size, u.syncedSize)
	}
	pageCount := 0
	for _, offset := range slices.Sorted(maps.Keys(u.pages)) {
		page := u.pages[offset]
		if loss == LossRandom && !page.hasFailed && random.IntN(2) == 0 {
			continue
		}
		content := page.synced
		if content == nil {
			content = zeroPage
		}
		if _, err := u.file.WriteAt(content, offset); err != nil {
			return 0, err
		}
		pageCount++
	}
	return pageCount, u.file.Truncate(size)
}
