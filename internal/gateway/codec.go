package gateway

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/kv"
	"github.com/dilworth-freight/keelson/internal/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// binaryCodec uses the generated vtprotobuf methods of a message that has them.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	switch typed := message.(type) {
	case transport.Message:
		start, size := len(buffer), typed.SizeVT()
		buffer = slices.Grow(buffer, size)[:start+size]
		_, err := typed.MarshalToSizedBufferVT(buffer[start:])
		return buffer, err
	case proto.Message:
		return proto.MarshalOptions{}.MarshalAppend(buffer, typed)
	}
	return nil, makeTypeError(message)
}

func (binaryCodec) Unmarshal(data []byte, message any) error {
	if _, isWrite := message.(*keelsonv1.WriteRequest); isWrite {
		if err := wire.CheckWriteFields(data); err != nil {
			return err
		}
	}
	switch typed := message.(type) {
	case interface{ UnmarshalVT([]byte) error }:
		return typed.UnmarshalVT(data)
	case proto.Message:
		return proto.Unmarshal(data, typed)
	}
	return makeTypeError(message)
}

// jsonCodec refuses unknown fields, which Connect's own codec discards: a misspelled "conditions" or "requestId" must
// not turn into an unconditional or a repeatable write.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (c jsonCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (jsonCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	if typed, isMessage := message.(proto.Message); isMessage {
		return protojson.MarshalOptions{}.MarshalAppend(buffer, typed)
	}
	return nil, makeTypeError(message)
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	if _, isWrite := message.(*keelsonv1.WriteRequest); isWrite && bytes.Count(data, []byte("{")) > wire.MaxWriteFields {
		if count := countJSONObjects(data); count > wire.MaxWriteFields {
			return fmt.Errorf("write has %d JSON objects; the limit is %d mutations and %d conditions", count, kv.MaxMutations, kv.MaxConditions)
		}
	}
	if typed, isMessage := message.(proto.Message); isMessage {
		return protojson.Unmarshal(data, typed)
	}
	return makeTypeError(message)
}

// countJSONObjects counts the opening braces outside strings. See wire.MaxWriteFields for its purpose.
func countJSONObjects(data []byte) (count int) {
	inString := false
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '"':
			inString = !inString
		case inString && character == '\\':
			index++
		case !inString && character == '{':
			count++
		}
	}
	return count
}

func makeTypeError(message any) error {
	return fmt.Errorf("type %T is not a protobuf message", message)
}
