package rebuild

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// measureDiskRate returns the bytes a second of sequential direct writes, which is the limit of a copy on one machine.
func measureDiskRate(directory string) (rate float64, err error) {
	const writeBytes, writeCount = 1 << 20, 1024
	file, err := os.OpenFile(filepath.Join(directory, "probe"), os.O_CREATE|os.O_WRONLY|syscall.O_DIRECT, 0o600)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	data := wal.AllocateAligned(writeBytes)
	_, _ = rand.Read(data)
	start := time.Now()
	for range writeCount {
		if _, err := file.Write(data); err != nil {
			return 0, err
		}
	}
	err = file.Sync()
	return writeBytes * writeCount / time.Since(start).Seconds(), err
}

// phase is a time range in which calls were due.
type phase struct {
	name       string
	begin, end time.Duration
	// mayFail is true if the large partition has had no quorum for a part of those calls' time.
	mayFail bool
}

func (b *benchmark) listPhases(m *measurement) []phase {
	// A range ends with the interval in which the next one begins, so the last calls before the fault count with the outage.
	faultTime, quorumTime := (m.faultTime - seriesInterval).Truncate(seriesInterval), m.quorumTime.Truncate(seriesInterval)+seriesInterval
	return []phase{
		{"before the first failure", 0, b.baseline.Truncate(seriesInterval), false},
		{"copy, until the second failure", b.baseline.Truncate(seriesInterval), faultTime, false},
		{"second voter down", faultTime, quorumTime, b.replicaCount == 3 && !b.losesSource},
		{"the next second", quorumTime, quorumTime + time.Second, false},
		{"afterwards", quorumTime + time.Second, maxDuration, false},
	}
}

// writeReport returns an error if a call has failed although its partition had a quorum.
func (b *benchmark) writeReport(m *measurement, diskRate float64) error {
	table := tabwriter.NewWriter(b.output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Phase\tWrites: p50\tp99\tfailed\tOther table: p50\tp99\tfailed")
	var failedCount int64
	for _, p := range b.listPhases(m) {
		writes, other := m.writes.SummarizeRange(p.begin, p.end), m.other.SummarizeRange(p.begin, p.end)
		fmt.Fprintf(table, "%s\t%s\t%s\n", p.name, formatSummary(writes), formatSummary(other))
		if failedCount += other.ErrorCount; !p.mayFail {
			failedCount += writes.ErrorCount
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	duration := m.copyEnd - m.copyStart
	rate := float64(m.copiedBytes) / duration.Seconds()
	fmt.Fprintf(b.output, "The second voter failed after %.1f s, and the repair ended after %.1f s.\n",
		(m.faultTime - m.copyStart).Seconds(), (m.repairEnd - m.copyStart).Seconds())
	if !b.losesSource {
		fmt.Fprintf(b.output, "The partition had a primary %.1f s after that voter's restart.\n", (m.quorumTime - m.restartTime).Seconds())
	}
	fmt.Fprintf(b.output, "Copied %.0f MB in %.1f s: %.0f MB/s, %.0f%% of the disk's %.0f MB/s.\n",
		float64(m.copiedBytes)/1e6, duration.Seconds(), rate/1e6, 100*rate/diskRate, diskRate/1e6)
	if failedCount > 0 {
		return fmt.Errorf("%d calls have failed while their partition had a quorum; the first errors: %q",
			failedCount, append(m.writes.Errors, m.other.Errors...))
	}
	return nil
}

func formatSummary(summary loadgen.Summary) string {
	return fmt.Sprintf("%v\t%v\t%d", summary.P50, summary.P99, summary.ErrorCount)
}
