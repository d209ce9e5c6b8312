package entrylog

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestReusedEntryEqualsItsSource(t *testing.T) {
	if fieldCount := new(wire.Entry).ProtoReflect().Descriptor().Fields().Len(); fieldCount != 5 {
		t.Fatalf("wire.Entry has %d fields, and CopyEntry copies 5", fieldCount)
	}
	var cache Cache
	for index, byteCount := range []int{300, 257, 0, 512, 0, MaxCopiedPayloadBytes, MaxCopiedPayloadBytes + 1, 1} {
		source := &wire.Entry{
			Number: uint64(index + 1), Index: uint64(index + 2), Time: int64(index + 3), Kind: wire.EntryKind(index % 3),
			Payload: bytes.Repeat([]byte{byte(index + 1)}, byteCount),
		}
		expected, copied := proto.CloneOf(source), cache.CopyEntry(source)
		if byteCount <= MaxCopiedPayloadBytes {
			clear(source.Payload)
		}
		if !proto.Equal(copied, expected) {
			t.Errorf("the copy of entry %d, with a payload of %d bytes, differs", index, byteCount)
		}
		cache.releaseEntry(copied)
	}
}
