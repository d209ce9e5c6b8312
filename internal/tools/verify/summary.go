package verify

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/checker"
)

// Summary describes the availability and latency of a set of operations.
type Summary struct {
	// ResultCount counts successes and failed conditions, and ErrorCount all other outcomes.
	ResultCount int `json:"result_count"`
	ErrorCount  int `json:"error_count"`
	// FirstError is the message of the first of those outcomes.
	FirstError string `json:"first_error,omitempty"`
	// The latencies include errors.
	MedianLatency time.Duration `json:"median_latency_ns"`
	P99Latency    time.Duration `json:"p99_latency_ns"`
	MaxLatency    time.Duration `json:"max_latency_ns"`
}

// Summarize summarizes the operations that have one of kinds, or all operations if kinds is empty.
func Summarize(operations []checker.Operation, kinds ...checker.Kind) Summary {
	var summary Summary
	var latencies []time.Duration
	for _, operation := range operations {
		if len(kinds) > 0 && !slices.Contains(kinds, operation.Kind) {
			continue
		}
		latencies = append(latencies, operation.End-operation.Start)
		if hasResult(operation.Outcome) {
			summary.ResultCount++
		} else {
			summary.ErrorCount++
			summary.FirstError = cmp.Or(summary.FirstError, operation.Error)
		}
	}
	if count := len(latencies); count > 0 {
		slices.Sort(latencies)
		summary.MedianLatency = latencies[count/2]
		summary.P99Latency = latencies[count*99/100]
		summary.MaxLatency = latencies[count-1]
	}
	return summary
}

func (s Summary) String() string {
	text := fmt.Sprintf("%d results, %d errors, latency p50 %v, p99 %v, max %v", s.ResultCount, s.ErrorCount,
		s.MedianLatency.Round(time.Microsecond), s.P99Latency.Round(time.Microsecond), s.MaxLatency.Round(time.Microsecond))
	if s.FirstError != "" {
		text += "; first error: " + s.FirstError
	}
	return text
}
