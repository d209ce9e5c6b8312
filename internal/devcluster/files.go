package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Files in a cluster's directory.
const (
	// ClusterFileName exists only while the cluster runs, and only after it became ready.
	ClusterFileName = "cluster.json"
	shapeFileName   = "shape.json"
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

// ReadShape returns the shape with which the cluster in directory was last started, if there is one.
func ReadShape(directory string) (shape Shape, found bool, err error) {
	err = readJSON(filepath.Join(directory, shapeFileName), &shape)
	if errors.Is(err, fs.ErrNotExist) {
		return Shape{}, false, nil
	}
	return shape, err == nil, err
}

// storeShape records shape in directory. It refuses a shape that would orphan or misplace existing data.
func storeShape(directory string, shape Shape) error {
	stored, found, err := ReadShape(directory)
	if err != nil {
		return err
	}
	if found {
		expected := stored
		expected.WorkerCount = shape.WorkerCount
		expected.NodeCount = max(stored.NodeCount, shape.NodeCount)
		if shape != expected {
			return fmt.Errorf("%s holds a cluster with %d managers, %d nodes, %d racks, %d partitions, %d replicas and base "+
				"port %d; only the worker count can change and the node count can rise", directory, stored.ManagerCount,
				stored.NodeCount, stored.RackCount, stored.PartitionCount, stored.ReplicaCount, stored.BasePort)
		}
	}
	return writeJSON(filepath.Join(directory, shapeFileName), shape)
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
	if err := os.WriteFile(path+".tmp", append(content, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
