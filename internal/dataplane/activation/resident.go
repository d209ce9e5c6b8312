package activation

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// runMethod names a Run function in errors and reports.
	runMethod = "Run"
	// stableRunDuration is the time after which the failure of a Run function no longer adds to the earlier ones.
	stableRunDuration = time.Minute
	// residentBalanceDelay lets a rollout or a restarting worker finish before Run functions are interrupted for balance.
	residentBalanceDelay = 10 * time.Second
	// maxMovesPerSweep bounds the Run functions that one worker loses in one sweep.
	maxMovesPerSweep = 64
	fencedMessage    = "the activation is fenced"
)

func (s *Service) handleStartResident(primary *primaryState, request *wire.StartResidentRequest, respond partition.Responder) error {
	key := instanceKey{request.Type, request.Id}
	if err := validateInstanceKey(primary, key); err != nil {
		return err
	}
	if !s.tryReadInstance(primary, key) {
		return errNotLoaded
	}
	workflow := s.loadInstance(primary, key)
	batch := s.beginBatch()
	if next := workflow.control; !next.hasEnded() {
		next.resident = true
		s.saveControl(workflow, batch, next)
	}
	commitBatch(primary, batch, kv.RespondAfter(&wire.Response{}, respond))
	s.advanceWorkflow(workflow)
	return nil
}

// commitBatch runs done after batch, which may be empty, and everything before it has committed.
func commitBatch(primary *primaryState, batch *partition.Batch, done partition.Completion) {
	if len(*batch) == 0 {
		primary.AddBarrier(done)
	} else {
		proposeBatch(primary, batch, done)
	}
}

func (s *Service) startRun(workflow *instance) {
	workflow.run = &task{method: runMethod}
	s.sendTask(workflow, workflow.run, keelsonv1.TaskKind_TASK_KIND_RUN, nil)
	// A Run task lasts indefinitely, so it must not hold its budget.
	s.refundTask(workflow.run)
	if !workflow.run.isWaitingToStart {
		s.scheduleFailureReset(workflow.run)
	}
}

// scheduleFailureReset clears the stored failures of a Run function once started has lasted for stableRunDuration, or for
// lateLossWindow after a loss. It ignores any other task.
func (s *Service) scheduleFailureReset(started *task) {
	workflow := started.instance
	hasFailures := func() bool {
		return workflow != nil && workflow.run == started && workflow.control.getFailureCount(true) > 0
	}
	if !hasFailures() {
		return
	}
	delay := stableRunDuration
	if workflow.control.hasRunLoss {
		delay = lateLossWindow
	}
	s.waitForAge(workflow.primary, workflow.primary.GetAge()+convertDuration(delay), func() {
		if hasFailures() {
			next, batch := workflow.control, s.beginBatch()
			next.clearFailuresOfKind(true)
			s.saveControl(workflow, batch, next)
			proposeBatch(workflow.primary, batch, nil)
			s.trackStuckInstance(workflow)
		}
	})
}

// balanceResidents moves Run functions away from overloaded workers, and returns their number. Other activations move
// at their next step.
func (s *Service) balanceResidents(target *pool) (movedCount int) {
	for _, source := range target.members {
		var candidates []*instance
		for running := range source.worker.tasks.iterateValues() {
			if workflow := running.instance; workflow != nil && workflow.run == running && workflow.member == source && workflow.step == nil {
				candidates = append(candidates, workflow)
				if len(candidates) == maxMovesPerSweep {
					break
				}
			}
		}
		for _, workflow := range candidates {
			if target.hasBetterMember(source, workflow.key.workflowID, workflow.makeRequirement(""), true) {
				s.fenceActivation(workflow, ReasonMoved)
				s.advanceWorkflow(workflow)
				movedCount++
			}
		}
	}
	return movedCount
}

// handleStepRequest queues a step of a Run function like a call, so that it never conflicts with a message.
func (s *Service) handleStepRequest(sender *worker, request *keelsonv1.StepRequest) {
	requestID := request.Id
	respond := func(response *wire.Response) {
		outcome := &keelsonv1.StepOutcome{Id: requestID, Error: response.Message}
		if response.Code != wire.Code_CODE_OK && outcome.Error == "" {
			outcome.Error = fencedMessage
			outcome.Fenced = true
		}
		s.sendToWorker(sender, &keelsonv1.NodeBatch{StepOutcomes: []*keelsonv1.StepOutcome{outcome}})
	}
	run := s.tasks[request.RunTaskId]
	if run == nil || run.worker != sender || run.instance == nil || run.instance.run != run {
		s.stats.RejectedResults++
		respond(kv.MakeError(wire.Code_CODE_NOT_PRIMARY, ""))
		return
	}
	if code, message := run.instance.primary.CheckCapacity(); code == wire.Code_CODE_RESOURCE_EXHAUSTED {
		respond(kv.MakeError(code, message))
		return
	}
	s.pushCall(run.instance, &call{respond: respond, stepRequestID: requestID})
}

// dropResidentSteps refuses the queued steps of a Run function that has ended.
func (s *Service) dropResidentSteps(workflow *instance) {
	for queued := range workflow.calls.iterateValues() {
		if queued.stepRequestID != 0 {
			s.removeCall(queued).respond(kv.MakeError(wire.Code_CODE_NOT_PRIMARY, ""))
		}
	}
}

// finishRun handles the return of a live Run function.
func (s *Service) finishRun(run *task, message string) {
	workflow := run.instance
	maxAttempts := getMaxAttempts(workflow.member)
	s.dropResidentSteps(workflow)
	s.resetRunLossCounts(workflow)
	workflow.run = nil
	s.fenceActivation(workflow, ReasonEnded)
	if message != "" {
		isStable := s.config.Now()-run.since >= stableRunDuration
		s.recordFailure(run, failure{message: message, maxAttempts: maxAttempts, isOfRun: true, restartsCount: isStable})
		return
	}
	next := workflow.control
	batch := s.beginBatch()
	s.endWorkflow(workflow, batch, &next, statusCompleted, "")
	s.saveControl(workflow, batch, next)
	proposeBatch(workflow.primary, batch, nil)
}
