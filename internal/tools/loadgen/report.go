package loadgen

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
)

// Report is the output of the benchmark command.
type Report struct {
	// Throughput is the number of successful operations a second, of all classes.
	Throughput float64           `json:"throughput"`
	Summaries  map[Class]Summary `json:"summary,omitempty"`
	// PreloadSeconds and VerifySeconds are 0 if the phase was skipped. For send and timers, VerifySeconds includes
	// the time until the workflows have applied every increment.
	PreloadSeconds float64 `json:"preload_seconds"`
	VerifySeconds  float64 `json:"verify_seconds"`
	// Result is nil if the run phase was skipped.
	Result *Result `json:"result,omitempty"`
}

// SetResult stores result and its summaries.
func (r *Report) SetResult(result *Result) {
	r.Result = result
	r.Throughput = 0
	r.Summaries = map[Class]Summary{}
	for class := range result.Series {
		r.Summaries[class] = result.Summarize(class)
		r.Throughput += r.Summaries[class].Throughput
	}
}

// checkAvailability fails if operations were attempted and none succeeded.
func (r *Report) checkAvailability() error {
	if r.Result != nil && len(r.Result.Errors) > 0 && r.Result.Summarize().SuccessCount == 0 {
		return errors.New("no operation succeeded")
	}
	return nil
}

// WriteJSON writes the report as one line of JSON.
func (r *Report) WriteJSON(output io.Writer) error {
	return json.NewEncoder(output).Encode(r)
}

// WriteText writes the report as a table with a row for each class.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	if r.PreloadSeconds > 0 {
		fmt.Fprintf(table, "preloaded in %.1f s\n", r.PreloadSeconds)
	}
	if result := r.Result; result != nil {
		loop := fmt.Sprintf("closed loop with %d in flight", result.Concurrency)
		if result.Rate > 0 {
			loop = fmt.Sprintf("open loop at %.0f ops/s", result.Rate)
		}
		fmt.Fprintf(table, "%s: %s, %d clients, %v, seed %d\n", result.Workload.Name, loop, result.ClientCount, result.Duration, result.Seed)
		fmt.Fprintln(table, "class\tops/s\terrors\tp50\tp99\tp99.9\tmax\t")
		for _, class := range result.ListClasses() {
			s := r.Summaries[class]
			fmt.Fprintf(table, "%s\t%.0f\t%d\t%v\t%v\t%v\t%v\t\n", class, s.Throughput, s.ErrorCount, s.P50, s.P99, s.P999, s.Max)
		}
		fmt.Fprintf(table, "total: %.0f ops/s, %d wrong answers\n", r.Throughput, result.WrongAnswerCount)
		for _, message := range result.Errors {
			fmt.Fprintf(table, "error: %q\n", message)
		}
	}
	return table.Flush()
}
