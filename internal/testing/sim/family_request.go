package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The request family has no fault of its own. Its requesters ask a sink and other workflows, and log each request and reply in
// their states. It checks that each request has exactly one reply step, that a reply is the result of an attempt, and, against
// the true time, that no attempt follows the timeout and no timeout is early. A responder also sends a message before each
// reply, and the requester must handle both kinds in the order of their sending.
var _ = registerFamily(family{name: "request", setUp: setUpRequests})

const (
	requesterType = "requester"
	methodAsk     = "ask"
	methodReply   = "reply"
	methodAnswer  = "answer"
	methodNotify  = "notify"
	providerSink  = "provider"
	// deadlineTolerance covers the clocks of two nodes.
	deadlineTolerance = 2 * expiryTolerance
)

// requestTerms is the input of methodAsk, and the payload of its request.
type requestTerms struct {
	Number int
	// ResponderID is empty for a request to providerSink.
	ResponderID string
	RequesterID string
	Timeout     time.Duration
	// Deadline is the true time of the timeout, by the time that the requesting handler has received.
	Deadline id.Time
}

// requesterState is the state of requesters and responders.
type requesterState struct {
	Requests []requestTerms
	Replies  []loggedReply
	Answers  []int
	// Arrivals holds the messages and successful replies of responders, in the order of their steps.
	Arrivals []arrival
}

// arrival is also the input of methodNotify.
type arrival struct {
	ResponderID string
	// Number is that of the request.
	Number  int
	IsReply bool
}

type loggedReply struct {
	Number int
	Status keelsonv1.ReplyStatus
	Result string
	// PendingCountError is the pending count of the task minus that of the state.
	PendingCountError int
	Time              id.Time
}

type requestOracle struct {
	world        *world
	requestCount int
	// results holds the number of the request of each output and permanent error that an attempt has returned.
	results map[string]int
	// workflowIDs holds every requester and responder.
	workflowIDs []string
}

func setUpRequests(w *world) {
	o := getState[requestOracle](w)
	o.world, o.results = w, map[string]int{}
	isFocused := slices.Contains(w.selection.Focus, "request")
	if isFocused {
		w.workerCount = max(w.workerCount, 1)
	}
	if w.isSelected("request") && w.workerCount > 0 && (isFocused || w.drawChance(0.5)) {
		w.hooks.onFaultsStart.subscribe(func(*world) { o.runLoad() })
		w.hooks.onTask.subscribe(func(task *keelsonv1.Task) {
			if task.Method == methodAnswer {
				o.checkAttempt(task.Input)
			}
		})
		w.hooks.onFinalCheck.subscribe(func(*world) { o.checkFinalStates() })
	}
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	mustSucceed(err)
	return encoded
}

func decodeJSON[T any](data []byte) (value T) {
	if len(data) > 0 {
		mustSucceed(json.Unmarshal(data, &value))
	}
	return value
}

func (o *requestOracle) chooseWorkflow(prefix string) string {
	workflowID := fmt.Sprint(prefix, o.requestCount/operationsPerKey, "-", o.world.random.IntN(activeKeyCount))
	if !slices.Contains(o.workflowIDs, workflowID) {
		o.workflowIDs = append(o.workflowIDs, workflowID)
	}
	return workflowID
}

func (o *requestOracle) runLoad() {
	w := o.world
	if !w.injector.isEnabled {
		return
	}
	w.runAfter(w.drawDelay(150*time.Millisecond), o.runLoad)
	if len(w.oracle.partitions) == 0 {
		return
	}
	o.requestCount++
	terms := requestTerms{Number: o.requestCount, Timeout: time.Duration(chooseValue(w.random, 5, 50, 400, 3000)) * time.Millisecond}
	if w.drawChance(0.4) {
		terms.ResponderID = o.chooseWorkflow("responder-")
	}
	requesterID := o.chooseWorkflow("requester-")
	terms.RequesterID = requesterID
	request := &wire.Request{Call: &keelsonv1.CallRequest{Type: requesterType, Id: requesterID, Method: methodAsk, Input: encodeJSON(terms)}}
	if w.drawChance(0.3) {
		request = &wire.Request{Send: &keelsonv1.SendRequest{Type: requesterType, Id: requesterID, Method: methodAsk, Input: encodeJSON(terms)}}
	}
	w.callKey(requesterID, request, func(*wire.Response, bool) {})
}

// runHandler executes a task of requesterType.
func (o *requestOracle) runHandler(task *keelsonv1.Task, result *keelsonv1.TaskResult) {
	state := decodeJSON[requesterState](task.State)
	switch task.Method {
	case methodAsk:
		if !task.AcceptsRequests {
			return
		}
		terms := decodeJSON[requestTerms](task.Input)
		terms.Deadline = id.Time(task.Time) + clustertime.ConvertDuration(terms.Timeout)
		state.Requests = append(state.Requests, terms)
		effect := &keelsonv1.Effect{Sink: providerSink}
		if terms.ResponderID != "" {
			effect = &keelsonv1.Effect{WorkflowType: requesterType, WorkflowId: terms.ResponderID, Method: methodAnswer}
		}
		effect.Payload = encodeJSON(terms)
		effect.ReplyTarget = &keelsonv1.ReplyTarget{
			Name: fmt.Sprint(terms.Number), Method: methodReply, TimeoutMs: uint64(terms.Timeout.Milliseconds()),
		}
		result.Effects = []*keelsonv1.Effect{effect}
	case methodAnswer:
		terms := decodeJSON[requestTerms](task.Input)
		state.Answers = append(state.Answers, terms.Number)
		result.Effects = []*keelsonv1.Effect{{
			WorkflowType: requesterType, WorkflowId: terms.RequesterID, Method: methodNotify,
			Payload: encodeJSON(arrival{ResponderID: task.WorkflowId, Number: terms.Number}),
		}}
		if result.Output = []byte(o.drawResult(terms.Number)); o.world.drawChance(0.2) {
			result.Error = string(result.Output)
		}
	case methodNotify:
		state.Arrivals = append(state.Arrivals, decodeJSON[arrival](task.Input))
	case methodReply:
		if task.Reply.WorkflowId != "" && task.Reply.Status == keelsonv1.ReplyStatus_REPLY_STATUS_OK {
			state.Arrivals = append(state.Arrivals, arrival{task.Reply.WorkflowId, decodeJSON[int]([]byte(task.Reply.Name)), true})
		}
		state.Replies = append(state.Replies, loggedReply{
			Number: decodeJSON[int]([]byte(task.Reply.Name)), Status: task.Reply.Status, Result: string(task.Input) + task.Reply.Error,
			PendingCountError: int(task.Reply.PendingCount) - (len(state.Requests) - len(state.Replies) - 1), Time: id.Time(task.Time),
		})
	}
	result.State = encodeJSON(state)
}

func (o *requestOracle) drawResult(requestNumber int) string {
	result := fmt.Sprint("result-", len(o.results))
	o.results[result] = requestNumber
	return result
}

// checkAttempt runs when a node sends an attempt.
func (o *requestOracle) checkAttempt(payload []byte) {
	w, terms := o.world, decodeJSON[requestTerms](payload)
	if lateness := convertTime(w.getTrueTime() - terms.Deadline); lateness > deadlineTolerance && !getState[clockFaults](w).hasWrongClock {
		w.reportViolation("late attempt: request %+v was attempted %v after its timeout", terms, lateness)
	}
}

// runAttempt is providerSink. It ignores the timeout, so that the nodes have to reject late results.
func (o *requestOracle) runAttempt(session *workerSession, delivery *keelsonv1.Delivery) {
	w, terms := o.world, decodeJSON[requestTerms](delivery.Effects[0].Payload)
	result := &keelsonv1.DeliveryResult{Id: delivery.Id, CountsAfterCancellation: true}
	switch percentile := w.random.IntN(100); {
	case percentile < 50:
		result.DeliveredCount, result.Output = 1, []byte(o.drawResult(terms.Number))
	case percentile < 65:
		result.IsPermanent, result.Error = true, o.drawResult(terms.Number)
	default:
		result.Error = "the provider is down"
	}
	session.workerProcess.runAfter(w.drawDelay(chooseValue(w.random, time.Millisecond, terms.Timeout)), func() {
		session.sendToNode(&keelsonv1.WorkerBatch{DeliveryResults: []*keelsonv1.DeliveryResult{result}})
	})
}

// readIdleStates returns the state of each intact workflow once none has an open request, or after quiescenceTimeout.
func (o *requestOracle) readIdleStates() map[string]requesterState {
	w, states := o.world, map[string]requesterState{}
	remainingCount, deadline := 0, w.now+quiescenceTimeout
	var readState func(workflowID string)
	readState = func(workflowID string) {
		call := &keelsonv1.CallRequest{Type: requesterType, Id: workflowID, Method: methodGet}
		w.callKey(workflowID, &wire.Request{Call: call}, func(response *wire.Response, _ bool) {
			state := decodeJSON[requesterState](response.GetCall().GetOutput())
			if w.now < deadline && (!isSuccess(response) || len(state.Replies) < len(state.Requests)) {
				w.runAfter(time.Second, func() { readState(workflowID) })
				return
			}
			if !isSuccess(response) {
				w.reportViolation("liveness: the workflow %q of the healed cluster has the response {%v}", workflowID, response)
			}
			states[workflowID] = state
			remainingCount--
		})
	}
	for _, workflowID := range o.workflowIDs {
		if !w.historyOracle.isTouchedByLoss(workflowID, 0) && !w.historyOracle.isKeyUnrecoverable(workflowID) {
			remainingCount++
			readState(workflowID)
		}
	}
	w.runUntil(noDeadline, func() bool { return remainingCount == 0 })
	return states
}

func (o *requestOracle) checkFinalStates() {
	// The first pass can read a responder before its last step.
	o.readIdleStates()
	states := o.readIdleStates()
	for _, workflowID := range o.workflowIDs {
		state := states[workflowID]
		if len(state.Replies) > len(state.Requests) {
			o.world.reportViolation("reply count: workflow %q has more replies than requests: %+v", workflowID, state)
		}
		o.checkArrivalOrder(workflowID, states)
		for _, terms := range state.Requests {
			replies := slices.DeleteFunc(slices.Clone(state.Replies), func(reply loggedReply) bool { return reply.Number != terms.Number })
			if len(replies) != 1 {
				o.world.reportViolation("reply count: request %+v of workflow %q has the replies %+v", terms, workflowID, replies)
				continue
			}
			o.checkReply(terms, replies[0])
			if responder, isIntact := states[terms.ResponderID]; isIntact {
				o.checkAnswer(terms, replies[0], responder)
			}
		}
	}
}

// checkArrivalOrder compares the order of a requester's steps with that of each intact responder.
func (o *requestOracle) checkArrivalOrder(requesterID string, states map[string]requesterState) {
	if o.world.creationVersion == id.ClusterVersion5 {
		return // The records of that version order replies by time.
	}
	nextIndexes := map[string]int{}
	for _, arrived := range states[requesterID].Arrivals {
		responder, isIntact := states[arrived.ResponderID]
		if !isIntact {
			continue
		}
		index := 2 * slices.Index(responder.Answers, arrived.Number)
		if arrived.IsReply {
			index++
		}
		if index < nextIndexes[arrived.ResponderID] {
			o.world.reportViolation("reply order: %+v is out of order in the steps %+v of workflow %q; the responder has answered %v",
				arrived, states[requesterID].Arrivals, requesterID, responder.Answers)
		}
		nextIndexes[arrived.ResponderID] = index + 1
	}
}

func (o *requestOracle) checkReply(terms requestTerms, reply loggedReply) {
	w := o.world
	w.counters["path: request with "+reply.Status.String()]++
	switch {
	case reply.PendingCountError != 0:
		w.reportViolation("pending count: that of the reply %+v differs from that of the state", reply)
	case reply.Status != keelsonv1.ReplyStatus_REPLY_STATUS_TIMED_OUT:
		if o.results[reply.Result] != terms.Number {
			w.reportViolation("wrong reply: no attempt of request %+v has returned %+v", terms, reply)
		}
	case convertTime(terms.Deadline-reply.Time) > deadlineTolerance && !getState[clockFaults](w).hasWrongClock:
		w.reportViolation("early timeout: request %+v has the reply %+v", terms, reply)
	}
}

// checkAnswer requires that the responder's step has committed once after a result, and not after a failure.
func (o *requestOracle) checkAnswer(terms requestTerms, reply loggedReply, responder requesterState) {
	count := len(slices.DeleteFunc(slices.Clone(responder.Answers), func(number int) bool { return number != terms.Number }))
	if count > 1 || reply.Status == keelsonv1.ReplyStatus_REPLY_STATUS_OK && count == 0 ||
		reply.Status == keelsonv1.ReplyStatus_REPLY_STATUS_FAILED && count == 1 {
		o.world.reportViolation("wrong reply: request %+v has the reply %+v, and %d steps of its responder", terms, reply, count)
	}
}
