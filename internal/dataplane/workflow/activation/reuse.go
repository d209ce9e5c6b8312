package activation

import (
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The objects of a step that ends normally are reused, so that it allocates little and works in memory that the processor
// has cached. Those of any other outcome are left to the garbage collector.

// maxFreeObjects bounds each free list.
const maxFreeObjects = 512

// callReply is the response to a call that waits for its step's commit.
type callReply struct {
	engine  *Engine
	respond partition.Responder
	output  []byte
	number  uint64
	// isLogged is wire.Response.Logged.
	isLogged bool
	// done is the method sendResponse.
	done partition.Completion
}

// makeScratchResponse returns the response to a call. It is valid until the next call.
func (e *Engine) makeScratchResponse(output []byte, number uint64) *wire.Response {
	e.callResponse = keelsonv1.CallResponse{Output: output, ActivationNumber: number}
	e.response = wire.Response{Call: &e.callResponse}
	return &e.response
}

// respondAfterCommit is kv.RespondAfter for a result of makeScratchResponse.
func (e *Engine) respondAfterCommit(result *wire.Response, respond partition.Responder) partition.Completion {
	reply := e.freeReplies.TakeObject()
	if reply.done == nil {
		reply.engine = e
		reply.done = reply.sendResponse
	}
	reply.respond = respond
	reply.output = result.Call.Output
	reply.number = result.Call.ActivationNumber
	reply.isLogged = result.Logged
	return reply.done
}

func (r *callReply) sendResponse(succeeded bool) {
	e := r.engine
	if succeeded {
		response := e.makeScratchResponse(r.output, r.number)
		response.Logged = r.isLogged
		r.respond(response)
	} else {
		r.respond(kv.MakeError(wire.Code_CODE_INTERRUPTED, ""))
	}
	*r = callReply{engine: e, done: r.done}
	if len(e.freeReplies) < maxFreeObjects {
		e.freeReplies = append(e.freeReplies, r)
	}
}
