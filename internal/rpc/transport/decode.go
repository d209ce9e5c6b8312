package transport

import (
	"google.golang.org/protobuf/encoding/protowire"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// DecodeExcept passes each value of the length-delimited field number in a protobuf message to decodeField, and the encodings of
// the fields between them to decodeOthers. The generated decoder would allocate those values.
func DecodeExcept(encoded []byte, number protowire.Number, decodeField, decodeOthers func([]byte) error) error {
	for offset := 0; offset < len(encoded); {
		field, wireType, length := protowire.ConsumeField(encoded[offset:])
		if length < 0 {
			return protowire.ParseError(length)
		}
		if field != number || wireType != protowire.BytesType {
			offset += length
			continue
		}
		if err := decodeOthers(encoded[:offset]); err != nil {
			return err
		}
		_, _, tagLength := protowire.ConsumeTag(encoded[offset:])
		value, _ := protowire.ConsumeBytes(encoded[offset+tagLength:])
		if err := decodeField(value); err != nil {
			return err
		}
		encoded, offset = encoded[offset+length:], 0
	}
	return decodeOthers(encoded)
}

const (
	// putField is the number of keelsonv1.Mutation.Put.
	putField protowire.Number = 1
	// MaxReusedMutations bounds the mutations that a MutationDecoder keeps.
	MaxReusedMutations = 4
)

// MutationDecoder holds the memory of the first mutations of one list. The zero value is empty.
type MutationDecoder struct{ reused []*reusedMutation }

type reusedMutation struct {
	mutation  keelsonv1.Mutation
	operation keelsonv1.Mutation_Put
	put       keelsonv1.Put
}

// AppendMutation appends a mutation that aliases encoded. It overwrites the earlier result for the same index of list.
func (d *MutationDecoder) AppendMutation(list *[]*keelsonv1.Mutation, encoded []byte) error {
	var m *reusedMutation
	if index := len(*list); index < len(d.reused) {
		m = d.reused[index]
		m.mutation = keelsonv1.Mutation{}
	} else if m = new(reusedMutation); index < MaxReusedMutations {
		d.reused = append(d.reused, m)
	}
	*list = append(*list, &m.mutation)
	return DecodeExcept(encoded, putField, m.decodePut, m.mutation.UnmarshalVTUnsafe)
}

// Reset ends all references to encodings.
func (d *MutationDecoder) Reset() {
	for _, m := range d.reused {
		*m = reusedMutation{}
	}
}

func (m *reusedMutation) decodePut(encoded []byte) error {
	if m.mutation.GetPut() != &m.put {
		m.put = keelsonv1.Put{}
		m.operation.Put = &m.put
		m.mutation.Operation = &m.operation
	}
	return m.put.UnmarshalVTUnsafe(encoded)
}
