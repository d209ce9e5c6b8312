package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadCPUTime returns the user and system time of all threads of a process. Unlike /proc/PID/stat, which counts in
// ticks of 10 ms, it is exact enough for an idle process.
func ReadCPUTime(pid int) (time.Duration, error) {
	// The kernel's MAKE_PROCESS_CPUCLOCK(pid, CPUCLOCK_SCHED), which clock_getcpuclockid(3) returns.
	clock := int32(^pid<<3 | 2)
	var value unix.Timespec
	if err := unix.ClockGettime(clock, &value); err != nil {
		return 0, fmt.Errorf("read the CPU time of process %d: %w", pid, err)
	}
	return time.Duration(value.Nano()), nil
}

// ReadResidentBytes returns the current and the highest resident set size of a process.
func ReadResidentBytes(pid int) (current, peak uint64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	status, err := process.NewStatus()
	return status.VmRSS, status.VmHWM, err
}

// MeasureDirectory returns the total size of the files under directory whose names match one of patterns.
func MeasureDirectory(directory string, patterns ...string) (int64, error) {
	var total int64
	err := filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		for _, pattern := range patterns {
			if err != nil {
				break
			}
			if matches, _ := filepath.Match(pattern, entry.Name()); matches {
				var info fs.FileInfo
				if info, err = entry.Info(); err == nil {
					total += info.Size()
				}
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // A compaction has deleted the file.
		}
		return err
	})
	return total, err
}
