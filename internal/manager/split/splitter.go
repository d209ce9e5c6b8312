// Package split divides partitions while they serve. It chooses them, drives each split to its commit in the parent's log,
// records the children, and deletes the parent's replicas. docs/internals/splits.md describes the protocol.
package split

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// commandInterval is the time between two commands of one step.
	commandInterval = 100 * time.Millisecond
	// childTimeout bounds the time for which the children of a split keep their nodes from other splits.
	childTimeout = 5 * time.Second
	// After a failed run, a partition waits for a delay that doubles from minRetryDelay to maxRetryDelay. A run can pause it.
	minRetryDelay, maxRetryDelay = 250 * time.Millisecond, time.Minute
	// New settings wait for a run until it is minSettingsDelay old. Each run that they end multiplies that by settingsDelayFactor.
	minSettingsDelay, settingsDelayFactor = 2 * time.Second, 4
)

// Splitter drives the splits that have started. Its intent is volatile: the commit point of a split is an entry in the
// parent's log, which the primary reports to whichever Leader there is.
type Splitter struct {
	term         *view.Term
	work         *view.WorkQueue
	lists        *view.StoreLists
	nodes        *view.NodeSet
	tables       *view.TableSet
	sender       *view.Sender
	reconfigurer *reconfigure.Reconfigurer

	runs []*run
	// busyNodes holds the voters of runs.
	busyNodes map[id.Node]bool
	failures  map[id.Partition]*failure
}

type run struct {
	*view.SplitRun
	parent *view.Partition
	// settingsRevision is the parent's at the start.
	settingsRevision uint64
	// children is set at commitTime.
	children   []*view.Partition
	commitTime time.Duration
}

// failure describes the latest runs of a partition that have ended without a split.
type failure struct {
	cause     string
	count     int
	retryTime time.Duration
	// settingsDelay applies to the next run.
	settingsDelay time.Duration
}

func NewSplitter(
	term *view.Term, work *view.WorkQueue, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet,
	sender *view.Sender, reconfigurer *reconfigure.Reconfigurer,
) *Splitter {
	return &Splitter{
		term: term, work: work, lists: lists, nodes: nodeSet, tables: tables, sender: sender, reconfigurer: reconfigurer,
		busyNodes: map[id.Node]bool{}, failures: map[id.Partition]*failure{},
	}
}

// hasFreeVoters reports whether no voter of p takes part in another split.
func (sp *Splitter) hasFreeVoters(p *view.Partition) bool {
	return !slices.ContainsFunc(p.Voters, func(m state.Member) bool { return sp.busyNodes[m.Node] })
}

func (sp *Splitter) startRun(p *view.Partition, cause string) {
	sp.term.Options.Logger.Info("split started", "partition", p.GetName(), "cause", cause)
	started := &run{
		SplitRun: &view.SplitRun{Number: p.Number, Voters: p.Voters, StartTime: sp.term.Now, SendTime: view.Never}, parent: p,
		settingsRevision: p.SettingsRevision,
	}
	started.SettingsDeadline = sp.term.Now + minSettingsDelay
	if failed := sp.failures[p.ID]; failed != nil {
		started.SettingsDeadline = sp.term.Now + failed.settingsDelay
	}
	sp.work.GetTask(p).Split = started.SplitRun
	sp.runs = append(sp.runs, started)
	for _, m := range p.Voters {
		sp.busyNodes[m.Node] = true
	}
	sp.advanceRun(started)
}

// AdvanceSplits sends the commands that are due, and ends the runs that are complete or have failed.
func (sp *Splitter) AdvanceSplits() {
	sp.runs = slices.DeleteFunc(sp.runs, func(r *run) bool {
		if sp.advanceRun(r) {
			return false
		}
		for _, m := range r.Voters {
			delete(sp.busyNodes, m.Node)
		}
		return true
	})
}

func (sp *Splitter) advanceRun(r *run) (continues bool) {
	p := r.parent
	switch {
	case p.IsRemoved():
		return sp.term.Now < r.commitTime+childTimeout &&
			slices.ContainsFunc(r.children, func(child *view.Partition) bool { return child.PendingNumber != 0 })
	case r.Refusal != "":
		sp.failRun(r, r.Refusal)
		return false
	case p.Number != r.Number || p.PendingNumber != 0 || !sp.nodes.HasPrimary(p) || p.HasLearner() || sp.term.IsOutdated:
		sp.failRun(r, "its primary or its replicas have changed")
		return false
	case sp.term.Now >= r.SendTime+commandInterval:
		r.SendTime = sp.term.Now
		command := &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_PREPARE_SPLIT, Number: uint64(r.Number)}
		if r.IsPrepared {
			command.Type = wire.CommandType_COMMAND_TYPE_SPLIT
		}
		sp.sender.SendCommand(p, p.GetPrimaryMember(), command)
	}
	return true
}

func (sp *Splitter) failRun(r *run, cause string) {
	p := r.parent
	sp.term.Options.Logger.Info("split failed", "partition", p.GetName(), "cause", cause)
	sp.work.GetTask(p).Split = nil
	sp.work.MarkDirty(p)
	failed := cmp.Or(sp.failures[p.ID], &failure{})
	settingsDelay := r.SettingsDeadline - r.StartTime
	if r.settingsRevision < p.Table.Info.SettingsRevision && sp.term.Now >= r.SettingsDeadline {
		settingsDelay *= settingsDelayFactor
	}
	*failed = failure{cause, failed.count + 1, sp.term.Now + retry.DoubleDelay(minRetryDelay, failed.count, maxRetryDelay), settingsDelay}
	sp.failures[p.ID] = failed
}

// forgetFailures lets the delay of a partition that has not been tried for a while start again.
func (sp *Splitter) forgetFailures() {
	maps.DeleteFunc(sp.failures, func(_ id.Partition, failed *failure) bool { return sp.term.Now > failed.retryTime+maxRetryDelay })
}

// HandlePrimaryResponse handles a response of the current configuration's primary.
func (sp *Splitter) HandlePrimaryResponse(p *view.Partition, response *wire.ReplicaResponse) {
	if p.Task == nil || p.Task.Split == nil {
		return
	}
	switch r := p.Task.Split; response.Type {
	case wire.ResponseType_RESPONSE_TYPE_PREPARED:
		if !r.IsPrepared {
			r.IsPrepared, r.SendTime = true, view.Never
		}
	case wire.ResponseType_RESPONSE_TYPE_SPLIT_REFUSED:
		r.Refusal = cmp.Or(response.SplitRefusal, "its primary has refused")
	}
}

// HandleCommit takes a SPLIT_COMMITTED response. Only that of the latest number counts: a forced recovery may have
// continued a log without the entry, and any other later term reports the split itself.
func (sp *Splitter) HandleCommit(p *view.Partition, response *wire.ReplicaResponse) {
	configuration := response.Configuration
	committed := configuration.GetSplit()
	if id.ConfigurationNumber(response.Number) != max(p.Number, p.PendingNumber) || len(p.Voters) == 0 ||
		len(committed.GetVoters()) == 0 || sp.term.IsOutdated {
		return
	}
	sp.term.Options.Logger.Info("split committed", "partition", p.GetName(), "index", committed.Index)
	t, record := p.Table, p.PartitionRecord
	replicas := slices.Clone(p.ListMembers())
	if p.Task != nil {
		replicas = append(replicas, p.Task.ObsoleteReplicas...)
		for _, abandoned := range p.Task.AbandonedReplicas {
			sp.nodes.GetNode(abandoned.Node).Inventory.NextTime = sp.term.Now
		}
	}
	sp.lists.KeepSplit(p.ID, committed)
	delete(sp.failures, p.ID)
	children := sp.tables.ReplaceByDescendants(p, &wire.ParentRecord{Partition: uint64(p.ID), Split: committed, Forks: configuration.Forks})
	for _, m := range replicas {
		t.GetParent(p.ID.GetIndex()).AddReplica(view.MakeParentReplica(m, configuration))
	}
	for _, r := range sp.runs {
		if r.parent == p {
			r.children, r.commitTime = children, sp.term.Now
		}
	}
	if id.ConfigurationNumber(committed.Number).GetGeneration() == sp.term.GetGeneration() {
		sp.createChildren(children, committed, record.Primary, configuration.RecoveryCount)
		return
	}
	// The lost manager may have created the children, and have moved them since.
	for _, child := range children {
		sp.work.GetTask(child)
	}
	for _, n := range sp.nodes.All {
		n.Inventory.NextTime = min(n.Inventory.NextTime, sp.term.Now+time.Second)
	}
}

// createChildren proposes the first configurations. The first child prefers the parent's primary, and the second another.
func (sp *Splitter) createChildren(children []*view.Partition, committed *wire.Split, parentPrimary id.Node, recoveryCount uint32) {
	voters := state.ListChildVoters(committed)
	for side, child := range children {
		next := child.PartitionRecord
		next.Number, next.Voters, next.RecoveryCount = id.InitialNumber, voters, recoveryCount
		next.Primary = slices.MinFunc(voters, func(first, second state.Member) int {
			a, b := sp.nodes.GetNode(first.Node), sp.nodes.GetNode(second.Node)
			isSuitable := func(n *view.Node) bool { return (n.ID == parentPrimary) == (side == 0) }
			return cmp.Or(view.OrderTrueFirst(a.CanLead(), b.CanLead()),
				view.OrderTrueFirst(!a.IsUnreliable(sp.term.Now), !b.IsUnreliable(sp.term.Now)), child.OrderByPrimaryZone(a, b),
				view.OrderTrueFirst(isSuitable(a), isSuitable(b)), placement.ComparePrimaryLoads(&a.Node, &b.Node))
		}).Node
		sp.reconfigurer.ProposeRecord(child, next, &view.Attempt{Reason: view.ReasonSplit, Preferred: next.Primary})
	}
}
