package loadgen

import (
	"bytes"
	"compress/flate"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func preloadWorkload(t *testing.T, name string, target Target) Workload {
	t.Helper()
	workload, err := NewWorkload(Parameters{Name: name, KeyCount: 20, ValueSize: 100})
	if err != nil {
		t.Fatal(err)
	}
	if err := Preload(t.Context(), workload, []Target{target}, KeyPassOptions{Concurrency: 4}); err != nil {
		t.Fatal(err)
	}
	return workload
}

// executeAndVerify returns the first error of operationCount operations and the final verification.
func executeAndVerify(ctx context.Context, workload Workload, target Target, operationCount int) error {
	w := newWorker(target, 1, 0)
	for range operationCount {
		if _, err := workload.executeOperation(ctx, w); err != nil {
			return err
		}
	}
	return Verify(ctx, workload, []Target{target}, KeyPassOptions{Concurrency: 4})
}

func TestWorkloadsAcceptCorrectTarget(t *testing.T) {
	for _, name := range ListWorkloads() {
		t.Run(name, func(t *testing.T) {
			target := newMemoryTarget()
			if err := executeAndVerify(t.Context(), preloadWorkload(t, name, target), target, 2000); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestWorkloadsDetectDefects(t *testing.T) {
	defects := []struct {
		name      string
		inject    func(*memoryTarget)
		workloads []string
	}{
		{"lost write", func(m *memoryTarget) { m.discardWrites = true }, []string{"expiring", "kv", "kv-write", "tracking", "tracking-cold"}},
		{"old value with new version", func(m *memoryTarget) { m.keepOldValues = true }, []string{"kv", "kv-write", "tracking"}},
		{"corrupt value", func(m *memoryTarget) { m.corruptValues = true }, []string{"kv", "large-value", "tracking"}},
		{"lost item", func(m *memoryTarget) { clear(m.items) }, []string{"kv", "scan", "tracking"}},
		{"repeated increment", func(m *memoryTarget) { m.repeatIncrements = true }, []string{"hot-key", "workflow", "shipment-steps", "send", "timers"}},
		{"lost increment", func(m *memoryTarget) { m.discardIncrements = true }, []string{"hot-key", "workflow", "shipment-steps", "send", "timers"}},
	}
	for _, defect := range defects {
		for _, name := range defect.workloads {
			t.Run(defect.name+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					target := newMemoryTarget()
					workload := preloadWorkload(t, name, target)
					defect.inject(target)
					if err := executeAndVerify(t.Context(), workload, target, 500); !errors.Is(err, ErrWrongAnswer) {
						t.Fatalf("got error %v, expected a wrong answer", err)
					}
				})
			})
		}
	}
}

func TestCheckEventsRequiresAcknowledgedEvent(t *testing.T) {
	buildPage := func(newest, count uint64) (events []*keelsonv1.Item) {
		for offset := range count {
			sortKey := formatEventKey(newest - 2*offset)
			events = append(events, &keelsonv1.Item{SortKey: sortKey, Value: fillValue(nil, rand.NewPCG(1, 2), "k", sortKey, 32, 32)})
		}
		return events
	}
	for _, test := range []struct {
		name              string
		events            []*keelsonv1.Item
		acknowledged      uint64
		expectedToBeValid bool
	}{
		{"event in the page", buildPage(100, 5), 96, true},
		{"full page of newer events", buildPage(100, 20), 3, true},
		{"event newer than the page", buildPage(100, 20), 102, false},
		{"gap in the page", buildPage(100, 20), 97, false},
		{"short page of newer events", buildPage(100, 19), 3, false},
		{"duplicate event", append(buildPage(100, 1), buildPage(100, 1)...), 100, false},
	} {
		if err := checkEvents("k", test.events, 1, test.acknowledged); (err == nil) != test.expectedToBeValid {
			t.Errorf("%s: got error %v, expected valid = %v", test.name, err, test.expectedToBeValid)
		}
	}
}

func TestZipfMatchesItsDistribution(t *testing.T) {
	const rankCount, sampleCount = 1000, 500_000
	for _, exponent := range []float64{0, 0.8, 0.99} {
		distribution, random := newZipf(rankCount, exponent), rand.New(rand.NewPCG(1, 2))
		var counts, weights [rankCount]float64
		var totalWeight, chiSquare float64
		for rank := range weights {
			weights[rank] = math.Pow(float64(rank+1), -exponent)
			totalWeight += weights[rank]
		}
		for range sampleCount {
			counts[distribution.drawRank(random)]++
		}
		for rank, count := range counts {
			expected := sampleCount * weights[rank] / totalWeight
			chiSquare += (count - expected) * (count - expected) / expected
		}
		// The 99.9th percentile of the chi-square distribution with 999 degrees of freedom.
		if chiSquare > 1143 {
			t.Errorf("exponent %v: chi-square is %.0f, expected at most 1143", exponent, chiSquare)
		}
	}
}

type countingTarget struct {
	*memoryTarget
	getCount, scanCount int
	valueSizes          []int
	values              bytes.Buffer
}

func (c *countingTarget) Get(ctx context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	c.getCount++
	return c.memoryTarget.Get(ctx, request)
}

func (c *countingTarget) Scan(ctx context.Context, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	c.scanCount++
	return c.memoryTarget.Scan(ctx, request)
}

func (c *countingTarget) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	for _, mutation := range request.GetMutations() {
		c.valueSizes = append(c.valueSizes, len(mutation.GetPut().GetValue()))
		c.values.Write(mutation.GetPut().GetValue())
	}
	return c.memoryTarget.Write(ctx, request)
}

func TestTrackingTrafficMatchesItsDefinition(t *testing.T) {
	const operationCount = 20_000
	target := &countingTarget{memoryTarget: newMemoryTarget()}
	workload, err := NewWorkload(Parameters{Name: "tracking", KeyCount: 2000})
	if err != nil {
		t.Fatal(err)
	}
	if err := Preload(t.Context(), workload, []Target{target.memoryTarget}, KeyPassOptions{}); err != nil {
		t.Fatal(err)
	}
	if err := executeAndVerify(t.Context(), workload, target, operationCount); err != nil {
		t.Fatal(err)
	}
	var compressed bytes.Buffer
	compressor, _ := flate.NewWriter(&compressed, flate.BestSpeed)
	if _, err := compressor.Write(target.values.Bytes()); err != nil || compressor.Close() != nil {
		t.Fatal("compression failed")
	}
	slices.Sort(target.valueSizes)
	for name, values := range map[string][2]float64{
		"get fraction":      {float64(target.getCount) / operationCount, 0.55},
		"scan fraction":     {float64(target.scanCount) / operationCount, 0.19},
		"write fraction":    {float64(len(target.valueSizes)) / 2 / operationCount, 0.26},
		"median value size": {float64(target.valueSizes[len(target.valueSizes)/2]), 300},
		"compression ratio": {float64(compressed.Len()) / float64(target.values.Len()), 0.52},
	} {
		if math.Abs(values[0]/values[1]-1) > 0.08 {
			t.Errorf("%s is %.3f, expected %.3f", name, values[0], values[1])
		}
	}
}

func TestNewWorkloadRefusesInvalidParameters(t *testing.T) {
	for _, parameters := range []Parameters{
		{Name: "unknown"}, {Name: "kv", ValueSize: 3}, {Name: "kv", KeyCount: 1 << 40}, {Name: "scan", ItemCount: -1},
	} {
		if _, err := NewWorkload(parameters); err == nil {
			t.Errorf("parameters %+v were accepted", parameters)
		}
	}
}

func TestVerifyWritesDetectsLostWrites(t *testing.T) {
	target := newMemoryTarget()
	workload := preloadWorkload(t, "tracking", target)
	if err := executeAndVerify(t.Context(), workload, target, 500); err != nil {
		t.Fatal(err)
	}
	if keyCount, err := VerifyWrites(t.Context(), workload, []Target{target}, 4); err != nil || keyCount == 0 {
		t.Fatalf("verified %d keys with error %v, expected some and no error", keyCount, err)
	}
	clear(target.items)
	if _, err := VerifyWrites(t.Context(), workload, []Target{target}, 4); !errors.Is(err, ErrWrongAnswer) {
		t.Fatalf("got error %v, expected a wrong answer", err)
	}
}

func TestVerifyPreloadDetectsEachLostItem(t *testing.T) {
	target := newMemoryTarget()
	workload := preloadWorkload(t, "tracking", target)
	if err := executeAndVerify(t.Context(), workload, target, 500); err != nil {
		t.Fatal(err)
	}
	if keyCount, err := VerifyPreload(t.Context(), workload, []Target{target}, KeyPassOptions{Concurrency: 4}); err != nil || keyCount != 20 {
		t.Fatalf("verified %d keys with error %v, expected 20 and no error", keyCount, err)
	}
	parameters := workload.GetParameters()
	items := target.items[parameters.formatKey(2)]
	for _, sortKey := range []string{statusSortKey, formatEventKey(0), formatEventKey(1), formatEventKey(2)} {
		item := items[sortKey]
		delete(items, sortKey)
		if _, err := VerifyPreload(t.Context(), workload, []Target{target}, KeyPassOptions{Concurrency: 4}); !errors.Is(err, ErrWrongAnswer) {
			t.Errorf("without the item %q: got error %v, expected a wrong answer", sortKey, err)
		}
		items[sortKey] = item
	}
}

func TestWrongAnswersAreCountedByCheck(t *testing.T) {
	workload, err := NewWorkload(Parameters{Name: "kv", KeyCount: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	var reportedCount atomic.Int64
	options := Options{Concurrency: 1, Duration: 50 * time.Millisecond, ReportWrongAnswer: func(error) { reportedCount.Add(1) }}
	result, err := Run(t.Context(), workload, []Target{newMemoryTarget()}, options)
	if err != nil {
		t.Fatal(err)
	}
	absentCount := result.WrongAnswersByCheck["item (%q, %q) is absent, although the preload writes it"]
	if absentCount == 0 || absentCount != result.WrongAnswerCount || absentCount != reportedCount.Load() {
		t.Errorf("without a preload: %d wrong answers, %d reported, by check %v", result.WrongAnswerCount, reportedCount.Load(), result.WrongAnswersByCheck)
	}
}
