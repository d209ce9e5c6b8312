package compare

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
)

const workerProcessCount = 2

// keelsonSystem is one build of Keelson. Its own binary generates the load, so that its client library is measured too.
type keelsonSystem struct {
	name, binary           string
	nodeFlags, environment []string
}

// parseKeelsonSystem parses "NAME=BINARY [KEY=VALUE...] [NODE_FLAG...]".
func parseKeelsonSystem(text string) (*keelsonSystem, error) {
	name, rest, _ := strings.Cut(text, "=")
	words := strings.Fields(rest)
	if name == "" || len(words) == 0 || strings.ContainsAny(name, "/ ") {
		return nil, fmt.Errorf("--keelson %q does not have the form NAME=BINARY [KEY=VALUE...] [NODE_FLAG...]", text)
	}
	binary, err := filepath.Abs(words[0])
	system := &keelsonSystem{name: name, binary: binary, nodeFlags: words[1:]}
	for len(system.nodeFlags) > 0 && !strings.HasPrefix(system.nodeFlags[0], "-") {
		system.environment, system.nodeFlags = append(system.environment, system.nodeFlags[0]), system.nodeFlags[1:]
	}
	return system, err
}

func (k *keelsonSystem) getName() string { return k.name }

func (k *keelsonSystem) supportsRig(rigName) bool { return true }

func (k *keelsonSystem) startCluster(ctx context.Context, l *layout, directory string) (*cluster, error) {
	var endpoints, httpEndpoints []string
	options := devcluster.Options{
		Shape:  devcluster.Shape{NodeCount: len(l.nodeCores), RackCount: l.rackCount, PartitionCount: l.partitionCount},
		Binary: k.binary, Directory: directory,
		Configure: func(spec *devcluster.Spec) {
			k.configureProcess(spec, l, endpoints)
			if spec.Role == devcluster.RoleNode {
				endpoints = append(endpoints, fmt.Sprintf("%s:%d", spec.Host, spec.Port))
				httpEndpoints = append(httpEndpoints, fmt.Sprintf("%s:%d", spec.Host, spec.HTTPPort))
			}
		},
	}
	if len(l.workerCores) > 0 {
		options.WorkerCount = workerProcessCount
	}
	processes, err := devcluster.Start(options)
	if err != nil {
		return nil, err
	}
	if err := processes.WaitReady(ctx); err != nil {
		return nil, errors.Join(err, processes.Close())
	}
	nodes := processes.ListProcesses(devcluster.RoleNode)
	return &cluster{
		nodes: nodes, servers: processes.ListProcesses(devcluster.RoleNode, devcluster.RoleManager),
		loadCommand: []string{
			k.binary, "bench", "--worker=false",
			"--endpoints", strings.Join(endpoints, ","), "--http-endpoints", strings.Join(httpEndpoints, ","),
		},
		findLeader: rotateLeaders(nodes), keelsonBinary: k.binary, close: processes.Close,
	}, nil
}

func (k *keelsonSystem) configureProcess(spec *devcluster.Spec, l *layout, endpoints []string) {
	switch spec.Role {
	case devcluster.RoleWorker:
		spec.Prefix = l.workerCores.FormatPrefix()
		spec.Command = []string{k.binary, "bench", "worker", "--endpoints", strings.Join(endpoints, ",")}
		return
	case devcluster.RoleManager:
		spec.Prefix = l.serverCores.FormatPrefix()
	case devcluster.RoleNode:
		spec.Prefix, spec.Environment = l.nodeCores[spec.Index].FormatPrefix(), k.environment
		if l.nodeMemoryBytes > 0 {
			spec.Flags = []string{"--memory", strconv.FormatInt(l.nodeMemoryBytes, 10)}
		}
		spec.Flags = append(spec.Flags, k.nodeFlags...)
	}
	if l.memoryGroup != nil {
		spec.Prefix = slices.Concat(l.memoryGroup.FormatPrefix(), spec.Prefix)
	}
}

// rotateLeaders returns each node in turn. It suits a system that starts with its leaders balanced: a node that has
// not failed yet leads at least its share of the partitions.
func rotateLeaders(nodes []*devcluster.Process) func(context.Context) (*devcluster.Process, error) {
	index := -1
	return func(context.Context) (*devcluster.Process, error) {
		index = (index + 1) % len(nodes)
		return nodes[index], nil
	}
}
