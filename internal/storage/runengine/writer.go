package runengine

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

const (
	writeBufferBytes = 256 << 10
	// A write of a chunk from its own memory has at most maxUnbufferedBytes, because a sync of the WAL can queue behind it.
	maxUnbufferedBytes = 512 << 10
	// minAvailableBytes is left for the WAL, besides the space for a manifest record. It is less than a ballast file, so
	// that deletes can free a disk that another program has filled.
	minAvailableBytes = 1 << 20
	// With more than this, the small outputs of a batch need no further measurement.
	ampleSpareBytes = 8 << 20
)

// extentWriter turns sequences of rows, its outputs, into extents. The outputs of one batch can share pages. A batch is
// any number of beginOutput, addRow and finishOutput calls, then flushBatch, and then releaseBatchLocked, also after an error.
type extentWriter struct {
	engine  *Engine
	builder run.Builder
	// sharedFile takes this writer's small outputs.
	sharedFile *dataFile
	// onWrite, which may be nil, runs after each write to the disk.
	onWrite func(byteCount int)

	// buffer holds the bytes that follow the first fileBytes of file.
	file      *dataFile
	fileBytes int64
	buffer    []byte
	// heldFiles are referenced until the end of the batch.
	heldFiles    []*dataFile
	writtenBytes int64
	// spareBytes is the space that was expected to remain at the last measurement.
	spareBytes int64

	output outputState
}

// outputPlan describes an output before its first row.
type outputPlan struct {
	expectedBytes         int64
	isBase, hasItemFilter bool
	// appendTo, if it is not nil, holds the file that the output continues, and receives the one in which it ends.
	appendTo **dataFile
}

type outputState struct {
	outputPlan
	maxFileBytes int64
	// extentOffset is the start of the open extent in the writer's file, or -1.
	extentOffset int64
	segments     []segment
}

// beginOutput fails with engine.ErrDiskFull if the output is not expected to fit.
func (w *extentWriter) beginOutput(plan outputPlan) error {
	e := w.engine
	tuning := &e.options.Tuning
	if plan.expectedBytes >= tuning.MinOwnFileBytes || len(w.heldFiles) == 0 || w.spareBytes < ampleSpareBytes {
		w.spareBytes = e.options.GetAvailableBytes() - int64(len(manifestNames))*e.syncer.manifest.snapshotBytes.Load() - plan.expectedBytes
		if w.spareBytes < minAvailableBytes {
			return fmt.Errorf("%w: a run of %d bytes would leave %d bytes", engine.ErrDiskFull, plan.expectedBytes, w.spareBytes)
		}
	}
	// Files of equal size leave no small remainder.
	fileCount := plan.expectedBytes/(tuning.MaxFileBytes*3/4) + 1
	w.output = outputState{outputPlan: plan, extentOffset: -1, maxFileBytes: plan.expectedBytes/fileCount + tuning.MaxFileBytes/8}
	switch {
	case plan.appendTo != nil:
		w.output.maxFileBytes = tuning.MaxFileBytes / 2
	case plan.expectedBytes < tuning.MinOwnFileBytes:
		w.output.appendTo = &w.sharedFile
		w.output.maxFileBytes = tuning.MaxSharedFileBytes
	default:
		w.output.appendTo = new(*dataFile)
	}
	return nil
}

func (w *extentWriter) addRow(row *partition.Mutation, deletedBytes int64) error {
	if w.output.extentOffset >= 0 {
		// An extent ends between partition keys if it can. Its index does not tell where its deletes are, so the bytes that they
		// hide are limited too. measureBaseMerge would otherwise attribute them to the keys of the extent's puts.
		weight, limit := max(w.builder.MeasureWeight(), w.builder.DeletedBytes), w.engine.options.Tuning.MaxExtentBytes
		if weight >= limit && (w.builder.IsNewHash(row.Key) || weight >= limit+limit/8) {
			if err := w.finishExtent(); err != nil {
				return err
			}
		}
	}
	if w.output.extentOffset < 0 {
		if err := w.beginExtent(); err != nil {
			return err
		}
	}
	w.builder.AddRow(row)
	w.builder.DeletedBytes += deletedBytes
	if len(w.builder.Output) == 0 {
		return nil
	}
	return w.drainBuilder()
}

func (w *extentWriter) beginExtent() error {
	e := w.engine
	output := &w.output
	target := *output.appendTo
	if target == nil || target != w.file || w.fileBytes+int64(len(w.buffer)) >= output.maxFileBytes {
		if err := w.flushBatch(); err != nil {
			return err
		}
		e.mutex.Lock()
		if target == nil || target.referenceCount == 0 || target.isSparse || target.toleratedBytes > 0 ||
			target.isDamaged.Load() || target.sizeBytes >= output.maxFileBytes {
			target = e.newFileLocked()
		} else {
			target.referenceCount++
		}
		w.file, w.fileBytes, target.isHeld = target, target.sizeBytes, true
		e.mutex.Unlock()
		w.heldFiles = append(w.heldFiles, target)
		*output.appendTo = target
	}
	output.extentOffset = w.fileBytes + int64(len(w.buffer))
	w.builder.Reset(e.lastSalt.Add(1<<20), e.options.Tuning.BlockBytes)
	w.builder.HasItemFilter = output.hasItemFilter
	return nil
}

// writePortable is a whole output, which consists of a verified portable extent. Its bytes are stored as they are.
func (w *extentWriter) writePortable(plan outputPlan, portable []byte) ([]segment, error) {
	index, descriptor, err := run.OpenPortable(portable)
	if err == nil {
		err = w.beginOutput(plan)
	}
	if err == nil {
		err = w.beginExtent()
	}
	if err != nil {
		return nil, err
	}
	w.addSegment(index, descriptor)
	if err := w.appendBytes(portable[:descriptor.GetSize()]); err != nil {
		return nil, err
	}
	return w.finishOutput()
}

func (w *extentWriter) drainBuilder() error {
	output := w.builder.Output
	w.builder.Output = output[:0]
	return w.appendBytes(output)
}

func (w *extentWriter) appendBytes(data []byte) error {
	if w.buffer == nil {
		w.buffer = wal.AllocateAligned(writeBufferBytes)[:0]
	}
	for len(w.buffer) == 0 && len(data) >= writeBufferBytes && len(wal.AlignBuffer(data)) == len(data) {
		count := min(len(data)&^(wal.PageSize-1), maxUnbufferedBytes)
		if err := w.writePages(data[:count], count); err != nil {
			return err
		}
		data = data[count:]
	}
	for rest := data; len(rest) > 0; {
		count := min(len(rest), cap(w.buffer)-len(w.buffer))
		w.buffer = append(w.buffer, rest[:count]...)
		rest = rest[count:]
		if len(w.buffer) == cap(w.buffer) {
			if err := w.flushBatch(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *extentWriter) finishExtent() error {
	filterBits := run.SmallRunFilterBits
	if w.output.isBase {
		filterBits = run.DefaultFilterBits
	}
	w.addSegment(w.builder.Finish(filterBits))
	return w.drainBuilder()
}

// addSegment ends the open extent.
func (w *extentWriter) addSegment(index *run.Index, descriptor run.Descriptor) {
	finished := &extent{Descriptor: descriptor, index: index, file: w.file, offset: w.output.extentOffset}
	w.output.segments = append(w.output.segments, makeSegment(finished, index.Range))
	w.output.extentOffset = -1
}

// finishOutput returns the segments, which are readable after flushBatch.
func (w *extentWriter) finishOutput() ([]segment, error) {
	var err error
	if w.output.extentOffset >= 0 {
		err = w.finishExtent()
	}
	segments := w.output.segments
	w.output = outputState{}
	return segments, err
}

// flushBatch writes the buffer, padded to whole pages.
func (w *extentWriter) flushBatch() error {
	if len(w.buffer) == 0 {
		return nil
	}
	pages := w.buffer[:wal.AlignUp(len(w.buffer))]
	clear(pages[len(w.buffer):])
	err := w.writePages(pages, len(w.buffer))
	if err == nil {
		w.buffer = w.buffer[:0]
	}
	return err
}

// writePages appends aligned memory to the file. Its first usedBytes belong to extents.
func (w *extentWriter) writePages(pages []byte, usedBytes int) error {
	e := w.engine
	err := e.files.useHandle(w.file, func(handle wal.File) error {
		_, err := handle.WriteAt(pages, w.fileBytes)
		return err
	})
	if err != nil {
		return classifyWriteError(err)
	}
	w.file.isUnsynced.Store(true)
	w.fileBytes += int64(len(pages))
	w.writtenBytes += int64(len(pages))
	e.mutex.Lock()
	w.file.sizeBytes = w.fileBytes
	w.file.usedBytes += int64(usedBytes)
	e.diskBytes += int64(len(pages))
	e.mutex.Unlock()
	if w.onWrite != nil {
		w.onWrite(len(pages))
	}
	return nil
}

// releaseBatchLocked follows the installation of the batch's segments. It returns the number of bytes written.
func (w *extentWriter) releaseBatchLocked() (writtenBytes int64) {
	for _, file := range w.heldFiles {
		file.isHeld = false
		w.engine.reviewFileLocked(file)
		w.engine.releaseFileLocked(file)
	}
	clear(w.heldFiles)
	writtenBytes = w.writtenBytes
	w.heldFiles, w.file, w.buffer, w.writtenBytes, w.output = w.heldFiles[:0], nil, w.buffer[:0], 0, outputState{}
	return writtenBytes
}

// addOwnerLocked precedes the installation of segments in a version of p.
func addOwnerLocked(p *partitionState, segments []segment) {
	for _, added := range segments {
		if file := added.extent.file; len(file.owners) == 0 || file.owners[len(file.owners)-1] != p {
			file.owners = append(file.owners, p)
		}
	}
}
