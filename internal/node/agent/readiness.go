package agent

import (
	"cmp"
	"errors"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// readiness holds what the manager says a starting or stopping node waits for.
type readiness struct {
	// isRestored stays true: a serving node must not leave its load balancer because the manager is down or rebuilding.
	isRestored bool
	reason     string
	// cutOffReason is that of the latest response. It holds only while the node has a leader.
	cutOffReason string
	// stopBlocker is the last reason that was logged for not exiting.
	stopBlocker string
}

// CheckReady returns nil once the node is active and has restored the redundancy that its absence took, so that
// another node may be stopped.
func (a *Agent) CheckReady() error {
	switch {
	case !a.IsActive():
		return errors.New(cmp.Or(a.readiness.reason, "the manager has not admitted the node"))
	case a.readiness.cutOffReason != "" && a.HasLeader():
		return errors.New("the node is cut off: " + a.readiness.cutOffReason)
	case !a.readiness.isRestored:
		return errors.New(cmp.Or(a.readiness.reason, "the manager has not confirmed the node's replicas yet"))
	default:
		return nil
	}
}

func (a *Agent) updateReadiness(response *wire.HeartbeatResponse) {
	state := &a.readiness
	if response.Admission == wire.Admission_ADMISSION_ADMITTED && !response.HandoverComplete {
		state.cutOffReason = response.CutOffReason
	}
	switch {
	case state.isRestored:
	case response.Admission == wire.Admission_ADMISSION_ADMITTED && a.IsActive():
		state.reason = response.UnreadyReason
		state.isRestored = response.UnreadyReason == ""
	case response.Admission == wire.Admission_ADMISSION_ADMITTED:
		state.reason = ""
	case response.Admission == wire.Admission_ADMISSION_PENDING && response.Error != "" && response.Error != state.reason:
		state.reason = response.Error
		a.logger.Warn("the manager has not admitted the node", "reason", response.Error)
	}
	if response.StopBlocker != "" && response.StopBlocker != state.stopBlocker {
		state.stopBlocker = response.StopBlocker
		a.logger.Warn("the node keeps running until its exit costs no quorum", "reason", response.StopBlocker)
	}
}
