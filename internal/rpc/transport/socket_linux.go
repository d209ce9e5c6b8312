package transport

import (
	"errors"
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func setAcknowledgeTimeout(raw syscall.RawConn, timeout time.Duration) error {
	var optionError error
	err := raw.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionError)
}

// SetPacingRate makes TCP space its packets out to bytesPerSecond. It has no effect on a closed connection.
func (c *Conn) SetPacingRate(bytesPerSecond uint64) {
	if raw, err := c.socket.tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			// Without the option, the data is sent in bursts.
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(min(bytesPerSecond, math.MaxInt32)))
		})
	}
}
