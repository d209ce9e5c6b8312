package transport

import "google.golang.org/protobuf/encoding/protowire"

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
