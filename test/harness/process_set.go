package harness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
)

// processSet finds, starts and stops the processes of a Cluster, and collects their unexpected exits.
type processSet struct {
	reporter
	mutex      sync.Mutex
	processes  []*Process
	exitErrors []error
}

func (s *processSet) addProcess(process *Process) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.processes = append(s.processes, process)
}

// adoptProcesses completes the Process values that configureProcess created.
func (s *processSet) adoptProcesses(created []*devcluster.Process) []*Process {
	adopted := make([]*Process, len(created))
	for index, process := range created {
		adopted[index] = s.FindProcess(process.Name)
		adopted[index].Process = process
	}
	return adopted
}

// FindProcess returns the process with the given name, such as "node-0", or nil.
func (s *processSet) FindProcess(name string) *Process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.processes, func(p *Process) bool { return p.name == name }); index >= 0 {
		return s.processes[index]
	}
	return nil
}

// ListProcesses returns the processes with one of roles, or all processes if roles is empty, in order of creation.
func (s *processSet) ListProcesses(roles ...devcluster.Role) []*Process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *Process) bool {
		return len(roles) > 0 && !slices.Contains(roles, p.Role)
	})
}

// ListNodes returns the nodes.
func (s *processSet) ListNodes() []*Process { return s.ListProcesses(devcluster.RoleNode) }

// ListManagers returns the manager members.
func (s *processSet) ListManagers() []*Process { return s.ListProcesses(devcluster.RoleManager) }

// ListWorkers returns the workers.
func (s *processSet) ListWorkers() []*Process { return s.ListProcesses(devcluster.RoleWorker) }

func (s *processSet) handleExit(exited *devcluster.Process, err error) {
	if s.FindProcess(exited.Name).isExitAllowed.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.exitErrors = append(s.exitErrors, errors.Join(fmt.Errorf("%s exited unexpectedly at %s; end of its log:\n%s",
		exited.Name, time.Now().Format("15:04:05.000"), exited.ReadLogTail(logTailLineCount)), err))
}

// CheckProcesses marks the test as failed if a process has panicked, diverged or exited unexpectedly. Cleanup calls it.
func (s *processSet) CheckProcesses() {
	s.t.Helper()
	s.mutex.Lock()
	err := errors.Join(s.exitErrors...)
	s.mutex.Unlock()
	for _, process := range s.ListProcesses() {
		err = errors.Join(err, process.findFatalLogLine())
	}
	if err != nil {
		s.t.Error(err)
	}
}

// StartProcesses starts those of processes that are not running. It does not wait for them.
func (s *processSet) StartProcesses(processes ...*Process) {
	s.t.Helper()
	s.Logf("start %v", processes)
	for _, process := range processes {
		if !process.IsRunning() {
			process.isExitAllowed.Store(false)
			process.isPaused.Store(false)
			s.requireNoError(process.Start())
		}
	}
}

// Kill sends SIGKILL to all of processes at once and waits for their exit. Unsynced writes survive.
func (s *processSet) Kill(processes ...*Process) {
	s.t.Helper()
	s.Logf("kill %v", processes)
	s.killProcesses(processes)
}

func (s *processSet) killProcesses(processes []*Process) {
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
func (s *processSet) Restart(processes ...*Process) {
	s.t.Helper()
	s.Kill(processes...)
	s.StartProcesses(processes...)
}

// Terminate sends SIGTERM to process and requires a successful exit within RecoveryTimeout.
func (s *processSet) Terminate(process *Process) {
	s.t.Helper()
	s.Logf("terminate %v", process)
	ctx, cancel := context.WithTimeout(s.t.Context(), RecoveryTimeout)
	defer cancel()
	if err := process.Stop(ctx); err != nil {
		s.t.Fatalf("%s did not exit successfully after SIGTERM: %v", process, err)
	}
}

// Pause sends SIGSTOP to processes.
func (s *processSet) Pause(processes ...*Process) {
	s.t.Helper()
	s.Logf("pause %v", processes)
	for _, process := range processes {
		process.isPaused.Store(true)
		s.requireNoError(process.Signal(syscall.SIGSTOP))
	}
}

// Resume sends SIGCONT to processes.
func (s *processSet) Resume(processes ...*Process) {
	s.t.Helper()
	s.Logf("resume %v", processes)
	for _, process := range processes {
		process.isPaused.Store(false)
		s.requireNoError(process.Signal(syscall.SIGCONT))
	}
}
