package nodecore

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// admitReplicas precedes the node's first peer message and command.
func (n *Node) admitReplicas(admission *wire.ReplicaAdmission, incarnation uint64) {
	n.driver.RunOnShards(AllShards, func(s *Shard) {
		s.AdmitReplicas(admission, incarnation, func(partitionID id.Partition) bool { return n.FindShard(partitionID) == s })
	})
}

func (h agentHost) StopReplicas() {
	h.scheduleControlTask(func() error {
		var doubted []id.Partition
		h.driver.RunOnShards(AllShards, func(s *Shard) { doubted = append(doubted, s.StopReplicas()...) })
		h.RunOnAgent(func(a *agent.Agent, now time.Duration) { a.HandleReplicasStopped(now, doubted) })
		return nil
	})
}
