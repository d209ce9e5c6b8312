package dispatch

import (
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// callOverheadBytes is added to the size of each call's input, so that Config.MaxCallBytes also bounds their number.
	callOverheadBytes = 256
	// MaxRunningCallBytes is the size of the states and inputs of one method's calls on a worker at which more are refused.
	MaxRunningCallBytes = 64 << 20
	// CallStallTimeout is the time without the start or end of a method's call after which a refusal is final.
	CallStallTimeout = 2 * time.Second
	// waitingResultDivisor divides Config.MaxCallBytes into the limit of the results that wait for a load or for an expiry.
	waitingResultDivisor = 4
)

// tableUsage is shared by the pools of one table.
type tableUsage struct {
	tableID                           id.Table
	poolCount, callBytes, resultBytes int
}

// HasRoomForCall lets a table take no more than it leaves free, and a method no more than its table could still add. One
// method can therefore take a third of the limit, and there is room for the next, however many hang.
func (p *Pool) HasRoomForCall(method string) bool {
	return p.callBytes[method] < p.dispatcher.config.MaxCallBytes-p.dispatcher.callBytes-p.usage.callBytes
}

// CountCall takes a sign of 1 for the arrival of a call, and -1 for its end.
func (p *Pool) CountCall(method string, inputBytes, sign int) {
	byteCount := sign * (inputBytes + callOverheadBytes)
	p.dispatcher.callCount += sign
	p.dispatcher.callBytes += byteCount
	p.usage.callBytes += byteCount
	if p.callBytes == nil {
		p.callBytes = map[string]int{}
	}
	if p.callBytes[method] += byteCount; sign < 0 && p.callBytes[method] == 0 {
		delete(p.callBytes, method)
	}
}

// HasRoomForResult lets a table take no more of the limit than it leaves free, and at least one result.
func (p *Pool) HasRoomForResult() bool {
	freeBytes := p.dispatcher.config.MaxCallBytes/waitingResultDivisor - p.dispatcher.resultBytes
	return p.usage.resultBytes == 0 || p.usage.resultBytes < freeBytes
}

// CountResult takes the size of a result that starts to wait, or its negative at the end of the wait.
func (p *Pool) CountResult(byteCount int) {
	p.dispatcher.resultBytes += byteCount
	p.usage.resultBytes += byteCount
}

// RefusesCalls reports whether the budget is one of calls, and is at MaxRunningCallBytes.
func (b *Budget) RefusesCalls() bool { return b.isForCalls && b.taskBytes >= MaxRunningCallBytes }

// MakeCallRefusal answers a call of method after RefusesCalls.
func (b *Budget) MakeCallRefusal(method string) *wire.Response {
	if b != &b.member.precedingMessages {
		return b.pool.MakeCallRefusal(method)
	}
	code := wire.Code_CODE_OVERLOADED
	if b.pool.dispatcher.config.Now()-b.progressTime >= CallStallTimeout {
		code = wire.Code_CODE_RESOURCE_EXHAUSTED
	}
	return kv.MakeError(code, fmt.Sprintf("the call follows a message, and the messages that precede calls are at their "+
		"memory limit: %d bytes of tasks on the worker", b.taskBytes))
}

// MakeCallRefusal answers a call whose method is at a memory limit. If the running calls make no progress, their handlers
// may wait for this call, and its retries would only prolong that deadlock.
func (p *Pool) MakeCallRefusal(method string) *wire.Response {
	var runningBytes int
	var progressTime time.Duration
	for _, member := range p.members {
		calls := member.GetCallBudget(method)
		runningBytes += calls.taskBytes
		progressTime = max(progressTime, calls.progressTime)
	}
	message := fmt.Sprintf("the calls of method %q are at their memory limit: %d bytes of inputs on the node, %d bytes of tasks on workers",
		method, p.callBytes[method], runningBytes)
	if runningBytes == 0 || p.dispatcher.config.Now()-progressTime < CallStallTimeout {
		return kv.MakeError(wire.Code_CODE_OVERLOADED, message)
	}
	return kv.MakeError(wire.Code_CODE_RESOURCE_EXHAUSTED, fmt.Sprintf(
		"%s; none has ended for %v, so the handlers are slow or wait for calls of their own method", message, CallStallTimeout))
}
