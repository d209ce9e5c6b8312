//go:build unix && !linux

package transport

import "syscall"

func (c *directConn) tryWrite(data []byte) []byte {
	// The blocking write that follows a short one reports any error.
	_ = c.raw.Write(func(descriptor uintptr) bool {
		if count, err := syscall.Write(int(descriptor), data); err == nil {
			data = data[count:]
		}
		return true
	})
	return data
}
