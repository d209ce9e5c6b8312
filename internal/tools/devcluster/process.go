package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// ErrNotRunning is returned for a signal to a process that has exited.
var ErrNotRunning = errors.New("process is not running")

// Description is one process in cluster.json.
type Description struct {
	Name          string   `json:"name"`
	Role          Role     `json:"role"`
	Rack          string   `json:"rack"`
	Zone          string   `json:"zone,omitempty"`
	PID           int      `json:"pid"`
	Address       string   `json:"address"`
	HTTPAddress   string   `json:"http_address"`
	DataDirectory string   `json:"data_dir"`
	Argv          []string `json:"argv"`
	LogPath       string   `json:"log_path"`
}

// Process is one member of a Cluster across its restarts. Its methods are goroutine-safe. Argv and Environment may be
// changed while it is not running.
type Process struct {
	Name          string
	Role          Role
	Zone, Rack    string
	Address       string
	HTTPAddress   string
	DataDirectory string
	// LogPath is the file to which every run appends its standard output and standard error.
	LogPath     string
	Argv        []string
	Environment []string

	onExit func(*Process, error)

	mutex sync.Mutex
	last  *execution
}

// execution is one run of a Process.
type execution struct {
	process *os.Process
	exited  chan struct{}
	// err is valid after exited is closed.
	err error
	// exitRequested is guarded by Process.mutex.
	exitRequested bool
}

func (e *execution) isRunning() bool {
	select {
	case <-e.exited:
		return false
	default:
		return true
	}
}

// Start runs Argv. It fails if the process is running.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.last != nil && p.last.isRunning() {
		return fmt.Errorf("%s is already running with PID %d", p.Name, p.last.process.Pid)
	}
	log, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.Argv[0], p.Argv[1:]...)
	command.Stdout = log
	command.Stderr = log
	// The caller's KEELSON_ variables are the caller's own flags, such as KEELSON_DATA_DIR.
	inherited := slices.DeleteFunc(os.Environ(), func(pair string) bool { return strings.HasPrefix(pair, "KEELSON_") })
	command.Env = append(inherited, p.Environment...)
	command.SysProcAttr = newProcessAttributes()
	if err := startOnPermanentThread(command); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.last = &execution{process: command.Process, exited: make(chan struct{})}
	go p.reapExecution(command, p.last)
	return nil
}

func (p *Process) reapExecution(command *exec.Cmd, run *execution) {
	run.err = command.Wait()
	close(run.exited)
	p.mutex.Lock()
	requested := run.exitRequested
	p.mutex.Unlock()
	if !requested && p.onExit != nil {
		p.onExit(p, run.err)
	}
}

// permanentThread runs functions on an OS thread that never exits. The kernel sends the parent-death signal when the
// thread that forked the child exits, not when the parent process does.
var permanentThread = sync.OnceValue(func() chan<- func() {
	functions := make(chan func())
	go func() {
		runtime.LockOSThread()
		for function := range functions {
			function()
		}
	}()
	return functions
})

func startOnPermanentThread(command *exec.Cmd) error {
	result := make(chan error)
	permanentThread() <- func() { result <- command.Start() }
	return <-result
}

func (p *Process) getExecution() *execution {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.last
}

// GetPID returns the PID of the latest run, or 0 before the first.
func (p *Process) GetPID() int {
	if run := p.getExecution(); run != nil {
		return run.process.Pid
	}
	return 0
}

// IsRunning reports whether the process has been started and has not exited. A paused process is running.
func (p *Process) IsRunning() bool {
	run := p.getExecution()
	return run != nil && run.isRunning()
}

// Signal sends a signal, such as SIGSTOP or SIGCONT.
func (p *Process) Signal(signal os.Signal) error {
	run := p.getExecution()
	if run == nil || !run.isRunning() {
		return fmt.Errorf("%s: %w", p.Name, ErrNotRunning)
	}
	return run.process.Signal(signal)
}

// Wait waits until the latest run has exited, and returns its exit error or the error of ctx.
func (p *Process) Wait(ctx context.Context) error {
	run := p.getExecution()
	if run == nil {
		return nil
	}
	select {
	case <-run.exited:
		return run.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Kill sends SIGKILL and waits for the exit. It does nothing if the process is not running.
func (p *Process) Kill() {
	p.requestExit(syscall.SIGKILL)
	_ = p.Wait(context.Background())
}

// Stop sends SIGTERM and returns the exit error. If ctx ends first, it kills the process and returns the error of ctx.
func (p *Process) Stop(ctx context.Context) error {
	if !p.IsRunning() {
		return nil
	}
	p.requestExit(syscall.SIGTERM, syscall.SIGCONT)
	err := p.Wait(ctx)
	p.Kill()
	return err
}

func (p *Process) requestExit(signals ...os.Signal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.last == nil || !p.last.isRunning() {
		return
	}
	p.last.exitRequested = true
	for _, signal := range signals {
		// The only failure for an own child is that it has just exited.
		_ = p.last.process.Signal(signal)
	}
}

// ReadLogTail returns the last lineCount lines of the log, for error messages.
func (p *Process) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// Describe returns the process's entry in cluster.json.
func (p *Process) Describe() Description {
	return Description{
		Name: p.Name, Role: p.Role, Zone: p.Zone, Rack: p.Rack, PID: p.GetPID(), Address: p.Address, HTTPAddress: p.HTTPAddress,
		DataDirectory: p.DataDirectory, Argv: p.Argv, LogPath: p.LogPath,
	}
}
