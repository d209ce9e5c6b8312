package activation

import (
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxRunningCallBytes is the size of the states and inputs of one method's calls on a worker at which more are refused.
	maxRunningCallBytes = 64 << 20
	// callStallTimeout is the time without the start or end of a method's call after which a refusal is final.
	callStallTimeout = 2 * time.Second
)

// makeBudgetRefusal answers a call of method that needs a budget which is at maxRunningCallBytes.
func (s *Service) makeBudgetRefusal(exhausted *budget, method string) *wire.Response {
	if exhausted != &exhausted.member.precedingMessages {
		return s.makeCallRefusal(exhausted.member.pool, method)
	}
	code := wire.Code_CODE_OVERLOADED
	if s.config.Now()-exhausted.progressTime >= callStallTimeout {
		code = wire.Code_CODE_RESOURCE_EXHAUSTED
	}
	return kv.MakeError(code, fmt.Sprintf(
		"the call follows a message, and the messages that precede calls are at their memory limit: %d bytes of tasks on the worker",
		exhausted.taskBytes))
}

// makeCallRefusal answers a call whose method is at a memory limit. If the running calls make no progress, their handlers
// may wait for this call, and its retries would only prolong that deadlock.
func (s *Service) makeCallRefusal(target *pool, method string) *wire.Response {
	var runningBytes int
	var progressTime time.Duration
	for _, member := range target.members {
		calls := member.getCallBudget(method)
		runningBytes += calls.taskBytes
		progressTime = max(progressTime, calls.progressTime)
	}
	message := fmt.Sprintf("the calls of method %q are at their memory limit: %d bytes of inputs on the node, %d bytes of tasks on workers",
		method, target.callBytes[method], runningBytes)
	if runningBytes == 0 || s.config.Now()-progressTime < callStallTimeout {
		return kv.MakeError(wire.Code_CODE_OVERLOADED, message)
	}
	return kv.MakeError(wire.Code_CODE_RESOURCE_EXHAUSTED, fmt.Sprintf(
		"%s; none has ended for %v, so the handlers are slow or wait for calls of their own method", message, callStallTimeout))
}
