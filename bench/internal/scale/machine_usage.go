package scale

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

const (
	machineSampleInterval = 2 * time.Second
	// ticksPerSecond is USER_HZ, the unit of /proc/PID/stat.
	ticksPerSecond = 100
)

// usageCounter names a value that only rises, except when the node restarts. Times are in seconds.
type usageCounter string

const (
	elapsedTime     usageCounter = "elapsed"
	totalCPUTime    usageCounter = "cpu"
	idleTime        usageCounter = "idle"
	diskWaitTime    usageCounter = "iowait"
	stolenTime      usageCounter = "steal"
	cpuPressureTime usageCounter = "cpu_pressure"
	nodeUserTime    usageCounter = "node_user"
	nodeSystemTime  usageCounter = "node_system"
	generatorTime   usageCounter = "generator"
	sentPackets     usageCounter = "packets"
	// The others are metrics of the node.
	requestTime     usageCounter = "keelson_request_duration_seconds_sum"
	sampledRequests usageCounter = "keelson_request_duration_seconds_count"
	syncTime        usageCounter = "keelson_wal_sync_duration_seconds_sum"
	syncs           usageCounter = "keelson_wal_sync_duration_seconds_count"
	copiedBytes     usageCounter = "keelson_copy_received_bytes_total"
)

type usageCounters map[usageCounter]float64

// MachineLoad describes one machine during a measurement.
type MachineLoad struct {
	Host      string        `json:"host"`
	Increases usageCounters `json:"increases"`
	DataBytes float64       `json:"data_bytes"`
	// FinishSeconds is the time of the end of its preload, of its last received copy or of its restart, or 0.
	FinishSeconds float64 `json:"finish_seconds"`
	// These describe the successful calls of its generator, and the number of the others.
	CallP50    loadgen.Milliseconds `json:"call_p50_ms"`
	CallP99    loadgen.Milliseconds `json:"call_p99_ms"`
	ErrorCount int64                `json:"error_count"`
}

// addSample adds the increases since previous, which it updates. It keeps the values that current lacks.
func (l *MachineLoad) addSample(previous, current usageCounters) {
	hasProgressed := false
	for name, value := range current {
		if before, found := previous[name]; found && value >= before {
			l.Increases[name] += value - before
			hasProgressed = hasProgressed || name == copiedBytes && value > before
		} else if found && name != diskWaitTime { // proc_stat(5) says that iowait can decrease.
			l.Increases[name] += value
			hasProgressed = true
		}
		previous[name] = value
	}
	if hasProgressed {
		l.FinishSeconds = l.Increases[elapsedTime]
	}
}

// setCalls describes result, which may be nil.
func (l *MachineLoad) setCalls(result *loadgen.Result) {
	if result == nil {
		return
	}
	summary := result.Summarize()
	l.ErrorCount = summary.ErrorCount
	if summary.SuccessCount > 0 {
		l.CallP50, l.CallP99 = summary.Latency.GetQuantile(0.5, 0), summary.Latency.GetQuantile(0.99, 0)
	}
}

// usageSampler measures where the time of this machine goes.
type usageSampler struct {
	host, metricsAddress, dataDirectory string
	node                                *devcluster.Process
}

// measureDuring samples from start until work returns. It returns the error of work too.
func (s *usageSampler) measureDuring(ctx context.Context, start time.Time, work func() error) (MachineLoad, error) {
	running, stop := context.WithCancel(ctx)
	workErr := make(chan error, 1)
	go func() {
		defer stop()
		workErr <- work()
	}()
	var sampleErr error
	load, previous := MachineLoad{Host: s.host, Increases: usageCounters{}}, usageCounters{}
	wait.SleepUntil(running, start)
	for isRunning := true; ; isRunning = wait.Sleep(running, machineSampleInterval) {
		current, err := s.readCounters(ctx, start)
		load.addSample(previous, current)
		if sampleErr = err; !isRunning {
			break
		}
	}
	dataBytes, _, dataErr := rig.MeasureDataDirectory(s.dataDirectory)
	load.DataBytes = dataBytes
	return load, errors.Join(<-workErr, sampleErr, dataErr)
}

// readCounters omits the counters of a node that is paused or restarting.
func (s *usageSampler) readCounters(ctx context.Context, start time.Time) (usageCounters, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	statistics, cpuErr := system.Stat()
	pressure, pressureErr := system.PSIStatsForResource("cpu")
	packetCount, packetErr := rig.CountInterfacePackets(s.host)
	ownTime, ownErr := rig.ReadCPUTime(os.Getpid())
	if err := errors.Join(cpuErr, pressureErr, packetErr, ownErr); err != nil {
		return nil, err
	}
	cpu := statistics.CPUTotal
	counters := usageCounters{
		elapsedTime:  max(time.Since(start).Seconds(), 0),
		totalCPUTime: cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal,
		idleTime:     cpu.Idle, diskWaitTime: cpu.Iowait, stolenTime: cpu.Steal, cpuPressureTime: float64(pressure.Some.Total) / 1e6,
		generatorTime: ownTime.Seconds(), sentPackets: packetCount,
	}
	if process, err := system.Proc(s.node.GetPID()); err == nil {
		if status, err := process.Stat(); err == nil {
			counters[nodeUserTime], counters[nodeSystemTime] = float64(status.UTime)/ticksPerSecond, float64(status.STime)/ticksPerSecond
		}
	}
	ctx, cancel := context.WithTimeout(ctx, machineSampleInterval)
	defer cancel()
	if metrics, err := rig.PlainPages.FetchCounters(ctx, s.metricsAddress); err == nil {
		for _, name := range []usageCounter{requestTime, sampledRequests, syncTime, syncs, copiedBytes} {
			counters[name] = metrics[string(name)]
		}
	}
	return counters, nil
}
