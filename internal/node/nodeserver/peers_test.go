package nodeserver

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// fillBytes sets every string and bytes field at or below field to content.
func fillBytes(message protoreflect.Message, field protoreflect.FieldDescriptor, content []byte) {
	value := message.NewField(field)
	if field.IsList() {
		value = value.List().NewElement()
	}
	switch field.Kind() {
	case protoreflect.BytesKind:
		value = protoreflect.ValueOfBytes(content)
	case protoreflect.StringKind:
		value = protoreflect.ValueOfString(string(content))
	case protoreflect.MessageKind:
		for index := range field.Message().Fields().Len() {
			fillBytes(value.Message(), field.Message().Fields().Get(index), content)
		}
	default:
	}
	if field.IsList() {
		message.Mutable(field).List().Append(value)
	} else {
		message.Set(field, value)
	}
}

func TestRetainedFieldsOfPeerMessageDoNotAliasItsBatch(t *testing.T) {
	fields := new(wire.PeerMessage).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		expected, decoded, batch := &wire.PeerMessage{}, &wire.PeerMessage{}, &peerBatch{}
		fillBytes(expected.ProtoReflect(), fields.Get(index), bytes.Repeat([]byte("x"), entrylog.MaxCopiedPayloadBytes+1))
		encoded, err := expected.MarshalVT()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, batch.decodeMessage(decoded, encoded))
		clear(encoded)
		clear(batch.encoded)
		if !proto.Equal(decoded, expected) {
			t.Errorf("field %s has changed with the memory of its batch", fields.Get(index).Name())
		}
	}
}
