package workerhub

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// nativeStream carries batches in WORKER frames.
type nativeStream struct{ conn *transport.Conn }

func (s nativeStream) Enqueue(batch *keelsonv1.NodeBatch) bool {
	return s.conn.EnqueueBelow(wire.FrameType_FRAME_TYPE_WORKER, batch, maxQueuedBytes)
}

func (s nativeStream) GetQueuedBytes() int     { return s.conn.GetQueuedBytes() }
func (s nativeStream) TakeInputProgress() bool { return s.conn.GetInputProgress().TakeProgress() }
func (s nativeStream) Flush()                  { s.conn.Flush() }
func (s nativeStream) Close(reason error)      { s.conn.CloseInBackground(reason) }

// ServeConn serves an accepted connection with the worker role until it closes, and returns the reason.
func (h *Hub) ServeConn(conn *transport.Conn) error {
	served := h.newSession(nativeStream{conn}, conn.GetCaller())
	decoder := &batchDecoder{}
	err := conn.ReadFrames(func(frames []transport.Frame) {
		err := decoder.mergeFrames(frames)
		if err == nil {
			err = served.handleBatch(&decoder.batch)
		}
		if err != nil {
			conn.CloseWithError(fmt.Errorf("%w: %w", transport.ErrProtocol, err))
		}
		decoder.resetBatch()
	})
	served.finishSession(err)
	return err
}

const (
	// The numbers of keelsonv1.WorkerBatch.Results, keelsonv1.TaskResult.State and keelsonv1.TaskResult.Mutations.
	resultsField, stateField, mutationsField protowire.Number = 2, 4, 6
	// maxReusedResults bounds the memory of an idle connection.
	maxReusedResults = 256
)

// batchDecoder reuses the results of its batch, whose states and mutations alias their frames.
type batchDecoder struct {
	batch  keelsonv1.WorkerBatch
	reused []*reusedResult
}

type reusedResult struct {
	result    keelsonv1.TaskResult
	mutations transport.MutationDecoder
}

// mergeFrames decodes all frames of one read into one batch, so that each shard is locked once.
func (d *batchDecoder) mergeFrames(frames []transport.Frame) error {
	for _, frame := range frames {
		if frame.Type != wire.FrameType_FRAME_TYPE_WORKER {
			return fmt.Errorf("frame of type %v, expected a worker batch", frame.Type)
		}
		if err := wire.CheckWorkerBatchFields(frame.Payload); err != nil {
			return err
		}
		if err := transport.DecodeExcept(frame.Payload, resultsField, d.decodeResult, d.batch.UnmarshalVT); err != nil {
			return fmt.Errorf("malformed worker batch of %d bytes: %w", len(frame.Payload), err)
		}
	}
	return nil
}

func (d *batchDecoder) decodeResult(encoded []byte) error {
	var r *reusedResult
	if index := len(d.batch.Results); index < len(d.reused) {
		r = d.reused[index]
	} else if r = new(reusedResult); index < maxReusedResults {
		d.reused = append(d.reused, r)
	}
	d.batch.Results = append(d.batch.Results, &r.result)
	return transport.DecodeExcept(encoded, stateField, r.decodeState, r.decodeWithoutState)
}

func (r *reusedResult) decodeState(encoded []byte) error {
	r.result.State = slices.Clip(encoded)
	return nil
}

func (r *reusedResult) decodeWithoutState(encoded []byte) error {
	return transport.DecodeExcept(encoded, mutationsField, r.decodeMutation, r.result.UnmarshalVT)
}

func (r *reusedResult) decodeMutation(encoded []byte) error {
	return r.mutations.AppendMutation(&r.result.Mutations, encoded)
}

func (d *batchDecoder) resetBatch() {
	for _, r := range d.reused[:min(len(d.reused), len(d.batch.Results))] {
		mutations := r.result.Mutations
		if r.result = (keelsonv1.TaskResult{}); len(mutations) <= transport.MaxReusedMutations {
			r.result.Mutations = mutations[:0]
		}
		r.mutations.Reset()
	}
	clear(d.batch.Results)
	d.batch = keelsonv1.WorkerBatch{Results: d.batch.Results[:0]}
}
