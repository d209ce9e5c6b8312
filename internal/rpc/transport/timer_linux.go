package transport

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A process that uses less than 1/idleCPUDivisor of a core is idle.
const idleCPUDivisor = 10

// RunTimer calls tick at once, and again after each delay that it returns, until ctx ends.
//
// A runtime timer wakes an idle process four or five times: its monitor thread twice, the poller, and a thread that looks
// for work. A timerfd wakes only the poller (journal/idle-cost.md). A busy process polls the network late, so it sets
// a runtime timer too, as the read deadline.
func RunTimer(ctx context.Context, tick func() (delay time.Duration)) error {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	defer file.Close()
	defer context.AfterFunc(ctx, func() { _ = file.Close() })()
	raw, err := file.SyscallConn()
	var meter cpuMeter
	for err == nil {
		delay := max(tick(), 1) // 0 would disarm the timerfd.
		var deadline time.Time
		if now := time.Now(); !meter.sampleIsIdle(now) {
			deadline = now.Add(delay)
		}
		if err = file.SetReadDeadline(deadline); err == nil {
			err = waitForExpiration(raw, delay)
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// waitForExpiration returns after delay or at the read deadline. It makes only raw system calls, because an ordinary one
// wakes the monitor thread.
func waitForExpiration(raw syscall.RawConn, delay time.Duration) (err error) {
	isArmed := false
	waitError := raw.Read(func(descriptor uintptr) (isDone bool) {
		if !isArmed {
			// Arming discards an expiration that the previous call has not read.
			isArmed = true
			err = unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
			return err != nil
		}
		var expirationCount uint64
		_, _, errno := syscall.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expirationCount)), unsafe.Sizeof(expirationCount))
		return errno != syscall.EAGAIN
	})
	if waitError != nil && !errors.Is(waitError, os.ErrDeadlineExceeded) {
		return waitError
	}
	return os.NewSyscallError("timerfd_settime", err)
}

// cpuMeter holds the time and the process's CPU time of the last sample.
type cpuMeter struct {
	sampleTime time.Time
	cpuTime    time.Duration
}

// sampleIsIdle reports whether the process has been idle since the previous call.
func (m *cpuMeter) sampleIsIdle(now time.Time) bool {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	previous := *m
	*m = cpuMeter{now, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	return m.cpuTime-previous.cpuTime < now.Sub(previous.sampleTime)/idleCPUDivisor
}
