package agent

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The interval between two copies of a request doubles from witnessResendInterval to that of the heartbeats.
const witnessResendInterval = 200 * time.Millisecond

// WitnessCall repeats the node's wire.WitnessRequest until a leader answers it.
type WitnessCall struct {
	*controlChannel
	sequence uint64
	// request is nil unless one is open.
	request   *wire.WitnessRequest
	sendAt    time.Duration
	sendCount int
}

// SendRequest asks the manager to commit marks, and takes ownership of them. Host.HandleWitnessResponse precedes the next call.
func (w *WitnessCall) SendRequest(now time.Duration, marks []*wire.WitnessMark) {
	w.now = now
	w.sequence++
	w.request = &wire.WitnessRequest{Sequence: w.sequence, Marks: marks}
	w.resetBackoff()
	w.maybeSendRequest()
}

func (w *WitnessCall) resetBackoff() { w.sendAt, w.sendCount = 0, 0 }

func (w *WitnessCall) maybeSendRequest() {
	if w.request == nil || w.now < w.sendAt || w.managers.leader == "" {
		return
	}
	w.sendAt = w.now + retry.DoubleDelay(witnessResendInterval, w.sendCount, liveness.HeartbeatInterval)
	w.sendCount++
	w.sendToLeader(&wire.ControlMessage{WitnessRequest: w.request})
}

func (w *WitnessCall) handleResponse(incarnation uint64, response *wire.WitnessResponse) {
	if incarnation == w.incarnation && w.request != nil && response.Sequence == w.sequence {
		w.request = nil
		w.host.HandleWitnessResponse(response)
	}
}
