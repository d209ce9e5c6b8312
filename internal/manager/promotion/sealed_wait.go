package promotion

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

// The response to a SEAL raises the store's high-water mark beyond every entry that the replica has acknowledged, and
// the replica acknowledges no other until the next promotion. Until then, no further restart of its node can hide a
// rollback of this partition, so the partition keeps the end of the wait that the node had when it answered.

// SealedWaitDelay keeps a failover that waits only briefly, as most do in a cold start, from writing its record twice
// more.
const SealedWaitDelay = time.Second

// listSealedWaits returns the waits that hold for the attempt of p, which has not promoted a replica.
func listSealedWaits(p *view.Partition) []state.SealedWait {
	if len(p.SealedWaits) > 0 {
		return p.SealedWaits
	}
	return p.Task.Attempt.ClearedWaits
}

func findSealedWait(p *view.Partition, m state.Member) int {
	return slices.IndexFunc(listSealedWaits(p), func(wait state.SealedWait) bool { return wait.Member == m })
}

// recordSealedWaits commits the waits of the replicas that have answered the SEAL of a, which waits for holders.
func (se *Selector) recordSealedWaits(p *view.Partition, a *view.Attempt) {
	if deadline := p.Task.DoubtWait.StartTime + SealedWaitDelay; se.term.Now < deadline {
		se.work.WakeAt(p, deadline)
		return
	}
	waits := slices.Clip(listSealedWaits(p))
	for index := range a.Answers {
		s := &a.Answers[index]
		if n := se.nodes.GetNode(s.Node); s.IsSealed() && n.HoldsStore(s.Store) && findSealedWait(p, s.Member) < 0 {
			se.registry.CommitHighWaterMark(n)
			wait := n.Record.RestartWait
			waits = append(waits,
				state.SealedWait{Member: s.Member, EndContactDuration: wait.EarlierContactDuration + wait.RequiredDuration})
		}
	}
	se.WriteSealedWaits(p, waits)
}

// WriteSealedWaits commits waits, which is nil or extends those of p.
func (se *Selector) WriteSealedWaits(p *view.Partition, waits []state.SealedWait) {
	if len(waits) == len(p.SealedWaits) {
		return
	}
	next := p.PartitionRecord
	next.EditChange().SealedWaits = waits
	se.tables.WriteRecord(p, next)
}

// getRequiredDuration returns the Node.ContactDuration that p requires of n for its replica m. It can be negative.
func getRequiredDuration(p *view.Partition, n *view.Node, m state.Member) time.Duration {
	wait := n.Record.RestartWait
	required := wait.GetRequiredDuration()
	if index := findSealedWait(p, m); index >= 0 && n.HoldsStore(m.Store) {
		required = min(required, listSealedWaits(p)[index].EndContactDuration-wait.GetEarlierContactDuration())
	}
	return time.Duration(required)
}
