//go:build !linux

package nodeserver

import (
	"os"
	"syscall"
)

// reexecuteProcess replaces the process with a new instance of its executable, and returns only an error.
func reexecuteProcess() error {
	path, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(path, os.Args, os.Environ())
}
