package tuning

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// quotaReadInterval separates two reads of the CPU quota, which can change while the process runs.
const quotaReadInterval = 2 * time.Second

// quotaMeter follows the CPU quota of the process. Go rounds it up to whole cores, and to at least two.
type quotaMeter struct {
	// milliCores is 0 without a quota. Only readTime is not safe for concurrent use.
	milliCores atomic.Int64
	readTime   time.Time
}

// refreshQuota reads on another goroutine, because the kernel's lock of the cgroups can be held for long.
func (m *quotaMeter) refreshQuota(now time.Time) {
	if now.Sub(m.readTime) >= quotaReadInterval {
		m.readTime = now
		go func() { m.milliCores.Store(int64(1000 * readQuota(os.DirFS("/")))) }()
	}
}

// limitCores returns the part of coreCount cores that the quota allows.
func (m *quotaMeter) limitCores(coreCount int) float64 {
	if milliCores := m.milliCores.Load(); milliCores != 0 {
		return min(float64(coreCount), float64(milliCores)/1000)
	}
	return float64(coreCount)
}

// readQuota returns the lowest quota of the process's cgroup and its ancestors in cores, or 0 if it finds none. A container may
// see its own cgroup at the root, under a path that does not exist there.
func readQuota(root fs.FS) float64 {
	readText := func(elements ...string) string {
		content, _ := fs.ReadFile(root, path.Join(elements...)) // A missing file stands for no quota.
		return strings.TrimSpace(string(content))
	}
	cores := math.Inf(1)
	for line := range strings.Lines(readText("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "cpu") {
			continue
		}
		for group, child := path.Join("/", fields[2]), ""; group != child; group, child = path.Dir(group), group {
			var limit string
			if isVersion2 := fields[1] == ""; isVersion2 {
				limit = readText("sys/fs/cgroup", group, "cpu.max")
			} else {
				limit = readText("sys/fs/cgroup/cpu", group, "cpu.cfs_quota_us") + " " + readText("sys/fs/cgroup/cpu", group, "cpu.cfs_period_us")
			}
			var quota, period float64
			if _, err := fmt.Sscan(limit, &quota, &period); err == nil && quota > 0 && period > 0 {
				cores = min(cores, quota/period)
			}
		}
	}
	if math.IsInf(cores, 1) {
		return 0
	}
	return cores
}
