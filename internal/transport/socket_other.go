//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// setAcknowledgeTimeout does nothing, because TCP_USER_TIMEOUT is specific to Linux.
func setAcknowledgeTimeout(syscall.RawConn, time.Duration) error { return nil }
