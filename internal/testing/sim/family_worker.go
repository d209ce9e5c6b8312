package sim

import (
	"strings"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The worker family breaks the workers' connections during consecutive tasks of one workflow, until that starts a backoff. It
// also slows the workers, so that tasks queue in them.
var _ = registerFamily(family{name: "worker", faults: []fault{
	{"workers lost repeatedly", 1, loseWorkersRepeatedly}, {"workers slowed", 1, slowWorkers},
}})

func slowWorkers(i *injector) bool {
	w := i.world
	endTime := w.now + w.drawDelay(10*handlerTimeout)
	for _, slowed := range w.workers {
		slowed.slowEndTime = endTime
	}
	return len(w.workers) > 0
}

func loseWorkersRepeatedly(i *injector) bool {
	w := i.world
	if len(w.workers) == 0 {
		return false
	}
	workflowID, remainingCount := "", dispatch.BackoffLossCount+w.random.IntN(2)
	w.hooks.onTask.subscribe(func(task *keelsonv1.Task) {
		if workflowID == "" {
			workflowID = task.WorkflowId
		}
		if task.WorkflowId != workflowID || remainingCount == 0 || !i.isEnabled {
			return
		}
		if remainingCount--; remainingCount == 0 {
			w.counters["path: backoff after lost workers"]++
		}
		for _, n := range w.nodes {
			for _, session := range n.sessions {
				session.isBroken = true
			}
		}
	})
	return true
}

// checkHandlerFailure takes a response with CODE_HANDLER_FAILED. The workload's handlers fail only by their timeout.
func (w *world) checkHandlerFailure(request *wire.Request, response *wire.Response) {
	if !strings.Contains(response.Message, "no result within the timeout") {
		w.reportViolation("healthy call aborted: request %v has the response %v", request, response)
	}
}
