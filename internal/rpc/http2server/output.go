package http2server

import (
	"bytes"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// fullOutputBytes is the amount of unsent output at which handlers wait.
	fullOutputBytes = 128 << 10
	// maxOutputBytes is reached only with the answers to control frames, which cannot wait.
	maxOutputBytes = 2 * fullOutputBytes
)

var outputBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// output holds the frames for the next write to the socket. A write to it cannot fail, so the framer's errors are those
// of invalid arguments only. An idle connection has no buffer.
type output struct {
	buffer *bytes.Buffer
	// isFlushing is set while a goroutine runs flushOutput, or is about to.
	isFlushing bool
}

func (o *output) Write(data []byte) (int, error) {
	if o.buffer == nil {
		o.buffer = outputBuffers.Get().(*bytes.Buffer)
	}
	return o.buffer.Write(data)
}

func (o *output) getLength() int {
	if o.buffer == nil {
		return 0
	}
	return o.buffer.Len()
}

// acquireFlush reports whether the caller must run flushOutput.
func (o *output) acquireFlush() bool {
	isAcquired := o.buffer != nil && !o.isFlushing
	o.isFlushing = o.isFlushing || isAcquired
	return isAcquired
}

// startFlushLocked is for a caller that must not wait for the socket.
func (c *connection) startFlushLocked() {
	if c.output.acquireFlush() {
		go c.flushOutput()
	}
}

func (c *connection) unlockAndStartFlush() {
	c.startFlushLocked()
	c.mutex.Unlock()
}

// flushOutput writes until no output is left. A failure closes the socket, which ends serveFrames.
func (c *connection) flushOutput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.output.buffer != nil {
		if len(c.streams) != 0 && c.output.getLength() < fullOutputBytes {
			// The runnable handlers add their responses first. This adds no delay when nothing else is runnable.
			c.mutex.Unlock()
			runtime.Gosched()
			c.mutex.Lock()
		}
		buffer := c.output.buffer
		c.output.buffer = nil
		c.canSend.Broadcast()
		c.mutex.Unlock()
		// A client has as long to receive one buffer as to send a request.
		_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.config.ReadTimeout))
		if _, err := c.socket.Write(buffer.Bytes()); err != nil {
			_ = c.socket.Close()
		}
		buffer.Reset()
		outputBuffers.Put(buffer)
		c.mutex.Lock()
	}
	c.output.isFlushing = false
	c.checkIdleLocked()
}

// checkIdleLocked reports a connection that has sent all of its responses as idle, and ends it if it has sent GOAWAY.
func (c *connection) checkIdleLocked() {
	if len(c.streams) != 0 || c.output.isFlushing {
		return
	}
	if c.idleTime.IsZero() {
		c.idleTime = time.Now()
		c.server.config.ConnState(c.socket, http.StateIdle)
	}
	if c.isGoingAway && !c.isClosing {
		c.isClosing = true
		_ = c.socket.SetReadDeadline(time.Now().Add(goAwayTimeout))
	}
}

func (c *connection) writeHeadersLocked(streamID uint32, fields []hpack.HeaderField, endsStream bool) {
	c.headerBlock.Reset()
	for _, field := range fields {
		_ = c.headerEncoder.WriteField(field)
	}
	fragment := c.headerBlock.Next(initialFrameBytes)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: fragment, EndStream: endsStream, EndHeaders: c.headerBlock.Len() == 0,
	})
	for c.headerBlock.Len() != 0 {
		fragment = c.headerBlock.Next(initialFrameBytes)
		_ = c.framer.WriteContinuation(streamID, c.headerBlock.Len() == 0, fragment)
	}
}
