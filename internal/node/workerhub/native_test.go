package workerhub

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func drawResult(random *rand.Rand) *keelsonv1.TaskResult {
	text := fmt.Sprint(random.Uint64())
	result := &keelsonv1.TaskResult{Id: random.Uint64(), State: [][]byte{nil, {}, []byte(text)}[random.IntN(3)]}
	if random.IntN(2) == 0 {
		result.Output, result.Timers = []byte(text), []*keelsonv1.TimerChange{{Name: text}}
	}
	for range random.IntN(2 * transport.MaxReusedMutations) {
		mutation := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: text, Value: []byte(text)[:random.IntN(2)]}}}
		if random.IntN(3) == 0 {
			mutation.Operation = &keelsonv1.Mutation_Delete{Delete: &keelsonv1.Delete{SortKey: text}}
		}
		result.Mutations = append(result.Mutations, mutation)
	}
	return result
}

func TestReusedResultsEqualNewOnes(t *testing.T) {
	random, decoder := rand.New(rand.NewPCG(1, 2)), &batchDecoder{}
	for range 50 {
		expected := &keelsonv1.WorkerBatch{}
		var frames []transport.Frame
		for range 1 + random.IntN(3) {
			batch := &keelsonv1.WorkerBatch{DeliveryResults: []*keelsonv1.DeliveryResult{{Id: random.Uint64()}}}
			for range random.IntN(maxReusedResults) {
				batch.Results = append(batch.Results, drawResult(random))
			}
			payload, err := batch.MarshalVT()
			testutil.RequireNoError(t, err)
			frames = append(frames, transport.Frame{Type: wire.FrameType_FRAME_TYPE_WORKER, Payload: payload})
			proto.Merge(expected, batch)
		}
		testutil.RequireNoError(t, decoder.mergeFrames(frames))
		if !proto.Equal(&decoder.batch, expected) {
			t.Fatalf("the batch is {%v}, expected {%v}", &decoder.batch, expected)
		}
		decoder.resetBatch()
	}
}
