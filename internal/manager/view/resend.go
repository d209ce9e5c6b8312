package view

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// The interval between two sends of an unanswered command doubles from minResendInterval to maxResendInterval.
	minResendInterval = 200 * time.Millisecond
	maxResendInterval = 2 * time.Second
)

// Resender paces the repetitions of one command.
type Resender struct {
	sendTime  time.Duration
	sendCount int
}

// SendWithBackoff sends m the result of makeCommand, unless the backoff of r is still running. The first send goes even
// to a node that seems down: if the suspicion is wrong, its replica then redirects clients at once.
func (sd *Sender) SendWithBackoff(p *Partition, m state.Member, r *Resender, makeCommand func() *wire.ReplicaCommand) {
	if r.sendCount > 0 {
		if !sd.nodes.IsReachable(m) {
			return
		}
		n := sd.nodes.GetNode(m.Node)
		deadline := r.sendTime + retry.DoubleDelay(minResendInterval, r.sendCount-1, maxResendInterval)
		deadline = max(deadline, min(n.ReadyTime+minResendInterval, r.sendTime+maxResendInterval))
		if n.ReachableSince > r.sendTime {
			r.sendCount = 0
		} else if sd.term.Now < deadline {
			sd.work.WakeAt(p, deadline)
			return
		}
	}
	r.sendTime = sd.term.Now
	r.sendCount++
	sd.work.WakeAt(p, sd.term.Now+retry.DoubleDelay(minResendInterval, r.sendCount-1, maxResendInterval))
	sd.SendCommand(p, m, makeCommand())
}
