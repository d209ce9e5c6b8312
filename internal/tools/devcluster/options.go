// Package devcluster runs a cluster of real keelson processes on one machine. It backs "keelson dev", the fault
// tests and the benchmarks.
package devcluster

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dilworth-freight/keelson/client"
)

// Role is the job of a process.
type Role string

// The roles of a cluster's processes.
const (
	RoleManager Role = "manager"
	RoleNode    Role = "node"
	RoleWorker  Role = "worker"
)

// maxManagerCount is the number of port pairs between the base port and the first node's port.
const maxManagerCount = 5

// Shape is the size of a cluster. It is stored in the cluster's directory.
type Shape struct {
	// ManagerCount defaults to 3.
	ManagerCount int `json:"managers"`
	// NodeCount defaults to 5.
	NodeCount int `json:"nodes"`
	// RackCount defaults to 5. Node i is in rack i % RackCount.
	RackCount int `json:"racks"`
	// ZoneCount may be 0. Otherwise node i and manager i are in zone i % ZoneCount.
	ZoneCount int `json:"zones,omitempty"`
	// WorkerCount is the number of example workers. 0 starts none.
	WorkerCount int `json:"workers"`
	// PartitionCount of the table "default" defaults to 64.
	PartitionCount int `json:"partitions"`
	// ReplicaCount of the table "default" defaults to 3.
	ReplicaCount int `json:"replicas"`
	// BasePort gives manager i the port BasePort+2i and node i the port BasePort+10+2i. The HTTP port is one higher.
	// 0 reserves free ports below the kernel's ephemeral range, so that a restarted process finds its ports unused.
	BasePort int `json:"base_port"`
}

// Options configures Start.
type Options struct {
	Shape
	// Binary is the path of the keelson executable.
	Binary string
	// Directory holds cluster.json, and a data directory and a NAME.log for each process.
	Directory string
	// Configure, if not nil, changes the Spec of each process before its first start.
	Configure func(*Spec)
	// ClientOptions configure the client of WaitReady, such as with credentials.
	ClientOptions []client.Option
	// OnExit, if not nil, is called when a process exits without a preceding Stop, Kill or Close.
	OnExit func(process *Process, err error)
}

// Spec describes how to run one process. Options.Configure may change every field but Name, Role and Index.
type Spec struct {
	Name string
	Role Role
	// Index counts the processes of one role from 0.
	Index int
	Rack  string
	// Zone may be empty.
	Zone string
	// Host is the IP address on which the process listens. Beyond loopback, a server needs TLS flags or --insecure.
	Host           string
	Port, HTTPPort int
	DataDirectory  string
	Binary         string
	// Prefix precedes Binary in the argv, such as {"taskset", "-c", "0-3"}. The command must exec its arguments.
	Prefix []string
	// Flags follow the generated flags, and so override those that take a single value.
	Flags []string
	// Environment holds KEY=VALUE pairs that are added to the inherited environment.
	Environment []string
	// Command, if not nil, replaces Binary and the generated flags, such as for a test's own worker program.
	Command []string
}

func (s Shape) applyDefaults() Shape {
	s.ManagerCount = cmp.Or(s.ManagerCount, 3)
	s.NodeCount = cmp.Or(s.NodeCount, 5)
	s.RackCount = cmp.Or(s.RackCount, 5)
	s.PartitionCount = cmp.Or(s.PartitionCount, 64)
	s.ReplicaCount = cmp.Or(s.ReplicaCount, 3)
	return s
}

// Validate reports the first count or port that cannot form a cluster.
func (s Shape) Validate() error {
	switch {
	case s.ManagerCount < 1 || s.ManagerCount > maxManagerCount:
		return fmt.Errorf("manager count %d is outside the range 1 to %d", s.ManagerCount, maxManagerCount)
	case s.ReplicaCount != 1 && (s.ReplicaCount < 3 || s.ReplicaCount > 5):
		return fmt.Errorf("replica count %d is not 1, 3, 4 or 5", s.ReplicaCount)
	case s.NodeCount < s.ReplicaCount:
		return fmt.Errorf("node count %d is below the replica count %d", s.NodeCount, s.ReplicaCount)
	case s.ZoneCount < 0:
		return fmt.Errorf("zone count %d is below 0", s.ZoneCount)
	case s.RackCount < 1:
		return fmt.Errorf("rack count %d is below 1", s.RackCount)
	case s.WorkerCount < 0:
		return fmt.Errorf("worker count %d is negative", s.WorkerCount)
	case s.PartitionCount < 1:
		return fmt.Errorf("partition count %d is below 1", s.PartitionCount)
	case s.BasePort < 0 || s.BasePort+2*(maxManagerCount+s.NodeCount) > 1<<16:
		return fmt.Errorf("base port %d leaves no valid port range for %d nodes", s.BasePort, s.NodeCount)
	}
	return nil
}

func (o Options) validateFields() error {
	if o.Binary == "" || o.Directory == "" {
		return errors.New("the options Binary and Directory are required")
	}
	return o.Validate()
}
