package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/gofrs/flock"
)

// Cluster is a set of child processes. It never restarts one by itself. Its methods are goroutine-safe. On Linux, the
// children die with the calling process.
type Cluster struct {
	options Options

	mutex     sync.Mutex
	specs     map[Role][]Spec
	processes []*Process
	// reservedPorts holds the native and the HTTP port by process name, for a BasePort of 0.
	reservedPorts map[string][2]int
	// locks holds the directory lock and the port reservations.
	locks []io.Closer
}

// Start starts every process and returns at once; WaitReady creates the cluster and waits for the table. It reopens
// an existing directory.
func Start(options Options) (*Cluster, error) {
	cluster, err := New(options)
	if err != nil {
		return nil, err
	}
	if err := startProcesses(cluster.ListProcesses()); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// New locks the directory and assigns addresses, but starts no process. The caller starts each with Process.Start.
func New(options Options) (*Cluster, error) {
	options.Shape = options.applyDefaults()
	if err := options.validateFields(); err != nil {
		return nil, err
	}
	var err error
	options.Directory, err = filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{options: options, specs: map[Role][]Spec{}, reservedPorts: map[string][2]int{}, locks: []io.Closer{lock}}
	if err := cluster.defineInitialProcesses(); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func lockDirectory(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, lockFileName))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	if !locked {
		return nil, fmt.Errorf("directory %s is in use by another cluster", directory)
	}
	return lock, nil
}

func (c *Cluster) defineInitialProcesses() error {
	if err := c.removeClusterFile(); err != nil {
		return err
	}
	isInitPending, err := c.loadLayout()
	if err != nil {
		return err
	}
	if _, err := c.defineProcesses(RoleManager, c.options.ManagerCount); err != nil {
		return err
	}
	if _, err := c.defineProcesses(RoleNode, c.options.NodeCount); err != nil {
		return err
	}
	if _, err := c.defineProcesses(RoleWorker, c.options.WorkerCount); err != nil {
		return err
	}
	if err := c.checkPortsFree(); err != nil {
		return err
	}
	return writeJSON(filepath.Join(c.options.Directory, layoutFileName), layout{c.options.Shape, c.reservedPorts, isInitPending})
}

// checkPortsFree prevents new nodes from joining the managers of another cluster with the same base port.
func (c *Cluster) checkPortsFree() error {
	for _, spec := range slices.Concat(c.specs[RoleManager], c.specs[RoleNode]) {
		if spec.Host != loopbackHost || len(spec.Prefix) > 0 {
			continue // The process may listen in another network namespace.
		}
		for _, port := range []int{spec.Port, spec.HTTPPort} {
			if err := checkAddressFree(joinHostPort(spec.Host, port)); err != nil {
				return fmt.Errorf("port %d of %s is unavailable; stop its user or choose another base port: %w", port, spec.Name, err)
			}
		}
	}
	return nil
}

// defineProcesses makes all Specs before any argv, because a manager's argv lists the addresses of all managers.
func (c *Cluster) defineProcesses(role Role, count int) ([]*Process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	specs := make([]Spec, count)
	for index := range specs {
		var err error
		specs[index], err = c.newSpec(role)
		if err != nil {
			return nil, err
		}
	}
	processes := make([]*Process, count)
	for index, spec := range specs {
		processes[index] = c.newProcess(spec)
	}
	c.processes = append(c.processes, processes...)
	return processes, nil
}

func startProcesses(processes []*Process) error {
	for _, process := range processes {
		if err := process.Start(); err != nil {
			return err
		}
	}
	return nil
}

// AddProcesses starts count more processes of role. A new manager waits for "keelson manager add".
func (c *Cluster) AddProcesses(role Role, count int) ([]*Process, error) {
	processes, err := c.defineProcesses(role, count)
	if err != nil {
		return nil, err
	}
	return processes, startProcesses(processes)
}

// GetDirectory returns the absolute path of Options.Directory.
func (c *Cluster) GetDirectory() string { return c.options.Directory }

// ListProcesses returns the processes with one of roles, or all processes if roles is empty, in order of creation.
func (c *Cluster) ListProcesses(roles ...Role) []*Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.processes), func(process *Process) bool {
		return len(roles) > 0 && !slices.Contains(roles, process.Role)
	})
}

// FindProcess returns the process with the given name, such as "node-0", or nil.
func (c *Cluster) FindProcess(name string) *Process {
	for _, process := range c.ListProcesses() {
		if process.Name == name {
			return process
		}
	}
	return nil
}

// ListEndpoints returns the native address of every node.
func (c *Cluster) ListEndpoints() []string {
	var endpoints []string
	for _, process := range c.ListProcesses(RoleNode) {
		endpoints = append(endpoints, process.Address)
	}
	return endpoints
}

// Stop sends SIGTERM to every process, kills those that still run when ctx ends, and then closes the cluster.
func (c *Cluster) Stop(ctx context.Context) error {
	var group sync.WaitGroup
	for _, process := range c.ListProcesses() {
		// A killed process recovers from its WAL, so its exit status does not matter.
		group.Go(func() { _ = process.Stop(ctx) })
	}
	group.Wait()
	return c.Close()
}

// Close kills every process, removes cluster.json and releases the directory and the ports. It keeps the data.
func (c *Cluster) Close() error {
	processes := c.ListProcesses()
	for _, process := range processes {
		process.requestExit(syscall.SIGKILL)
	}
	for _, process := range processes {
		process.Kill()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.locks == nil {
		return nil
	}
	err := c.removeClusterFile()
	for _, lock := range c.locks {
		err = errors.Join(err, lock.Close())
	}
	c.locks = nil
	return err
}

func (c *Cluster) removeClusterFile() error {
	if err := os.Remove(filepath.Join(c.options.Directory, ClusterFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
