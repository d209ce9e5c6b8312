package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// settleDuration without a reconfiguration exceeds the delay of balancing.
const settleDuration = 6 * time.Second

type usage struct {
	cpuTime time.Duration
	// residentBytes includes the pages of the executable, which all processes share.
	residentBytes, anonymousBytes uint64
}

// readUsage sums the threads' scheduler statistics, whose resolution is finer than the clock ticks in "stat".
func readUsage(process *devcluster.Process) (usage, error) {
	proc, err := procfs.NewProc(process.GetPID())
	if err != nil {
		return usage{}, err
	}
	status, statusErr := proc.NewStatus()
	threads, err := procfs.AllThreads(proc.PID)
	result := usage{residentBytes: status.VmRSS, anonymousBytes: status.RssAnon}
	for _, thread := range threads {
		statistics, threadErr := thread.Schedstat()
		result.cpuTime, err = result.cpuTime+time.Duration(statistics.RunningNanoseconds), errors.Join(err, threadErr)
	}
	return result, errors.Join(statusErr, err)
}

// sumCPUTimes returns the CPU time of the processes by role. Unlike wall time, it changes little on a shared machine.
func (s *scenario) sumCPUTimes() map[devcluster.Role]time.Duration {
	times := map[devcluster.Role]time.Duration{}
	for _, process := range s.cluster.ListProcesses() {
		if current, err := readUsage(process); err == nil {
			times[process.Role] += current.cpuTime
		}
	}
	return times
}

func (s *scenario) describeCPUTimeSince(before map[devcluster.Role]time.Duration) string {
	after := s.sumCPUTimes()
	return fmt.Sprintf("CPU time: nodes %.1fs, managers %.1fs",
		(after[devcluster.RoleNode] - before[devcluster.RoleNode]).Seconds(), (after[devcluster.RoleManager] - before[devcluster.RoleManager]).Seconds())
}

func (s *scenario) measureIdle(ctx context.Context) error {
	total, changeTime := uint64(0), time.Now()
	if _, err := s.waitForStatus(ctx, func(status *keelsonv1.GetStatusResponse) bool {
		if status.ReconfigurationsTotal != total {
			total, changeTime = status.ReconfigurationsTotal, time.Now()
		}
		return time.Since(changeTime) >= settleDuration
	}); err != nil {
		return err
	}
	processes := s.cluster.ListProcesses()
	before, times := make([]usage, len(processes)), make([]time.Time, len(processes))
	for index, process := range processes {
		var err error
		if before[index], err = readUsage(process); err != nil {
			return err
		}
		times[index] = time.Now()
	}
	time.Sleep(s.idleDuration)
	percents, residentSizes, anonymousSizes := map[devcluster.Role][]float64{}, map[devcluster.Role][]uint64{}, map[devcluster.Role][]uint64{}
	for index, process := range processes {
		after, err := readUsage(process)
		if err != nil {
			return err
		}
		role := process.Role
		percents[role] = append(percents[role], 100*float64(after.cpuTime-before[index].cpuTime)/float64(time.Since(times[index])))
		residentSizes[role], anonymousSizes[role] = append(residentSizes[role], after.residentBytes>>20), append(anonymousSizes[role], after.anonymousBytes>>20)
	}
	for _, role := range []devcluster.Role{devcluster.RoleNode, devcluster.RoleManager} {
		slices.Sort(percents[role])
		slices.Sort(residentSizes[role])
		slices.Sort(anonymousSizes[role])
		median, last := len(percents[role])/2, len(percents[role])-1
		printResult("idle %s, median / maximum: %.2f / %.2f%% of a core, %d / %d MiB resident, of which %d / %d MiB anonymous", role,
			percents[role][median], percents[role][last], residentSizes[role][median], residentSizes[role][last],
			anonymousSizes[role][median], anonymousSizes[role][last])
	}
	return nil
}
