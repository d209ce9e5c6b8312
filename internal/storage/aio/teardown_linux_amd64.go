package aio

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// The last task that leaves an address space destroys it, before it closes its descriptors. With an AIO context that
// takes two RCU grace periods, 50 ms or more, and then the time to free every page. Peers would learn of a crash only
// afterwards. So a second process shares the address space but no socket, and exits after this one has closed its
// descriptors. It runs no Go code and writes no memory. journal/crash-detection-with-aio.md has the alternatives.

// teardownProcessName is what ps shows. It does not match a search for the server by name.
const teardownProcessName = "aio-teardown\x00"

// cloneTeardownProcess returns the ID of a process that exits at the end of file of readDescriptor, or a negated errno.
// All signals must be blocked, so that the process inherits that mask and never runs a handler of the Go runtime.
func cloneTeardownProcess(readDescriptor int, name string) int

// StartTeardownProcess makes the sockets of this process close at once if it crashes. A clean exit should call stop,
// so that the executable and the memory are released when the parent process sees that exit.
func StartTeardownProcess() (stop func() error, _ error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe2", err)
	}
	defer unix.Close(pipe[0])

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var previousMask unix.Sigset_t
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, &previousMask); err != nil {
		return nil, errors.Join(os.NewSyscallError("rt_sigprocmask", err), unix.Close(pipe[1]))
	}
	processID := cloneTeardownProcess(pipe[0], teardownProcessName)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previousMask, nil) // The same call has just succeeded.
	if processID < 0 {
		return nil, errors.Join(os.NewSyscallError("clone", unix.Errno(-processID)), unix.Close(pipe[1]))
	}
	return func() error {
		// A child between fork and exec may still hold the pipe, so its end of file would be late.
		err := errors.Join(unix.Kill(processID, unix.SIGKILL), unix.Close(pipe[1]))
		for {
			if _, waitError := unix.Wait4(processID, nil, unix.WALL, nil); !errors.Is(waitError, unix.EINTR) {
				return errors.Join(err, os.NewSyscallError("wait4", waitError))
			}
		}
	}, nil
}
