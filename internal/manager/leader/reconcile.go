package leader

import (
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/manager/admin"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

func (l *Leader) reconcileDirty() {
	count := min(len(l.work.Dirty), maxReconcileCount)
	for _, p := range l.work.Dirty[:count] {
		p.IsDirty = false
		if !p.IsRemoved() {
			l.reconcilePartition(p)
		}
	}
	clear(l.work.Dirty[:count])
	l.work.Dirty = l.work.Dirty[count:]
}

// reconcilePartition takes the next step towards a partition that has a primary and the voters it should have. It
// depends only on the record, the task and the nodes' conditions, so calling it again is harmless.
func (l *Leader) reconcilePartition(p *view.Partition) {
	isApplied := p.Sequence <= l.term.Commands.AppliedSequence
	if isApplied && p.PendingNumber == 0 && p.Task != nil && p.Task.Attempt != nil {
		l.term.LogStep(p, "finalization committed")
		p.Task.Attempt = nil
	}
	if isApplied && !l.term.IsOutdated && p.Task != nil && len(p.Task.AbandonedReplicas) > 0 {
		l.reconfigurer.SendAbandonCommands(p)
	}
	switch {
	case !isApplied || l.lists.IsBlockedByStoreList(p) || l.term.IsOutdated:
	case p.PendingNumber != 0:
		l.reconfigurer.AdvanceAttempt(p)
	case len(p.Voters) == 0:
		if p.Table.IsDiscovered {
			l.reconfigurer.RetryAttempt(p, view.ReasonRebuild)
		}
	case !l.nodes.HasPrimary(p):
		l.reconfigurer.RetryAttempt(p, view.ReasonFailover)
	case p.Task != nil && l.stalls.IsStalled(p):
		l.reconfigurer.ReplaceStalledPrimary(p)
	default:
		l.maintainer.MaintainPartition(p)
	}
	l.tables.UpdateHealth(p)
}

// bootstrapCluster creates the default table of a new cluster, or ends the start of a manager rebuild.
func (l *Leader) bootstrapCluster() {
	o := &l.term.Options
	switch {
	case l.term.IsBootstrapped:
		return
	case l.term.State.Identity.Rebuilt:
		if !l.rebuilder.IsRecoveryComplete() {
			return
		}
	case o.BootstrapPartitionCount == 0 ||
		l.nodes.CountEligibleNodes() < max(o.BootstrapNodeCount, o.BootstrapReplicaCount):
		return
	case l.tables.FindTable(routing.DefaultTableName) == nil && l.dropper.FindDrop(routing.DefaultTableName) == nil:
		l.tables.CreateTable(routing.DefaultTableName, layout.NewLeaves(layout.New(uint32(o.BootstrapPartitionCount))),
			uint32(o.BootstrapReplicaCount), admin.AddDefaultSettings(nil, l.term.ProposedClusterVersion))
	}
	l.term.IsBootstrapped = true
	l.term.Commands.GetOpen().Message.Bootstrapped = true
}
