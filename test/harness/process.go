package harness

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

// StoreQuarantineLogText is in the line that a node logs when it quarantines its store.
const StoreQuarantineLogText = "the store and restarting with an empty one"

// Process is a manager member, node or worker across its restarts. Start and stop it through its Cluster.
type Process struct {
	*devcluster.Process
	// Disk injects disk faults. It is nil without Options.DiskFaults, and for workers.
	Disk *faultfs.Disk
	// BackingDirectory holds the files of DataDirectory on the real disk.
	BackingDirectory string

	name          string
	host          *sandbox.Host
	credentials   credentials
	isExitAllowed atomic.Bool
	isPaused      atomic.Bool
	// bootOffsets holds the offset in seconds of the time namespace of each reboot.
	bootOffsets []int
}

func (p *Process) String() string { return p.name }

// AllowExit accepts that the current run of the process exits by itself.
func (p *Process) AllowExit() { p.isExitAllowed.Store(true) }

// ReadLog returns the output of all runs of the process.
func (p *Process) ReadLog() []byte {
	// The file is missing only before the first run.
	content, _ := os.ReadFile(p.LogPath)
	return content
}

func (p *Process) findFatalLogLine() error {
	const maxTraceLength = 4000
	log := append([]byte{'\n'}, p.ReadLog()...)
	for _, marker := range []string{"\npanic: ", "\nfatal error: ", "\nWARNING: DATA RACE"} {
		if index := bytes.Index(log, []byte(marker)); index >= 0 {
			return fmt.Errorf("%s crashed:%s", p, log[index:min(len(log), index+maxTraceLength)])
		}
	}
	if bytes.Contains(log, []byte("a quorum of replicas holds other data")) {
		return fmt.Errorf("a scrub found that %s diverged from the other replicas", p)
	}
	return nil
}

// StartProcesses starts those of processes that are not running. It does not wait for them.
func (c *Cluster) StartProcesses(processes ...*Process) {
	c.t.Helper()
	c.Logf("start %v", processes)
	for _, process := range processes {
		if !process.IsRunning() {
			process.isExitAllowed.Store(false)
			process.isPaused.Store(false)
			c.requireNoError(process.Start())
		}
	}
}

// Kill sends SIGKILL to all of processes at once and waits for their exit. Unsynced writes survive.
func (c *Cluster) Kill(processes ...*Process) {
	c.t.Helper()
	c.Logf("kill %v", processes)
	c.killProcesses(processes)
}

func (c *Cluster) killProcesses(processes []*Process) {
	for _, process := range processes {
		process.AllowExit()
		// The only failure is that the process has already exited.
		_ = process.Signal(syscall.SIGKILL)
	}
	setDetached := func(isDetached bool) {
		for _, process := range processes {
			if process.Disk != nil {
				process.Disk.SetDetached(isDetached)
			}
		}
	}
	setDetached(true)
	for _, process := range processes {
		process.Kill()
	}
	setDetached(false)
}

// Restart kills processes and starts them again.
func (c *Cluster) Restart(processes ...*Process) {
	c.t.Helper()
	c.Kill(processes...)
	c.StartProcesses(processes...)
}

// Terminate sends SIGTERM to process and requires a successful exit within RecoveryTimeout.
func (c *Cluster) Terminate(process *Process) {
	c.t.Helper()
	c.Logf("terminate %v", process)
	ctx, cancel := context.WithTimeout(c.t.Context(), RecoveryTimeout)
	defer cancel()
	if err := process.Stop(ctx); err != nil {
		c.t.Fatalf("%s did not exit successfully after SIGTERM: %v", process, err)
	}
}

// Pause sends SIGSTOP to processes.
func (c *Cluster) Pause(processes ...*Process) {
	c.t.Helper()
	c.Logf("pause %v", processes)
	for _, process := range processes {
		process.isPaused.Store(true)
		c.requireNoError(process.Signal(syscall.SIGSTOP))
	}
}

// Resume sends SIGCONT to processes.
func (c *Cluster) Resume(processes ...*Process) {
	c.t.Helper()
	c.Logf("resume %v", processes)
	for _, process := range processes {
		process.isPaused.Store(false)
		c.requireNoError(process.Signal(syscall.SIGCONT))
	}
}
