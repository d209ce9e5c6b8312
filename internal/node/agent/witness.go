package agent

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The interval between two copies of a request doubles from witnessResendInterval to that of the heartbeats.
const witnessResendInterval = 200 * time.Millisecond

// WitnessCall repeats each of the node's wire.WitnessRequest messages until a leader answers it.
type WitnessCall struct {
	*controlChannel
	sequence uint64
	requests []*openWitnessRequest
}

type openWitnessRequest struct {
	*wire.WitnessRequest
	done      func(*wire.WitnessResponse)
	sendAt    time.Duration
	sendCount int
}

// SendRequest asks the manager to accept marks, and takes ownership of them. done runs once, within Agent.HandleMessage.
func (w *WitnessCall) SendRequest(now time.Duration, marks []*wire.WitnessMark, done func(*wire.WitnessResponse)) {
	w.now = now
	w.sequence++
	w.requests = append(w.requests, &openWitnessRequest{WitnessRequest: &wire.WitnessRequest{Sequence: w.sequence, Marks: marks}, done: done})
	w.maybeSendRequest()
}

func (w *WitnessCall) resetBackoff() {
	for _, request := range w.requests {
		request.sendAt, request.sendCount = 0, 0
	}
}

func (w *WitnessCall) maybeSendRequest() {
	for _, request := range w.requests {
		if w.now >= request.sendAt && w.managers.leader != "" {
			request.sendAt = w.now + retry.DoubleDelay(witnessResendInterval, request.sendCount, liveness.HeartbeatInterval)
			request.sendCount++
			w.sendToLeader(&wire.ControlMessage{WitnessRequest: request.WitnessRequest})
		}
	}
}

func (w *WitnessCall) handleResponse(incarnation uint64, response *wire.WitnessResponse) {
	index := slices.IndexFunc(w.requests, func(request *openWitnessRequest) bool { return request.Sequence == response.Sequence })
	if incarnation == w.incarnation && index >= 0 {
		request := w.requests[index]
		w.requests = slices.Delete(w.requests, index, index+1)
		request.done(response)
	}
}
