package nodeserver

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The numbers of wire.PeerMessage.Entries, keelsonv1.WriteRequest.Mutations and keelsonv1.Mutation.Put.
const entriesField, mutationsField, putField protowire.Number = 9, 5, 1

// maxReusedMutations bounds the mutations that a reusedWrite keeps.
const maxReusedMutations = 4

// decodeExcept is transport.DecodeExcept for a message that aliases encoded.
func decodeExcept(message interface{ UnmarshalVTUnsafe([]byte) error }, encoded []byte, number protowire.Number, decodeField func([]byte) error) error {
	return transport.DecodeExcept(encoded, number, decodeField, message.UnmarshalVTUnsafe)
}

// reusedWrite is a write with the memory of its first mutations.
type reusedWrite struct {
	request   keelsonv1.WriteRequest
	mutations []*reusedMutation
}

type reusedMutation struct {
	mutation  keelsonv1.Mutation
	operation keelsonv1.Mutation_Put
	put       keelsonv1.Put
}

func (w *reusedWrite) resetRequest() {
	clear(w.request.Mutations)
	w.request = keelsonv1.WriteRequest{Mutations: w.request.Mutations[:0]}
}

func (w *reusedWrite) decodeRequest(encoded []byte) error {
	return decodeExcept(&w.request, encoded, mutationsField, w.decodeMutation)
}

func (w *reusedWrite) decodeMutation(encoded []byte) error {
	var m *reusedMutation
	if index := len(w.request.Mutations); index < len(w.mutations) {
		m = w.mutations[index]
		m.mutation = keelsonv1.Mutation{}
	} else if m = new(reusedMutation); index < maxReusedMutations {
		w.mutations = append(w.mutations, m)
	}
	w.request.Mutations = append(w.request.Mutations, &m.mutation)
	return decodeExcept(&m.mutation, encoded, putField, m.decodePut)
}

func (m *reusedMutation) decodePut(encoded []byte) error {
	if m.mutation.GetPut() != &m.put {
		m.put = keelsonv1.Put{}
		m.operation.Put = &m.put
		m.mutation.Operation = &m.operation
	}
	return m.put.UnmarshalVTUnsafe(encoded)
}
