package record

import (
	"fmt"
	"io"
	"slices"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Codec holds the scratch space that the partitions of one shard share.
type Codec struct {
	entropy                io.Reader
	keyBuffer, valueBuffer []byte
	batchBuffer            partition.Batch
	digest                 digest
}

// NewCodec takes the source of the random causes.
func NewCodec(entropy io.Reader) *Codec { return &Codec{entropy: entropy} }

// Message is a protobuf message with generated codecs.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// BeginBatch returns the empty scratch batch, which a proposal copies.
func (c *Codec) BeginBatch() *partition.Batch {
	c.batchBuffer = c.batchBuffer[:0]
	return &c.batchBuffer
}

// EncodeRecord returns an encoding that is valid until the next call.
func (c *Codec) EncodeRecord(value Message) []byte {
	size := value.SizeVT()
	c.valueBuffer = slices.Grow(c.valueBuffer[:0], size)[:size]
	if _, err := value.MarshalToSizedBufferVT(c.valueBuffer); err != nil {
		panic(fmt.Errorf("encode %T: %w", value, err))
	}
	return c.valueBuffer
}

// DecodeRecord panics on malformed data: storage has verified its checksum, so that is a bug.
func DecodeRecord(data []byte, value Message) {
	if err := value.UnmarshalVT(data); err != nil {
		panic(fmt.Errorf("decode %T: %w", value, err))
	}
}

// assertDecoded is the check of DecodeRecord, for a record that need not escape to the heap.
func assertDecoded(err error, description string) {
	if err != nil {
		panic(fmt.Errorf("decode %s: %w", description, err))
	}
}

// MakeBodyResponse returns the response to an invocation.
func MakeBodyResponse(body interface{ MarshalVT() ([]byte, error) }) *wire.Response {
	data, err := body.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", body, err))
	}
	return &wire.Response{Body: data}
}

// SummarizeState serves the readers that need only the existence of a state record.
func SummarizeState([]byte) []byte { return nil }

// SummarizeMessage removes the payload and the metadata of a wire.StoredMessage.
func SummarizeMessage(data []byte) []byte {
	message := &wire.StoredMessage{}
	DecodeRecord(data, message)
	message.Payload, message.Metadata = nil, nil
	summary, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return summary
}
