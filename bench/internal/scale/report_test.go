package scale

import (
	"errors"
	"math"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

func newSample(milliseconds, nodesDown, withoutPrimary, underReplicated int) StatusSample {
	responseTime := time.Duration(milliseconds) * time.Millisecond
	return StatusSample{
		RequestTime: responseTime - 10*time.Millisecond, ResponseTime: responseTime,
		NodesDown: nodesDown, NodeFailures: uint64(nodesDown), WithoutPrimary: withoutPrimary, VictimsWithoutPrimary: withoutPrimary,
		UnderReplicated: underReplicated,
	}
}

func TestAnalyzeFaultWaitsForDetectionAndFailover(t *testing.T) {
	statuses := []StatusSample{
		newSample(900, 0, 0, 0), newSample(1100, 0, 0, 0), newSample(1300, 3, 0, 30), newSample(1400, 4, 20, 90),
		newSample(1600, 4, 0, 90), newSample(2000, 5, 0, 95), newSample(9000, 0, 0, 0),
	}
	report := analyzeFault(statuses, Fault{After: time.Second}, math.MaxInt64, 4)
	if math.Round(float64(report.PrimaryDelay)) != 600 || report.RedundancyDelay != 8000 || report.ExtraFailureCount != 1 || report.MaxWithoutPrimary != 20 {
		t.Errorf("got %+v, expected primaries after 600 ms, redundancy after 8 s, 1 extra node and 20 partitions", report)
	}
	if report := analyzeFault(statuses[:4], Fault{After: time.Second}, math.MaxInt64, 4); !math.IsInf(float64(report.PrimaryDelay), 1) {
		t.Errorf("got primaries after %v although the failover never ended", report.PrimaryDelay)
	}
}

func TestOtherPartitionsWithoutPrimaryDoNotHideLastFailover(t *testing.T) {
	statuses := []StatusSample{newSample(1100, 0, 0, 0), newSample(1400, 4, 20, 90), newSample(1600, 4, 3, 90), newSample(2500, 4, 0, 90)}
	statuses[2].VictimsWithoutPrimary = 0
	if report := analyzeFault(statuses, Fault{After: time.Second}, math.MaxInt64, 4); math.Round(float64(report.VictimPrimaryDelay)) != 600 || report.PrimaryDelay != 1500 {
		t.Errorf("got %v for the victims' partitions and %v for all, expected 600 and 1,500 ms", report.VictimPrimaryDelay, report.PrimaryDelay)
	}
}

func TestAffectedRecorderSelectsCallsAroundTheFault(t *testing.T) {
	now := time.Now()
	for _, test := range []struct {
		name, primary string
		faultTime     time.Time
		expectedCount int64
	}{
		{"in flight at the fault", "victim", now.Add(-time.Second), 1},
		{"started just after the fault", "victim", now.Add(-2500 * time.Millisecond), 1},
		{"started long after the fault", "victim", now.Add(-time.Minute), 0},
		{"ended before the fault", "victim", now.Add(time.Hour), 0},
		{"other primary", "healthy", now.Add(-time.Second), 0},
	} {
		recorder := &affectedRecorder{
			layout:  client.Layout{Routes: []client.Route{{Primary: test.primary, Voters: []string{test.primary, "second", "third"}}}},
			victims: [][]string{{"victim"}}, faultTimes: []time.Time{test.faultTime}, calls: make([]AffectedCalls, 1),
		}
		recorder.recordCall("key", now.Add(-2*time.Second), nil)
		recorder.recordCall("key", now.Add(-2*time.Second), errors.New("timeout"))
		if calls := &recorder.calls[0]; calls.Latency.GetCount() != test.expectedCount || calls.ErrorCount != test.expectedCount {
			t.Errorf("%s: got %d successes and %d errors, expected %d of each", test.name, calls.Latency.GetCount(), calls.ErrorCount, test.expectedCount)
		}
	}
}

func TestMergedHistoriesRevealTwoPrimaries(t *testing.T) {
	merger := newRecordMerger(2, 0)
	server := httptest.NewServer(merger)
	defer server.Close()
	for _, primary := range []checker.Primary{{Partition: 1, Number: 7, Node: 1}, {Partition: 1, Number: 7, Node: 2}} {
		result := &loadgen.Result{GeneratorCount: 1, Duration: time.Second, Interval: time.Second}
		result.Series = map[loadgen.Class][]loadgen.IntervalStatistics{loadgen.ClassRead: {{CompletedCount: 1}}}
		result.Series[loadgen.ClassRead][0].Latency.RecordLatency(time.Millisecond)
		record := &Record{Result: result, History: &checker.History{Primaries: []checker.Primary{primary}}}
		if err := uploadRecord(t.Context(), strings.TrimPrefix(server.URL, "http://"), record); err != nil {
			t.Fatal(err)
		}
	}
	<-merger.complete
	report := &Report{Duration: time.Second, Result: merger.result, Check: checker.Check(&merger.history, checker.Options{})}
	if summary := report.Result.Summarize(); summary.SuccessCount != 2 || summary.Throughput != 2 {
		t.Errorf("got %d operations at %v a second, expected 2 at 2", summary.SuccessCount, summary.Throughput)
	}
	if report.checkRun() == nil {
		t.Error("two primaries under one number were accepted")
	}
	if err := report.writeFiles(t.TempDir()); err != nil {
		t.Error(err)
	}
}

func TestAnalyzeFaultAllowsForRemovedNodes(t *testing.T) {
	statuses := []StatusSample{newSample(900, 3, 0, 9), newSample(1100, 0, 0, 9), newSample(1500, 1, 5, 9), newSample(2000, 1, 0, 9)}
	statuses[1].NodeFailures, statuses[2].NodeFailures, statuses[3].NodeFailures = 3, 4, 6
	if report := analyzeFault(statuses, Fault{After: time.Second}, math.MaxInt64, 1); report.PrimaryDelay != 1000 || report.ExtraFailureCount != 2 {
		t.Errorf("got primaries after %v and %d other verdicts, expected 1 s and 2", report.PrimaryDelay, report.ExtraFailureCount)
	}
}

func TestWrongVerdictIsNoDetection(t *testing.T) {
	statuses := []StatusSample{newSample(900, 3, 0, 9), newSample(1100, 3, 0, 9), newSample(1500, 4, 5, 9), newSample(2000, 4, 0, 9)}
	statuses[1].NodeFailures, statuses[2].NodeFailures, statuses[3].NodeFailures = 4, 5, 5
	if report := analyzeFault(statuses, Fault{After: time.Second}, math.MaxInt64, 1); report.PrimaryDelay != 1000 {
		t.Errorf("got %v with %d extra, expected 1 s", report.PrimaryDelay, report.ExtraFailureCount)
	}
}

func TestPrimaryDelayEndsAtTheLastFailover(t *testing.T) {
	for age, expected := range map[time.Duration]float64{150 * time.Millisecond: 450, time.Minute: 600} {
		sample := newSample(1600, 4, 0, 90)
		sample.FailoverAge = age
		if report := analyzeFault([]StatusSample{sample}, Fault{After: time.Second}, math.MaxInt64, 4); math.Round(float64(report.PrimaryDelay)) != expected {
			t.Errorf("with a failover age of %v: got primaries after %v, expected %v ms", age, report.PrimaryDelay, expected)
		}
	}
}
