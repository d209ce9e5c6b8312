package loadgen

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// maxExampleCount bounds the distinct messages that a Result keeps of errors and of wrong answers.
const maxExampleCount = 10

// Result is the measurement of one Run, or of several merged ones.
type Result struct {
	Workload       Parameters    `json:"workload"`
	Seed           uint64        `json:"seed,string"`
	GeneratorCount int           `json:"generator_count"`
	ClientCount    int           `json:"client_count"`
	Rate           float64       `json:"rate"`
	Concurrency    int           `json:"concurrency"`
	Start          time.Time     `json:"start"`
	Duration       time.Duration `json:"duration_ns"`
	Interval       time.Duration `json:"interval_ns"`
	// WrongAnswerCount includes the warmup. WrongAnswers and Errors hold the first distinct messages.
	WrongAnswerCount int64    `json:"wrong_answer_count"`
	WrongAnswers     []string `json:"wrong_answers,omitempty"`
	Errors           []string `json:"errors,omitempty"`
	// WrongAnswersByCheck divides WrongAnswerCount by the format string of the failed check.
	WrongAnswersByCheck map[string]int64 `json:"wrong_answers_by_check,omitempty"`
	// Series holds, for each class that occurred, one element for each Interval after Start.
	Series map[Class][]IntervalStatistics `json:"series"`
}

// IntervalStatistics describes the operations of one class in one interval.
type IntervalStatistics struct {
	// CompletedCount is the number of operations that succeeded during the interval.
	CompletedCount int64 `json:"completed_count"`
	// ErrorCount and Latency describe the operations whose intended send time is in the interval.
	ErrorCount int64     `json:"error_count"`
	Latency    Histogram `json:"latency"`
}

// Summary describes the operations of a time range. Its quantiles count each error as an infinite latency.
type Summary struct {
	// Throughput is the number of successful operations a second.
	Throughput   float64      `json:"throughput"`
	SuccessCount int64        `json:"success_count"`
	ErrorCount   int64        `json:"error_count"`
	P50          Milliseconds `json:"p50_ms"`
	P99          Milliseconds `json:"p99_ms"`
	P999         Milliseconds `json:"p999_ms"`
	Max          Milliseconds `json:"max_ms"`
	Latency      Histogram    `json:"-"`
}

func (r *Result) getInterval(class Class, index int) *IntervalStatistics {
	series := r.Series[class]
	if index >= len(series) {
		if r.Series == nil {
			r.Series = map[Class][]IntervalStatistics{}
		}
		series = append(series, make([]IntervalStatistics, index+1-len(series))...)
		r.Series[class] = series
	}
	return &series[index]
}

// ListClasses returns the classes that occurred, in alphabetical order.
func (r *Result) ListClasses() []Class {
	return slices.Sorted(maps.Keys(r.Series))
}

// Summarize describes the whole run for the given classes, or for all if none is given.
func (r *Result) Summarize(classes ...Class) Summary {
	return r.SummarizeRange(0, r.Duration, classes...)
}

// SummarizeRange describes the intervals that overlap the range from begin to end, which are relative to Start.
func (r *Result) SummarizeRange(begin, end time.Duration, classes ...Class) Summary {
	if len(classes) == 0 {
		classes = r.ListClasses()
	}
	first := int(max(begin, 0) / r.Interval)
	limit := int((min(end, r.Duration) + r.Interval - 1) / r.Interval)
	var summary Summary
	var completedCount int64
	for _, class := range classes {
		series := r.Series[class]
		for index := first; index < min(limit, len(series)); index++ {
			completedCount += series[index].CompletedCount
			summary.ErrorCount += series[index].ErrorCount
			summary.Latency.MergeHistogram(series[index].Latency)
		}
	}
	if duration := min(time.Duration(limit)*r.Interval, r.Duration) - time.Duration(first)*r.Interval; duration > 0 {
		summary.Throughput = float64(completedCount) / duration.Seconds()
	}
	summary.SuccessCount = summary.Latency.GetCount()
	summary.P50 = summary.Latency.GetQuantile(0.5, summary.ErrorCount)
	summary.P99 = summary.Latency.GetQuantile(0.99, summary.ErrorCount)
	summary.P999 = summary.Latency.GetQuantile(0.999, summary.ErrorCount)
	summary.Max = summary.Latency.GetQuantile(1, summary.ErrorCount)
	return summary
}

// GetWorstP99 returns the highest p99 of any class in the range from begin to end.
func (r *Result) GetWorstP99(begin, end time.Duration) Milliseconds {
	var worst Milliseconds
	for class := range r.Series {
		worst = max(worst, r.SummarizeRange(begin, end, class).P99)
	}
	return worst
}

// CheckAnswers returns an error that wraps ErrWrongAnswer if any check failed during the run.
func (r *Result) CheckAnswers() error {
	if r.WrongAnswerCount == 0 {
		return nil
	}
	return fmt.Errorf("%w in %d operations (seed %d), by check %v, among them:\n%s",
		ErrWrongAnswer, r.WrongAnswerCount, r.Seed, r.WrongAnswersByCheck, strings.Join(r.WrongAnswers, "\n"))
}

func (r *Result) countFailedCheck(check string, count int64) {
	if r.WrongAnswersByCheck == nil {
		r.WrongAnswersByCheck = map[string]int64{}
	}
	r.WrongAnswersByCheck[check] += count
}

// MergeResult adds the operations of other, which must have the same Start, Duration and Interval.
func (r *Result) MergeResult(other *Result) error {
	if !other.Start.Equal(r.Start) || other.Duration != r.Duration || other.Interval != r.Interval {
		return fmt.Errorf("cannot merge a result with start %v, duration %v and interval %v into one with %v, %v and %v",
			other.Start, other.Duration, other.Interval, r.Start, r.Duration, r.Interval)
	}
	r.GeneratorCount += other.GeneratorCount
	r.ClientCount += other.ClientCount
	r.Rate += other.Rate
	r.Concurrency += other.Concurrency
	r.WrongAnswerCount += other.WrongAnswerCount
	for check, count := range other.WrongAnswersByCheck {
		r.countFailedCheck(check, count)
	}
	r.WrongAnswers = appendExamples(r.WrongAnswers, other.WrongAnswers...)
	r.Errors = appendExamples(r.Errors, other.Errors...)
	for class, series := range other.Series {
		for index, source := range series {
			interval := r.getInterval(class, index)
			interval.CompletedCount += source.CompletedCount
			interval.ErrorCount += source.ErrorCount
			interval.Latency.MergeHistogram(source.Latency)
		}
	}
	return nil
}

func appendExamples(examples []string, messages ...string) []string {
	for _, message := range messages {
		if len(examples) < maxExampleCount && !slices.Contains(examples, message) {
			examples = append(examples, message)
		}
	}
	return examples
}
