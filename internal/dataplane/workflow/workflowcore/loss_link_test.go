package workflowcore

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestFlappingLinkStartsNoBackoff(t *testing.T) {
	f := newFixture(t)
	f.storeLateCulpritSink()
	f.startResident("resident")
	for worker := dispatch.WorkerID(2); worker < 100; worker++ {
		f.tasks, f.deliveries = nil, nil
		f.addWorker(worker, addResidentType, func(registration *keelsonv1.Registration) {
			registration.Types[0].HandlerTimeoutMs, registration.FollowsLinkFailure = 0, worker > 2
		})
		f.advanceTime(time.Second)
		testutil.RequireValue(t, "the count of steps and Run tasks", len(f.tasks), 2)
		testutil.RequireValue(t, "the count of deliveries", len(f.deliveries), 1)
		f.service.RemoveWorker(worker)
		f.advanceTime(outbox.MaxBackoff)
	}
	testutil.RequireValue(t, "the count of failed steps", f.service.GetStats().FailedSteps, 0)
}

func TestLinkFailuresBetweenExitsKeepLossCount(t *testing.T) {
	f := newFixture(t)
	f.storeMessages(1, 0)
	for worker := range dispatch.WorkerID(2 * dispatch.BackoffLossCount) {
		f.addWorker(worker, func(registration *keelsonv1.Registration) { registration.FollowsLinkFailure = worker%2 == 0 })
		f.waitForTask()
		f.service.RemoveWorker(worker)
	}
	testutil.RequireValue(t, "the count of failed steps", f.service.GetStats().FailedSteps, 1)
}
