package chart

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// BuildTimeline returns two panels with the throughput and the p99 of each class over time.
func BuildTimeline(title string, result *loadgen.Result) []Panel {
	throughput := Panel{Title: title, XLabel: "time (s)", YLabel: "successful ops/s"}
	latency := Panel{XLabel: "intended send time (s)", YLabel: "p99 (ms)", LogY: true}
	for _, class := range result.ListClasses() {
		throughputLine, latencyLine := Line{Name: string(class)}, Line{Name: string(class)}
		for offset := time.Duration(0); offset < result.Duration; offset += result.Interval {
			summary := result.SummarizeRange(offset, offset+result.Interval, class)
			throughputLine.Points = append(throughputLine.Points, Point{X: offset.Seconds(), Y: summary.Throughput})
			if summary.SuccessCount+summary.ErrorCount > 0 {
				latencyLine.Points = append(latencyLine.Points, Point{X: offset.Seconds(), Y: float64(summary.P99)})
			}
		}
		throughput.Lines, latency.Lines = append(throughput.Lines, throughputLine), append(latency.Lines, latencyLine)
	}
	return []Panel{throughput, latency}
}
