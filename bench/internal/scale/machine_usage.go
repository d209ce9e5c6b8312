package scale

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
)

// MachineLoad describes one machine during a measurement.
type MachineLoad struct {
	Host          string  `json:"host"`
	PacketCount   float64 `json:"packet_count"`
	IdlePercent   float64 `json:"idle_percent"`
	StolenPercent float64 `json:"stolen_percent"`
	DataBytes     float64 `json:"data_bytes"`
}

type machineCounters struct {
	cpu         procfs.CPUStat
	packetCount float64
}

func readMachineCounters(host string) (machineCounters, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return machineCounters{}, err
	}
	statistics, cpuErr := system.Stat()
	packetCount, err := rig.CountInterfacePackets(host)
	return machineCounters{statistics.CPUTotal, packetCount}, errors.Join(cpuErr, err)
}

func (c machineCounters) getIdleSeconds() float64 { return c.cpu.Idle + c.cpu.Iowait }

func (c machineCounters) getTotalSeconds() float64 {
	return c.getIdleSeconds() + c.cpu.User + c.cpu.Nice + c.cpu.System + c.cpu.IRQ + c.cpu.SoftIRQ + c.cpu.Steal
}

// measureMachineLoad describes the time since begin.
func measureMachineLoad(host, dataDirectory string, begin machineCounters) (MachineLoad, error) {
	end, err := readMachineCounters(host)
	dataBytes, _, dataErr := rig.MeasureDataDirectory(dataDirectory)
	percentPerSecond := 100 / max(end.getTotalSeconds()-begin.getTotalSeconds(), 1)
	return MachineLoad{
		Host: host, PacketCount: end.packetCount - begin.packetCount, DataBytes: dataBytes,
		IdlePercent:   (end.getIdleSeconds() - begin.getIdleSeconds()) * percentPerSecond,
		StolenPercent: (end.cpu.Steal - begin.cpu.Steal) * percentPerSecond,
	}, errors.Join(err, dataErr)
}

func writeMachineLoads(output io.Writer, loads []MachineLoad, callCount int64) {
	if len(loads) == 0 {
		return
	}
	var packetCount float64
	var idle, stolen, gigabytes []float64
	for _, load := range loads {
		packetCount += load.PacketCount
		idle, stolen, gigabytes = append(idle, load.IdlePercent), append(stolen, load.StolenPercent), append(gigabytes, load.DataBytes/1e9)
	}
	formatRange := func(values []float64) string {
		slices.Sort(values)
		return fmt.Sprintf("%.1f (%.1f to %.1f)", values[len(values)/2], values[0], values[len(values)-1])
	}
	fmt.Fprintf(output, "%.2f packets a call; median machine: %s%% idle, %s%% stolen, %s GB of data\n",
		packetCount/float64(callCount), formatRange(idle), formatRange(stolen), formatRange(gigabytes))
}
