package run

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

func makePortable(rowCount int) (portable []byte, puts partition.Batch) {
	var encoder PortableEncoder
	encoder.Reset(1, 1<<20)
	for index := range uint64(rowCount) {
		key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 1), index/4)
		key, value := fmt.Append(key, index%4), bytes.Repeat(fmt.Append(nil, index), 40)
		encoder.AddPut(key, value)
		puts.Put(key, value)
	}
	return encoder.Finish(), puts
}

func TestPortableExtentIsRefusedAfterAnyChange(t *testing.T) {
	portable, puts := makePortable(150)
	full := keys.MakeFullRange()
	if err := VerifyPortable(portable, full); err != nil || !bytes.Equal(DecodePortable(portable), puts) {
		t.Fatalf("the intact extent has the error %v or other rows", err)
	}
	requireInvalid := func(change string, changed []byte, keyRange keys.Range) {
		t.Helper()
		if err := VerifyPortable(changed, keyRange); !errors.Is(err, ErrInvalid) {
			t.Fatalf("the error after %s is %v, expected ErrInvalid", change, err)
		}
	}
	for offset := range portable {
		flipped := bytes.Clone(portable)
		flipped[offset] ^= 1 << (offset % 8)
		requireInvalid(fmt.Sprint("a flip at offset ", offset), flipped, full)
		requireInvalid(fmt.Sprint("a truncation at offset ", offset), portable[:offset], full)
	}
	index, _, _ := OpenPortable(portable)
	middle := index.GetBlockRange(1).Start
	requireInvalid("a later start of the range", portable, keys.Range{Start: middle, End: full.End})
	requireInvalid("an earlier end of the range", portable, keys.Range{Start: full.Start, End: middle})
}

func TestPortableExtentWithDeleteIsRefused(t *testing.T) {
	var encoder PortableEncoder
	encoder.Reset(1, 1)
	encoder.builder.AddRow(&partition.Mutation{Operation: partition.OperationDelete, Key: bytes.Repeat([]byte{1}, MinKeyBytes)})
	if err := VerifyPortable(encoder.Finish(), keys.MakeFullRange()); !errors.Is(err, ErrInvalid) {
		t.Fatalf("the error is %v, expected ErrInvalid", err)
	}
}
