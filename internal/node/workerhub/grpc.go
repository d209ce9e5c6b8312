package workerhub

import (
	"context"
	"errors"
	"io"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// maxMergedBytes is the size up to which queued batches are merged into one message.
const maxMergedBytes = 256 << 10

// grpcStream queues batches for the handler goroutine, whose Send may block.
type grpcStream struct {
	cancel context.CancelCauseFunc
	wake   wait.Signal
	input  *transport.InputProgress

	mutex                              sync.Mutex
	queue                              []*keelsonv1.NodeBatch
	queuedBytes, takenBytes, lastBytes int
}

func (s *grpcStream) Enqueue(batch *keelsonv1.NodeBatch) bool {
	size := batch.SizeVT()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queuedBytes >= maxQueuedBytes {
		return false
	}
	// A merge would concatenate two assignments.
	if len(s.queue) == 0 || s.lastBytes+size > maxMergedBytes || batch.Assignment != nil {
		s.queue = append(s.queue, &keelsonv1.NodeBatch{})
		s.lastBytes = 0
	}
	proto.Merge(s.queue[len(s.queue)-1], batch)
	s.queuedBytes += size
	s.lastBytes += size
	return true
}

func (s *grpcStream) Flush() {
	s.wake.Notify()
}

func (s *grpcStream) Close(reason error) { s.cancel(reason) }

func (s *grpcStream) TakeInputProgress() bool { return s.input.TakeProgress() }

func (s *grpcStream) GetQueuedBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queuedBytes
}

// takeQueue returns batches that stay in queuedBytes until the next call.
func (s *grpcStream) takeQueue() []*keelsonv1.NodeBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queue
	s.queue = nil
	s.queuedBytes -= s.takenBytes
	s.takenBytes = s.queuedBytes
	return queue
}

// Attach implements keelsonv1connect.WorkerServiceHandler. The caller has authorized the worker.
func (h *Hub) Attach(ctx context.Context, remote *connect.BidiStream[keelsonv1.WorkerBatch, keelsonv1.NodeBatch]) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	output := &grpcStream{cancel: cancel, wake: wait.NewSignal(), input: transport.GetInputProgress(ctx)}
	served := h.newSession(output, security.Caller{Identity: security.GetIdentity(ctx), RemoteAddress: remote.Peer().Addr})
	// Neither Receive nor Send can be interrupted, so the fence must not wait for them.
	var handling sync.Mutex
	context.AfterFunc(ctx, func() {
		handling.Lock()
		defer handling.Unlock()
		served.finishSession(context.Cause(ctx))
	})
	go func() {
		for ctx.Err() == nil {
			batch, err := remote.Receive()
			handling.Lock()
			if err == nil && ctx.Err() == nil {
				err = served.handleBatch(batch)
			}
			handling.Unlock()
			if err != nil {
				cancel(err)
			}
		}
	}()
	for {
		select {
		case <-ctx.Done():
			if errors.Is(context.Cause(ctx), io.EOF) {
				return nil
			}
			return connect.NewError(connect.CodeUnavailable, context.Cause(ctx))
		case <-h.lifetime.Done():
			return connect.NewError(connect.CodeUnavailable, errors.New("the node is stopping"))
		case <-output.wake:
		}
		for queue := output.takeQueue(); len(queue) > 0 && ctx.Err() == nil; queue = output.takeQueue() {
			for _, batch := range queue {
				if err := remote.Send(batch); err != nil {
					return err
				}
			}
		}
	}
}
