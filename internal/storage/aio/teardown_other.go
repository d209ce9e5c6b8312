//go:build !linux || !amd64

package aio

// StartTeardownProcess starts nothing on this platform, where a crashed process frees its memory before it closes its sockets.
func StartTeardownProcess() (stop func() error, _ error) { return func() error { return nil }, nil }
