package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// A damaged table is replaced, in memory, by one that holds its readable rows under their sequence numbers.
// journal/damaged-tables.md tells why Pebble's Excise is not used.

// salvagedSuffix marks a complete replacement that a node had not renamed to its table yet.
const salvagedSuffix = ".salvaged"

// tableFile is what the MANIFEST says about a table.
type tableFile struct {
	path   string
	size   int64
	bounds keys.Range
}

func makeTableFile(path string, table pebble.TableInfo) tableFile {
	bounds := keys.Range{Start: table.Smallest.UserKey, End: table.Largest.UserKey}
	if !table.Largest.IsExclusiveSentinel() {
		bounds.End = findRowEnd(bounds.End)
	}
	return tableFile{path: path, size: int64(table.Size), bounds: bounds}
}

// findRowEnd returns the lowest storage key above all that a Pebble key holds.
func findRowEnd(pebbleKey []byte) []byte {
	if isSessionKey(pebbleKey) {
		return keys.MakePrefixEnd(pebbleKey)
	}
	return keys.MakeKeyRange(pebbleKey).End
}

// checkTable verifies every block of a table, and replaces a damaged one.
func (s *Store) checkTable(table tableFile) error {
	name := s.overlay.PathBase(table.path)
	if _, err := s.overlay.Stat(table.path); errors.Is(err, fs.ErrNotExist) {
		// The file of lost ranges accounts for this replacement.
		content, err := s.readFile(table.path + salvagedSuffix)
		if err == nil {
			err = s.overlay.addFile(name, content)
		}
		if dropDamageError(err) != nil {
			return err
		}
	}
	options, readable := s.makePebbleOptions(), &exactReadable{size: table.size}
	reader, cause := s.openTable(table.path, readable, options)
	if cause == nil {
		defer reader.Close()
		cause = s.validateTable(table, reader)
	}
	if cause == nil || dropDamageError(cause) != nil {
		return cause
	}
	writerOptions := options.MakeWriterOptions(0, pebbleFormat.MaxTableFormat())
	var output objstorage.MemObj
	copier := tableCopier{reader: reader, writer: sstable.NewRawWriter(&output, writerOptions), bounds: table.bounds}
	if err := errors.Join(copier.copyTable(), copier.writer.Close(), readable.failure); err != nil {
		return err
	}
	s.addDamage(table.path, cause, copier.lost...)
	return s.overlay.addFile(name, output.Data())
}

// openTable also fails if the footer, the metaindex or the properties are damaged.
func (s *Store) openTable(path string, readable *exactReadable, options *pebble.Options) (*sstable.Reader, error) {
	file, err := s.overlay.Open(path)
	if err != nil {
		return nil, err
	}
	readable.file = file
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return reader, nil
}

func (s *Store) validateTable(table tableFile, reader *sstable.Reader) error {
	info, err := s.overlay.Stat(table.path)
	if err != nil {
		return err
	}
	if info.Size() != table.size {
		return fmt.Errorf("%w: the table has %d bytes, expected %d", medium.ErrUnreadable, info.Size(), table.size)
	}
	return reader.ValidateBlockChecksums()
}

// dropDamageError returns nil if err is explained by damage.
func dropDamageError(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, medium.ErrUnreadable) || errors.Is(err, io.EOF) ||
		errors.Is(err, fs.ErrNotExist) {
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
	if len(resumeKey) > bucketKeyLength && isSessionKey(resumeKey) {
		return findRowEnd(resumeKey[:bucketKeyLength])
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
