package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxDirectBytes bounds the time for which a system call keeps the scheduler from using its thread's processor.
	maxDirectBytes = 256 << 10
	// maxPeekedBytes bounds the share of the receive buffer that input holds after it was read.
	maxPeekedBytes = 16 << 10
	noDescriptor   = -1
)

// waitableSocket is a descriptor that the runtime's network poller watches.
type waitableSocket interface {
	io.ReadCloser
	syscall.Conn
	SetReadDeadline(deadline time.Time) error
}

// directConn reads and writes without telling the Go scheduler of the system call, which cannot block. An ordinary call
// wakes the runtime's monitor thread, and that was half of an idle node's CPU time (journal/idle-cost.md).
//
// The reading goroutine can detach the socket from the runtime's poller, so that a packet wakes no thread. Only closing
// a descriptor does that, so from the first detachment on the connection uses duplicates of the original one.
type directConn struct {
	*net.TCPConn
	originalRaw syscall.RawConn

	// mutex guards descriptor against its closing. The reading goroutine changes the fields, and Close ends that.
	mutex sync.RWMutex
	// descriptor is a duplicate that the runtime does not watch, or noDescriptor before the first detachment.
	descriptor int
	// waitable and its waitableRaw are nil while the socket is detached.
	waitable    waitableSocket
	waitableRaw syscall.RawConn
	isClosed    bool
	// These belong to the reading goroutine. peekedBytes have been read, but are still in the socket.
	wasShortRead, peeksInput bool
	peekedBytes              int

	// The arguments and results of readOnce and writeOnce. Fields and bound methods avoid closure allocations.
	buffer, unwritten   []byte
	count               int
	errno               syscall.Errno
	readOnce, writeOnce func(descriptor uintptr) bool
}

func newDirectConn(tcp *net.TCPConn, raw syscall.RawConn) *directConn {
	c := &directConn{TCPConn: tcp, originalRaw: raw, descriptor: noDescriptor, waitable: tcp, waitableRaw: raw}
	c.readOnce = func(descriptor uintptr) bool {
		c.receiveData(descriptor)
		return c.errno != syscall.EAGAIN
	}
	c.writeOnce = func(descriptor uintptr) bool {
		// The blocking write that follows a short one reports any error.
		if count, errno := callDirect(syscall.SYS_SENDTO, descriptor, c.unwritten, syscall.MSG_NOSIGNAL); errno == 0 {
			c.unwritten = c.unwritten[count:]
		}
		return true
	}
	return c
}

// receiveData fills buffer. With peeksInput, the data stays in the socket until the next read. Linux sends a bare ACK when
// a read empties a socket that has received two small segments, although the cycle's own packet would carry that ACK.
// Those were a sixth of the packets between nodes (journal/event-loop.md).
func (c *directConn) receiveData(descriptor uintptr) {
	if c.errno = c.discardPeeked(descriptor); c.errno != 0 {
		return
	}
	if !c.peeksInput {
		c.count, c.errno = callDirect(syscall.SYS_RECVFROM, descriptor, c.buffer, 0)
		return
	}
	if c.count, c.errno = callDirect(syscall.SYS_RECVFROM, descriptor, c.buffer, syscall.MSG_PEEK); c.errno == 0 {
		c.peekedBytes = c.count
	}
	if c.peekedBytes > maxPeekedBytes {
		c.errno = c.discardPeeked(descriptor)
	}
}

// discardPeeked removes the peeked bytes from the socket. MSG_TRUNC spares the copy, but not every kernel implements it
// without a buffer.
func (c *directConn) discardPeeked(descriptor uintptr) syscall.Errno {
	for c.peekedBytes > 0 {
		count, errno := callDirect(syscall.SYS_RECVFROM, descriptor, discardedInput[:min(c.peekedBytes, maxPeekedBytes)], syscall.MSG_TRUNC)
		if errno != 0 && errno != syscall.EAGAIN {
			return errno
		} else if count <= 0 {
			return syscall.ECONNRESET // Only a reset removes data that has arrived.
		}
		c.peekedBytes -= count
	}
	return 0
}

// discardedInput is never read.
var discardedInput [maxPeekedBytes]byte

// releaseInput frees the receive buffer of a detached socket. It must not overlap with Read, which reports any error.
func (c *directConn) releaseInput() {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.descriptor != noDescriptor {
		_ = c.discardPeeked(uintptr(c.descriptor))
	}
}

// Read must not be called concurrently. While the socket is detached, it returns syscall.EAGAIN instead of waiting.
func (c *directConn) Read(buffer []byte) (count int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.buffer = buffer
	if c.waitable != nil {
		err = c.waitableRaw.Read(c.readOnce)
	} else {
		c.mutex.RLock()
		if c.isClosed {
			err = net.ErrClosed
		} else if !c.readOnce(uintptr(c.descriptor)) {
			err = syscall.EAGAIN
		}
		c.mutex.RUnlock()
	}
	c.buffer = nil
	c.wasShortRead = false
	switch {
	case err != nil:
		return 0, err
	case c.errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", c.errno)}
	case c.count == 0:
		return 0, io.EOF
	}
	c.wasShortRead = c.count < len(buffer)
	return c.count, nil
}

// takeShortRead reports whether Read has been called since the last call, and has then emptied the socket.
func (c *directConn) takeShortRead() bool {
	wasShortRead := c.wasShortRead
	c.wasShortRead = false
	return wasShortRead
}

// SetReadDeadline must not be called while the socket is detached.
func (c *directConn) SetReadDeadline(deadline time.Time) error {
	return c.waitable.SetReadDeadline(deadline)
}

// tryWrite writes as much of data as the kernel accepts without blocking, and returns the rest.
func (c *directConn) tryWrite(data []byte) []byte {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	c.unwritten = data
	if c.descriptor != noDescriptor {
		c.writeOnce(uintptr(c.descriptor))
	} else {
		_ = c.originalRaw.Write(c.writeOnce) // On a closed socket nothing is written, and the blocking write reports the error.
	}
	data = c.unwritten
	c.unwritten = nil
	return data
}

// Write blocks until the kernel has accepted data.
func (c *directConn) Write(data []byte) (int, error) {
	c.mutex.RLock()
	if c.descriptor == noDescriptor {
		defer c.mutex.RUnlock()
		return c.TCPConn.Write(data)
	}
	file, err := c.openWaitable()
	c.mutex.RUnlock()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Write(data)
}

func (c *directConn) openWaitable() (*os.File, error) {
	duplicate, err := unix.FcntlInt(uintptr(c.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	return os.NewFile(uintptr(duplicate), c.RemoteAddr().String()), nil
}

// Close interrupts all calls. Its only possible error is a repeated close, which it ignores.
func (c *directConn) Close() error {
	_ = c.TCPConn.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	if c.descriptor != noDescriptor {
		if c.waitable != nil {
			_ = c.waitable.Close()
		}
		// The shutdown ends a blocking write, which has a descriptor of its own.
		_ = unix.Shutdown(c.descriptor, unix.SHUT_RDWR)
		_ = unix.Close(c.descriptor)
		c.descriptor = noDescriptor
	}
	return nil
}

// detachSocket moves the socket from the runtime's poller to set. It does nothing and returns false during a write, or
// if the process is out of descriptors.
func (c *directConn) detachSocket(set *socketSet, key socketKey, peeksInput bool) bool {
	if !c.mutex.TryLock() {
		return false
	}
	defer c.mutex.Unlock()
	descriptor := c.descriptor
	isFirst := c.descriptor == noDescriptor
	var err error
	if isFirst && (c.originalRaw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil) {
		return false
	}
	if set.addSocket(descriptor, key) != nil {
		if isFirst {
			_ = unix.Close(descriptor)
		}
		return false
	}
	_ = c.waitable.Close() // The socket stays open through descriptor.
	c.descriptor = descriptor
	c.waitable = nil
	c.waitableRaw = nil
	c.peeksInput = peeksInput
	return true
}

// attachSocket reverses detachSocket.
func (c *directConn) attachSocket(set *socketSet, key socketKey) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	if err := set.removeSocket(c.descriptor, key); err != nil {
		return err
	}
	c.peeksInput = false
	file, err := c.openWaitable()
	if err == nil {
		c.waitable = file
		c.waitableRaw, err = file.SyscallConn()
	}
	return err
}

// callDirect calls recvfrom or sendto, which skip the checks that read and write make for files.
func callDirect(number, descriptor uintptr, data []byte, flags uintptr) (int, syscall.Errno) {
	for {
		var count uintptr
		var errno syscall.Errno
		if len(data) <= maxDirectBytes {
			count, _, errno = syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
		} else {
			count, _, errno = syscall.Syscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
		}
		if errno != syscall.EINTR {
			return int(count), errno
		}
	}
}
