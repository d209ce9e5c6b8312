package activation

import (
	"cmp"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// A control record counts the failures of the Run function, and those of the one message or timer that failedCause
// identifies. failureCount belongs to whichever has failed last. Calls run during a backoff and in a parked workflow, and
// can cancel or replace that timer.

func (c *control) selectSavedFailureCount(isRun bool) *uint32 {
	if isRun {
		return &c.savedRunFailureCount
	}
	return &c.savedMessageFailureCount
}

func (c *control) getFailureCount(isRun bool) uint32 {
	if c.failureCount > 0 && c.runFailed == isRun {
		return c.failureCount
	}
	return *c.selectSavedFailureCount(isRun)
}

func (c *control) hasFailures() bool {
	return c.failureCount > 0 || c.savedMessageFailureCount > 0 || c.savedRunFailureCount > 0
}

// selectLoss returns whether the failures of the Run function, if isRun is set, or else of the message are lost workers.
func (c *control) selectLoss(isRun bool) *bool {
	if isRun {
		return &c.hasRunLoss
	}
	return &c.hasMessageLoss
}

// getWakeAge returns the due time of the wake entry of the Run function, if isRun is set, or else of the next message. It
// returns 0 if that has not failed.
func (c *control) getWakeAge(isRun bool) id.Time {
	switch {
	case c.getFailureCount(isRun) == 0:
		return 0
	case isRun:
		return cmp.Or(c.runWakeTime, c.wakeTime)
	default:
		return c.wakeTime
	}
}

// setBackoffEnd leaves the backoff of the other kind unchanged.
func (c *control) setBackoffEnd(isRun bool, endAge id.Time) {
	switch {
	case !c.resident:
		c.wakeTime, c.runWakeTime = endAge, 0
	case isRun:
		c.runWakeTime = endAge
	default:
		c.wakeTime, c.runWakeTime = endAge, cmp.Or(c.runWakeTime, c.wakeTime)
	}
}

// clearFailuresOfKind clears the failures of the Run function if isRun is set, and otherwise those of the message.
func (c *control) clearFailuresOfKind(isRun bool) {
	*c.selectSavedFailureCount(isRun), *c.selectLoss(isRun) = 0, false
	if !isRun {
		c.failedCause = ""
	}
	if c.runFailed == isRun {
		c.failureCount = 0
		c.runFailed = false
		c.lastError = ""
	}
}

func (c *control) clearFailures() {
	c.clearFailuresOfKind(false)
	c.clearFailuresOfKind(true)
}

// failure describes a failed attempt of a message or a Run function.
type failure struct {
	message string
	// maxAttempts consecutive failures park the workflow, unless isLoss is set.
	maxAttempts uint32
	isOfRun     bool
	// isLoss means that the worker was lost. Losses and other failures restart each other's count.
	isLoss bool
	// restartsCount means that the earlier failures of the Run function are obsolete.
	restartsCount bool
}

// recordFailure starts the backoff after a failure of a message or of Run, or parks the workflow. The message stays.
func (s *Service) recordFailure(failed *task, details failure) {
	workflow, isRun := failed.instance, details.isOfRun
	next := workflow.control
	batch := s.beginBatch()
	primary := workflow.primary
	if next.failureCount > 0 {
		*next.selectSavedFailureCount(next.runFailed) = next.failureCount
	}
	savedCount := next.selectSavedFailureCount(isRun)
	next.failureCount, *savedCount = *savedCount, 0
	if !isRun {
		cause := string(s.findMessageCause(workflow, failed.timer, failed.cause, failed.messageTime))
		details.restartsCount = next.failedCause != "" && next.failedCause != cause
		next.failedCause = cause
		workflow.lossCount, workflow.conflictCount = 0, 0
	}
	if details.restartsCount || *next.selectLoss(isRun) != details.isLoss {
		next.failureCount = 0
	}
	s.stats.FailedSteps++
	next.failureCount++
	next.lastError = truncateError(details.message)
	next.runFailed, *next.selectLoss(isRun) = isRun, details.isLoss
	wakeAge := max(primary.GetAge(), 1)
	if !details.isLoss {
		wakeAge += convertDuration(computeBackoff(next.failureCount, maxMessageBackoff))
	}
	next.setBackoffEnd(isRun, wakeAge)
	if !details.isLoss && next.failureCount >= details.maxAttempts {
		s.parkWorkflow(workflow, &next)
	} else {
		s.scheduleEntry(primary, workflow.pool.key, makeWorkflowEntry(workflow, wakeAge, ""))
	}
	if parked := workflow.control; parked.status == statusParked {
		// The description keeps the error of the message that has parked the workflow.
		parked.savedRunFailureCount, parked.runWakeTime, parked.hasRunLoss = next.failureCount, next.runWakeTime, next.hasRunLoss
		next = parked
	}
	s.saveControl(workflow, batch, next)
	proposeBatch(primary, batch, nil)
}

// parkWorkflow ends the Run function only if that has failed, or has no wake entry of its own.
func (s *Service) parkWorkflow(workflow *instance, next *control) {
	if next.status != statusParked {
		next.status = statusParked
		s.stats.ParkedWorkflows++
	}
	if next.runFailed || next.runWakeTime == 0 {
		next.runWakeTime = 0
		s.fenceActivation(workflow, ReasonEnded)
	}
}

// isFailedMessage takes a result of findOldestMessage.
func (s *Service) isFailedMessage(workflow *instance, oldest work) bool {
	return oldest.message != nil && workflow.control.failedCause ==
		string(s.findMessageCause(workflow, oldest.timer, oldest.message.Cause, id.Time(oldest.message.Time)))
}

// clearObsoleteFailures clears the failures of a timer or a Run function that no longer exists. The workflow must not be
// blocked, and oldest is the result of findOldestMessage.
func (s *Service) clearObsoleteFailures(workflow *instance, oldest work) {
	next := workflow.control
	isCurrent := next.resident
	if !next.runFailed {
		isCurrent = oldest.message != nil && next.failedCause == "" || s.isFailedMessage(workflow, oldest)
	}
	if isCurrent {
		return
	}
	batch := s.beginBatch()
	next.clearFailures()
	s.saveControl(workflow, batch, next)
	proposeBatch(workflow.primary, batch, nil)
}

// findMessageToSkip returns the message or timer that has failed.
func (s *Service) findMessageToSkip(workflow *instance) (work, error) {
	workflow.timersSkipped = true
	oldest, isLoaded := s.findOldestMessage(workflow)
	current, workflowID := &workflow.control, workflow.key.workflowID
	switch {
	case !isLoaded:
		return work{}, errNotLoaded
	case current.failedCause == "" && (current.failureCount == 0 || current.runFailed):
		return work{}, fmt.Errorf("workflow %q has no failed message to skip", workflowID)
	case current.failedCause == "":
		return work{}, fmt.Errorf("an earlier release did not record which message of workflow %q failed; "+
			"retry without skipping, and skip the message when it has failed again", workflowID)
	case !s.isFailedMessage(workflow, oldest):
		return work{}, fmt.Errorf("workflow %q has no failed message to skip: the timer that failed was cancelled "+
			"or moved; retry without skipping", workflowID)
	}
	return oldest, nil
}
