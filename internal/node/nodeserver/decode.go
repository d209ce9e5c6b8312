package nodeserver

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The numbers of wire.PeerMessage.Entries and keelsonv1.WriteRequest.Mutations.
const entriesField, mutationsField protowire.Number = 9, 5

// decodeExcept is transport.DecodeExcept for a message that aliases encoded.
func decodeExcept(message interface{ UnmarshalVTUnsafe([]byte) error }, encoded []byte, number protowire.Number, decodeField func([]byte) error) error {
	return transport.DecodeExcept(encoded, number, decodeField, message.UnmarshalVTUnsafe)
}

// reusedWrite is a write with the memory of its first mutations.
type reusedWrite struct {
	request   keelsonv1.WriteRequest
	mutations transport.MutationDecoder
}

func (w *reusedWrite) resetRequest() {
	clear(w.request.Mutations)
	w.request = keelsonv1.WriteRequest{Mutations: w.request.Mutations[:0]}
}

func (w *reusedWrite) decodeRequest(encoded []byte) error {
	return decodeExcept(&w.request, encoded, mutationsField, w.decodeMutation)
}

func (w *reusedWrite) decodeMutation(encoded []byte) error {
	return w.mutations.AppendMutation(&w.request.Mutations, encoded)
}
