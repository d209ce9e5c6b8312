package nodeserver

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parentDeathSignal is the signal that the parent asked for, or 0. Only the main thread has that attribute, and package
// initialization runs on it.
var parentDeathSignal = readParentDeathSignal()

func readParentDeathSignal() (signal int32) {
	// The call fails only for an invalid pointer.
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}

// reexecuteProcess replaces the process with a new instance of its executable, and returns only an error. The instance
// inherits the attributes of the calling thread, so that thread takes the parent-death signal first.
func reexecuteProcess() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0); err != nil {
		return fmt.Errorf("set the parent-death signal %d: %w", parentDeathSignal, err)
	}
	return syscall.Exec("/proc/self/exe", os.Args, os.Environ())
}
