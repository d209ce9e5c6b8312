package harness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

// RecoveryTimeout is the promised time in which a partition with a connected quorum gets a primary.
const RecoveryTimeout = 30 * time.Second

const (
	defaultPartitionCount = 8
	logTailLineCount      = 15
	picturesDirectoryName = "pictures"
)

// Options configures Start. The zero value is 3 managers, 5 nodes in 5 racks, no worker, and 8 partitions of 3 replicas.
type Options struct {
	devcluster.Shape
	// NetworkFaults runs each process in its own network namespace.
	NetworkFaults bool
	// DiskFaults puts each data directory on a faultfs.Disk, which is slower than the real disk.
	DiskFaults bool
	// TLS secures every port. RunCommand then has no credential.
	TLS bool
	// Exclusive keeps the clusters of other tests, also of other packages, from running at the same time.
	Exclusive bool
	// NodeFlags and ManagerFlags are appended to the command lines.
	NodeFlags, ManagerFlags []string
	// Configure, if not nil, changes each Spec after the harness has.
	Configure func(*devcluster.Spec)
	// Seed seeds Cluster.Random. 0 derives it from the test's name.
	Seed uint64
}

// Cluster is a running cluster that the end of its test removes.
type Cluster struct {
	processSet

	// Directory holds the logs and data directories.
	Directory string
	// Random makes the random choices of faults. Tests may use it too.
	Random *rand.Rand

	options      Options
	dev          *devcluster.Cluster
	credentials  credentials
	certificates certificateIssuer

	droppedLinks map[sandbox.Link]bool

	// adminNodeIndex selects the node that last answered an admin call.
	adminNodeIndex atomic.Uint32
}

// Start starts a cluster and waits until it is healthy. It first waits for a free slot, so tests can call t.Parallel.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := New(t, options)
	c.StartProcesses(c.ListProcesses()...)
	ctx, cancel := context.WithTimeout(t.Context(), RecoveryTimeout)
	defer cancel()
	c.requireNoError(c.dev.WaitReady(ctx))
	c.WaitUntilHealthy()
	return c
}

// New is Start for a test that fills the data directories or creates the cluster itself. It starts no process.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	if GetBinary() == "" {
		t.Fatal(errNoSandbox)
	}
	if options.NetworkFaults || options.DiskFaults {
		RequireFeature(t, "user, mount and network namespaces with nftables", errNoSandbox)
	}
	registerSources()
	if options.Exclusive {
		RunExclusively(t)
	} else {
		acquireSlot(t)
	}
	if options.PartitionCount == 0 {
		options.PartitionCount = defaultPartitionCount
	}
	if options.Seed == 0 {
		options.Seed = xxh3.HashString(t.Name())
	}
	c := &Cluster{
		processSet: processSet{reporter: reporter{t}},
		Random:     rand.New(rand.NewPCG(options.Seed, 0)), options: options, droppedLinks: map[sandbox.Link]bool{},
	}
	var err error
	c.Directory, err = os.MkdirTemp("", "keelson-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	c.requireNoError(err)
	t.Cleanup(c.removeDirectory)
	c.certificates = certificateIssuer{reporter: c.reporter, directory: filepath.Join(c.Directory, "certs")}
	c.credentials = c.createCredentials()
	c.dev, err = devcluster.New(devcluster.Options{
		Shape: options.Shape, Binary: GetBinary(), Directory: c.Directory, Configure: c.configureProcess, OnExit: c.handleExit,
		ClientOptions: c.credentials.clientOptions,
	})
	c.requireNoError(err)
	t.Cleanup(c.stopProcesses)
	c.adoptProcesses(c.dev.ListProcesses())
	return c
}

// reporter writes to the log of a cluster's test.
type reporter struct{ t testing.TB }

func (r *reporter) requireNoError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// Logf logs a line with the wall-clock time, for comparison with the logs of the processes.
func (r *reporter) Logf(format string, arguments ...any) {
	r.t.Helper()
	r.t.Logf("%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (c *Cluster) configureProcess(spec *devcluster.Spec) {
	process := &Process{name: spec.Name, BackingDirectory: spec.DataDirectory, credentials: c.credentials}
	isServer := spec.Role != devcluster.RoleWorker
	if isServer {
		spec.Flags = append(spec.Flags, "--json", "--log-level", "debug")
		// Unlike a flag, the variable does not stop release 0.4.0.
		spec.Environment = append(spec.Environment, "KEELSON_RUNTIME_DIR="+c.getRuntimeDirectory(spec.Name))
	}
	if c.options.NetworkFaults {
		process.host = c.NewHost()
		spec.Prefix = process.host.GetCommandPrefix()
		if isServer {
			spec.Host = process.host.Address.String()
			spec.Flags = append(spec.Flags, "--insecure")
		}
	}
	if c.options.TLS {
		c.certificates.configureTLS(spec)
	}
	if c.options.DiskFaults && isServer {
		spec.DataDirectory += ".mount"
		disk, err := faultfs.Mount(process.BackingDirectory, spec.DataDirectory)
		RequireFeature(c.t, "FUSE", err)
		process.Disk = disk
	}
	switch spec.Role {
	case devcluster.RoleNode:
		spec.Flags = append(spec.Flags, c.options.NodeFlags...)
	case devcluster.RoleManager:
		spec.Flags = append(spec.Flags, c.options.ManagerFlags...)
	case devcluster.RoleWorker:
	}
	if c.options.Configure != nil {
		c.options.Configure(spec)
	}
	c.addProcess(process)
}

// AddProcesses starts count more processes of role. They are not affected by earlier network faults.
func (c *Cluster) AddProcesses(role devcluster.Role, count int) []*Process {
	c.t.Helper()
	created, err := c.dev.AddProcesses(role, count)
	c.requireNoError(err)
	return c.adoptProcesses(created)
}

// ListEndpoints returns the native address of every node.
func (c *Cluster) ListEndpoints() []string { return c.dev.ListEndpoints() }

// Exclude returns processes without excluded.
func Exclude(processes []*Process, excluded ...*Process) []*Process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *Process) bool { return slices.Contains(excluded, p) })
}

func (c *Cluster) stopProcesses() {
	c.killProcesses(c.ListProcesses())
	c.HealNetwork()
	c.CheckProcesses()
	c.requireNoError(c.dev.Close())
}

func (c *Cluster) removeDirectory() {
	var err error
	for _, process := range c.ListProcesses() {
		if process.Disk != nil {
			err = errors.Join(err, process.Disk.Unmount())
		}
	}
	switch {
	case os.Getenv(keepVariable) != "":
		c.t.Logf("logs and data are in %s", c.Directory)
	case c.t.Failed():
		c.t.Logf("logs are in %s; set %s to keep the data too", c.Directory, keepVariable)
		entries, _ := os.ReadDir(c.Directory)
		for _, entry := range entries {
			if entry.IsDir() && entry.Name() != picturesDirectoryName {
				err = errors.Join(err, os.RemoveAll(filepath.Join(c.Directory, entry.Name())))
			}
		}
	default:
		err = errors.Join(err, os.RemoveAll(c.Directory))
	}
	if err != nil {
		c.t.Error(err)
	}
}
