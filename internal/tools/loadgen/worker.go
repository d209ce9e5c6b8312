package loadgen

import (
	"context"
	"math/rand/v2"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// worker is the state of one goroutine that executes one operation at a time. It reuses its requests, value buffers
// and context, so that the generator allocates little more than the key for an operation.
type worker struct {
	target Target
	source *rand.PCG
	random *rand.Rand

	getRequest   keelsonv1.GetRequest
	scanRequest  keelsonv1.ScanRequest
	writeRequest keelsonv1.WriteRequest
	mutations    []*keelsonv1.Mutation

	deadlineContext context.Context //nolint:containedctx // Shared by consecutive operations; see getContext.
	cancelContext   context.CancelFunc
	renewalTime     time.Time
}

func newWorker(target Target, seed, stream uint64) *worker {
	// Consecutive stream numbers are spread over the state space; PCG outputs of adjacent states are correlated.
	const goldenRatio = 0x9e3779b97f4a7c15
	source := rand.NewPCG(seed, (stream+1)*goldenRatio)
	return &worker{target: target, source: source, random: rand.New(source), cancelContext: func() {}}
}

// getContext returns a context that expires between timeout and 1.1 times timeout after now. Consecutive operations
// share it, because a timer for each operation would double the generator's cost.
func (w *worker) getContext(parent context.Context, now time.Time, timeout time.Duration) context.Context {
	if now.After(w.renewalTime) {
		w.cancelContext()
		w.renewalTime = now.Add(timeout / 10)
		w.deadlineContext, w.cancelContext = context.WithDeadline(parent, w.renewalTime.Add(timeout))
	}
	return w.deadlineContext
}

func (w *worker) getItem(ctx context.Context, table, key, sortKey string) (*keelsonv1.Item, error) {
	request := &w.getRequest
	request.Table = table
	request.PartitionKey = key
	request.SortKey = sortKey
	response, err := w.target.Get(ctx, request)
	return response.GetItem(), err
}

// beginWrite resets w.writeRequest to a write without mutations.
func (w *worker) beginWrite(table, key string) {
	request := &w.writeRequest
	request.Table = table
	request.PartitionKey = key
	request.RequestId = ""
	request.Conditions = nil
	request.Mutations = nil
}

// addPut appends a put of a new value to w.writeRequest. The result is valid until the next beginWrite.
func (w *worker) addPut(sortKey string, size, randomSize int) *keelsonv1.Put {
	index := len(w.writeRequest.Mutations)
	if index == len(w.mutations) {
		w.mutations = append(w.mutations, &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{}}})
	}
	w.writeRequest.Mutations = w.mutations[:index+1]
	put := w.mutations[index].GetPut()
	put.SortKey = sortKey
	put.Value = fillValue(put.Value, w.source, w.writeRequest.PartitionKey, sortKey, size, randomSize)
	return put
}

// commitWrite sends w.writeRequest and checks the resulting version of put against history.
func (w *worker) commitWrite(ctx context.Context, put *keelsonv1.Put, history *itemHistory) error {
	minVersion := history.getVersion()
	response, err := w.target.Write(ctx, &w.writeRequest)
	if err != nil {
		return err
	}
	return history.checkWrite(w.writeRequest.PartitionKey, put, response.GetVersion(), minVersion)
}
