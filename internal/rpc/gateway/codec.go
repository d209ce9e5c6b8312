package gateway

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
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
		start := len(buffer)
		size := typed.SizeVT()
		buffer = slices.Grow(buffer, size)[:start+size]
		_, err := typed.MarshalToSizedBufferVT(buffer[start:])
		return buffer, err
	case proto.Message:
		return proto.MarshalOptions{}.MarshalAppend(buffer, typed)
	}
	return nil, makeTypeError(message)
}

func (binaryCodec) Unmarshal(data []byte, message any) error {
	var err error
	switch message.(type) {
	case *keelsonv1.WriteRequest, *keelsonv1.CallRequest, *keelsonv1.SendRequest, *keelsonv1.BatchRequest:
		err = wire.CheckWriteFields(data)
	case *keelsonv1.WorkerBatch:
		err = wire.CheckWorkerBatchFields(data)
	default:
		err = checkListSize(data, message)
	}
	if err != nil {
		return err
	}
	switch typed := message.(type) {
	case interface{ UnmarshalVT([]byte) error }:
		return typed.UnmarshalVT(data)
	case proto.Message:
		return proto.Unmarshal(data, typed)
	}
	return makeTypeError(message)
}

// measureMessage returns the encoded size of a protobuf message.
func measureMessage(message any) int {
	if typed, isGenerated := message.(transport.Message); isGenerated {
		return typed.SizeVT()
	}
	return proto.Size(message.(proto.Message))
}

func checkListSize(data []byte, message any) error {
	switch message.(type) {
	case *keelsonv1.DeleteDeadLettersRequest, *dynamicpb.Message:
		return wire.CheckListRequestSize(data)
	}
	return nil
}

func makeTypeError(message any) error {
	return fmt.Errorf("type %T is not a protobuf message", message)
}
