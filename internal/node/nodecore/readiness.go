package nodecore

import (
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/node/agent"
)

// doubtDuration bounds the time after the recovery for which replicas in doubt keep the node from being ready. A primary
// ends a doubt within milliseconds, so the remaining ones are obsolete or belong to partitions that are unavailable anyway.
const doubtDuration = 20 * time.Second

// CheckReady returns the reason why the node cannot serve or another node must not stop yet, or nil. It follows Recover.
func (n *Node) CheckReady() (reason error) {
	if n.IsDiskStalled() {
		return errors.New("the disk is stalled")
	}
	n.RunOnAgent(func(a *agent.Agent, _ time.Duration) { reason = a.CheckReady() })
	if reason != nil || n.driver.GetTime() >= n.recoveryTime+doubtDuration {
		return reason
	}
	doubtCount := 0
	n.driver.RunOnShards(AllShards, func(s *Shard) { doubtCount += s.GetStatistics().InDoubt })
	if doubtCount > 0 {
		return fmt.Errorf("%d replicas have not compared their logs with a primary since the node's restart", doubtCount)
	}
	return nil
}
