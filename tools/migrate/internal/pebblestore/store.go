// Package pebblestore reads the applied data of formats 1 and 2: one Pebble instance for all partitions of a store.
//
// It changes no file. What it repairs exists only in memory, so a process that follows a crash finds the same rows and
// the same lost ranges. Pebble's own WAL was off, because the node's WAL can redo every change.
package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The suffixes of the files next to Pebble's directory.
const (
	// lostRangesSuffix names the file with the lost ranges that the progress records may lack.
	lostRangesSuffix = ".lost-ranges"
	// corruptSuffix names the file with which a node has declared all tables invalid.
	corruptSuffix = ".corrupt"
	// manifestSizeSuffix names the file with the synced size and the name of the MANIFEST. Release 0.1.0 has none.
	manifestSizeSuffix = ".manifest-size"
)

// Options configures Open. No field may be nil.
type Options struct {
	FileSystem vfs.FS
	// ReadRetryTime is the time for which a read must fail to count as damage.
	ReadRetryTime time.Duration
	Logger        *slog.Logger
	// OnTableChecked follows the check of each table.
	OnTableChecked func(checkedCount, tableCount int)
}

// Store is an open Pebble directory.
type Store struct {
	// Progress holds the encoded progress record of each partition.
	Progress map[id.Partition][]byte
	// LostRanges holds the keys whose rows are arbitrary.
	LostRanges keys.RangeSet
	// IsDamaged can be true without LostRanges: the store may then lack its latest flushes.
	IsDamaged bool

	directory string
	options   Options
	overlay   *overlayFS
	// instance is nil if no table is readable.
	instance *pebble.DB
}

// Open verifies the checksums of all tables in directory, and salvages the damaged ones. Damage is no error.
func Open(directory string, options Options) (*Store, error) {
	options.FileSystem = &retryingFS{FS: options.FileSystem, retryTime: options.ReadRetryTime}
	s := &Store{
		Progress: map[id.Partition][]byte{}, directory: directory, options: options, overlay: newOverlayFS(options.FileSystem),
	}
	err := s.loadLostRanges()
	if err == nil {
		err = s.openInstance()
	}
	if errors.Is(err, errTablesUnknown) {
		s.addDamage(directory, err, keys.MakeFullRange())
		err = nil
	}
	if err == nil {
		err = s.loadProgress()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", directory, err), s.Close())
	}
	return s, nil
}

// Close releases the files.
func (s *Store) Close() error {
	if s.instance == nil {
		return nil
	}
	return s.instance.Close()
}

func (s *Store) addDamage(path string, cause error, lost ...keys.Range) {
	s.options.Logger.Warn("found a damaged file", "path", path, "cause", cause.Error(), "lost_ranges", fmt.Sprint(lost))
	s.IsDamaged = true
	for _, keyRange := range lost {
		s.LostRanges = s.LostRanges.Add(keyRange)
	}
}

func (s *Store) loadLostRanges() error {
	path := s.directory + lostRangesSuffix
	data, err := s.readCheckedFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case errors.Is(err, medium.ErrUnreadable):
		s.addDamage(path, err, keys.MakeFullRange())
	case err != nil:
		return err
	default:
		var lost []keys.Range
		for mutation := range partition.Batch(data).IterateMutations() {
			lost = append(lost, keys.Range{Start: mutation.Key, End: mutation.Value})
		}
		s.addDamage(s.directory, errors.New("the node had not repaired earlier damage"), lost...)
	}
	return nil
}

func makeProgressRange() keys.Range {
	prefix := keys.MakeProgressKey(0)
	prefix = prefix[:len(prefix)-8]
	return keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)}
}

func (s *Store) loadProgress() error {
	progressRange := makeProgressRange()
	return s.ScanRows(progressRange, func(key, value []byte) error {
		if err := new(wire.Progress).UnmarshalVT(value); err != nil {
			s.addDamage(s.directory, fmt.Errorf("progress record %x: %w", key, err), keys.MakeKeyRange(bytes.Clone(key)))
			return nil
		}
		s.Progress[id.Partition(binary.BigEndian.Uint64(key[len(progressRange.Start):]))] = append([]byte{}, value...)
		return nil
	})
}

// ScanRows visits the rows of keyRange in key order, until visit fails. The arguments of visit are valid only during
// its call. The bounds of keyRange must not lie among the session records of a partition.
func (s *Store) ScanRows(keyRange keys.Range, visit func(key, value []byte) error) error {
	if s.instance == nil {
		return nil
	}
	iterator, err := s.instance.NewIter(&pebble.IterOptions{LowerBound: keyRange.Start, UpperBound: keyRange.End})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = err == nil && iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil {
			break
		}
		if isSessionKey(iterator.Key()) {
			err = visitBucket(iterator.Key(), value, visit)
		} else {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

// The session records whose keys share the first bucketKeyLength bytes are stored under that prefix as one bucket. Its
// value is a partition.Batch on the rest of the keys, which grew through Pebble's concatenating merge operator.
const scopeOffset, kindOffset, bucketKeyLength = 16, 17, 24

func isSessionKey(key []byte) bool {
	return len(key) > kindOffset && key[scopeOffset] == 0 && key[kindOffset] == byte(keys.KindSession)
}

func visitBucket(bucketKey []byte, bucket partition.Batch, visit func(key, value []byte) error) error {
	values := map[string][]byte{}
	for mutation := range bucket.IterateMutations() {
		switch mutation.Operation {
		case partition.OperationDeleteRange:
			maps.DeleteFunc(values, func(suffix string, _ []byte) bool {
				return suffix >= string(mutation.Key) && suffix < string(mutation.Value)
			})
		case partition.OperationDelete:
			delete(values, string(mutation.Key))
		default:
			values[string(mutation.Key)] = mutation.Value
		}
	}
	for _, suffix := range slices.Sorted(maps.Keys(values)) {
		if err := visit(slices.Concat(bucketKey, []byte(suffix)), values[suffix]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) readFile(path string) ([]byte, error) {
	file, err := s.options.FileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// readCheckedFile returns the content of a file before its checksum.
func (s *Store) readCheckedFile(path string) ([]byte, error) {
	const checksumBytes = 8
	data, err := s.readFile(path)
	if err != nil {
		return nil, err
	}
	length := len(data) - checksumBytes
	if length < 0 || binary.BigEndian.Uint64(data[length:]) != xxh3.Hash(data[:length]) {
		return nil, fmt.Errorf("%w: checksum mismatch", medium.ErrUnreadable)
	}
	return data[:length], nil
}
