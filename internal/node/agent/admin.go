package agent

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	maxAdminCallCount = 1024
	maxAdminTimeout   = time.Minute
	// leaderlessAdminTimeout bounds the wait for members that may have nothing to say.
	leaderlessAdminTimeout = 300 * time.Millisecond
	rebuildMethod          = "RebuildManager"
	initMethod             = "InitCluster"
	statusMethod           = "GetStatus"
)

// adminForwarder holds the admin calls that wait for the manager's answer.
type adminForwarder struct {
	*controlChannel
	lastID uint64
	calls  []adminCall
}

type adminCall struct {
	id, requestID uint64
	deadline      time.Duration
	// broadcast calls are idempotent and do not depend on the leader.
	broadcast bool
	respond   func(*wire.Response)
}

// ForwardAdmin sends request.Admin to the manager leader. respond is called once, in this or a later call.
func (a *Agent) ForwardAdmin(now time.Duration, request *wire.Request, respond func(*wire.Response)) {
	a.now = now
	a.admin.forwardCall(request, respond)
}

func (f *adminForwarder) forwardCall(request *wire.Request, respond func(*wire.Response)) {
	method := request.Admin.GetMethod()
	timeout := min(cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, maxAdminTimeout), maxAdminTimeout)
	call := adminCall{id: f.lastID + 1, requestID: request.Id, respond: respond}
	switch {
	case len(f.calls) == maxAdminCallCount:
		call.respondWithError(wire.Code_CODE_OVERLOADED, fmt.Sprintf("the node already forwards %d admin calls", maxAdminCallCount))
		return
	case method == rebuildMethod || method == initMethod:
		call.broadcast = true
		timeout = min(timeout, 10*leaderlessAdminTimeout)
	case f.HasLeader():
	case method == statusMethod:
		// Members whose state is lost answer with the reason.
		call.broadcast = true
		timeout = min(timeout, leaderlessAdminTimeout)
	default:
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, f.describeMissingLeader())
		return
	}
	call.deadline = f.now + timeout
	f.lastID = call.id
	f.calls = append(f.calls, call)
	invocation := &wire.Invocation{Method: method, Body: request.Admin.GetBody(), Session: cmp.Or(request.Admin.GetSession(), request.Session)}
	message := &wire.ControlMessage{AdminRequest: &wire.AdminRequest{Id: call.id, Invocation: invocation}}
	if method == initMethod {
		message.AdminRequest.ManagerAddresses = mergeAddresses(nil, f.identity.ManagerAddresses)
	}
	if call.broadcast {
		f.sendToAllManagers(message)
	} else {
		f.sendToLeader(message)
	}
}

func (c *adminCall) respondWithError(code wire.Code, message string) {
	c.respond(&wire.Response{Id: c.requestID, Code: code, Message: message})
}

func (f *adminForwarder) handleAdminResponse(response *wire.Response) {
	if index := slices.IndexFunc(f.calls, func(call adminCall) bool { return call.id == response.Id }); index >= 0 {
		call := f.calls[index]
		f.calls = slices.Delete(f.calls, index, index+1)
		call.respond(&wire.Response{
			Id: call.requestID, Code: response.Code, Reason: response.Reason, Message: response.Message,
			Logged: response.Logged, Body: response.Body,
		})
	}
}

func (f *adminForwarder) interruptAdminCalls() {
	f.calls = slices.DeleteFunc(f.calls, func(call adminCall) bool {
		if !call.broadcast {
			call.respondWithError(wire.Code_CODE_INTERRUPTED, "the manager leader changed during the call")
		}
		return !call.broadcast
	})
}

func (f *adminForwarder) expireAdminCalls() {
	f.calls = slices.DeleteFunc(f.calls, func(call adminCall) bool {
		switch {
		case call.broadcast && f.now >= call.deadline:
			call.respondWithError(wire.Code_CODE_UNAVAILABLE, f.describeMissingLeader())
		case !call.broadcast && (f.now >= call.deadline || !f.HasLeader()):
			call.respondWithError(wire.Code_CODE_INTERRUPTED, "the manager leader did not answer")
		default:
			return false
		}
		return true
	})
}
