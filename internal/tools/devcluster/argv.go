package devcluster

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// maxSeedEndpointCount bounds the node addresses in a worker's argv. It learns the others from the routing table.
const maxSeedEndpointCount = 8

// newSpec returns the configured Spec of the next process of role.
func (c *Cluster) newSpec(role Role) (Spec, error) {
	index := len(c.specs[role])
	name := fmt.Sprintf("%s-%d", role, index)
	spec := Spec{Name: name, Role: role, Index: index, Binary: c.options.Binary}
	if role != RoleWorker {
		spec.Host = loopbackHost
		spec.Rack = fmt.Sprintf("rack-%d", index%c.options.RackCount)
		if c.options.ZoneCount > 0 {
			spec.Zone = fmt.Sprintf("zone-%d", index%c.options.ZoneCount)
		}
		spec.DataDirectory = filepath.Join(c.options.Directory, name)
		if err := c.assignPorts(&spec); err != nil {
			return Spec{}, err
		}
	}
	if c.options.Configure != nil {
		c.options.Configure(&spec)
	}
	c.specs[role] = append(c.specs[role], spec)
	return spec, nil
}

func (c *Cluster) assignPorts(spec *Spec) error {
	if c.options.BasePort == 0 {
		ports := c.reservedPorts[spec.Name]
		for index := range ports {
			port, lock, err := reservePort(ports[index])
			if err != nil {
				return err
			}
			ports[index] = port
			c.locks = append(c.locks, lock)
		}
		c.reservedPorts[spec.Name] = ports
		spec.Port = ports[0]
		spec.HTTPPort = ports[1]
		return nil
	}
	spec.Port = c.options.BasePort + 2*spec.Index
	if spec.Role == RoleNode {
		spec.Port += firstNodePortOffset
	} else if spec.Index >= maxManagerCount {
		return fmt.Errorf("base port %d has ports for only %d managers", c.options.BasePort, maxManagerCount)
	}
	spec.HTTPPort = spec.Port + 1
	return nil
}

func (c *Cluster) newProcess(spec Spec) *Process {
	process := &Process{
		Name: spec.Name, Role: spec.Role, Zone: spec.Zone, Rack: spec.Rack, DataDirectory: spec.DataDirectory,
		LogPath: filepath.Join(c.options.Directory, spec.Name+".log"), Environment: spec.Environment, onExit: c.options.OnExit,
	}
	if spec.Role != RoleWorker {
		process.Address = joinHostPort(spec.Host, spec.Port)
		process.HTTPAddress = joinHostPort(spec.Host, spec.HTTPPort)
	}
	command := spec.Command
	if command == nil {
		command = append([]string{spec.Binary}, c.buildArguments(spec, process)...)
	}
	process.Argv = slices.Concat(spec.Prefix, command, spec.Flags)
	return process
}

func (c *Cluster) buildArguments(spec Spec, process *Process) []string {
	if spec.Role == RoleWorker {
		seeds := c.specs[RoleNode][:min(len(c.specs[RoleNode]), maxSeedEndpointCount)]
		return []string{
			"example-worker", "--name", spec.Name, "--endpoints", joinAddresses(seeds),
			"--billing-file", filepath.Join(c.options.Directory, "billing-"+spec.Name+".jsonl"),
		}
	}
	arguments := []string{
		string(spec.Role), "--name", spec.Name, "--data-dir", spec.DataDirectory,
		"--listen", process.Address, "--http-listen", process.HTTPAddress, "--managers", joinAddresses(c.specs[RoleManager]),
	}
	if spec.Zone != "" {
		arguments = append(arguments, "--zone", spec.Zone)
	}
	if spec.Role == RoleNode {
		// The nodes share one cgroup, so none may take the default part of its limit.
		return append(arguments, "--rack", spec.Rack, "--memory", "2GiB")
	}
	return append(arguments, "--partitions", strconv.Itoa(c.options.PartitionCount),
		"--replicas", strconv.Itoa(c.options.ReplicaCount), "--initial-nodes", strconv.Itoa(c.options.NodeCount))
}

func joinAddresses(specs []Spec) string {
	addresses := make([]string, len(specs))
	for index, spec := range specs {
		addresses[index] = joinHostPort(spec.Host, spec.Port)
	}
	return strings.Join(addresses, ",")
}
