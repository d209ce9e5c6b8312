package pebbleengine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/dilworth-freight/keelson/internal/base/keys"
)

// A damaged table is replaced by one with the same number and size that holds its readable rows, under their sequence
// numbers. Neither the MANIFEST nor any other table changes.
//
// Pebble's Excise was rejected. An excise of the table's bounds deletes the intact rows of all levels, which for a level 0
// table is nearly the whole store. A narrower one ignores a failed seek in a table and then drops rows outside its span
// (journal/damaged-tables.md).

// salvagedSuffix marks a complete replacement that has not been renamed to its table yet.
const salvagedSuffix = ".salvaged"

// tableFile is what the MANIFEST says about a table.
type tableFile struct {
	path   string
	size   int64
	bounds keys.Range
}

func makeTableFile(path string, table *pebble.SSTableInfo) tableFile {
	bounds := keys.Range{Start: table.Smallest.UserKey, End: table.Largest.UserKey}
	if !table.Largest.IsExclusiveSentinel() {
		bounds.End = findRowEnd(bounds.End)
	}
	return tableFile{path: path, size: int64(table.Size), bounds: bounds} //nolint:gosec // It is the size of a file.
}

// findRowEnd returns the lowest storage key above all that a Pebble key holds.
func findRowEnd(pebbleKey []byte) []byte {
	if isSessionKey(pebbleKey) {
		return keys.MakePrefixEnd(pebbleKey)
	}
	return keys.MakeKeyRange(pebbleKey).End
}

// checkTableFile returns as cause why the file cannot be the table. It completes a salvage that a crash interrupted.
func (e *Engine) checkTableFile(table tableFile) (cause, err error) {
	info, err := e.fileSystem.Stat(table.path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := e.renameFile(table.path+salvagedSuffix, table.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		info, err = e.fileSystem.Stat(table.path)
	}
	switch {
	case isTableDamage(err):
		return err, nil
	case err == nil && info.Size() != table.size:
		return fmt.Errorf("the table has %d bytes, expected %d", info.Size(), table.size), nil
	default:
		return nil, err
	}
}

// salvageTable replaces a table and quarantines the original. Pebble must be closed.
func (e *Engine) salvageTable(table tableFile, cause error) error {
	e.waitForSalvageSpace(table.size)
	options := e.makeOfflineOptions()
	readable := &exactReadable{size: table.size}
	reader, err := e.openTable(table.path, readable, options)
	if err != nil {
		return err
	}
	if reader != nil {
		defer reader.Close()
	}
	content, lost, err := buildReplacement(reader, table, options)
	if err := errors.Join(err, readable.failure); err != nil {
		return err
	}
	if err := e.recordDamage(table.path, cause, lost); err != nil {
		return err
	}
	if err := e.writeFileAtomically(table.path+salvagedSuffix, content); err != nil {
		return err
	}
	if err := e.quarantineFile(table.path); err != nil {
		return err
	}
	return e.renameFile(table.path+salvagedSuffix, table.path)
}

// waitForSalvageSpace returns when a replacement of sizeBytes fits next to its original, or the store closes.
func (e *Engine) waitForSalvageSpace(sizeBytes int64) {
	for attemptCount := 0; !e.closing.Load(); attemptCount++ {
		usage, err := e.fileSystem.GetDiskUsage(e.directory)
		if err != nil || usage.AvailBytes >= uint64(sizeBytes)+minMetadataSpace {
			return
		}
		if attemptCount == 0 {
			e.options.Logger.Warn("the disk is full; the salvage of a damaged table waits for space", "required_bytes", sizeBytes)
		}
		time.Sleep(diskFullRetryDelay)
	}
}

// openTable returns nil if the file is missing, or if its footer, metaindex or properties are damaged.
func (e *Engine) openTable(path string, readable *exactReadable, options *pebble.Options) (*sstable.Reader, error) {
	file, err := e.fileSystem.Open(path)
	if isTableDamage(err) {
		return nil, nil //nolint:nilnil // See above.
	}
	if err != nil {
		return nil, err
	}
	readable.file = file
	readerOptions := options.MakeReaderOptions()
	readerOptions.Filters = nil
	reader, err := sstable.NewReader(context.Background(), readable, readerOptions)
	if err != nil {
		return nil, errors.Join(dropDamageError(err), file.Close())
	}
	return reader, nil
}

// dropDamageError returns nil if err is explained by damage.
func dropDamageError(err error) error {
	if pebble.IsCorruptionError(err) || isTableDamage(err) {
		return nil
	}
	return err
}

// exactReadable reads exactly the requested bytes. A read-ahead would spread an unreadable sector over intact blocks.
type exactReadable struct {
	file sstable.ReadableFile
	size int64
	// failure is the last error that was not damage. The salvage must not take the block for lost.
	failure error
}

func (r *exactReadable) ReadAt(_ context.Context, buffer []byte, offset int64) error {
	_, err := r.file.ReadAt(buffer, offset)
	if dropDamageError(err) != nil {
		r.failure = err
	}
	return err
}

func (r *exactReadable) Close() error { return r.file.Close() }
func (r *exactReadable) Size() int64  { return r.size }

func (r *exactReadable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(r))
}

// buildReplacement returns a table of table.size bytes with the readable rows of reader, which may be nil.
func buildReplacement(reader *sstable.Reader, table tableFile, options *pebble.Options) (content []byte, lost keys.RangeSet, err error) {
	// Without a filter, and with the same or a better compression, the rows need less space than before.
	writerOptions := options.MakeWriterOptions(0, pebbleFormat.MaxTableFormat())
	writerOptions.FilterPolicy = nil
	for _, attempt := range []struct {
		reader      *sstable.Reader
		compression *sstable.CompressionProfile
	}{{reader, sstable.FastestCompression}, {reader, sstable.ZstdCompression}, {nil, sstable.NoCompression}} {
		writerOptions.Compression = attempt.compression
		var output objstorage.MemObj
		copier := tableCopier{reader: attempt.reader, writer: sstable.NewRawWriter(&output, writerOptions), bounds: table.bounds}
		if err := errors.Join(copier.copyTable(), copier.writer.Close()); err != nil {
			return nil, nil, err
		}
		// A reader finds the footer at the end of the file, and everything else by its offset from the start.
		if data := output.Data(); int64(len(data)) <= table.size {
			footerStart := len(data) - writerOptions.TableFormat.FooterSize()
			return slices.Concat(data[:footerStart], make([]byte, table.size-int64(len(data))), data[footerStart:]), copier.lost, nil
		}
	}
	return nil, nil, fmt.Errorf("an empty table needs more than %d bytes", table.size)
}

// tableCopier copies what is readable, and collects the ranges of the rest.
type tableCopier struct {
	reader *sstable.Reader
	writer sstable.RawWriter
	bounds keys.Range
	lost   keys.RangeSet
	// gapStart is the start of the lost range if the next read fails.
	gapStart []byte
}

func (c *tableCopier) copyTable() error {
	if c.reader == nil {
		c.lost = c.lost.Add(c.bounds)
		return nil
	}
	if err := c.copyRangeDeletions(); err != nil {
		if dropDamageError(err) != nil {
			return err
		}
		// Deleted rows of lower levels reappear anywhere within the bounds.
		c.lost = c.lost.Add(c.bounds)
	}
	c.gapStart = c.bounds.Start
	resumeKeys := c.listResumeKeys()
	for seekKey, isAfterGap := c.bounds.Start, false; ; isAfterGap = true {
		lastKey, err := c.copyRows(seekKey, isAfterGap)
		if err == nil || dropDamageError(err) != nil {
			return err
		}
		next := slices.IndexFunc(resumeKeys, func(key []byte) bool { return bytes.Compare(key, lastKey) > 0 })
		if next < 0 {
			c.lost = c.lost.Add(keys.Range{Start: c.gapStart, End: c.bounds.End})
			return nil
		}
		seekKey = resumeKeys[next]
		resumeKeys = resumeKeys[next+1:]
	}
}

func (c *tableCopier) copyRangeDeletions() error {
	iterator, err := c.reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if iterator == nil || err != nil {
		return err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		if err := c.writer.EncodeSpan(span.Clone()); err != nil {
			return err
		}
	}
	return err
}

// copyRows copies from seekKey to the end of the table or to a damaged block. It returns the last key that it has copied,
// or seekKey.
func (c *tableCopier) copyRows(seekKey []byte, isAfterGap bool) (lastKey []byte, err error) {
	iterator, err := c.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return seekKey, err
	}
	defer iterator.Close()
	row := iterator.SeekGE(seekKey, 0)
	if isAfterGap && iterator.Error() == nil {
		// No row below seekKey is copied, and seekKey follows a whole block.
		c.lost = c.lost.Add(keys.Range{Start: c.gapStart, End: findGapEnd(seekKey)})
		c.gapStart = bytes.Clone(seekKey)
	}
	lastKey = bytes.Clone(seekKey)
	for ; row != nil; row = iterator.Next() {
		value, _, err := row.Value(nil)
		if err != nil {
			return lastKey, err
		}
		if err := c.writer.Add(row.K, value, false); err != nil {
			return lastKey, err
		}
		lastKey = append(lastKey[:0], row.K.UserKey...)
		// Older operands of a merge may follow in the next block. Any other row hides its older versions.
		c.gapStart = bytes.Clone(lastKey)
		if row.Kind() != pebble.InternalKeyKindMerge {
			c.gapStart = append(c.gapStart, 0)
		}
	}
	return lastKey, iterator.Error()
}

// findGapEnd returns the lowest storage key above all that the Pebble keys below resumeKey hold.
func findGapEnd(resumeKey []byte) []byte {
	if bucketKey, suffix := splitKey(resumeKey); suffix != nil {
		return findRowEnd(bucketKey)
	}
	return resumeKey
}

// listResumeKeys returns, in order, keys at which a copy may continue after a damaged block: the successor of each
// block's upper bound. If the index is damaged too, it returns one key above the last damaged block.
func (c *tableCopier) listResumeKeys() (resumeKeys [][]byte) {
	layout, err := c.reader.Layout()
	if err != nil {
		return c.findLastResumeKey()
	}
	for _, handle := range layout.Index {
		buffer, err := c.reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.Index, colblk.InitIndexBlockMetadata)
		if err != nil {
			return c.findLastResumeKey()
		}
		var index colblk.IndexIter
		err = index.InitHandle(c.reader.Comparer, buffer, sstable.NoTransforms)
		for isValid := err == nil && index.First(); isValid; isValid = index.Next() {
			resumeKeys = append(resumeKeys, append(bytes.Clone(index.Separator()), 0))
		}
		_ = index.Close() // It only releases the buffer.
	}
	// The last bound is shortened to an arbitrary key above the table.
	return resumeKeys[:max(len(resumeKeys)-1, 0)]
}

func (c *tableCopier) findLastResumeKey() [][]byte {
	iterator, err := c.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil
	}
	defer iterator.Close()
	var lowestKey []byte
	for row := iterator.Last(); row != nil; row = iterator.Prev() {
		lowestKey = append(lowestKey[:0], row.K.UserKey...)
	}
	if lowestKey == nil {
		return nil
	}
	// A newer version of lowestKey may be in the damaged block.
	return [][]byte{append(lowestKey, 0)}
}
