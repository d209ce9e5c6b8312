//go:build unix

package descriptors

import "syscall"

// getLimit returns the soft limit, which the Go runtime has raised to the hard limit.
func getLimit() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, maxLimit))
}
