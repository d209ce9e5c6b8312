// Package coalesce merges the writes to a connection into fewer system calls. Go's HTTP/2 client and server flush two or
// three times for each gRPC call, and the other calls on the connection wait meanwhile. journal/gateway.md has the
// measurements.
package coalesce

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPendingBytes bounds the output that a Conn holds for its next system call. A write that does not fit blocks,
	// and goes to the socket without a copy.
	maxPendingBytes = 32 << 10
	// closeTimeout bounds how long Close waits for the pending output, which may end in a GOAWAY frame.
	closeTimeout = 250 * time.Millisecond
)

var outputBuffers = sync.Pool{New: func() any { return new([maxPendingBytes]byte) }}

// Conn passes writes through until Enable. An idle Conn has no goroutine and no buffer.
type Conn struct {
	net.Conn
	writeTimeout time.Duration
	isEnabled    atomic.Bool

	// socketMutex orders the system calls. It is taken before mutex.
	socketMutex sync.Mutex
	mutex       sync.Mutex
	// pending is nil, or a slice of a pooled buffer for which a flush is scheduled.
	pending []byte
	// err is the first error of a flush, which closes the connection.
	err error
}

// NewConn wraps connection. After Enable, writeTimeout bounds each system call in place of the write deadline.
func NewConn(connection net.Conn, writeTimeout time.Duration) *Conn {
	return &Conn{Conn: connection, writeTimeout: writeTimeout}
}

// Enable makes Write return before its data is sent. A later Write then returns the error.
func (c *Conn) Enable() { c.isEnabled.Store(true) }

func (c *Conn) Write(data []byte) (int, error) {
	if !c.isEnabled.Load() {
		return c.Conn.Write(data)
	}
	if !c.queueOutput(data) {
		if err := c.flushOutput(data); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// queueOutput reports whether it has copied data for a scheduled flush.
func (c *Conn) queueOutput(data []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil || len(c.pending)+len(data) > maxPendingBytes {
		return false
	}
	if c.pending == nil {
		c.pending = outputBuffers.Get().(*[maxPendingBytes]byte)[:0]
		go func() {
			// The runnable goroutines add their output first. This adds no delay when nothing else is runnable.
			runtime.Gosched()
			_ = c.flushOutput(nil) // The next Write returns the error.
		}()
	}
	c.pending = append(c.pending, data...)
	return true
}

// flushOutput writes the pending output and then data.
func (c *Conn) flushOutput(data []byte) error {
	c.socketMutex.Lock()
	defer c.socketMutex.Unlock()
	c.mutex.Lock()
	pending := c.pending
	err := c.err
	c.pending = nil
	c.mutex.Unlock()
	if pending != nil {
		defer outputBuffers.Put((*[maxPendingBytes]byte)(pending[:maxPendingBytes]))
	}
	for _, output := range [][]byte{pending, data} {
		if err == nil && len(output) > 0 {
			_ = c.Conn.SetWriteDeadline(time.Now().Add(c.writeTimeout)) // On a closed socket, the write fails too.
			_, err = c.Conn.Write(output)
		}
	}
	if err != nil {
		c.mutex.Lock()
		c.err = err
		c.mutex.Unlock()
		_ = c.Conn.Close()
	}
	return err
}

// SetWriteDeadline does nothing after Enable, because a flush outlives its Write.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	if c.isEnabled.Load() {
		return nil
	}
	return c.Conn.SetWriteDeadline(deadline)
}

// Close first sends the pending output, for at most 250 ms.
func (c *Conn) Close() error {
	if c.isEnabled.Load() {
		defer time.AfterFunc(closeTimeout, func() { _ = c.Conn.Close() }).Stop()
		if err := c.flushOutput(nil); err != nil {
			return err
		}
	}
	return c.Conn.Close()
}
