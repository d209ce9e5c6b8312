package transport

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxReadySockets bounds the sockets of one poll. The kernel reports the others first in the next one.
const maxReadySockets = 1024

// socketSet is an epoll instance on which no thread waits.
type socketSet struct {
	descriptor int
	events     [maxReadySockets]unix.EpollEvent
}

func newSocketSet() (*socketSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &socketSet{descriptor: descriptor}, os.NewSyscallError("epoll_create1", err)
}

func (s *socketSet) addSocket(descriptor int, key int32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: key}))
}

func (s *socketSet) removeSocket(descriptor int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil))
}

// visitReady visits the keys of the sockets that have input or an error. It must not be called concurrently.
func (s *socketSet) visitReady(visit func(key int32)) {
	// Without a timeout the call fails only for invalid arguments.
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.descriptor), uintptr(unsafe.Pointer(&s.events[0])), maxReadySockets, 0, 0, 0)
	for index := 0; errno == 0 && index < int(count); index++ {
		visit(s.events[index].Fd)
	}
}

func (s *socketSet) closeSet() { _ = unix.Close(s.descriptor) } // It has no data to lose.

// SleepBriefly sleeps for at most a few milliseconds without giving up the scheduler's processor. time.Sleep rounds up to
// a millisecond. A signal ends the sleep early, so the runtime can preempt it.
func SleepBriefly(duration time.Duration) {
	if timespec := unix.NsecToTimespec(int64(duration)); duration > 0 {
		_, _, _ = syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0)
	}
}
