package job

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/memprimary"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

type fixture struct {
	now     time.Duration
	primary *memprimary.Primary
	runner  *Runner
	scope   *Scope
}

func newFixture() *fixture {
	f := &fixture{primary: memprimary.New(1e15)}
	f.runner = NewRunner(func() time.Duration { return f.now })
	f.scope = f.runner.NewScope(f.primary)
	return f
}

func (f *fixture) tickAfter(delay time.Duration) {
	f.now += delay
	f.runner.Tick(f.now)
}

func TestDeferredWorkKeepsItsDeadlineAndEndsWithItsScope(t *testing.T) {
	f, events := newFixture(), ""
	f.scope.DeferWork(time.Second, func() { events += "stopped " })
	f.runner.DeferWork(time.Second, func() { events += "late " })
	f.scope.DeferWork(0, func() {
		events += "first "
		f.scope.DeferWork(0, func() { events += "nested " })
	})
	f.scope.DeferWork(0, func() { events += "second " })
	f.tickAfter(0)
	testutil.RequireValue(t, "the events of the first tick", events, "first second ")
	f.tickAfter(time.Second - 1)
	f.scope.StopWork()
	f.scope.DeferWork(0, func() { events += "after the stop " })
	f.tickAfter(1)
	testutil.RequireValue(t, "the events", events, "first second nested late ")
	testutil.RequireValue(t, "the deadline", f.runner.GetDeadline(), NoDeadline)
}

func TestScanWaitsForSpaceLoadsAndCommits(t *testing.T) {
	f, events := newFixture(), ""
	f.primary.SetCold(true)
	key := keys.AppendPartitionPrefix(nil, f.primary.GetOwnArea(), 'a')
	scan := f.scope.NewScan(WriteSpace, func() Result {
		_, found, isLoaded := f.primary.TryGet(key, nil)
		events += fmt.Sprintf("loaded=%v found=%v; ", isLoaded, found)
		var batch partition.Batch
		switch batch.Put(key); {
		case !isLoaded:
			return Load()
		case found:
			return Finish()
		default:
			return Propose(batch)
		}
	})
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	scan.Start()
	scan.Start()
	f.tickAfter(time.Second)
	testutil.RequireValue(t, "the slices without space", events, "")

	f.primary.Capacity = wire.Code_CODE_OK
	f.tickAfter(PollInterval)
	f.primary.FinishLoads()
	f.tickAfter(time.Second)
	testutil.RequireValue(t, "the slices before the commit", events, "loaded=false found=false; loaded=true found=false; ")

	f.primary.Commit()
	f.tickAfter(0)
	f.primary.FinishLoads()
	testutil.RequireValue(t, "whether the scan is running", scan.IsRunning(), false)
}

func TestRepeatedScanCanStartEarlyAndKeepsOneTimer(t *testing.T) {
	f, sliceCount := newFixture(), 0
	scan := f.scope.NewScan(NoSpace, func() Result {
		sliceCount++
		return Repeat(time.Minute)
	})
	scan.StartNow()
	scan.StartNow()
	testutil.RequireValue(t, "the slices of two starts", sliceCount, 2)
	f.tickAfter(time.Minute)
	testutil.RequireValue(t, "the slices after the delay", sliceCount, 3)
}
