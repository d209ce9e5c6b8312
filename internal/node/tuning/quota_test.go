package tuning

import (
	"testing"
	"testing/fstest"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestQuotaIsLowestOfCgroupAndAncestors(t *testing.T) {
	for name, test := range map[string]struct {
		cgroups  string
		files    map[string]string
		expected float64
	}{
		"no files":  {},
		"no quota":  {"0::/a\n", map[string]string{"a/cpu.max": "max 100000\n"}, 0},
		"version 2": {"0::/a/b\n", map[string]string{"a/b/cpu.max": "250000 100000\n", "a/cpu.max": "50000 100000\n"}, 0.5},
		"version 1": {"3:cpuset:/b\n2:cpu,cpuacct:/a\n0::/\n", map[string]string{
			"cpu/a/cpu.cfs_quota_us": "3000\n", "cpu/a/cpu.cfs_period_us": "10000\n",
			"cpu/b/cpu.cfs_quota_us": "1000\n", "cpu/b/cpu.cfs_period_us": "10000\n",
			"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n",
		}, 0.3},
		"container with the host's path": {"0::/docker/1f\n", map[string]string{"cpu.max": "150000 100000\n"}, 1.5},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(test.cgroups)}}
		for path, content := range test.files {
			root["sys/fs/cgroup/"+path] = &fstest.MapFile{Data: []byte(content)}
		}
		testutil.RequireValue(t, "the quota with "+name, readQuota(root), test.expected)
	}
}

func TestBackgroundWorkIsLimitedNearQuota(t *testing.T) {
	for milliCores, expected := range map[int64]float64{0: 0, 250: 0.1} {
		pacer := NewPacer(1)
		pacer.quota.milliCores.Store(milliCores)
		// The limit lasts for a while after the given time.
		pacer.recordCPUTime(time.Now().Add(time.Hour), 200*time.Millisecond, 0, time.Second)
		testutil.RequireValue(t, "the cores of background work", pacer.GetBackgroundCores(), expected)
	}
}
