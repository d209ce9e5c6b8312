package datadir

import (
	"encoding/binary"
	"fmt"
	"os"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"
)

// A message file holds a protobuf message followed by its XXH3.
const messageChecksumBytes = 8

func writeMessageFile(path string, message proto.Message) error {
	data, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return WriteFileAtomically(path, binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)))
}

func readMessageFile(path string, message proto.Message) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	size := len(data) - messageChecksumBytes
	if size < 0 || binary.LittleEndian.Uint64(data[size:]) != xxh3.Hash(data[:size]) {
		return fmt.Errorf("%s has a wrong checksum", path)
	}
	if err := proto.Unmarshal(data[:size], message); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}
