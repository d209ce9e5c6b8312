package runengine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// trackingShape selects the traffic of a trackingReplica.
type trackingShape struct {
	isSecondary, isUniform bool
	// Shipments of hasLifecycle are written only while they are among the newest 5%, and are read uniformly.
	hasLifecycle bool
	// isConditional looks up each event before its write. Its sort key is its time, unless hasRandomKeys.
	isConditional, hasRandomKeys bool
}

// trackingReplica gives one partition the traffic of the tracking benchmarks that reaches the engine.
type trackingReplica struct {
	*fixture
	trackingShape
	id                        id.Partition
	shipmentCount, writeCount int
	// putBytes is the size of the items, overwritten ones included.
	putBytes int
	noise    *rand.ChaCha8
	merger   engine.Merger
	// The time in the engine.
	commitTime, mergeTime, getTime, scanTime time.Duration
}

// newTrackingReplica preloads shipments of 1 to 39 events.
func newTrackingReplica(t testing.TB, seed uint64, shipmentCount int, shape trackingShape) *trackingReplica {
	r := &trackingReplica{
		fixture: newFixture(t, seed, 0), trackingShape: shape, id: id.MakePartition(testTable, 0),
		shipmentCount: shipmentCount, noise: rand.NewChaCha8([32]byte{}),
	}
	var err error
	r.engine, err = Open(filepath.Join(t.TempDir(), testDirectory), engine.Options{
		Damage: &engine.DamageLog{}, OnWork: func() {}, GetBackgroundCores: func() float64 { return 0 },
	}, Options{
		GetTime: func() time.Duration { return time.Duration(r.now.Load()) }, Sleep: func(time.Duration) {},
		Tuning: Tuning{JitterSeed: seed},
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, r.engine.Close()) })
	puts := rowMap{}
	for shipment := range shipmentCount {
		for range 1 + shipment%39 {
			r.addEvent(puts, shipment)
		}
	}
	r.commitPuts(puts)
	return r
}

func makeShipmentKey(shipment int, sortKey string) []byte {
	return append(keys.AppendKeyPrefix(nil, testTable, fmt.Sprintf("tracking-%08d", shipment), keys.KindItem), sortKey...)
}

func (r *trackingReplica) addEvent(puts rowMap, shipment int) (eventKey []byte) {
	r.writeCount++
	number := uint64(r.writeCount)
	if r.hasRandomKeys {
		number = r.random.Uint64()
	}
	eventKey = makeShipmentKey(shipment, fmt.Sprintf("event/%016x", number))
	for _, key := range [][]byte{eventKey, makeShipmentKey(shipment, "status")} {
		const text = `{"carrier":"dilworth","facility":"depot","state":"in_transit"},`
		half := make([]byte, int(150*math.Exp(0.6*r.random.NormFloat64())))
		_, _ = r.noise.Read(half) // It never fails.
		puts[string(key)] = string(half) + strings.Repeat(text, len(half)/len(text)+1)[:len(half)]
		r.putBytes += len(key) - len(keys.AppendKeyPrefix(nil, 0, "", keys.KindItem)) + 2*len(half)
	}
	return eventKey
}

func (r *trackingReplica) commitPuts(puts rowMap) {
	change := modelChange{puts: puts, Change: engine.Change{Partition: r.id, Progress: []byte{}}}
	change.Rows = slices.Values(change.encodeRows())
	start := time.Now()
	testutil.RequireNoError(r.t, r.engine.Commit([]engine.Change{change.Change}))
	committed := time.Now()
	r.finishMaintenance()
	r.commitTime += committed.Sub(start)
	r.mergeTime += time.Since(committed)
}

// drawShipment approximates Zipf 0.8 from the newest shipment on, without the first minRank ones.
func (r *trackingReplica) drawShipment(minRank float64) int {
	if r.isUniform || r.hasLifecycle {
		return r.random.IntN(r.shipmentCount)
	}
	low, high := math.Pow(minRank, 0.2), math.Pow(float64(r.shipmentCount), 0.2)
	return r.shipmentCount - 1 - int(math.Pow(low+r.random.Float64()*(high-low), 5))
}

// countRows reads at most rowLimit rows.
func (r *trackingReplica) countRows(query *partition.Query, rowLimit int, elapsed *time.Duration) (rowCount int) {
	start := time.Now()
	r.merger.Reset(query)
	for _, cursor := range r.engine.AppendCursors(nil, r.id, query) {
		r.merger.AddSource(cursor, nil)
	}
	for ; rowCount < rowLimit; rowCount++ {
		if row, err := r.merger.ExecuteRow(); err != nil {
			r.t.Fatal(err)
		} else if row == nil {
			break
		}
	}
	r.merger.Close()
	*elapsed += time.Since(start)
	return rowCount
}

// runFlushInterval performs writeCount writes with their share of reads, and commits them.
func (r *trackingReplica) runFlushInterval(writeCount int) {
	// The row cache holds the events of cachedRankCount shipments of a partition.
	const cachedRankCount, writesPerArrival, eventCount = 4, 130, 20
	puts := rowMap{}
	for index := range writeCount {
		shipment := r.drawShipment(0.003)
		if r.hasLifecycle {
			shipment = r.shipmentCount - 1 - r.random.IntN(r.shipmentCount/20)
		}
		eventKey := r.addEvent(puts, shipment)
		if r.isConditional && r.countRows(&partition.Query{Range: keys.Range{Start: eventKey}}, 1, &r.getTime) > 0 {
			r.t.Fatalf("the key %q exists before its write", eventKey)
		}
		if !r.isSecondary && !r.isConditional {
			r.countRows(&partition.Query{Range: keys.Range{Start: makeShipmentKey(shipment/2, "status")}}, 1, &r.getTime)
		}
		if !r.isSecondary && index%2 == 0 {
			shipment = r.drawShipment(cachedRankCount)
			events := keys.Range{Start: makeShipmentKey(shipment, "event/"), End: makeShipmentKey(shipment, "event0")}
			r.countRows(&partition.Query{Range: events, Reverse: true, RowLimit: eventCount}, eventCount, &r.scanTime)
		}
		if r.writeCount%writesPerArrival == 0 || r.hasLifecycle && r.writeCount%eventCount == 0 {
			r.shipmentCount++
		}
	}
	r.commitPuts(puts)
}

func computeReadsPerQuery(before, after QueryStatistics) float64 {
	return float64(after.ReadCount-before.ReadCount) / float64(max(after.QueryCount-before.QueryCount, 1))
}

func TestAbsentItemRarelyNeedsDiskRead(t *testing.T) {
	for hasRandomKeys, maxReads := range map[bool]float64{false: 0, true: 0.1} {
		t.Run(fmt.Sprint("hasRandomKeys=", hasRandomKeys), func(t *testing.T) {
			t.Parallel()
			r := newTrackingReplica(t, 0, 300, trackingShape{isUniform: true, isConditional: true, hasRandomKeys: hasRandomKeys})
			var before QueryStatistics
			// The base run gets its item filter in its first merge.
			for range 2 {
				before = r.engine.GetStatistics().Gets
				for range 20 {
					r.runFlushInterval(50)
				}
			}
			if reads := computeReadsPerQuery(before, r.engine.GetStatistics().Gets); reads > maxReads {
				t.Errorf("an absent item needs %.3f disk reads, expected at most %v", reads, maxReads)
			}
			testutil.RequireValue(t, "needsItemFilter", r.engine.partitions[r.id].policy.needsItemFilter(), hasRandomKeys)
		})
	}
}

func TestOnlyExtraReadsCauseEarlyMerges(t *testing.T) {
	t.Parallel()
	const shipmentCount, flushCount = 300, 5
	r := newTrackingReplica(t, 0, shipmentCount, trackingShape{isSecondary: true, isUniform: true})
	for range flushCount {
		r.runFlushInterval(50)
	}
	// The newest run with a shipment has its status, but its events are in several.
	for _, step := range []struct {
		start, end       string
		expectedRunCount int64
	}{{"status", "", 1 + flushCount}, {"event/", "event0", 1}} {
		for index := range reviewQueryCount {
			// Queries of shipments beyond shipmentCount need no disk read.
			query := &partition.Query{Range: keys.Range{Start: makeShipmentKey(index%1000, step.start)}}
			if step.end != "" {
				query.End = makeShipmentKey(index%1000, step.end)
			}
			r.countRows(query, 1, &r.getTime)
		}
		r.finishMaintenance()
		testutil.RequireValue(t, "the number of runs after reads of "+step.start, r.engine.GetStatistics().RunCount, step.expectedRunCount)
	}
}

func TestExtraReadsCauseNoMergeDuringBacklogOfReviews(t *testing.T) {
	t.Parallel()
	const shipmentCount = 300
	r := newTrackingReplica(t, 0, shipmentCount, trackingShape{isSecondary: true, isUniform: true})
	for range 3 {
		r.runFlushInterval(50)
	}
	for index := range reviewQueryCount - 1 {
		events := keys.Range{Start: makeShipmentKey(index%shipmentCount, "event/"), End: makeShipmentKey(index%shipmentCount, "event0")}
		r.countRows(&partition.Query{Range: events}, 1, &r.scanTime)
	}
	for backlogCount, expected := range map[int]bool{maxUnreviewedCount: true, maxUnreviewedCount + 1: false} {
		r.engine.merges.unreviewed = make([]*partitionState, backlogCount)
		_, isNeeded := r.engine.merges.planMerge(r.engine.partitions[r.id], math.MaxInt64)
		r.engine.merges.unreviewed = nil
		testutil.RequireValue(t, fmt.Sprint("the need for a merge with a backlog of ", backlogCount), isNeeded, expected)
	}
}

// BenchmarkTracking runs partitions of the size of those of tracking-large. Use -benchtime 3x, and a TMPDIR in memory.
func BenchmarkTracking(b *testing.B) {
	for _, variant := range []struct {
		name string
		trackingShape
	}{
		{"secondary", trackingShape{isSecondary: true}},
		{"secondary-uniform", trackingShape{isSecondary: true, isUniform: true}},
		{"zipf", trackingShape{}},
		{"uniform", trackingShape{isUniform: true}},
		{"lifecycle", trackingShape{hasLifecycle: true}},
		{"conditional", trackingShape{isConditional: true}},
		{"conditional-random", trackingShape{isConditional: true, hasRandomKeys: true}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			sums := map[string]float64{}
			for seed := uint64(0); b.Loop(); seed++ {
				for unit, value := range measureTracking(b, seed, variant.trackingShape) {
					sums[unit] += value
				}
			}
			for unit, sum := range sums {
				b.ReportMetric(sum/float64(b.N), unit)
			}
		})
	}
}

func measureTracking(b *testing.B, seed uint64, shape trackingShape) map[string]float64 {
	const shipmentCount, commitCount, writesPerCommit = 6000, 200, 600
	r := newTrackingReplica(b, seed, shipmentCount, shape)
	before := r.engine.GetStatistics()
	r.commitTime, r.putBytes = 0, 0
	var indexPercent float64
	for range commitCount {
		r.runFlushInterval(writesPerCommit)
		indexPercent += 100 * float64(r.engine.GetStatistics().IndexBytes) / float64(r.engine.EstimateSize(r.id, keys.Range{End: []byte{0xff}}))
	}
	after := r.engine.GetStatistics()
	writtenBytes := after.FlushedBytes + after.MergedBytes - before.FlushedBytes - before.MergedBytes
	return map[string]float64{
		"ns/op":           0,
		"index-%":         indexPercent / commitCount,
		"reads/get":       computeReadsPerQuery(before.Gets, after.Gets),
		"reads/scan":      computeReadsPerQuery(before.Scans, after.Scans),
		"written/byte":    float64(writtenBytes) / float64(r.putBytes),
		"commit-µs/write": float64(r.commitTime.Microseconds()) / (commitCount * writesPerCommit),
		"merge-µs/write":  float64(r.mergeTime.Microseconds()) / (commitCount * writesPerCommit),
		"µs/get":          float64(r.getTime.Microseconds()) / float64(max(after.Gets.QueryCount, 1)),
		"µs/scan":         float64(r.scanTime.Microseconds()) / float64(max(after.Scans.QueryCount, 1)),
	}
}

func TestBusyNodeMergesLessForReads(t *testing.T) {
	t.Parallel()
	measureMergedBytes := func(backgroundCores float64) int64 {
		r := newTrackingReplica(t, 0, 300, trackingShape{isUniform: true})
		r.engine.common.GetBackgroundCores = func() float64 { return backgroundCores }
		for range 30 {
			r.runFlushInterval(50)
		}
		return r.engine.statistics.mergedBytes.Load()
	}
	if idleBytes, busyBytes := measureMergedBytes(0), measureMergedBytes(0.4); busyBytes > idleBytes*3/4 {
		t.Errorf("a busy node has merged %d bytes, and an idle one %d", busyBytes, idleBytes)
	}
}
