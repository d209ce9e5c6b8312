package agent

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// cleanStopTimeout bounds the wait for the manager to commit the final position.
const cleanStopTimeout = 2 * time.Second

type stopPhase int

const (
	stopPhaseNone stopPhase = iota
	// stopPhaseReplicas follows the handover and waits for Host.StopReplicas.
	stopPhaseReplicas
	stopPhaseCommitting
	stopPhaseComplete
)

// cleanStop has the manager commit a WAL position beyond which the process has acknowledged nothing. The high-water
// mark is then exact, so the replicas of the next process are not in doubt.
type cleanStop struct {
	phase    stopPhase
	deadline time.Duration
	// message is part of each heartbeat from stopPhaseCommitting on.
	message *wire.CleanStop
}

// IsHandoverComplete reports whether a node that has called BeginHandover may exit.
func (a *Agent) IsHandoverComplete() bool {
	stop := &a.cleanStop
	return !a.IsActive() || stop.phase == stopPhaseComplete || stop.phase != stopPhaseNone && a.now >= stop.deadline
}

func (a *Agent) advanceCleanStop(response *wire.HeartbeatResponse) {
	stop := &a.cleanStop
	switch {
	case stop.phase == stopPhaseNone && a.heartbeat.stopping && response.HandoverComplete && a.IsActive():
		stop.phase = stopPhaseReplicas
		stop.deadline = a.now + cleanStopTimeout
		a.host.StopReplicas()
	case stop.phase == stopPhaseCommitting && response.CleanStopCommitted:
		stop.phase = stopPhaseComplete
	}
}

// HandleReplicasStopped reports the completion of Host.StopReplicas, with the partitions that are still in doubt.
func (a *Agent) HandleReplicasStopped(now time.Duration, doubted []id.Partition) {
	a.now = now
	a.cleanStop.phase = stopPhaseCommitting
	a.cleanStop.message = &wire.CleanStop{Incarnation: a.incarnation}
	for _, partition := range doubted {
		a.cleanStop.message.DoubtedPartitions = append(a.cleanStop.message.DoubtedPartitions, uint64(partition))
	}
	a.sendHeartbeat()
}
