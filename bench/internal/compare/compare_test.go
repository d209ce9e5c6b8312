package compare

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

func TestSearchRateFindsTheCapacity(t *testing.T) {
	for _, capacity := range []float64{20_000, 99_000, 100_000, 350_000} {
		rate, err := searchRate(100_000, func(rate float64) (bool, error) { return rate <= capacity, nil })
		if err != nil || rate > capacity || rate < capacity/1.081 {
			t.Errorf("capacity %v: got rate %v and error %v, expected at most 8%% below the capacity", capacity, rate, err)
		}
	}
	if rate, _ := searchRate(100_000, func(float64) (bool, error) { return false, nil }); rate != 0 {
		t.Errorf("got rate %v although none holds", rate)
	}
}

func TestLayoutsKeepGeneratorsOffTheServerCores(t *testing.T) {
	var cores rig.Cores
	for core := range 32 {
		cores = append(cores, core)
	}
	for name, expectedCount := range map[rigName]int{rigKeyValue: 12, rigWorkflow: 12, rigTracking: 16, rigOverload: 3} {
		l, err := buildLayout(name, cores, &Options{CoresPerNode: 4})
		if err != nil {
			t.Fatal(err)
		}
		if len(l.serverCores) != expectedCount || !slices.Equal(slices.Concat(l.serverCores, l.workerCores, l.generatorCores), cores) {
			t.Errorf("rig %s: got server, worker and generator cores %v, %v, %v", name, l.serverCores, l.workerCores, l.generatorCores)
		}
		if nodeCores := slices.Concat(l.nodeCores...); !slices.Equal(nodeCores, l.serverCores[:len(nodeCores)]) {
			t.Errorf("rig %s: the node cores %v overlap or are outside %v", name, l.nodeCores, l.serverCores)
		}
	}
	if _, err := buildLayout(rigKeyValue, cores[:12], &Options{CoresPerNode: 4}); err == nil {
		t.Error("a layout without a generator core was accepted")
	}
}

func TestReportShowsWorstRunsAndGoalsAfterMerge(t *testing.T) {
	var merged Results
	for _, stalls := range [][2]float64{{100, 1200}, {math.Inf(1), 1000}, {110, 1300}} {
		results, directory := Results{Systems: []string{currentBuildName, systemEtcd}}, t.TempDir()
		results.addValue(figureCrashStall, currentBuildName, stalls[0])
		results.addValue(figureCrashStall, systemEtcd, stalls[1])
		results.addValue(getBoundedPeakFigure("kv"), currentBuildName, 7*stalls[1])
		results.addValue(getPeakFigure("kv"), systemEtcd, stalls[1])
		results.Points = []CurvePoint{{Curve: "kv", System: systemEtcd, Throughput: 5, P99: 2}, {Curve: "kv", System: systemEtcd, P99: 3}}
		if err := results.writeFiles(directory); err != nil {
			t.Fatal(err)
		}
		if err := merged.mergeFile(filepath.Join(directory, "results.json")); err != nil {
			t.Fatal(err)
		}
	}
	var text strings.Builder
	merged.writeMarkdown(&text)
	for _, expected := range []string{
		"| write stall after SIGKILL, ms | 110 (+Inf) | 1200 (1300) |",
		"| write stall after SIGKILL | etcd | 10.9 | 0 | 10 | met |",
		"| kv, peak with p99 <= 20 ms | etcd | 7.00 | 5.38 | 8 | missed |",
	} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, &text)
		}
	}
	if lineCount := len(merged.buildPanels()[0].Lines); lineCount != 3 {
		t.Errorf("the plot has %d lines, expected one for each of 3 rounds", lineCount)
	}
}

func TestInvalidSelectionsAreRefused(t *testing.T) {
	if _, err := selectScenarios([]string{"goals", "unknown"}); err == nil {
		t.Error("an unknown scenario was accepted")
	}
	for _, options := range []Options{
		{Systems: []string{"unknown"}},
		{KeelsonBuilds: []string{"no-binary"}},
		{KeelsonBuilds: []string{"etcd=./keelson"}},
		{Systems: []string{currentBuildName}, KeelsonBuilds: []string{"keelson=./keelson"}},
	} {
		if _, err := options.buildSystems(); err == nil {
			t.Errorf("systems %q with builds %q were accepted", options.Systems, options.KeelsonBuilds)
		}
	}
}

func TestRecoveryIsInfiniteWithoutNormalLatency(t *testing.T) {
	var latency loadgen.Histogram
	latency.RecordLatency(time.Millisecond)
	normal, failed, empty := loadgen.IntervalStatistics{Latency: latency}, loadgen.IntervalStatistics{ErrorCount: 1}, loadgen.IntervalStatistics{}
	for name, test := range map[string]struct {
		series              []loadgen.IntervalStatistics
		normalP99, expected float64
	}{
		"recovery":                   {[]loadgen.IntervalStatistics{failed, failed, normal}, 20, 1},
		"errors until the end":       {[]loadgen.IntervalStatistics{failed, normal, failed}, 20, math.Inf(1)},
		"no operations":              {[]loadgen.IntervalStatistics{failed, empty, empty}, 20, math.Inf(1)},
		"errors before the overload": {[]loadgen.IntervalStatistics{failed, failed, failed}, math.Inf(1), math.Inf(1)},
	} {
		result := &loadgen.Result{
			Duration: 3 * time.Second, Interval: time.Second,
			Series: map[loadgen.Class][]loadgen.IntervalStatistics{loadgen.ClassRead: test.series},
		}
		if seconds := rig.FindRecoverySeconds(result, time.Second, loadgen.Milliseconds(test.normalP99)); seconds != test.expected {
			t.Errorf("%s: recovery time = %v s, expected %v s", name, seconds, test.expected)
		}
	}
}

func TestRateChangesAreDividedAmongGenerators(t *testing.T) {
	const expected = "3s=300.000,11s=12.500"
	if value, err := divideRateChanges("3s=1200,11s=50", 4); err != nil || value != expected {
		t.Errorf("divideRateChanges = %q, %v, expected %q", value, err, expected)
	}
}
