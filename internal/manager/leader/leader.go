// Package leader is the logic of one leadership term of the cluster manager. It passes each input to the part that owns
// it, and orders their work in Flush. All parts are pure: they have no goroutine, socket, file or clock, and the caller
// serializes all calls.
package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/admin"
	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/split"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

const (
	// maxDeferredCount bounds the inputs that wait for the Leader's first command.
	maxDeferredCount = 16384
	// maxReconcileCount and maxLoadCount bound the partitions that one Flush handles, so that its caller can send
	// the heartbeats of the consensus protocol in between.
	maxReconcileCount = 2048
	maxLoadCount      = 16384
)

// Leader is the logic of one leadership term.
//
// Once its first command is applied, it copies the records of State and from then on decides on that copy, which runs
// ahead of State by the commands in flight. Nothing that depends on a change leaves the Leader before State has applied
// it. An input only marks the partitions that it affects, and Flush reconciles those, so the work is proportional to
// what changed.
type Leader struct {
	term              *view.Term
	work              *view.WorkQueue
	lists             *view.StoreLists
	nodes             *view.NodeSet
	tables            *view.TableSet
	sender            *view.Sender
	clock             *nodes.Clock
	restarts          *nodes.RestartTracker
	registry          *nodes.Registry
	witness           *nodes.Witness
	window            *reconfigure.Window
	stalls            *reconfigure.StallLimiter
	repairQueue       *scheduler.RepairQueue
	reconfigurer      *reconfigure.Reconfigurer
	repairer          *scheduler.Repairer
	balancer          *scheduler.Balancer
	maintainer        *scheduler.Maintainer
	handovers         *scheduler.HandoverTracker
	splitter          *split.Splitter
	planner           *split.Planner
	parents           *split.ParentCollector
	resolver          *recovery.SplitResolver
	dropper           *recovery.Dropper
	publisher         *recovery.Publisher
	rebuilder         *recovery.Rebuilder
	inventories       *recovery.InventoryScanner
	collector         *recovery.StoreCollector
	admitter          *nodes.Admitter
	calls             *admin.Calls
	tableHandler      *admin.TableHandler
	nodeHandler       *admin.NodeHandler
	partitionHandler  *admin.PartitionHandler
	quarantineHandler *admin.QuarantineHandler
	reporter          *admin.Reporter
	dispatcher        *admin.Dispatcher

	// deferred holds the inputs that arrive before isLoaded is set.
	deferred []func()
	isLoaded bool
	nextTick time.Duration
}

// loadState copies the nodes and tables of State.
func (l *Leader) loadState() {
	l.term.LoadTime = l.term.Now
	l.publisher.LoadStoreList()
	l.clock.LoadClock()
	l.calls.LoadCallRecords()
	l.term.IsBootstrapped = l.term.State.IsBootstrapped
	l.tables.Dropped = maps.Clone(l.term.State.DroppedTables)
	l.registry.LoadNodes()
	l.repairer.UpdateTopology()
	l.work.BalanceTime = l.term.Now + l.term.Options.BalanceDelay
	for _, tableID := range slices.Sorted(maps.Keys(l.term.State.Tables)) {
		stored := l.term.State.Tables[tableID]
		t := l.tables.AddTable(stored.TableRecord, stored.Leaves.Clone())
		for index, record := range stored.Parents {
			t.GetParent(index).Record = record
		}
	}
}

// loadPartitions copies a part of the partition records, and handles the deferred inputs after the last part. Every
// partition is reconciled once, which restarts the reconfigurations that an earlier Leader left pending.
func (l *Leader) loadPartitions() {
	budget := maxLoadCount
	for _, t := range l.tables.All {
		records := l.term.State.Tables[id.Table(t.Info.Id)].Records
		for ; t.LoadedCount < len(records); t.LoadedCount++ {
			budget--
			if budget < 0 {
				return
			}
			p := t.Partitions[t.LoadedCount]
			l.tables.ReplaceRecord(p, records[t.LoadedCount])
			if p.Change == state.NoChange && l.nodes.HasPrimary(p) {
				l.reconcilePartition(p)
			} else {
				// This one may need a proposal, which should know the detector's deferred verdicts.
				l.tables.UpdateHealth(p)
				l.work.MarkDirty(p)
			}
		}
	}
	l.dropper.ResumeRecordedDrops()
	l.isLoaded = true
	for _, input := range l.deferred {
		input()
	}
	l.deferred = nil
}

// deferInput queues input until the records are loaded, and reports whether there was room.
func (l *Leader) deferInput(input func()) bool {
	if len(l.deferred) >= maxDeferredCount {
		return false
	}
	l.deferred = append(l.deferred, input)
	return true
}

// Flush acts on all inputs and applied commands since the last call, and returns the time by which it must be called
// again; that is now while work remains. Call it after every batch of inputs and of State.Apply calls.
func (l *Leader) Flush(now time.Duration) (deadline time.Duration) {
	l.term.Now = now
	commands := &l.term.Commands
	for {
		applied := commands.PopApplied(now, l.term.State)
		if applied == nil {
			break
		}
		for _, p := range applied.Partitions {
			l.work.MarkDirty(p)
		}
		for _, callback := range applied.Callbacks {
			callback()
		}
	}
	deadline = now + view.TickInterval
	if !l.isLoaded && commands.AppliedSequence > 0 {
		l.loadPartitions()
		deadline = now
	} else if l.isLoaded {
		l.work.FireTimers()
		l.window.AdvanceWindow()
		l.stalls.AdvanceStalls()
		l.repairQueue.RefillCredit()
		l.splitter.AdvanceSplits()
		l.reconcileDirty()
		l.repairer.ScheduleRepairs()
		isTick := now >= l.nextTick
		if isTick {
			l.handleTick()
		}
		l.publisher.AdvanceStoreList(isTick)
		if isTick {
			l.rebuilder.MaybeEndRebuildWait()
		}
		for _, t := range l.tables.All {
			l.balancer.PlacePartitions(t)
		}
		l.dropper.AdvanceDrops()
		l.handovers.CompleteHandovers()
		l.calls.PollCalls()
		deadline = min(l.nextTick, l.repairQueue.GetDeadline(l.nextTick), l.witness.CommitMarks())
		if len(l.work.Dirty) > 0 {
			deadline = now
		}
	}
	commands.ProposeCommands(now, l.term.Output)
	l.sender.SendCommands(l.window.CountUsedSlots(), l.clock.EncodeCommittedReading)
	if len(l.work.Timers) > 0 {
		deadline = min(deadline, l.work.Timers[0].Time)
	}
	return deadline
}

func (l *Leader) handleTick() {
	l.nextTick = l.term.Now + view.TickInterval
	l.registry.RefreshNodes(l.window.CountUsedSlots())
	l.registry.CommitHighWaterMarks()
	l.registry.UpdateDownStores()
	l.clock.UpdateClock()
	l.inventories.RequestInventories()
	l.rebuilder.SealAbandonedReplicas()
	placement.CompareDisks(l.nodes.Loads)
	l.resolver.ResolveEvidence()
	l.bootstrapCluster()
	l.parents.CollectParents()
	l.planner.StartSplits()
	l.balancer.BalanceCluster()
	l.reporter.TrackOutage()
}

// Stop ends the term and fails the admin calls in progress.
func (l *Leader) Stop() { l.calls.InterruptCalls() }
