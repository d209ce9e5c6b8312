package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const cgroupRoot = "/sys/fs/cgroup"

// MemoryGroup is a cgroup that limits the memory of its processes, page cache included.
type MemoryGroup struct {
	directory, limitFile string
}

// NewMemoryGroup creates a cgroup without a limit, as a child of the caller's own. name distinguishes the cgroups of
// one caller. Version 2 requires that the caller's cgroup delegates the memory controller.
func NewMemoryGroup(name string) (*MemoryGroup, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	group, err := findMemoryGroup(self)
	if err != nil {
		return nil, err
	}
	group.directory = filepath.Join(group.directory, "keelson-bench-"+strconv.Itoa(os.Getpid())+"-"+name)
	if err := os.Mkdir(group.directory, 0o755); err != nil {
		return nil, fmt.Errorf("create a memory cgroup: %w", err)
	}
	return group, nil
}

func findMemoryGroup(process procfs.Proc) (*MemoryGroup, error) {
	cgroups, err := process.Cgroups()
	if err != nil {
		return nil, err
	}
	var group MemoryGroup
	for _, cgroup := range cgroups {
		if slices.Contains(cgroup.Controllers, "memory") {
			group = MemoryGroup{filepath.Join(cgroupRoot, "memory", cgroup.Path), "memory.limit_in_bytes"}
			break
		}
		if cgroup.HierarchyID == 0 {
			group = MemoryGroup{filepath.Join(cgroupRoot, cgroup.Path), "memory.max"}
		}
	}
	if group.directory == "" {
		return nil, fmt.Errorf("process %d is in no memory cgroup", process.PID)
	}
	return &group, nil
}

// readMemoryLimit returns the limit of the process's own cgroup in bytes, or infinity if it has no readable one.
func readMemoryLimit(process procfs.Proc) float64 {
	if group, err := findMemoryGroup(process); err == nil {
		content, _ := os.ReadFile(filepath.Join(group.directory, group.limitFile))
		if limitBytes, err := strconv.ParseFloat(strings.TrimSpace(string(content)), 64); err == nil {
			return limitBytes
		}
	}
	return math.Inf(1)
}

// FormatPrefix returns the start of an argv that runs the rest in the cgroup.
func (g *MemoryGroup) FormatPrefix() []string {
	return []string{"sh", "-c", `echo $$ > "$0" && exec "$@"`, filepath.Join(g.directory, "cgroup.procs")}
}

// SetLimit evicts page cache until the cgroup uses at most limitBytes.
func (g *MemoryGroup) SetLimit(limitBytes int64) error {
	if err := os.WriteFile(filepath.Join(g.directory, g.limitFile), strconv.AppendInt(nil, limitBytes, 10), 0o644); err != nil {
		return fmt.Errorf("limit the memory cgroup to %d bytes: %w", limitBytes, err)
	}
	return nil
}

// Close removes the cgroup, whose processes must have exited.
func (g *MemoryGroup) Close() error {
	return os.Remove(g.directory)
}

// EvictDirectory drops the files under directory from the page cache. A cached page stays charged to the cgroup that
// read or wrote it first, so it would not count toward the limit of a new cgroup.
func EvictDirectory(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		// The kernel keeps dirty pages.
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	})
}
