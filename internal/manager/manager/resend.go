package manager

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// The interval between two sends of an unanswered command doubles from minResendInterval to maxResendInterval.
	minResendInterval = 200 * time.Millisecond
	maxResendInterval = 2 * time.Second
)

// resender paces the repetitions of one command.
type resender struct {
	sendTime  time.Duration
	sendCount int
}

// sendWithBackoff sends m the result of makeCommand, unless the backoff of r is still running. The first send goes even
// to a node that seems down: if the suspicion is wrong, its replica then redirects clients at once.
func (l *Leader) sendWithBackoff(p *partitionState, m replicaMember, r *resender, makeCommand func() *wire.ReplicaCommand) {
	if r.sendCount > 0 {
		if !l.isReachable(m) {
			return
		}
		n := l.getNode(m.node)
		deadline := r.sendTime + retry.DoubleDelay(minResendInterval, r.sendCount-1, maxResendInterval)
		deadline = max(deadline, min(n.readyTime+minResendInterval, r.sendTime+maxResendInterval))
		if n.reachableSince > r.sendTime {
			r.sendCount = 0
		} else if l.now < deadline {
			l.wakeAt(p, deadline)
			return
		}
	}
	r.sendTime = l.now
	r.sendCount++
	l.wakeAt(p, l.now+retry.DoubleDelay(minResendInterval, r.sendCount-1, maxResendInterval))
	l.sendCommand(p, m, makeCommand())
}
