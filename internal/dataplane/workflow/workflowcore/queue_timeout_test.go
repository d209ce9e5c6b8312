package workflowcore

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestFirstErrorAfterTimeoutBesideOtherTasksParksNoWorkflow(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) {
		registration.Types[0].HandlerTimeoutMs, registration.Types[0].MaxAttempts = 500, 2
	})
	for _, workflowID := range []string{"a", "b"} {
		f.submitRequest(makeSend(workflowID, ""))
		f.takeTask()
	}
	waitForAttempt := func(failureCount uint32) (_ sentTask, isFound bool) {
		for range 1000 {
			f.advanceTime(10 * time.Millisecond)
			isAttempt := func(sent sentTask) bool { return sent.WorkflowId == "a" && sent.FailureCount == failureCount }
			if index := slices.IndexFunc(f.tasks, isAttempt); index >= 0 {
				return f.tasks[index], true
			}
		}
		return sentTask{}, false
	}
	second, isFound := waitForAttempt(1)
	if !isFound {
		t.Fatal("the message has no attempt after its timeout")
	}
	f.finishTask(second, &keelsonv1.TaskResult{Error: "the first error"})
	var violation error
	if f.advanceTime(0); f.describeWorkflow("a").Status == keelsonv1.WorkflowStatus_WORKFLOW_STATUS_PARKED {
		violation = errors.New("one error has parked a workflow with MaxAttempts 2")
	}
	knownbug.ExpectFailure(t, violation)
}
