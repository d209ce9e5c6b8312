package transport

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventsPerCall is the number of events that one system call returns.
const maxEventsPerCall = 256

// socketSet is an edge-triggered epoll instance.
type socketSet struct {
	descriptor, wakeDescriptor int
	// gate is a second epoll instance, which the runtime watches. It watches the first only while a goroutine is parked,
	// because otherwise each packet would wake a thread of the runtime.
	gate           *os.File
	gateDescriptor int
	gateRaw        syscall.RawConn
}

type eventBuffer struct {
	raw     [maxEventsPerCall]unix.EpollEvent
	decoded [maxEventsPerCall]socketEvent
}

var eventBufferPool = sync.Pool{New: func() any { return &eventBuffer{} }}

func newSocketSet() (*socketSet, error) {
	s := &socketSet{}
	var errs [3]error
	s.descriptor, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	s.wakeDescriptor, errs[1] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	s.gateDescriptor, errs[2] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(errs[:]...)
	if err == nil {
		err = errors.Join(
			s.addSocket(s.wakeDescriptor, wakeKey), unix.SetNonblock(s.gateDescriptor, true),
			unix.EpollCtl(s.gateDescriptor, unix.EPOLL_CTL_ADD, s.descriptor, &unix.EpollEvent{}))
	}
	s.gate = os.NewFile(uintptr(s.gateDescriptor), "epoll")
	if err == nil {
		s.gateRaw, err = s.gate.SyscallConn()
	}
	if err == nil {
		err = s.gate.SetReadDeadline(time.Time{}) // It fails unless the runtime watches the descriptor.
	}
	if err != nil {
		s.closeSet()
	}
	return s, os.NewSyscallError("epoll", err)
}

func (s *socketSet) addSocket(descriptor int, key int32) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: key}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (s *socketSet) removeSocket(descriptor int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil))
}

// pollEvents passes all new events to visit. Without any, it waits for up to timeout.
func (s *socketSet) pollEvents(timeout time.Duration, visit func(events []socketEvent)) {
	buffer := eventBufferPool.Get().(*eventBuffer)
	defer eventBufferPool.Put(buffer)
	for milliseconds := max(timeout+time.Millisecond-1, 0) / time.Millisecond; ; milliseconds = 0 {
		// With valid arguments only a signal makes the call fail.
		count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.descriptor),
			uintptr(unsafe.Pointer(&buffer.raw[0])), maxEventsPerCall, uintptr(milliseconds), 0, 0)
		if errno != 0 || count == 0 {
			return
		}
		for index, event := range buffer.raw[:count] {
			buffer.decoded[index] = socketEvent{event.Fd, event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0}
		}
		visit(buffer.decoded[:count])
		if count < maxEventsPerCall {
			return
		}
	}
}

func (s *socketSet) parkUntil(deadline time.Time) {
	// Only the deadline and the closing of the set make these calls fail, and each ends the wait.
	_ = s.gate.SetReadDeadline(deadline)
	isOpen := false
	_ = s.gateRaw.Read(func(uintptr) (isDone bool) {
		if isOpen {
			return true
		}
		isOpen = true
		s.setGate(unix.EPOLLIN)
		// The kernel signals an earlier event only if the gate has not signalled since it was last polled.
		var event unix.EpollEvent
		count, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.gateDescriptor), uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
		return count != 0
	})
	s.setGate(0)
	if !deadline.IsZero() {
		_ = s.gate.SetReadDeadline(time.Time{})
	}
}

// setGate changes an existing registration, which cannot fail.
func (s *socketSet) setGate(events uint32) {
	_ = unix.EpollCtl(s.gateDescriptor, unix.EPOLL_CTL_MOD, s.descriptor, &unix.EpollEvent{Events: events})
}

func (s *socketSet) wakeWaiter() {
	increment := uint64(1)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, uintptr(s.wakeDescriptor), uintptr(unsafe.Pointer(&increment)), 8)
}

// closeSet ignores errors, because the descriptors have no data to lose.
func (s *socketSet) closeSet() {
	_ = s.gate.Close()
	_ = unix.Close(s.wakeDescriptor)
	_ = unix.Close(s.descriptor)
}
