package scale

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

const (
	// maxP99 is the limit, for reads and for writes, up to which a rate holds.
	maxP99 loadgen.Milliseconds = 20
	// logCounterName is missing in releases before 0.3.0.
	logCounterName = "keelson_wal_written_bytes_total"
	indexGaugeName = "keelson_store_index_bytes"
)

func (b *trackingBenchmark) writeLine(format string, arguments ...any) {
	fmt.Fprintf(b.output, format+"\n", arguments...)
}

// formatLatency describes one class from begin to end, with the highest p99 of any window in that range.
func formatLatency(result *loadgen.Result, class loadgen.Class, begin, end, window time.Duration) string {
	var worst loadgen.Summary
	for from := begin; from < end; from += window {
		// The last window overlaps the one before it, so that it is not shorter.
		if summary := result.SummarizeRange(max(min(from, end-window), begin), min(from+window, end), class); summary.P99 >= worst.P99 {
			worst = summary
		}
	}
	summary := result.SummarizeRange(begin, end, class)
	return fmt.Sprintf("%-5s p50 %v, p99 %v, p99.9 %v; worst %.0f s: p50 %v, p99 %v; %d errors",
		class, summary.P50, summary.P99, summary.P999, min(window, end-begin).Seconds(), worst.P50, worst.P99, summary.ErrorCount)
}

func formatMinutes(result *loadgen.Result, class loadgen.Class, duration time.Duration) string {
	var figures []string
	for end := time.Minute; end <= duration; end += time.Minute {
		figures = append(figures, fmt.Sprintf("%.1f", float64(result.SummarizeRange(end-time.Minute, end, class).P99)))
	}
	return strings.Join(figures, " ")
}

// countOperations returns the number of operations of classes that succeeded between the two samples of run.
// It assumes that every load share had the throughput of this one.
func (b *trackingBenchmark) countOperations(run *trackingRun, classes ...loadgen.Class) float64 {
	throughput := run.Result.SummarizeRange(0, b.duration, classes...).Throughput * float64(b.loadShareCount)
	return throughput * usageInterval{run.begin, run.end}.getSeconds()
}

// writeCounters prints the nodes' Prometheus counters that have increased.
func (b *trackingBenchmark) writeCounters(run *trackingRun) {
	b.writeLine("counters of the nodes for 1,000 operations:")
	for _, name := range slices.Sorted(maps.Keys(run.end.servers[len(run.end.servers)-1].counters)) {
		increase := usageInterval{run.begin, run.end}.sumIncrease(func(u serverUsage) float64 { return u.counters[name] })
		if increase > 0 && name != indexGaugeName && !strings.HasPrefix(name, "process_") {
			b.writeLine("  %s %.6g", name, 1000*increase/b.countOperations(run))
		}
	}
}

func (r *trackingRun) formatLoad() string {
	if r.rate == 0 {
		return fmt.Sprintf("closed loop with %d in flight", r.Result.Concurrency)
	}
	return fmt.Sprintf("%d ops/s offered", r.rate)
}

// writeRun prints the figures of the first --duration of run.
func (b *trackingBenchmark) writeRun(run *trackingRun) {
	all := usageInterval{run.begin, run.end}
	summary, count := run.Result.SummarizeRange(0, b.duration), b.countOperations(run)
	title, share := b.name, fmt.Sprintf("%.0f a server core", summary.Throughput/float64(len(b.managerCores)))
	if b.isConditional {
		title += ", conditional"
	}
	if b.hasTLS {
		title += ", TLS"
	}
	if !b.isLocal() {
		share = fmt.Sprintf("%.0f a node", summary.Throughput*float64(b.loadShareCount)/float64(b.nodeCount))
	}
	if b.loadShareCount > 1 {
		title += fmt.Sprintf(", load share %d of %d", b.loadShareIndex, b.loadShareCount)
	}
	b.writeLine("== %s, %d shipments, %s for %v", title, b.shipmentCount, run.formatLoad(), b.duration)
	b.writeLine("%.0f ops/s, %s; %d errors, %d wrong answers", summary.Throughput, share, summary.ErrorCount, run.Result.WrongAnswerCount)
	for _, class := range run.Result.ListClasses() {
		b.writeLine("%s", formatLatency(run.Result, class, 0, b.duration, time.Minute))
		if b.duration >= 2*time.Minute {
			b.writeLine("%-5s p99 of each minute, ms: %s", class, formatMinutes(run.Result, class, b.duration))
		}
	}
	user := all.sumIncrease(func(u serverUsage) float64 { return u.UserSeconds })
	system := all.sumIncrease(func(u serverUsage) float64 { return u.SystemSeconds })
	b.writeLine("server CPU %.1f µs/op (user %.1f, system %.1f), %.1f cores; generators %.1f of %d cores",
		1e6*(user+system)/count, 1e6*user/count, 1e6*system/count, (user+system)/all.getSeconds(), run.UsedCores, len(b.clientCores))
	var nodeCores []float64
	for index, usage := range run.end.servers {
		if usage.isNode() {
			nodeCores = append(nodeCores, (getCPUSeconds(usage)-getCPUSeconds(run.begin.servers[index]))/all.getSeconds())
		}
	}
	b.writeLine("a node uses %.2f to %.2f cores", slices.Min(nodeCores), slices.Max(nodeCores))
	if speed := run.hostSpeed; b.isLocal() {
		b.writeLine("host speed: the constant loop takes %v on the servers' cores (p10 %v, p90 %v)", speed.P50, speed.P10, speed.P90)
	}
	packetCount := all.sumMachineIncrease(func(m rig.MachineUsage) float64 { return m.SentPacketCount }) +
		float64(b.loadShareCount)*(run.end.clientPacketCount-run.begin.clientPacketCount)
	b.writeLine("packets %.2f/op, the clients' included", packetCount/count)
	b.writeStorage(run, all.selectServers(server.isNode))
	if len(run.Result.Errors) > 0 {
		b.writeLine("first error: %.120q", run.Result.Errors[0])
	}
}

func (b *trackingBenchmark) writeStorage(run *trackingRun, nodes usageInterval) {
	count, nodeCount := b.countOperations(run), float64(b.nodeCount)
	b.writeLine("disk reads %.3f/op and %.1f KiB/op by the device; %.1f KiB/op by the nodes",
		nodes.sumMachineIncrease(func(m rig.MachineUsage) float64 { return m.DeviceReadCount })/count,
		nodes.sumMachineIncrease(func(m rig.MachineUsage) float64 { return m.DeviceReadBytes })/1024/count,
		nodes.sumIncrease(func(u serverUsage) float64 { return u.ReadBytes })/1024/count)
	replicatedBytes := trackingReplicaCount * b.countOperations(run, loadgen.ClassWrite) * float64(run.WrittenBytes) / float64(run.WriteCount)
	writtenBytes, split := nodes.sumIncrease(getWrittenBytes), "WAL included"
	if logBytes := nodes.sumIncrease(func(u serverUsage) float64 { return u.counters[logCounterName] }); logBytes > 0 {
		split = fmt.Sprintf("WAL %.2f, store %.2f", logBytes/replicatedBytes, (writtenBytes-logBytes)/replicatedBytes)
	}
	if run.WriteCount == 0 {
		b.writeLine("disk writes %.1f KiB/op by the nodes", writtenBytes/1024/count)
	} else {
		b.writeLine("bytes written for an uncompressed byte on a replica: %.2f by the nodes (%s); %.2f by the device", writtenBytes/replicatedBytes,
			split, nodes.sumMachineIncrease(func(m rig.MachineUsage) float64 { return m.DeviceWrittenBytes })/replicatedBytes)
	}
	var peakBytes float64
	for _, usage := range nodes.end.servers {
		peakBytes = max(peakBytes, usage.PeakResidentBytes)
	}
	dataBytes, memoryBytes := nodes.end.sumUsage(getDataBytes)/nodeCount, nodes.end.servers[0].MemoryBytes
	b.writeLine("a node: %.2f GB of data, %.1f times its %.0f MiB; %.2f GB of WAL; peak resident %.0f MiB", dataBytes/1e9, dataBytes/memoryBytes,
		memoryBytes/mebibyte, nodes.end.sumUsage(func(u serverUsage) float64 { return u.LogBytes })/nodeCount/1e9, peakBytes/mebibyte)
	if indexBytes := nodes.end.sumUsage(func(u serverUsage) float64 { return u.counters[indexGaugeName] }); indexBytes > 0 {
		countCold := func(name string) float64 {
			return nodes.sumIncrease(func(u serverUsage) float64 { return u.counters["keelson_store_cold_"+name+"_total"] })
		}
		b.writeLine("disk reads: %.2f a cold get, %.2f a cold scan; indexes and filters %.2f%% of the data",
			countCold("get_reads")/countCold("gets"), countCold("scan_reads")/countCold("scans"), 100*indexBytes/nodeCount/dataBytes)
	}
	if b.profilePath != "" {
		seconds := nodes.sumIncrease(getCPUSeconds)
		b.writeLine("storage %.1f µs/op, by its %.0f%% of one node's profile", 1e6*run.storageShare*seconds/count, 100*run.storageShare)
	}
}

// isStorageFunction selects the engines, the write buffers, the row cache and the loads, but not the WAL.
func isStorageFunction(name string) bool {
	return strings.Contains(name, "/internal/storage/") && !strings.Contains(name, "/storage/wal.") ||
		strings.Contains(name, "cockroachdb/pebble") || strings.Contains(name, "nodeserver.(*diskReader)")
}

// writeComparison prints a line for each of several runs, and names the highest rate that holds.
func (b *trackingBenchmark) writeComparison(runs []*trackingRun) {
	if len(runs) < 2 || len(b.workloads) > 0 {
		return
	}
	var best *trackingRun
	b.writeLine("== all rates")
	for _, run := range runs {
		var worstP99 loadgen.Milliseconds
		var latencies []string
		for _, class := range run.Result.ListClasses() {
			p99 := run.Result.Summarize(class).P99
			worstP99, latencies = max(worstP99, p99), append(latencies, fmt.Sprintf("%v %s", p99, class))
		}
		summary := run.Result.Summarize()
		cpuSeconds := usageInterval{run.begin, run.end}.sumIncrease(getCPUSeconds)
		b.writeLine("%s: %.0f ops/s, %.1f µs/op, p99 %s, %d errors; constant loop %v", run.formatLoad(), summary.Throughput,
			1e6*cpuSeconds/b.countOperations(run), strings.Join(latencies, ", "), summary.ErrorCount, run.hostSpeed.P50)
		// A closed loop sends less while the servers are slow, so its p99 does not show that a rate holds.
		if run.rate > 0 && worstP99 <= maxP99 && (best == nil || run.rate > best.rate) {
			best = run
		}
	}
	if best == nil {
		b.writeLine("no rate holds a p99 of %v", maxP99)
	} else {
		b.writeLine("the highest rate that holds a p99 of %v is %d ops/s", maxP99, best.rate)
	}
}

// writeFault prints the figures of the failover and, if repair has an end, of the repair.
func (b *trackingBenchmark) writeFault(run *trackingRun, repair usageInterval) {
	const window = 10 * time.Second
	result := run.Result
	b.writeLine("== %s silent at %.1f s", b.faultRack, run.FaultTime.Sub(result.Start).Seconds())
	b.writeLine("%s", run.Affected.formatSummary())
	summary := result.Summarize()
	b.writeLine("in all: %d failed calls, %d later than %v, %d wrong answers; %d written shipments read back",
		summary.ErrorCount, summary.Latency.CountAbove(affectedDeadline), affectedDeadline, result.WrongAnswerCount, run.VerifiedKeyCount)
	if repair.end == nil {
		return
	}
	begin, end := repair.begin.time.Sub(result.Start).Truncate(time.Second), repair.end.time.Sub(result.Start).Truncate(time.Second)+time.Second
	// The survivors must write the victims' data once, beside what the load writes at its rate before the fault.
	keptBytes := run.end.selectServers(b.isVictim).sumUsage(getDataBytes)
	usual := usageInterval{run.begin, run.end}.selectServers(server.isNode)
	writtenBytes := repair.sumIncrease(getWrittenBytes)
	loadBytes := usual.sumIncrease(getWrittenBytes) / usual.getSeconds() * repair.getSeconds()
	b.writeLine("== repair of %.2f GB in %.1f s: %.1f MB/s a node; the survivors grew by %.2f GB", keptBytes/1e9, repair.getSeconds(),
		keptBytes/1e6/repair.getSeconds()/float64(len(repair.end.servers)), repair.sumIncrease(getDataBytes)/1e9)
	b.writeLine("bytes written for a byte kept: %.2f; %.2f with the load's", (writtenBytes-loadBytes)/keptBytes, writtenBytes/keptBytes)
	for _, class := range result.ListClasses() {
		b.writeLine("%s; p99 %.1f times the usual", formatLatency(result, class, begin, end, window),
			result.SummarizeRange(begin, end, class).P99/result.SummarizeRange(0, b.duration, class).P99)
	}
}
