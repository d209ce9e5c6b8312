package scale

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/chart"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// Report is the outcome of one run.
type Report struct {
	Title    string        `json:"title"`
	Duration time.Duration `json:"duration_ns"`
	// FailedGeneratorCount includes generators that uploaded nothing.
	FailedGeneratorCount int                    `json:"failed_generator_count"`
	GeneratorFailures    []string               `json:"generator_failures"`
	Faults               []FaultReport          `json:"faults"`
	Check                *checker.Report        `json:"check"`
	Statuses             []StatusSample         `json:"statuses"`
	ManagerCPU           map[string][]CPUSample `json:"manager_cpu"`
	VerifiedKeyCount     int64                  `json:"verified_key_count"`
	Machines             []MachineLoad          `json:"machines"`
	Billing              Billing                `json:"-"`
	// Result is nil if no generator ran.
	Result *loadgen.Result `json:"result"`
}

// FaultReport describes the time from one fault to the next. Its delays are upper bounds, and are infinite if the
// state was not observed.
type FaultReport struct {
	Fault
	NodeCount int `json:"node_count"`
	// PrimaryDelay ends with the last failover before the manager first reports the victims as down and a primary for
	// every partition with a quorum. It includes the time that this report took to arrive.
	PrimaryDelay loadgen.Milliseconds `json:"primary_delay_ms"`
	// VictimPrimaryDelay is the same for the partitions whose primary was on a victim of the first fault. It is shorter if
	// other partitions lack a primary for another reason.
	VictimPrimaryDelay loadgen.Milliseconds `json:"victim_primary_delay_ms"`
	// RedundancyDelay ends when it first reports no under-replicated partition after that. It may end after the next fault.
	RedundancyDelay loadgen.Milliseconds `json:"redundancy_delay_ms"`
	// ExtraFailureCount is the number of verdicts that a node is down, beyond one for each victim.
	ExtraFailureCount int `json:"extra_failure_count"`
	// The three maximums count partitions.
	MaxWithoutQuorum   int           `json:"max_without_quorum"`
	MaxWithoutPrimary  int           `json:"max_without_primary"`
	MaxUnderReplicated int           `json:"max_under_replicated"`
	Affected           AffectedCalls `json:"affected"`
}

func (r *Report) analyzeFaults(faults []Fault, victims [][]string, affected []AffectedCalls) {
	for index, fault := range faults {
		end := time.Duration(math.MaxInt64)
		if index+1 < len(faults) {
			end = faults[index+1].After
		}
		report := analyzeFault(r.Statuses, fault, end, len(victims[index]))
		report.Affected = affected[index]
		r.Faults = append(r.Faults, report)
	}
}

// analyzeFault evaluates the samples that were requested after fault. statuses is ordered by response time.
func analyzeFault(statuses []StatusSample, fault Fault, end time.Duration, victimCount int) FaultReport {
	infinity := loadgen.Milliseconds(math.Inf(1))
	report := FaultReport{Fault: fault, NodeCount: victimCount, PrimaryDelay: infinity, VictimPrimaryDelay: infinity, RedundancyDelay: infinity}
	// Nodes that are down before the fault stay down until they are removed.
	downBefore, failuresBefore := 0, uint64(0)
	for _, sample := range statuses {
		if sample.ResponseTime <= fault.After {
			failuresBefore = max(failuresBefore, sample.NodeFailures)
			if victimCount > 0 {
				downBefore = sample.NodesDown
			}
		}
		if sample.RequestTime < fault.After {
			continue
		}
		delay := convertToMilliseconds(sample.ResponseTime - fault.After)
		if sample.ResponseTime < end {
			downBefore = min(downBefore, sample.NodesDown)
			extraCount := int(sample.NodeFailures) - int(failuresBefore) - victimCount
			report.ExtraFailureCount = max(report.ExtraFailureCount, extraCount)
			report.MaxWithoutPrimary = max(report.MaxWithoutPrimary, sample.WithoutPrimary)
			report.MaxWithoutQuorum = max(report.MaxWithoutQuorum, sample.WithoutQuorum)
			report.MaxUnderReplicated = max(report.MaxUnderReplicated, sample.UnderReplicated)
			areVictimsDown := extraCount >= 0 && sample.NodesDown >= downBefore+victimCount
			if areVictimsDown && sample.WithoutPrimary <= sample.WithoutQuorum {
				report.PrimaryDelay = min(report.PrimaryDelay, sample.getPrimaryDelay(fault))
			}
			if areVictimsDown && sample.VictimsWithoutPrimary == 0 {
				report.VictimPrimaryDelay = min(report.VictimPrimaryDelay, delay)
			}
			report.VictimPrimaryDelay = min(report.VictimPrimaryDelay, report.PrimaryDelay)
		}
		if report.PrimaryDelay <= delay && sample.UnderReplicated == 0 {
			report.RedundancyDelay = min(report.RedundancyDelay, delay)
		}
	}
	return report
}

// getPrimaryDelay returns the time from fault to the last failover, or to the response if no failover has followed fault.
func (s StatusSample) getPrimaryDelay(fault Fault) loadgen.Milliseconds {
	if delay := s.ResponseTime - s.FailoverAge - fault.After; delay > 0 {
		return convertToMilliseconds(delay)
	}
	return convertToMilliseconds(s.ResponseTime - fault.After)
}

func convertToMilliseconds(duration time.Duration) loadgen.Milliseconds {
	return loadgen.Milliseconds(duration.Seconds() * 1000)
}

// findLongestStatusGap returns the longest time of the run without an answer of the manager.
func (r *Report) findLongestStatusGap() time.Duration {
	var longest, previous time.Duration
	for _, sample := range r.Statuses {
		longest, previous = max(longest, sample.ResponseTime-previous), sample.ResponseTime
	}
	return max(longest, r.Duration-previous)
}

// checkRun fails for a wrong answer, a violation or a generator without a complete result.
func (r *Report) checkRun() error {
	err := r.Check.Err()
	if r.Result != nil {
		err = errors.Join(err, r.Result.CheckAnswers())
	}
	if r.FailedGeneratorCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d generators failed or uploaded nothing: %q", r.FailedGeneratorCount, r.GeneratorFailures))
	}
	return err
}

func (r *Report) writeText(output io.Writer, window time.Duration) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "from\tops/s\terrors\tp50\tread p99\twrite p99\tstep p99\tmax\tdown\tno primary\tunder-replicated\treconfigurations\tmanager cores")
	for begin := time.Duration(0); begin < r.Duration; begin += window {
		r.writeWindow(table, begin, begin+window)
	}
	if r.Result != nil {
		summary := r.Result.Summarize()
		fmt.Fprintf(table, "%d generators: %d calls succeeded, %d of them after more than %v; %d errors; %d wrong answers\n", r.Result.GeneratorCount,
			summary.SuccessCount, summary.Latency.CountAbove(affectedDeadline), affectedDeadline, summary.ErrorCount, r.Result.WrongAnswerCount)
		for _, class := range r.Result.ListClasses() {
			fmt.Fprintln(table, formatLatency(r.Result, class, 0, r.Duration, window))
		}
		for _, message := range r.Result.Errors[:min(len(r.Result.Errors), 3)] {
			fmt.Fprintf(table, "error: %q\n", message)
		}
	}
	fmt.Fprintf(table, "%d written keys read back; at most %v between two status answers\n", r.VerifiedKeyCount, r.findLongestStatusGap().Round(time.Millisecond))
	for _, fault := range r.Faults {
		fmt.Fprintf(table, "fault at %v %q, %d nodes: primaries after %v, those of the victims after %v, full redundancy after %v\n",
			fault.After, fault.Victims, fault.NodeCount, fault.PrimaryDelay, fault.VictimPrimaryDelay, fault.RedundancyDelay)
		fmt.Fprintf(table, "  %d other verdicts that a node is down; at most %d partitions under-replicated and %d without a quorum\n",
			fault.ExtraFailureCount, fault.MaxUnderReplicated, fault.MaxWithoutQuorum)
		if fault.Affected.getCount() > 0 {
			fmt.Fprintf(table, "  %s\n", fault.Affected.formatSummary())
		}
	}
	fmt.Fprintln(table, r.Check)
	return errors.Join(table.Flush(), writeMachineLoads(output, r.Machines))
}

// writeWindow writes one row. Its counts are the highest in the window, and its CPU is that of the busiest manager.
func (r *Report) writeWindow(table io.Writer, begin, end time.Duration) {
	fmt.Fprintf(table, "%v\t", begin)
	if r.Result == nil {
		fmt.Fprint(table, "\t\t\t\t\t\t\t")
	} else {
		getP99 := func(class loadgen.Class) loadgen.Milliseconds { return r.Result.SummarizeRange(begin, end, class).P99 }
		summary := r.Result.SummarizeRange(begin, end)
		fmt.Fprintf(table, "%.0f\t%d\t%v\t%v\t%v\t%v\t%v\t", summary.Throughput, summary.ErrorCount, summary.P50,
			getP99(loadgen.ClassRead), getP99(loadgen.ClassWrite), getP99(loadgen.ClassStep), summary.Max)
	}
	var highest StatusSample
	for _, sample := range r.Statuses {
		if sample.ResponseTime >= begin && sample.ResponseTime < end {
			highest.NodesDown, highest.WithoutPrimary = max(highest.NodesDown, sample.NodesDown), max(highest.WithoutPrimary, sample.WithoutPrimary)
			highest.UnderReplicated = max(highest.UnderReplicated, sample.UnderReplicated)
			// Answers can overtake each other, so a later sample can have a lower total than the first.
			highest.Reconfigurations = max(highest.Reconfigurations, sample.Reconfigurations-min(sample.Reconfigurations, r.Statuses[0].Reconfigurations))
		}
	}
	var highestCores float64
	for _, samples := range r.ManagerCPU {
		var total, count float64
		for _, sample := range samples {
			if sample.Time > begin && sample.Time <= end {
				total, count = total+sample.Cores, count+1
			}
		}
		highestCores = max(highestCores, total/max(count, 1))
	}
	fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%.2f\n", highest.NodesDown, highest.WithoutPrimary, highest.UnderReplicated, highest.Reconfigurations, highestCores)
}

func (r *Report) buildPanels() []chart.Panel {
	var panels []chart.Panel
	if r.Result != nil {
		panels = chart.BuildTimeline(r.Title, r.Result)
	}
	withoutPrimary, underReplicated := chart.Line{Name: "without a primary"}, chart.Line{Name: "under-replicated"}
	for _, sample := range r.Statuses {
		seconds := sample.ResponseTime.Seconds()
		withoutPrimary.Points = append(withoutPrimary.Points, chart.Point{X: seconds, Y: float64(sample.WithoutPrimary)})
		underReplicated.Points = append(underReplicated.Points, chart.Point{X: seconds, Y: float64(sample.UnderReplicated)})
	}
	panels = append(panels, chart.Panel{XLabel: "time (s)", YLabel: "partitions", Lines: []chart.Line{underReplicated, withoutPrimary}})
	managers := chart.Panel{XLabel: "time (s)", YLabel: "CPU (cores)"}
	for index, address := range slices.Sorted(maps.Keys(r.ManagerCPU)) {
		line := chart.Line{Name: fmt.Sprint("manager ", index)}
		for _, sample := range r.ManagerCPU[address] {
			line.Points = append(line.Points, chart.Point{X: sample.Time.Seconds(), Y: sample.Cores})
		}
		managers.Lines = append(managers.Lines, line)
	}
	if len(managers.Lines) > 0 {
		panels = append(panels, managers)
	}
	return panels
}

func (r *Report) writeFiles(directory string) error {
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(directory, "report.json"), content, 0o644),
		chart.WriteSVG(filepath.Join(directory, "timeline.svg"), r.buildPanels()...))
}
