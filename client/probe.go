package client

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
)

const (
	// maxProbeDuration is the time after which a probe without a result counts as accepted.
	maxProbeDuration = 100 * time.Millisecond
	// maxUnavailableWait bounds the wait after CODE_UNAVAILABLE, because the probes may be for a damaged range of keys.
	maxUnavailableWait = time.Second
)

// retryGate lets one of a partition's waiting operations retry after each backoff, as a probe, so that an outage costs
// the same for any number of them. All of them retry when a probe does not fail again. cluster.mutex guards it.
type retryGate struct {
	// turn has an element while an operation waits for the backoff.
	turn chan struct{}
	// opened is closed and replaced when all waiting operations should retry.
	opened chan struct{}
	// probe is the operation that last passed the gate, until it returns to it.
	probe        *operation
	probeTime    time.Time
	failureCount int
}

func (g *retryGate) releaseWaiters() {
	close(g.opened)
	g.opened = make(chan struct{})
	g.probe = nil
	g.failureCount = 0
}

// waitForPartition is waitForRetry after a failure that every operation of the partition would have. A value on
// timeout, which may be nil, ends the wait.
func (o *operation) waitForPartition(target *peer, timeout <-chan time.Time) {
	if o.partition == 0 {
		o.waitForRetry(target)
		return
	}
	o.fallbackCount++
	changed, moved := o.watchPrimary(target, 0)
	if moved {
		return
	}
	c, gate := o.cluster, &o.search.gate
	c.mutex.Lock()
	opened := gate.opened
	if gate.probe == o {
		gate.probe = nil
	}
	c.mutex.Unlock()
	turn := gate.turn
	var backoffEnd <-chan time.Time
	for !moved {
		select {
		case turn <- struct{}{}:
			defer func() { <-gate.turn }()
			turn = nil
			c.mutex.Lock()
			gate.failureCount++
			backoffEnd = time.After(retry.DrawRelocationBackoff(gate.failureCount, random))
			c.mutex.Unlock()
		case <-backoffEnd:
			o.passGate(gate)
			return
		case <-changed:
			changed, moved = o.watchPrimary(target, 0)
		case <-timeout:
			return
		case <-opened:
			return
		case <-o.getBoundedContext().Done():
			return
		}
	}
}

// passGate makes the operation the probe, unless the previous one is in progress. If that takes long, a node has
// probably accepted it, so all retry.
func (o *operation) passGate(gate *retryGate) {
	o.cluster.mutex.Lock()
	defer o.cluster.mutex.Unlock()
	if gate.probe == nil {
		gate.probe, gate.probeTime = o, time.Now()
	} else if time.Since(gate.probeTime) > maxProbeDuration {
		gate.releaseWaiters()
	}
}
