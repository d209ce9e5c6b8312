package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// destination says where an operation runs.
type destination struct {
	// table is empty for an operation that any node can serve.
	table string
	// The partition is the leaf with the first hash of partition index if byIndex is set, and otherwise the one that holds key.
	key     string
	index   uint32
	byIndex bool
	// position replaces key in a table scan.
	position *keys.TablePosition
	// hasRequestID is true if the caller may be repeating an earlier operation.
	hasRequestID bool
}

// operation is the state of one client operation across its attempts. It is pooled, and it embeds the messages of
// reads and small writes, so that those allocate only their results.
type operation struct {
	events      chan callEvent
	request     wire.Request
	response    wire.Response
	cluster     *cluster
	destination destination
	retry       retry.Operation

	// ctx is the caller's context until getBoundedContext replaces it.
	ctx           context.Context
	callerContext context.Context
	stopContext   func()
	// startTime is the start of the timeout that ends at deadline.
	startTime, deadline time.Time
	// partition is 0 before the table is resolved, and for an operation that any node can serve.
	partition id.Partition
	search    *search
	// hasSearched is true once search has been set.
	hasSearched bool
	// fallbackCount rotates the target among replicas or servers when there is no known primary.
	fallbackCount int
	resend        resendState
	// lastFailure explains the latest failed attempt in a timeout error.
	lastFailure error
	// managerFailure takes its place if a node has said why the manager is unavailable, or what the call waits for. Later
	// attempts may only have met a dead node, or the deadline.
	managerFailure error

	get           keelsonv1.GetRequest
	getResponse   keelsonv1.GetResponse
	item          keelsonv1.Item
	write         keelsonv1.WriteRequest
	writeResponse keelsonv1.WriteResponse
	mutations     *inlineMutations
}

var operationPool = sync.Pool{New: func() any {
	return &operation{events: makeEventChannel(), mutations: &inlineMutations{}}
}}

func (c *cluster) newOperation(target destination) *operation {
	o := operationPool.Get().(*operation) // The pool holds no other type.
	o.cluster = c
	o.destination = target
	return o
}

func (o *operation) releaseToPool() {
	clear(o.mutations.storage[:min(len(o.write.Mutations), maxInlineMutations)])
	*o = operation{events: o.events, mutations: o.mutations}
	operationPool.Put(o)
}

// executeAttempts runs o.request until it has a result. If it returns nil, o.response has CODE_OK.
func (o *operation) executeAttempts(ctx context.Context) error {
	// A node closes the connection for a write with very many elements, so that limit is checked here.
	if write := o.request.Write; write != nil && (len(write.Mutations) > limits.MaxMutations || len(write.Conditions) > limits.MaxConditions) {
		return o.makeError(ErrInvalidArgument, describeOversizedRequest(&o.request))
	}
	now := time.Now()
	o.setDeadline(ctx, now)
	var sequence uint64
	if o.request.IsMutation() {
		sequence = o.cluster.sequence.Add(1)
	}
	o.retry.Start(&o.request, o.cluster.sessionID, sequence, id.Time(o.cluster.clock.offset.Load()))

	finished, err := o.runAttempt(now)
	for !finished {
		finished, err = o.runAttempt(time.Now())
	}
	o.stopWaiting()
	return err
}

func (o *operation) setDeadline(ctx context.Context, now time.Time) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = now.Add(o.cluster.defaultTimeout)
	}
	o.ctx = ctx
	o.startTime, o.deadline = now, deadline
}

// runAttempt sends the request once, and after a failure waits until the next attempt is due.
func (o *operation) runAttempt(now time.Time) (finished bool, _ error) {
	if o.isInterrupted(now) {
		return true, o.makeInterruptionError()
	}
	target, err := o.selectTarget()
	if err != nil || target == nil {
		return err != nil, err
	}
	connected := target.connection.Load()
	if connected == nil {
		return o.connectTarget(target)
	}
	if o.request.Call.GetRequireExisting() && connected.conn.GetWireVersion() < uint32(id.ClusterVersion5) {
		// That node would ignore the field. A later one refuses it with this error.
		return true, o.makeError(ErrInvalidArgument, "require_existing needs cluster version 5, but the node at "+target.address+" runs release 0.4.0")
	}
	if o.resend.token == tokenDue && !o.tryAcquireToken() {
		if !o.waitForToken(target) {
			return true, o.makeShedError()
		}
		return false, nil
	}
	if limiter := connected.limiters.findLimiter(o); limiter != nil && limiter.isActive.Load() && !o.retry.IsUncertain() {
		return o.sendWithPermit(target, connected, limiter)
	}
	return o.sendAttempt(target, connected, now, nil)
}

// isLimited reports whether the request takes part in callLimiter at any size. The duration of the other requests, and
// their refusals, depend on workers or the manager and not on the node's load.
func (o *operation) isLimited() bool {
	return o.request.Call == nil && o.request.Workflow == nil && o.request.Admin == nil
}

// sendWithPermit is sendAttempt for a node that sheds load.
func (o *operation) sendWithPermit(target *peer, connected *connection, limiter *callLimiter) (finished bool, _ error) {
	hasPermit := limiter.acquirePermit(o.ctx, o.makePermitRequest())
	now := time.Now()
	if o.isInterrupted(now) {
		limiter.finishCall(hasPermit, resultUnanswered)
		return true, o.makeInterruptionError()
	}
	if !hasPermit {
		cause := limiter.shedCause.Load()
		failure := o.makeError(ErrResourceExhausted, "not sent: node "+target.address+" is overloaded: "+cause.message)
		failure.reason = cause.reason
		return true, failure
	}
	return o.sendAttempt(target, connected, now, limiter)
}

func (o *operation) isInterrupted(now time.Time) bool {
	return !now.Before(o.deadline) || o.ctx.Err() != nil || o.cluster.lifetime.Err() != nil
}

// sendAttempt is the part of runAttempt that has a connection. It releases a permit of limiter, unless that is nil.
func (o *operation) sendAttempt(target *peer, connected *connection, now time.Time, limiter *callLimiter) (finished bool, _ error) {
	permit := permitNeeded
	if o.partition == 0 {
		permit = permitUnneeded
	}
	err := o.startCall(connected, now, permit)
	if errors.Is(err, errWindowFull) {
		hasPermit, isRejected := o.waitForWindow(target, connected)
		if !hasPermit {
			connected.limiters.finishCall(o, limiter, resultUnanswered)
			if isRejected {
				return true, o.makeError(ErrResourceExhausted, "not sent to "+target.address+": "+err.Error())
			}
			return false, nil
		}
		now = time.Now()
		err = o.startCall(connected, now, permitGranted)
	}
	if err != nil {
		connected.limiters.finishCall(o, limiter, resultUnanswered)
		if o.request.SizeVT() > transport.MaxClientFrameBytes {
			return true, o.makeError(ErrInvalidArgument, describeOversizedRequest(&o.request))
		}
		o.lastFailure = fmt.Errorf("send to %s: %w", target.address, err)
		o.waitForRetry(target)
		return false, nil
	}
	if !o.waitForResponse(target, connected, o.deadline.Sub(now), limiter) {
		o.retry.AbandonAttempt()
		return false, nil
	}
	if o.response.Code == wire.Code_CODE_OK {
		o.cluster.successCount.Add(1)
		return true, nil
	}
	return o.handleFailure(target)
}

func (o *operation) startCall(connected *connection, now time.Time, permit permitUse) error {
	o.request.Partition = uint64(o.partition)
	o.request.TimeoutMs = uint32(min(max(o.deadline.Sub(now), 0)/time.Millisecond+1, math.MaxUint32))
	o.applyPartitionLead()
	o.retry.PrepareAttempt(&o.request, o.cluster.getLocalTime(now))
	start := callStart{now: now, deadline: o.deadline, timeout: o.deadline.Sub(o.startTime), permit: permit}
	return connected.startCall(o.ctx, &o.request, o.events, start)
}

// resetResponse presets the embedded messages, which UnmarshalVT then fills instead of allocating.
func (o *operation) resetResponse() {
	o.response = wire.Response{}
	if o.request.Get == &o.get {
		o.getResponse = keelsonv1.GetResponse{Item: &o.item}
		o.item = keelsonv1.Item{}
		o.response.Get = &o.getResponse
	} else if o.request.Write == &o.write {
		o.writeResponse = keelsonv1.WriteResponse{}
		o.response.Write = &o.writeResponse
	}
}

// selectTarget returns the node for the next attempt. If there is none yet, it waits briefly and returns nil.
func (o *operation) selectTarget() (*peer, error) {
	if o.destination.table == "" {
		return o.selectServer(), nil
	}
	cache := o.cluster.findTable(o.destination.table)
	if cache == nil {
		return nil, o.waitForTable()
	}
	index, slot := o.selectLeaf(cache)
	if partition := id.MakePartition(id.Table(cache.table.Id), index); partition != o.partition {
		if o.retry.IsUncertain() && partition.GetTable() != o.partition.GetTable() {
			return nil, o.makeError(ErrUnavailable, fmt.Sprintf("table %q was dropped and created again", cache.table.Name))
		}
		o.leaveSearch()
		if o.resend.token == tokenDue {
			o.resend.allowance.Refill()
		}
		o.partition = partition
	}
	if primary := o.cluster.findPrimary(cache, o.partition, slot); primary != nil {
		return primary, nil
	}
	o.cluster.mutex.Lock()
	replicas := o.cluster.listReplicasLocked(o.partition)
	o.cluster.mutex.Unlock()
	if len(replicas) == 0 {
		o.lastFailure = fmt.Errorf("partition %d of table %q has no known replica", index, cache.table.Name)
		o.waitForPartition(nil, nil)
		return nil, nil
	}
	return replicas[o.fallbackCount%len(replicas)], nil
}

func (o *operation) selectServer() *peer {
	servers := o.cluster.listServers()
	// The order changes with each call, so after a failure the choice among all servers is random.
	if o.fallbackCount != 0 {
		return servers[random.IntN(len(servers))]
	}
	return servers[0]
}

// handleFailure acts on a response with a code other than CODE_OK.
func (o *operation) handleFailure(target *peer) (finished bool, _ error) {
	o.lastFailure = describeResponse(target, &o.response)
	if o.request.Admin != nil && (o.response.Code == wire.Code_CODE_UNAVAILABLE || o.response.Code == wire.Code_CODE_INTERRUPTED) {
		o.managerFailure = o.lastFailure
		o.cluster.discoverNodes()
	}
	action := o.retry.HandleResponse(&o.response, o.cluster.getLocalTime(time.Now()))
	if o.response.Code == wire.Code_CODE_CLOCK_SKEW {
		o.saveClockCorrection()
	}
	switch action {
	case retry.Finish:
		isReplyErased := o.response.Code == wire.Code_CODE_ALREADY_EXISTS && o.request.GetCallerRequestID() != ""
		// These two refusals can precede the lookup of the request ID, come from a deposed primary, or overtake a running call.
		code := codesByWireCode[o.response.Code]
		lacksLookup := (code == ErrResourceExhausted || code == ErrDataLoss) && o.destination.hasRequestID && !o.response.Logged
		return true, &Error{Code: code, Message: o.response.Message, OutcomeUnknown: isReplyErased || lacksLookup, reason: o.response.Reason}
	case retry.FinishUnknown:
		failure := o.makeError(ErrUnavailable, o.lastFailure.Error())
		failure.reason = o.response.ResolveReason()
		return true, failure
	case retry.Relocate:
		o.recordFailedAttempt(target, retry.AccountFailed)
		if o.partition != 0 {
			o.cluster.applyHint(o.partition, &o.response)
		}
		switch {
		case o.response.Code == wire.Code_CODE_NOT_PRIMARY:
			o.waitForPartition(target, nil)
		case o.response.Code == wire.Code_CODE_UNAVAILABLE && o.isLimited():
			o.waitForPartition(target, time.After(maxUnavailableWait))
		default:
			o.waitForRetry(target)
		}
	case retry.Throttle:
		o.recordFailedAttempt(target, retry.AccountShed)
		if !o.waitAfterShedding() {
			return true, o.makeShedError()
		}
	case retry.RetryNow:
	}
	return false, nil
}

// makeError returns an error with code, or ErrUnavailable if an attempt may have been applied.
func (o *operation) makeError(code Code, message string) *Error {
	if o.retry.IsUncertain() {
		code = ErrUnavailable
	}
	isTransient := code == ErrUnavailable || code == ErrResourceExhausted
	return &Error{Code: code, Message: message, OutcomeUnknown: isTransient && o.mayBeApplied()}
}

// makeShedError ends an operation whose latest response is CODE_OVERLOADED.
func (o *operation) makeShedError() error {
	failure := o.makeError(ErrResourceExhausted, o.lastFailure.Error())
	if failure.Code == ErrResourceExhausted {
		failure.reason = o.response.ResolveReason()
	}
	return failure
}

// mayBeApplied is for an operation that ends without the primary's result. Its request ID was then not looked up.
func (o *operation) mayBeApplied() bool { return o.retry.IsUncertain() || o.destination.hasRequestID }

// makeInterruptionError returns the error after the deadline, a cancellation or Close.
func (o *operation) makeInterruptionError() error {
	failure := &Error{Code: ErrDeadlineExceeded, OutcomeUnknown: o.mayBeApplied(), cause: context.DeadlineExceeded}
	if o.cluster.lifetime.Err() != nil {
		failure.Code = ErrCanceled
		failure.cause = errClosed
	} else if errors.Is(o.ctx.Err(), context.Canceled) {
		failure.Code = ErrCanceled
		failure.cause = context.Canceled
	}
	failure.Message = failure.cause.Error()
	if o.managerFailure != nil {
		failure.Message += "; last answer: " + o.managerFailure.Error()
	} else if o.lastFailure != nil {
		failure.Message += "; last attempt: " + o.lastFailure.Error()
	}
	return failure
}

// describeOversizedRequest names the limit of the data model that a request breaks if it cannot be sent.
func describeOversizedRequest(request *wire.Request) string {
	var err error
	switch {
	case request.Get != nil:
		err = limits.ValidateGet(request.Get)
	case request.Scan != nil:
		err = limits.ValidateScan(request.Scan)
	case request.Write != nil:
		err = limits.ValidateWrite(request.Write)
	}
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("request is %d bytes; the limit is %d bytes", request.SizeVT(), transport.MaxClientFrameBytes)
}
