package testutil

// RawMessage is a serialized payload with the methods of a vtprotobuf message, for a WAL record or a frame.
type RawMessage []byte

// SizeVT returns the length of the payload.
func (m RawMessage) SizeVT() int { return len(m) }

// MarshalToSizedBufferVT copies the payload to buffer.
func (m RawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, m), nil }
