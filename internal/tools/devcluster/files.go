package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/dilworth-freight/keelson/internal/storage/datadir"
)

// Files in a cluster's directory.
const (
	// ClusterFileName exists only while the cluster runs, and only after it became ready.
	ClusterFileName = "cluster.json"
	layoutFileName  = "layout.json"
	lockFileName    = "lock"
)

// ClusterFile is the content of cluster.json.
type ClusterFile struct {
	Processes []Description `json:"processes"`
}

// ReadClusterFile reads cluster.json in directory.
func ReadClusterFile(directory string) (ClusterFile, error) {
	var file ClusterFile
	err := readJSON(filepath.Join(directory, ClusterFileName), &file)
	return file, err
}

// WriteClusterFile replaces cluster.json with the current processes and PIDs.
func (c *Cluster) WriteClusterFile() error {
	var file ClusterFile
	for _, process := range c.ListProcesses() {
		file.Processes = append(file.Processes, process.Describe())
	}
	return writeJSON(filepath.Join(c.options.Directory, ClusterFileName), file)
}

// layout is what reopening a directory needs. It includes the ports, because a manager's address is its identity.
type layout struct {
	Shape
	ReservedPorts map[string][2]int `json:"reserved_ports,omitempty"`
	// InitPending is true from the creation of the directory until its cluster has been initialized.
	InitPending bool `json:"init_pending,omitempty"`
}

func readLayout(directory string) (stored layout, found bool, err error) {
	err = readJSON(filepath.Join(directory, layoutFileName), &stored)
	if errors.Is(err, fs.ErrNotExist) {
		return layout{}, false, nil
	}
	return stored, err == nil, err
}

// ReadShape returns the shape with which the cluster in directory was last started, if there is one.
func ReadShape(directory string) (shape Shape, found bool, err error) {
	stored, found, err := readLayout(directory)
	return stored.Shape, found, err
}

// HasNodeAddress reports whether directory holds a cluster of this package, and address is that of its first node.
func HasNodeAddress(directory, address string) bool {
	stored, found, _ := readLayout(directory)
	if !found {
		return false
	}
	if stored.BasePort != 0 {
		return address == joinHostPort(loopbackHost, stored.BasePort+firstNodePortOffset)
	}
	// The port was chosen at random, and a test may have given the node a host of its own.
	_, port, _ := net.SplitHostPort(address)
	return port == strconv.Itoa(stored.ReservedPorts[string(RoleNode)+"-0"][0])
}

// loadLayout adopts the ports of an existing directory. It refuses a shape that would orphan or misplace its data.
func (c *Cluster) loadLayout() (isInitPending bool, err error) {
	stored, found, err := readLayout(c.options.Directory)
	if !found {
		return true, err
	}
	expected := stored.Shape
	expected.WorkerCount, expected.ZoneCount = c.options.WorkerCount, c.options.ZoneCount
	expected.NodeCount = max(stored.NodeCount, c.options.NodeCount)
	if c.options.Shape != expected {
		return false, fmt.Errorf("%s holds a cluster with %d managers, %d nodes, %d racks, %d partitions, %d replicas and base "+
			"port %d; only the worker and zone counts can change and the node count can rise", c.options.Directory, stored.ManagerCount,
			stored.NodeCount, stored.RackCount, stored.PartitionCount, stored.ReplicaCount, stored.BasePort)
	}
	maps.Copy(c.reservedPorts, stored.ReservedPorts)
	return stored.InitPending, nil
}

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

// writeJSON replaces path by a rename, so that a polling reader never sees a partial file.
func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return datadir.WriteFileAtomically(path, append(content, '\n'))
}
