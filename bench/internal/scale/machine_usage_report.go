package scale

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// requestsPerSample is the sampling ratio of keelson_request_duration_seconds.
const requestsPerSample = 16

type usageRow struct {
	name     string
	getValue func(MachineLoad) float64
}

// newRatioRow returns a row of factor times the ratio of two counters, or 0 if the second has not risen.
func newRatioRow(name string, factor float64, dividend, divisor usageCounter) usageRow {
	return usageRow{name, func(load MachineLoad) float64 {
		if load.Increases[divisor] == 0 {
			return 0
		}
		return factor * load.Increases[dividend] / load.Increases[divisor]
	}}
}

var (
	requestTimeRow = newRatioRow("a request in the node, mean ms", 1000, requestTime, sampledRequests)
	cpuShareRows   = []usageRow{
		newRatioRow("CPU %: node, computing", 100, nodeUserTime, totalCPUTime),
		newRatioRow("CPU %: node, in the kernel", 100, nodeSystemTime, totalCPUTime),
		newRatioRow("CPU %: generator and workers", 100, generatorTime, totalCPUTime),
		newRatioRow("CPU %: stolen by the host", 100, stolenTime, totalCPUTime),
		newRatioRow("CPU %: idle, waiting for the disk", 100, diskWaitTime, totalCPUTime),
		newRatioRow("CPU %: idle otherwise", 100, idleTime, totalCPUTime),
	}
	usageRows = slices.Concat(cpuShareRows, []usageRow{
		{"CPU %: other processes, such as tunnels", func(load MachineLoad) float64 {
			remainder := 100.0
			for _, row := range cpuShareRows {
				remainder -= row.getValue(load)
			}
			return remainder
		}},
		newRatioRow("% of the time with a thread waiting for a core", 100, cpuPressureTime, elapsedTime),
		newRatioRow("sent packets/s", 1, sentPackets, elapsedTime),
		newRatioRow("requests/s to the node", requestsPerSample, sampledRequests, elapsedTime),
		requestTimeRow,
		newRatioRow("a sync, mean ms", 1000, syncTime, syncs),
		{"its generator's p50, ms", func(load MachineLoad) float64 { return float64(load.CallP50) }},
		{"its generator's p99, ms", func(load MachineLoad) float64 { return float64(load.CallP99) }},
		{"its generator's failed calls", func(load MachineLoad) float64 { return float64(load.ErrorCount) }},
		{"received copies, MB", func(load MachineLoad) float64 { return load.Increases[copiedBytes] / 1e6 }},
		{"data, GB", func(load MachineLoad) float64 { return load.DataBytes / 1e9 }},
	})
)

// writeMachineLoads compares the first 90% of the machines with the last. If at least a tenth have a finish time, that is
// their order. Otherwise it is the delay of the calls that start or end at them.
func writeMachineLoads(output io.Writer, loads []MachineLoad) error {
	if len(loads) == 0 {
		return nil
	}
	ordered := slices.DeleteFunc(slices.Clone(loads), func(load MachineLoad) bool { return load.FinishSeconds == 0 })
	orderName, getRank := "finish time, s", func(load MachineLoad) float64 { return load.FinishSeconds }
	if 10*len(ordered) < len(loads) {
		ordered = slices.Clone(loads)
		orderName, getRank = "generator's p50 plus node's mean, ms", func(load MachineLoad) float64 {
			return float64(load.CallP50) + requestTimeRow.getValue(load)
		}
	}
	slices.SortFunc(ordered, func(a, b MachineLoad) int { return cmp.Compare(getRank(a), getRank(b)) })
	count := len(ordered)
	tailStart := (9*count + 9) / 10
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d machines by %s: half %.1f, 90%% %.1f, last %.1f\n", count, orderName,
		getRank(ordered[(count-1)/2]), getRank(ordered[tailStart-1]), getRank(ordered[count-1]))
	fmt.Fprintf(table, "mean of\tthe first 90%%\tthe last 10%%\tthe last, %s\n", ordered[count-1].Host)
	for _, row := range usageRows {
		fmt.Fprint(table, row.name)
		for _, group := range [][]MachineLoad{ordered[:tailStart], ordered[min(tailStart, count-1):], ordered[count-1:]} {
			var total float64
			for _, load := range group {
				total += row.getValue(load)
			}
			fmt.Fprintf(table, "\t%.1f", total/float64(len(group)))
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
