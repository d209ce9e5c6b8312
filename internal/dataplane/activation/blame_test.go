package activation

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const culpritID = "20"

// runCrashingWorkers plays workers that exit in the handler of culpritID, before any handler that runs with it has
// returned. It returns the number of exits.
func (f *fixture) runCrashingWorkers() (exitCount int) {
	for worker := WorkerID(1); worker <= 20; worker++ {
		f.addWorker(worker, func(registration *keelsonv1.Registration) {
			registration.SupportsConcurrencyLimits = true
			registration.Types[0].MaxAttempts = 0
		})
		f.advanceTime(time.Second)
		if !f.runUntilCulprit(worker) {
			break
		}
		f.service.RemoveWorker(worker)
		exitCount++
	}
	return exitCount
}

func (f *fixture) runUntilCulprit(worker WorkerID) (hasExited bool) {
	for waiting := f.takeTasks(); len(waiting) > 0; waiting = append(waiting, f.takeTasks()...) {
		var running, rest []sentTask
		runningCounts := map[uint32]uint32{}
		for _, sent := range waiting {
			if limit := sent.ConcurrencyLimit; limit != 0 && runningCounts[limit] == limit {
				rest = append(rest, sent)
				continue
			} else if limit != 0 {
				runningCounts[limit]++
				f.service.HandleWorkerBatch(worker, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: sent.Id}}})
			}
			running = append(running, sent)
			hasExited = hasExited || sent.WorkflowId == culpritID
		}
		if hasExited {
			return true
		}
		for _, sent := range running {
			f.finishTask(sent, makeState("1"))
		}
		waiting = rest
	}
	return false
}

func TestOnlyTheMessageThatEndsItsWorkerIsParked(t *testing.T) {
	const healthyCount = 100
	f := newFixture(t)
	f.storeMessages(healthyCount+1, 0)
	testutil.RequireValue(t, "the count of exits", f.runCrashingWorkers(), len(concurrencyLimits)-1+maxIsolatedAttempts)
	stats := f.service.GetStats()
	testutil.RequireValue(t, "the step count", stats.Steps, healthyCount)
	testutil.RequireValue(t, "the count of failed steps", stats.FailedSteps, maxIsolatedAttempts)
	testutil.RequireValue(t, "the count of parked workflows", stats.ParkedWorkflows, 1)
	testutil.RequireValue(t, "the culprit's status", f.describeWorkflow(culpritID).Status, statusParked)
}

func TestCallThatEndsItsWorkerFails(t *testing.T) {
	const healthyCount = 20
	f := newFixture(t)
	f.storeMessages(healthyCount, 0)
	response := f.submitRequest(makeCall(culpritID, ""))
	testutil.RequireValue(t, "the count of exits", f.runCrashingWorkers(), len(concurrencyLimits))
	f.expectCode(response, wire.Code_CODE_HANDLER_FAILED)
	testutil.RequireValue(t, "the step count", f.service.GetStats().Steps, healthyCount)
	testutil.RequireValue(t, "the count of failed steps", f.service.GetStats().FailedSteps, 1)
}

func TestTimeoutOfALimitedTaskBeginsAtItsStart(t *testing.T) {
	f := newFixture(t)
	f.storeMessages(1, 0)
	var sent sentTask
	for worker := WorkerID(1); sent.GetConcurrencyLimit() == 0; worker++ {
		f.service.RemoveWorker(worker - 1)
		f.addWorker(worker, func(registration *keelsonv1.Registration) { registration.SupportsConcurrencyLimits = true })
		sent = f.takeTask()
	}
	f.advanceTime(time.Minute)
	testutil.RequireValue(t, "the failed steps before the start", f.service.GetStats().FailedSteps, 0)
	f.service.HandleWorkerBatch(sent.worker, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: sent.Id}}})
	f.advanceTime(6 * time.Second)
	testutil.RequireValue(t, "the failed steps after the start", f.service.GetStats().FailedSteps, 1)
}
