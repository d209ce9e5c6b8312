package harness

import (
	"os"
	"path/filepath"
)

// getRuntimeDirectory returns the --runtime-dir of a server. Each has its own, as each machine does.
func (c *Cluster) getRuntimeDirectory(name string) string {
	return filepath.Join(c.Directory, name+".runtime")
}

// Reboot kills processes and discards what their machines hold in memory. It does not start them. Unsynced writes survive.
func (c *Cluster) Reboot(processes ...*Process) {
	c.t.Helper()
	c.Logf("reboot the machines of %v", processes)
	c.killProcesses(processes)
	for _, process := range processes {
		c.requireNoError(os.RemoveAll(c.getRuntimeDirectory(process.name)))
	}
}
