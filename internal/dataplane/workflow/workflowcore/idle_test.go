package workflowcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestWorkflowsThatRunOnceDoNotDisplaceOthers(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	limit := f.config.MaxIdleActivations
	runOnce := func(prefix string, count int) {
		for index := range count {
			f.runCall(fmt.Sprint(prefix, index), makeState("state"))
		}
	}
	runOnce("popular", 1)
	runOnce("popular", 1)
	runOnce("fitting", limit-1)
	testutil.RequireValue(t, "the instance count at the limit", f.countInstances(), limit)
	runOnce("surplus", limit)
	if count := f.countInstances(); count > limit/4 || f.findInstance("popular0") == nil {
		t.Fatalf("%d workflows are in memory, expected at most %d, and among them the one that has run twice", count, limit/4)
	}
	for index := range 2 * limit {
		runOnce(fmt.Sprint("repeated", index, "-"), 1)
		runOnce(fmt.Sprint("repeated", index, "-"), 1)
	}
	testutil.RequireValue(t, "the count of instances that have run twice", f.countInstances(), limit)
	f.advanceTime(time.Minute)
	runOnce("later", limit)
	testutil.RequireValue(t, "the instance count after a pause", f.countInstances(), limit)
}

func TestReducedIdleLimitEndsAfterBurst(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	limit := f.config.MaxIdleActivations
	for index := range 2 * limit {
		f.runCall(fmt.Sprint("burst", index), makeState("state"))
	}
	// At all times, one workflow that has run only once is within its idle timeout.
	for index := range 4 {
		f.advanceTime(defaultIdleTimeout / 2)
		f.runCall(fmt.Sprint("single", index), makeState("state"))
	}
	for index := range limit / 2 {
		f.runCall(fmt.Sprint("later", index), makeState("state"))
	}
	if count := f.countInstances(); count < limit/2 {
		t.Fatalf("%d workflows are in memory, expected at least %d", count, limit/2)
	}
}
