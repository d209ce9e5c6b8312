//go:build !linux

package transport

import (
	"net"
	"syscall"
	"time"
)

// setAcknowledgeTimeout does nothing, because TCP_USER_TIMEOUT is specific to Linux.
func setAcknowledgeTimeout(syscall.RawConn, time.Duration) error { return nil }

func newDirectConn(tcp *net.TCPConn, _ syscall.RawConn) net.Conn { return tcp }

func writeDirect(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
