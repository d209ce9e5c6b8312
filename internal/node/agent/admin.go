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

type adminState struct {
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
	method := request.Admin.GetMethod()
	timeout := min(cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, maxAdminTimeout), maxAdminTimeout)
	call := adminCall{id: a.admin.lastID + 1, requestID: request.Id, respond: respond}
	switch {
	case len(a.admin.calls) == maxAdminCallCount:
		call.respondWithError(wire.Code_CODE_OVERLOADED, fmt.Sprintf("the node already forwards %d admin calls", maxAdminCallCount))
		return
	case method == rebuildMethod || method == initMethod:
		call.broadcast = true
		timeout = min(timeout, 10*leaderlessAdminTimeout)
	case a.HasLeader():
	case method == statusMethod:
		// Members whose state is lost answer with the reason.
		call.broadcast = true
		timeout = min(timeout, leaderlessAdminTimeout)
	default:
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, a.describeMissingLeader())
		return
	}
	call.deadline = now + timeout
	a.admin.lastID = call.id
	a.admin.calls = append(a.admin.calls, call)
	invocation := &wire.Invocation{Method: method, Body: request.Admin.GetBody(), Session: cmp.Or(request.Admin.GetSession(), request.Session)}
	message := &wire.ControlMessage{AdminRequest: &wire.AdminRequest{Id: call.id, Invocation: invocation}}
	if method == initMethod {
		message.AdminRequest.ManagerAddresses = mergeAddresses(nil, a.identity.ManagerAddresses)
	}
	if call.broadcast {
		a.sendToAllManagers(message)
	} else {
		a.sendToLeader(message)
	}
}

func (a *Agent) describeMissingLeader() string {
	return fmt.Sprintf("node %s reaches no manager leader at %v", a.identity.Name, a.ListManagerAddresses())
}

func (c *adminCall) respondWithError(code wire.Code, message string) {
	c.respond(&wire.Response{Id: c.requestID, Code: code, Message: message})
}

func (a *Agent) handleAdminResponse(response *wire.Response) {
	if index := slices.IndexFunc(a.admin.calls, func(call adminCall) bool { return call.id == response.Id }); index >= 0 {
		call := a.admin.calls[index]
		a.admin.calls = slices.Delete(a.admin.calls, index, index+1)
		call.respond(&wire.Response{
			Id: call.requestID, Code: response.Code, Message: response.Message, Logged: response.Logged, Body: response.Body,
		})
	}
}

func (a *Agent) interruptAdminCalls() {
	a.admin.calls = slices.DeleteFunc(a.admin.calls, func(call adminCall) bool {
		if !call.broadcast {
			call.respondWithError(wire.Code_CODE_INTERRUPTED, "the manager leader changed during the call")
		}
		return !call.broadcast
	})
}

func (a *Agent) expireAdminCalls() {
	a.admin.calls = slices.DeleteFunc(a.admin.calls, func(call adminCall) bool {
		switch {
		case call.broadcast && a.now >= call.deadline:
			call.respondWithError(wire.Code_CODE_UNAVAILABLE, a.describeMissingLeader())
		case !call.broadcast && (a.now >= call.deadline || !a.HasLeader()):
			call.respondWithError(wire.Code_CODE_INTERRUPTED, "the manager leader did not answer")
		default:
			return false
		}
		return true
	})
}
