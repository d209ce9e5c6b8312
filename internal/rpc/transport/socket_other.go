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

func measureInitialSilence(net.Conn) time.Duration { return 0 }

func limitUnsentBytes(syscall.RawConn, int) error { return nil }

func (c *directConn) readOutputState() OutputState { return OutputState{} }

// directConn is a TCP connection with a non-blocking write.
type directConn struct {
	*net.TCPConn
	raw syscall.RawConn
}

func newDirectConn(tcp *net.TCPConn, raw syscall.RawConn) *directConn { return &directConn{tcp, raw} }

// socketSet holds no socket, because that needs epoll. It only lets a goroutine wait for another.
type socketSet struct{ wakeups chan struct{} }

func newSocketSet(int) (*socketSet, error) { return &socketSet{make(chan struct{}, 1)}, nil }

func (s *socketSet) waitForGroups(timeout time.Duration) (groups uint64) {
	s.pollEvents(0, timeout, nil)
	return 0
}

func (s *socketSet) pollEvents(_ int, timeout time.Duration, _ func([]socketEvent)) {
	if timeout > 0 {
		s.parkUntil(time.Now().Add(timeout))
	}
}

func (s *socketSet) parkUntil(deadline time.Time) {
	var timeout <-chan time.Time
	if !deadline.IsZero() {
		timeout = time.After(time.Until(deadline))
	}
	select {
	case <-s.wakeups:
	case <-timeout:
	}
}

func (s *socketSet) wakeWaiter() {
	select {
	case s.wakeups <- struct{}{}:
	default:
	}
}

func (*socketSet) addSocket(int, socketKey) error                 { return errors.ErrUnsupported }
func (*socketSet) setGate(bool)                                   {}
func (*socketSet) closeSet()                                      {}
func (*directConn) detachSocket(*socketSet, socketKey, bool) bool { return false }
func (*directConn) attachSocket(*socketSet, socketKey) error      { return errors.ErrUnsupported }
func (*directConn) takeShortRead() bool                           { return false }
func (*directConn) releaseInput()                                 {}

// SetPacingRate does nothing, because SO_MAX_PACING_RATE is specific to Linux.
func (c *Conn) SetPacingRate(uint64) {}
