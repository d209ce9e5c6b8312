// Package rig controls what a benchmark's processes may use on a Linux machine, and measures what they have used:
// cores, memory and the network.
package rig

import (
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Cores is a list of CPU numbers.
type Cores []int

// ListAllowedCores returns the cores on which the calling process may run, so that taskset selects a benchmark's cores.
func ListAllowedCores() (Cores, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	var cores Cores
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// FormatPrefix returns the start of an argv that runs the rest on these cores.
func (c Cores) FormatPrefix() []string {
	numbers := make([]string, len(c))
	for index, core := range c {
		numbers[index] = strconv.Itoa(core)
	}
	return []string{"taskset", "-c", strings.Join(numbers, ",")}
}
