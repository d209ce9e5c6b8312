package transport

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxEventsPerCall is the number of events that one system call returns.
	maxEventsPerCall = 256
	maxGroupCount    = 64
)

// socketSet is an edge-triggered epoll instance for each group.
type socketSet struct {
	descriptors    []int
	wakeDescriptor int
	// gate is a further epoll instance, which the runtime watches. It watches the others only while it is open, because
	// each packet then wakes a thread of the runtime.
	gate           *os.File
	gateDescriptor int
	gateRaw        syscall.RawConn
	isGateOpen     bool
}

type eventBuffer struct {
	raw     [maxEventsPerCall]unix.EpollEvent
	decoded [maxEventsPerCall]socketEvent
}

var eventBufferPool = sync.Pool{New: func() any { return &eventBuffer{} }}

func newSocketSet(groupCount int) (*socketSet, error) {
	if groupCount < 1 || groupCount > maxGroupCount {
		return nil, fmt.Errorf("group count %d is outside the range 1 to %d", groupCount, maxGroupCount)
	}
	s := &socketSet{}
	var errs [2]error
	s.wakeDescriptor, errs[0] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	s.gateDescriptor, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(errs[:]...)
	for err == nil && len(s.descriptors) < groupCount {
		var descriptor int
		if descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
			s.descriptors = append(s.descriptors, descriptor)
			err = unix.EpollCtl(s.gateDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{})
		}
	}
	if err == nil {
		err = errors.Join(s.addSocket(s.wakeDescriptor, socketKey{number: wakeKey}), unix.SetNonblock(s.gateDescriptor, true))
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

func (s *socketSet) addSocket(descriptor int, key socketKey) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: key.number}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.descriptors[key.group], unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (s *socketSet) removeSocket(descriptor int, key socketKey) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.descriptors[key.group], unix.EPOLL_CTL_DEL, descriptor, nil))
}

// waitForGroups returns a bit for each group with new events. Without any, it waits for up to timeout.
func (s *socketSet) waitForGroups(timeout time.Duration) (groups uint64) {
	var requests [maxGroupCount]unix.PollFd
	for index, descriptor := range s.descriptors {
		requests[index] = unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}
	}
	timespec := unix.NsecToTimespec(int64(max(timeout, 0)))
	// With valid arguments only a signal makes the call fail, and it has then reported no event.
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&requests)), uintptr(len(s.descriptors)),
		uintptr(unsafe.Pointer(&timespec)), 0, 0, 0)
	for index := range s.descriptors {
		if requests[index].Revents != 0 {
			groups |= 1 << index
		}
	}
	return groups
}

// pollEvents passes all new events of group to visit. Without any, it waits for up to timeout.
func (s *socketSet) pollEvents(group int, timeout time.Duration, visit func(events []socketEvent)) {
	buffer := eventBufferPool.Get().(*eventBuffer)
	defer eventBufferPool.Put(buffer)
	for milliseconds := max(timeout+time.Millisecond-1, 0) / time.Millisecond; ; milliseconds = 0 {
		// With valid arguments only a signal makes the call fail.
		count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.descriptors[group]),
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
		s.setGate(true)
		// The kernel signals an earlier event only if the gate has not signalled since it was last polled.
		var event unix.EpollEvent
		count, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.gateDescriptor), uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
		return count != 0
	})
	if !deadline.IsZero() {
		_ = s.gate.SetReadDeadline(time.Time{})
	}
}

// setGate changes existing registrations, which cannot fail.
func (s *socketSet) setGate(isOpen bool) {
	if s.isGateOpen == isOpen {
		return
	}
	s.isGateOpen = isOpen
	var event unix.EpollEvent
	if isOpen {
		event.Events = unix.EPOLLIN
	}
	for _, descriptor := range s.descriptors {
		_ = unix.EpollCtl(s.gateDescriptor, unix.EPOLL_CTL_MOD, descriptor, &event)
	}
}

func (s *socketSet) wakeWaiter() {
	increment := uint64(1)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, uintptr(s.wakeDescriptor), uintptr(unsafe.Pointer(&increment)), 8)
}

// closeSet ignores errors, because the descriptors have no data to lose.
func (s *socketSet) closeSet() {
	_ = s.gate.Close()
	_ = unix.Close(s.wakeDescriptor)
	for _, descriptor := range s.descriptors {
		_ = unix.Close(descriptor)
	}
}
