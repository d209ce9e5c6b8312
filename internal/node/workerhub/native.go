package workerhub

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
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
	// The numbers of keelsonv1.WorkerBatch.Results and keelsonv1.TaskResult.State.
	resultsField, stateField protowire.Number = 2, 4
	// maxReusedResults bounds the memory of an idle connection.
	maxReusedResults = 256
)

// batchDecoder reuses the results of its batch, whose states alias their frames.
type batchDecoder struct {
	batch       keelsonv1.WorkerBatch
	freeResults partition.FreeList[keelsonv1.TaskResult]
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
	result := d.freeResults.TakeObject()
	d.batch.Results = append(d.batch.Results, result)
	var state []byte
	err := transport.DecodeExcept(encoded, stateField, func(value []byte) error {
		state = slices.Clip(value)
		return nil
	}, result.UnmarshalVT)
	result.State = state
	return err
}

func (d *batchDecoder) resetBatch() {
	for _, result := range d.batch.Results {
		d.freeResults.ReleaseObject(result, maxReusedResults)
	}
	clear(d.batch.Results)
	d.batch = keelsonv1.WorkerBatch{Results: d.batch.Results[:0]}
}
