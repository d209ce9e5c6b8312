package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// maxDirectBytes bounds the time for which a system call keeps the scheduler from using its thread's processor.
const maxDirectBytes = 256 << 10

// directConn reads without telling the Go scheduler of the system call, which cannot block. An ordinary call wakes the
// runtime's monitor thread, and that was half of an idle node's CPU time (journal/idle-cost.md).
type directConn struct {
	*net.TCPConn
	raw syscall.RawConn

	// The argument and results of readOnce. Fields and a bound method avoid a closure allocation for each read.
	buffer   []byte
	count    int
	errno    syscall.Errno
	readOnce func(descriptor uintptr) bool
}

func newDirectConn(tcp *net.TCPConn, raw syscall.RawConn) net.Conn {
	c := &directConn{TCPConn: tcp, raw: raw}
	c.readOnce = func(descriptor uintptr) bool {
		c.count, c.errno = callDirect(syscall.SYS_READ, descriptor, c.buffer)
		return c.errno != syscall.EAGAIN
	}
	return c
}

// Read must not be called concurrently.
func (c *directConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 || len(buffer) > maxDirectBytes {
		return c.TCPConn.Read(buffer)
	}
	c.buffer = buffer
	err := c.raw.Read(c.readOnce)
	c.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", c.errno)}
	case c.count == 0:
		return 0, io.EOF
	}
	return c.count, nil
}

// writeDirect is the write that corresponds to directConn.Read.
func writeDirect(descriptor uintptr, data []byte) (int, error) {
	if len(data) > maxDirectBytes {
		return syscall.Write(int(descriptor), data)
	}
	count, errno := callDirect(syscall.SYS_WRITE, descriptor, data)
	if errno != 0 {
		return 0, errno
	}
	return count, nil
}

func callDirect(number, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		if errno != syscall.EINTR {
			return int(count), errno
		}
	}
}
