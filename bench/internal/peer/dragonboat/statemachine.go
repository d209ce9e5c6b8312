package dragonboat

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/lni/dragonboat/v4/statemachine"
)

const versionSize = 8

// openDatabase opens the one Pebble instance that all shards of a process share. Its own WAL is off, as in Keelson:
// the Raft log provides durability, and each batch holds its applied index.
func openDatabase(directory string) (*pebble.DB, error) {
	options := &pebble.Options{
		DisableWAL: true, CacheSize: 1 << 30, MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold: 100, LBaseMaxBytes: 512 << 20, FormatMajorVersion: pebble.FormatNewest,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return pebble.Open(directory, options)
}

// stateMachine stores one shard's items under the shard's number. An item's version is the index of its log entry.
type stateMachine struct {
	database *pebble.DB
	shard    uint32
}

// appendKey appends the database key of key. The empty key holds the applied index.
func (s *stateMachine) appendKey(buffer, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, s.shard), key...)
}

func (s *stateMachine) Open(<-chan struct{}) (uint64, error) {
	response, err := s.readItem(nil)
	return response.version, err
}

func (s *stateMachine) Update(entries []statemachine.Entry) ([]statemachine.Entry, error) {
	batch := s.database.NewBatch()
	defer batch.Close()
	setItem := func(key, value []byte, version uint64) error {
		operation := batch.SetDeferred(4+len(key), versionSize+len(value))
		s.appendKey(operation.Key[:0], key)
		binary.LittleEndian.PutUint64(operation.Value, version)
		copy(operation.Value[versionSize:], value)
		return operation.Finish()
	}
	for index, entry := range entries {
		key, value := decodeCommand(entry.Cmd)
		if err := setItem(key, value, entry.Index); err != nil {
			return nil, err
		}
		entries[index].Result.Value = entry.Index
	}
	if err := setItem(nil, nil, entries[len(entries)-1].Index); err != nil {
		return nil, err
	}
	return entries, batch.Commit(pebble.NoSync)
}

// Lookup takes a key and returns a frame with the item's version and value.
func (s *stateMachine) Lookup(query any) (any, error) {
	return s.readItem(query.([]byte))
}

func (s *stateMachine) readItem(key []byte) (frame, error) {
	value, closer, err := s.database.Get(s.appendKey(make([]byte, 0, 4+len(key)), key))
	if errors.Is(err, pebble.ErrNotFound) {
		return frame{}, nil
	} else if err != nil {
		return frame{}, err
	}
	defer closer.Close()
	return frame{version: binary.LittleEndian.Uint64(value), body: append([]byte(nil), value[versionSize:]...)}, nil
}

// Sync has nothing to do, because snapshots are off: dragonboat never discards log entries, and replays them from
// the applied index that Open returns.
func (s *stateMachine) Sync() error { return nil }

func (s *stateMachine) PrepareSnapshot() (any, error) { return nil, errors.ErrUnsupported }

func (s *stateMachine) SaveSnapshot(any, io.Writer, <-chan struct{}) error {
	return errors.ErrUnsupported
}

func (s *stateMachine) RecoverFromSnapshot(io.Reader, <-chan struct{}) error {
	return errors.ErrUnsupported
}

func (s *stateMachine) Close() error { return nil }
