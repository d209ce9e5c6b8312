package activation

import (
	"errors"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// waitingResultDivisor divides Config.MaxCallBytes into the limit of the results that wait for a load or for an expiry.
const waitingResultDivisor = 4

var errResultLimit = &partition.LoadError{
	Code: wire.Code_CODE_OVERLOADED, Message: "the results of steps that wait for the disk or for an expiry are at their memory limit",
}

// retainResult returns a result that outlives the event, and the size that counts for the limit until releaseResult. It
// returns nil at the limit. The budgets of tasks bound the number of small results. For the others, a table takes no more
// of the limit than it leaves free, and at least one result.
func (s *Service) retainResult(finished *task, result *keelsonv1.TaskResult) (_ *keelsonv1.TaskResult, byteCount int) {
	usage := finished.instance.pool.usage
	if size := result.SizeVT(); size > smallStepBytes && finished != finished.instance.run {
		byteCount = size
	}
	if !finished.hasResult {
		freeBytes := s.config.MaxCallBytes/waitingResultDivisor - s.waitingResultBytes
		if byteCount > 0 && usage.resultBytes > 0 && usage.resultBytes >= freeBytes {
			return nil, 0
		}
		// The handler has returned, so its timeout ends. A fence during the wait still rejects the result.
		finished.stateLink.unlinkEntry()
		finished.hasResult = true
		result = proto.CloneOf(result)
	}
	s.waitingResultBytes += byteCount
	usage.resultBytes += byteCount
	return result, byteCount
}

func (s *Service) releaseResult(usage *tableUsage, byteCount int) {
	s.waitingResultBytes -= byteCount
	usage.resultBytes -= byteCount
}

// loadForResult handles result again when the primary's misses are loaded.
func (s *Service) loadForResult(finished *task, result *keelsonv1.TaskResult) {
	sender, primary, usage := finished.worker, finished.instance.primary, finished.instance.pool.usage
	result, byteCount := s.retainResult(finished, result)
	if result == nil {
		primary.DiscardMisses()
		s.discardResult(finished, errResultLimit)
		return
	}
	if byteCount == 0 && !finished.isClientCall() {
		s.loadAndRetry(primary, func() { s.handleResult(sender, result) })
		return
	}
	primary.LoadMisses(func(err *partition.LoadError) {
		s.releaseResult(usage, byteCount)
		if err == nil {
			s.handleResult(sender, result)
		} else if step := s.tasks[result.Id]; step != nil && !errors.Is(err, partition.ErrPrimaryStopped) {
			// A result that waited for a repair would keep the limit from the table's intact workflows, or block later calls.
			s.discardResult(step, err)
		}
	})
}

// delayedResult is a result that Tick handles again at deadline.
type delayedResult struct {
	deadline time.Duration
	resume   func()
}

// delayResult handles result again after delay. Unlike deferred work, it keeps its own deadline.
func (s *Service) delayResult(finished *task, result *keelsonv1.TaskResult, delay time.Duration) {
	sender, usage := finished.worker, finished.instance.pool.usage
	result, byteCount := s.retainResult(finished, result)
	if result == nil {
		s.discardResult(finished, errResultLimit)
		return
	}
	deadline := s.config.Now() + delay
	index := sort.Search(len(s.delayedResults), func(index int) bool { return s.delayedResults[index].deadline > deadline })
	s.delayedResults = slices.Insert(s.delayedResults, index, delayedResult{deadline, func() {
		s.releaseResult(usage, byteCount)
		s.handleResult(sender, result)
	}})
}

func (s *Service) resumeDelayedResults(now time.Duration) {
	for len(s.delayedResults) > 0 && s.delayedResults[0].deadline <= now {
		resume := s.delayedResults[0].resume
		s.delayedResults[0] = delayedResult{}
		s.delayedResults = s.delayedResults[1:]
		resume()
	}
}

// discardResult ends a step of the live activation without a commit.
func (s *Service) discardResult(step *task, refusal *partition.LoadError) {
	workflow := step.instance
	s.forgetTask(step)
	workflow.step = nil
	s.refuseStep(step, refusal)
	s.advanceWorkflow(workflow)
}
