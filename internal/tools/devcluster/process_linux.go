package devcluster

import "syscall"

// newProcessAttributes gives a child its own process group, so that a terminal's SIGINT reaches only the parent, and
// makes the kernel kill the child when the parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
