package tuning

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// coreMeter holds the seconds that the process's cores had spent at the last sample, in all and without work.
type coreMeter struct{ totalSeconds, idleSeconds float64 }

// sampleUtilization returns the busy share of those cores since the previous call, or 0 if that is unknown. It is
// also 0 if the process may run on more than coreCount cores, as in a container with a quota on a shared host.
func (m *coreMeter) sampleUtilization(coreCount int) float64 {
	var allowed unix.CPUSet
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil || allowed.Count() > coreCount {
		return 0
	}
	statistics, err := fileSystem.Stat()
	if err != nil {
		return 0
	}
	previous := *m
	*m = coreMeter{}
	for index, core := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			m.idleSeconds += core.Idle + core.Iowait
			m.totalSeconds += core.Idle + core.Iowait + core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
		}
	}
	if m.totalSeconds <= previous.totalSeconds {
		return 0
	}
	return 1 - (m.idleSeconds-previous.idleSeconds)/(m.totalSeconds-previous.totalSeconds)
}
