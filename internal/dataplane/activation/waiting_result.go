package activation

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// waitingResultDivisor divides Config.MaxCallBytes into the limit of the results that wait for a load.
const waitingResultDivisor = 4

var errResultLimit = &partition.LoadError{
	Code: wire.Code_CODE_OVERLOADED, Message: "the results of steps that wait for the disk are at their memory limit",
}

// loadForResult handles result again when the primary's misses are loaded. The budgets of tasks bound the number of
// small results. For the others, a table takes no more of the limit than it leaves free, and at least one result.
func (s *Service) loadForResult(finished *task, result *keelsonv1.TaskResult) {
	sender, workflow := finished.worker, finished.instance
	usage, byteCount := workflow.pool.usage, result.SizeVT()
	isLarge := byteCount > smallStepBytes && finished != workflow.run
	if !finished.hasResult {
		freeBytes := s.config.MaxCallBytes/waitingResultDivisor - s.waitingResultBytes
		if isLarge && usage.resultBytes > 0 && usage.resultBytes >= freeBytes {
			workflow.primary.DiscardMisses()
			s.discardResult(finished, errResultLimit)
			return
		}
		// The handler has returned, so its timeout ends. A fence during the load still rejects the result.
		finished.stateLink.unlinkEntry()
		finished.hasResult = true
		result = proto.CloneOf(result)
	}
	if !isLarge {
		s.loadAndRetry(workflow.primary, func() { s.handleResult(sender, result) })
		return
	}
	s.waitingResultBytes += byteCount
	usage.resultBytes += byteCount
	workflow.primary.LoadMisses(func(err *partition.LoadError) {
		s.waitingResultBytes -= byteCount
		usage.resultBytes -= byteCount
		if err == nil {
			s.handleResult(sender, result)
		} else if step := s.tasks[result.Id]; step != nil && !errors.Is(err, partition.ErrPrimaryStopped) {
			// A result that waited for a repair would keep the limit from the table's intact workflows.
			s.discardResult(step, err)
		}
	})
}

// discardResult ends a step of the live activation without a commit.
func (s *Service) discardResult(step *task, refusal *partition.LoadError) {
	workflow := step.instance
	s.forgetTask(step)
	workflow.step = nil
	s.refuseStep(step, refusal)
	s.advanceWorkflow(workflow)
}
