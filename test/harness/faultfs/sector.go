package faultfs

import (
	"os"
	"slices"
	"syscall"
)

// sector is one page of a file.
type sector struct {
	inode  uint64
	offset int64
	// file keeps the inode number from being reused.
	file *os.File
}

// FailSector makes every read of the page at offset of a file in the backing directory fail with EIO, also after a
// rename of the file.
func (d *Disk) FailSector(backingPath string, offset int64) error {
	file, err := os.Open(backingPath)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		failed := sector{inode: info.Sys().(*syscall.Stat_t).Ino, offset: offset / pageSize * pageSize, file: file}
		d.updateState(func() { d.failedSectors = append(d.failedSectors, failed) })
	}
	return err
}

// RestoreSectors ends the effect of every FailSector.
func (d *Disk) RestoreSectors() {
	d.updateState(func() {
		for _, failed := range d.failedSectors {
			_ = failed.file.Close() // It has only been held open.
		}
		d.failedSectors = nil
	})
}

func (d *Disk) isUnreadable(inode uint64, start, end int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.ContainsFunc(d.failedSectors, func(failed sector) bool {
		return failed.inode == inode && start < failed.offset+pageSize && end > failed.offset
	})
}
