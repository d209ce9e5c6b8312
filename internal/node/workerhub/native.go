package workerhub

import (
	"fmt"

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
	batch := &keelsonv1.WorkerBatch{}
	err := conn.ReadFrames(func(frames []transport.Frame) {
		err := mergeFrames(batch, frames)
		if err == nil {
			err = served.handleBatch(batch)
		}
		if err != nil {
			conn.CloseWithError(fmt.Errorf("%w: %w", transport.ErrProtocol, err))
		}
		clear(batch.Results)
		*batch = keelsonv1.WorkerBatch{Results: batch.Results[:0]}
	})
	served.finishSession(err)
	return err
}

// mergeFrames decodes all frames of one read into one batch, so that each shard is locked once.
func mergeFrames(batch *keelsonv1.WorkerBatch, frames []transport.Frame) error {
	for _, frame := range frames {
		if frame.Type != wire.FrameType_FRAME_TYPE_WORKER {
			return fmt.Errorf("frame of type %v, expected a worker batch", frame.Type)
		}
		if err := wire.CheckWorkerBatchFields(frame.Payload); err != nil {
			return err
		}
		if err := batch.UnmarshalVT(frame.Payload); err != nil {
			return fmt.Errorf("malformed worker batch of %d bytes: %w", len(frame.Payload), err)
		}
	}
	return nil
}
