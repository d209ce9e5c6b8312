package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"time"

	"connectrpc.com/connect"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	maxBatchCalls = 128
	maxBatchBytes = 256 << 10
	// maxBatchResponseBytes bounds a BatchResponse with several results. A larger result travels alone.
	maxBatchResponseBytes = 64 << 10
)

// batchedMethod runs the handler of a unary method on an encoded request, and returns the encoded response.
type batchedMethod func(g *gateway, ctx context.Context, request []byte) ([]byte, error)

var batchedMethods = map[string]batchedMethod{
	"Get": adaptMethod((*gateway).Get), "Scan": adaptMethod((*gateway).Scan), "Write": adaptMethod((*gateway).Write),
	"Call": adaptMethod((*gateway).Call), "Send": adaptMethod((*gateway).Send),
}

func adaptMethod[Request, Response any](handle func(*gateway, context.Context, *Request) (*Response, error)) batchedMethod {
	return func(g *gateway, ctx context.Context, encoded []byte) ([]byte, error) {
		request := new(Request)
		if err := (binaryCodec{}).Unmarshal(encoded, request); err != nil {
			return nil, g.countError(connect.NewError(connect.CodeInvalidArgument, err))
		}
		response, err := handle(g, ctx, request)
		if err != nil {
			return nil, err
		}
		return binaryCodec{}.Marshal(response)
	}
}

// batchedCall is one call of a batch. It holds a slot and its memory as a unary call does, until its result is sent.
type batchedCall struct {
	state  callState
	result keelsonv1.BatchedResult
}

// Execute implements keelsonv1connect.BatchServiceHandler.
func (g *gateway) Execute(ctx context.Context, request *keelsonv1.BatchRequest, stream *connect.ServerStream[keelsonv1.BatchResponse]) error {
	batch, callCount := getCallState(ctx), len(request.Calls)
	if callCount == 0 || callCount > maxBatchCalls {
		return g.countError(connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("the batch has %d calls; it must have 1 to %d", callCount, maxBatchCalls)))
	}
	// The call that finishes last has the batch's slot. A table's share then covers all that its calls hold.
	if !g.callSlots.TryAcquire(int64(callCount - 1)) {
		return g.countError(connect.NewError(connect.CodeResourceExhausted, errCallLimit))
	}
	batch.releaseMemory()
	batch.outcome.setValue(outcomeUnknown)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finished := make(chan *batchedCall, callCount)
	for index, call := range request.Calls {
		started := &batchedCall{
			state: callState{
				remoteAddress: batch.remoteAddress, budget: batch.budget, holdsConnection: batch.holdsConnection, header: batch.header,
			},
			result: keelsonv1.BatchedResult{Index: uint32(index)},
		}
		go func() {
			g.runBatchedCall(ctx, call, started)
			finished <- started
		}()
	}
	request.Calls = nil

	var err error
	for remainingCount := callCount; remainingCount > 0; {
		ready := collectCalls(finished)
		if err == nil {
			if err = sendResults(batch.writer, stream, ready); err != nil {
				cancel()
			}
		}
		for _, call := range ready {
			call.state.releaseMemory()
			if remainingCount--; remainingCount > 0 {
				g.callSlots.Release(1)
			}
		}
	}
	if err == nil {
		batch.outcome.setValue("")
	}
	return err
}

func (g *gateway) runBatchedCall(ctx context.Context, call *keelsonv1.BatchedCall, running *batchedCall) {
	running.state.outcome.setValue(outcomeAttemptNotApplied)
	ctx = context.WithValue(ctx, callStateKey{}, &running.state)
	if call.TimeoutMs != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(call.TimeoutMs)*time.Millisecond)
		defer cancel()
	}
	var err error
	if method := batchedMethods[call.Method]; method == nil {
		err = g.countError(connect.NewError(connect.CodeUnimplemented, fmt.Errorf("method %.64q cannot be in a batch", call.Method)))
	} else if err = running.state.chargeMemory(int64(len(call.Request))); err == nil {
		running.result.Response, err = method(g, ctx, call.Request)
	}
	if err != nil {
		running.result.Code, running.result.Outcome = uint32(connect.CodeOf(err)), running.state.outcome.value
		if failure, hasCode := errors.AsType[*connect.Error](err); hasCode {
			err = failure.Unwrap()
		}
		running.result.Message = err.Error()
	}
}

// collectCalls waits for one call, and adds those that finish without a further wait.
func collectCalls(finished <-chan *batchedCall) []*batchedCall {
	ready := []*batchedCall{<-finished}
	// One response of a primary wakes many calls.
	runtime.Gosched()
	for len(finished) > 0 {
		ready = append(ready, <-finished)
	}
	return ready
}

// sendResults bounds the time for which a slow caller holds the results, but not the wait for later ones.
func sendResults(writer http.ResponseWriter, stream *connect.ServerStream[keelsonv1.BatchResponse], calls []*batchedCall) error {
	// The deadline calls fail only on a closed connection, as Send then does.
	controller := http.NewResponseController(writer)
	_ = controller.SetWriteDeadline(time.Now().Add(bodyTimeout))
	response, byteCount := &keelsonv1.BatchResponse{}, 0
	for index, call := range calls {
		response.Results = append(response.Results, &call.result)
		byteCount += call.result.SizeVT()
		if index+1 < len(calls) && byteCount+calls[index+1].result.SizeVT() <= maxBatchResponseBytes {
			continue
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		response.Results, byteCount = response.Results[:0], 0
	}
	_ = controller.SetWriteDeadline(time.Now().Add(maxCallTimeout + bodyTimeout))
	return nil
}
