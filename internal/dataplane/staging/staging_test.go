package staging

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/memprimary"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// fixture is a primary that adds the staged copies to its proposals, as replica.Primary does.
type fixture struct {
	*memprimary.Primary
	now       time.Duration
	runner    *job.Runner
	stager    *Stager
	staging   partition.Staging
	hasResult bool
}

func newFixture(primary *memprimary.Primary) *fixture {
	f := &fixture{Primary: primary}
	f.runner = job.NewRunner(func() time.Duration { return f.now })
	f.stager = NewStager(f, f.runner.NewScope(f))
	return f
}

func (f *fixture) Propose(batch partition.Batch, done partition.Completion) {
	if f.staging != nil {
		batch = f.staging.AppendCopies(slices.Clone(batch), batch)
	}
	f.Primary.Propose(batch, done)
}

func (f *fixture) startStaging(sliceBytes int) {
	f.hasResult = false
	f.staging = f.stager.Start(sliceBytes, func() { f.hasResult = true })
}

func (f *fixture) runTick() {
	f.now += slicePause
	f.runner.Tick(f.now)
}

func (f *fixture) runUntilIdle() {
	for f.Commit(); f.runner.GetDeadline() != job.NoDeadline; f.Commit() {
		f.runTick()
	}
}

// writeRecord puts value under the own record name, or deletes that if value is empty.
func (f *fixture) writeRecord(name, value string) {
	var batch partition.Batch
	if key := append(f.stager.area[:], name...); value == "" {
		batch.Delete(key)
	} else {
		batch.Put(key, []byte(value))
	}
	f.Propose(batch, nil)
}

// listRecords returns "name=value" for the records of area.
func (f *fixture) listRecords(area keys.OwnArea) (records []string) {
	f.SetCold(false)
	partition.AssertLoaded(f.TryScan(partition.Query{Range: area.GetRange()}, func(key, value []byte) bool {
		records = append(records, fmt.Sprintf("%s=%s", key[len(area):], value))
		return true
	}))
	return records
}

func makeListingName(workflowID string) string {
	return string(record.AppendName(matchKind(record.KindListing), "type")) + workflowID
}

func TestChildrenGetTheLatestRecordsUnderConcurrentWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(memprimary.New(1e15))
		// sides holds the children that must get each record.
		sides := map[string][]int{"K": {0}, SessionJobName: nil}
		for index := range 8 {
			workflowID := fmt.Sprint("workflow-", index)
			sides[makeListingName(workflowID)] = []int{int(layout.HashKey(workflowID) >> 63)}
			sides[fmt.Sprint("S", index)] = []int{0, 1}
		}
		names := slices.Sorted(maps.Keys(sides))
		for _, name := range names {
			f.writeRecord(name, "old")
		}
		f.SetCold(rapid.Bool().Draw(t, "isCold"))
		sliceBytes := rapid.IntRange(1, 300).Draw(t, "sliceBytes")
		f.startStaging(sliceBytes)
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				f.writeRecord(rapid.SampledFrom(names).Draw(t, "name"), rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "value"))
			},
			"expire sessions": func(t *rapid.T) {
				var batch partition.Batch
				batch.DeleteRange(keys.MakeSessionErasureStart(f.stager.area), fmt.Append(f.stager.area[:], "S", rapid.IntRange(0, 8).Draw(t, "end")))
				f.Propose(batch, nil)
			},
			"restart": func(*rapid.T) {
				f.staging.Cancel()
				f.writeRecord(names[0], "")
				f.startStaging(sliceBytes)
			},
			"tick": func(*rapid.T) { f.runTick() }, "load": func(*rapid.T) { f.FinishLoads() }, "commit": func(*rapid.T) { f.Commit() },
		})
		f.runUntilIdle()
		if isComplete, refusal := f.staging.GetResult(); !isComplete || !f.hasResult {
			t.Fatalf("the staging is incomplete, with the refusal %q", refusal)
		}
		var expected [2][]string
		for _, name := range names {
			f.SetCold(false)
			if value, found := f.Get(append(f.stager.area[:], name...)); found {
				for _, side := range sides[name] {
					expected[side] = append(expected[side], fmt.Sprintf("%s=%s", name, value))
				}
			}
		}
		for side, area := range f.stager.childAreas {
			expected[side] = append(expected[side], SessionJobName+"=")
			slices.Sort(expected[side])
			if actual := f.listRecords(area); !slices.Equal(actual, expected[side]) {
				t.Fatalf("child %d has %q, expected %q", side, actual, expected[side])
			}
		}
	})
}

func TestRefusalLeavesNoStagedRecord(t *testing.T) {
	for name, expected := range map[string]string{
		"y": unknownRule.refusal, string(matchPool(record.MarkerOfRepair)): "it is rebuilding its indexes after a discard",
	} {
		f := newFixture(memprimary.New(1e15))
		f.writeRecord("B", "bounds")
		f.writeRecord(name, "value")
		f.startStaging(1)
		f.runUntilIdle()
		_, refusal := f.staging.GetResult()
		testutil.RequireValue(t, "the refusal", refusal, expected)
		testutil.RequireValue(t, "hasResult", f.hasResult, true)
		testutil.RequireValue(t, "the number of own records", len(f.listRecords(f.stager.area)), 2)
		testutil.RequireValue(t, "the number of staged records", len(f.listRecords(f.stager.childAreas[0])), 0)
	}
}

func TestMarkerDeletesOnlyTheRecordsOfAnEarlierTerm(t *testing.T) {
	f := newFixture(memprimary.New(1e15))
	f.writeRecord("B", "bounds")
	f.startStaging(1)
	f.runUntilIdle()
	f.stager.HandleMarker()
	f.runUntilIdle()
	testutil.RequireValue(t, "the number of records of the present staging", len(f.listRecords(f.stager.childAreas[1])), 2)
	f = newFixture(f.Stop(true))
	f.stager.HandleMarker()
	f.runUntilIdle()
	testutil.RequireValue(t, "the number of records of an earlier staging", len(f.listRecords(f.stager.childAreas[1])), 0)
	testutil.RequireValue(t, "the number of own records", len(f.listRecords(f.stager.area)), 1)
}
