//go:build !linux

package transport

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// setAcknowledgeTimeout does nothing, because TCP_USER_TIMEOUT is specific to Linux.
func setAcknowledgeTimeout(syscall.RawConn, time.Duration) error { return nil }

// directConn is a TCP connection with a non-blocking write.
type directConn struct {
	*net.TCPConn
	raw syscall.RawConn
}

func newDirectConn(tcp *net.TCPConn, raw syscall.RawConn) *directConn { return &directConn{tcp, raw} }

// socketSet needs epoll, so NewPoller fails and nothing calls the functions below.
type socketSet struct{}

func newSocketSet() (*socketSet, error)                 { return nil, errors.ErrUnsupported }
func (*socketSet) visitReady(func(key int32))           {}
func (*socketSet) closeSet()                            {}
func (*directConn) detachSocket(*socketSet, int32) bool { return false }
func (*directConn) attachSocket(*socketSet) error       { return errors.ErrUnsupported }

// SleepBriefly is time.Sleep.
func SleepBriefly(duration time.Duration) { time.Sleep(duration) }
