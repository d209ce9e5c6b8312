package rig

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// Usage is what the kernel has counted for one server process.
type Usage struct {
	UserSeconds, SystemSeconds float64
	// ReadBytes and WrittenBytes are the process's disk I/O. A buffered write counts when it dirties a page.
	ReadBytes, WrittenBytes float64
	PeakResidentBytes       float64
	// MemoryBytes is the limit of the process's cgroup, or else the memory of the machine.
	MemoryBytes float64
	// DataBytes is the size of the stored rows. It excludes ballast and LogBytes, the size of the WAL's segments.
	DataBytes, LogBytes float64
	Machine             MachineUsage
}

// MachineUsage holds the counters that the kernel does not keep for each process.
type MachineUsage struct {
	// The device is that of the data directory. Its counters are 0 if the file system has no block device.
	DeviceReadCount, DeviceReadBytes, DeviceWrittenBytes float64
	// SentPacketCount is the number of TCP segments that the network namespace has sent.
	SentPacketCount float64
}

// ReadUsage returns the usage of the process pid, whose data directory is directory.
func ReadUsage(pid int, directory string) (usage Usage, err error) {
	const ticksPerSecond, bytesPerKiB = 100, 1024
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return usage, err
	}
	process, err := system.Proc(pid)
	if err != nil {
		return usage, err
	}
	times, timesErr := process.Stat()
	transfers, transfersErr := process.IO()
	_, peakBytes, residentErr := ReadResidentBytes(pid)
	memory, memoryErr := system.Meminfo()
	dataBytes, logBytes, sizeErr := MeasureDataDirectory(directory)
	if err := errors.Join(timesErr, transfersErr, residentErr, memoryErr, sizeErr); err != nil {
		return usage, fmt.Errorf("read the usage of process %d: %w", pid, err)
	}
	usage = Usage{
		UserSeconds: float64(times.UTime) / ticksPerSecond, SystemSeconds: float64(times.STime) / ticksPerSecond,
		ReadBytes: float64(transfers.ReadBytes), WrittenBytes: float64(transfers.WriteBytes),
		PeakResidentBytes: float64(peakBytes), MemoryBytes: min(float64(*memory.MemTotal)*bytesPerKiB, readMemoryLimit(process)),
		DataBytes: dataBytes, LogBytes: logBytes,
	}
	usage.Machine.SentPacketCount, err = CountSentPackets()
	return usage, errors.Join(err, usage.Machine.readDevice(directory))
}

// MeasureDataDirectory returns the size of a server's files without its WAL and its ballast, and the size of the WAL.
func MeasureDataDirectory(directory string) (dataBytes, logBytes float64, _ error) {
	totalBytes, totalErr := MeasureDirectory(directory, "*")
	ballastBytes, ballastErr := MeasureDirectory(directory, "BALLAST*")
	logDirectories, err := filepath.Glob(filepath.Join(directory, "*", "wal"))
	// MongoDB's WAL is its journal. Its oplog counts as data.
	journalDirectories, journalErr := filepath.Glob(filepath.Join(directory, "journal"))
	err = errors.Join(err, totalErr, ballastErr, journalErr)
	for _, logDirectory := range append(logDirectories, journalDirectories...) {
		byteCount, logErr := MeasureDirectory(logDirectory, "*")
		logBytes, err = logBytes+float64(byteCount), errors.Join(err, logErr)
	}
	return float64(totalBytes-ballastBytes) - logBytes, logBytes, err
}

func (m *MachineUsage) readDevice(directory string) error {
	const bytesPerSector = 512
	var status unix.Stat_t
	if err := unix.Stat(directory, &status); err != nil {
		return fmt.Errorf("stat %s: %w", directory, err)
	}
	system, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	devices, err := system.ProcDiskstats()
	for _, device := range devices {
		if device.MajorNumber == unix.Major(status.Dev) && device.MinorNumber == unix.Minor(status.Dev) {
			m.DeviceReadCount = float64(device.ReadIOs)
			m.DeviceReadBytes = float64(device.ReadSectors) * bytesPerSector
			m.DeviceWrittenBytes = float64(device.WriteSectors) * bytesPerSector
		}
	}
	return err
}

// CountSentPackets returns the number of TCP segments that the caller's network namespace has sent.
func CountSentPackets() (float64, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	counters, err := self.Snmp()
	if err != nil {
		return 0, err
	}
	return *counters.OutSegs, nil
}
