package activation

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// runMethod names a Run function in errors and reports.
	runMethod = "Run"
	// StableRunDuration is the time after which the failure of a Run function no longer adds to the earlier ones.
	StableRunDuration = time.Minute
	fencedMessage     = "the activation is fenced"
)

// HandleStartResident creates a resident workflow unless it exists. It returns record.ErrNotLoaded, or the reason why the
// request is invalid.
func (t *LiveTable) HandleStartResident(request *wire.StartResidentRequest, respond partition.Responder) error {
	key := record.Key{Type: request.Type, ID: request.Id}
	if err := t.records.ValidateKey(key); err != nil {
		return err
	}
	if !t.TryReadInstance(key) {
		return record.ErrNotLoaded
	}
	workflow := t.LoadInstance(key)
	batch := t.records.BeginBatch()
	if next := workflow.Control; !next.HasEnded() {
		next.Resident = true
		workflow.SaveControl(batch, next)
	}
	t.records.CommitBatch(batch, kv.RespondAfter(&wire.Response{}, respond))
	workflow.Advance()
	return nil
}

func startRun(workflow *Instance) {
	run := &task{instance: workflow, method: runMethod}
	workflow.run = run
	run.sendToWorker(keelsonv1.TaskKind_TASK_KIND_RUN, nil)
	// A Run task lasts indefinitely, so it must not hold its budget.
	run.ReleaseBudget()
	// The messages of a running resident need no permit. The wake entries of other residents wait for this one.
	workflow.pool.ReleasePermit(&workflow.permit)
	if !run.IsWaitingToStart {
		run.scheduleFailureReset()
	}
}

// scheduleFailureReset clears the stored failures of a Run function once the task has lasted for StableRunDuration, or for
// dispatch.LateLossWindow after a loss. It ignores any other task.
func (t *task) scheduleFailureReset() {
	w := t.instance
	hasFailures := func() bool { return w.run == t && w.Control.GetFailureCount(true) > 0 }
	if !hasFailures() {
		return
	}
	delay := StableRunDuration
	if w.Control.HasRunLoss {
		delay = dispatch.LateLossWindow
	}
	w.table.jobs.DeferWork(delay, func() {
		if next := w.Control; hasFailures() {
			next.ClearFailuresOfKind(true)
			w.proposeControl(next)
			w.failures.trackStuckWork()
		}
	})
}

// queueResidentStep queues a step of a Run function like a call, so that it never conflicts with a message.
func (e *Engine) queueResidentStep(sender *dispatch.Worker, request *keelsonv1.StepRequest) {
	requestID := request.Id
	respond := func(response *wire.Response) {
		outcome := &keelsonv1.StepOutcome{Id: requestID, Error: response.Message}
		if response.Code != wire.Code_CODE_OK && outcome.Error == "" {
			outcome.Error, outcome.Fenced = fencedMessage, true
		}
		sender.SendBatch(&keelsonv1.NodeBatch{StepOutcomes: []*keelsonv1.StepOutcome{outcome}})
	}
	run := e.findTask(sender, request.RunTaskId)
	if run == nil || !run.IsLiveRun() {
		e.Stats.RejectedResults++
		respond(kv.MakeError(wire.Code_CODE_NOT_PRIMARY, ""))
		return
	}
	run.instance.calls.pushCall(&call{respond: respond, stepRequestID: requestID})
}

// finishRun handles the return of a live Run function. message is its error.
func (t *task) finishRun(message string) {
	w := t.instance
	maxAttempts := getMaxAttempts(w.member)
	w.calls.dropResidentSteps()
	w.failures.endRun(t)
	w.run = nil
	w.fenceActivation(dispatch.ReasonEnded)
	if message != "" {
		isStable := t.GetRunTime() >= StableRunDuration
		w.failures.recordFailure(t, failure{message: message, maxAttempts: maxAttempts, isOfRun: true, restartsCount: isStable})
		return
	}
	batch, next := w.Partition.BeginBatch(), w.Control
	w.endWorkflow(batch, &next, record.StatusCompleted, "")
	w.SaveControl(batch, next)
	w.Partition.Propose(*batch, nil)
}
