//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes keeps a child in the parent's process group: without a parent-death signal, the terminal's
// SIGHUP is what ends an orphan.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
