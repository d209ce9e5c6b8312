package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxIdleBatchCapacity bounds the Frame slice that a connection keeps while it reads into its small buffer.
const maxIdleBatchCapacity = 64

// Small frames get large buffers only within the input budget divided by optionalBufferDivisor. In an overload every
// client has a backlog, and a large buffer and its frames for each would fill a small heap (journal/overload.md).
const optionalBufferDivisor = 16

// ReadFrames passes the complete frames of each read to handle, until the connection closes. It returns the reason.
// Only one goroutine may call it. handle must not retain the slice or the payloads. Its calls never overlap,
// but a Poller makes them on its own goroutine.
func (c *Conn) ReadFrames(handle func(frames []Frame)) error {
	r := reader{conn: c, handle: handle, small: make([]byte, 0, smallBufferBytes)}
	r.data = r.small
	// A bulk connection would leave the Poller for nearly every frame.
	isPolled := c.poller != nil && c.remote.TrafficClass == wire.TrafficClass_TRAFFIC_CLASS_DEFAULT
	err := r.extendIdleDeadline()
	for err == nil {
		if r.large == nil && cap(r.frames) > maxIdleBatchCapacity {
			r.frames = nil
		}
		if r.largeFrameLength != 0 {
			err = r.readLargeFrame()
		} else if err = r.readBatch(); err == nil && r.isDrained && isPolled {
			err = c.poller.lendReader(&r)
		}
	}
	r.releaseLargeBuffer()
	c.CloseWithError(err)
	return c.Err()
}

// reader reads into a small buffer of its own while traffic is light, and into a pooled large one otherwise.
type reader struct {
	conn   *Conn
	handle func([]Frame)
	frames []Frame
	small  []byte
	large  *buffer
	// data is the start of an incomplete frame, at the start of small or large.
	data []byte
	// active is true if a frame has arrived since the idle deadline was set.
	active       bool
	idleDeadline time.Time
	// isDrained is true if the last read emptied the socket and the buffers of TLS, and needs no large frame.
	isDrained bool
	// largeFrameLength is 0, or the length of a frame that starts with data and needs a buffer of its own.
	largeFrameLength int
}

// readScratch is memory that the connections of a Poller share, so that it stays in the processor's cache.
type readScratch struct {
	data   [smallBufferBytes]byte
	frames []Frame
}

var readScratchPool = sync.Pool{New: func() any { return &readScratch{} }}

// readBatchInto is readBatch for a socket that does not block. It reads into scratch in place of the small buffer.
func (r *reader) readBatchInto(scratch *readScratch) error {
	usesScratchData := len(r.data) == 0 && r.large == nil
	if usesScratchData {
		r.data = scratch.data[:0]
	}
	r.frames = scratch.frames
	err := r.readBatch()
	scratch.frames, r.frames = r.frames, nil
	if usesScratchData && r.large == nil {
		r.data = append(r.small, r.data...)
	}
	return err
}

func (r *reader) readBatch() error {
	count, err := r.conn.socket.readData(r.data[len(r.data):cap(r.data)])
	r.isDrained = r.conn.socket.direct.takeShortRead() && err == nil && len(r.data)+count < cap(r.data)
	if count == 0 && err != nil {
		return r.handleReadError(err)
	}
	r.conn.inputProgress.recordInput(count)
	r.data = r.data[:len(r.data)+count]
	frames, remaining, nextLength, err := r.conn.inputPolicy.decodeFrames(r.frames[:0], r.data)
	if err != nil {
		// The ID of the refused request is unknown, so the response has ID 0.
		r.conn.Send(wire.FrameType_FRAME_TYPE_RESPONSE, &wire.Response{Code: wire.Code_CODE_INVALID_ARGUMENT, Message: err.Error()})
		return err
	}
	r.deliverFrames(frames)

	busy := len(r.data) > smallBufferBytes/2
	if nextLength <= largeBufferBytes && (busy || nextLength > smallBufferBytes) && r.acquireLargeBuffer(nextLength > smallBufferBytes) {
		r.data = append(r.large.data[:0], remaining...)
		return nil
	}
	if nextLength > smallBufferBytes {
		// The large buffer is released first, so that no reader waits for the budget while it holds a part of it.
		if r.large != nil {
			remaining = append([]byte(nil), remaining...)
			r.releaseLargeBuffer()
		}
		r.data = remaining
		r.largeFrameLength = nextLength
		r.isDrained = false
		return nil
	}
	r.data = append(r.small, remaining...)
	r.releaseLargeBuffer()
	return nil
}

func (r *reader) deliverFrames(frames []Frame) {
	if len(frames) != 0 {
		r.active = true
		r.handle(frames)
		clear(frames)
	}
	r.frames = frames
}

func (r *reader) handleReadError(err error) error {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	if !r.active {
		return fmt.Errorf("connection was idle for %v", r.conn.idleTimeout)
	}
	r.active = false
	return r.extendIdleDeadline()
}

// extendIdleDeadline runs once per idle timeout, not once per read, to keep timer updates off the request path.
func (r *reader) extendIdleDeadline() error {
	if r.conn.idleTimeout != 0 {
		r.idleDeadline = time.Now().Add(r.conn.idleTimeout)
	}
	return r.conn.socket.direct.SetReadDeadline(r.idleDeadline)
}

// acquireLargeBuffer reports whether the reader has one. isRequired is false if it would only save system calls.
func (r *reader) acquireLargeBuffer(isRequired bool) bool {
	if r.large != nil {
		return true
	}
	if budget := r.conn.inputBudget; budget != nil {
		var reservedBytes int64
		if !isRequired {
			reservedBytes = r.conn.limits.ClientMemoryBytes - r.conn.limits.ClientMemoryBytes/optionalBufferDivisor
		}
		if !budget.TryAcquire(largeBufferBytes + reservedBytes) {
			return false
		}
		budget.Release(reservedBytes)
	}
	r.large = acquireBuffer(largeBufferBytes)
	return true
}

func (r *reader) releaseLargeBuffer() {
	if r.large == nil {
		return
	}
	r.large.releaseToPool()
	r.large = nil
	if r.conn.inputBudget != nil {
		r.conn.inputBudget.Release(largeBufferBytes)
	}
}

// readLargeFrame reads the rest of the frame that begins with data into a buffer of its own, and delivers it.
func (r *reader) readLargeFrame() error {
	prefix := r.data
	length := r.largeFrameLength
	r.data = r.small
	r.largeFrameLength = 0
	timeout := r.conn.limits.FrameTimeout * time.Duration(1+length/MaxClientFrameBytes)
	deadline := time.Now().Add(timeout)
	if budget := r.conn.inputBudget; budget != nil {
		ctx, cancel := context.WithDeadline(r.conn.lifetime, deadline)
		err := r.conn.inputProgress.WaitForMemory(ctx, budget, int64(length))
		cancel()
		if err != nil {
			return fmt.Errorf("wait for memory for a frame of %d bytes: %w", length, err)
		}
		defer budget.Release(int64(length))
	}
	if r.conn.waitForMemory != nil {
		r.conn.inputProgress.isWaitingForMemory.Store(true)
		r.conn.waitForMemory()
		r.conn.inputProgress.isWaitingForMemory.Store(false)
	}
	if err := r.conn.socket.direct.SetReadDeadline(deadline); err != nil {
		return err
	}
	readFrame := r.readWholeFrame
	if r.conn.allocateExtent != nil && IsPeerRole(r.conn.remote.Role) && r.conn.remote.TrafficClass == wire.TrafficClass_TRAFFIC_CLASS_COPY {
		readFrame = r.readExtentFrame
	}
	if err := readFrame(io.MultiReader(bytes.NewReader(prefix), r.conn.inputProgress.TrackReader(r.conn.socket.stream)), length); err != nil {
		return fmt.Errorf("read a frame of %d bytes within %v: %w", length, timeout, err)
	}
	return r.extendIdleDeadline()
}

// readWholeFrame takes a frame of length bytes, whose header is valid.
func (r *reader) readWholeFrame(input io.Reader, length int) error {
	frame := acquireBuffer(length)
	defer frame.releaseToPool()
	data := frame.data[:length]
	if _, err := io.ReadFull(input, data); err != nil {
		return err
	}
	frames, _, _, err := r.conn.inputPolicy.decodeFrames(r.frames[:0], data)
	r.deliverFrames(frames)
	return err
}
