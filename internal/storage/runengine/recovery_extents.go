package runengine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// loadExtents reads the index of every listed extent, which is most of the time that Open takes.
func (r *recovery) loadExtents(partitions []*wire.ManifestPartition) error {
	var unread []*extent
	for _, stored := range partitions {
		for _, listed := range stored.Segments {
			position := extentPosition{listed.FileNumber, listed.Offset}
			if r.extents[position] != nil {
				continue
			}
			file, err := r.openListedFile(listed.FileNumber)
			if err != nil {
				return err
			}
			loaded := &extent{
				Descriptor: run.Descriptor{BlockBytes: listed.BlockBytes, IndexBytes: listed.IndexBytes, IndexChecksum: listed.IndexChecksum},
				file:       file, offset: int64(listed.Offset),
			}
			r.extents[position] = loaded
			switch {
			case r.isUnopened[file]:
				loaded.markIndexUnreadable()
			case loaded.offset+loaded.GetSize() > file.sizeBytes:
				r.markDamaged(file, fmt.Errorf("the file ends at offset %d", file.sizeBytes))
			default:
				unread = append(unread, loaded)
			}
		}
	}
	var takenCount atomic.Int64
	errs := make([]error, max(r.options.OpenConcurrency, 1))
	readIndexes := func(worker int) {
		for next := takenCount.Add(1) - 1; next < int64(len(unread)) && errs[worker] == nil; next = takenCount.Add(1) - 1 {
			errs[worker] = r.readIndex(unread[next])
		}
	}
	var group sync.WaitGroup
	for worker := 1; worker < min(len(errs), len(unread)); worker++ {
		group.Go(func() { readIndexes(worker) })
	}
	readIndexes(0)
	group.Wait()
	return errors.Join(errs...)
}

// locateIndex returns the file offset of the first page of the index, and the bounds of the index relative to that.
func (x *extent) locateIndex() (pageOffset int64, start, end int) {
	indexOffset := x.offset + int64(x.BlockBytes)
	start = int(indexOffset % wal.PageSize)
	return indexOffset - int64(start), start, start + int(x.IndexBytes)
}

func (x *extent) markIndexUnreadable() {
	x.index, x.isIndexUnreadable = run.MakePlaceholderIndex(x.Descriptor), true
}

// readIndex leaves an invalid index nil.
func (e *Engine) readIndex(loaded *extent) error {
	pageOffset, start, end := loaded.locateIndex()
	buffer := e.buffers.resizeBuffer(nil, wal.AlignUp(max(end, 1)))
	defer e.buffers.releaseBuffer(buffer)
	cause, err := e.confirmDamage(loaded.file, func() (err error) {
		if err := e.readPages(loaded.file, buffer, pageOffset, end); err != nil {
			return err
		}
		if len(bytes.TrimLeft(buffer[end:], "\x00")) == 0 {
			loaded.paddingBytes = int64(len(buffer) - end)
		}
		loaded.index, err = run.DecodeIndex(bytes.Clone(buffer[start:end]), loaded.Descriptor)
		return err
	})
	if cause != nil {
		e.markDamaged(loaded.file, cause)
	}
	if medium.IsMediumError(cause) {
		loaded.markIndexUnreadable()
	}
	return err
}

// openListedFile returns a damaged file without a size if the file is missing or cannot be opened.
func (r *recovery) openListedFile(number uint64) (*dataFile, error) {
	if file := r.listedFiles[number]; file != nil {
		return file, nil
	}
	file := &dataFile{number: number}
	file.isDamaged.Store(slices.Contains(r.damage.damagedFiles, number))
	r.listedFiles[number] = file
	r.lastFileNumber = max(r.lastFileNumber, number)
	cause, err := fs.ErrNotExist, error(nil)
	if r.hasFile(formatFileName(number)) {
		cause, err = r.confirmDamage(file, func() error {
			handle, size, err := r.options.FS.OpenFile(r.files.getPath(number))
			if err == nil {
				r.files.addHandle(file, handle)
				r.files.releaseHandle(file)
				file.sizeBytes, file.usedBytes = size, size
			}
			return err
		})
	}
	r.isUnopened[file] = medium.IsMediumError(cause)
	if err == nil && file.sizeBytes == 0 {
		r.markDamaged(file, cmp.Or(cause, io.ErrUnexpectedEOF))
	}
	return file, err
}
