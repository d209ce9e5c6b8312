package reconfigure

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// abandonTimeout bounds the time for which a forced recovery waits until the reachable replicas that it abandons have
// stopped serving.
const abandonTimeout = time.Second

// AbandonReplica makes m stop serving and enter quarantine. Unlike a deletion, that waits for no primary.
func (rc *Reconfigurer) AbandonReplica(p *view.Partition, m state.Member) {
	if t := rc.work.GetTask(p); view.FindAnswer(t.AbandonedReplicas, m) == nil {
		t.AbandonedReplicas = append(t.AbandonedReplicas, view.Answer{Member: m})
		rc.work.MarkDirty(p)
	}
}

// SendAbandonCommands forgets the replicas of unreachable nodes after one command. Their next inventory finds them
// again.
func (rc *Reconfigurer) SendAbandonCommands(p *view.Partition) {
	t := p.Task
	t.AbandonedReplicas = slices.DeleteFunc(t.AbandonedReplicas,
		func(s view.Answer) bool { return slices.Contains(p.ListMembers(), s.Member) })
	for index := range t.AbandonedReplicas {
		s := &t.AbandonedReplicas[index]
		rc.sender.SendWithBackoff(p, s.Member, &s.Seal, func() *wire.ReplicaCommand {
			return &wire.ReplicaCommand{
				Type: wire.CommandType_COMMAND_TYPE_SEAL, Number: uint64(max(p.Number, p.PendingNumber)), Abandon: true,
				RecoveryCount: p.RecoveryCount,
			}
		})
	}
	t.AbandonedReplicas = slices.DeleteFunc(t.AbandonedReplicas,
		func(s view.Answer) bool { return !rc.nodes.IsReachable(s.Member) })
}

// isAwaitingAbandoned reports whether a forced recovery must delay its promotion.
func (rc *Reconfigurer) isAwaitingAbandoned(p *view.Partition, a *view.Attempt) bool {
	return a.Reason == view.ReasonRecover && len(p.Task.AbandonedReplicas) > 0 &&
		rc.term.Now < a.StartTime+abandonTimeout
}
