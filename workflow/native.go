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
	// A batch above maxSmallBatchBytes waits while maxQueuedBytes are queued. The smaller ones use the rest of the send queue.
	maxSmallBatchBytes, maxQueuedBytes = 1 << 10, 4 << 20
)

// nativeStream is a Stream on the native transport.
type nativeStream struct {
	conn        *transport.Conn
	flushSignal wait.Signal
	// sendPermit is held by the one Send that waits for room in the send queue. The others wait for it in order.
	sendPermit chan struct{}
	hasSent    atomic.Bool
	// isCheckPending is true from a tick until runBackground has had a processor.
	isCheckPending   atomic.Bool
	keepAliveClockUs atomic.Int64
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
	return &nativeStream{conn: conn, flushSignal: wait.NewSignal(), sendPermit: make(chan struct{}, 1)}, nil
}

func (s *nativeStream) Close(reason error) { s.conn.CloseWithError(reason) }

// enqueueInOrder returns when the send queue has accepted batch, or the stream has closed.
func (s *nativeStream) enqueueInOrder(batch *keelsonv1.WorkerBatch) {
	s.sendPermit <- struct{}{}
	defer func() { <-s.sendPermit }()
	for !s.conn.EnqueueBelow(wire.FrameType_FRAME_TYPE_WORKER, batch, maxQueuedBytes) && s.conn.Err() == nil {
		s.conn.Flush()
		time.Sleep(time.Millisecond)
	}
}

func (s *nativeStream) Send(batch *keelsonv1.WorkerBatch) {
	if size := batch.SizeVT(); size > transport.MaxClientFrameBytes {
		s.Close(fmt.Errorf("worker batch is %d bytes; the limit is %d bytes", size, transport.MaxClientFrameBytes))
	} else if size > maxSmallBatchBytes || !s.conn.Enqueue(wire.FrameType_FRAME_TYPE_WORKER, batch) {
		s.enqueueInOrder(batch)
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
	openStreams.Store(s, nil)
	defer openStreams.Delete(s)
	checkSignal := wait.NewSignal()
	background.Go(func() { s.runTicks(startTime, checkSignal) })
	background.Go(func() { s.runBackground(checkSignal) })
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

// runTicks detects stalls, and keeps the streams open while the goroutines that read pings wait for a processor. It never
// yields, and the runtime runs a goroutine that a timer has woken before the other runnable ones.
func (s *nativeStream) runTicks(tickTime time.Time, checkSignal wait.Signal) {
	detectStall := func() {
		s.hasStalled = s.hasStalled || time.Since(tickTime) >= minStallDuration
		tickTime = time.Now()
	}
	defer detectStall()
	ticker := time.NewTicker(silenceCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.conn.Done():
			return
		case <-ticker.C:
		}
		detectStall()
		if s.isCheckPending.Swap(true) {
			sendKeepAlives()
		}
		checkSignal.Notify()
	}
}

// openStreams has the streams of this process that receive as keys.
var openStreams sync.Map

// sendKeepAlives serves all streams, because only one of the goroutines whose timers fire together runs first.
func sendKeepAlives() {
	for key := range openStreams.Range {
		s := key.(*nativeStream)
		if now := readClock(); now-s.keepAliveClockUs.Load() >= silenceCheckInterval.Microseconds()/2 {
			s.keepAliveClockUs.Store(now)
			s.conn.Send(wire.FrameType_FRAME_TYPE_WORKER, &keelsonv1.WorkerBatch{})
		}
	}
}

// runBackground flushes batched results and detects a silent node. It counts checks, and yields before each, so neither a
// pause of this process nor a lack of processors is taken for silence.
func (s *nativeStream) runBackground(checkSignal wait.Signal) {
	for silentCount := 0; ; {
		select {
		case <-s.conn.Done():
			return
		case <-s.flushSignal:
			runtime.Gosched() // The other handlers that are ready run first.
			s.conn.Flush()
		case <-checkSignal:
			runtime.Gosched()
			s.isCheckPending.Store(false)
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
