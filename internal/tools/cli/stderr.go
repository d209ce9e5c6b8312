package cli

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// unblockStandardError makes a pipe or a socket at standard error non-blocking, because the runtime writes the trace of
// a fatal error there directly and would never exit while it is full. The result waits for space in Go's poller instead.
func unblockStandardError(output io.Writer) (io.Writer, error) {
	if output != os.Stderr || isTerminal(output) {
		return output, nil
	}
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		err = unix.SetNonblock(descriptor, true)
	}
	if err != nil {
		return nil, fmt.Errorf("make standard error non-blocking: %w", err)
	}
	return os.NewFile(uintptr(descriptor), os.Stderr.Name()), nil
}
