package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// unblockStandardError makes a pipe or a socket at standard error non-blocking, because the runtime writes the trace of
// a fatal error there directly and would never exit while it is full. The result waits for space in Go's poller instead.
func unblockStandardError(output io.Writer) (io.Writer, error) {
	if info, _ := os.Stderr.Stat(); output != os.Stderr || info == nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return output, nil
	}
	// Other programs may share the inherited description with its flags. A socket, or another user's pipe, cannot be
	// opened again; a supervisor creates those for one process.
	var reopenErr error
	if private, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
		reopenErr = errors.Join(unix.Dup2(private, unix.Stderr), unix.Close(private))
	}
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err := errors.Join(reopenErr, err, unix.SetNonblock(unix.Stderr, true)); err != nil {
		return nil, fmt.Errorf("make standard error non-blocking: %w", err)
	}
	return os.NewFile(uintptr(descriptor), os.Stderr.Name()), nil
}
