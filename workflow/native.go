package workflow

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// A node sends at least one batch a second. maxSilentChecks checks without input close the stream.
	silenceCheckInterval = 200 * time.Millisecond
	maxSilentChecks      = 15
	// minStallDuration between two checks is a stall of this process, for which the node may end the stream.
	minStallDuration = 600 * time.Millisecond
)

// nativeStream is a Stream on the native transport.
type nativeStream struct {
	conn        *transport.Conn
	flushSignal wait.Signal
	hasSent     atomic.Bool
	// isBatching is true if the last read had several tasks, whose results should then share a system call.
	isBatching atomic.Bool
	// hasStalled is valid once Receive has returned.
	hasStalled bool
}

func dialStream(ctx context.Context, address string, config transport.Config) (*nativeStream, error) {
	conn, err := transport.Dial(ctx, address, config)
	if err != nil {
		return nil, err
	}
	return &nativeStream{conn: conn, flushSignal: wait.NewSignal()}, nil
}

func (s *nativeStream) Close(reason error) { s.conn.CloseWithError(reason) }

func (s *nativeStream) Send(batch *keelsonv1.WorkerBatch) {
	for !s.conn.Enqueue(wire.FrameType_FRAME_TYPE_WORKER, batch) {
		if size := batch.SizeVT(); size > transport.MaxClientFrameBytes {
			s.Close(fmt.Errorf("worker batch is %d bytes; the limit is %d bytes", size, transport.MaxClientFrameBytes))
		}
		s.conn.Flush()
		select {
		case <-s.conn.Done():
			return
		case <-time.After(time.Millisecond): // The send queue is full.
		}
	}
	if !s.hasSent.Load() {
		s.hasSent.Store(true)
	}
	if !s.isBatching.Load() {
		s.conn.Flush()
		return
	}
	s.flushSignal.Notify()
}

func (s *nativeStream) Receive(handle func(*keelsonv1.NodeBatch)) error {
	var background sync.WaitGroup
	defer background.Wait()
	startTime := time.Now()
	background.Go(func() { s.runBackground(startTime) })
	batch := &keelsonv1.NodeBatch{}
	return s.conn.ReadFrames(func(frames []transport.Frame) {
		for _, frame := range frames {
			// Decoding into one batch merges the frames.
			previous := batch.Assignment
			batch.Assignment = nil
			if err := batch.UnmarshalVT(frame.Payload); err != nil || frame.Type != wire.FrameType_FRAME_TYPE_WORKER {
				s.Close(fmt.Errorf("%w: frame of type %v is not a node batch", transport.ErrProtocol, frame.Type))
				return
			}
			if batch.Assignment == nil {
				batch.Assignment = previous
			}
		}
		s.isBatching.Store(len(frames) > 1)
		handle(batch)
		clear(batch.Tasks)
		*batch = keelsonv1.NodeBatch{Tasks: batch.Tasks[:0]}
	})
}

// runBackground flushes batched results and detects a silent node. It counts checks, so a pause of this process is not
// taken for silence.
func (s *nativeStream) runBackground(checkTime time.Time) {
	detectStall := func() {
		s.hasStalled = s.hasStalled || time.Since(checkTime) >= minStallDuration
		checkTime = time.Now()
	}
	defer detectStall()
	ticker := time.NewTicker(silenceCheckInterval)
	defer ticker.Stop()
	for silentCount := 0; ; {
		select {
		case <-s.conn.Done():
			return
		case <-s.flushSignal:
			runtime.Gosched() // The other handlers that are ready run first.
			s.conn.Flush()
		case <-ticker.C:
			detectStall()
			silentCount++
			hasSent := s.hasSent.Swap(false)
			if s.conn.GetInputProgress().TakeProgress() {
				silentCount = 0
				if !hasSent {
					// On a slow link, the node's ping can be far behind this input.
					s.conn.Send(wire.FrameType_FRAME_TYPE_WORKER, &keelsonv1.WorkerBatch{})
				}
			} else if silentCount == maxSilentChecks {
				s.Close(fmt.Errorf("the node was silent for %v", maxSilentChecks*silenceCheckInterval))
			}
		}
	}
}
