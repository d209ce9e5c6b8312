package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxInlineRounds bounds how often one Flush call writes output that other goroutines queued meanwhile.
	maxInlineRounds = 2
	// responseReserveBytes is the part of the send queue that only the substitutes of Respond may use.
	responseReserveBytes = 1 << 20
)

// Conn is a connection that has completed the handshake. Its methods are goroutine-safe, and only ReadFrames blocks.
type Conn struct {
	socket *socket
	// direct is that of socket.
	direct   *directConn
	remote   *wire.Hello
	identity *security.Identity
	version  uint32
	limits   *Limits
	poller   *Poller
	// inputPolicy and outputPolicy restrict the frames of the remote and the local end.
	inputPolicy, outputPolicy framePolicy
	// inputBudget is shared by all partial frames of a role. nil means unlimited.
	inputBudget   security.Memory
	waitForMemory func()
	inputProgress InputProgress
	// allocateExtent and awaitCore are those of the Config. extent belongs to whoever reads the connection.
	allocateExtent func(sizeBytes int) []byte
	awaitCore      func()
	extent         []byte
	// inputDelay belongs to whoever reads the connection.
	inputDelay time.Duration
	// idleTimeout is 0 for a connection that may stay idle.
	idleTimeout time.Duration

	lifetime context.Context // It is the connection's own closed signal and cause.
	cancel   context.CancelCauseFunc

	mutex  sync.Mutex
	queue  sendQueue
	closed bool
	// flushing is true while one goroutine owns the socket's write side and batch.
	flushing bool
	batch    []chunk
}

func newConn(s *socket, local, remote *wire.Hello, config *Config) *Conn {
	lifetime, cancel := context.WithCancelCause(context.Background())
	return &Conn{
		socket: s, direct: s.direct, remote: remote, version: min(local.MaxVersion, remote.MaxVersion), limits: &config.Limits, poller: config.Poller,
		inputPolicy: selectPolicy(remote.Role), outputPolicy: selectPolicy(local.Role), lifetime: lifetime, cancel: cancel,
		allocateExtent: config.AllocateExtent, awaitCore: config.AwaitCore,
	}
}

// GetRemoteHello returns the remote's Hello, without its token. It must not be modified.
func (c *Conn) GetRemoteHello() *wire.Hello { return c.remote }

// GetRemoteAddress returns the remote's TCP address.
func (c *Conn) GetRemoteAddress() net.Addr { return c.socket.tcp.RemoteAddr() }

// GetCaller returns the remote for an audit record.
func (c *Conn) GetCaller() security.Caller {
	return security.Caller{Identity: c.identity, RemoteAddress: c.GetRemoteAddress().String()}
}

// GetIdentity returns the authenticated remote of an accepted connection. It is nil, which has all permissions, without
// TLS and on a dialled connection.
func (c *Conn) GetIdentity() *security.Identity { return c.identity }

// GetInputDelay returns the time for which the present frames have waited for a Poller's loop. Only the handler of
// ReadFrames may call it.
func (c *Conn) GetInputDelay() time.Duration { return c.inputDelay }

// GetWireVersion returns the highest wire version that both ends support.
func (c *Conn) GetWireVersion() uint32 { return c.version }

// Done returns a channel that is closed when the connection closes.
func (c *Conn) Done() <-chan struct{} { return c.lifetime.Done() }

// Err returns the reason why the connection closed, or nil.
func (c *Conn) Err() error { return context.Cause(c.lifetime) }

// Close closes the connection and discards queued output.
func (c *Conn) Close() { c.CloseWithError(net.ErrClosed) }

// CloseWithError is Close with the reason that Err and ReadFrames return. Only the first reason is kept.
func (c *Conn) CloseWithError(reason error) {
	c.markClosed(reason)
	c.closeSocket()
}

// CloseInBackground is CloseWithError for a caller that must make no system call, such as one in a shard.
func (c *Conn) CloseInBackground(reason error) {
	if wasOpen := c.markClosed(reason); wasOpen {
		go c.closeSocket()
	}
}

func (c *Conn) markClosed(reason error) (wasOpen bool) {
	c.cancel(reason)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasOpen = !c.closed
	c.closed = true
	c.queue.chunks = c.queue.releaseChunks(c.queue.chunks)
	return wasOpen
}

func (c *Conn) closeSocket() {
	_ = c.socket.direct.Close() // The only possible error is a repeated close.
}

// Enqueue serializes message into the send queue, without a system call. It returns false if the connection is closed,
// the queue is full or the message exceeds the frame size limit.
func (c *Conn) Enqueue(frameType wire.FrameType, message Message) bool {
	return c.EnqueueBelow(frameType, message, c.limits.SendQueueBytes)
}

// GetQueuedBytes returns the size of the frames that the kernel has not accepted.
func (c *Conn) GetQueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queue.queuedBytes
}

// EnqueueBelow is Enqueue with limitBytes in place of Limits.SendQueueBytes.
func (c *Conn) EnqueueBelow(frameType wire.FrameType, message Message, limitBytes int) bool {
	return c.enqueueFrame(frameType, message, limitBytes, time.Time{})
}

// EnqueueUntil is Enqueue for a frame that may be dropped if the kernel has not accepted it by deadline, unless that is zero.
func (c *Conn) EnqueueUntil(frameType wire.FrameType, message Message, deadline time.Time) bool {
	return c.enqueueFrame(frameType, message, c.limits.SendQueueBytes, deadline)
}

func (c *Conn) enqueueFrame(frameType wire.FrameType, message Message, limitBytes int, deadline time.Time) bool {
	payloadBytes := message.SizeVT()
	if payloadBytes > int(c.outputPolicy.maxPayloadBytes) {
		return false
	}
	c.mutex.Lock()
	accepted := !c.closed && c.queue.appendFrame(frameType, message, payloadBytes, limitBytes, deadline)
	c.mutex.Unlock()
	return accepted
}

// Respond enqueues response. A client waits for every response, so none is dropped silently: if the queue is full, a
// small CODE_INTERRUPTED response replaces it, and if that fails too the connection closes.
func (c *Conn) Respond(response *wire.Response) {
	if c.Enqueue(wire.FrameType_FRAME_TYPE_RESPONSE, response) || c.lifetime.Err() != nil {
		return
	}
	substitute := &wire.Response{Id: response.Id, Code: wire.Code_CODE_INTERRUPTED, Message: "send queue is full"}
	if !c.EnqueueBelow(wire.FrameType_FRAME_TYPE_RESPONSE, substitute, c.limits.SendQueueBytes+MaxClientFrameBytes+responseReserveBytes) {
		c.CloseInBackground(errors.New("send queue is full: the remote does not read its responses"))
	}
}

// Send is Enqueue followed by Flush.
func (c *Conn) Send(frameType wire.FrameType, message Message) bool {
	accepted := c.Enqueue(frameType, message)
	c.Flush()
	return accepted
}

// Flush starts the transmission of all queued frames. It writes inline as far as the kernel accepts data, and leaves
// the rest to a temporary goroutine. If another goroutine is writing, that one transmits the frames.
func (c *Conn) Flush() {
	c.mutex.Lock()
	if c.flushing || len(c.queue.chunks) == 0 {
		c.mutex.Unlock()
		return
	}
	c.flushing = true
	c.batch, c.queue.chunks = c.queue.chunks, c.batch
	c.mutex.Unlock()

	for range maxInlineRounds {
		if !c.tryWriteBatch() || !c.takeNextBatch() {
			return
		}
	}
	go c.drainQueue(nil, nil, 0)
}

// tryWriteBatch returns true if it wrote the whole batch. Otherwise it has passed the write side to a goroutine.
func (c *Conn) tryWriteBatch() bool {
	for index, next := range c.batch {
		if next.loan != nil {
			go c.drainQueue(nil, nil, index)
			return false
		}
		data, owner := c.encryptChunk(next)
		data = c.socket.direct.tryWrite(data)
		if len(data) != 0 {
			go c.drainQueue(data, owner, index+1)
			return false
		}
		if owner != nil {
			owner.releaseToPool()
		}
	}
	return true
}

// drainQueue writes remainder, the batch from nextIndex, and later batches until the queue is empty. It blocks.
func (c *Conn) drainQueue(remainder []byte, owner *buffer, nextIndex int) {
	c.writeBlocking(remainder, owner)
	for more := true; more; more = c.takeNextBatch() {
		for _, next := range c.batch[nextIndex:] {
			if next.loan != nil {
				c.awaitCore()
			}
			if !next.isExpired() {
				c.writeBlocking(c.encryptChunk(next))
			}
		}
		nextIndex = 0
	}
}

func (c *Conn) encryptChunk(next chunk) ([]byte, *buffer) {
	data, owner, err := c.socket.encryptData(next.data)
	if err != nil {
		c.CloseWithError(fmt.Errorf("encrypt: %w", err))
	}
	return data, owner
}

func (c *Conn) writeBlocking(data []byte, owner *buffer) {
	if len(data) != 0 {
		if _, err := c.socket.direct.Write(data); err != nil {
			c.CloseWithError(err)
		}
	}
	if owner != nil {
		owner.releaseToPool()
	}
}

// takeNextBatch releases the written batch and takes the queued chunks. If there are none, it gives up the write side.
func (c *Conn) takeNextBatch() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch, c.queue.chunks = c.queue.chunks, c.queue.releaseChunks(c.batch)
	c.flushing = len(c.batch) != 0
	return c.flushing
}

// prependQueue moves the frames of queue to the connection, which has not yet been used for sending.
func (c *Conn) prependQueue(queue *sendQueue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		queue.releaseChunks(queue.chunks)
	} else {
		c.queue.chunks = append(queue.chunks, c.queue.chunks...)
		c.queue.queuedBytes += queue.queuedBytes
	}
	*queue = sendQueue{}
}
