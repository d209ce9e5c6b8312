package transport

import (
	"errors"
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
