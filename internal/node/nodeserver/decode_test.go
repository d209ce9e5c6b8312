package nodeserver

import (
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func encodeWriteFrame(t *testing.T, mutations ...*keelsonv1.Mutation) transport.Frame {
	t.Helper()
	encoded, err := (&wire.Request{Id: 1, Write: &keelsonv1.WriteRequest{PartitionKey: "key", Mutations: mutations}}).MarshalVT()
	testutil.RequireNoError(t, err)
	return transport.Frame{Type: wire.FrameType_FRAME_TYPE_REQUEST, Payload: encoded}
}

func TestReusedRequestDecodesLikeNewOne(t *testing.T) {
	random, reused := rand.New(rand.NewPCG(1, 2)), &clientRequest{}
	for round := range 5000 {
		mutations := make([]*keelsonv1.Mutation, random.IntN(2*transport.MaxReusedMutations))
		for index := range mutations {
			text := strings.Repeat("x", random.IntN(3))
			mutations[index] = []*keelsonv1.Mutation{
				{},
				{Operation: &keelsonv1.Mutation_Delete{Delete: &keelsonv1.Delete{SortKey: text}}},
				{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: text, NeverExpires: true}}},
				{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{Value: []byte(text)}}},
			}[random.IntN(4)]
		}
		frame, isCorrupt := encodeWriteFrame(t, mutations...), round%2 == 1
		if isCorrupt {
			frame.Payload[random.IntN(len(frame.Payload))] = byte(random.IntN(256))
		}
		if err := reused.decodeFrame(frame); err != nil && isCorrupt {
			continue
		} else if expected := new(wire.Request); err != nil || expected.UnmarshalVT(frame.Payload) != nil || !proto.Equal(reused.request, expected) {
			t.Fatalf("frame %x was decoded as %v with error %v, expected %v", frame.Payload, reused.request, err, expected)
		}
	}
}

func TestDecodingOfPutsAllocatesNothing(t *testing.T) {
	put, reused := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: "a", Value: []byte("b")}}}, &clientRequest{}
	frame := encodeWriteFrame(t, put, put)
	testutil.RequireValue(t, "the number of allocations", testing.AllocsPerRun(10, func() { _ = reused.decodeFrame(frame) }), 0)
}
